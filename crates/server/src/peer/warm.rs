//! Keeps connections open that a change of leader would need at once.
//!
//! A new leader must reach every other kernel's leader. In a large cluster that would be dozens of handshakes, just when
//! clients wait. On some networks, too, the first packet to a peer is seconds late. Any replica may come to lead, so each node
//! stays connected to all others, and the connections [rest](super::connection) meanwhile.

use std::sync::Arc;

use crank_control::Map;
use crank_node::NodeId;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::{Channel, Frame, Peers, connections_kept};
use crate::cluster::survey::SQUAD;
use crate::timeouts::peer_warm::{DIAL_SPACING, ROUND_PAUSE};

/// In a larger cluster the connections would be too many. In one of a single squad, a few handshakes take no time.
const NODES_MAX: usize = 512;

impl Peers {
    pub(super) async fn keep_warm(self: Arc<Self>) {
        let is_cold = |peer| peer != self.hello.node && !self.link(peer, Channel::Urgent).is_open();
        loop {
            sleep(ROUND_PAUSE).await;
            let peers = to_dial(&self.desk.control.map(), is_cold);
            for peer in peers {
                if is_cold(peer) {
                    self.push(peer, Channel::Urgent, &Frame::Ping);
                    sleep(DIAL_SPACING).await;
                }
            }
        }
    }
}

/// The preferred leaders come first. Otherwise the order is random, so that not all nodes dial the same one at once.
fn to_dial(map: &Map, is_cold: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    if !(SQUAD + 1..=NODES_MAX.min(connections_kept() as usize)).contains(&map.nodes().count()) {
        return Vec::new();
    }
    let mut peers = Vec::from_iter(map.nodes().map(|(node, _)| node).filter(|&it| is_cold(it)));
    peers.shuffle(&mut rand::rng());
    peers.sort_by_cached_key(|node| map.groups().all(|(_, it)| it.wanted.first() != Some(node)));
    peers
}

#[test]
fn a_node_of_a_large_cluster_dials_all_that_it_lacks_and_the_leaders_first() {
    let map_of = |nodes: usize| {
        let kernel = crank_kernel::Settings::new(nodes as u32 / 5);
        let profile =
            |it: usize| crank_control::Profile { peer: it.to_string(), ..Default::default() };
        let charter = crank_control::Charter { name: String::new(), id: 7, kernel };
        Map::found(charter, (0..nodes).map(profile).collect(), 5)
    };
    let map = map_of(100);
    let follower = map.nodes().map(|it| it.0).last().unwrap();
    let peers = to_dial(&map, |node| node != follower);
    assert_eq!(peers.len(), 99);
    assert!(map.groups().all(|(_, group)| peers[..21].contains(&group.wanted[0]) || group.wanted[0] == follower));
    assert!(to_dial(&map_of(30), |_| true).is_empty());
}
