//! What ends a wait or a halt: the earlier build, giving up its results, or a repair.

use std::time::Duration;

use crank_kernel::Code;
use crank_node::{Event, Intervention, ReplicaState};

use crate::builds::{
    OLD, answered, ask, give_up_old_results, old_disk_and_laggard, start, wait_until_serving,
};
use crate::group::{Group, NODES, OTHER_RULES};

#[test]
fn a_node_that_has_nothing_to_give_up_does_not_take_those_results_from_its_peers() {
    for is_wiped in [false, true] {
        let mut group = Group::start();
        start(&mut group, &NODES[2..], OTHER_RULES);
        wait_until_serving(&mut group, &NODES);
        group.kill(NODES[2]);
        assert_eq!(ask(&mut group, NODES[0]), Code::UnknownType);
        group.pass(Duration::from_millis(1500));
        start(&mut group, &NODES[..2], OTHER_RULES);
        if is_wiped {
            group.disks.insert(NODES[2], Default::default());
        }
        NODES.rchunks(1).for_each(|node| give_up_old_results(&mut group, node));
        wait_until_serving(&mut group, &NODES);
    }
}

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
fn whoever_leads_an_old_disk_and_a_laggard_change_nothing_and_the_earlier_build_serves_again() {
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
        group.disks.values_mut().for_each(|disk| _ = disk.give_up_results_of(OTHER_RULES));
        start(&mut group, &NODES, OLD);
        wait_until_serving(&mut group, &NODES);
        released.check(&group);
    }
}

/// See `journal/bugs/k8-given-up-results-change.md`.
#[test]
#[should_panic(expected = "has changed")]
fn the_results_of_a_build_that_is_lost_outlast_it() {
    let (mut group, mut released) = answered();
    give_up_old_results(&mut group, &NODES);
    wait_until_serving(&mut group, &NODES);
    released.check(&group);
}
