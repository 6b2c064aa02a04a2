//! A call follows the messages that its own transaction has sent to the same actor.

use crank_kernel::Command;
use deals_actors::Op::{self, *};

use crate::cluster::Cluster;
use crate::deals::{call, firms, name, note};

/// A root, a sender and a receiver, in every way in which they can share kernels.
fn placements() -> impl Iterator<Item = (Cluster, [String; 3])> {
    [[0, 0, 0], [0, 0, 1], [0, 1, 0], [0, 1, 1], [0, 1, 2]].into_iter().map(|it| firms(3, it))
}

fn send(id: &str, word: &str) -> Op {
    Send(id.into(), vec![note(word)])
}

#[test]
fn each_arrives_once_and_in_program_order() {
    for (mut cluster, [root, from, to]) in placements() {
        let first = [send(&to, "a"), send(&to, "b"), call(&to, &[note("c")]), send(&to, "d")];
        let second = [call(&to, &[note("e")]), send(&to, "f")];
        cluster.deal(&root, &[call(&from, &first), call(&from, &second)]);
        assert_eq!(cluster.notes_of(&to), ["a", "b", "c", "d", "e", "f"]);
        cluster.assert_replays(1);
    }
}

#[test]
fn a_message_still_leaves_if_the_call_behind_it_is_dropped() {
    for (mut cluster, [root, from, to]) in placements() {
        let dropped = Try(from.clone(), vec![call(&to, &[note("dropped")]), Fail]);
        cluster.deal(&root, &[call(&from, &[send(&to, "a")]), dropped]);
        assert_eq!(cluster.notes_of(&to), ["a"]);

        let script = [call(&from, &[send(&to, "b"), call(&to, &[])]), Fail];
        cluster.call(&name(&root), "run", &script).failure();
        assert_eq!(cluster.notes_of(&to), ["a"]);
    }
}

#[test]
fn it_passes_no_message_that_was_committed_earlier() {
    for (mut cluster, [root, from, to]) in placements() {
        cluster.fuel = Some(300_000);
        for nth in 0..12 {
            let word = &nth.to_string();
            let mut script = vec![note(word), send(&to, word)];
            script.extend((nth % 3 == 0).then(|| call(&to, &[])));
            cluster.begin_deal(if nth % 2 == 0 { &root } else { &from }, &[call(&from, &script)]);
            cluster.run_for(2);
        }
        let sent = cluster.notes_of(&from);
        assert_eq!((sent.len(), cluster.notes_of(&to)), (12, sent));
    }
}

#[test]
fn a_call_fails_with_the_cause_if_the_message_cannot_be_delivered_first() {
    for (mut cluster, [root, from, to]) in placements() {
        let messages = [SendWork(to.clone(), vec![]), Send(to.clone(), vec![Fail])];
        for (message, cause) in messages.into_iter().zip(["starts a workflow", "script fails"]) {
            let script = [call(&from, &[message, call(&to, &[note("call")])])];
            let fate = cluster.call(&name(&root), "run", &script);
            let words = &fate.failure().message;
            assert!(
                words.contains("send that after the call") && words.ends_with(cause),
                "{words}"
            );
        }
        assert_eq!(cluster.notes_of(&to), [""; 0]);
    }
}

#[test]
fn in_a_join_only_the_call_behind_such_a_message_fails() {
    // Many messages make the transaction a long one.
    for (homes, count) in [[0, 0, 0], [0, 0, 1], [0, 1, 0], [0, 1, 1], [0, 1, 2]]
        .into_iter()
        .flat_map(|homes| [0, 1, 60].map(|count| (homes, count)))
    {
        let (mut cluster, [from, good, bad]) = firms(3, homes);
        let mut script = vec![send(&good, "sent"); count];
        script.push(Send(bad.clone(), vec![Fail]));
        let calls = [&good, &bad, &good].map(|id| (id.clone(), vec![note("called")]));
        script.extend([TryAll(calls.into()), send(&good, "last")]);
        let lines = cluster.deal(&from, &script).lines;
        assert!(matches!(&lines[..], [it] if it.ends_with("script fails")), "{lines:?}");
        let notes = [vec!["sent"; count], vec!["called", "called", "last"]].concat();
        assert_eq!(cluster.notes_of(&good), notes, "{homes:?}");
        assert_eq!(cluster.notes_of(&bad), [""; 0]);
        cluster.assert_replays(1);
    }
}

#[test]
fn what_an_actor_sends_itself_waits_for_the_commit() {
    let (mut cluster, [ada]) = firms(1, [0]);
    cluster.deal(&ada, &[send(&ada, "later"), call(&ada, &[note("now")])]);
    assert_eq!(cluster.notes_of(&ada), ["now", "later"]);
}

#[test]
fn one_of_two_messages_fails_if_each_must_follow_the_other() {
    let (mut cluster, [ada, bob]) = firms(2, [0, 1]);
    for (from, to) in [(&ada, &bob), (&bob, &ada)] {
        let script = vec![send(from, "sent"), call(from, &[note("called")])];
        cluster.begin_deal(from, &[Send(to.clone(), script)]);
    }
    let_waits_end(&mut cluster);
    assert_eq!([cluster.notes_of(&ada), cluster.notes_of(&bob)].concat(), ["sent", "called"]);
    cluster.assert_replays(1);
}

/// A message to a firm, whose transaction sends to the next and then calls it.
fn relay(at: &str, next: &str) -> Op {
    Send(at.into(), vec![send(next, "sent"), call(next, &[note("called")])])
}

fn let_waits_end(cluster: &mut Cluster) {
    for _ in 0..10 {
        cluster.run_for(50);
        cluster.pass_time(300);
    }
}

#[test]
fn only_one_message_fails_in_a_longer_circle() {
    let (mut cluster, [root, ring @ ..]) = firms(3, [0, 0, 1, 2, 0, 1]);
    let at = |nth: usize| &ring[nth % ring.len()];
    // One transaction sends all of them, so that each is in its lane before any runs.
    let script = (0..ring.len()).map(|nth| call(at(nth), &[relay(at(nth + 1), at(nth + 2))]));
    cluster.deal(&root, &Vec::from_iter(script));
    let_waits_end(&mut cluster);
    let notes = ring.each_ref().map(|id| cluster.notes_of(id)).concat();
    assert_eq!(notes, ["sent", "called"].repeat(ring.len() - 1));
    cluster.assert_replays(1);
}

#[test]
fn no_message_fails_behind_one_that_only_waits_for_a_pause() {
    let (mut cluster, [ada, bob, cyd, dan, eve, pat]) = firms(2, [0, 1, 0, 1, 0, 1]);
    cluster.order_for_firm(&pat, Command::Pause);
    cluster.order_for_firm(&eve, Command::Pause);
    // The oldest waits for the pause, the youngest for the oldest, and the second for the youngest.
    cluster.deal(&cyd, &[Send(dan.clone(), vec![call(&pat, &[])])]);
    let second = call(&ada, &[send(&bob, "sent"), call(&bob, &[note("called")])]);
    // A request that sent to a paused vat would be refused.
    cluster.deal(&cyd, &[At(cluster.time.0 + 20, vec![Send(eve.clone(), vec![second])])]);
    cluster.run_for(40);
    cluster.deal(&ada, &[Send(bob.clone(), vec![call(&cyd, &[call(&dan, &[])]), note("first")])]);
    cluster.order_for_firm(&eve, Command::Resume);
    let_waits_end(&mut cluster);
    cluster.order_for_firm(&pat, Command::Resume);
    let_waits_end(&mut cluster);
    assert_eq!(cluster.notes_of(&bob), ["first", "sent", "called"]);
}

#[test]
fn many_messages_and_a_call_take_no_more_round_trips_than_a_few() {
    let [few, many] = [3, 300].map(|count| {
        let (mut cluster, [ada, bob, cyd]) = firms(3, [0, 1, 2]);
        let mut words = Vec::from_iter((0..count).map(|nth| nth.to_string()));
        let sends = words.iter().flat_map(|word| [send(&bob, word), send(&cyd, word)]);
        let calls = [&bob, &cyd].map(|to| call(to, &[note("called")]));
        let before = cluster.deliveries();
        cluster.deal(&ada, &Vec::from_iter(sends.chain(calls)));
        words.push("called".into());
        assert_eq!([&bob, &cyd].map(|id| cluster.notes_of(id)), [words.clone(), words]);
        cluster.deliveries() - before
    });
    assert_eq!(many, few);
}

#[test]
fn messages_whose_handlers_call_back_keep_their_order() {
    for (mut cluster, [root, from, to]) in placements() {
        let back = call(&from, &[call(&to, &[note("back")])]);
        let script =
            [Send(to.clone(), vec![note("a"), back]), send(&to, "b"), call(&to, &[note("c")])];
        cluster.deal(&root, &[call(&from, &script)]);
        assert_eq!(cluster.notes_of(&to), ["a", "b", "back", "c"]);
    }
}

#[test]
fn it_passes_no_message_that_was_committed_while_its_root_held_no_locks() {
    let (mut cluster, [ada, bob, pat, far]) = firms(2, [0, 0, 0, 1]);
    cluster.order_for_firm(&pat, Command::Pause);
    cluster.stopped = Some(1);
    let later = cluster.begin_deal(&ada, &[send(&bob, "later"), call(&bob, &[]), call(&far, &[])]);
    cluster.run_for(4);
    cluster.deal(&ada, &[Send(bob.clone(), vec![call(&pat, &[]), note("earlier")])]);
    cluster.stopped = None;
    cluster.run_for(20);
    cluster.order_for_firm(&pat, Command::Resume);
    cluster.wait(later).bytes();
    assert_eq!(cluster.notes_of(&bob), ["earlier", "later"]);
}
