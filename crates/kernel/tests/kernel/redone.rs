//! What a recovery does with single requests that lay beyond its cut.

use crank_kernel::{Answer, Batch, Command, Key, Outcome, Query};
use crank_redo::{ClientRecord, Error, Surviving};
use deals_actors::Op::{self, Apply, ApplyUntil, CallUnlessNoted, Near};
use probe_actors::Step::*;
use serde_json::{Value, json};

use crate::cluster::{Cluster, decode, encode};
use crate::deals::{call, firms, name, note, transfer};
use crate::fate::Fate;
use crate::network::Weather::Calm;
use crate::recovery::{Logs, answered};
use crate::transfers::Market;

pub fn puppets() -> (Cluster, [String; 2]) {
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
    logs.tail_mut(0).resize(
        survive + 100,
        Surviving {
            batch: Batch { seed: 7, ..Batch::default() }.encode(),
            hash: None,
            is_committed: false,
        },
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
    logs.tail_mut(1).truncate(survive);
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

/// Has kernel 1 go back to here, if kernel 0 loses all batches after those that this gives.
pub fn lose_from_here(cluster: &mut Cluster, names: &[String; 2]) -> usize {
    let survive = cross(cluster, names);
    cluster.drain();
    survive
}

#[test]
fn every_crank_of_a_workflow_is_told_its_first_time_and_draws_the_same() {
    let (mut cluster, names) = puppets();
    let (survive, other) = (lose_from_here(&mut cluster, &names), cluster.id_on(1, "puppet", "q"));
    let both = || vec![Now, Random, Random];
    for sleep_ms in [0, 5, 3000] {
        let script = [both(), vec![Call(other.clone(), both()), Sleep(sleep_ms)], both()].concat();
        let ticket = cluster.begin(&names[1], &script);
        cluster.drain();
        cluster.pass_time(sleep_ms + 7);
        assert_eq!(cluster.wait(ticket).result::<Vec<String>>().len(), 9);
    }
    let report = Logs::losing(&cluster, survive).recover().1;
    assert!(report.redone == 3 && report.changed.is_empty(), "{report:?}");
}

/// Each takes fewer rounds than the one before, so it would overtake that if they ran side by side. The last write of the second
/// row is made in lost batches, so that only the redo finds the conflict.
#[test]
fn writes_keep_their_order_although_no_answer_shows_it() {
    let (mut cluster, [near, far]) = puppets();
    let survive = lose_from_here(&mut cluster, &[near.clone(), far.clone()]);
    for (owner, stem) in [(&far, "a"), (&near, "b")] {
        for detours in (0..4).rev() {
            let [caller, relay] =
                [1, 0].map(|kernel| cluster.id_on(kernel, "puppet", &format!("{stem}{detours}-")));
            let mut script = vec![Call(relay, Vec::new()); detours];
            script.push(Call(owner.clone(), vec![Put(1, detours.to_string())]));
            cluster.tell(&caller, &script);
        }
    }
    let (after, report) = Logs::losing(&cluster, survive).recover();
    assert!(report.redone == 8 && report.changed.is_empty(), "{report:?}");
    assert_eq!([&far, &near].map(|it| after.peek(it, &[Get(1)])), [["0"], ["0"]]);
}

#[test]
fn requests_that_do_not_conflict_are_redone_in_the_same_batches() {
    let (mut cluster, names) = puppets();
    let survive = lose_from_here(&mut cluster, &names);
    for number in 0..200 {
        let id = cluster.id_on(1, "puppet", &format!("p{number}-"));
        cluster.begin(&id, &[Add(1)]);
        cluster.step();
    }
    cluster.drain();
    let (after, report) = Logs::losing(&cluster, survive).recover();
    let redo = after.members[1]
        .log
        .iter()
        .filter(|it| it.0.inputs.iter().any(|it| matches!(it, crank_kernel::Input::Redo(_))));
    assert_eq!(report.redone, 200);
    assert!(redo.count() < 20);
}

#[test]
fn a_text_key_pays_outside_once_whether_its_batch_is_lost_or_redone() {
    for is_lost in [true, false] {
        let (mut cluster, [near, far]) = puppets();
        let survive = [0, 1].map(|kernel| cluster.members[kernel].log.len());
        cluster.begin(&far, &[Send(near.clone(), Vec::new())]);
        cluster.drain();
        let script = [Fetch("POST".into(), "http://outside/pay".into(), 60_000), Add(1)];
        let request = cluster.request(&format!("puppet/{near}"), "perform", encode(&script));
        let request = request.with_key(&Key::Text("invoice-7".into()));
        let ticket = cluster.submit(request.clone());
        cluster.drain();
        let call = crate::fetches::open(&cluster).remove(0);
        crate::fetches::answer(&mut cluster, &call, "paid");
        cluster.wait(ticket);

        let (mut logs, loser) = (Logs::losing(&cluster, usize::MAX), usize::from(!is_lost));
        logs.tail_mut(loser).truncate(survive[loser]);
        let (mut after, _) = logs.recover();
        // By then no kernel would remember a key that was not lost.
        after.command(&Command::Tick).unwrap();
        after.pass_time(if is_lost { 3 * after.settings.key_window_ms } else { 0 });
        after.submit(request);
        after.drain();
        let is_withheld =
            after.incidents(0).iter().any(|it| it.failure.message.contains("that was not sent"));
        assert!(crate::fetches::open(&after).is_empty());
        assert_eq!((is_withheld, after.count(&near)), (is_lost, i64::from(!is_lost)));
    }
}

#[test]
fn a_request_that_lost_batches_may_have_answered_is_listed() {
    let (mut cluster, names) = puppets();
    let ticket = cluster.begin(&names[0], &[Sleep(10), Random]);
    cluster.drain();
    let survive = cluster.members[0].log.len();
    cluster.pass_time(20);
    let Fate::Finished(first) = cluster.wait(ticket) else { panic!("it is refused") };
    lose_from_here(&mut cluster, &names);
    let report = Logs::losing(&cluster, survive).recover().1;
    assert!(report.in_doubt.iter().map(|it| it.request).eq([first.request]), "{report:?}");
    assert_eq!(report.tasks_in_doubt, []);
}

#[test]
fn a_task_that_a_message_or_a_timer_has_begun_is_listed_if_lost_batches_may_have_ended_it() {
    for way in 0..3 {
        let (mut cluster, names) = puppets();
        let script = vec![Sleep(1000), Random];
        match way {
            2 => cluster.tell(&names[0], &[After(10, script)]),
            sender => cluster.tell(&names[sender], &[Send(names[0].clone(), script)]),
        };
        cluster.drain();
        cluster.pass_time(20);
        cluster.drain();
        let survive = cluster.members[0].log.len();
        cluster.pass_time(2000);
        lose_from_here(&mut cluster, &names);
        let report = Logs::losing(&cluster, survive).recover().1;
        let listed = Vec::from_iter(report.tasks_in_doubt.iter().map(|it| &it.handler.0.id));
        assert_eq!(listed, [&names[0]], "way {way}: {report:?}");
    }
}

#[test]
fn a_request_of_an_intact_kernel_is_listed_if_only_lost_batches_have_had_its_call() {
    let (mut cluster, [near, far]) = puppets();
    cluster.begin(&far, &[Sleep(10), Call(near, vec![Random]), Sleep(100_000)]);
    let bystander = cluster.id_on(1, "puppet", "bystander");
    cluster.begin(&bystander, &[Sleep(100_000)]);
    cluster.drain();
    let survive = cluster.members[0].log.len();
    cluster.pass_time(20);
    cluster.drain();
    let report = Logs::losing(&cluster, survive).recover().1;
    let listed = report.in_doubt.iter().map(|it| &it.call.as_ref().unwrap().0.id);
    assert_eq!(Vec::from_iter(listed), [&far], "{report:?}");
}

#[test]
fn a_timer_or_a_message_is_listed_if_lost_batches_may_have_run_it() {
    for way in 0..6 {
        let (mut cluster, names) = puppets();
        let [near, far] = &names;
        let send = || Send(near.clone(), vec![Random]);
        match way {
            // No survivor's clock reaches the second.
            0 | 1 => cluster.tell(near, &[After(1000, vec![Random])]),
            2 => cluster.tell(far, &[After(1000, vec![send()])]),
            3 => cluster.tell(far, &[After(1000, vec![Call(near.clone(), Vec::new())])]),
            // A lost batch may have resumed the vat. The second message reaches it only there.
            _ => {
                cluster.pull(&format!("puppet/{near}"), Command::Pause);
                cluster.tell(far, &[After(if way == 4 { 1 } else { 1000 }, vec![send()])])
            }
        };
        cluster.pass_time(20);
        cluster.drain();
        let (survive, others) = (cluster.members[0].log.len(), cluster.members[1].log.len());
        cluster.pass_time(2000);
        lose_from_here(&mut cluster, &names);
        if way == 1 {
            cluster.members[1].log.truncate(others);
        }
        let report = Logs::losing(&cluster, survive).recover().1;
        let listed = Vec::from_iter(report.tasks_in_doubt.iter().map(|it| &it.handler.0.id));
        assert_eq!(listed, [near], "way {way}: {report:?}");
    }
}

#[test]
fn a_transaction_is_named_if_the_first_run_of_one_of_its_handlers_is_lost() {
    let (mut cluster, [lossy, root, other]) = firms(2, [0, 1, 1]);
    let survive = cluster.members[0].log.len();
    cluster.deal(&root, &[Near(lossy, vec![Apply(1)])]);
    cluster.deal(&other, &[Apply(1)]);
    cluster.drain();
    let report = Logs::losing(&cluster, survive).recover().1;
    let named = report.not_compared.iter().map(|it| &it.request.as_ref().unwrap().1.0.id);
    assert_eq!((report.redone, Vec::from_iter(named)), (2, vec![&root]), "{report:?}");
}

#[test]
fn a_lost_callee_does_not_succeed_beside_a_caller_that_fails_for_it() {
    // It panics if the count is already the greatest.
    for ship in [vec![Add(1)], vec![Sleep(20), Add(1)]] {
        let (mut cluster, [near, far]) = puppets();
        let charge = Call(near.clone(), vec![Undoable(0, vec![Sleep(100_000)]), Sleep(1)]);
        cluster.begin(&far, &[charge, Sleep(100), Call(near.clone(), ship)]);
        cluster.drain();
        cluster.pass_time(10);
        cluster.drain();
        let survive = cluster.members[0].log.len();
        cluster.tell(&near, &[Add(i64::MAX)]);
        for _ in 0..2 {
            cluster.pass_time(200);
            cluster.drain();
        }
        let (mut after, report) = Logs::losing(&cluster, survive).recover();
        after.drain();
        assert_eq!(after.count(&near), 0, "the callee has booked: {report:?}");
        assert!(after.incidents(1).is_empty() && report.changed.is_empty(), "{report:?}");
    }
}

#[test]
fn nor_does_the_callee_that_a_lost_callee_waits_for() {
    let (mut cluster, [shop, far]) = puppets();
    let depot = cluster.id_on(0, "puppet", "depot");
    let sell = Call(depot.clone(), vec![Sleep(100), Add(1)]);
    cluster.begin(&far, &[Join(vec![(shop, vec![sell])]), Add(7)]);
    cluster.drain();
    let survive = cluster.members[0].log.len();
    cluster.tell(&depot, &[Add(i64::MAX)]);
    cluster.pass_time(200);
    cluster.drain();
    let (after, report) = Logs::losing(&cluster, survive).recover();
    assert_eq!([&depot, &far].map(|it| after.count(it)), [0, 7], "{report:?}");
    assert!(report.changed.is_empty() && report.differing.is_empty(), "{report:?}");
}

#[test]
fn a_request_stands_though_its_lost_callee_would_not_fail_again() {
    let (mut cluster, [near, far]) = puppets();
    let survive = cluster.members[0].log.len();
    cluster.tell(&near, &[Add(i64::MAX)]);
    cluster.tell(&far, &[Join(vec![(near.clone(), vec![Add(1)])]), Add(7)]);
    let (after, report) = Logs::losing(&cluster, survive).recover();
    assert!(report.changed.is_empty() && report.differing.is_empty(), "{report:?}");
    assert_eq!([&near, &far].map(|it| after.count(it)), [0, 7]);
}

/// Its first time lies before its deadline, so it must not go by that once the deadline has passed.
#[test]
fn a_transfer_whose_funds_are_lost_gives_up_at_its_deadline() {
    let mut market = Market::new(2, Calm, 0);
    let survive = market.cluster.members[0].log.len();
    let ticket = market.start(1, &[(0, 1, "cash", 150)], Some(1000), "answer");
    market.cluster.drain();
    market.cluster.pass_time(10);
    market.deposit(0, "cash", 100);
    assert_eq!(market.cluster.wait(ticket).result::<Option<String>>(), None);
    market.cluster.pass_time(1500);
    market.deposit(1, "cash", 1);

    let (after, report) = Logs::losing(&market.cluster, survive).recover();
    let batches = after.members[1].log.len();
    assert!(report.changed.len() == 1 && batches < 200, "{batches} batches: {report:?}");
    market.cluster = after;
    assert_eq!(market.amounts("cash"), [100, 101]);
}

/// It is either open at the cut, or admitted beyond that, since its kernel has heard from a third one's lost batch.
#[test]
fn late_funds_do_not_pay_a_change_whose_refusal_is_lost() {
    let mut paid = Vec::new();
    for (way, is_beyond_cut) in (0..4).flat_map(|way| [(way, false), (way, true)]) {
        let (mut cluster, [ada, bob, payer, third]) = firms(3, [0, 0, 1, 2]);
        let (due, of_third) = (cluster.time.0 + 1000, cluster.members[2].log.len());
        cluster.deal(&third, &[Op::Send(bob.clone(), Vec::new())]);
        cluster.drain();
        let op = if way < 2 { ApplyUntil(-101, due) } else { transfer(&ada, &bob, 101, Some(due)) };
        let ticket = cluster.start(&name(&ada), ["run", "work"][way % 2], &[op]);
        cluster.drain();
        let survive = cluster.members[0].log.len();
        cluster.pass_time(3000);
        cluster.wait(ticket);
        cluster.deal(&payer, &[call(&ada, &[Apply(100)])]);
        cluster.drain();
        let mut logs = Logs::losing(&cluster, survive);
        if is_beyond_cut {
            logs.tail_mut(2).truncate(of_third);
        }
        let (mut after, report) = logs.recover();
        assert_eq!(report.in_doubt.len(), 1, "{report:?}");
        paid.extend((after.cash_of(&ada) != 200).then_some((way, is_beyond_cut)));
    }
    assert_eq!(paid, []);
}

/// This is expected to fail. See `journal/bugs/redo-moves-an-incident.md`.
#[test]
#[should_panic(expected = "the incident is open again")]
fn an_incident_stays_closed_though_its_task_now_runs_at_another_part() {
    let (mut cluster, [firm, root, payee]) = firms(2, [0, 1, 1]);
    let survive = cluster.members[0].log.len();
    cluster.deal(&firm, &[Op::Split]);
    cluster.drain();
    let stalls = vec![call(&payee, &[note("paid")]), Op::Fail];
    cluster.start(&name(&root), "work", &[Op::WorkNear(firm, stalls)]);
    cluster.drain();
    assert!(cluster.incidents(0).is_empty() && !cluster.incidents(1).is_empty());
    for incident in cluster.incidents(1) {
        assert_eq!(cluster.resolve(&incident, crank_kernel::Remedy::Discard), Fate::Done);
    }
    cluster.drain();
    let (after, report) = Logs::losing(&cluster, survive).recover();
    assert!(after.incidents(0).is_empty(), "the incident is open again: {report:?}");
}

/// What clients have kept of kernel 0's successes after a batch.
fn records_after(cluster: &Cluster, survive: usize) -> Vec<ClientRecord> {
    let record = |(request, id, batch, outcome)| match outcome {
        Outcome::Returned(result) => Some(ClientRecord { request, id, batch, result }),
        _ => None,
    };
    let all = answered(cluster).into_iter().filter_map(record);
    all.filter(|it| it.id.kernel.0 == 0 && it.batch.0 > survive as u64).collect()
}

#[test]
fn a_record_that_an_earlier_recovery_has_lost_is_refused_unless_it_has_run_again() {
    let (mut cluster, [near, _]) = puppets();
    cluster.tell(&near, &[Add(1)]);
    let survive = cluster.members[0].log.len();
    cluster.tell(&near, &[Add(10)]);
    let records = records_after(&cluster, 0);
    let lost = records_after(&cluster, survive).remove(0);
    let (mut cluster, _) = Logs::losing(&cluster, survive).recover();
    // It begins with the random keys that it began with before.
    cluster.random = rand::SeedableRng::seed_from_u64(2);
    let with_records = |cluster: &mut Cluster| {
        let survive = cluster.members[0].log.len();
        cluster.tell(&near, &[Add(0)]);
        let mut logs = Logs::losing(cluster, survive);
        logs.3.clone_from(&records);
        crank_redo::recover(&logs, &Default::default()).map(|it| it.report.added)
    };
    // The new history uses the lost batch's number again.
    (0..5).for_each(|_| _ = cluster.tell(&near, &[Add(0)]));
    let refusal = with_records(&mut cluster);
    assert!(matches!(&refusal, Err(Error::Absent(ids)) if *ids == [lost.id]), "{refusal:?}");
    cluster.send(lost.request).bytes();
    assert_eq!(with_records(&mut cluster).unwrap(), 0);
}

#[test]
fn a_callee_that_first_rolled_back_does_not_pay_now() {
    for homes in [[0, 1, 1, 1], [0, 1, 1, 2], [0, 1, 2, 1], [0, 1, 2, 0]] {
        let (mut cluster, [lossy, root, desk, account]) = firms(3, homes);
        let survive = cluster.members[0].log.len();
        cluster.deal(&lossy, &[call(&desk, &[note("only quotes")])]);
        cluster.deal(&root, &[CallUnlessNoted(desk, vec![call(&account, &[note("paid")])])]);
        cluster.drain();
        let (after, report) = Logs::losing(&cluster, survive).recover();
        let notes = after.view::<Vec<String>>(&name(&account), "notes", &());
        assert_eq!((notes.len(), report.changed.len()), (0, 1), "{homes:?}: {report:?}");
    }
}

#[test]
fn a_step_may_debit_what_a_lost_step_of_its_request_credits() {
    let (mut cluster, [rebates, shop, buyer]) = firms(2, [0, 1, 1]);
    let survive = cluster.members[0].log.len();
    let rebate = Op::Send(rebates, vec![call(&buyer, &[Apply(1)])]);
    for cash in [10, 10, 10, 1000] {
        cluster.begin_deal(&shop, &[call(&buyer, &[Apply(-cash)]), rebate.clone()]);
        cluster.drain();
    }
    let (mut after, report) = Logs::losing(&cluster, survive).recover();
    assert_eq!((after.cash_of(&buyer), report.changed.len()), (73, 0));
}

#[test]
fn a_request_that_still_waits_is_listed_though_no_kernel_has_heard_of_the_loss() {
    let (mut cluster, names) = puppets();
    let ticket = cluster.begin(&names[0], &[Sleep(10), Random]);
    cluster.begin(&names[1], &[Sleep(100_000)]);
    cluster.drain();
    let (survive, time) = (cluster.members[0].log.len(), cluster.time);
    let others = cluster.members[1].log.len();
    cluster.pass_time(20);
    let Fate::Finished(first) = cluster.wait(ticket) else { panic!("it is refused") };
    // The other kernel has been idle since.
    cluster.members[1].log.truncate(others);
    cluster.time = time;
    let report = Logs::losing(&cluster, survive).recover().1;
    let listed = Vec::from_iter(report.in_doubt.iter().map(|it| (it.request, it.after.clone())));
    assert_eq!(listed, [(first.request, None)]);
    assert_eq!(report.in_doubt[0].call.as_ref().unwrap().0.id, names[0]);
}

/// The lengths of the shouts that a reader of a kernel's events is left with, in the order in which it has had them.
fn shouts(cluster: &Cluster, kernel: usize) -> Vec<usize> {
    let mut kept = Vec::new();
    for (_, batch, event) in crate::recovery::feed(cluster, kernel, usize::MAX) {
        let data: Value = decode(&event.data);
        match &*event.topic {
            "shout" => kept.push(json!({"batch": batch, "data": data})),
            _ => drop(kept.remove(kept.iter().position(|it| *it == data).unwrap())),
        }
    }
    kept.iter().map(|it| it["data"].as_str().unwrap().len()).collect()
}

#[test]
fn an_actors_events_that_are_not_retracted_have_the_order_of_the_redo() {
    let (mut cluster, [near, far]) = puppets();
    let survive = cluster.members[0].log.len();
    cluster.tell(&near, &[Call(far.clone(), vec![Shout(1)])]);
    let other = cluster.id_on(1, "puppet", "q");
    cluster.tell(&other, &[Call(far, vec![Shout(2), Shout(1)])]);
    assert_eq!(shouts(&cluster, 1), [1, 2, 1]);
    assert_eq!(shouts(&Logs::losing(&cluster, survive).recover().0, 1), [2, 1]);
}

/// No survivor can tell, so a reader is told to take back whatever it has had under those numbers.
#[test]
fn events_are_published_anew_if_their_batches_may_be_a_deposed_leaders() {
    let (mut cluster, [near, _]) = puppets();
    let committed = cluster.members[0].log.len();
    cluster.tell(&near, &[Shout(1)]);
    let survive = cluster.members[0].log.len();
    cluster.tell(&near, &[]);
    let mut logs = Logs::losing(&cluster, survive);
    for batch in &mut logs.tail_mut(0)[committed..] {
        (batch.hash, batch.is_committed) = (None, false);
    }
    let (after, report) = logs.recover();
    let Answer::EndedEras(eras) = after.query(0, &Query::EndedEras) else { panic!("no eras") };
    assert_eq!((eras[0].end.kernels[0].0.0, eras[0].last.number), (committed as u64, 0));
    let topics = Vec::from_iter(
        crate::recovery::feed(&after, 0, usize::MAX).into_iter().map(|it| it.2.topic),
    );
    assert_eq!(topics, ["shout", "retracted:shout", "shout"]);
    assert_eq!((shouts(&after, 0), report.redone), (vec![1], 0));
}
