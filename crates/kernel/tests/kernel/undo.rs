//! Failure is never half: it leaves nothing, or is undone before it is reported, or is a stall.

use crank_abi::FailureKind;
use crank_kernel::{KernelId, Remedy};
use probe_actors::Script;
use probe_actors::Step::{self, *};

use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::puppets::stage;

/// Takes a hold, which is a count of one, at each of two puppets.
fn holds(first: &str, second: &str) -> Script {
    let hold = |id: &str| (id.to_owned(), vec![Book(1), Kept(vec![Emit("held".into())])]);
    vec![Join(vec![hold(first), hold(second)])]
}

/// A call that adds one, with an undo.
fn book(id: &str) -> Step {
    Call(id.into(), vec![Book(1)])
}

/// A call that adds one, with no undo.
fn add(id: &str) -> Step {
    Call(id.into(), vec![Add(1)])
}

#[test]
fn a_task_that_traps_after_its_holds_has_them_undone_before_failed_is_reported() {
    let ends = [
        (Recurse, FailureKind::Trap),
        (Hoard(1 << 30), FailureKind::Trap),
        (Panic, FailureKind::Panic),
        (Refuse, FailureKind::Error),
    ];
    let ends = ends.into_iter().cycle().take(24).chain([(Spin, FailureKind::OutOfFuel)]);
    for (seed, (end, kind)) in (0..).zip(ends) {
        let (mut cluster, [a, b, c]) = stage(Stormy, seed);
        let fate = cluster.perform(&a, &[holds(&b, &c), vec![Add(5), end]].concat());
        assert_eq!(fate.failure().kind, kind);
        assert_eq!(cluster.topics(), ["held", "held"]);
        assert_eq!([&a, &b, &c].map(|id| cluster.count(id)), [0; 3], "as the answer leaves");
        cluster.drain();
        assert_eq!([&a, &b, &c].map(|id| cluster.count(id)), [0; 3], "and ever after");
    }
}

#[test]
fn failed_waits_for_as_long_as_an_undo_cannot_be_delivered() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let ticket = cluster.begin(&a, &[holds(&b, &c), vec![Sleep(5000), Panic]].concat());
    cluster.drain();
    cluster.network.cut_off = Some(KernelId(2));
    for _ in 0..100 {
        cluster.time.0 += 60_000;
        cluster.step();
    }
    assert!(matches!(cluster.fate(ticket), Fate::Saved(_)));
    assert_eq!(cluster.count(&c), 1);

    cluster.network.cut_off = None;
    cluster.wait(ticket).failure();
    assert_eq!([&b, &c].map(|id| cluster.count(id)), [0; 2]);
}

#[test]
fn an_undo_never_overtakes_a_call_that_timed_out() {
    let (mut cluster, [a, b, _]) = stage(Stormy, 0);
    let hold = Undoable(0, vec![Emit("released".into())]);
    let slow_hold = vec![hold, Sleep(2000), Kept(vec![Emit("held".into())])];
    cluster.perform(&a, &[Within(10, b, slow_hold), Panic]).failure();
    assert_eq!(cluster.topics(), ["held", "released"]);
}

#[test]
fn a_caller_hears_of_a_failure_only_after_the_callee_has_undone_it() {
    for seed in 0..10 {
        let (mut cluster, [a, b, c]) = stage(Stormy, seed);
        let inner = vec![book(&c), Panic];
        let told = cluster.tell(&a, &[Join(vec![(b, inner)]), Call(c, vec![Count])]);
        assert!(told[0].starts_with("Panic") && told[1] == "0", "{told:?}");
    }
}

#[test]
fn an_undo_is_not_sent_by_a_crank_that_left_nothing_or_by_a_success() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.perform(&a, &[Book(1), Send(b.clone(), vec![Add(1)]), Panic]).failure();
    cluster.drain();
    assert_eq!([&a, &b].map(|id| cluster.count(id)), [0; 2]);

    cluster.perform(&a, &[book(&b), Book(1), Panic]).failure();
    assert_eq!([&a, &b].map(|id| cluster.count(id)), [0; 2]);

    cluster.tell(&a, &holds(&b, &c));
    cluster.drain();
    assert_eq!([&b, &c].map(|id| cluster.count(id)), [1; 2]);
}

#[test]
fn what_cannot_be_undone_is_stalled_not_failed() {
    let (mut cluster, [a, b, c]) = stage(Stormy, 0);
    let hold = Call(b.clone(), vec![Add(1)]);
    let stalls = vec![Add(1), Sleep(1), Panic];
    for script in [
        stalls.clone(),
        vec![Put(1, "row".into()), Sleep(1), Panic],
        vec![Emit("said".into()), Sleep(1), Panic],
        vec![After(60_000, vec![Add(1)]), Sleep(1), Panic],
        vec![Send(b.clone(), vec![Add(1)]), Sleep(1), Panic],
        vec![hold.clone(), Panic],
        vec![Call(b.clone(), vec![Undoable(1, vec![Refuse])]), Panic],
        vec![book(&b), NoReturn, Sleep(1), Panic],
        vec![Call(c.clone(), stalls.clone())],
        vec![Forward(c.clone(), stalls.clone())],
        // The forwarder's write stays, so the whole cannot be said to have left no effect.
        vec![Add(1), Forward(c.clone(), vec![Panic])],
    ] {
        println!("{script:?}");
        cluster.perform(&a, &script).stall();
    }
}

#[test]
fn a_task_that_has_only_waited_fails_cleanly() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.perform(&a, &[Count, Sleep(1), Panic]).failure();
    cluster.perform(&a, &[Forward(b, vec![Panic])]).failure();
}

#[test]
fn the_point_of_no_return_counts_only_if_its_crank_commits() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.perform(&a, &[holds(&b, &c), vec![NoReturn, Panic]].concat()).failure();
    assert_eq!([&b, &c].map(|id| cluster.count(id)), [0; 2]);
}

#[test]
fn nothing_is_undone_after_the_point_of_no_return() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let script = vec![book(&c), NoReturn, Book(1), book(&c)];
    cluster.perform(&b, &[script.clone(), vec![Panic]].concat()).stall();
    cluster.perform(&a, &[Call(b.clone(), script), Panic]).stall();
    assert_eq!([&b, &c].map(|id| cluster.count(id)), [2, 4]);
}

#[test]
fn a_callees_undo_is_sent_exactly_if_its_change_was_committed() {
    let (mut cluster, [a, b, c]) = stage(Stormy, 0);
    for call in [
        vec![Book(1)],
        vec![Book(1), Refuse],
        vec![Book(1), Sleep(1), Book(2), Refuse],
        vec![Count],
        vec![Book(1), Call(c.clone(), vec![Book(2), book(&a)])],
        vec![Book(1), Forward(a.clone(), vec![Book(2)])],
        vec![Book(1), Forward(a.clone(), vec![Book(2), Refuse])],
        // These time out, so only their late replies can tell.
        vec![Sleep(5000), Book(1)],
        vec![Sleep(5000), Book(1), Refuse],
    ] {
        let saga = Saga(vec![(b.clone(), call.clone()), (b.clone(), vec![Book(100)])]);
        cluster.perform(&a, &[saga, Panic]).failure();
        assert_eq!([&a, &b, &c].map(|id| cluster.count(id)), [0; 3], "{call:?}");
    }
}

#[test]
fn undos_are_sent_newest_first() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let note = |topic: &str| Undoable(0, vec![Emit(topic.into())]);
    let calls = [vec![note("1"), note("2")], vec![note("3")]].map(|it| Call(b.clone(), it));
    cluster.perform(&a, &[&calls[..], &[Refuse]].concat()).failure();
    assert_eq!(cluster.topics(), ["3", "2", "1"]);
}

/// Wherever the change without an undo stands, the request stalls. A retry takes back only the others.
#[test]
fn an_undo_covers_no_change_but_its_own() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let idle = Undoable(0, vec![]);
    let others = [Book(1), book(&b), idle.clone(), Call(b.clone(), vec![idle])];
    for bare in [Add(1), add(&b), Send(b.clone(), vec![Add(1)]), Send(b.clone(), vec![Book(1)])] {
        for (other, place) in others.iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
            let mut script = vec![other.clone(), other.clone(), Sleep(1), Refuse];
            script.insert(place, bare.clone());
            let before = cluster.count(&a) + cluster.count(&b);
            cluster.perform(&a, &script).stall();
            cluster.drain();
            let [incident] = cluster.all_incidents().try_into().unwrap();
            assert_eq!(incident.failed_undos.len(), incident.undos.len(), "none was sent");
            cluster.resolve(&incident, crank_kernel::Remedy::Retry);
            cluster.drain();
            cluster.give_up(&incident);
            assert_eq!(cluster.count(&a) + cluster.count(&b), before + 1, "{script:?}");
        }
    }
}

#[test]
fn a_callee_that_answers_with_a_call_open_makes_a_later_failure_stall() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let hasty = vec![Book(1), Within(10, c.clone(), vec![Sleep(1000), Book(1)])];
    cluster.perform(&a, &[Call(b.clone(), hasty), Refuse]).stall();
    cluster.pass_time(1000);
    assert_eq!([&b, &c].map(|id| cluster.count(id)), [1, 1]);
}

#[test]
fn what_is_kept_on_failure_stays_and_does_not_stall() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let effects =
        vec![Add(1), Send(b.clone(), vec![Add(1)]), After(50, vec![Add(1)]), Emit("tried".into())];
    cluster.perform(&a, &[Book(100), Kept(effects), Sleep(1), Refuse]).failure();
    cluster.pass_time(100);
    assert_eq!(([&a, &b].map(|id| cluster.count(id)), cluster.topics()), ([2, 1], vec!["tried"]));
}

#[test]
fn a_one_way_message_that_fails_is_undone_before_it_becomes_a_dead_letter() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.tell(&b, &[Add(1)]);
    cluster.tell(&a, &[Send(b.clone(), vec![book(&c), Add(i64::MAX), Add(-i64::MAX)])]);
    cluster.drain();
    assert_eq!(cluster.count(&c), 0);
    cluster.tell(&b, &[Add(-1)]);
    let [letter] = cluster.incidents(1).try_into().unwrap();
    assert_eq!(cluster.resolve(&letter, Remedy::Retry), Fate::Done);
    cluster.drain();
    assert_eq!((cluster.count(&c), cluster.incidents(1)), (1, vec![]));
}

/// A retry would make the second half again, and not the first.
#[test]
fn the_forwarder_of_a_one_way_message_is_not_undone_behind_a_dead_letter() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.tell(&a, &[Send(b.clone(), vec![Book(-1), Forward(c, vec![Book(1), Refuse])])]);
    cluster.drain();
    let [task] = cluster.incidents(2).try_into().unwrap();
    cluster.resolve(&task, Remedy::Retry).refusal();
    assert_eq!(cluster.count(&b), -1);
}

/// A task is one record of a checkpoint, so it must stay far below the size of a piece.
#[test]
fn a_tasks_undo_calls_have_a_limit_in_bytes_over_all_its_cranks() {
    let (mut cluster, [a, ..]) = stage(Calm, 0);
    let crank = [LargeUndos(6, 1_000_000), Sleep(1)];
    cluster.tell(&a, &[crank.clone(), crank.clone()].concat());
    let fate = cluster.perform(&a, &[crank.clone(), crank.clone(), crank].concat());
    assert!(fate.failure().message.contains("bytes of undo calls"), "{fate:?}");
}

#[test]
fn undos_that_do_not_fit_a_reply_or_its_receiver_fail_no_request_but_make_a_failure_stall() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let too_large = vec![Call(b.clone(), vec![Book(1), LargeUndos(2, 600_000)])];
    let too_many = vec![LargeUndos(4096, 0), book(&b)];
    for script in [too_large, too_many] {
        let before = cluster.count(&b);
        cluster.tell(&a, &script);
        let fate = cluster.perform(&a, &[script, vec![Refuse]].concat());
        fate.stall();
        assert_eq!(cluster.count(&b), before + 2);
    }
}

#[test]
fn an_incident_says_that_the_undos_which_it_lists_are_not_all() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.perform(&a, &[LargeUndos(4096, 0), book(&b), Refuse]).stall();
    let [incident] = cluster.all_incidents().try_into().unwrap();
    assert!(incident.failure.message.ends_with("would not take back all that it did"));
    assert_eq!((incident.failed_undos.len(), cluster.count(&b)), (4096, 1));
}

/// See `journal/bugs/k22-incident-omits-undos.md`.
#[test]
#[should_panic(expected = "an undo is not listed")]
fn an_incident_lists_the_undos_beyond_the_limit() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.perform(&a, &[LargeUndos(4096, 0), book(&b), Refuse]).stall();
    let [incident] = cluster.all_incidents().try_into().unwrap();
    assert_eq!(incident.undos.len(), 4097, "an undo is not listed");
}

#[test]
fn the_undos_of_callees_leave_room_for_a_handlers_own() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let most = vec![Call(b.clone(), vec![LargeUndos(4096, 0)]), Book(1), Sleep(1)];
    let mut largest = vec![Call(b, vec![LargeUndos(1, 1_000_000)]); 16];
    largest.extend([LargeUndos(1, 1_000_000), Book(1), Sleep(1)]);
    for script in [most, largest] {
        let before = cluster.count(&a);
        cluster.tell(&a, &script);
        cluster.perform(&a, &[script, vec![Refuse]].concat()).failure();
        assert_eq!(cluster.count(&a), before + 1);
    }
}
