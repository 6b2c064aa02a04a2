//! Links that are cut, or come and go, while every kernel keeps a leader and a majority.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::{KernelId, Key, Request};
use crank_node::{Event, NodeId, Operation, ReplicaState, Reply, Until};
use serde_json::json;

use super::{Node, PATIENCE, Stage, call, links, world};
use crate::shape::ms;
use crate::workload::encode;
use crate::{App, Call, Death, Optimize, Shape};

type Links = BTreeSet<(NodeId, NodeId)>;

const SETTLED: &str = r#"contract/t settle: {"status":"settled"}"#;

impl Stage {
    /// Two kernels, with the buyer on kernel 1 and the seller on kernel 0.
    fn trading(app: &App, nodes: u64, shards: usize) -> Self {
        Self::trading_in(app, Shape { shards, ..Shape::new(nodes, 2, 3) })
    }

    fn trading_in(app: &App, shape: Shape) -> Self {
        let world = world(app, Shape::new(1, 1, 1));
        let mut stage = Self { app: app.clone(), world, backups: BTreeMap::new(), keys: 0 };
        stage.found(shape);
        let openings = [
            call("firm/a", "open", json!({"cash": 1_000_000})),
            call("firm/c", "open", json!({"cash": 0, "holdings": {"ACME": 100_000}})),
            call("contract/t", "open", json!({"buyer": "a", "seller": "c", "symbol": "ACME"})),
        ];
        assert_eq!([0, 1].map(|firm| stage.home(&openings[firm])), [1, 0].map(KernelId));
        for opening in openings {
            assert!(stage.call(Node(NodeId(3)), opening, None).ends_with("done"));
        }
        assert_eq!(stage.trade(3), SETTLED);
        stage
    }

    fn trade(&mut self, door: u64) -> String {
        self.call(Node(NodeId(door)), settle(), None)
    }

    /// Settles trades for a second. Gives the longest that one took, and how many packets each leader has had carried.
    fn trade_for_a_second(&mut self) -> (Duration, [u64; 2]) {
        let carried = |stage: &Self| {
            let process = |node| stage.world.machines[&NodeId(node)].process.as_ref().unwrap();
            stage.leaders().map(|node| process(node).node.of(KernelId(0)).tally().carried_packets)
        };
        let (before, until, mut longest) = (carried(self), self.world.now() + ms(1_000), ms(0));
        while self.world.now() < until {
            let began = self.world.now();
            assert_eq!(self.trade(1), SETTLED);
            longest = longest.max(self.world.now() - began);
        }
        let after = carried(self);
        (longest, [0, 1].map(|kernel| after[kernel] - before[kernel]))
    }

    fn leaders(&self) -> [u64; 2] {
        [0, 1].map(|kernel| self.world.leader(KernelId(kernel)).map_or(0, |node| node.0))
    }

    fn prefer(&mut self, kernel: u32, group: [u64; 3]) {
        self.world.place(KernelId(kernel), group.map(NodeId).to_vec());
        self.world.shape.node_ids().for_each(|node| self.world.inform(node));
        self.wait(ms(4_000));
        assert_eq!(self.leaders()[kernel as usize], group[0]);
    }

    /// Every node settles a trade and reads both firms, with one attempt each.
    #[track_caller]
    fn serves_everywhere(&mut self, when: &str) {
        for door in self.world.shape.node_ids() {
            assert_eq!(self.trade(door.0), SETTLED, "at node {door}, {when}");
            for firm in ["firm/a", "firm/c"] {
                let cash =
                    self.read(Node(door), &call(firm, "balance", json!(null)), "cash", false);
                assert!(cash.ends_with('0'), "{cash}, {when}");
            }
        }
    }

    /// The longest that a trade takes, of those that a door gets in 20 s while links are down for 300 ms in every 600.
    fn longest_trade_while_flapping(&mut self, door: u64, links: &Links, breaks: bool) -> Duration {
        let (mut open, mut longest) = (BTreeMap::new(), Duration::ZERO);
        for step in 0..400 {
            match step % 12 {
                0 => self.world.cut(links),
                6 => self.world.mend(links),
                _ => {}
            }
            for &(from, to) in links.iter().filter(|_| breaks && step % 12 == 6) {
                self.world.post(from, Event::PeerLost(to));
            }
            let mut attempts = vec![(step, self.world.now())];
            let until = self.world.now() + ms(50);
            loop {
                for (key, began) in attempts.drain(..) {
                    let Call { actor, method, argument } = settle();
                    let kernel = self.world.home(&actor);
                    let (text, argument) = (Key::Text(format!("flap{key}")), encode(&argument));
                    let request = Request::new("", &text, actor.address(), &method, &argument);
                    let operation = Operation::Call(request, Until::Finished);
                    let ticket = self.world.ask(NodeId(door), kernel, operation, PATIENCE);
                    open.insert(ticket.unwrap(), (key, began));
                }
                let Some((ticket, reply)) = self.world.advance(until) else { break };
                let (key, began) = open.remove(&ticket).unwrap();
                longest = longest.max(self.world.now() - began);
                attempts
                    .extend((!matches!(reply, Some(Reply::Finished(_)))).then_some((key, began)));
            }
        }
        open.values().map(|(_, began)| self.world.now() - *began).fold(longest, Ord::max)
    }
}

fn tidewater() -> App {
    App::new(crank_forge::app("tidewater"), Optimize::None).abridged()
}

fn settle() -> Call {
    call("contract/t", "settle", json!({"qty": 1, "price": 10}))
}

fn one_way(from: &[u64], to: &[u64]) -> Links {
    from.iter().flat_map(|&from| to.iter().map(move |&to| (NodeId(from), NodeId(to)))).collect()
}

fn between(these: &[u64], those: &[u64]) -> Links {
    &one_way(these, those) | &one_way(those, these)
}

/// Nodes 1 to 3 hold kernel 0, and nodes 4 to 6 kernel 1.
#[test]
fn a_leader_that_only_its_followers_can_reach_serves_every_node() {
    let app = tidewater();
    let cuts = [
        between(&[1], &[4, 5, 6]),
        between(&[4], &[1, 2, 3]),
        one_way(&[1], &[4, 5, 6]),
        one_way(&[4, 5, 6], &[1]),
        &between(&[1], &[4, 5, 6]) | &between(&[4], &[1, 2, 3]),
        between(&[1], &[2, 4, 5, 6]),
        one_way(&[2], &[1]),
    ];
    for cut in cuts {
        let mut stage = Stage::trading(&app, 6, 1);
        stage.world.cut(&cut);
        stage.serves_everywhere(&format!("just after the cut of {cut:?}"));
        stage.wait(ms(10_000));
        stage.serves_everywhere(&format!("long after the cut of {cut:?}"));
        assert_eq!(stage.leaders(), [1, 4]);
        stage.world.audit();
    }
}

#[test]
fn leaders_that_have_never_met_trade_across_their_cut_link() {
    let app = tidewater();
    for shards in [1, 2] {
        for cut in [between(&[1], &[2]), one_way(&[1], &[2]), one_way(&[2], &[1])] {
            let mut stage = Stage::trading(&app, 3, shards);
            stage.prefer(1, [3, 2, 1]);
            stage.world.cut(&cut);
            stage.prefer(1, [2, 3, 1]);
            assert_eq!(stage.trade(3), SETTLED, "{cut:?}");
            stage.serves_everywhere(&format!("with {cut:?} cut"));
            assert_eq!(stage.leaders(), [1, 2]);
            stage.world.audit();
        }
    }
}

#[test]
fn another_relay_takes_over_from_one_that_is_cut_off_and_the_direct_way_from_both() {
    let mut stage = Stage::trading(&tidewater(), 6, 1);
    let direct = between(&[1], &[4, 5, 6]);
    stage.world.cut(&direct);
    for relay in [2, 3, 2] {
        let cut = between(&[relay], &[4, 5, 6]);
        stage.world.cut(&cut);
        assert_eq!(stage.trade(5), SETTLED);
        stage.world.mend(&cut);
    }
    stage.world.mend(&direct);
    let until = stage.world.now() + ms(2_000);
    while stage.world.now() < until {
        assert_eq!(stage.trade(5), SETTLED);
    }
    stage.world.cut(&between(&[2, 3], &[4, 5, 6]));
    let began = stage.world.now();
    assert_eq!(stage.trade(5), SETTLED);
    assert!(stage.world.now() - began < ms(100), "the trade has waited for a relay");
}

/// Nodes 3 and 6 are the carriers of the leaders 1 and 4.
#[test]
fn streams_go_through_followers_of_busy_leaders_and_outlast_them() {
    let app = tidewater();
    let faults: [(fn(&mut Stage), _); 4] = [
        (|stage| stage.world.stop(NodeId(3), Death::Killed), 100),
        (|stage| stage.world.pause(NodeId(6), false), 500),
        (|stage| stage.world.cut(&between(&[3], &[6])), 500),
        (|stage| stage.world.cut(&one_way(&[6], &[3])), 500),
    ];
    for (number, (fault, longest_ms)) in faults.into_iter().enumerate() {
        let mut shape = Shape::new(6, 2, 3);
        shape.limits.direct_packets = 0;
        let mut stage = Stage::trading_in(&app, shape);
        stage.trade_for_a_second();
        assert!(stage.trade_for_a_second().1.iter().all(|&carried| carried > 10));
        fault(&mut stage);
        let (longest, _) = stage.trade_for_a_second();
        assert!(longest < ms(longest_ms), "fault {number}: {longest:?}");
        assert!(stage.trade_for_a_second().0 < ms(100), "fault {number}");
        stage.world.audit();
    }
}

/// One trade after another is then too much for a leader, and little enough for one carrier.
fn with_lone_carriers(app: &App) -> Stage {
    let mut shape = Shape::new(6, 2, 3);
    shape.limits.direct_packets = 50;
    let mut stage = Stage::trading_in(app, shape);
    stage.trade_for_a_second();
    stage
}

#[test]
fn trades_wait_for_no_ride_while_one_carrier_can_manage() {
    let (app, mut shape) = (tidewater(), Shape::new(6, 2, 3));
    shape.limits.direct_packets = 0;
    let mut with_all = Stage::trading_in(&app, shape);
    with_all.trade_for_a_second();
    let [lone, all] = [with_lone_carriers(&app), with_all].map(|mut it| it.trade_for_a_second().1);
    assert!(lone[0] > all[0] * 5 / 4, "{lone:?} packets in a second, against {all:?}");
}

/// Which of two followers carries is left to chance, so each fails in turn.
#[test]
fn streams_outlast_a_lone_carrier() {
    let app = tidewater();
    for (follower, is_killed) in [(2, true), (3, true), (5, false), (6, false)] {
        let mut stage = with_lone_carriers(&app);
        match is_killed {
            true => stage.world.stop(NodeId(follower), Death::Killed),
            false => stage.world.pause(NodeId(follower), false),
        }
        let (longest, _) = stage.trade_for_a_second();
        assert!(longest < ms(if is_killed { 100 } else { 500 }), "{follower}: {longest:?}");
        let (longest, carried) = stage.trade_for_a_second();
        assert!(longest < ms(100) && carried.iter().all(|&it| it > 10), "{follower}: {carried:?}");
        stage.world.audit();
    }
}

#[test]
fn a_leader_with_few_packets_sends_its_streams_itself() {
    let shape = Shape { is_contended: true, ..Shape::new(6, 2, 3) };
    let mut stage = Stage::trading_in(&tidewater(), shape);
    assert_eq!([(); 2].map(|()| stage.trade_for_a_second().1), [[0, 0]; 2]);
}

#[test]
fn trades_go_on_while_the_links_of_a_leader_flap() {
    let app = tidewater();
    for (nodes, door) in [(3, 3), (6, 5)] {
        for (is_all, breaks) in [(true, false), (true, true), (false, false), (false, true)] {
            for leader in 0..2 {
                let mut stage = Stage::trading(&app, nodes, 1);
                let leaders = stage.leaders();
                let flapping = match is_all {
                    true => links(&stage.world, NodeId(leaders[leader])),
                    false => between(&[leaders[leader]], &[leaders[1 - leader], door]),
                };
                let longest = stage.longest_trade_while_flapping(door, &flapping, breaks);
                assert!(longest < ms(2_000), "{longest:?} with {flapping:?}, breaks: {breaks}");
                stage.world.audit();
            }
        }
    }
}

#[test]
fn a_follower_that_its_leader_cannot_count_on_says_so_and_still_answers_old_reads() {
    let app = tidewater();
    for cut in [between(&[1], &[2]), one_way(&[1], &[2]), one_way(&[2], &[1])] {
        let mut stage = Stage::trading(&app, 6, 1);
        stage.world.cut(&cut);
        stage.wait(ms(3_000));
        let status = stage.world.status(NodeId(2), KernelId(0)).unwrap();
        assert_eq!(status.state, ReplicaState::CatchingUp, "{cut:?}");
        assert!(status.answers && status.reason.unwrap().contains("link"));
        stage.world.mend(&cut);
        stage.wait(ms(1_000));
        assert!(stage.world.agrees());
    }
}

#[test]
fn a_stream_that_is_stuck_is_reported_with_its_cause_until_it_moves() {
    let cut = between(&[1, 2, 3], &[4, 5, 6]);
    for cause in ["no leader", "takes no input"] {
        let mut stage = Stage::trading(&tidewater(), 6, 1);
        let is_cut = cause == "no leader";
        let disks_are_full = |stage: &mut Stage, are_full| {
            (4..=6).for_each(|node| stage.world.post(NodeId(node), Event::DiskFull(are_full)));
        };
        disks_are_full(&mut stage, !is_cut);
        stage.world.cut(&cut.iter().copied().filter(|_| is_cut).collect());
        let stuck =
            |stage: &Stage| stage.world.status(NodeId(1), KernelId(0)).unwrap().stuck_streams;
        assert_eq!(stuck(&stage), []);
        assert!(stage.trade(1).ends_with("saved"));
        let [stream] = &stuck(&stage)[..] else { panic!("{:?}", stuck(&stage)) };
        assert!(stream.to == KernelId(1) && stream.reason.contains(cause), "{stream:?}");
        disks_are_full(&mut stage, false);
        stage.world.mend(&cut);
        stage.wait(ms(3_000));
        assert_eq!(stuck(&stage), []);
    }
}
