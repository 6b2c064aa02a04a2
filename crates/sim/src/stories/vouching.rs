//! Forced recoveries in which a replica is made to skip part of the log at just the wrong moment.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::{BatchIndex, KernelId};
use crank_node::{NodeId, ReplicaStatus};
use serde_json::{Value, json};

use super::{Node, PATIENCE, Stage, call, links, world};
use crate::shape::ms;
use crate::{App, Death, Disk, Optimize, Shape};

const KERNEL: KernelId = KernelId(0);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

impl Stage {
    /// A group of three whose logs have been cut.
    fn with_checkpoints(nodes: u64) -> Self {
        let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
        let mut shape = Shape::new(nodes, 1, 3);
        shape.limits.checkpoint_bytes = 2_000;
        let world = world(&app, Shape::new(1, 1, 1));
        let mut stage = Self { app, world, backups: BTreeMap::new(), keys: 0 };
        stage.found(shape);
        stage.work();
        stage
    }

    /// Opens firms through node 2, for long enough that the logs are cut beyond all that came before.
    fn work(&mut self) {
        for _ in 0..60 {
            let firm = format!("firm/f{}", self.keys);
            let open = call(&firm, "open", json!({"cash": 100, "holdings": {}}));
            assert_eq!(self.call(Node(NodeId(2)), open, None), format!("{firm} open: done"));
            self.wait(ms(50));
        }
    }

    fn wipe_majority(&mut self) {
        for &node in &NODES[..2] {
            self.world.stop(node, Death::Killed);
            self.world.swap_disk(node, Disk::default());
        }
        NODES.into_iter().for_each(|node| self.world.start(node));
        self.wait(ms(3_000));
    }

    fn place(&mut self, nodes: [u64; 3]) {
        self.world.place(KERNEL, nodes.map(NodeId).to_vec());
        self.world.shape.node_ids().for_each(|node| self.world.inform(node));
        self.wait(ms(10_000));
    }

    fn vouch(&mut self) {
        self.world.judge.adjourned = true;
        self.world.vouch(KERNEL);
    }

    fn wait_until(&mut self, node: NodeId, is_so: impl Fn(&ReplicaStatus) -> bool) {
        let deadline = self.world.now() + PATIENCE * 2;
        while !is_so(&self.world.status(node, KERNEL).unwrap()) {
            assert!(self.world.now() < deadline, "{}", self.status());
            self.wait(Duration::from_micros(100));
        }
    }

    fn assert_all_recover(&mut self) {
        self.wait(ms(120_000));
        assert_eq!(self.status().matches("Serving").count(), 3, "{}", self.status());
        let balance = call("firm/f0", "balance", Value::Null);
        let cash = self.read(Node(NodeId(1)), &balance, "cash", false);
        assert_eq!(cash, "firm/f0 cash at n1: 100");
        self.world.assert_histories_replay();
    }
}

/// Node 1 is wiped and vouched for, and is cut off as soon as it has come so far. Its kernel is too slow
/// to run the reopening. By the time that it is back, the others have cut their logs in the new era.
fn skips_into_the_new_era(has_come_far: fn(&ReplicaStatus) -> bool, restarts: bool) {
    let (mut stage, late) = (Stage::with_checkpoints(3), NodeId(1));
    stage.wipe_majority();
    let usual = std::mem::replace(&mut stage.world.machine(late).pace.run, ms(30_000));
    stage.vouch();
    stage.wait_until(late, has_come_far);
    let links = links(&stage.world, late);
    stage.world.cut(&links);
    stage.wait(ms(3_000));
    stage.work();
    if restarts {
        stage.world.stop(late, Death::Killed);
        stage.world.start(late);
    }
    stage.world.machine(late).pace.run = usual;
    stage.world.mend(&links);
    stage.assert_all_recover();
}

#[test]
fn a_wiped_replica_whose_log_is_of_the_old_era_may_skip_into_the_new_one() {
    skips_into_the_new_era(|status| status.committed > BatchIndex(0), false);
}

#[test]
fn a_wiped_replica_whose_checkpoint_is_of_the_old_era_may_skip_into_the_new_one() {
    skips_into_the_new_era(|status| status.checkpoint > BatchIndex(0), false);
}

#[test]
fn a_wiped_replica_may_skip_into_the_new_era_after_a_restart() {
    skips_into_the_new_era(|status| status.checkpoint > BatchIndex(0), true);
}

/// Node 3 was behind and has just dropped its log. The others are wiped before it has their checkpoint.
#[test]
fn a_survivor_that_had_just_skipped_goes_on_from_its_own_checkpoint() {
    for restarts in [false, true] {
        let (mut stage, survivor) = (Stage::with_checkpoints(3), NodeId(3));
        let links = links(&stage.world, survivor);
        stage.world.cut(&links);
        stage.wait(ms(3_000));
        stage.work();
        stage.world.mend(&links);
        stage.wait_until(survivor, |status| status.checkpoint == BatchIndex(0));
        stage.world.cut(&links);
        stage.wait(ms(100));
        if restarts {
            stage.world.stop(survivor, Death::Killed);
        }
        stage.wipe_majority();
        stage.world.mend(&links);
        stage.wait(ms(3_000));
        stage.vouch();
        stage.assert_all_recover();
    }
}

/// Node 3 gives its replica up in good order, and is wanted again once the logs of the new era have been cut.
#[test]
fn a_former_member_can_be_taken_on_again_after_a_vouch() {
    let (mut stage, newcomer) = (Stage::with_checkpoints(4), NodeId(4));
    stage.place([1, 2, 4]);
    assert!(stage.world.is_cleared(KERNEL));
    [NODES[1], newcomer].into_iter().for_each(|node| stage.world.stop(node, Death::Killed));
    stage.world.start(NODES[1]);
    stage.wait(ms(3_000));
    stage.vouch();
    stage.wait(ms(5_000));
    stage.work();
    stage.place([1, 2, 3]);
    stage.assert_all_recover();
}

/// Node 3 is down while both of its peers are replaced. Its log names no voter but itself that still has a replica.
fn reopens_from_a_survivor_that_has_missed_a_move(gone: &[NodeId]) {
    let mut stage = Stage::with_checkpoints(5);
    stage.world.stop(NODES[2], Death::Killed);
    stage.place([3, 4, 5]);
    assert!(stage.world.is_cleared(KERNEL));
    gone.iter().for_each(|&node| stage.world.stop(node, Death::Killed));
    for node in [4, 5].map(NodeId) {
        stage.world.stop(node, Death::Killed);
        stage.world.swap_disk(node, Disk::default());
    }
    [3, 4, 5].into_iter().for_each(|node| stage.world.start(NodeId(node)));
    stage.wait(ms(3_000));
    stage.vouch();
    stage.wait(ms(10_000));
    assert!(stage.world.leader(KERNEL).is_some(), "it stays shut: {}", stage.status());
    stage.assert_all_recover();
}

#[test]
fn a_survivor_that_has_missed_a_move_is_elected_by_the_former_members() {
    reopens_from_a_survivor_that_has_missed_a_move(&[]);
}

/// The known issue `survivor-needs-removed-voters`. No empty node can take the place of one that was removed.
#[test]
#[should_panic = "it stays shut"]
fn a_survivor_that_has_missed_a_move_needs_no_node_that_was_removed() {
    reopens_from_a_survivor_that_has_missed_a_move(&NODES[..2]);
}
