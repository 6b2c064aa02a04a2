//! A second fault at every moment of a member's demotion and promotion.

use std::collections::BTreeMap;

use crank_kernel::KernelId;
use crank_node::{Event, NodeId, ReplicaState};
use serde_json::{Value, json};

use super::{Node, Stage, call, links, world};
use crate::shape::ms;
use crate::{App, Death, Disk, Optimize, Shape};

const KERNEL: KernelId = KernelId(0);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const AWAY: NodeId = NODES[2];

impl Stage {
    /// Node 3 is paused or cut off, and so demoted. The others save a call without it, and it comes back.
    fn after_an_absence(app: &App, is_paused: bool) -> Self {
        let world = world(app, Shape::new(1, 1, 1));
        let mut stage = Self { app: app.clone(), world, backups: BTreeMap::new(), keys: 0 };
        stage.found(Shape::new(4, 1, 3));
        let links = links(&stage.world, AWAY);
        if is_paused {
            stage.world.pause(AWAY, false)
        } else {
            stage.world.cut(&links)
        }
        stage.wait(ms(3_500));
        assert!(stage.is_demoted());
        let opening = call("firm/a", "open", json!({"cash": 100}));
        assert_eq!(stage.call(Node(NODES[0]), opening, None), "firm/a open: done");
        if is_paused {
            stage.world.resume(AWAY)
        } else {
            stage.world.mend(&links)
        }
        stage
    }

    fn is_demoted(&self) -> bool {
        self.world.status(NODES[0], KERNEL).unwrap().members.demoted.is_some()
    }

    #[track_caller]
    fn assert_has_the_call(&mut self) {
        let cash = self.read(Node(AWAY), &call("firm/a", "balance", Value::Null), "cash", false);
        assert_eq!(cash, "firm/a cash at n3: 100", "{}", self.status());
    }
}

fn tidewater() -> App {
    App::new(crank_forge::app("tidewater"), Optimize::None).abridged()
}

#[test]
fn a_voter_that_dies_during_a_promotion_costs_only_time() {
    let app = tidewater();
    for (step, &victim) in (0..12).flat_map(|step| NODES[..2].iter().map(move |it| (step, it))) {
        let mut stage = Stage::after_an_absence(&app, true);
        stage.wait(ms(step));
        stage.world.stop(victim, Death::PowerLoss);
        if step % 2 == 1 {
            stage.world.swap_disk(victim, Disk::default());
        }
        stage.wait(ms(500 * step));
        stage.world.start(victim);
        stage.wait(ms(12_000));
        assert_eq!(stage.status().matches("Serving").count(), 3, "{}", stage.status());
        stage.assert_has_the_call();
        stage.world.audit();
    }
}

#[test]
fn once_a_member_that_was_away_says_that_it_serves_the_group_can_spare_another() {
    let app = tidewater();
    for (is_paused, victim) in [true, false].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut stage = Stage::after_an_absence(&app, is_paused);
        let has_returned = (0..50_000).any(|_| {
            stage.wait(ms(1) / 10);
            stage.world.status(AWAY, KERNEL).unwrap().state == ReplicaState::Serving
        });
        assert!(has_returned);
        stage.world.stop(NODES[victim], Death::Killed);
        stage.wait(ms(5_000));
        stage.assert_has_the_call();
    }
}

/// The removal was decided while all three served, and took effect only after the demotion.
#[test]
fn a_kernel_goes_on_by_itself_though_a_voter_is_removed_during_a_demotion() {
    let app = tidewater();
    for [stays, removed] in [[NODES[0], NODES[1]], [NODES[1], NODES[0]]] {
        let mut stage = Stage::after_an_absence(&app, true);
        stage.world.stop(removed, Death::Killed);
        let members = vec![stays, AWAY, NodeId(4)];
        stage.world.place(KERNEL, members.clone());
        members.iter().for_each(|&node| stage.world.inform(node));
        stage.wait(ms(5_000));
        assert_eq!(stage.world.leader(KERNEL), None);
        members.iter().for_each(|&node| stage.world.post(node, Event::DiskLost(removed)));
        stage.wait(ms(60_000));
        assert_eq!(stage.world.status(stays, KERNEL).unwrap().members.voters, members);
        stage.assert_has_the_call();
        stage.world.audit();
    }
}

/// One of the two that are left loses power, and perhaps its disk, and the voter that was given up returns.
#[test]
fn a_second_fault_while_a_demoted_member_counts_for_a_lost_voter_costs_only_time() {
    let app = tidewater();
    let (lost, left) = (NODES[0], [NODES[1], AWAY]);
    for (step, victim) in (0..16).flat_map(|step| left.map(|it| (step, it))) {
        let mut stage = Stage::after_an_absence(&app, true);
        stage.world.stop(lost, Death::PowerLoss);
        stage.wait(ms(5_000));
        left.iter().for_each(|&node| stage.world.post(node, Event::DiskLost(lost)));
        let is_elected = (0..50_000).any(|_| {
            stage.wait(ms(1) / 4);
            stage.world.leader(KERNEL).is_some()
        });
        assert!(is_elected, "{}", stage.status());
        stage.wait(ms(step));
        stage.world.stop(victim, Death::PowerLoss);
        if step % 2 == 1 {
            stage.world.swap_disk(victim, Disk::default());
        }
        left.iter().for_each(|&node| stage.world.post(node, Event::PeerSuperseded(lost)));
        [lost, victim].into_iter().for_each(|node| stage.world.start(node));
        stage.wait(ms(15_000));
        assert_eq!(stage.status().matches("Serving").count(), 3, "{}", stage.status());
        stage.assert_has_the_call();
        stage.world.audit();
    }
}

#[test]
fn two_of_three_go_on_after_a_power_cut_once_the_third_disk_is_given_up() {
    // Node 2 misses the call, so only one of the disks that are left has it.
    let mut stage = Stage::of_three(&tidewater());
    stage.world.stop(NODES[1], Death::PowerLoss);
    let opening = call("firm/a", "open", json!({"cash": 100}));
    assert_eq!(stage.call(Node(AWAY), opening, None), "firm/a open: done");
    [NODES[0], AWAY].into_iter().for_each(|node| stage.world.stop(node, Death::PowerLoss));
    NODES[1..].iter().for_each(|&node| stage.world.start(node));
    stage.wait(ms(60_000));
    assert_eq!(stage.world.leader(KERNEL), None);
    assert!(stage.status().contains("crank nodes lost"), "{}", stage.status());
    NODES[1..].iter().for_each(|&node| stage.world.post(node, Event::DiskLost(NODES[0])));
    stage.wait(ms(10_000));
    stage.assert_has_the_call();
}

#[test]
fn a_disk_that_is_given_up_and_a_wiped_one_are_too_many() {
    let mut stage = Stage::of_three(&tidewater());
    NODES.into_iter().for_each(|node| stage.world.stop(node, Death::PowerLoss));
    stage.world.swap_disk(NODES[1], Disk::default());
    NODES[..2].iter().for_each(|&node| stage.world.start(node));
    NODES[..2].iter().for_each(|&node| stage.world.post(node, Event::DiskLost(AWAY)));
    stage.wait(ms(30_000));
    assert!(stage.world.status(NODES[0], KERNEL).unwrap().shut, "{}", stage.status());
}

#[test]
fn with_both_voters_wiped_it_stays_shut_until_it_is_recovered() {
    let mut stage = Stage::after_an_absence(&tidewater(), true);
    stage.wait(ms(2_000));
    stage.world.stop(AWAY, Death::PowerLoss);
    stage.wait(ms(5_000));
    assert!(stage.is_demoted());
    for &node in &NODES[..2] {
        stage.world.stop(node, Death::Killed);
        stage.world.swap_disk(node, Disk::default());
    }
    NODES[..2].iter().for_each(|&node| stage.world.start(node));
    stage.wait(ms(10_000));
    assert_eq!(stage.world.leader(KERNEL), None);
    stage.world.start(AWAY);
    stage.wait(ms(5_000));
    assert_eq!(stage.status().matches("shut").count(), 3, "{}", stage.status());
    stage.world.judge.adjourned = true;
    stage.world.audit();
    let (histories, _) = stage.world.recover();
    stage.world.install(histories);
    stage.wait(ms(10_000));
    stage.assert_has_the_call();
}

/// See `journal/bugs/k116-kernel-waits-for-a-dead-node.md`.
#[test]
#[should_panic(expected = "three of five are up")]
fn three_of_five_go_on_once_two_that_died_beside_a_demoted_member_are_given_up() {
    let app = tidewater();
    let world = world(&app, Shape::new(1, 1, 1));
    let mut stage = Stage { app, world, backups: BTreeMap::new(), keys: 0 };
    stage.found(Shape::new(5, 1, 5));
    stage.world.pause(AWAY, false);
    stage.wait(ms(3_500));
    assert!(stage.is_demoted());
    for lost in [4, 5].map(NodeId) {
        stage.world.stop(lost, Death::PowerLoss);
        NODES.into_iter().for_each(|node| stage.world.post(node, Event::DiskLost(lost)));
    }
    stage.world.resume(AWAY);
    stage.wait(ms(30_000));
    assert!(stage.world.leader(KERNEL).is_some(), "three of five are up");
}
