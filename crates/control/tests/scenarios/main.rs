//! The steward on a toy cluster.

mod forks;
mod former_members;
mod sites;
mod stuck_moves;
mod world;

use crank_control::{Delta, Order, Policy, Profile, Standing, Steward, Version};
use crank_kernel::{Era, KernelId};
use crank_node::NodeId;

use world::{GRACE_S, World, profile};

#[test]
fn growing_moves_only_what_the_newcomers_take_and_shrinking_only_what_they_hold() {
    let mut world = World::found(1, (5, 1), 18, 3);
    world.grow(6..=9);
    let (_, at_once) = world.rest();
    world.check_even();
    assert_eq!((world.moves, at_once, world.spread_of_leads()), (4 * 6, 2, 0));

    (6..=9).for_each(|node| world.order(Order::Drain(NodeId(node))));
    world.order(Order::Remove(NodeId(6)));
    assert_eq!(world.map.node(NodeId(6)).unwrap().standing, Standing::Removing);
    world.rest();
    assert_eq!(world.map.node(NodeId(6)).unwrap().standing, Standing::Removed);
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
