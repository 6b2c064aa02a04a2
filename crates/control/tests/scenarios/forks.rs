//! Two maps that have used the same versions for other facts.

use crank_control::{Fact, Map, Order, Version};
use crank_node::NodeId;

use crate::world::World;

#[test]
fn maps_that_share_a_version_become_one_and_lose_no_revocation() {
    let mut registry = World::found(1, (5, 1), 2, 3).map;
    let mut absent = registry.clone();
    let all = |map: &Map| map.since(Version::default());
    assert_eq!(absent.settle_with(all(&registry)), []);

    let revocation = format!("{}token", Map::REVOKED);
    let mut lost = Order::Drain(NodeId(4)).facts(&absent).unwrap();
    lost.push(Fact::Note(revocation.clone(), Some("1".into())));
    absent.apply(absent.propose(lost));
    registry.apply(registry.propose(Order::Drain(NodeId(5)).facts(&registry).unwrap()));

    let settled = absent.propose(absent.settle_with(all(&registry)));
    registry.apply(settled.clone());
    absent.apply(settled);
    assert!(absent == registry && registry.note(&revocation).is_some());
}
