//! Messages that come late, which must be told from those of a machine that has slept.

use std::collections::BTreeMap;

use crank_kernel::KernelId;
use crank_node::sizes::encoded_bytes;
use crank_node::{NodeId, Operation, ReplicaState, Reply};
use serde_json::json;

use super::{Node, Stage, call, world};
use crate::shape::ms;
use crate::{App, Death, Optimize, Shape};

const KERNEL: KernelId = KernelId(0);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const HOUR_MS: i64 = 3_600_000;

impl Stage {
    pub(super) fn of_three(app: &App) -> Self {
        let world = world(app, Shape::new(1, 1, 1));
        let mut stage = Self { app: app.clone(), world, backups: BTreeMap::new(), keys: 0 };
        stage.found(Shape::new(3, 1, 3));
        stage
    }

    /// Opens a new firm, which holds a symbol with so long a name.
    pub(super) fn open_with(&mut self, door: NodeId, padding_bytes: usize) -> String {
        let opening = json!({"cash": 1, "holdings": {"X".repeat(1 + padding_bytes): 1}});
        self.call(Node(door), call(&format!("firm/f{}", self.keys), "open", opening), None)
    }

    #[track_caller]
    pub(super) fn assert_takes_calls(&mut self) {
        let answer = self.open_with(NODES[0], 0);
        assert!(answer.ends_with("done"), "{answer}{}", self.world.describe());
    }
}

pub(super) fn tidewater() -> App {
    App::new(crank_forge::app("tidewater"), Optimize::None).abridged()
}

#[test]
fn an_entry_that_takes_seconds_to_cross_a_link_is_saved() {
    let app = tidewater();
    for (door, crossing_s) in [(NODES[0], 3), (NODES[1], 3), (NODES[0], 10)] {
        let mut stage = Stage::of_three(&app);
        stage.world.stop(NODES[2], Death::Killed);
        stage.world.network.bytes_per_second = Some(60_000);
        stage.assert_takes_calls();
        stage.open_with(door, 60_000 * crossing_s);
        stage.wait(ms(40_000));
        stage.assert_takes_calls();
        stage.world.audit();
    }
}

/// It takes 3.2 s to cross, and twice that from a follower's door.
#[test]
fn a_module_is_installed_over_a_slow_link_and_the_leader_stays() {
    let app = tidewater();
    let install = App::new(crank_forge::app("tidewater"), Optimize::None).deploy()[0].clone();
    // Whether the door's second copy holds up an acknowledgement for long depends on the moment.
    for (door, step) in NODES[..2].iter().flat_map(|door| (0..12).map(move |step| (door, step))) {
        let mut stage = Stage::of_three(&app);
        stage.world.stop(NODES[2], Death::Killed);
        // Its demotion would have to cross the link too.
        stage.wait(ms(4_000 + 37 * step));
        stage.world.network.bytes_per_second = Some(encoded_bytes(&install) as u32 * 5 / 16);
        let term = |stage: &Stage| stage.world.status(NODES[0], KERNEL).unwrap().term;
        let (before, patience) = (term(&stage), ms(20_000));
        stage.world.ask(*door, KERNEL, Operation::Command(install.clone()), patience);
        let answer = stage.world.advance(stage.world.now() + patience * 2);
        assert!(matches!(answer, Some((_, Some(Reply::Done(_))))), "at node {door}: {answer:?}");
        stage.wait(ms(200));
        stage.assert_takes_calls();
        assert_eq!(term(&stage), before);
    }
}

#[test]
fn a_follower_behind_a_link_that_delays_everything_keeps_up() {
    let mut stage = Stage::of_three(&tidewater());
    stage.world.network.delays.insert((NODES[0], NODES[2]), ms(3_000));
    stage.wait(ms(5_000));
    stage.assert_takes_calls();
    stage.wait(ms(20_000));
    let batch = |node| stage.world.status(node, KERNEL).unwrap().batch;
    assert_eq!(batch(NODES[2]), batch(NODES[0]));
}

/// The cuts of different lengths let each of the two win the election.
#[test]
fn late_messages_do_not_make_a_replica_forget_the_time() {
    let app = tidewater();
    for cut_ms in (0..8).map(|step| 4_000 + 130 * step) {
        let mut stage = Stage::of_three(&app);
        stage.world.set_clock(NODES[1], HOUR_MS);
        stage.world.stop(NODES[2], Death::Killed);
        stage.assert_takes_calls();
        stage.world.network.delays.insert((NODES[1], NODES[0]), ms(3_000));
        stage.wait(ms(7_000));
        let link = [(NODES[0], NODES[1]), (NODES[1], NODES[0])].into();
        stage.world.cut(&link);
        stage.world.network.delays.clear();
        stage.wait(ms(cut_ms));
        stage.world.mend(&link);
        stage.wait(ms(4_000));
        stage.assert_takes_calls();
        assert!(stage.world.judge.worst_lateness_ms(KERNEL) < 1_000);
        stage.world.audit();
    }
}

/// Its campaigns reach the follower for long, and it has heard nothing that could put its time right.
#[test]
fn a_sleeper_that_hears_nobody_is_not_believed() {
    let mut stage = Stage::of_three(&tidewater());
    stage.world.stop(NODES[2], Death::Killed);
    stage.assert_takes_calls();
    stage.world.pause(NODES[0], true);
    stage.wait(ms(60_000));
    stage.world.set_clock(NODES[0], -60_000);
    let link = [(NODES[1], NODES[0])].into();
    stage.world.cut(&link);
    stage.world.resume(NODES[0]);
    stage.open_with(NODES[0], 0);
    stage.wait(ms(5_000));
    stage.world.mend(&link);
    stage.wait(ms(10_000));
    stage.assert_takes_calls();
    assert!(stage.world.judge.worst_lateness_ms(KERNEL) < 1_000);
    stage.world.audit();
}

/// What it cuts on waking comes late for two reasons, and so may the messages that would excuse it.
#[test]
fn a_sleeper_behind_a_slow_link_is_not_excused_by_it() {
    let app = tidewater();
    for (out_ms, back_ms) in
        [(0, 0), (1_500, 0), (2_500, 0), (0, 2_500), (2_500, 2_500), (0, 6_000)]
    {
        let mut stage = Stage::of_three(&app);
        stage.world.stop(NODES[2], Death::Killed);
        stage.assert_takes_calls();
        stage.world.pause(NODES[0], true);
        stage.wait(ms(60_000));
        stage.world.set_clock(NODES[0], -60_000);
        stage.world.network.delays.insert((NODES[0], NODES[1]), ms(out_ms));
        stage.world.network.delays.insert((NODES[1], NODES[0]), ms(back_ms));
        let link = [(NODES[1], NODES[0])].into();
        stage.world.cut(&link);
        stage.world.resume(NODES[0]);
        stage.world.mend(&link);
        stage.open_with(NODES[0], 0);
        stage.wait(ms(20_000));
        stage.world.network.delays.clear();
        stage.wait(ms(15_000));
        stage.assert_takes_calls();
        let late_ms = stage.world.judge.worst_lateness_ms(KERNEL);
        assert!(
            late_ms < 1_000 + back_ms,
            "{late_ms} ms late, with delays of {out_ms} and {back_ms}"
        );
        stage.world.audit();
    }
}

/// Node 3 is there to let the others join, and is gone again before it has told them its clock.
#[test]
fn a_leader_that_cannot_know_the_time_refuses_input_and_says_what_mends_that() {
    let mut stage = Stage::of_three(&tidewater());
    NODES.into_iter().for_each(|node| stage.world.stop(node, Death::Killed));
    stage.world.set_clock(NODES[1], HOUR_MS);
    NODES.into_iter().for_each(|node| stage.world.start(node));
    let has_joined = |stage: &Stage, node| {
        let reason = stage.world.status(node, KERNEL).unwrap().reason.unwrap_or_default();
        reason.contains("for a leader") || reason.starts_with("loading")
    };
    while !NODES[..2].iter().all(|&node| has_joined(&stage, node)) {
        stage.wait(ms(1) / 10);
    }
    stage.world.stop(NODES[2], Death::Killed);
    stage.wait(ms(3_000));
    for _ in 0..20 {
        assert!(stage.open_with(NODES[0], 0).ends_with("refused (Unavailable)"));
        let status = stage.world.status(stage.world.leader(KERNEL).unwrap(), KERNEL).unwrap();
        assert_eq!(status.state, ReplicaState::CatchingUp);
        assert!(status.reason.as_ref().unwrap().contains("clock"), "{status:?}");
        stage.wait(ms(330));
    }
    stage.world.set_clock(NODES[1], 0);
    stage.wait(ms(1_000));
    stage.assert_takes_calls();
}

#[test]
fn a_group_starts_and_serves_with_a_third_of_a_second_of_delay_each_way() {
    let app = tidewater();
    for size in [3, 5] {
        let mut stage = Stage::of_three(&app);
        stage.found(Shape::new(size, 1, size as _));
        let nodes = || (1..=size).map(NodeId);
        for from in nodes() {
            stage.world.stop(from, Death::Killed);
            let others = nodes().filter(|&to| to != from);
            stage.world.network.delays.extend(others.map(|to| ((from, to), ms(330))));
        }
        nodes().for_each(|node| stage.world.start(node));
        stage.wait(ms(20_000));
        for _ in 0..10 {
            stage.assert_takes_calls();
            stage.wait(ms(1_000));
        }
    }
}
