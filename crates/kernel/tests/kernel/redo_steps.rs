//! A recovery redoes each step at its own moment, with all that it first had.

use std::collections::BTreeMap;

use crank_kernel::{Command, Hash, Input, Key, Settings};
use probe_actors::Step::*;
use rand::RngExt;
use serde_json::json;

use crate::cluster::{Cluster, actor, encode};
use crate::network::Weather::{Calm, Stormy};
use crate::progress::Stage;
use crate::recovery::Logs;
use crate::redone::{lose_from_here, puppets};
use crate::transfers::{MINUTE_MS, Market};

/// Requires that a recovery has nothing to report of the requests that survive.
#[track_caller]
fn recover_exactly(logs: &Logs) -> Cluster {
    let (after, report) = logs.recover();
    assert!(
        report.changed.is_empty() && report.differing.is_empty() && report.redone > 0,
        "{report:?}"
    );
    after
}

#[test]
fn a_message_that_was_on_its_way_at_a_late_cut_does_not_run_early() {
    let mut cluster = Cluster::new(3, &["probe"], Calm, 1);
    let [near, far, quiet] = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    let survive = lose_from_here(&mut cluster, &[near, far.clone()]);
    (0..5).for_each(|_| drop(cluster.tell(&far, &[Add(1), Count])));
    cluster.pass_time(3000);
    cluster.tell(&quiet, &[Send(far.clone(), vec![Add(100)])]);
    cluster.drain();
    assert_eq!(recover_exactly(&Logs::losing(&cluster, survive)).count(&far), 105);
}

#[test]
fn a_workflow_that_was_asleep_at_the_cut_draws_the_same() {
    let (mut cluster, names) = puppets();
    cluster.begin(&names[1], &[Sleep(5000), Now, Random, Sleep(3000), Now, Random]);
    cluster.drain();
    let survive = lose_from_here(&mut cluster, &names);
    [5000, 3000].into_iter().for_each(|ms| cluster.pass_time(ms));
    recover_exactly(&Logs::losing(&cluster, survive));
}

#[test]
fn a_callee_may_have_slept_in_lost_batches() {
    let (mut cluster, names) = puppets();
    let (survive, [near, far]) = (lose_from_here(&mut cluster, &names), &names);
    cluster.begin(far, &[Call(near.clone(), vec![Add(1), Sleep(2000), Count])]);
    cluster.drain();
    cluster.tell(far, &[Call(near.clone(), vec![Add(1), Count])]);
    cluster.pass_time(2000);
    assert_eq!(recover_exactly(&Logs::losing(&cluster, survive)).count(near), 2);
}

#[test]
fn a_timer_keeps_the_number_that_its_app_has_stored() {
    let (mut cluster, names) = puppets();
    let survive = lose_from_here(&mut cluster, &names);
    cluster.tell(&names[1], &[After(60_000, vec![Add(1)])]);
    let mut after = recover_exactly(&Logs::losing(&cluster, survive));
    assert_eq!(after.tell(&names[1], &[Cancel]), ["true"]);
}

#[test]
fn a_job_that_never_ends_has_only_the_steps_that_it_had() {
    let (mut cluster, names) = puppets();
    let (survive, job) = (lose_from_here(&mut cluster, &names), cluster.id_on(1, "puppet", "job"));
    cluster.fuel = Some(1_000_000);
    cluster.begin(&job, &[Circle(1)]);
    (0..20).for_each(|_| drop(cluster.tell(&names[1], &[Sleep(5), Add(1)])));
    cluster.tell(&job, &[Add(1)]);
    cluster.drain();
    let after = recover_exactly(&Logs::losing(&cluster, survive));
    assert!(after.members[1].log.len() < 4 * cluster.members[1].log.len());
}

#[test]
fn requests_whose_short_hashes_are_the_same_are_told_apart() {
    let (mut cluster, names) = puppets();
    let (survive, mut seen) = (lose_from_here(&mut cluster, &names), BTreeMap::new());
    let request = cluster.request(
        &format!("puppet/{}", names[1]),
        "perform",
        encode(&[Add(1), Count, Now, Random]),
    );
    let keyed = |nth: u64| request.clone().with_key(&Key::Text(format!("order-{nth}")));
    let pair = (0..).find_map(|nth| Some([seen.insert(keyed(nth).tag(), nth)?, nth])).unwrap();
    for nth in [pair[0], u64::MAX, pair[1]] {
        cluster.send(keyed(nth)).bytes();
        cluster.pass_time(10);
    }
    assert_eq!(recover_exactly(&Logs::losing(&cluster, survive)).count(&names[1]), 3);
}

#[test]
fn a_key_that_has_expired_and_was_used_again_gives_both_answers() {
    let settings = Settings { key_window_ms: 5000, ..Settings::new(2) };
    let mut cluster = Cluster::with_settings(&settings, &["probe"], Calm, 1);
    let names = [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    let survive = lose_from_here(&mut cluster, &names);
    let request =
        cluster.request(&format!("puppet/{}", names[1]), "perform", encode(&[Add(1), Count]));
    let request = request.with_key(&Key::Text("daily".into()));
    for count in ["1", "2"] {
        assert_eq!(cluster.send(request.clone()).result::<Vec<String>>(), [count]);
        for _ in 0..if count == "1" { 80 } else { 0 } {
            cluster.pass_time(150);
            cluster.submit_to(
                1,
                Input::Command(Command::Resume(crank_kernel::Vat::nameless(
                    cluster.vat(&actor(&format!("puppet/{}", names[1]))),
                ))),
            );
            cluster.drain();
        }
    }
    let mut after = recover_exactly(&Logs::losing(&cluster, survive));
    assert_eq!(after.send(request).result::<Vec<String>>(), ["2"]);
}

#[test]
fn a_transaction_that_waits_at_a_paused_vat_goes_on_waiting() {
    let mut stage = Stage::new();
    let [lost, payer, payee] = [0, 1, 2].map(|kernel| stage.cell(kernel));
    let survive = stage.cluster.members[0].log.len();
    for cell in [&payer, &payee] {
        stage.start(cell, &format!("call {lost} {{ get }}"));
    }
    stage.cluster.drain();
    let vats = [&payee, &payer].map(|it| {
        let actor = actor(&format!("cell/{it}"));
        (stage.cluster.home(&actor), crank_kernel::Vat::nameless(stage.cluster.vat(&actor)))
    });
    stage.cluster.direct(vats[0].0, Command::Pause(vats[0].1.clone()));
    let job = json!({"path": "waits", "program": format!("call {payee} {{ set }}")});
    let request = stage.cluster.request(&format!("cell/{payer}"), "run", encode(&job));
    stage.cluster.submit(request.clone());
    stage.cluster.drain();
    stage.cluster.direct(vats[1].0, Command::Pause(vats[1].1.clone()));

    let mut after = recover_exactly(&Logs::losing(&stage.cluster, survive));
    assert_eq!(after.members[1].kernel.open_requests().len(), 1);
    after.submit(request);
    vats.into_iter().for_each(|(kernel, vat)| drop(after.direct(kernel, Command::Resume(vat))));
    after.drain();
    assert!(after.members[1].kernel.open_requests().is_empty());
}

#[test]
fn a_transfer_that_was_refused_is_refused_again_though_the_funds_are_there_now() {
    let mut market = Market::new(3, Calm, 0);
    let survive = market.cluster.members[0].log.len();
    market.start(0, &[(1, 2, "cash", 80)], None, "answer");
    market.cluster.drain();
    market.start(1, &[(1, 2, "cash", 50)], None, "answer");
    market.start(2, &[(1, 2, "cash", 60)], Some(MINUTE_MS), "answer");
    market.cluster.drain();
    market.cluster.pass_time((2 * MINUTE_MS).into());
    market.cluster = recover_exactly(&Logs::losing(&market.cluster, survive));
    assert_eq!(market.amounts("cash"), [100; 3]);
}

/// The two versions make other calls, so a step that ran on the wrong one would differ. Kernel 2 loses batches, but no request.
#[test]
fn each_step_runs_on_the_release_that_it_first_ran_on() {
    let module = crank_forge::app("tidewater");
    for (weather, seed) in [(Calm, 0), (Stormy, 1), (Stormy, 2), (Stormy, 3)] {
        let mut cluster = Cluster::new(3, &["tidewater-five"], weather, seed);
        let firms = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "firm", "f"));
        let contracts =
            [0, 1].map(|kernel| format!("contract/{}", cluster.id_on(kernel, "contract", "c")));
        for firm in &firms {
            let opening = json!({"cash": 1_000_000, "holdings": {"ACME": 1_000_000}});
            cluster.call(&format!("firm/{firm}"), "open", &opening).bytes();
        }
        for (contract, [buyer, seller]) in contracts.iter().zip([[1, 2], [2, 0]]) {
            let terms = json!({"buyer": firms[buyer], "seller": firms[seller], "symbol": "ACME"});
            cluster.call(contract, "open", &terms).bytes();
        }
        let survive = cluster.members[2].log.len();
        cluster.command(&Command::Install { module: module.to_vec().into() }).unwrap();
        for nth in 0..40 {
            if nth == 20 {
                cluster
                    .submit_to(0, Input::Command(Command::Activate { module: Hash::of(&module) }));
            }
            cluster.start(&contracts[nth % 2], "settle", &json!({"qty": 13, "price": 7}));
            (0..cluster.random.random_range(0..4)).for_each(|_| cluster.step());
        }
        cluster.drain();
        let mut logs = Logs::losing(&cluster, usize::MAX);
        logs.tail_mut(2).truncate(survive);
        let after = recover_exactly(&logs);
        let books = |it: &Cluster| {
            firms
                .clone()
                .map(|firm| it.combined::<serde_json::Value>(&format!("firm/{firm}"), "balance"))
        };
        assert_eq!(books(&after), books(&cluster));
    }
}
