//! What ends a wait or a halt: the earlier build, or a repair.

use std::time::Duration;

use crank_node::{Event, Intervention, ReplicaState};

use crate::builds::{OLD, SAME_RULES, answered, old_disk_and_laggard, start, wait_until_serving};
use crate::group::{Group, NODES, OTHER_RULES};

#[test]
fn a_repaired_replica_that_says_that_it_serves_does_not_come_back_halted() {
    let (mut group, node) = (Group::start(), NODES[2]);
    group.unloadable = Some(node);
    group.boot(node);
    group.wait_until("it halts", |group| group.status(node).state == ReplicaState::Halted);
    group.pass(Duration::from_secs(2));
    let (synced, syncing) = (group.disks[&node].clone(), Duration::from_millis(500));
    let synced_by = group.now().steady + syncing;
    group.unloadable = None;
    group.write_times.insert(node, syncing);
    group.intervene(node, Intervention::Repair);
    wait_until_serving(&mut group, &[node]);
    if group.now().steady < synced_by {
        group.disks.insert(node, synced);
    }
    group.boot(node);
    wait_until_serving(&mut group, &NODES);
}

#[test]
fn whoever_leads_an_old_disk_and_a_laggard_change_nothing() {
    for (drained, restarts) in [&NODES[..1], &NODES[..2], &NODES[1..]]
        .into_iter()
        .flat_map(|drained| [(drained, false), (drained, true)])
    {
        let (mut group, mut released) = old_disk_and_laggard();
        start(&mut group, &NODES[..usize::from(restarts)], OLD);
        drained.iter().for_each(|&node| group.post(node, Event::Drain));
        group.loading.clear();
        released.watch(&mut group, 20_000);
        for status in NODES.map(|node| group.status(node)) {
            assert!(status.state != ReplicaState::Serving && status.reason.is_some());
        }
        start(&mut group, &NODES, OLD);
        released.watch(&mut group, 20_000);
        crate::builds::assert_serves_or_asks_for_a_recovery(&group, &released);
    }
}

#[test]
fn a_log_names_a_build_for_as_long_as_a_restart_needs_it() {
    let (mut group, mut released) = answered();
    let needs_old = |group: &Group| NODES.map(|it| group.disks[&it].builds().any(|it| it == OLD));
    for _crash in 0..2 {
        start(&mut group, &NODES, OTHER_RULES);
        released.watch(&mut group, 5_000);
        assert_eq!(needs_old(&group), [true; 3]);
    }
    start(&mut group, &NODES, SAME_RULES);
    start(&mut group, &NODES[..1], OLD);
    wait_until_serving(&mut group, &NODES);
    released.watch(&mut group, 2_000);
    assert_eq!(needs_old(&group), [true, false, false]);
}
