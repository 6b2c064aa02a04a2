//! Three sites, with two, two and one of a kernel's replicas, at round trips from 1 to 100 ms.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::{Event, NodeId, ReplicaState};
use serde_json::{Value, json};

use super::{Node, Stage, call, world};
use crate::shape::ms;
use crate::{App, Death, Optimize, Shape};

const KERNEL: KernelId = KernelId(0);

impl Stage {
    /// Nodes 1 and 4 are in the leader's site, 2 and 5 in the next, and 3 in the last. Nodes 6 to 9 have no replica.
    fn in_sites(app: &App, round_trip_ms: u64, seed: u64) -> Self {
        let world = world(app, Shape::new(1, 1, 1));
        let mut stage = Self { app: app.clone(), world, backups: BTreeMap::new(), keys: 0 };
        stage.found_with_seed(Shape::new(9, 1, 5).in_sites(3, ms(round_trip_ms)), seed);
        stage.wait(ms(4_000));
        assert_eq!(stage.open_firm(NodeId(1), "a"), "firm/a open: done");
        stage
    }

    fn open_firm(&mut self, door: NodeId, name: &str) -> String {
        self.call(Node(door), call(&format!("firm/{name}"), "open", json!({"cash": 100})), None)
    }

    /// Nobody is told, until the connections' watchdogs report the silence.
    fn lose_site(&mut self, site: u64, loses_power: bool) -> BTreeSet<NodeId> {
        let lost = self.world.shape.site(site);
        let others = Vec::from_iter(self.world.shape.node_ids().filter(|it| !lost.contains(it)));
        let pairs = || others.iter().flat_map(|&other| lost.iter().map(move |&node| (other, node)));
        self.world.cut(&pairs().flat_map(|(one, other)| [(one, other), (other, one)]).collect());
        lost.iter().filter(|_| loses_power).for_each(|&it| self.world.stop(it, Death::PowerLoss));
        self.wait(self.world.shape.timing.longest_silence());
        pairs().for_each(|(other, node)| self.world.post(other, Event::PeerLost(node)));
        lost
    }

    #[track_caller]
    fn assert_has_firm(&mut self, door: NodeId, name: &str) {
        let view = call(&format!("firm/{name}"), "balance", Value::Null);
        let cash = self.read(Node(door), &view, "cash", false);
        assert!(cash.ends_with(": 100"), "{cash}\n{}", self.status());
    }

    fn term_at(&self, node: NodeId) -> u64 {
        self.world.status(node, KERNEL).unwrap().term
    }
}

fn tidewater() -> App {
    App::new(crank_forge::app("tidewater"), Optimize::None).abridged()
}

#[test]
fn every_replica_learns_the_round_trip() {
    let app = tidewater();
    for round_trip_ms in [1, 30, 100] {
        let stage = Stage::in_sites(&app, round_trip_ms, 0);
        for node in (1..=5).map(NodeId) {
            let known = u64::from(stage.world.status(node, KERNEL).unwrap().round_trip_ms);
            assert!((round_trip_ms..round_trip_ms + 6).contains(&known), "{known} at {node}");
        }
    }
}

#[test]
fn any_site_may_be_lost_and_it_takes_one_election_at_most() {
    let app = tidewater();
    for (round_trip_ms, seed) in
        [1, 30, 70, 100].into_iter().flat_map(|it| (0..6).map(move |seed| (it, seed)))
    {
        let (mut stage, site) = (Stage::in_sites(&app, round_trip_ms, seed), seed % 3);
        let door = NodeId((site + 1) % 3 + 1);
        let (term, began) = (stage.term_at(door), stage.world.now());
        stage.lose_site(site, seed >= 3);
        assert_eq!(stage.open_firm(door, "b"), "firm/b open: done");
        let (elections, took) = (stage.term_at(door) - term, stage.world.now() - began);
        let is_quick = elections == u64::from(site == 0) && took < ms(1_500);
        assert!(is_quick, "at {round_trip_ms} ms, seed {seed}: {elections} elections in {took:?}");
        stage.assert_has_firm(door, "a");
        stage.world.audit();
    }
}

/// A restart before a demotion leaves too few witnesses. `crank sites lost` gives up the site's disks, and then places replicas.
#[test]
fn a_restart_at_any_moment_after_a_site_is_lost_ends_in_full_strength_once_it_is_declared_lost() {
    let (app, mut have_waited) = (tidewater(), BTreeSet::new());
    for (step, victim) in (0..10).flat_map(|step| [2, 3].map(|it| (step, NodeId(it)))) {
        let mut stage = Stage::in_sites(&app, 30, step);
        let lost = stage.lose_site(0, true);
        stage.wait(ms(450) * step as u32);
        stage.world.stop(victim, Death::PowerLoss);
        stage.world.start(victim);
        stage.wait(Duration::from_secs(10));
        have_waited.insert(stage.world.leader(KERNEL).is_none());

        let members = [2, 5, 3, 6, 9].map(NodeId);
        stage.world.place(KERNEL, members.to_vec());
        for node in members {
            lost.iter().for_each(|&it| stage.world.post(node, Event::DiskLost(it)));
            stage.world.inform(node);
        }
        stage.wait(Duration::from_secs(20));
        assert!(stage.world.is_placed(KERNEL), "step {step}, node {victim}:\n{}", stage.status());
        stage.assert_has_firm(NodeId(9), "a");
        stage.world.audit();
    }
    assert_eq!(have_waited.len(), 2, "some restarts come before the demotion, and some after it");
}

/// Its word trails by a hundred batches, since the leader's own site has a majority.
#[test]
fn a_busy_kernel_moves_its_replicas_and_its_lead_to_a_distant_site() {
    let mut stage = Stage::in_sites(&tidewater(), 100, 0);
    for members in [[1, 4, 7], [2, 5, 8]] {
        stage.world.place(KERNEL, members.map(NodeId).to_vec());
        stage.world.shape.node_ids().for_each(|node| stage.world.inform(node));
        let (until, first) = (stage.world.now() + Duration::from_secs(8), NodeId(members[0]));
        while !(stage.world.is_placed(KERNEL) && stage.world.leader(KERNEL) == Some(first)) {
            assert!(stage.world.now() < until, "{}", stage.status());
            stage.trade_for(ms(200));
        }
    }
    let distant = stage.world.status(NodeId(5), KERNEL).unwrap();
    assert_eq!(distant.state, ReplicaState::Serving);
}

impl Stage {
    /// Has node 1 open a firm every millisecond, without waiting for the answers.
    fn trade_for(&mut self, span: Duration) {
        let until = self.world.now() + span;
        while self.world.now() < until {
            let opening = call(&format!("firm/{}", self.keys), "open", json!({"cash": 1}));
            let operation = self.operation(opening, None);
            self.world.ask(NodeId(1), KERNEL, operation, super::PATIENCE);
            let next = self.world.now() + ms(1);
            while self.world.advance(next).is_some() {}
        }
    }
}

const VOTERS: [NodeId; 3] = [NodeId(1), NodeId(3), NodeId(5)];
const STANDBYS: [NodeId; 3] = [NodeId(2), NodeId(4), NodeId(6)];

impl Stage {
    fn with_standbys(app: &App, max_lag_ms: Option<u32>, seed: u64) -> Self {
        Self::with_standbys_among(6, app, max_lag_ms, seed)
    }

    fn with_standbys_among(nodes: u64, app: &App, max_lag_ms: Option<u32>, seed: u64) -> Self {
        let world = world(app, Shape::new(1, 1, 1));
        let mut stage = Self { app: app.clone(), world, backups: BTreeMap::new(), keys: 0 };
        stage.found_with_seed(Shape::new(nodes, 1, 3).in_sites(2, ms(70)), seed);
        stage.seat(VOTERS, STANDBYS, max_lag_ms);
        stage.wait(ms(6_000));
        assert!(stage.world.is_placed(KERNEL), "{}", stage.status());
        stage
    }

    fn seat(&mut self, voters: [NodeId; 3], standbys: [NodeId; 3], max_lag_ms: Option<u32>) {
        let standbys = crank_kernel::Standbys { nodes: standbys.to_vec(), max_lag_ms };
        self.world.place_with_standbys(KERNEL, voters.to_vec(), standbys);
        self.world.shape.node_ids().for_each(|node| self.world.inform(node));
    }

    fn released(&self) -> u64 {
        let statuses = self.world.shape.node_ids().filter_map(|it| self.world.status(it, KERNEL));
        statuses.map(|status| status.batch.0).max().unwrap()
    }

    /// The last batch that two of these nodes have synced.
    fn saved_in(&mut self, site: [NodeId; 3]) -> u64 {
        let last = |node| {
            self.world.stop(node, Death::PowerLoss);
            self.world.copy_disk(node).logs[&KERNEL].entries.last().unwrap().position.index.0
        };
        let mut lasts = site.map(last);
        lasts.sort_unstable();
        lasts[1]
    }
}

#[test]
fn at_a_bound_of_zero_both_sites_have_all_that_is_released_at_every_moment_of_a_switch() {
    let app = tidewater();
    for step in 0..24 {
        let mut stage = Stage::with_standbys(&app, Some(0), step);
        stage.trade_for(ms(200));
        stage.seat(STANDBYS, VOTERS, Some(0));
        stage.trade_for(ms(35) * step as u32);
        let released = stage.released();
        let saved = [VOTERS, STANDBYS].map(|site| stage.saved_in(site));
        assert!(saved.iter().all(|&it| it >= released), "at step {step}: {released}, {saved:?}");
    }
}

#[test]
fn a_switch_under_load_ends_with_the_other_site_leading() {
    let mut stage = Stage::with_standbys(&tidewater(), Some(500), 0);
    assert_eq!(stage.open_firm(NodeId(2), "a"), "firm/a open: done");
    stage.trade_for(ms(2_000));
    stage.seat(STANDBYS, VOTERS, Some(500));
    stage.trade_for(ms(2_000));
    assert!(stage.world.is_placed(KERNEL), "{}", stage.status());
    assert_eq!(stage.world.leader(KERNEL), Some(STANDBYS[0]));
    while stage.world.advance(stage.world.now() + ms(1_000)).is_some() {}
    stage.assert_has_firm(NodeId(1), "a");
    stage.world.audit();
}

#[test]
fn without_its_standbys_a_kernel_serves_for_as_long_as_the_bound_and_again_once_they_are_given_up()
{
    let app = tidewater();
    for (max_lag_ms, expected) in [(Some(0), 0), (Some(1_000), 2), (None, 5)] {
        let mut stage = Stage::with_standbys(&app, max_lag_ms, 0);
        stage.lose_site(1, false);
        let open = |number: u8| {
            stage.wait(ms(600));
            stage.open_firm(NodeId(1), &number.to_string()).ends_with("done")
        };
        assert_eq!((0..5).map(open).filter(|&is_done| is_done).count(), expected);
        assert_eq!(stage.status().contains("standbys are too far behind"), max_lag_ms.is_some());

        stage.world.place(KERNEL, VOTERS.to_vec());
        stage.world.inform(NodeId(1));
        stage.wait(ms(500));
        assert_eq!(stage.open_firm(NodeId(1), "a"), "firm/a open: done");
    }
}

#[test]
fn a_switch_ends_though_a_standby_dies_at_any_moment_of_it() {
    let app = tidewater();
    for step in 0..6 {
        let mut stage = Stage::with_standbys(&app, Some(0), step);
        stage.world.stop(STANDBYS[step as usize % 3], Death::PowerLoss);
        stage.wait(ms(400) * step as u32);
        stage.seat(STANDBYS, VOTERS, Some(0));
        stage.wait(ms(5_000));
        let members = stage.world.judge.members(KERNEL);
        assert!(members.is_settled() && members.seats() == STANDBYS, "{}", stage.status());
        assert_eq!(stage.open_firm(NodeId(1), "a"), "firm/a open: done");
        stage.world.audit();
    }
}

/// See `journal/bugs/switch-cannot-be-taken-back.md`.
#[test]
#[should_panic(expected = "the old site does not serve")]
fn a_switch_can_be_taken_back_though_most_of_the_new_site_dies_as_it_begins() {
    let mut stage = Stage::with_standbys(&tidewater(), None, 0);
    STANDBYS[..2].iter().for_each(|&node| stage.world.stop(node, Death::PowerLoss));
    stage.seat(STANDBYS, VOTERS, None);
    stage.wait(ms(5_000));
    stage.seat(VOTERS, STANDBYS, None);
    stage.wait(ms(30_000));
    assert_eq!(stage.open_firm(NodeId(1), "a"), "firm/a open: done", "the old site does not serve");
}

#[test]
fn a_standby_that_is_still_catching_up_is_not_waited_for() {
    let mut stage = Stage::with_standbys_among(8, &tidewater(), Some(0), 0);
    let (dead, newcomer) = (STANDBYS[0], NodeId(8));
    [dead, newcomer].into_iter().for_each(|node| stage.world.stop(node, Death::PowerLoss));
    let nodes = [&STANDBYS[..], &[newcomer]].concat();
    let standbys = crank_kernel::Standbys { nodes, max_lag_ms: Some(0) };
    stage.world.place_with_standbys(KERNEL, VOTERS.to_vec(), standbys);
    stage.world.inform(VOTERS[0]);
    stage.wait(ms(1_000));
    assert_eq!(stage.open_firm(NodeId(1), "a"), "firm/a open: done");

    stage.world.stop(STANDBYS[1], Death::PowerLoss);
    assert_ne!(stage.open_firm(NodeId(1), "b"), "firm/b open: done", "one copy is too few");
}

/// The sites are so close that round trips do not tell them apart.
#[test]
fn a_leader_that_drains_hands_over_within_its_site() {
    let app = tidewater();
    for seed in 0..8 {
        let mut stage = Stage::in_sites(&app, 1, seed);
        stage.world.place(KERNEL, [1, 4, 2, 5, 3].map(NodeId).to_vec());
        stage.world.shape.node_ids().for_each(|node| stage.world.inform(node));
        stage.wait(ms(2_000));
        stage.world.post(NodeId(1), Event::Drain);
        stage.wait(ms(1_000));
        assert_eq!(stage.world.leader(KERNEL), Some(NodeId(4)), "seed {seed}");
    }
}

#[test]
fn a_leader_that_alone_is_cut_off_from_its_standbys_hands_over() {
    let mut stage = Stage::with_standbys(&tidewater(), Some(0), 0);
    let leader = stage.world.leader(KERNEL).unwrap();
    stage.world.cut(&STANDBYS.into_iter().flat_map(|it| [(leader, it), (it, leader)]).collect());
    stage.open_firm(VOTERS[1], "a");
    stage.wait(ms(5_000));
    assert_eq!(stage.open_firm(VOTERS[1], "b"), "firm/b open: done", "{}", stage.status());
    stage.world.audit();
}
