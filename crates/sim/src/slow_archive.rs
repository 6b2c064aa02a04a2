//! Tests in which one replica's archive stands still while input goes on.

use std::time::Duration;

use crank_kernel::{KernelId, Key, Request};
use crank_node::{NodeId, Operation, ReplicaStatus, Reply, Until};
use serde_json::json;

use crate::shape::ms;
use crate::workload::encode;
use crate::{App, Call, Chance, Optimize, Shape, Tracing, World};

const KERNEL: KernelId = KernelId(0);
const PATIENCE: Duration = Duration::from_secs(5);
const CALL_BYTES: usize = 1 << 10;
const CHECKPOINT_BYTES: usize = 4 * CALL_BYTES;

/// Far more input than a segment or a log may hold.
const CALLS: usize = 600;

/// A cluster with one kernel, which takes a checkpoint every few calls.
struct Cluster {
    world: World,
    calls: usize,
}

impl Cluster {
    fn new(nodes: u64) -> Self {
        let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
        let mut shape = Shape { archive_tick: ms(1_000), ..Shape::new(nodes, 1, nodes as usize) };
        shape.limits.batch_bytes = CHECKPOINT_BYTES;
        shape.limits.checkpoint_bytes = CHECKPOINT_BYTES as u64;
        shape.tuning.segment_bytes = 16 * CHECKPOINT_BYTES;
        let world = World::new(app.clone(), shape, Chance::new(0), Tracing::Off);
        let mut cluster = Self { world, calls: 0 };
        cluster.wait(ms(3_000));
        for command in app.deploy() {
            assert!(matches!(cluster.ask(Operation::Command(command)), Reply::Done(_)));
        }
        assert_eq!(cluster.call(20), 20);
        cluster
    }

    fn wait(&mut self, time: Duration) {
        assert!(self.world.advance(self.world.now() + time).is_none(), "nobody is waiting");
    }

    fn ask(&mut self, operation: Operation) -> Reply {
        self.world.ask(NodeId(1), KERNEL, operation, PATIENCE).expect("the node is up");
        let answer = self.world.advance(self.world.now() + PATIENCE * 2);
        answer.and_then(|(_, reply)| reply).expect("every operation is answered")
    }

    /// Makes so many calls, one after another, and returns how many of them ran.
    fn call(&mut self, count: usize) -> usize {
        let mut ran = 0;
        for _ in 0..count {
            self.calls += 1;
            let terms = json!({"buyer": "a", "seller": "b", "symbol": "x".repeat(CALL_BYTES)});
            let Call { actor, method, argument } = Call::new("contract", "c", "open", terms);
            let (key, argument) = (Key::Text(self.calls.to_string()), encode(&argument));
            let request = Request::new("", &key, actor.address(), &method, &argument);
            let reply = self.ask(Operation::Call(request, Until::Finished));
            ran += usize::from(matches!(reply, Reply::Finished(_)));
        }
        ran
    }

    fn status(&self, node: NodeId) -> ReplicaStatus {
        self.world.status(node, KERNEL).expect("the node is up")
    }

    fn stall_archive(&mut self, node: NodeId) {
        self.world.machine(node).pace.archive = Duration::from_secs(600);
    }

    fn assert_logs_are_bounded(&self) {
        for node in self.world.shape.node_ids() {
            let log = &self.world.copy_disk(node).logs[&KERNEL];
            let bytes: usize = log.entries.iter().map(|entry| entry.batch.len()).sum();
            assert!(bytes <= 40 * CHECKPOINT_BYTES, "n{node}'s log holds {bytes} bytes");
        }
    }

    /// Lets the archive go on. Every replica must end with a whole history that can be read.
    fn assert_recovers(mut self, node: NodeId) {
        self.world.machine(node).pace.archive = self.world.shape.pace.archive;
        let deadline = self.world.now() + Duration::from_secs(20_000);
        while !(self.world.has_recovered() && self.world.agrees() && self.call(1) == 1) {
            assert!(self.world.now() < deadline, "no recovery{}", self.world.describe());
            self.wait(ms(10_000));
        }
        assert_eq!(self.call(20), 20);
        self.wait(ms(10_000));
        let replays = self.world.audit();
        self.world.assert_histories(&replays);
    }
}

#[test]
fn a_leader_whose_archive_stalls_gives_way_and_the_others_keep_checkpoints() {
    let mut cluster = Cluster::new(3);
    let slow = cluster.status(NodeId(1)).leader.expect("there is a leader");
    cluster.stall_archive(slow);
    assert_eq!(cluster.call(CALLS), CALLS);
    for node in cluster.world.shape.node_ids().filter(|&node| node != slow) {
        let ReplicaStatus { batch, checkpoint, leader, .. } = cluster.status(node);
        assert!(batch.0 - checkpoint.0 < 20, "n{node} is at {batch}, and has kept {checkpoint}");
        assert_ne!(leader, Some(slow));
    }
    cluster.assert_logs_are_bounded();
    cluster.assert_recovers(slow);
}

#[test]
fn a_follower_whose_archive_stalls_does_not_hold_on_to_its_whole_log() {
    let mut cluster = Cluster::new(3);
    assert_ne!(cluster.status(NodeId(3)).leader, Some(NodeId(3)));
    cluster.stall_archive(NodeId(3));
    assert_eq!(cluster.call(CALLS), CALLS);
    cluster.assert_logs_are_bounded();
    cluster.assert_recovers(NodeId(3));
}

#[test]
fn a_lone_replica_whose_archive_stalls_slows_down_before_it_stops() {
    let mut cluster = Cluster::new(1);
    cluster.stall_archive(NodeId(1));
    let waits = std::iter::from_fn(|| {
        let began = cluster.world.now();
        (cluster.call(1) == 1).then(|| cluster.world.now() - began)
    });
    let waits: Vec<_> = waits.take(CALLS).collect();
    for (least, most) in [(0, 20), (20, 100), (100, 400)] {
        assert!(waits.iter().any(|wait| (ms(least)..ms(most)).contains(wait)), "{waits:?}");
    }
}

#[test]
fn a_lone_replica_whose_archive_stalls_refuses_input() {
    let mut cluster = Cluster::new(1);
    cluster.stall_archive(NodeId(1));
    let ran = cluster.call(CALLS);
    assert!(ran < 50, "{ran} calls ran");
    cluster.assert_logs_are_bounded();
    cluster.assert_recovers(NodeId(1));
}
