//! Who leads next, if a leader is hemmed in, disks are slow, or hosts take time.

use std::time::Duration;

use crank_kernel::Command;
use crank_node::{Event, Limits, NodeId, Operation, Remark, Reply, Usage};

use crate::group::Group;

const FIVE: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

fn command() -> Operation {
    Operation::Command(Command::AdoptRules { rules: 1 })
}

/// Node 1 leads and has a batch to release. It is cut off from node 2, and nodes 4 and 5 have restarted and still load.
fn hemmed_in() -> Group {
    let mut group = Group::of(&FIVE, Limits::default());
    group.cut = Some([FIVE[0], FIVE[1]]);
    group.loading = FIVE[3..].to_vec();
    FIVE[3..].iter().for_each(|&node| group.boot(node));
    group.remarks.clear();
    group.ask(FIVE[0], command());
    group
}

fn handovers(group: &Group) -> usize {
    group.remarks.iter().filter(|(_, it)| matches!(it, Remark::HandingOver(_))).count()
}

#[test]
fn a_leader_stays_while_its_followers_load() {
    let mut group = hemmed_in();
    group.pass(Duration::from_secs(15));
    group.loading.clear();
    group.pass(Duration::from_secs(1));
    assert!(matches!(group.perform(FIVE[0], command()), Reply::Done(_)));
    assert_eq!(handovers(&group), 0);
}

#[test]
fn a_leader_whose_followers_never_load_gives_way_and_is_not_given_the_lead_back_at_once() {
    let mut group = hemmed_in();
    group.wait_until("node 3 leads", |group| group.status(FIVE[2]).leader == Some(FIVE[2]));
    group.pass(Duration::from_secs(15));
    assert_eq!(handovers(&group), 1);
    assert!(matches!(group.perform(FIVE[2], command()), Reply::Done(_)));
}

#[test]
fn a_leader_is_elected_although_a_vote_takes_longer_than_a_candidate_usually_waits() {
    let mut group = Group::of(&FIVE, Limits::default());
    group.write_times = FIVE.into_iter().map(|node| (node, Duration::from_millis(600))).collect();
    group.kill(FIVE[0]);
    group.wait_until("another node leads", |group| {
        group.status(FIVE[2]).leader.is_some_and(|it| it != FIVE[0])
    });
}

/// Lets so many seconds pass, in which each node's host takes so many percent of its time.
fn rob(group: &mut Group, seconds: u32, percents: [u32; 5]) {
    for _ in 0..seconds * 5 {
        for (node, percent) in FIVE.into_iter().zip(percents) {
            let sync = Usage::of_sync(Duration::from_millis(1));
            group.post(node, Event::Usage(Usage { stolen: Usage::WINDOW * percent / 100, ..sync }));
        }
        group.pass(Usage::WINDOW);
    }
}

#[test]
fn a_lead_moves_once_to_the_machine_whose_host_takes_least_and_back_when_that_has_ended() {
    let mut group = Group::of(&FIVE, Limits::default());
    rob(&mut group, 5, [30, 9, 20, 2, 4]);
    assert!(group.is_served_by(FIVE[3]));
    rob(&mut group, 40, [5, 9, 20, 2, 0]);
    assert_eq!(handovers(&group), 1);
    rob(&mut group, 10, [0, 9, 20, 2, 0]);
    assert!(group.is_served_by(FIVE[0]));
}

#[test]
fn a_leader_whose_process_is_stopped_again_and_again_gives_way() {
    let mut group = Group::of(&FIVE, Limits::default());
    for _ in 0..15 {
        for node in FIVE {
            let stop_squares = if node == FIVE[0] { 100_000_u128.pow(2) } else { 0 };
            let sync = Usage::of_sync(Duration::from_millis(1));
            group.post(node, Event::Usage(Usage { stop_squares, ..sync }));
        }
        group.pass(Usage::WINDOW);
    }
    assert!(group.is_served_by(FIVE[1]));
}

#[test]
fn a_leader_that_stays_hemmed_in_is_tried_ever_more_seldom() {
    let mut group = hemmed_in();
    for _ in 0..600 {
        group.ask(FIVE[2], command());
        group.pass(Duration::from_secs(1));
    }
    assert!(handovers(&group) <= 10, "{} handovers", handovers(&group));
}

/// The preferred leader has been away, and has just started again.
fn after_a_cold_return() -> Group {
    let mut group = Group::of(&FIVE, Limits::default());
    group.kill(FIVE[0]);
    group.wait_until("node 2 leads", |group| group.status(FIVE[2]).leader == Some(FIVE[1]));
    group.boot(FIVE[0]);
    group.post(FIVE[0], Event::Cold(true));
    group.wait_until("all serve", |group| group.is_served_by(FIVE[1]));
    group
}

#[test]
fn a_node_that_returns_gets_the_lead_back_only_once_it_has_its_connections() {
    let mut group = after_a_cold_return();
    group.pass(Duration::from_secs(20));
    assert!(group.is_served_by(FIVE[1]));
    group.post(FIVE[0], Event::Cold(false));
    group.wait_until("node 1 leads", |group| group.is_served_by(FIVE[0]));
}

#[test]
fn a_node_that_lacks_its_connections_is_the_last_to_succeed_a_leader_that_dies_or_drains() {
    for drains in [false, true] {
        let mut group = after_a_cold_return();
        if drains {
            FIVE[3..].iter().for_each(|&node| group.post(node, Event::Cold(true)));
            group.pass(Duration::from_secs(1));
            group.post(FIVE[1], Event::Drain);
        } else {
            group.kill(FIVE[1]);
            FIVE.iter().for_each(|&node| group.post(node, Event::PeerLost(FIVE[1])));
        }
        let leader = |group: &Group| group.status(FIVE[3]).leader.filter(|it| *it != FIVE[1]);
        group.wait_until("another leads", |group| leader(group).is_some());
        assert_eq!(leader(&group), Some(FIVE[2]));
    }
}

#[test]
fn a_majority_that_was_paused_does_not_wait_for_the_leader_that_has_resigned_meanwhile() {
    for pause_ms in [2_000, 3_000, 3_300, 6_000] {
        let mut group = Group::of(&FIVE, Limits::default());
        FIVE[2..].iter().for_each(|&node| group.kill(node));
        group.backlog = Some(Vec::new());
        group.ask(FIVE[0], command());
        group.pass(Duration::from_millis(pause_ms));
        FIVE[2..].iter().for_each(|&node| group.resume(node));
        group.backlog.take().unwrap().into_iter().for_each(|(to, event)| group.post(to, event));
        group.remarks.clear();
        group.pass(Duration::from_millis(300));
        let is_elected = group.remarks.iter().any(|(_, it)| matches!(it, Remark::Elected(_)));
        assert!(is_elected, "after a pause of {pause_ms} ms: {:?}", group.remarks);
    }
}
