//! Followers that the gate does not wait for.

use std::time::Duration;

use crank_kernel::Key;
use crank_node::{Limits, NodeId};

use crate::group::{Group, NODES, call};

const STEP: Duration = Duration::from_millis(10);

/// Sends ten calls a step. Returns by how many batches each follower's gate was behind the leader's at most.
fn keep_busy(group: &mut Group, steps: usize) -> [u64; 2] {
    let mut behind = [0; 2];
    for _ in 0..steps {
        for number in 0..10 {
            let key = Key::Text(format!("{:?} {number}", group.now().steady));
            group.ask(NODES[0], call(|request| request.key = key));
        }
        group.pass(STEP);
        let released = |node: NodeId| group.status(node).batch.0;
        for (most, &node) in behind.iter_mut().zip(&NODES[1..]) {
            *most = (released(NODES[0]) - released(node)).max(*most);
        }
    }
    behind
}

fn busy_group() -> Group {
    let mut group = Group::with_limits(Limits::default());
    group.write_times = NODES.into_iter().map(|node| (node, STEP)).collect();
    keep_busy(&mut group, 100);
    group
}

#[test]
fn one_follower_of_a_busy_group_runs_its_batches_later_and_is_level_once_the_load_ends() {
    let mut group = busy_group();
    let [prompt, standby] = keep_busy(&mut group, 100);
    assert!(prompt <= 2 && (4..=10).contains(&standby), "{prompt} and {standby} behind");
    assert_eq!(group.disks[&NODES[2]].entries, group.disks[&NODES[1]].entries);
    group.pass(Duration::from_secs(1));
    assert_eq!(group.status(NODES[2]).hash, group.status(NODES[0]).hash);
}

#[test]
fn the_follower_on_standby_takes_over_at_once_when_the_other_stalls() {
    let mut group = busy_group();
    group.slow = Some(NODES[1]);
    keep_busy(&mut group, 4);
    for _ in 0..50 {
        group.replies.clear();
        keep_busy(&mut group, 1);
        assert!(!group.replies.is_empty());
    }
}

#[test]
fn no_batch_of_a_group_of_five_waits_when_any_one_follower_stalls() {
    let five = [1, 2, 3, 4, 5].map(NodeId);
    for &stalled in &five[1..] {
        let mut group = Group::of(&five, Limits::default());
        group.write_times = five.into_iter().map(|node| (node, STEP)).collect();
        keep_busy(&mut group, 100);
        group.slow = Some(stalled);
        for _ in 0..20 {
            group.replies.clear();
            keep_busy(&mut group, 1);
            assert_eq!(group.replies.len(), 10, "node {stalled} has stalled");
        }
    }
}
