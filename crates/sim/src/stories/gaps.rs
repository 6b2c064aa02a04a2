//! A segment that no replica can produce costs that segment, and nothing else.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::{BatchIndex, KernelId};
use crank_node::{NodeId, ReplicaState};
use crank_storage::segment::{self, Span};
use crank_storage::{Store, UNREADABLE};

use super::{Node, Stage, call, world};
use crate::shape::ms;
use crate::{App, Death, Optimize, Shape};

const KERNEL: KernelId = KernelId(0);

impl Stage {
    fn with_history(nodes: u64, replicas: usize) -> Self {
        let app = App::new(crank_forge::app("tidewater"), Optimize::None).abridged();
        let mut shape = Shape::new(nodes, 1, replicas);
        shape.limits.checkpoint_bytes = 1_000;
        let world = world(&app, Shape::new(1, 1, 1));
        let mut stage = Stage { app, world, backups: BTreeMap::new(), keys: 0 };
        stage.found(shape);
        stage.open_firms(1);
        stage
    }

    fn open_firms(&mut self, node: u64) {
        for _ in 0..40 {
            let open = call(&format!("firm/{}", self.keys), "open", serde_json::json!({"cash": 1}));
            assert!(self.call(Node(NodeId(node)), open, None).ends_with("done"));
            self.wait(ms(50));
        }
        self.wait(ms(1_000));
    }

    fn files(&self, node: u64) -> &dyn Store {
        &*self.world.machines[&NodeId(node)].stores[&KERNEL]
    }

    /// Gives the second segment other content on some nodes, and returns its name and what it was.
    fn spoil_a_segment(&mut self, nodes: &[u64], content: Bytes) -> (String, Bytes) {
        self.spoil_segment(1, nodes, content)
    }

    fn spoil_segment(&mut self, nth: usize, nodes: &[u64], content: Bytes) -> (String, Bytes) {
        let name = self.files(nodes[0]).list(segment::FOLDER).unwrap().remove(nth);
        let file = self.files(nodes[0]).get(&name).unwrap().unwrap();
        self.world.judge.lose(KERNEL, Span::parse(&name).unwrap());
        for &node in nodes {
            self.files(node).put(&name, content.clone()).unwrap();
        }
        self.wait(ms(20_000));
        (name, file)
    }

    fn move_to(&mut self, nodes: &[u64]) {
        self.world.place(KERNEL, nodes.iter().copied().map(NodeId).collect());
        self.world.shape.node_ids().for_each(|node| self.world.inform(node));
        self.wait(ms(15_000));
    }

    #[track_caller]
    fn assert_log_is_cut_despite_a_gap(&mut self, nodes: &[u64]) {
        let before = self.world.judge.frontier(KERNEL);
        self.open_firms(nodes[0]);
        for node in nodes.iter().copied().map(NodeId) {
            let status = self.world.status(node, KERNEL).unwrap();
            assert!(status.state == ReplicaState::Serving && status.history < before, "{status:?}");
            let entries = &self.world.machines[&node].log.synced[&KERNEL].entries;
            let first = entries.first().map_or(BatchIndex(u64::MAX), |it| it.position.index);
            assert!(first > before, "n{node} still has batch {first} in its log");
        }
    }
}

#[test]
fn the_log_is_cut_beyond_a_segment_that_every_replica_has_lost() {
    for nodes in [&[1][..], &[1, 2, 3]] {
        let mut stage = Stage::with_history(nodes.len() as u64, nodes.len());
        stage.spoil_a_segment(nodes, "rot".into());
        stage.assert_log_is_cut_despite_a_gap(nodes);
        stage.world.audit();
    }
}

#[test]
fn a_former_member_that_is_gone_is_not_waited_for_to_fill_a_gap() {
    let mut stage = Stage::with_history(4, 3);
    stage.move_to(&[1, 2, 4]);
    stage.open_firms(1);
    stage.world.stop(NodeId(3), Death::PowerLoss);
    stage.spoil_a_segment(&[1, 2, 4], "rot".into());
    stage.assert_log_is_cut_despite_a_gap(&[1, 2, 4]);
    stage.world.audit();
}

#[test]
fn a_lone_replica_that_moves_during_a_read_error_hands_that_segment_on_afterwards() {
    let mut stage = Stage::with_history(2, 1);
    let (name, file) = stage.spoil_a_segment(&[1], UNREADABLE);
    stage.open_firms(1);
    stage.move_to(&[2]);
    stage.assert_log_is_cut_despite_a_gap(&[2]);
    assert!(stage.world.status(NodeId(1), KERNEL).is_some(), "n1 has erased the only copy");

    stage.files(1).put(&name, file.clone()).unwrap();
    stage.wait(ms(30_000));
    assert_eq!(stage.files(2).get(&name).unwrap(), Some(file));
    assert!(stage.world.status(NodeId(1), KERNEL).is_none());
    stage.world.audit();
}

#[test]
fn a_dead_member_is_replaced_despite_a_gap() {
    let mut stage = Stage::with_history(4, 3);
    stage.spoil_a_segment(&[1, 2, 3], "rot".into());
    stage.world.stop(NodeId(3), Death::PowerLoss);
    stage.open_firms(1);
    stage.move_to(&[1, 2, 4]);
    assert_eq!(
        stage.world.status(NodeId(1), KERNEL).unwrap().members.voters,
        [1, 2, 4].map(NodeId)
    );
    stage.assert_log_is_cut_despite_a_gap(&[1, 2, 4]);
    stage.world.audit();
}

#[test]
fn a_member_that_died_before_a_gap_was_found_is_not_waited_for_once_it_is_replaced() {
    let mut stage = Stage::with_history(4, 3);
    stage.world.stop(NodeId(3), Death::PowerLoss);
    stage.open_firms(1);
    stage.spoil_a_segment(&[1, 2], "rot".into());
    stage.move_to(&[1, 2, 4]);
    assert_eq!(
        stage.world.status(NodeId(1), KERNEL).unwrap().members.voters,
        [1, 2, 4].map(NodeId)
    );
    stage.wait(ms(30_000));
    stage.assert_log_is_cut_despite_a_gap(&[1, 2, 4]);
    stage.world.audit();
}

#[test]
fn a_former_member_hands_a_segment_on_however_often_the_kernel_has_moved_since() {
    let mut stage = Stage::with_history(3, 1);
    let (name, file) = stage.spoil_a_segment(&[1], UNREADABLE);
    stage.move_to(&[2]);
    stage.open_firms(2);
    stage.move_to(&[3]);
    stage.files(1).put(&name, file.clone()).unwrap();
    stage.wait(ms(30_000));
    assert_eq!(stage.files(3).get(&name).unwrap(), Some(file), "nobody asks n1");
    assert!([1, 2].iter().all(|&node| stage.world.status(NodeId(node), KERNEL).is_none()));
    stage.world.audit();
}

#[test]
fn a_former_member_that_left_before_a_lost_segment_was_cut_is_not_waited_for() {
    let mut stage = Stage::with_history(4, 3);
    stage.world.stop(NodeId(3), Death::PowerLoss);
    stage.open_firms(1);
    let late = stage.files(1).list(segment::FOLDER).unwrap().len() - 2;
    stage.move_to(&[1, 2, 4]);
    let (later, _) = stage.spoil_segment(late, &[1, 2, 4], "rot".into());
    stage.world.start(NodeId(3));
    stage.wait(ms(10_000));
    assert!(
        stage.world.status(NodeId(3), KERNEL).is_some(),
        "the gap keeps n3 from being dismissed"
    );

    let earlier = stage.files(1).list(segment::FOLDER).unwrap().remove(late - 1);
    let [first, last] = [&earlier, &later].map(|name| Span::parse(name).unwrap());
    stage.world.judge.lose(KERNEL, Span { first: first.first, last: last.last });
    [1, 2, 4].iter().for_each(|&node| stage.files(node).put(&earlier, "rot".into()).unwrap());
    stage.wait(ms(20_000));
    stage.assert_log_is_cut_despite_a_gap(&[1, 2, 4]);
    stage.world.audit();
}
