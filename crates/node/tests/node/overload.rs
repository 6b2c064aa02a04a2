//! A kernel that is sent more than it can do makes no further work for itself.

use std::ops::Range;
use std::time::Duration;

use crank_kernel::{ActorId, Code, Key, Outcome};
use crank_node::{Limits, Operation, Remark, Reply};

use crate::group::{Group, NODES, call};
use crate::views::{NOTHING, with_puppets};

const STEP: Duration = Duration::from_millis(10);

/// Its kernel takes one call a step.
fn slow_group() -> Group {
    let limits = Limits { batch_bytes: 1, batches_in_flight: 1, ..Limits::default() };
    let mut group = with_puppets(limits);
    group.late_runs = Some(Vec::new());
    group.replies.clear();
    group
}

fn perform(key: usize) -> Operation {
    call(|it| {
        (it.actor, it.method) = (ActorId::new("puppet", "a"), "perform".into());
        (it.key, it.argument) = (Key::Text(key.to_string()), NOTHING.into());
    })
}

fn ask(group: &mut Group, keys: Range<usize>) {
    keys.for_each(|key| group.ask(NODES[0], perform(key)));
}

#[test]
fn calls_that_wait_at_their_leaders_own_node_are_not_sent_again() {
    let mut group = slow_group();
    ask(&mut group, 0..300);
    group.wait_until("all have ended", |group| group.replies.len() == 300);
    assert_eq!(copies(&group), 0);
    assert!(group.replies.iter().all(|it| matches!(it, Reply::Finished(_))));
}

fn copies(group: &Group) -> usize {
    group.remarks.iter().filter(|(_, it)| matches!(it, Remark::ForwardedAgain)).count()
}

#[test]
fn a_door_on_another_node_sends_again_only_the_call_that_was_lost() {
    let mut group = slow_group();
    group.perform(NODES[1], perform(1_000));
    group.replies.clear();
    (0..300).for_each(|key| group.ask(NODES[1], perform(key)));
    group.pass(STEP);
    group.cut = Some([NODES[0], NODES[1]]);
    group.ask(NODES[1], perform(300));
    group.pass(STEP);
    group.cut = None;
    group.wait_until("all have ended", |group| group.replies.len() == 301);
    assert!(group.replies.iter().all(|it| matches!(it, Reply::Finished(_))));
    // The cut may also have taken the answer to one, and a copy that is refused comes again.
    assert!((1..10).contains(&copies(&group)), "{} copies", copies(&group));
}

#[test]
fn calls_whose_door_has_given_up_are_not_logged() {
    let mut group = slow_group();
    let before = group.status(NODES[0]).batch.0;
    ask(&mut group, 0..1_000);
    group.pass(Duration::from_secs(12));
    let finished = group.replies.iter().filter(|it| matches!(it, Reply::Finished(_))).count();
    let logged = (group.status(NODES[0]).batch.0 - before) as usize;
    assert!(finished < 1_000 && logged < finished + 20, "{logged} for {finished} answers");
}

#[test]
fn the_part_of_a_burst_that_cannot_be_answered_in_time_is_refused_and_not_left_in_doubt() {
    let mut group = slow_group();
    ask(&mut group, 0..2_000);
    group.wait_until("all have ended", |group| group.replies.len() == 2_000);
    let finished = group.replies.iter().filter(|it| matches!(it, Reply::Finished(_))).count();
    let refused = group.replies.iter().filter(is_refusal).count();
    assert!(finished > 300 && finished + refused == 2_000, "{finished} and {refused}");
}

fn is_refusal(reply: &&Reply) -> bool {
    matches!(reply, Reply::Refused(why) if why.code == Code::Overloaded)
}

#[test]
fn a_neighbours_calls_do_not_wait_behind_those_to_a_hot_actor() {
    let mut group = slow_group();
    ask(&mut group, 0..300);
    group.pass(STEP * 30);
    group.ask(
        NODES[0],
        call(|it| {
            (it.actor, it.method) = (ActorId::new("puppet", "neighbour"), "perform".into());
            it.argument = b"\x81\x66Caller".as_slice().into();
        }),
    );
    group.pass(STEP * 5);
    assert!(group.replies.iter().any(|it| format!("{it:?}").contains("client")));
}

#[test]
fn a_costly_actor_rests_while_its_neighbours_calls_wait_for_credits() {
    let mut group = with_puppets(Limits::default());
    group.write_times = NODES.into_iter().zip([STEP * 2; 3]).collect();
    group.replies.clear();
    for key in 0..502 {
        let (id, script) = if key < 2 { (0, &b"\x81\x64Spin"[..]) } else { (key, NOTHING) };
        let perform = call(|it| {
            (it.actor, it.method) = (ActorId::new("puppet", id.to_string()), "perform".into());
            (it.key, it.argument) = (Key::Text(key.to_string()), script.into());
        });
        group.ask(NODES[0], perform);
    }
    group.wait_until("all have ended", |group| group.replies.len() == 502);
    let has_spun =
        |it: &Reply| matches!(it, Reply::Finished(it) if matches!(it.outcome, Outcome::Failed(_)));
    let before = group.replies.iter().rposition(has_spun).unwrap();
    assert!(before > 400, "only {before} ended before the second costly crank");
}

#[test]
fn a_surge_is_refused_before_the_queue_holds_more_than_can_be_answered_in_time() {
    let mut group = slow_group();
    for step in 0..50 {
        ask(&mut group, 20 * step..20 * (step + 1));
        group.pass(STEP);
    }
    let taken = 1_000 - group.replies.iter().filter(is_refusal).count();
    assert!(taken < 200, "{taken} were taken, of which 100 run in a second");
}

#[test]
fn batches_take_fewer_calls_while_they_wait_long_for_the_kernel() {
    let mut group = with_puppets(Limits::default());
    ask(&mut group, 0..2_000);
    let mut answered = 0;
    for _ in 0..7 {
        group.replies.clear();
        group.slow = Some(NODES[0]);
        group.pass(STEP * 60);
        (group.slow, group.late_runs) = (None, Some(group.late_runs.take().unwrap_or_default()));
        group.pass(STEP);
        answered = group.replies.len();
    }
    assert!((1..100).contains(&answered), "{answered} in the last run");
}

#[test]
fn a_leader_with_slow_writes_gives_way_unless_it_waits_for_its_followers_kernels() {
    for are_followers_behind in [false, true] {
        let mut group = with_puppets(Limits::default());
        group.write_times = NODES.into_iter().zip([STEP * 5, STEP, STEP]).collect();
        group.frozen = Some(NODES[2]);
        for step in 0..400 {
            group.slow = (are_followers_behind && step % 20 != 0).then_some(NODES[1]);
            ask(&mut group, step..step + 1);
            group.pass(STEP);
        }
        let gave_way = group.remarks.iter().any(|(_, it)| matches!(it, Remark::TooSlow));
        assert_eq!(gave_way, !are_followers_behind);
    }
}
