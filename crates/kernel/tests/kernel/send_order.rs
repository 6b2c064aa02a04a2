//! A call follows the messages that its own transaction has sent to the same actor.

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
    for _ in 0..10 {
        cluster.run_for(50);
        cluster.pass_time(300);
    }
    assert_eq!([cluster.notes_of(&ada), cluster.notes_of(&bob)].concat(), ["sent", "called"]);
    cluster.assert_replays(1);
}
