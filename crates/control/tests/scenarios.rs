//! The steward on a toy cluster, whose kernels take a few seconds to do as the map says.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_control::{
    Charter, Delta, Fact, Map, Order, Policy, Profile, Sighting, Standing, Steward, Survey, Version,
};
use crank_kernel::{Era, KernelId, Settings};
use crank_node::{Instant, NodeId, ReplicaState};

const GRACE_S: u32 = 20;

struct World {
    map: Map,
    steward: Steward,
    second: u64,
    zones: u64,
    down: BTreeSet<NodeId>,
    halted: BTreeSet<(NodeId, KernelId)>,
    /// Each kernel's real members, and the epoch that they are of.
    voters: BTreeMap<KernelId, (u64, Vec<NodeId>)>,
    random: fastrand::Rng,
    /// Replicas that were given to a node, and repairs that were ordered.
    moves: usize,
    repairs: usize,
}

fn profile(number: u64, zones: u64) -> Profile {
    let (peer, zone) = (format!("host-{number}:7501"), format!("zone-{}", number % zones));
    Profile { url: format!("http://{peer}"), peer, zone, release: "1".to_owned(), rules: 1 }
}

impl World {
    fn found(seed: u64, (nodes, zones): (u64, u64), kernels: u32, replicas: usize) -> Self {
        let charter = Charter { name: "toy".to_owned(), id: seed, kernel: Settings::new(kernels) };
        let map = Map::found(charter, (1..=nodes).map(|it| profile(it, zones)).collect(), replicas);
        let voters = map.groups().map(|(id, group)| (id, (0, group.wanted.clone()))).collect();
        let (steward, second, down, halted, moves, repairs) = Default::default();
        let random = fastrand::Rng::with_seed(seed);
        let mut world =
            Self { map, steward, second, zones, down, halted, voters, random, moves, repairs };
        world.order(Order::Set(Policy { heal_after_s: GRACE_S, ..*world.map.policy() }));
        world.check_even();
        world.rest();
        assert_eq!(world.moves, 0, "a new cluster is even already");
        world
    }

    fn amend(&mut self, facts: Vec<Fact>) {
        self.map.apply(self.map.propose(facts));
    }

    fn order(&mut self, order: Order) {
        self.amend(order.facts(&self.map).unwrap());
        assert_eq!(order.facts(&self.map), Ok(Vec::new()), "{order:?} can be given again");
    }

    fn grow(&mut self, numbers: impl Iterator<Item = u64>) {
        numbers.for_each(|it| self.amend(self.map.admit(&profile(it, self.zones)).unwrap()));
    }

    fn has_majority(&self, members: &[NodeId]) -> bool {
        members.iter().filter(|node| !self.down.contains(node)).count() * 2 > members.len()
    }

    /// What the nodes say, once the kernels have had a chance to change their members.
    fn survey(&mut self) -> Survey {
        let up = self.map.nodes().map(|(node, _)| node).filter(|node| !self.down.contains(node));
        let mut survey = Survey(up.map(|node| (node, BTreeMap::new())).collect());
        for (kernel, group) in self.map.groups() {
            let is_led = self.has_majority(&self.voters[&kernel].1);
            let can_change = is_led
                && self.has_majority(&group.wanted)
                && group.joining.iter().all(|node| !self.down.contains(node));
            if can_change && self.random.usize(..3) == 0 {
                self.voters.insert(kernel, (self.map.epoch(kernel), group.wanted.clone()));
            }
            let (epoch, voters) = &self.voters[&kernel];
            let leader = voters.iter().find(|node| is_led && survey.0.contains_key(node)).copied();
            for node in group.holders() {
                let state = match voters.contains(&node) && is_led {
                    true if self.halted.contains(&(node, kernel)) => ReplicaState::Halted,
                    true => ReplicaState::Serving,
                    false => ReplicaState::CatchingUp,
                };
                let sighting =
                    Sighting { state, leads: leader == Some(node), settled: Some(*epoch) };
                survey.0.entry(node).and_modify(|replicas| _ = replicas.insert(kernel, sighting));
            }
        }
        survey
    }

    /// Whether the node was expelled.
    fn expel(&mut self, node: u64, survey: &Survey) -> bool {
        self.map.expel(NodeId(node), survey).map(|facts| self.amend(facts)).is_ok()
    }

    /// One second. Whether the steward changed anything.
    fn step(&mut self) -> bool {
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
    fn rest(&mut self) -> (u64, usize) {
        let (start, mut last, mut most) = (self.second, self.second, 0);
        while self.second < last + u64::from(GRACE_S) * 2 {
            last = if self.step() { self.second } else { last };
            most = most.max(self.map.groups().filter(|(_, group)| group.is_moving()).count());
            assert!(self.second < start + 5000, "it never comes to rest");
        }
        (last - start, most)
    }

    fn zone(&self, node: NodeId) -> &str {
        &self.map.node(node).unwrap().profile.zone
    }

    /// Replicas are only on good nodes, in as many zones as can be, and even within each zone.
    fn check_even(&self) {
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
            let in_zone =
                |node| group.wanted.iter().filter(|&&it| self.zone(it) == self.zone(node)).count();
            let most = group.wanted.iter().map(|&node| in_zone(node)).max().unwrap();
            let is_better = |node: &&NodeId| !group.holds(**node) && in_zone(**node) + 1 < most;
            assert_eq!(loads.keys().find(is_better), None, "{kernel} {group}");
        }
        for zone in loads.keys().map(|&node| self.zone(node)).collect::<BTreeSet<_>>() {
            let there = loads.iter().filter(|(node, _)| self.zone(**node) == zone);
            assert!(spread(there.map(|(_, load)| *load)) <= 1, "{zone} in {loads:?}");
        }
    }

    fn spread_of_leads(&self) -> usize {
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

#[test]
fn growing_moves_only_what_the_newcomers_take_and_shrinking_only_what_they_hold() {
    let mut world = World::found(1, (5, 1), 18, 3);
    world.grow(6..=9);
    let (_, at_once) = world.rest();
    world.check_even();
    assert_eq!((world.moves, at_once, world.spread_of_leads()), (4 * 6, 2, 0));

    (6..=9).for_each(|node| world.order(Order::Drain(NodeId(node))));
    assert!(Order::Remove(NodeId(6)).facts(&world.map).is_err());
    world.rest();
    (6..=9).for_each(|node| world.order(Order::Remove(NodeId(node))));
    world.check_even();
    assert!(world.moves <= 2 * 4 * 6 + 1 && world.spread_of_leads() <= 1, "{}", world.moves);

    world.grow(6..=6);
    assert_eq!(world.map.node_at("host-6:7501"), Some(NodeId(10)));
}

#[test]
fn at_the_size_of_tidewater_each_machine_has_one_replica_and_no_zone_a_majority() {
    let world = World::found(1, (320, 5), 64, 5);
    for (node, _) in world.map.nodes() {
        assert_eq!(world.map.held_by(node).filter(|&it| it != world.map.control()).count(), 1);
    }
}

#[test]
fn a_thousand_machines_heal_after_fifty_are_lost() {
    let mut world = World::found(1, (1000, 3), 1024, 3);
    assert_eq!(world.spread_of_leads(), 1);
    world.down.extend((1..=50).map(|number| NodeId(number * 3)));
    let lost: usize = world.down.iter().map(|&node| world.map.held_by(node).count()).sum();
    let (seconds, at_once) = world.rest();
    println!("{lost} replicas lost; {} moves, {at_once} at once, {seconds} s", world.moves);
    world.check_even();
    assert!(world.moves <= lost + lost / 10 && at_once <= 100 && world.spread_of_leads() <= 2);
}

#[test]
fn nothing_moves_for_a_short_absence_nor_for_a_mass_outage_nor_at_its_end() {
    let mut world = World::found(1, (30, 3), 30, 3);
    world.down.insert(NodeId(7));
    (0..GRACE_S).for_each(|_| _ = world.step());
    world.down.clear();
    world.rest();

    world.down.extend((1..=10).map(|number| NodeId(number * 3)));
    world.rest();
    while world.down.pop_first().is_some() {
        world.step();
    }
    world.rest();
    assert_eq!(world.moves, 0);
}

#[test]
fn a_kernel_without_a_majority_is_left_alone_and_holds_up_no_other() {
    let mut world = World::found(1, (12, 1), 10, 3);
    let stuck = world.map.group(KernelId(0)).unwrap().clone();
    world.down.extend([NodeId(1), NodeId(2), NodeId(12)]);
    world.rest();
    assert_eq!(world.map.group(KernelId(0)), Some(&stuck));
    assert_eq!(world.map.held_by(NodeId(12)).count(), 0);
}

#[test]
fn no_series_of_expulsions_takes_a_majority_not_even_the_control_kernel_s() {
    // Kernel 0 is on nodes 1 to 3, and the control kernel on 4 to 8.
    let mut world = World::found(1, (8, 1), 1, 3);
    let all_well = world.survey();
    // These are given at once, so each goes by the same survey.
    let expelled = [1, 1, 2, 4, 5, 6].map(|node| world.expel(node, &all_well));
    assert_eq!(expelled, [true, true, false, true, true, false]);
    world.rest();
    world.check_even();

    let [first, second, _] = world.voters[&KernelId(0)].1[..] else { panic!("it has three") };
    world.down.insert(first);
    let survey = world.survey();
    assert!(!world.expel(second.0, &survey) && world.expel(first.0, &survey));
}

#[test]
fn a_kernel_that_is_moving_keeps_its_majority_through_any_expulsions() {
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut world = World::found(seed, (12, 1), 4, 3);
        for _ in 0..40 {
            let (kernel, size) = (KernelId(random.u32(..4)), [1, 3, 5][random.usize(..3)]);
            world.amend(Order::Resize(Some(kernel), size).facts(&world.map).unwrap_or_default());
            let survey = world.survey();
            world.expel(random.u64(1..=12), &survey);
            (0..random.u8(..3)).for_each(|_| _ = world.step());
            for (_, voters) in world.voters.values() {
                let left = world.map.nodes().filter(|(node, _)| voters.contains(node)).count();
                assert!(left * 2 > voters.len(), "seed {seed}: {voters:?}");
            }
        }
    }
}

#[test]
fn what_an_operator_has_placed_stays_until_it_is_unpinned_or_its_node_is_lost() {
    let mut world = World::found(1, (6, 3), 2, 3);
    let (kernel, wanted) = (KernelId(0), |world: &World| world.voters[&KernelId(0)].1.clone());
    // Nodes 2 and 5 share a zone.
    world.order(Order::Move(kernel, NodeId(1), NodeId(5)));
    world.order(Order::Lead(kernel, NodeId(3)));
    world.rest();
    assert_eq!(wanted(&world), [3, 5, 2].map(NodeId));
    world.down.insert(NodeId(3));
    world.rest();
    assert!(!wanted(&world).contains(&NodeId(3)));
    world.down.clear();
    world.order(Order::Unpin(kernel));
    world.rest();
    world.check_even();
}

#[test]
fn a_halted_replica_is_repaired_only_if_so_configured_and_not_again_and_again() {
    let mut world = World::found(1, (3, 1), 1, 3);
    world.halted.insert((NodeId(2), KernelId(0)));
    world.rest();
    assert_eq!(world.repairs, 0);
    world.order(Order::Set(Policy { repair_halted: true, ..*world.map.policy() }));
    world.rest();
    world.halted.insert((NodeId(2), KernelId(0)));
    world.rest();
    assert_eq!((world.repairs, world.halted.len()), (1, 1));
}

#[test]
fn new_rules_wait_for_the_last_node_and_then_shut_old_programs_out() {
    let mut world = World::found(1, (3, 1), 1, 3);
    let adopt = Order::Set(Policy { rules: 2, ..*world.map.policy() });
    for node in 1..=3 {
        let refusal = adopt.facts(&world.map).unwrap_err().detail;
        assert!(refusal.contains(&format!("host-{node}")), "{refusal}");
        let upgraded = Profile { rules: 2, ..profile(node, 1) };
        world.amend(world.map.renew(NodeId(node), &upgraded).unwrap());
    }
    world.order(adopt);
    assert!(world.map.admit(&profile(4, 1)).is_err());
    assert!(world.map.renew(NodeId(1), &profile(1, 1)).is_err());
}

/// Anything may happen, in the middle of anything else. Once it stops, the cluster must end up even, and
/// copies of the map that were told of changes now and then, by each other, must be the same as the original.
#[test]
fn after_any_story_the_cluster_comes_to_rest_even() {
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (nodes, zones) = (random.u64(5..30), random.u64(1..6));
        let mut world = World::found(seed, (nodes, zones), random.u32(1..40), 3);
        let mut copies = vec![world.map.clone(); 3];
        for turn in 0..30 {
            let (node, other) = (NodeId(random.u64(1..=nodes)), NodeId(random.u64(1..=nodes)));
            let kernel = KernelId(random.u32(..=world.map.control().0));
            let mut orders = Vec::new();
            match random.u8(..9) {
                0 => world.grow(100 + turn..101 + turn),
                1 | 2 => _ = world.down.insert(node),
                3 => _ = world.down.pop_first(),
                4 => world.steward = Steward::default(),
                5 => orders.push([Order::Drain(node), Order::Activate(node)][random.usize(..2)]),
                6 => orders.extend([Order::Move(kernel, node, other), Order::Unpin(kernel)]),
                7 => orders.push(Order::Resize(Some(kernel), [1, 3, 5][random.usize(..3)])),
                _ => orders.push(Order::Remove(node)),
            }
            orders.into_iter().for_each(|it| world.amend(it.facts(&world.map).unwrap_or_default()));
            (0..random.u32(..GRACE_S)).for_each(|_| _ = world.step());

            let [reader, teller] = [(); 2].map(|()| random.usize(..copies.len()));
            let news = world.map.since(copies[teller].version()).to_revision();
            copies[teller].apply(Delta::from_revision(&news).unwrap());
            let rumour = copies[teller].since(copies[reader].version());
            copies[reader].apply(rumour);
            assert_eq!(copies[reader], world.map, "seed {seed}");
        }
        world.down.clear();
        world.rest();
        println!("seed {seed}");
        world.check_even();
    }
}

#[test]
fn a_registry_that_was_set_back_is_brought_up_to_date_and_a_reopened_one_above_every_copy() {
    let world = World::found(1, (3, 1), 2, 3);
    let (map, version) = (&world.map, world.map.version());
    assert_eq!(map.owed_to(version, Era(0)), None);
    assert_eq!(map.owed_to(Version(1), Era(0)), Some(map.since(Version(1))));

    let mut absent = map.clone();
    absent.apply(map.propose(Order::Lead(KernelId(0), NodeId(2)).facts(map).unwrap()));
    let mut present = map.clone();
    present.apply(map.owed_to(Version(1), Era(1)).unwrap());
    assert!(present.epoch(KernelId(0)) > absent.epoch(KernelId(0)));
    absent.apply(present.since(absent.version()));
    assert_eq!(absent, present);
}

/// The second reopening is by nodes that have heard nothing of the first.
#[test]
fn two_reopenings_of_one_map_give_out_different_numbers() {
    let numbers = [1_800_000_000, 1_800_000_001].map(|seconds| {
        let mut world = World::found(1, (3, 1), 2, 3);
        world.map.apply(world.map.owed_to(Version(1), Era(seconds)).unwrap());
        world.grow(4..=6);
        ["host-4:7501", "host-6:7501"].map(|peer| world.map.node_at(peer).unwrap())
    });
    assert!(numbers[0][1] < numbers[1][0], "{numbers:?}");
}

#[test]
fn a_node_that_joined_in_lost_batches_keeps_its_number_and_is_listed_again() {
    let mut world = World::found(1, (3, 1), 2, 3);
    let (mut absent, first) = (world.map.clone(), profile(4, 1));
    absent.apply(absent.propose(absent.admit(&first).unwrap()));
    world.map.apply(world.map.owed_to(Version(1), Era(1)).unwrap());
    world.grow(5..=5);
    assert!(world.map.node_at("host-5:7501") > absent.node_at(&first.peer));

    absent.apply(world.map.since(absent.version()));
    world.amend(absent.renew(NodeId(4), &first).unwrap());
    absent.apply(world.map.since(absent.version()));
    assert_eq!((&absent, absent.renew(NodeId(4), &first)), (&world.map, Ok(Vec::new())));
}
