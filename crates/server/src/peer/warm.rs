//! Keeps connections open that a failure would need at once.
//!
//! A new leader must reach every other kernel's leader. In a large cluster that would be dozens of handshakes, just when
//! clients wait. On some networks, too, the first packet to a peer is seconds late. So each node stays connected to those
//! that it would need, and the connections [rest](super::connection) meanwhile.

use std::collections::BTreeSet;
use std::sync::Arc;

use crank_control::Map;
use crank_node::NodeId;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::{Channel, Frame, Peers, connections_kept};
use crate::cluster::survey::SQUAD;
use crate::timeouts::peer_warm::{DIAL_SPACING, ROUND_PAUSE};

/// A leader has a connection from every node.
const NODES_MAX: usize = 512;

impl Peers {
    pub(super) async fn keep_warm(self: Arc<Self>) {
        loop {
            sleep(ROUND_PAUSE).await;
            let (control, map) = (&self.desk.control, self.desk.control.map());
            let seeds = self.settings.seeds.iter();
            let seeds = seeds.filter_map(|seed| control.incarnations.node_at(&map, seed));
            let mut peers = Vec::from_iter(needed_by(self.hello.node, &map, seeds));
            drop(map);
            peers.shuffle(&mut rand::rng());
            for peer in peers {
                if !self.link(peer, Channel::Urgent).is_open() {
                    self.push(peer, Channel::Urgent, &Frame::Ping);
                    sleep(DIAL_SPACING).await;
                }
            }
        }
    }
}

/// The preferred leaders, the node's own groups, whoever answers a survey for a squad, and the seeds.
///
/// A small cluster needs none, since a few handshakes take no time. In a very large one, leaders could not keep so many.
fn needed_by(me: NodeId, map: &Map, seeds: impl Iterator<Item = NodeId>) -> BTreeSet<NodeId> {
    if !(SQUAD + 1..=NODES_MAX.min(connections_kept() as usize)).contains(&map.nodes().count()) {
        return BTreeSet::new();
    }
    let members = map.groups().flat_map(|(_, group)| {
        group.wanted.iter().copied().take(if group.holds(me) { usize::MAX } else { 1 })
    });
    let relays = map.nodes().map(|(node, _)| node).step_by(SQUAD);
    members.chain(relays).chain(seeds).filter(|&node| node != me).collect()
}

#[test]
fn a_follower_in_a_large_cluster_stays_connected_to_its_group_and_to_every_leader() {
    let needed = |nodes: usize| {
        let kernel = crank_kernel::Settings::new(nodes as u32 / 5);
        let profile =
            |it: usize| crank_control::Profile { peer: it.to_string(), ..Default::default() };
        let charter = crank_control::Charter { name: String::new(), id: 7, kernel };
        let map = Map::found(charter, (0..nodes).map(profile).collect(), 5);
        let own = map.group(crank_kernel::KernelId(3)).unwrap().wanted.clone();
        (needed_by(own[4], &map, std::iter::empty()), own, map)
    };
    let (peers, own, map) = needed(320);
    assert!(own[..4].iter().all(|member| peers.contains(member)));
    assert!(map.groups().all(|(_, group)| peers.contains(&group.wanted[0])));
    assert!(peers.len() < 80, "{peers:?}");
    assert!(needed(30).0.is_empty());
}
