//! A burst of costly views keeps nobody else from a kernel.

use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{ActorId, Answer, BatchIndex, Code, Command, Hash, Key, Query};
use crank_node::{Freshness, Limits, Operation, Overload, Reply};

use crate::group::{Group, NODES, call};

const BURST: u8 = 100;
/// An empty script, as CBOR.
pub const NOTHING: &[u8] = b"\x80";

pub fn with_puppets(limits: Limits) -> Group {
    let (mut group, module) = (Group::with_limits(limits), Bytes::from(crank_forge::app("probe")));
    let activate = Command::Activate { module: Hash::of(&module) };
    for command in [Command::Install { module }, activate] {
        assert!(matches!(group.perform(NODES[0], Operation::Command(command)), Reply::Done(_)));
    }
    group
}

fn peek(principal: &str, script: &[u8], freshness: Freshness) -> Operation {
    let (actor, argument) = (ActorId::new("puppet", "a"), Bytes::copy_from_slice(script));
    let view = Query::View { principal: principal.into(), actor, view: "peek".into(), argument };
    Operation::Read(view, freshness)
}

/// Views that all differ, and each run out of fuel.
fn burst(group: &mut Group, freshness: Freshness) {
    for number in 0..BURST {
        let script = [b"\x82\x64Spin\xa1\x63Get\x18", &[number + 24][..]].concat();
        group.ask(NODES[0], peek("greedy", &script, freshness));
    }
}

fn costly_answers(group: &Group) -> usize {
    group.replies.iter().filter(|it| matches!(it, Reply::Read(Answer::View(Err(_)), _))).count()
}

fn has_cheap_answer(group: &Group) -> bool {
    group.replies.iter().any(|it| matches!(it, Reply::Read(Answer::View(Ok(_)), _)))
}

#[test]
fn calls_and_other_readers_do_not_wait_for_a_burst_of_costly_views() {
    for freshness in [Freshness::Linearizable, Freshness::AtLeast(BatchIndex(0))] {
        let mut group = with_puppets(Limits::default());
        burst(&mut group, freshness);
        group.ask(NODES[0], peek("modest", NOTHING, freshness));
        let perform = call(|it| {
            (it.actor, it.method) = (ActorId::new("puppet", "a"), "perform".into());
            it.argument = NOTHING.into();
        });
        group.ask(NODES[0], perform);
        group.wait_until("the others have their answers", |group| {
            has_cheap_answer(group)
                && group.replies.iter().any(|it| matches!(it, Reply::Finished(_)))
        });
        assert!(costly_answers(&group) <= 2, "{} went first", costly_answers(&group));
        group.wait_until("costly views go on", |group| costly_answers(group) >= 4);
    }
}

#[test]
fn the_costly_views_of_one_round_do_not_all_run_behind_its_fence() {
    let mut group = with_puppets(Limits::default());
    burst(&mut group, Freshness::Fenced { round: 1, lease: Duration::from_secs(1) });
    group.pass(Duration::from_millis(10));
    let is_left_out = |it: &&Reply| matches!(it, Reply::Refused(why) if Overload::Round.is(why));
    assert_eq!(group.replies.iter().filter(is_left_out).count(), usize::from(BURST) - 1);
}

#[test]
fn views_are_not_run_once_nobody_waits_for_them() {
    let mut group = with_puppets(Limits::default());
    burst(&mut group, Freshness::Linearizable);
    group.wait_until("all have ended", |group| group.replies.len() == usize::from(BURST));
    group.pass(Duration::from_millis(200));
    let runs = group.runs;
    group.pass(Duration::from_secs(1));
    assert!(costly_answers(&group) < usize::from(BURST));
    // Each replica may check its stored values.
    assert!(group.runs - runs <= NODES.len(), "{} more runs", group.runs - runs);
}

#[test]
fn a_full_queue_of_reads_refuses_only_whoever_filled_it() {
    let mut group = with_puppets(Limits { queued_requests: 50, ..Limits::default() });
    let freshness = Freshness::AtLeast(BatchIndex(0));
    burst(&mut group, freshness);
    group.ask(NODES[0], peek("modest", NOTHING, freshness));
    group.wait_until("the other reader has its answer", has_cheap_answer);
    let is_refusal = |it: &Reply| matches!(it, Reply::Refused(why) if why.code == Code::Overloaded);
    assert!(group.replies.iter().any(is_refusal));
}

#[test]
fn a_queue_that_is_full_of_calls_to_one_actor_takes_one_to_its_neighbour() {
    let mut group = with_puppets(Limits { queued_requests: 50, ..Limits::default() });
    for (number, id) in ["hot"; 60].into_iter().chain(["neighbour"]).enumerate() {
        let perform = call(|it| {
            (it.actor, it.method) = (ActorId::new("puppet", id), "perform".into());
            (it.key, it.argument) = (Key::Text(number.to_string()), NOTHING.into());
        });
        group.ask(NODES[0], perform);
    }
    group.wait_until("all have ended", |group| group.replies.len() == 61);
    assert_eq!(group.replies.iter().filter(|it| matches!(it, Reply::Finished(_))).count(), 51);
}

#[test]
fn a_queue_that_is_full_of_calls_to_a_few_actors_takes_one_to_their_neighbour() {
    for actors in [2, 3, 5] {
        let mut group = with_puppets(Limits { queued_requests: 50, ..Limits::default() });
        let flood = (0..60).map(|number| format!("hot{}", number / 3 % actors));
        for (number, id) in flood.chain(["neighbour".into()]).enumerate() {
            let script = if id == "neighbour" { b"\x81\x66Caller" } else { NOTHING };
            let perform = call(|it| {
                (it.actor, it.method) = (ActorId::new("puppet", &id), "perform".into());
                (it.key, it.argument) = (Key::Text(number.to_string()), script.into());
            });
            group.ask(NODES[0], perform);
        }
        group.wait_until("all have ended", |group| group.replies.len() == 61);
        let finished = group.replies.iter().filter(|it| matches!(it, Reply::Finished(_)));
        let is_neighbours = |it: &Reply| format!("{it:?}").contains("client");
        assert!(finished.clone().any(is_neighbours), "beside {actors} actors");
        // A hot actor that has had a burst of three less than another may catch up with it.
        assert!((51..=54).contains(&finished.count()), "beside {actors} actors");
    }
}

#[test]
fn a_queue_that_is_full_of_calls_to_many_actors_takes_one_to_another_actor_or_method() {
    for (actors, last) in [(20, "puppet"), (120, "puppet"), (120, "gossip")] {
        let mut group = with_puppets(Limits { queued_requests: 100, ..Limits::default() });
        let flood =
            (0..120).map(|number| ActorId::new("puppet", format!("hot{}", number % actors)));
        for (number, actor) in flood.chain([ActorId::new(last, "neighbour")]).enumerate() {
            let (method, argument) = match &*actor.actor_type {
                "puppet" => ("perform", NOTHING),
                _ => ("start", &b"\0"[..]),
            };
            let perform = call(|it| {
                (it.actor, it.method) = (actor, method.into());
                (it.key, it.argument) = (Key::Text(number.to_string()), argument.into());
            });
            group.ask(NODES[0], perform);
        }
        group.wait_until("all have ended", |group| group.replies.len() == 121);
        let finished = group.replies.iter().filter(|it| matches!(it, Reply::Finished(_)));
        // One call to each actor is a general overload, of which another like them is a part.
        let expected = if (actors, last) == (120, "puppet") { 100 } else { 101 };
        assert_eq!(finished.count(), expected, "beside {actors} actors");
    }
}

#[test]
fn a_kernel_that_is_overloaded_for_long_goes_on_answering() {
    answer_under_overload(4);
}

#[test]
fn a_kernel_that_is_overloaded_tenfold_goes_on_answering() {
    answer_under_overload(10);
}

/// The kernel takes one call a step and is offered so many, by two principals. One of them always has less waiting.
fn answer_under_overload(offered: u32) {
    let limits = Limits { batch_bytes: 1, batches_in_flight: 1, ..Limits::default() };
    let mut group = with_puppets(limits);
    group.late_runs = Some(Vec::new());
    for second in 0..15 {
        group.replies.clear();
        for number in second * 100 * offered..(second + 1) * 100 * offered {
            let perform = call(|it| {
                it.principal = format!("principal{}", number / 3 % 2);
                (it.actor, it.method) = (ActorId::new("puppet", "a"), "perform".into());
                (it.key, it.argument) = (Key::Text(number.to_string()), NOTHING.into());
            });
            group.ask(NODES[0], perform);
            if number % offered == 3 {
                group.pass(Duration::from_millis(10));
            }
        }
        let finished = group.replies.iter().filter(|it| matches!(it, Reply::Finished(_))).count();
        assert!(finished > 40, "only {finished} of 100 were answered in second {second}");
    }
}

#[test]
fn a_queue_that_one_principal_keeps_too_long_takes_every_call_of_another() {
    let limits = Limits { batch_bytes: 1, batches_in_flight: 1, ..Limits::default() };
    let mut group = with_puppets(limits);
    group.late_runs = Some(Vec::new());
    for number in 0..4000 {
        let is_modest = number % 400 == 399;
        let perform = call(|it| {
            it.principal = if is_modest { "modest" } else { "greedy" }.into();
            (it.actor, it.method) = (ActorId::new("puppet", "a"), "perform".into());
            let script = if is_modest { b"\x81\x66Caller" } else { NOTHING };
            (it.key, it.argument) = (Key::Text(number.to_string()), script.into());
        });
        group.ask(NODES[0], perform);
        if number % 4 == 3 {
            group.pass(Duration::from_millis(10));
        }
    }
    group.wait_until("all have ended", |group| group.replies.len() == 4000);
    let answers = group.replies.iter().filter(|it| format!("{it:?}").contains("client modest"));
    assert_eq!(answers.count(), 10);
}

#[test]
fn a_reader_does_not_wait_for_a_burst_of_lists_of_tasks() {
    let mut group = with_puppets(Limits::default());
    for number in 0..1000 {
        let Operation::Call(sleep, _) = call(|it| {
            (it.actor, it.method) = (ActorId::new("puppet", number.to_string()), "perform".into());
            it.argument = Bytes::from_static(b"\x81\xa1\x65Sleep\x1a\x01\x00\x00\x00");
        }) else {
            unreachable!("it is a call")
        };
        let saved = group.perform(NODES[0], Operation::Call(sleep, crank_node::Until::Saved));
        assert!(matches!(saved, Reply::Saved(..)), "{saved:?}");
    }
    group.replies.clear();
    let (principal, from) = (Some("greedy".into()), Default::default());
    let list = Query::Tasks(crank_kernel::TaskFilter { principal, from, most: 1 });
    for _ in 0..BURST {
        group.ask(NODES[0], Operation::Read(list.clone(), Freshness::Linearizable));
    }
    group.ask(NODES[0], peek("modest", NOTHING, Freshness::Linearizable));
    group.wait_until("the view has its answer", has_cheap_answer);
    let is_list = |reply: &&Reply| matches!(reply, Reply::Read(Answer::Tasks(_), _));
    let ahead = group.replies.iter().take_while(is_list).count();
    assert!(ahead < usize::from(BURST) / 2, "{ahead} went first");
}

#[test]
fn a_replica_that_is_left_alone_answers_as_of_its_last_released_batch() {
    for (left, is_busy) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut group, left) = (with_puppets(Limits::default()), NODES[left]);
        group.pass(Duration::from_secs(1));
        let released = group.status(left).batch;
        let other = if left == NODES[0] { NODES[1] } else { NODES[0] };
        group.kill(NODES[2]);
        if is_busy {
            // The batch is committed, and runs on this node alone.
            group.frozen = Some(other);
            group.ask(NODES[0], call(|_| {}));
            group.wait_until("it is committed", |group| group.status(left).committed > released);
        }
        group.kill(other);
        group.pass(Duration::from_secs(6));
        for _ in 0..2 {
            let reply = group.perform(left, peek("", NOTHING, Freshness::AtLeast(released)));
            let is_right = matches!(reply, Reply::Read(Answer::View(Ok(_)), at) if at == released);
            assert!(is_right, "node {left}, busy: {is_busy}: {reply:?}");
        }
        let beyond = group.perform(left, peek("", NOTHING, Freshness::AtLeast(released.next())));
        assert!(matches!(beyond, Reply::Refused(_)), "{beyond:?}");

        group.frozen = None;
        [other, NODES[2]].into_iter().for_each(|node| group.boot(node));
        group.wait_until("it serves", |group| group.is_served_by(NODES[0]));
    }
}
