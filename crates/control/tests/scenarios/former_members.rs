//! A node is not forgotten while it may have the only copy of some history.

use crank_control::{Order, Standing, Steward};
use crank_kernel::KernelId;
use crank_node::NodeId;

use crate::world::World;

const KERNEL: KernelId = KernelId(0);

fn standing(world: &World, node: NodeId) -> Standing {
    world.map.node(node).unwrap().standing
}

fn with_a_gap() -> (World, NodeId) {
    let mut world = World::found(1, (7, 1), 1, 3);
    world.gaps.insert(KERNEL);
    let node = world.map.group(KERNEL).unwrap().wanted[1];
    (world, node)
}

#[test]
fn a_removal_waits_until_the_history_that_its_node_may_have_is_handed_on() {
    for (is_drained_first, is_down) in [(false, false), (true, false), (true, true)] {
        let (mut world, node) = with_a_gap();
        if is_drained_first {
            world.order(Order::Drain(node));
            world.rest();
            world.steward = Steward::default();
        }
        world.down.extend(is_down.then_some(node));
        world.order(Order::Remove(node));
        world.rest();
        assert_eq!(
            (world.map.held_by(node).count(), standing(&world, node)),
            (0, Standing::Removing)
        );
        world.gaps.clear();
        world.rest();
        assert_eq!(standing(&world, node), Standing::Removed);
    }
}

#[test]
fn a_node_that_still_has_its_data_is_needed_for_a_gap_that_came_after_it_left() {
    let (mut world, node) = with_a_gap();
    world.gaps.clear();
    world.order(Order::Drain(node));
    world.rest();
    world.gaps.insert(KERNEL);
    world.leftovers.insert((node, KERNEL));
    world.step();
    world.order(Order::Remove(node));
    world.rest();
    assert_eq!(standing(&world, node), Standing::Removing);
}

#[test]
fn a_gap_holds_up_neither_an_expulsion_nor_the_removal_of_a_node_that_never_had_the_kernel() {
    let (mut world, node) = with_a_gap();
    world.order(Order::Remove(node));
    world.rest();
    let survey = world.survey();
    assert!(world.expel(node.0, &survey));
    let group = world.map.group(KERNEL).unwrap();
    let other = (1..=7).map(NodeId).find(|&it| it != node && !group.holds(it)).unwrap();
    world.order(Order::Remove(other));
    world.rest();
    assert_eq!([node, other].map(|it| standing(&world, it)), [Standing::Removed; 2]);
    assert!(world.map.group(KERNEL).unwrap().former.is_empty());
}
