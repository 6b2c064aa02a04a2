//! No restart changes a released result, whichever build it is on.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::{BatchIndex, Code, Hash, Key};
use crank_node::{Build, Event, NodeId, Operation, ReplicaState, Reply, SavedLog, Stop};
use rand_core::{Rng, SeedableRng};

use crate::group::{Group, NODES, OTHER_RULES, call};

pub const OLD: Build = Build(0);
/// Another build that computes what the old one does.
pub const SAME_RULES: Build = Build(1);

/// A call whose key is five minutes old, which only [`OTHER_RULES`] takes for expired.
fn telling_call(group: &Group) -> Operation {
    let made_ms = u128::from(group.now().wall.0 - 300_000);
    call(|request| request.key = Key::Uuid((made_ms << 80 | 7 << 76 | 2 << 62).to_be_bytes()))
}

pub fn ask(group: &mut Group, node: NodeId) -> Code {
    match group.perform(node, telling_call(group)) {
        Reply::Refused(problem) => problem.code,
        other => panic!("{other:?}"),
    }
}

/// The old build has just answered a call that the other rules would answer differently. No disk has its hash yet.
pub fn answered() -> (Group, Released) {
    let mut group = Group::start();
    group.checkpoints = Some(Default::default());
    assert_eq!(ask(&mut group, NODES[0]), Code::UnknownType);
    let mut released = Released::default();
    released.check(&group);
    (group, released)
}

/// Every hash that any replica has released.
#[derive(Default)]
pub struct Released(BTreeMap<BatchIndex, Hash>);

impl Released {
    pub fn check(&mut self, group: &Group) {
        for node in NODES {
            let status = group.status(node);
            let tail = group.tail(node).into_iter().flatten().map(|it| (it.index, it.hash));
            for (batch, hash) in tail.chain([(status.batch, status.hash)]).filter(|it| it.0.0 > 0) {
                assert_eq!(*self.0.entry(batch).or_insert(hash), hash, "batch {batch} has changed");
            }
        }
    }

    pub fn watch(&mut self, group: &mut Group, time_ms: u32) {
        for _ in 0..time_ms / 10 {
            group.pass(Duration::from_millis(10));
            self.check(group);
        }
    }
}

fn stop(group: &mut Group, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| group.post(node, Event::Drain));
    group.pass(Duration::from_millis(20));
    for step in [Stop::Checkpoint, Stop::Close] {
        take_step(group, nodes, step);
    }
    nodes.iter().for_each(|&node| group.kill(node));
}

/// Like the server, it waits only for so long.
fn take_step(group: &mut Group, nodes: &[NodeId], step: Stop) {
    nodes.iter().for_each(|&node| group.post(node, Event::Stop(step)));
    group.pass(Duration::from_millis(10));
    let end = group.now().steady + Duration::from_secs(5);
    group.wait_until("the step is done", |group| {
        group.now().steady > end || nodes.iter().all(|&node| group.has_done(node, step))
    });
}

pub fn start(group: &mut Group, nodes: &[NodeId], build: Build) {
    for &node in nodes {
        group.builds.insert(node, build);
        group.boot(node);
    }
}

#[track_caller]
pub fn wait_until_serving(group: &mut Group, nodes: &[NodeId]) {
    let serves = |group: &Group, node| group.status(node).state == ReplicaState::Serving;
    group.wait_until("they serve", |group| nodes.iter().all(|&node| serves(group, node)));
}

#[track_caller]
fn assert_all_say(group: &Group, nodes: &[NodeId], state: ReplicaState, words: &str) {
    for status in nodes.iter().map(|&node| group.status(node)) {
        let says_it = status.reason.as_ref().is_some_and(|reason| reason.contains(words));
        assert!(status.state == state && says_it, "{status:#?}");
    }
}

#[test]
fn a_build_that_computes_another_released_result_halts_and_the_old_one_serves_again() {
    let (mut group, mut released) = answered();
    released.watch(&mut group, 1500);
    start(&mut group, &NODES, OTHER_RULES);
    released.watch(&mut group, 5000);
    assert_all_say(&group, &NODES, ReplicaState::Halted, &format!("on build {OLD} again"));
    start(&mut group, &NODES, OLD);
    wait_until_serving(&mut group, &NODES);
    released.check(&group);
}

#[test]
fn hashes_that_a_crash_left_unsaved_wait_for_one_node_of_the_old_build() {
    for (build, old) in [(OTHER_RULES, 0), (OTHER_RULES, 2), (SAME_RULES, 0), (SAME_RULES, 2)] {
        let (mut group, mut released) = answered();
        start(&mut group, &NODES, build);
        released.watch(&mut group, 5000);
        assert_all_say(&group, &NODES, ReplicaState::CatchingUp, &format!("build {OLD} may have"));
        assert_eq!(ask(&mut group, NODES[1]), Code::Unavailable);

        // Node 1 leads after a restart of all.
        start(&mut group, &NODES, build);
        start(&mut group, &[NODES[old]], OLD);
        released.watch(&mut group, 5000);
        if build == OTHER_RULES {
            start(&mut group, &NODES, OLD);
        }
        wait_until_serving(&mut group, &NODES);
        released.check(&group);
    }
}

#[test]
fn a_crash_after_a_quiet_second_or_on_the_same_build_needs_no_help() {
    for (quiet_ms, build) in [(1500, SAME_RULES), (0, OLD)] {
        let (mut group, mut released) = answered();
        released.watch(&mut group, quiet_ms);
        start(&mut group, &NODES, build);
        wait_until_serving(&mut group, &NODES);
        released.check(&group);
    }
}

#[test]
fn after_a_clean_stop_other_rules_apply_only_to_new_batches() {
    for at_once in [3, 1] {
        let (mut group, mut released) = answered();
        NODES.chunks(at_once).for_each(|nodes| stop(&mut group, nodes));
        start(&mut group, &NODES, OTHER_RULES);
        wait_until_serving(&mut group, &NODES);
        assert_eq!(ask(&mut group, NODES[0]), Code::KeyExpired);
        released.check(&group);
    }
}

#[test]
fn a_group_that_is_losing_its_majority_to_clean_stops_takes_nothing_after_its_last_checkpoint() {
    let (mut group, _) = answered();
    stop(&mut group, &NODES[2..]);
    assert_eq!(ask(&mut group, NODES[0]), Code::UnknownType);
    group.post(NODES[0], Event::Drain);
    group.wait_until("node 2 leads", |group| group.status(NODES[0]).leader == Some(NODES[1]));
    take_step(&mut group, &NODES[..1], Stop::Checkpoint);
    assert_eq!(ask(&mut group, NODES[1]), Code::Unavailable);
    for status in [NODES[0], NODES[1]].map(|node| group.status(node)) {
        assert_eq!(status.checkpoint, status.committed);
    }
}

#[test]
fn a_clean_stop_that_got_no_checkpoint_still_saves_the_last_hash() {
    for build in [OTHER_RULES, SAME_RULES] {
        let (mut group, mut released) = answered();
        take_step(&mut group, &NODES, Stop::Close);
        start(&mut group, &NODES, build);
        released.watch(&mut group, 5000);
        assert_eq!(group.is_served_by(NODES[0]), build == SAME_RULES);
        start(&mut group, &NODES, OLD);
        wait_until_serving(&mut group, &NODES);
    }
}

#[test]
fn nodes_that_are_killed_one_at_a_time_move_to_another_build() {
    let (mut group, mut released) = answered();
    for node in NODES {
        start(&mut group, &[node], SAME_RULES);
        wait_until_serving(&mut group, &NODES);
        assert_eq!(ask(&mut group, node), Code::UnknownType);
        released.check(&group);
    }
}

#[test]
fn a_wiped_replica_and_one_that_missed_a_batch_do_not_outvote_its_release() {
    for restarts_too in [false, true] {
        let mut group = Group::start();
        start(&mut group, &NODES[2..], OTHER_RULES);
        wait_until_serving(&mut group, &NODES);
        group.kill(NODES[2]);
        assert_eq!(ask(&mut group, NODES[0]), Code::UnknownType);
        let mut released = Released::default();
        released.check(&group);
        group.disks.remove(&NODES[1]);
        start(&mut group, &NODES[1..], OTHER_RULES);
        start(&mut group, &NODES[..usize::from(restarts_too)], OLD);
        released.watch(&mut group, 20_000);
        assert_ne!(group.status(NODES[0]).state, ReplicaState::Halted);
    }
}

/// Node 2 is back on an old disk, and node 3 has missed a batch. Both run the other rules, and still load.
pub fn old_disk_and_laggard() -> (Group, Released) {
    let mut group = Group::start();
    start(&mut group, &NODES[1..], OTHER_RULES);
    wait_until_serving(&mut group, &NODES);
    let copy = group.disks[&NODES[1]].clone();
    start(&mut group, &[NODES[1]], OLD);
    wait_until_serving(&mut group, &NODES);
    group.cut = Some([NODES[0], NODES[2]]);
    assert_eq!(ask(&mut group, NODES[0]), Code::UnknownType);
    let mut released = Released::default();
    released.check(&group);
    group.disks.insert(NODES[1], copy);
    (group.cut, group.loading) = (None, NODES[1..].to_vec());
    start(&mut group, &NODES[1..], OTHER_RULES);
    (group, released)
}

#[test]
fn an_old_disk_and_a_replica_that_missed_a_batch_do_not_outvote_its_leader() {
    let (mut group, mut released) = old_disk_and_laggard();
    released.watch(&mut group, 500);
    // Both give their hashes at the same moment.
    group.loading.clear();
    released.watch(&mut group, 10_000);
    assert_all_say(&group, &NODES[1..], ReplicaState::Halted, "differs");
}

#[test]
fn no_order_of_calls_crashes_stops_and_builds_changes_a_released_hash() {
    #[allow(clippy::disallowed_methods, reason = "it only says how far to search")]
    let seeds = std::env::var("CRANK_SEEDS").map_or(150, |it| it.parse().unwrap());
    let mut mixed = 0;
    for seed in 0..seeds {
        eprintln!("seed {seed}");
        let mut random = rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        let mut pick = |count: usize| random.next_u32() as usize % count;
        let (mut group, mut released) = answered();
        group.late_runs = (pick(2) == 0).then(Vec::new);
        for _ in 0..30 {
            let first = pick(3);
            let nodes: Vec<_> = (0..=pick(3)).map(|it| NODES[(first + it) % 3]).collect();
            let build = [OLD, SAME_RULES, OTHER_RULES][pick(3)];
            match pick(10) {
                0 => start(&mut group, &nodes, build),
                1 => {
                    stop(&mut group, &nodes);
                    released.check(&group);
                    start(&mut group, &nodes, build);
                }
                2 => {
                    take_step(&mut group, &nodes, Stop::Close);
                    group.ask(NODES[pick(3)], telling_call(&group));
                    released.watch(&mut group, 30);
                    start(&mut group, &nodes, build);
                }
                3 => group.cut = (pick(2) == 0).then_some([NODES[first], NODES[(first + 1) % 3]]),
                4 => group.intervene(NODES[first], crank_node::Intervention::Repair),
                _ => group.ask(NODES[first], telling_call(&group)),
            }
            released.watch(&mut group, [10, 20, 300, 2500][pick(4)]);
        }
        let is_expired =
            |it: &Reply| matches!(it, Reply::Refused(it) if it.code == Code::KeyExpired);
        mixed += u64::from(group.replies.iter().any(is_expired));
    }
    assert!(mixed > seeds / 20, "both sets of rules gave answers in only {mixed} runs");
}

/// Stops a node cleanly, copies its disk, and starts it again.
fn back_up(group: &mut Group, node: NodeId) -> SavedLog {
    stop(group, &[node]);
    let copy = group.disks[&node].clone();
    group.boot(node);
    wait_until_serving(group, &NODES);
    copy
}

#[test]
fn a_backup_from_a_clean_stop_does_not_vote_as_if_that_stop_was_its_last() {
    for quiet_ms in [0, 1500] {
        let mut group = Group::start();
        let backup = back_up(&mut group, NODES[1]);
        stop(&mut group, &NODES[2..]);
        assert_eq!(ask(&mut group, NODES[0]), Code::UnknownType);
        let mut released = Released::default();
        released.check(&group);
        released.watch(&mut group, quiet_ms);
        group.disks.insert(NODES[1], backup);
        // The second start must remember what the first has found.
        for _start in 0..2 {
            start(&mut group, &NODES, OTHER_RULES);
            released.watch(&mut group, 20_000);
        }
        start(&mut group, &NODES, OLD);
        wait_until_serving(&mut group, &NODES);
        released.check(&group);
    }
}

/// Every disk is copied at a clean stop. Then the other rules answer a call.
fn back_up_and_upgrade(group: &mut Group) -> (Released, BTreeMap<NodeId, SavedLog>) {
    stop(group, &NODES);
    let backups = group.disks.clone();
    start(group, &NODES, OTHER_RULES);
    wait_until_serving(group, &NODES);
    assert_eq!(ask(group, NODES[0]), Code::KeyExpired);
    let mut released = Released::default();
    released.check(group);
    (released, backups)
}

#[test]
fn backups_from_before_an_upgrade_do_not_outvote_what_was_released_after_it() {
    for quiet_ms in [0, 1500] {
        let mut group = Group::start();
        let (mut released, backups) = back_up_and_upgrade(&mut group);
        released.watch(&mut group, quiet_ms);
        group.disks.extend(backups.into_iter().take(2));
        for _start in 0..2 {
            start(&mut group, &NODES, OLD);
            released.watch(&mut group, 20_000);
        }
        assert_all_say(&group, &NODES[..2], ReplicaState::CatchingUp, &OTHER_RULES.to_string());
        start(&mut group, &NODES, OTHER_RULES);
        released.watch(&mut group, 20_000);
        assert_serves_or_asks_for_a_recovery(&group, &released);
    }
}

/// Either all serve, and so have every released hash, or the group names the remedy. `builds` among the tests of real clusters
/// goes on from there.
#[track_caller]
pub fn assert_serves_or_asks_for_a_recovery(group: &Group, released: &Released) {
    let statuses = NODES.map(|node| group.status(node));
    let last = *released.0.keys().next_back().expect("a batch was released");
    let serves = statuses.iter().all(|it| it.state == ReplicaState::Serving && it.batch >= last);
    let names_it = |reason: &String| reason.contains("crank recover");
    let asks = statuses.iter().any(|it| it.reason.as_ref().is_some_and(names_it));
    assert!(serves != asks, "{statuses:#?}");
}

#[test]
fn a_build_that_halted_earlier_does_not_hold_up_a_replica_that_is_only_behind() {
    let mut group = Group::start();
    start(&mut group, &NODES[2..], OTHER_RULES);
    wait_until_serving(&mut group, &NODES);
    assert_eq!(ask(&mut group, NODES[0]), Code::UnknownType);
    group.wait_until("it halts", |group| group.status(NODES[2]).state == ReplicaState::Halted);
    group.kill(NODES[1]);
    group.ask(NODES[0], telling_call(&group));
    group.pass(Duration::from_millis(30));
    start(&mut group, &NODES, OLD);
    wait_until_serving(&mut group, &NODES);
}

#[test]
fn backups_from_before_an_upgrade_that_was_taken_back_change_nothing() {
    let mut group = Group::start();
    group.checkpoints = Some(Default::default());
    let (mut released, backups) = back_up_and_upgrade(&mut group);
    stop(&mut group, &NODES);
    start(&mut group, &NODES, OLD);
    wait_until_serving(&mut group, &NODES);
    group.disks.extend(backups.into_iter().take(2));
    NODES[..2].iter().for_each(|&node| group.checkpoints.as_mut().unwrap().forget(node));
    // The backups fetch the batches, and all restart before those have run.
    group.loading = NODES[..2].to_vec();
    start(&mut group, &NODES, OLD);
    released.watch(&mut group, 3000);
    group.loading.clear();
    start(&mut group, &NODES, OLD);
    released.watch(&mut group, 20_000);
    assert_all_say(&group, &NODES[..2], ReplicaState::Halted, "that a peer has released");
}

#[test]
fn a_backup_on_a_third_build_heeds_both_its_own_and_that_of_its_peers() {
    let mut group = Group::start();
    let (mut released, backups) = back_up_and_upgrade(&mut group);
    group.disks.extend(backups.into_iter().take(2));
    start(&mut group, &NODES[..2], SAME_RULES);
    start(&mut group, &NODES[2..], OLD);
    released.watch(&mut group, 20_000);
    assert_all_say(&group, &NODES, ReplicaState::CatchingUp, "may have released");
}
