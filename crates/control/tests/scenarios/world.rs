//! A toy cluster, whose kernels take a few seconds to do as the map says.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_control::{
    Charter, Fact, Map, Order, Policy, Profile, Sighting, StandbyGroup, Standing, Steward, Survey,
    Zone,
};
use crank_kernel::{KernelId, Settings, Standbys};
use crank_node::{Instant, Members, NodeId, ReplicaState};

pub const GRACE_S: u32 = 20;

pub struct World {
    pub map: Map,
    pub steward: Steward,
    second: u64,
    zones: u64,
    pub down: BTreeSet<NodeId>,
    /// Nodes that never finish fetching a replica: those that say that their disks are full, and the rest.
    pub full: BTreeSet<NodeId>,
    pub hung: BTreeSet<NodeId>,
    /// For how many seconds a copy gets further before it is done, if it is long, and how far each has come.
    pub copy_s: u64,
    copied: BTreeMap<(KernelId, NodeId), u64>,
    /// Whether copies keep their progress to themselves.
    pub is_silent: bool,
    /// Kernels whose members lack some history, and the replicas that former members therefore keep.
    pub gaps: BTreeSet<KernelId>,
    pub leftovers: BTreeSet<(NodeId, KernelId)>,
    pub halted: BTreeSet<(NodeId, KernelId)>,
    /// Each kernel's real members, and the epoch that they are of.
    pub voters: BTreeMap<KernelId, (u64, Vec<NodeId>)>,
    random: fastrand::Rng,
    /// Replicas that were given to a node, and repairs that were ordered.
    pub moves: usize,
    pub repairs: usize,
}

pub fn profile(number: u64, zones: u64) -> Profile {
    let (peer, zone) = (format!("host-{number}:7501"), format!("zone-{}", number % zones));
    Profile {
        url: format!("http://{peer}"),
        peer,
        zone: zone.into(),
        release: "1".to_owned(),
        rules: 1,
    }
}

impl World {
    pub fn found(seed: u64, (nodes, zones): (u64, u64), kernels: u32, replicas: usize) -> Self {
        let founders = (1..=nodes).map(|it| profile(it, zones)).collect();
        Self::found_by(seed, (founders, zones), kernels, replicas)
    }

    pub fn found_by(
        seed: u64,
        (founders, zones): (Vec<Profile>, u64),
        kernels: u32,
        replicas: usize,
    ) -> Self {
        let charter = Charter { name: "toy".to_owned(), id: seed, kernel: Settings::new(kernels) };
        let map = Map::found(charter, founders, replicas);
        let voters = map.groups().map(|(id, group)| (id, (0, group.wanted.clone()))).collect();
        let (steward, second, down, full, hung, halted, moves, repairs) = Default::default();
        let random = fastrand::Rng::with_seed(seed);
        let mut world = Self {
            map,
            steward,
            second,
            zones,
            down,
            full,
            hung,
            copy_s: 0,
            copied: BTreeMap::new(),
            is_silent: false,
            gaps: BTreeSet::new(),
            leftovers: BTreeSet::new(),
            halted,
            voters,
            random,
            moves,
            repairs,
        };
        world.order(Order::Set(Policy { heal_after_s: GRACE_S, ..*world.map.policy() }));
        world.check_even();
        world.rest();
        assert_eq!(world.moves, 0, "a new cluster is even already");
        world
    }

    pub fn amend(&mut self, facts: Vec<Fact>) {
        self.map.apply(self.map.propose(facts));
    }

    pub fn order(&mut self, order: Order) {
        self.amend(order.facts(&self.map).unwrap());
        assert_eq!(order.facts(&self.map), Ok(Vec::new()), "{order:?} can be given again");
    }

    pub fn grow(&mut self, numbers: impl Iterator<Item = u64>) {
        numbers.for_each(|it| self.amend(self.map.admit(&profile(it, self.zones)).unwrap()));
    }

    fn has_majority(&self, members: &[NodeId]) -> bool {
        members.iter().filter(|node| !self.down.contains(node)).count() * 2 > members.len()
    }

    /// What the nodes say, once the kernels have had a chance to change their members.
    pub fn survey(&mut self) -> Survey {
        let up = self.map.nodes().map(|(node, _)| node).filter(|node| !self.down.contains(node));
        let mut survey = Survey {
            nodes: up.map(|node| (node, BTreeMap::new())).collect(),
            short_of_room: self.full.clone(),
            ..Survey::default()
        };
        for (kernel, group) in self.map.groups() {
            self.copied.retain(|&(of, node), _| of != kernel || group.joining.contains(&node));
            for &node in &group.joining {
                *self.copied.entry((kernel, node)).or_default() +=
                    u64::from(!self.hung.contains(&node));
            }
            let is_led = self.has_majority(&self.voters[&kernel].1);
            let can_change = is_led
                && self.has_majority(&group.wanted)
                && group.joining.iter().all(|node| {
                    ![&self.down, &self.full, &self.hung].iter().any(|it| it.contains(node))
                        && self.copied[&(kernel, *node)] >= self.copy_s
                });
            if can_change && self.random.usize(..3) == 0 {
                self.voters.insert(kernel, (self.map.epoch(kernel), group.wanted.clone()));
            }
            let (epoch, voters) = &self.voters[&kernel];
            let leader =
                voters.iter().find(|node| is_led && survey.nodes.contains_key(node)).copied();
            let StandbyGroup { nodes, joining, max_lag_ms, .. } = self.map.standbys(kernel);
            let follows = |node| {
                let has_copied = self.second.is_multiple_of(3) && !self.hung.contains(&node);
                nodes.contains(&node) && (!joining.contains(&node) || has_copied)
            };
            let standbys = Standbys { nodes: nodes.clone(), max_lag_ms };
            let members =
                Members { standbys, epoch: self.map.epoch(kernel), ..Members::founders(voters) };
            let following = nodes.iter().filter(|&&it| follows(it) && !self.down.contains(&it));
            let is_waiting = max_lag_ms.is_some() && following.count() < members.standbys_needed();
            survey.members.extend(leader.map(|_| (kernel, members)));
            let left = self.leftovers.iter().filter(|it| it.1 == kernel).map(|it| it.0);
            for node in group.holders().chain(left).chain(nodes.clone()) {
                let state = match (voters.contains(&node) || follows(node)) && is_led {
                    true if self.halted.contains(&(node, kernel)) => ReplicaState::Halted,
                    true => ReplicaState::Serving,
                    false => ReplicaState::CatchingUp,
                };
                let progress = self.copied.get(&(kernel, node)).filter(|_| !self.is_silent);
                let sighting = Sighting {
                    // No replica says that it serves while its kernel waits for its standbys.
                    state: if is_waiting && state == ReplicaState::Serving {
                        ReplicaState::CatchingUp
                    } else {
                        state
                    },
                    votes: state == ReplicaState::Serving,
                    leads: leader == Some(node),
                    settled: Some(*epoch),
                    has_history: state == ReplicaState::Serving && !self.gaps.contains(&kernel),
                    progress: progress.copied().unwrap_or(0),
                };
                survey
                    .nodes
                    .entry(node)
                    .and_modify(|replicas| _ = replicas.insert(kernel, sighting));
            }
        }
        survey
    }

    /// Whether the node was expelled.
    pub fn expel(&mut self, node: u64, survey: &Survey) -> bool {
        self.map.expel(NodeId(node), survey).map(|facts| self.amend(facts)).is_ok()
    }

    /// One second. Whether the steward changed anything.
    pub fn step(&mut self) -> bool {
        self.second += 1;
        let (survey, now) = (self.survey(), Instant(Duration::from_secs(self.second)));
        let decisions = self.steward.decide(&self.map, &survey, now);
        self.repairs += decisions.repairs.len();
        self.halted.retain(|replica| !decisions.repairs.contains(replica));
        decisions.facts.iter().for_each(|fact| self.check(fact));
        let changed = !decisions.facts.is_empty();
        self.amend(decisions.facts);
        changed
    }

    /// What must hold of every decision.
    fn check(&mut self, fact: &Fact) {
        if let Fact::Node(node, member) = fact {
            let standings = (self.map.node(*node).unwrap().standing, member.standing);
            assert_eq!(standings, (Standing::Removing, Standing::Removed));
            return assert!(
                self.voters.values().all(|(_, voters)| !voters.contains(node)),
                "{fact}"
            );
        }
        if matches!(fact, Fact::Note(name, _) if name.starts_with("standbys/")) {
            return;
        }
        let Fact::Group(kernel, group) = fact else { panic!("the steward decided {fact}") };
        let holders: BTreeSet<_> = group.holders().collect();
        assert_eq!(holders.len(), group.holders().count(), "{fact}");
        assert!(self.voters[kernel].1.iter().all(|voter| holders.contains(voter)), "{fact}");
        let before = self.map.group(*kernel).unwrap();
        for node in group.wanted.iter().filter(|node| !before.wanted.contains(node)) {
            let standing = self.map.node(*node).unwrap().standing;
            assert!(standing == Standing::Active && !self.down.contains(node), "{fact}");
            assert!(before.has_run, "{fact}");
            self.moves += 1;
        }
    }

    /// Until nothing has changed for longer than the grace. Returns the seconds to the last change,
    /// and the most moves that were under way at once.
    pub fn rest(&mut self) -> (u64, usize) {
        let (start, mut last, mut most) = (self.second, self.second, 0);
        while self.second < last + u64::from(GRACE_S) * 2 {
            last = if self.step() { self.second } else { last };
            most = most.max(self.map.groups().filter(|(_, group)| group.is_moving()).count());
            assert!(self.second < start + 5000, "it never comes to rest");
        }
        (last - start, most)
    }

    fn zone(&self, node: NodeId) -> &Zone {
        &self.map.node(node).unwrap().profile.zone
    }

    /// Replicas are only on good nodes, in as many zones as can be, and even within each zone.
    pub fn check_even(&self) {
        let good = self.map.nodes().filter(|(_, member)| member.standing == Standing::Active);
        let good = good.map(|(node, _)| node).filter(|node| !self.down.contains(node));
        let mut loads: BTreeMap<_, _> = good.map(|node| (node, 0)).collect();
        for (kernel, group) in self.map.groups() {
            assert!(!group.is_moving() && group.wanted.len() == group.size, "{kernel} {group}");
            for node in &group.wanted {
                let load = loads.get_mut(node).unwrap_or_else(|| panic!("{kernel} {group}"));
                *load += usize::from(kernel != self.map.control());
            }
        }
        for (kernel, group) in self.map.groups() {
            let site = |node| &self.zone(node).site;
            let in_zone =
                |node| group.wanted.iter().filter(|&&it| self.zone(it) == self.zone(node)).count();
            let most = |near| {
                let there = group.wanted.iter().filter(|&&it| site(it) == site(near));
                there.map(|&node| in_zone(node)).max().unwrap_or(0)
            };
            let is_better =
                |node: &&NodeId| !group.holds(**node) && in_zone(**node) + 1 < most(**node);
            assert_eq!(loads.keys().find(is_better), None, "{kernel} {group}");
        }
        for zone in loads.keys().map(|&node| self.zone(node)).collect::<BTreeSet<_>>() {
            let there = loads.iter().filter(|(node, _)| self.zone(**node) == zone);
            assert!(spread(there.map(|(_, load)| *load)) <= 1, "{zone:?} in {loads:?}");
        }
    }

    pub fn spread_of_leads(&self) -> usize {
        let led_by = |node| {
            let groups = self.map.groups().filter(|(kernel, _)| *kernel != self.map.control());
            groups.filter(|(_, group)| group.wanted[0] == node).count()
        };
        let nodes = self.map.nodes().filter(|(node, _)| !self.down.contains(node));
        spread(nodes.map(|(node, _)| led_by(node)))
    }
}

fn spread(counts: impl Iterator<Item = usize>) -> usize {
    let counts: BTreeSet<_> = counts.collect();
    counts.last().unwrap() - counts.first().unwrap()
}
