//! Moves that cannot end, and what they must not hold up.

use crank_control::{Order, Steward};
use crank_kernel::KernelId;
use crank_node::NodeId;

use crate::world::{GRACE_S, World};

const KERNEL: KernelId = KernelId(0);

fn wanted_on(world: &World, node: u64) -> usize {
    world.map.groups().filter(|(_, group)| group.wanted.contains(&NodeId(node))).count()
}

#[test]
fn newcomers_that_never_finish_a_copy_hold_up_no_healing() {
    for newcomers in [7..=7, 7..=9] {
        let mut world = World::found(1, (6, 1), 8, 3);
        world.hung.extend(newcomers.clone().map(NodeId));
        world.grow(newcomers);
        world.rest();
        world.down.insert(NodeId(2));
        world.rest();
        assert_eq!(wanted_on(&world, 2), 0);
    }
}

#[test]
fn a_newcomer_that_hangs_keeps_no_other_from_getting_its_vote() {
    for dead in (1..=6).map(NodeId) {
        let mut world = World::found(1, (6, 1), 8, 3);
        world.hung.insert(NodeId(7));
        world.grow(7..=7);
        world.rest();
        world.down.insert(dead);
        world.rest();
        for (kernel, (_, voters)) in &world.voters {
            let group = world.map.group(*kernel).unwrap();
            assert!(!voters.contains(&dead), "node {dead} still votes: {kernel} {group}");
        }
    }
}

/// One kernel, whose dead replica has just been sent elsewhere. Returns the dead node and the first newcomer.
fn healing(nodes: u64, copy_s: u64) -> (World, NodeId, NodeId) {
    let mut world = World::found(1, (nodes, 1), 1, 3);
    world.rest();
    let dead = world.map.group(KERNEL).unwrap().wanted[1];
    world.down.insert(dead);
    world.copy_s = copy_s;
    while world.map.group(KERNEL).unwrap().joining.is_empty() {
        world.step();
    }
    let newcomer = world.map.group(KERNEL).unwrap().joining[0];
    (world, dead, newcomer)
}

#[test]
fn a_heal_that_hangs_goes_elsewhere() {
    let (mut world, dead, newcomer) = healing(6, 0);
    world.hung.insert(newcomer);
    world.rest();
    assert!(!world.voters[&KERNEL].1.contains(&dead), "it still votes");
}

#[test]
fn a_heal_finds_the_one_node_on_which_it_does_not_hang_even_under_new_stewards() {
    for sound in 0..3 {
        let (mut world, dead, newcomer) = healing(7, 0);
        let group = world.map.group(KERNEL).unwrap();
        let mut free: Vec<_> = (1..=7).map(NodeId).filter(|&it| !group.holds(it)).collect();
        let sound = free.remove(sound);
        world.hung.extend(free.into_iter().chain([newcomer]));
        for _ in 0..6 {
            world.steward = Steward::default();
            (0..3 * GRACE_S).for_each(|_| _ = world.step());
        }
        let voters = &world.voters[&KERNEL].1;
        assert!(voters.contains(&sound) && !voters.contains(&dead), "{voters:?}");
    }
}

#[test]
fn a_long_copy_that_gets_further_is_not_begun_again() {
    let (mut world, _, newcomer) = healing(6, 10 * u64::from(GRACE_S));
    (0..11 * GRACE_S).for_each(|_| _ = world.step());
    assert!(world.voters[&KERNEL].1.contains(&newcomer));
}

#[test]
fn a_copy_of_any_length_ends_whether_or_not_it_shows_its_progress() {
    for is_silent in [false, true] {
        let (mut world, dead, _) = healing(6, 50 * u64::from(GRACE_S));
        world.is_silent = is_silent;
        (0..200 * GRACE_S).for_each(|_| _ = world.step());
        assert!(!world.voters[&KERNEL].1.contains(&dead), "it still votes");
    }
}

#[test]
fn a_replica_that_fills_its_new_home_goes_elsewhere() {
    let mut world = World::found(1, (6, 1), 8, 3);
    world.hung.insert(NodeId(7));
    world.grow(7..=7);
    while wanted_on(&world, 7) == 0 {
        world.step();
    }
    world.full.insert(NodeId(7));
    world.down.insert(NodeId(2));
    world.rest();
    assert_eq!([2, 7].map(|node| world.map.held_by(NodeId(node)).count()), [0, 0]);

    world.hung.clear();
    world.full.clear();
    world.rest();
    world.check_even();
}

#[test]
fn a_new_steward_that_shrinks_a_group_drops_the_dead_replica_first() {
    for dead in (1..=6).map(NodeId) {
        let mut world = World::found(1, (6, 1), 8, 3);
        world.down.insert(dead);
        world.steward = Steward::default();
        world.order(Order::Resize(None, 1));
        for _ in 0..10 {
            world.step();
            for (kernel, group) in world.map.groups().filter(|(_, it)| it.size == 1) {
                assert!(
                    group.wanted.len() == 3 || !group.wanted.contains(&dead),
                    "{kernel} {group}"
                );
            }
        }
    }
}

#[test]
fn a_group_whose_kept_replica_dies_while_it_shrinks_is_healed() {
    let (mut world, kernel) = (World::found(1, (6, 1), 1, 3), KernelId(0));
    world.order(Order::Resize(Some(kernel), 1));
    world.step();
    let group = world.map.group(kernel).unwrap();
    assert_eq!((group.wanted.len(), world.voters[&kernel].1.len()), (2, 3));
    let dead = group.wanted[0];
    world.down.insert(dead);
    world.rest();
    let group = world.map.group(kernel).unwrap();
    assert!(group.wanted.len() == 1 && !group.is_moving() && !group.holds(dead), "{group}");
}
