//! Forced recoveries in which a replica is made to skip part of the log at just the wrong moment.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::{BatchIndex, KernelId};
use crank_node::archive::Report;
use crank_node::{Event, Intervention, NodeId, ReplicaStatus};
use serde_json::{Value, json};

use super::{Node, PATIENCE, Stage, call, links, world};
use crate::shape::ms;
use crate::{App, Death, Disk, Optimize, Shape};

mod late;
mod stranded;

const KERNEL: KernelId = KernelId(0);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

impl Stage {
    /// A group of three whose logs have been cut.
    fn with_checkpoints(nodes: u64) -> Self {
        Self::after_work(Shape::new(nodes, 1, 3))
    }

    fn after_work(mut shape: Shape) -> Self {
        let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
        shape.limits.checkpoint_bytes = 2_000;
        let world = world(&app, Shape::new(1, 1, 1));
        let mut stage = Self { app, world, backups: BTreeMap::new(), keys: 0 };
        stage.found(shape);
        stage.work();
        stage
    }

    /// Opens firms through node 2, for long enough that the logs are cut beyond all that came before.
    fn work(&mut self) {
        (0..60).for_each(|_| self.open_firm());
    }

    fn open_firm(&mut self) {
        let firm = format!("firm/f{}", self.keys);
        let open = call(&firm, "open", json!({"cash": 100, "holdings": {}}));
        assert_eq!(self.call(Node(NodeId(2)), open, None), format!("{firm} open: done"));
        self.wait(ms(50));
    }

    fn wipe_majority(&mut self) {
        for &node in &NODES[..2] {
            self.world.stop(node, Death::Killed);
            self.world.swap_disk(node, Disk::default());
        }
        NODES.into_iter().for_each(|node| self.world.start(node));
        self.wait(ms(3_000));
    }

    fn place<const N: usize>(&mut self, nodes: [u64; N]) {
        self.world.place(KERNEL, nodes.map(NodeId).to_vec());
        self.world.shape.node_ids().for_each(|node| self.world.inform(node));
        self.wait(ms(10_000));
    }

    fn vouch(&mut self) {
        self.world.judge.adjourned = true;
        self.world.vouch(KERNEL);
    }

    /// Lists the replicas that run, as `crank vouch` does before it vouches.
    fn list(&mut self, id: u64) {
        let runs = |&node: &NodeId| self.world.status(node, KERNEL).is_some();
        let nodes = self.world.shape.node_ids().filter(runs).collect();
        self.world.intervene_at_all(KERNEL, &Intervention::List(id, nodes));
    }

    fn vouch_as_listed(&mut self, id: u64) {
        self.world.judge.adjourned = true;
        self.world.intervene_at_all(KERNEL, &Intervention::VouchAsListed(id));
    }

    fn vouch_without(&mut self, removed: &[NodeId]) {
        for node in self.world.shape.node_ids() {
            self.world.post(node, Event::Removed(removed.to_vec()));
        }
        self.vouch();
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
        let door = self.world.shape.node_ids().find(|&node| self.world.is_up(node)).unwrap();
        let cash = self.read(Node(door), &balance, "cash", false);
        assert_eq!(cash, format!("firm/f0 cash at n{door}: 100"));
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

/// The operator sees node 3 and all that it holds. It stalls just as the vouch is given, for longer than stragglers get.
#[test]
fn a_vouch_does_not_go_on_without_a_survivor_that_is_slow() {
    for stall in [3_000, 20_000] {
        let (mut stage, survivor) = (Stage::with_checkpoints(3), NODES[2]);
        stage.wipe_majority();
        stage.world.pause(survivor, false);
        stage.vouch();
        stage.wait(ms(stall));
        assert!(stage.world.leader(KERNEL).is_none(), "it went on: {}", stage.status());
        stage.world.resume(survivor);
        stage.wait(ms(5_000));
        if stage.world.leader(KERNEL).is_none() {
            stage.vouch();
        }
        stage.assert_all_recover();
    }
}

#[test]
fn a_vouch_gives_up_no_replica_that_was_listed_however_long_it_has_been_silent() {
    for is_killed in [false, true] {
        let (mut stage, survivor) = (Stage::with_checkpoints(3), NODES[2]);
        stage.wipe_majority();
        stage.list(1);
        stage.wait(ms(100));
        match is_killed {
            true => stage.world.stop(survivor, Death::Killed),
            false => stage.world.pause(survivor, false),
        }
        stage.wait(ms(30_000));
        stage.vouch_as_listed(1);
        stage.wait(ms(30_000));
        assert!(stage.world.leader(KERNEL).is_none(), "it went on: {}", stage.status());
        if is_killed {
            stage.world.start(survivor)
        } else {
            stage.world.resume(survivor)
        }
        stage.wait(ms(10_000));
        stage.list(2);
        stage.vouch_as_listed(2);
        stage.assert_all_recover();
    }
}

/// Node 3 has every batch but is slow to run them, so it has heard of later checkpoints than its own.
#[test]
fn a_survivor_that_loads_its_kernel_again_needs_no_checkpoint_that_was_lost() {
    let (mut stage, survivor) = (Stage::with_checkpoints(3), NODES[2]);
    let usual = std::mem::replace(&mut stage.world.machine(survivor).pace.run, ms(10_000));
    let checkpoint = |stage: &Stage, node| stage.world.status(node, KERNEL).unwrap().checkpoint;
    while checkpoint(&stage, NODES[0]) <= checkpoint(&stage, survivor) {
        stage.open_firm();
    }
    stage.wait(ms(1_000));
    stage.wipe_majority();
    stage.world.machine(survivor).pace.run = usual;
    stage.world.post(survivor, Event::Archive(KERNEL, Report::Broken("a drill".into())));
    stage.wait(ms(10_000));
    stage.vouch();
    stage.assert_all_recover();
}

/// `crank vouch` waits for a replica that is loading, unless that has found nothing to load.
#[test]
fn a_replica_that_has_found_a_checkpoint_at_last_no_longer_says_that_it_has_none() {
    let (mut stage, survivor) = (Stage::with_checkpoints(3), NODES[2]);
    NODES.into_iter().for_each(|node| stage.world.stop(node, Death::Killed));
    let disk = Disk { files: BTreeMap::new(), ..stage.world.copy_disk(survivor) };
    stage.world.swap_disk(survivor, disk);
    stage.world.start(survivor);
    stage.wait(ms(20_000));
    assert!(stage.status().contains("has found none"), "{}", stage.status());
    stage.world.start(NODES[0]);
    stage.wait_until(survivor, |status| {
        let reason = status.reason.as_deref().unwrap_or_default();
        reason.contains("loading a checkpoint") && !reason.contains("has found none")
    });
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

/// Node 3 is away while both of its peers are replaced. Its log names no voter but itself that still has a replica.
fn survivor_misses_a_move(removed: &[NodeId], restarts: bool) -> Stage {
    let (mut stage, survivor) = (Stage::with_checkpoints(5), NODES[2]);
    let links = links(&stage.world, survivor);
    stage.world.cut(&links);
    if restarts {
        stage.world.stop(survivor, Death::Killed);
    }
    stage.place([3, 4, 5]);
    assert!(stage.world.is_cleared(KERNEL));
    removed.iter().for_each(|&node| stage.world.stop(node, Death::Killed));
    for node in [4, 5].map(NodeId) {
        stage.world.stop(node, Death::Killed);
        stage.world.swap_disk(node, Disk::default());
    }
    stage.world.mend(&links);
    [3, 4, 5].into_iter().for_each(|node| stage.world.start(NodeId(node)));
    stage.wait(ms(3_000));
    stage.vouch_without(removed);
    stage
}

fn reopens(mut stage: Stage) {
    stage.wait(ms(10_000));
    assert!(stage.world.leader(KERNEL).is_some(), "it stays shut: {}", stage.status());
    stage.assert_all_recover();
}

#[test]
fn a_survivor_that_has_missed_a_move_is_elected_by_the_former_members() {
    reopens(survivor_misses_a_move(&[], true));
}

/// No empty node can take the place of one that was removed.
#[test]
fn a_survivor_that_has_missed_a_move_needs_no_node_that_was_removed() {
    for restarts in [true, false] {
        reopens(survivor_misses_a_move(&NODES[..2], restarts));
        reopens(survivor_misses_a_move(&NODES[..1], restarts));
    }
}

/// A vouch that is cut short at any stage can be given again.
#[test]
fn a_survivor_that_seats_other_voters_may_crash_meanwhile() {
    for moment in (1_900..3_000).step_by(100) {
        let mut stage = survivor_misses_a_move(&NODES[..2], true);
        stage.wait(ms(moment));
        stage.world.stop(NODES[2], Death::PowerLoss);
        stage.world.start(NODES[2]);
        stage.wait(ms(5_000));
        if stage.world.leader(KERNEL).is_none() {
            stage.vouch_without(&NODES[..2]);
        }
        reopens(stage);
    }
}

/// Nodes 4 and 5 both miss the move. The one that would seat the voters is cut off meanwhile, and the operator insists.
#[test]
fn two_survivors_that_name_removed_voters_end_up_with_one_history() {
    for (ahead, moment) in [false, true].into_iter().flat_map(|it| [0, 2, 5, 50].map(|ms| (it, ms)))
    {
        let mut stage = Stage::after_work(Shape::new(8, 1, 5));
        let (four, five) = (NodeId(4), NodeId(5));
        stage.world.stop(four, Death::Killed);
        if ahead {
            stage.open_firm();
        }
        stage.world.stop(five, Death::Killed);
        stage.place([6, 7, 8, 4, 5]);
        assert!(stage.world.is_cleared(KERNEL));
        NODES.into_iter().for_each(|node| stage.world.stop(node, Death::Killed));
        for node in [6, 7, 8].map(NodeId) {
            stage.world.stop(node, Death::Killed);
            stage.world.swap_disk(node, Disk::default());
        }
        (4..=8).for_each(|node| stage.world.start(NodeId(node)));
        stage.wait(ms(3_000));
        stage.vouch_without(&NODES);
        stage.wait(ms(moment));
        let links = links(&stage.world, if ahead { five } else { four });
        stage.world.cut(&links);
        stage.wait(ms(3_000));
        stage.vouch_without(&NODES);
        stage.wait(ms(10_000));
        stage.world.mend(&links);
        stage.wait(ms(10_000));
        if stage.world.leader(KERNEL).is_none() {
            stage.vouch_without(&NODES);
        }
        stage.wait(ms(60_000));
        let status = stage.status();
        assert_eq!(status.matches("leads").count(), 1, "{status}");
        assert_eq!(status.matches("Serving").count(), 5, "{status}");
        let balance = call("firm/f0", "balance", Value::Null);
        assert_eq!(stage.read(Node(four), &balance, "cash", false), "firm/f0 cash at n4: 100");
        stage.world.assert_histories_replay();
    }
}

/// Node 3 misses a move and is then told of it. It runs on while every disk that knew of the move goes bad.
#[test]
fn a_replica_that_was_told_of_a_committed_move_keeps_the_kernel_shut_without_it() {
    let mut stage = Stage::with_checkpoints(4);
    let (backup, links) = (stage.world.copy_disk(NODES[1]), links(&stage.world, NODES[2]));
    stage.world.cut(&links);
    stage.place([1, 2, 4]);
    stage.open_firm();
    stage.world.judge.adjourned = true;
    for node in [1, 4].map(NodeId) {
        stage.world.stop(node, Death::Killed);
        stage.world.swap_disk(node, Disk::default());
    }
    // It asks who leads, and node 2 refers it to the new members.
    stage.world.mend(&links);
    for _ in 0..3 {
        stage.read(Node(NODES[2]), &call("firm/f0", "balance", Value::Null), "cash", false);
        stage.wait(ms(1_000));
    }
    stage.world.stop(NODES[1], Death::Killed);
    stage.world.swap_disk(NODES[1], backup);
    [1, 2, 4].into_iter().for_each(|node| stage.world.start(NodeId(node)));
    stays_shut_until_vouched_for(stage);
}

/// Node 3 hears its leader, which does not hear it and so sends it no more entries.
#[test]
fn a_follower_that_was_told_of_commits_which_it_lacks_keeps_the_kernel_shut_without_them() {
    let mut stage = Stage::with_checkpoints(3);
    assert_eq!(stage.world.leader(KERNEL), Some(NODES[0]));
    let (backup, links) = (stage.world.copy_disk(NODES[1]), links(&stage.world, NODES[2]));
    stage.world.cut(&links);
    (0..3).for_each(|_| stage.open_firm());
    stage.world.mend(&[(NODES[0], NODES[2])].into());
    stage.wait(ms(500));
    stage.world.judge.adjourned = true;
    for (node, disk) in [(NODES[0], Disk::default()), (NODES[1], backup)] {
        stage.world.stop(node, Death::Killed);
        stage.world.swap_disk(node, disk);
    }
    stage.world.mend(&links);
    NODES.into_iter().for_each(|node| stage.world.start(node));
    stays_shut_until_vouched_for(stage);
}

fn stays_shut_until_vouched_for(mut stage: Stage) {
    stage.wait(ms(20_000));
    assert!(stage.world.leader(KERNEL).is_none(), "it went on: {}", stage.status());
    assert!(stage.status().contains("was committed, but"), "{}", stage.status());
    stage.vouch();
    reopens(stage);
}
