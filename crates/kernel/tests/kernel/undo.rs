//! Failure is never half: it leaves nothing, or is undone before it is reported, or is a stall.

use crank_abi::FailureKind;
use crank_kernel::{Finished, KernelId, Outcome, Remedy};
use probe_actors::Script;
use probe_actors::Step::{self, *};

use crate::fate::Fate;
use crate::network::Weather::{Calm, Stormy};
use crate::puppets::stage;

/// Takes a hold, which is a count of one, at each of two puppets.
fn holds(first: &str, second: &str) -> Script {
    let hold = |id: &str| (id.to_owned(), vec![Add(1), Emit("held".into())]);
    vec![release(first), release(second), Join(vec![hold(first), hold(second)])]
}

fn release(id: &str) -> Step {
    Undo(id.into(), vec![Add(-1)])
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
    let slow_hold = vec![Sleep(2000), Emit("held".into())];
    let undo = Undo(b.clone(), vec![Emit("released".into())]);
    cluster.perform(&a, &[undo, Within(10, b, slow_hold), Panic]).failure();
    assert_eq!(cluster.topics(), ["held", "released"]);
}

#[test]
fn a_caller_hears_of_a_failure_only_after_the_callee_has_undone_it() {
    for seed in 0..10 {
        let (mut cluster, [a, b, c]) = stage(Stormy, seed);
        let inner = vec![release(&c), Call(c.clone(), vec![Add(1)]), Panic];
        let told = cluster.tell(&a, &[Join(vec![(b, inner)]), Call(c, vec![Count])]);
        assert!(told[0].starts_with("Panic") && told[1] == "0", "{told:?}");
    }
}

#[test]
fn an_undo_is_not_sent_by_a_crank_that_left_nothing_or_by_a_success() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster.perform(&a, &[release(&b), Send(b.clone(), vec![Add(1)]), Panic]).failure();
    cluster.drain();
    assert_eq!(cluster.count(&b), 0);

    let late = vec![release(&b), Call(b.clone(), vec![Add(1)]), release(&c), Panic];
    cluster.perform(&a, &late).failure();
    assert_eq!([&b, &c].map(|id| cluster.count(id)), [0; 2]);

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
        vec![Undo(b.clone(), vec![Refuse]), hold.clone(), Panic],
        vec![release(&b), hold.clone(), NoReturn, Sleep(1), Panic],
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

/// One step of a saga, whose undo is wrong unless the step has added one.
fn step(id: &str, script: &[Step]) -> (String, Script, Script) {
    (id.into(), script.to_vec(), vec![Add(-1)])
}

fn add(id: &str) -> Step {
    Call(id.into(), vec![Add(1)])
}

#[test]
fn an_attached_undo_is_sent_only_if_its_call_had_an_effect() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    for call in [
        vec![Add(1)],
        vec![Add(1), Refuse],
        vec![Count],
        vec![Forward(a.clone(), vec![Refuse])],
        // These time out, so only their late replies can tell.
        vec![Sleep(5000), Add(1)],
        vec![Sleep(5000), Refuse],
    ] {
        cluster.perform(&a, &[Saga(vec![step(&b, &call), step(&c, &[Add(1)])]), Panic]).failure();
        assert_eq!([&b, &c].map(|id| cluster.count(id)), [0; 2], "{call:?}");
    }
}

#[test]
fn an_attached_undo_covers_nothing_but_its_call() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.perform(&a, &[Add(1), Saga(vec![step(&b, &[Add(1)])]), Panic]).stall();
    assert_eq!([&a, &b].map(|id| cluster.count(id)), [1, 0]);
}

#[test]
fn an_undo_registered_just_after_a_call_covers_it() {
    let (mut cluster, [a, b, c]) = stage(Stormy, 0);
    let both = Join(vec![(b.clone(), vec![Add(1)]), (c.clone(), vec![Add(1)])]);
    let by_way_of_a = Undo(a.clone(), vec![Call(b.clone(), vec![Add(-1)])]);
    for script in [
        vec![add(&b), release(&b), Call(c.clone(), vec![Refuse])],
        vec![add(&b), by_way_of_a, Sleep(1), Panic],
        vec![both.clone(), release(&b), release(&c), Sleep(1), Panic],
        // In these, the crank that registers the last undo is the one that fails.
        vec![add(&b), release(&b), Refuse],
        vec![add(&b), release(&b), add(&c), release(&c), Recurse],
        vec![add(&b), release(&b), add(&b), release(&b), Panic],
        vec![both, release(&c), release(&b), Panic],
        vec![Add(1), release(&a), add(&b), release(&b), Panic],
        vec![add(&b), release(&b), Add(1), release(&a), release(&c), Panic],
    ] {
        println!("{script:?}");
        cluster.perform(&a, &script).failure();
        assert_eq!([&a, &b, &c].map(|id| cluster.count(id)), [0; 3]);
    }
}

#[test]
fn one_undo_does_not_cover_two_effects() {
    let (mut cluster, [a, b, c]) = stage(Stormy, 0);
    let both = Join(vec![(b.clone(), vec![Add(1)]), (c.clone(), vec![Add(1)])]);
    for script in [
        vec![Add(1), release(&a), add(&b), Panic],
        vec![add(&b), release(&b), add(&c), Panic],
        vec![add(&b), add(&c), release(&c), Sleep(1), Panic],
        vec![add(&b), Add(1), release(&a), Sleep(1), Panic],
        vec![both, release(&b), Sleep(1), Panic],
    ] {
        println!("{script:?}");
        cluster.perform(&a, &script).stall();
    }
}

#[test]
fn the_undo_of_a_write_that_is_rolled_back_is_not_taken_for_a_calls() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.perform(&a, &[add(&b), Add(1), release(&a), Panic]).stall();
    assert_eq!([&a, &b].map(|id| cluster.count(id)), [0, 1]);
}

/// Whatever the order, and whichever effects have an undo, `failed` leaves nothing.
#[test]
fn an_undo_is_never_taken_for_another_effects() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let undo = |id: &str, amount: i64| Undo(id.into(), vec![Add(-amount)]);
    let send = |id: &str, amount| Send(id.into(), vec![Add(amount)]);
    let read = |id: &str| Call(id.into(), vec![Count]);
    for script in [
        vec![add(&b), undo(&b, 5), send(&b, 5)],
        vec![add(&b), send(&b, 5), undo(&b, 5)],
        vec![add(&b), send(&b, 5), undo(&b, 5), undo(&b, 1)],
        vec![add(&b), send(&b, 5), undo(&b, 1), undo(&b, 5)],
        vec![add(&b), undo(&b, 5), undo(&b, 1), send(&b, 5)],
        vec![add(&b), undo(&b, 5), send(&b, 5), undo(&b, 1)],
        vec![add(&b), undo(&b, 5), undo(&b, 1), Refuse, send(&b, 5)],
        vec![add(&b), Add(2), undo(&a, 2), send(&c, 5), undo(&c, 5)],
        vec![add(&b), Add(2), undo(&a, 2), Add(3), undo(&a, 3)],
        vec![send(&b, 5), send(&c, 5), undo(&b, 5)],
        vec![send(&b, 5), send(&b, 7), undo(&b, 5)],
        vec![Add(2), send(&b, 5), undo(&b, 5)],
        vec![read(&b), undo(&b, 0), Add(2)],
        vec![add(&c), undo(&b, 0)],
    ] {
        for end in [vec![Refuse], vec![Sleep(1), Refuse]] {
            let script = [script.clone(), end].concat();
            let before = [&a, &b, &c].map(|id| cluster.count(id));
            let fate = cluster.perform(&a, &script);
            cluster.drain();
            if [&a, &b, &c].map(|id| cluster.count(id)) != before {
                println!("{script:?}");
                fate.stall();
            }
        }
    }
}

/// It could as well stand before the next call and be for that, so nothing says whether that call has an undo.
#[test]
fn the_undo_of_a_step_that_changed_nothing_does_not_leave_the_next_call_behind_a_failed() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let idle_call = vec![Call(b.clone(), vec![Count]), Undo(b.clone(), vec![Add(0)])];
    let idle_write = vec![Add(0), Undo(a.clone(), vec![Add(0)])];
    for idle in [idle_call.clone(), idle_write, [idle_call.clone(), idle_call].concat()] {
        for (rest, left) in [
            (vec![add(&b), release(&b)], 1),
            (vec![add(&b), release(&b), Sleep(1)], 0),
            (vec![add(&b), release(&b), Call(b.clone(), vec![Refuse])], 1),
            (vec![add(&b), release(&b), add(&b), release(&b), Sleep(1)], 0),
            (vec![add(&b)], 1),
        ] {
            let (script, before) = ([idle.clone(), rest, vec![Refuse]].concat(), cluster.count(&b));
            println!("{script:?}");
            cluster.perform(&a, &script).stall();
            assert_eq!(cluster.count(&b) - before, left);
        }
        // Nothing is in doubt if that call names its undo, or fails.
        let before = cluster.count(&b);
        for call in [Saga(vec![step(&b, &[Add(1)])]), Call(b.clone(), vec![Refuse])] {
            cluster.perform(&a, &[idle.clone(), vec![call, Refuse]].concat()).failure();
            assert_eq!(cluster.count(&b), before);
        }
    }
}

#[test]
fn an_undo_that_may_stand_before_a_call_without_effect_is_listed_and_not_sent() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let charge = |amount| Call(b.clone(), vec![Add(amount)]);
    let direct = |amount: i64| Undo(b.clone(), vec![Add(-amount)]);
    let by_own = |amount: i64| Undo(a.clone(), vec![charge(-amount)]);
    for undo in [&direct as &dyn Fn(i64) -> _, &by_own] {
        for pairs in 1..=3 {
            for last in [vec![Call(b.clone(), vec![Add(100), Refuse])], vec![], vec![charge(100)]] {
                let mut script = vec![Call(b.clone(), vec![Count])];
                (0..pairs).for_each(|_| script.extend([undo(1), charge(1)]));
                script.extend([vec![undo(100)], last, vec![Refuse]].concat());
                println!("{script:?}");
                cluster.perform(&a, &script).stall();
                assert_eq!(cluster.count(&b), 0);
            }
        }
    }
}

#[test]
fn a_message_is_not_paired_twice_across_the_point_of_no_return() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let send = Send(b.clone(), vec![Add(1)]);
    for before in [[send.clone(), release(&b)], [release(&b), send]] {
        let after = vec![NoReturn, release(&b), Add(1), release(&a), add(&b)];
        cluster.perform(&a, &[before.to_vec(), after].concat()).bytes();
    }
    assert_eq!([&a, &b].map(|id| cluster.count(id)), [2, 4]);
}

#[test]
fn a_one_way_message_is_covered_by_an_undo_to_its_receiver() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let send = |id: &str| Send(id.into(), vec![Add(1)]);
    for script in [
        vec![send(&b), release(&b), release(&c), send(&c), Sleep(1), Panic],
        vec![add(&b), release(&b), send(&b), release(&b), Add(1), release(&a), Sleep(1), Panic],
        vec![add(&b), release(&b), send(&c), release(&c), Panic],
    ] {
        cluster.perform(&a, &script).failure();
        assert_eq!([&a, &b, &c].map(|id| cluster.count(id)), [0; 3], "{script:?}");
    }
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
fn an_undo_that_stands_before_its_call_is_not_sent_for_a_call_that_did_nothing() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    for call in [vec![Refuse], vec![Count]] {
        cluster.perform(&a, &[release(&b), Call(b.clone(), call), Panic]).failure();
        assert_eq!(cluster.count(&b), 0);
    }
    // Nothing says which undo is for the call that failed.
    let both = Join(vec![(b.clone(), vec![Add(1)]), (b.clone(), vec![Refuse])]);
    cluster.perform(&a, &[release(&b), release(&b), both, Panic]).stall();
}

#[test]
fn an_undo_before_two_calls_is_not_taken_for_the_first() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let both = Join(vec![(b.clone(), vec![Add(4)]), (b.clone(), vec![Add(1), Refuse])]);
    cluster.perform(&a, &[release(&b), both, Undo(b.clone(), vec![Add(-4)]), Panic]).stall();
}

#[test]
fn the_undo_of_a_message_that_is_a_dead_letter_waits_for_an_operator() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    cluster.tell(&b, &[Add(1)]);
    let payment = Send(b.clone(), vec![Add(i64::MAX), Add(-i64::MAX), Add(5)]);
    cluster.perform(&a, &[payment, Undo(b.clone(), vec![Add(-5)]), Sleep(1), Refuse]).stall();
    assert_eq!(cluster.count(&b), 1);

    cluster.tell(&b, &[Add(-1)]);
    for incident in [cluster.incidents(1), cluster.incidents(0)].concat() {
        assert_eq!(cluster.resolve(&incident, Remedy::Retry), Fate::Done);
        cluster.drain();
    }
    assert_eq!((cluster.count(&b), cluster.incidents(1)), (0, vec![]));

    // A call's undo does not wait for some other message. The task's own may be for that message, so it does.
    let notice = Send(b.clone(), vec![Refuse]);
    let script = [notice, Undo(a.clone(), vec![]), add(&b), release(&b), Sleep(1), Refuse];
    cluster.perform(&a, &script).stall();
    assert_eq!(cluster.count(&b), 0);
    let withheld = cluster.incidents(0).pop().unwrap().failed_undos;
    assert_eq!(withheld.iter().map(|undo| &undo.actor.id).collect::<Vec<_>>(), [&a]);
}

#[test]
fn the_undo_of_a_message_that_fails_only_later_leaves_nothing() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let payment = Send(b.clone(), vec![Sleep(1000), Add(5), Refuse]);
    cluster.perform(&a, &[payment, Undo(b.clone(), vec![Add(-5)]), Sleep(1), Refuse]);
    cluster.pass_time(1000);
    assert_eq!(cluster.count(&b), 0, "an effect is left");
}

#[test]
fn an_undo_never_overtakes_a_one_way_message() {
    for seed in 0..10 {
        let (mut cluster, [a, b, c]) = stage(Stormy, seed);
        let slow = vec![Sleep(300), Add(1), Emit("held".into())];
        let released = vec![Add(-1), Emit("released".into())];
        let by_way_of_a = Undo(a.clone(), vec![Call(b.clone(), released.clone())]);
        for start in [
            [Send(b.clone(), slow.clone()), Undo(b.clone(), released)],
            [Send(b.clone(), slow.clone()), by_way_of_a.clone()],
            [Send(c.clone(), vec![Forward(b.clone(), slow)]), by_way_of_a],
        ] {
            cluster.perform(&a, &[&start[..], &[Sleep(1), Refuse]].concat()).failure();
            assert_eq!(cluster.count(&b), 0);
        }
        assert_eq!(cluster.topics(), ["held", "released"].repeat(3));
    }
}

#[test]
fn failed_leaves_nothing_whatever_comes_of_a_message_that_has_an_undo() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    let by_way_of_a = Undo(a.clone(), vec![Call(b.clone(), vec![Add(-1)])]);
    let mut wrong = Vec::new();
    for handler in [
        vec![Refuse],
        vec![Count],
        vec![Sleep(50), Refuse],
        vec![Forward(c.clone(), vec![Refuse])],
        vec![Add(3), Sleep(1), Refuse],
    ] {
        let (send, call) = (Send(b.clone(), handler.clone()), Join(vec![(b.clone(), handler)]));
        for start in [
            vec![send.clone(), release(&b)],
            vec![send.clone(), by_way_of_a.clone()],
            vec![send.clone(), send, release(&b), release(&b)],
            vec![by_way_of_a.clone(), call],
        ] {
            let before = cluster.count(&b);
            let fate = cluster.perform(&a, &[&start[..], &[Sleep(1), Refuse]].concat());
            cluster.pass_time(100);
            let has_stalled =
                matches!(fate, Fate::Finished(Finished { outcome: Outcome::Stalled(_), .. }));
            wrong.extend((!has_stalled && cluster.count(&b) != before).then_some(start));
        }
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}

#[test]
fn a_message_that_has_an_undo_holds_up_no_success_and_makes_one_dead_letter() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let job = Send(b.clone(), vec![Sleep(1_000_000), Refuse]);
    cluster.tell(&a, &[job, release(&b), Sleep(1)]);
    cluster.pass_time(1_000_000);
    assert_eq!([0, 1].map(|kernel| cluster.incidents(kernel).len()), [0, 1]);
}

#[test]
fn undos_before_several_calls_do_not_refund_one_that_was_declined() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let refund = |amount: i64| Undo(b.clone(), vec![Add(-amount)]);
    let both = Join(vec![(b.clone(), vec![Add(1)]), (b.clone(), vec![Add(100), Refuse])]);
    cluster.perform(&a, &[refund(1), refund(100), both, Refuse]).stall();
    assert!(cluster.count(&b) >= 0, "a charge that was declined has been refunded");
}

#[test]
#[should_panic(expected = "a charge that was declined has been refunded")]
fn nor_do_undos_by_way_of_the_own_actor() {
    let (mut cluster, [a, b, _]) = stage(Calm, 0);
    let refund = |amount: i64| Undo(a.clone(), vec![Call(b.clone(), vec![Add(-amount)])]);
    let both = Join(vec![(b.clone(), vec![Add(1)]), (b.clone(), vec![Add(100), Refuse])]);
    cluster.perform(&a, &[refund(1), refund(100), both, Refuse]).stall();
    assert!(cluster.count(&b) >= 0, "a charge that was declined has been refunded");
}
