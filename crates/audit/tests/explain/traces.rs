//! A trace holds exactly the deliveries that descend from its request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use crank_abi::HttpResponse;
use crank_audit::{AuditError, OutcomeView, Subject, Trace};
use crank_kernel::{
    Answer, BatchIndex, Command, DeliveryId, Input, KernelId, Notice, Outcome, Query, Remedy,
    Settings, Source,
};
use probe_actors::Step::{
    Add, After, Call, Cancel, Fetch, Join, Panic, Send, Sleep, Undoable, Within,
};

use crate::cluster::{Cluster, cramped, encode};
use crate::fate::Fate;
use crate::network::Weather;
use crate::puppets::stage;
use crate::record::{Record, SEGMENT, logs, tangle};

/// Each delivery that descends from the given one, with its depth.
fn family(record: &Record, first: DeliveryId) -> BTreeSet<(DeliveryId, usize)> {
    let (mut family, mut open) = (BTreeSet::new(), vec![(first, 0)]);
    while let Some((id, depth)) = open.pop() {
        family.insert((id, depth));
        let caused = record.deliveries.iter().filter(|it| it.source == Source::Delivery(id));
        open.extend(caused.map(|it| (it.id, depth + 1)));
    }
    family
}

#[test]
fn every_request_of_a_tangle_is_traced_whole_whatever_the_network_and_the_clocks() {
    let (mut largest, mut pending) = (0, 0);
    for (seed, settings, weather, jobs) in [
        (1, Settings::new(3), Weather::Stormy, 4),
        (2, cramped(3), Weather::Stormy, 1),
        (3, Settings::new(3), Weather::Calm, 2),
    ] {
        let cluster = tangle(&settings, weather, seed);
        let record = Record::run(&logs(&cluster), settings);
        let notices = cluster.outputs().flat_map(|outputs| &outputs.notices);
        let outcomes: BTreeMap<_, _> = notices
            .filter_map(|it| if let Notice::Finished(it) = it { Some(it) } else { None })
            .map(|finished| (finished.request, &finished.outcome))
            .collect();
        for (first, request) in
            record.deliveries.iter().filter_map(|it| Some((it.id, it.admitted?)))
        {
            let trace = record.auditor(jobs).trace(Subject::Request(request), 10_000).unwrap();
            let found: Vec<_> =
                trace.deliveries.iter().map(|it| (it.delivery.id, it.depth)).collect();
            let expected = family(&record, first);
            assert_eq!(
                (found.len(), &found.iter().copied().collect()),
                (expected.len(), &expected)
            );
            let told = (outcomes.get(&request), &trace.outcome);
            assert!(
                matches!(
                    told,
                    (None, None)
                        | (Some(Outcome::Returned(_)), Some(OutcomeView::Returned { .. }))
                        | (
                            Some(Outcome::Failed(_) | Outcome::Compensated(_)),
                            Some(OutcomeView::Failed { .. })
                        )
                        | (Some(Outcome::Stalled(_)), Some(OutcomeView::Stalled { .. }))
                ),
                "{told:?}"
            );
            assert!(!trace.truncated && (trace.outcome.is_some() || !trace.pending.is_empty()));

            let last = Subject::Delivery(found[found.len() - 1].0);
            assert_eq!(record.auditor(jobs).trace(last, 1).unwrap().request, trace.request);
            (largest, pending) = (largest.max(found.len()), pending + trace.pending.len());
        }
    }
    assert!(largest >= 20 && pending > 0, "too tame: {largest} deliveries, {pending} pending");
}

#[test]
fn a_trace_replays_only_what_it_needs_and_does_not_wait_for_a_cancelled_timeout() {
    let mut cluster = Cluster::new(5, &["probe"], Weather::Calm, 0);
    let [a, b, c] = [0, 1, 2].map(|kernel| cluster.id_on(kernel, "puppet", "p"));
    (0..600).for_each(|_| cluster.step());
    let both = || Join(vec![(b.clone(), vec![Add(1)]), (c.clone(), vec![Add(1)])]);
    cluster.tell(&a, &[both(), both(), Within(500, b.clone(), vec![Call(c.clone(), vec![])])]);
    (0..900).for_each(|_| cluster.step());

    let record = Record::of(&cluster);
    let subject = Subject::Request(record.deliveries[0].admitted.unwrap());
    let trace = record.auditor(4).trace(subject, 100).unwrap();
    assert_eq!((trace.deliveries.len(), trace.pending.len()), (record.deliveries.len(), 0));
    assert_eq!(record.restores.swap(0, Relaxed), 4, "each kernel once, and one for the forecast");
    assert!(record.progress.done() <= 3 * 3 * SEGMENT as u64, "{}", record.progress.done());
    record.auditor(1).trace(subject, 100).unwrap();
    assert_eq!(record.restores.load(Relaxed), 3);

    let short = record.auditor(4).trace(subject, 4).unwrap();
    assert_eq!((short.deliveries.len(), short.truncated), (4, true));
    for (kernel, batch, position) in [(5, 1, 0), (0, 9999, 0), (0, 7, 0), (0, 0, 0)] {
        let id = DeliveryId { kernel: KernelId(kernel), batch: BatchIndex(batch), position };
        let absent = record.auditor(4).trace(Subject::Delivery(id), 100);
        assert!(matches!(absent, Err(AuditError::Absent(_))), "{id}: {absent:?}");
    }
}

fn trace_first(cluster: &Cluster) -> Trace {
    let record = Record::of(cluster);
    let admitted = record.deliveries.iter().filter_map(|it| Some((it.time, it.admitted?)));
    record.auditor(1).trace(Subject::Request(admitted.min().unwrap().1), 100).unwrap()
}

#[test]
fn a_timer_that_is_cancelled_while_overdue_behind_a_backlog_is_not_pending() {
    let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 0);
    cluster.tell("a", &[After(4000, vec![Cancel]), After(8000, vec![Add(1)])]);
    for other in 0..10 {
        cluster.tell(&format!("b{other}"), &vec![After(4100, vec![]); 1000]);
    }
    cluster.pass_time(9000);
    cluster.drain();
    assert_eq!(cluster.count("a"), 0);
    let trace = trace_first(&cluster);
    assert!(trace.pending.is_empty(), "{:?}", trace.pending);
}

#[test]
fn a_trace_has_what_an_operator_sent_to_mend_its_dead_letters_and_stalled_tasks() {
    // It fails while the count is above zero.
    let fragile = || vec![Add(i64::MAX), Add(-i64::MAX), Add(-1)];
    for stalls in [false, true] {
        let (mut cluster, [a, b, _]) = stage(Weather::Calm, 0);
        let script = match stalls {
            true => [Call(b.clone(), vec![Undoable(0, fragile())]), Sleep(1), Panic].to_vec(),
            false => [Send(b.clone(), fragile())].to_vec(),
        };
        cluster.perform(&a, &[vec![Call(b.clone(), vec![Add(1)])], script].concat());
        cluster.drain();
        let before = trace_first(&cluster).deliveries.len();

        let kernel = usize::from(!stalls);
        let query = [Query::DeadLetters { after: 0 }, Query::Stalled { after: 0 }];
        let (Answer::DeadLetters(open) | Answer::Stalled(open)) =
            cluster.query(kernel, &query[usize::from(stalls)])
        else {
            panic!("not incidents")
        };
        // The first retry fails again.
        for key in 0..2 {
            (0..10 * SEGMENT).for_each(|_| cluster.step());
            let retry = Command::Resolve {
                incident: open[0].number,
                key,
                remedy: Remedy::Retry,
                accept_repeat: false,
            };
            let ticket = cluster.submit_to(kernel, Input::Command(retry));
            assert_eq!(cluster.wait(ticket), Fate::Done);
            cluster.drain();
            cluster.tell(&b, &[Add(-1)]);
        }
        assert_eq!(cluster.count(&b), -2);

        let trace = trace_first(&cluster);
        assert_eq!((trace.deliveries.len(), trace.pending.len()), (before + 4, 0));
        let record = Record::of(&cluster);
        for branch in &trace.deliveries {
            let back = record.auditor(1).trace(Subject::Delivery(branch.delivery.id), 1).unwrap();
            assert_eq!(back.request, trace.request);
        }
    }
}

#[test]
fn a_trace_goes_on_where_an_operator_has_answered_a_withheld_call() {
    let response = HttpResponse { status: 200, headers: Vec::new(), body: "paid".into() };
    let succeed = |response| Remedy::Decide(Outcome::Returned(response));
    for remedy in [succeed(encode(&response)), Remedy::Discard] {
        let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 0);
        let pay = [Fetch("POST".into(), "http://outside/".into(), 1000), Add(1)];
        let tickets = ["a", "b"].map(|id| cluster.begin(id, &pay));
        cluster.drain();
        cluster.command(&Command::Restored { mark: 7 }).unwrap();
        let Answer::Stalled(mut calls) = cluster.query(0, &Query::Stalled { after: 0 }) else {
            panic!("not incidents")
        };
        calls.retain(|it| it.withheld() == Some("call"));
        calls.sort_by_key(|it| it.delivery);
        let resolve = |cluster: &mut Cluster, call: usize, remedy| {
            (0..3 * SEGMENT).for_each(|_| cluster.step());
            let incident = calls[call].number;
            let done = cluster.command(&Command::Resolve {
                incident,
                key: 0,
                remedy,
                accept_repeat: false,
            });
            cluster.drain();
            done.is_ok()
        };
        let trace = |cluster: &Cluster| {
            let subject = Subject::Delivery(calls[0].delivery);
            Record::of(cluster).auditor(1).trace(subject, 99).unwrap()
        };

        // Neither a remedy that is refused nor one for another call is its answer.
        assert!(!resolve(&mut cluster, 0, succeed(encode(&5))));
        assert!(resolve(&mut cluster, 1, remedy.clone()));
        let open = trace(&cluster);
        assert_eq!((open.deliveries.len(), open.pending.len()), (1, 1));

        assert!(resolve(&mut cluster, 0, remedy));
        tickets.into_iter().for_each(|it| _ = cluster.wait(it));
        let ended = trace(&cluster);
        assert_eq!((ended.deliveries.len(), ended.pending.len()), (2, 0));
        assert!(ended.outcome.is_some());
    }
}

#[test]
fn a_trace_has_the_repair_of_a_retry_that_stalled() {
    let (mut cluster, [a, b, c]) = stage(Weather::Calm, 0);
    let letter = vec![Add(i64::MAX), Add(-i64::MAX), Sleep(1), Panic];
    cluster.perform(&a, &[Call(b.clone(), vec![Add(1)]), Send(b.clone(), letter), Call(c, vec![])]);
    cluster.drain();
    cluster.tell(&b, &[Add(-1)]);
    for query in [Query::DeadLetters { after: 0 }, Query::Stalled { after: 0 }] {
        let (remedy, incident) = match cluster.query(1, &query) {
            Answer::DeadLetters(open) => (Remedy::Retry, open[0].number),
            Answer::Stalled(open) => {
                (Remedy::Call(open[0].invocation.clone().unwrap()), open[0].number)
            }
            _ => panic!("not incidents"),
        };
        let before = trace_first(&cluster).deliveries.len();
        let command = Command::Resolve { incident, key: 0, remedy, accept_repeat: false };
        let ticket = cluster.submit_to(1, Input::Command(command));
        assert_eq!(cluster.wait(ticket), Fate::Done);
        (0..SEGMENT).for_each(|_| cluster.step());
        cluster.drain();

        let trace = trace_first(&cluster);
        let found = trace.deliveries.iter().map(|it| (it.delivery.id, it.depth));
        let first = trace.deliveries[0].delivery.id;
        assert_eq!(BTreeSet::from_iter(found), family(&Record::of(&cluster), first));
        assert!(trace.deliveries.len() > before && trace.pending.is_empty());
    }
}

#[test]
fn a_trace_has_each_look_at_a_condition_and_the_cancel_that_ends_the_wait() {
    let mut cluster = Cluster::new(1, &["bank"], Weather::Calm, 0);
    let ticket = cluster.start("gate/g", "pass", &("level", 9, 1_000_000));
    for pause in [1, 10 * SEGMENT] {
        (0..pause).for_each(|_| cluster.step());
        cluster.call("gate/g", "raise", &()).bytes();
    }
    let waiting = trace_first(&cluster);
    assert_eq!((waiting.deliveries.len(), waiting.pending.len()), (3, 1));

    let Fate::Saved(request) = *cluster.fate(ticket) else { panic!("it does not run") };
    let cancel = cluster.submit_to(0, Input::Command(Command::Cancel { request, owner: None }));
    assert_eq!(cluster.wait(cancel), Fate::Done);
    let trace = trace_first(&cluster);
    assert_eq!((trace.deliveries.len() as u64, trace.pending.len()), (cluster.deliveries() - 2, 0));
    assert!(matches!(trace.outcome, Some(OutcomeView::Failed { .. })));
}

#[test]
fn the_trace_of_a_wait_for_funds_is_open_only_until_its_deadline() {
    let mut cluster = Cluster::new(2, &["bank"], Weather::Calm, 0);
    cluster.call("vault/v", "open", &()).bytes();
    let ticket = cluster.start("vault/v", "add", &[("cash", -1)]);
    cluster.drain();
    let Fate::Saved(request) = *cluster.fate(ticket) else { panic!("it does not wait") };
    for has_ended in [false, true] {
        let trace = Record::of(&cluster).auditor(1).trace(Subject::Request(request), 99).unwrap();
        assert_eq!((trace.outcome.is_some(), trace.pending.is_empty()), (has_ended, has_ended));
        cluster.pass_time(60_000);
    }
}

#[test]
fn a_trace_has_a_cancel_even_if_its_outcome_is_found_without_that() {
    let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 0);
    let ticket = cluster.begin("a", &[probe_actors::Step::NoReturn, Sleep(100_000)]);
    cluster.drain();
    let Fate::Saved(request) = *cluster.fate(ticket) else { panic!("it does not run") };
    let cancel = cluster.submit_to(0, Input::Command(Command::Cancel { request, owner: None }));
    cluster.wait(cancel).refusal();
    cluster.pass_time(100_000);
    let trace = trace_first(&cluster);
    assert_eq!(
        (trace.deliveries.len() as u64, trace.deliveries.len() > 2),
        (cluster.deliveries(), true)
    );
}

#[test]
fn a_request_that_has_moved_to_a_crowd_is_traced_to_its_answer() {
    let mut cluster = Cluster::new(3, &["oracle"], Weather::Calm, 0);
    let mut open = |kernel, name: &str| {
        let id = cluster.id_on(kernel, "cell", name);
        cluster.call(&format!("cell/{id}"), "open", &"").bytes();
        id
    };
    let hot = open(2, "hot");
    let firsts = Vec::from_iter((0..12).map(|nth| open(0, &format!("c{nth}x"))));
    let fails = |nth: usize| nth % 3 == 2;
    for (nth, first) in firsts.iter().enumerate() {
        let program = format!("call {hot} {{ set }} {}", if fails(nth) { "fail" } else { "set" });
        let job = serde_json::json!({"path": first, "program": program});
        cluster.start(&format!("cell/{first}"), "run", &job);
    }
    cluster.drain();

    let (record, mut moved) = (Record::of(&cluster), BTreeSet::new());
    for first in record.deliveries.iter().filter(|it| it.admitted.is_some()) {
        let subject = Subject::Request(first.admitted.unwrap());
        let trace = record.auditor(1).trace(subject, 1000).unwrap();
        assert!(trace.outcome.is_some() && trace.pending.is_empty(), "{trace:#?}");
        let last = Subject::Delivery(trace.deliveries.last().unwrap().delivery.id);
        assert_eq!(record.auditor(1).trace(last, 1000).unwrap().request, trace.request);
        if format!("{trace:?}").contains("decide this request here") {
            moved.insert(matches!(trace.outcome, Some(OutcomeView::Returned { .. })));
        }
    }
    assert_eq!(moved.len(), 2, "one that has moved must succeed, and one must fail");
}
