//! A recovery's cut and redo, on histories from which the ends of some kernels' logs are taken away.

use std::collections::BTreeMap;

use crank_kernel::{
    Batch, BatchIndex, Command, Input, Kernel, KernelId, Notice, Outcome, Outputs, Request,
    RequestId, Settings, Time,
};
use crank_redo::{Error, Report, Surviving, Survivors};
use probe_actors::Step::*;
use rand::RngExt;
use serde_json::{Value, json};

use crate::cluster::{Cluster, SANDBOX, encode};
use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};

const FIRMS: usize = 6;

/// The settings and the time of a cluster, and what is left of each kernel's log.
struct Logs((Settings, Time), Vec<Vec<Surviving>>);

impl Survivors for Logs {
    fn kernels(&self) -> u32 {
        self.0.0.kernels
    }

    fn at_floor(&self, kernel: KernelId) -> Result<Kernel, Error> {
        Ok(Kernel::new(kernel, self.0.0.clone(), SANDBOX.clone()))
    }

    fn tail(&self, kernel: KernelId) -> &[Surviving] {
        &self.1[kernel.0 as usize]
    }

    fn earlier(&self, _: KernelId, _: BatchIndex) -> Result<Batch, Error> {
        unreachable!("the floor is before the first batch")
    }
}

impl Logs {
    /// All batches, but of kernel 0 only the first so many.
    fn losing(cluster: &Cluster, survive: usize) -> Self {
        let log = |member: &crate::cluster::Member| {
            Vec::from_iter(
                member
                    .log
                    .iter()
                    .map(|it| Surviving { batch: it.0.encode(), hash: Some(it.1.hash) }),
            )
        };
        let mut logs = Vec::from_iter(cluster.members.iter().map(log));
        logs[0].truncate(survive);
        Self((cluster.settings.clone(), cluster.time), logs)
    }

    fn recover(&self) -> (Cluster, Report) {
        let recovered = crank_redo::recover(self, &Default::default()).unwrap();
        let mut cluster = Cluster::of_kernels(recovered.kernels, self.0.1);
        for (member, batches) in cluster.members.iter_mut().zip(recovered.batches) {
            let entry = |(_, hash)| (Batch::default(), Outputs { hash, ..Outputs::default() });
            member.log = batches.into_iter().map(entry).collect();
        }
        cluster.drain();
        (cluster, recovered.report)
    }
}

/// Every request that was answered, with its id and its answer.
fn answered(cluster: &Cluster) -> Vec<(Request, RequestId, BatchIndex, Outcome)> {
    let inputs = cluster.members.iter().flat_map(|it| &it.log).flat_map(|it| &it.0.inputs);
    let requests = inputs
        .filter_map(|it| if let Input::Request(it) = it { Some((it.digest(), it)) } else { None });
    let requests = BTreeMap::from_iter(requests);
    let ends = cluster.outputs().flat_map(|it| &it.notices).filter_map(|notice| match notice {
        Notice::Finished(it) => {
            Some((requests[&it.request.key].clone(), it.request, it.batch, it.outcome.clone()))
        }
        _ => None,
    });
    ends.collect()
}

/// Opens firms, and has them trade at random with contracts on these kernels. Gives the length of kernel 0's log halfway.
fn trade(cluster: &mut Cluster, funds: u64, roots: &[usize]) -> usize {
    let firms =
        Vec::from_iter((0..FIRMS).map(|it| cluster.id_on(it % 3, "firm", &format!("f{it}-"))));
    let mut contracts = Vec::new();
    for firm in &firms {
        cluster
            .call(
                &format!("firm/{firm}"),
                "open",
                &json!({"cash": funds, "holdings": {"ACME": funds}}),
            )
            .bytes();
    }
    for number in 0..4 * FIRMS {
        let (buyer, seller) =
            (&firms[number % FIRMS], &firms[(number + 1 + number / FIRMS) % FIRMS]);
        let name = format!(
            "contract/{}",
            cluster.id_on(roots[number % roots.len()], "contract", &format!("c{number}-"))
        );
        cluster
            .call(&name, "open", &json!({"buyer": buyer, "seller": seller, "symbol": "ACME"}))
            .bytes();
        contracts.push(name);
    }
    let mut halfway = 0;
    for number in 0..300 {
        let (contract, qty) =
            (cluster.random.random_range(0..contracts.len()), cluster.random.random_range(1..=6));
        cluster.start(&contracts[contract], "settle", &json!({"qty": qty, "price": 1}));
        (0..cluster.random.random_range(0..8)).for_each(|_| cluster.step());
        if number == 100 {
            halfway = cluster.members[0].log.len();
        }
    }
    cluster.drain();
    halfway
}

/// Requires that each answer that survives stands or is listed, and that the books follow from the answers that stand.
fn check(before: &Cluster, survive: usize, funds: u64) -> Report {
    let (mut after, report) = Logs::losing(before, survive).recover();
    let mut settled = BTreeMap::<String, u64>::new();
    for (request, id, batch, first) in answered(before) {
        let is_lost = id.kernel == KernelId(0) && batch.0 > survive as u64;
        let listed = report.changed.iter().find(|it| it.request == id);
        let Fate::Finished(now) = after.send(request.clone()) else {
            panic!("{request:?} is refused")
        };
        if !is_lost {
            assert_eq!(
                (now.request, Some(&now.outcome)),
                (id, listed.map_or(Some(&first), |it| it.after.as_ref()))
            );
        }
        if let (Outcome::Returned(result), "settle") = (&now.outcome, &*request.method) {
            let count = settled.entry(request.actor.to_string()).or_default();
            *count += u64::from(crate::cluster::decode::<Value>(result)["status"] == "settled");
        }
    }
    after.drain();
    for (contract, count) in settled {
        assert_eq!(
            after.view::<Value>(&contract, "summary", &())["settled_count"],
            count,
            "{contract}"
        );
    }
    let firms =
        (0..FIRMS).map(|it| format!("firm/{}", after.id_on(it % 3, "firm", &format!("f{it}-"))));
    let books = Vec::from_iter(firms.map(|firm| after.combined::<Value>(&firm, "balance")));
    let sum = |amount: fn(&Value) -> &Value| {
        books.iter().filter_map(|it| amount(it).as_u64()).sum::<u64>()
    };
    let whole = funds * FIRMS as u64;
    assert_eq!(
        (sum(|it| &it["cash"]), sum(|it| &it["holdings"]["ACME"]), sum(|it| &it["open_holds"])),
        (whole, whole, 0)
    );
    report
}

#[test]
fn no_kernel_moves_back_if_nothing_is_lost() {
    let mut cluster = Cluster::new(3, &["tidewater"], Stormy, 1);
    trade(&mut cluster, 10, &[0, 1, 2]);
    let report = check(&cluster, usize::MAX, 10);
    assert!(report.kernels.iter().all(|it| it.cut == it.batch) && report.changed.is_empty());
}

/// Kernel 0 has firms, but no contract.
#[test]
fn no_answer_changes_if_every_request_survives() {
    for (seed, funds) in (0..).zip([1_000_000, 10, 10, 10, 10, 10]) {
        let mut cluster = Cluster::new(3, &["tidewater"], Stormy, seed);
        let survive = trade(&mut cluster, funds, &[1, 2]);
        let report = check(&cluster, survive, funds);
        assert!(
            report.redone > 100 && report.changed.is_empty(),
            "{} {:#?}",
            report.redone,
            report.changed
        );
    }
}

#[test]
fn the_books_are_whole_and_every_other_answer_stands_when_requests_are_lost() {
    for (seed, funds) in (0..).zip([1_000_000, 10, 10, 10]) {
        let mut cluster = Cluster::new(3, &["tidewater"], Stormy, seed);
        let survive = trade(&mut cluster, funds, &[0, 1, 2]);
        let report = check(&cluster, survive, funds);
        println!("funds {funds}: {} of {} answers change", report.changed.len(), report.redone);
        assert_eq!(report.changed.is_empty(), funds > 10);
    }
}

fn puppets() -> (Cluster, [String; 2]) {
    let cluster = Cluster::new(2, &["probe"], Calm, 1);
    let names = [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    (cluster, names)
}

/// Has kernel 1 hear from a batch of kernel 0's. Gives how many came before that.
fn cross(cluster: &mut Cluster, [near, far]: &[String; 2]) -> usize {
    let survive = cluster.members[0].log.len();
    cluster.begin(near, &[Send(far.clone(), Vec::new())]);
    survive
}

#[test]
fn a_request_that_was_queued_before_the_cut_and_first_ran_after_it_is_redone() {
    let (mut cluster, names) = puppets();
    cluster.fuel = Some(0);
    let request = cluster.request(&format!("puppet/{}", names[1]), "perform", encode(&[Add(5)]));
    let ticket = cluster.submit(request.clone());
    (0..4).for_each(|_| cluster.step());
    let survive = cross(&mut cluster, &names);
    while cluster.members[1].kernel.streams().iter().all(|it| it.received == 0) {
        // Only kernel 0 runs anything, until kernel 1 has taken in its message.
        cluster.fuel = Some(if cluster.members[0].log.len() == cluster.members[1].log.len() {
            0
        } else {
            1 << 24
        });
        cluster.step();
    }
    cluster.fuel = None;
    let Fate::Finished(first) = cluster.wait(ticket) else { panic!("it is refused") };

    let (mut after, report) = Logs::losing(&cluster, survive).recover();
    assert!(
        report.redone == 1
            && report.changed.is_empty()
            && report.kernels[1].cut < first.request.batch
    );
    assert!(
        matches!(after.send(request), Fate::Finished(it) if (it.request, &it.outcome) == (first.request, &first.outcome))
    );
}

#[test]
fn a_deposed_leaders_batches_do_not_pass_for_those_that_a_peer_has_heard_from() {
    let (mut cluster, names) = puppets();
    let survive = cross(&mut cluster, &names);
    cluster.drain();
    let mut logs = Logs::losing(&cluster, survive);
    logs.1[0].resize(
        survive + 100,
        Surviving { batch: Batch { seed: 7, ..Batch::default() }.encode(), hash: None },
    );
    let report = logs.recover().1;
    assert!(report.kernels[1].cut < report.kernels[1].batch);
}

#[test]
fn a_recorded_answer_from_outside_is_used_again_and_any_other_call_is_withheld() {
    let (mut cluster, [near, far]) = puppets();
    let survive = cluster.members[1].log.len();
    cluster.begin(&far, &[Send(near.clone(), Vec::new())]);
    cluster.drain();
    let post = |path| Fetch("POST".into(), format!("http://outside/{path}"), 60_000);
    let paid = cluster.request(&format!("puppet/{near}"), "perform", encode(&[post("paid")]));
    let ticket = cluster.submit(paid.clone());
    cluster.drain();
    let call = crate::fetches::open(&cluster).remove(0);
    crate::fetches::answer(&mut cluster, &call, "receipt");
    cluster.wait(ticket);
    cluster.begin(&near, &[post("unanswered")]);
    cluster.drain();

    let mut logs = Logs::losing(&cluster, usize::MAX);
    logs.1[1].truncate(survive);
    let (mut after, report) = logs.recover();
    assert!(
        report.redone == 2 && report.changed.is_empty() && report.calls.is_empty(),
        "{report:?}"
    );
    assert_eq!(after.send(paid).result::<Vec<String>>(), ["200 receipt"]);
    let withheld = after
        .incidents(0)
        .into_iter()
        .filter(|it| it.failure.message.contains("that was not sent"));
    assert!(
        withheld.map(|it| it.failure.message.contains("/unanswered")).eq([true])
            && crate::fetches::open(&after).is_empty()
    );
}

#[test]
fn a_deploy_that_one_kernel_has_lost_is_finished() {
    let mut cluster = Cluster::new(2, &[], Calm, 1);
    cluster.command(&Command::Tick).unwrap();
    let survive = cluster.members[0].log.len();
    cluster.deploy(&crank_forge::app("probe")).unwrap();
    let [near, far] = [0, 1].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    cluster.tell(&far, &[Call(near.clone(), vec![Add(1)])]);
    let (mut after, report) = Logs::losing(&cluster, survive).recover();
    assert!(report.changed.is_empty(), "{report:?}");
    after.tell(&far, &[Call(near, Vec::new())]);
}
