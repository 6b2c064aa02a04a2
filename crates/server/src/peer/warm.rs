//! Keeps connections open that a change of leader would need at once.
//!
//! A new leader must reach every other kernel's leader. In a large cluster that would be dozens of handshakes, just when
//! clients wait. On some networks, too, the first packet to a peer is seconds late. Any replica may come to lead, so each node
//! stays connected to all others, and the connections [rest](super::connection) meanwhile.
//!
//! A node that starts is *cold*. It first lets its replicas catch up, and then dials the others one by one. Until it has, it
//! neither leads nor carries where another can. The others look at each peer only once in a round, at a moment of their own.
//! So a node that returns is not dialled by all of them at once.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crank_control::Map;
use crank_node::{Event, NodeId};
use rustc_hash::FxBuildHasher;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Channel, Frame, Peers, connections_kept};
use crate::cluster::survey::SQUAD;
use crate::timeouts::peer_warm::{CATCH_UP_LIMIT, DIAL_SPACING, LOOK_PAUSE};

/// In a larger cluster the connections would be too many. In one of a single squad, a few handshakes take no time.
const NODES_MAX: usize = 512;

/// A node that is connected to less than one in so many has been paused or cut off, and is cold again.
const LINKED_ONE_IN: usize = 4;

impl Peers {
    /// Whether this node has yet to open its connections. One that keeps none open is never cold.
    pub fn is_cold(&self) -> bool {
        self.is_cold.load(Relaxed)
    }

    /// Begins as a cold node, before any replica runs.
    pub(super) fn keep_warm(self: Arc<Self>) -> impl Future<Output = ()> {
        self.set_cold(!self.round().is_empty());
        async move {
            let _ = timeout(CATCH_UP_LIMIT, self.until_replicas_answer()).await;
            loop {
                if self.is_cold() {
                    self.dial_missing(&self.round()).await;
                    self.set_cold(self.lacks_most());
                } else {
                    self.look_at_each().await;
                }
            }
        }
    }

    async fn until_replicas_answer(&self) {
        while self.is_cold() && !self.desk.inbox.status().await.iter().all(|it| it.answers) {
            sleep(LOOK_PAUSE).await;
        }
    }

    /// Takes as long as to dial them all, unless the node turns cold.
    async fn look_at_each(self: &Arc<Self>) {
        let at_once = LOOK_PAUSE.div_duration_f32(DIAL_SPACING) as usize;
        for some in self.round().chunks(at_once) {
            let next = Instant::now() + LOOK_PAUSE;
            self.dial_missing(some).await;
            sleep_until(next).await;
            if self.lacks_most() {
                return self.set_cold(true);
            }
        }
        sleep(LOOK_PAUSE).await;
    }

    async fn dial_missing(self: &Arc<Self>, peers: &[NodeId]) {
        for &peer in peers {
            if !self.is_linked(peer) {
                self.push(peer, Channel::Urgent, &Frame::Ping);
                sleep(DIAL_SPACING).await;
            }
        }
    }

    fn lacks_most(&self) -> bool {
        let peers = self.round();
        peers.iter().filter(|&&it| self.is_linked(it)).count() < peers.len() / LINKED_ONE_IN
    }

    fn set_cold(&self, is_cold: bool) {
        if self.is_cold.swap(is_cold, Relaxed) != is_cold {
            self.desk.inbox.announce(|| Event::Cold(is_cold));
            if !is_cold {
                tracing::info!("has dialled all other nodes");
            }
        }
    }

    fn round(&self) -> Vec<NodeId> {
        round_of(&self.desk.control.map(), self.hello.node, self.hello.secret)
    }
}

/// The peers to stay connected to. Each process has an order of its own, and keeps to it.
fn round_of(map: &Map, me: NodeId, salt: u64) -> Vec<NodeId> {
    if !(SQUAD + 1..=NODES_MAX.min(connections_kept() as usize)).contains(&map.nodes().count()) {
        return Vec::new();
    }
    let mut peers = Vec::from_iter(map.nodes().map(|(node, _)| node).filter(|&it| it != me));
    peers.sort_by_cached_key(|node| FxBuildHasher.hash_one((node, salt, salt)));
    peers
}

#[test]
fn the_nodes_of_a_large_cluster_come_to_one_peer_at_different_moments() {
    let map_of = |nodes: usize| {
        let kernel = crank_kernel::Settings::new(nodes as u32 / 5);
        let profile =
            |it: usize| crank_control::Profile { peer: it.to_string(), ..Default::default() };
        let charter = crank_control::Charter { name: String::new(), id: 7, kernel };
        Map::found(charter, (0..nodes).map(profile).collect(), 5)
    };
    let (map, mut tenths) = (map_of(320), [0; 10]);
    for (me, _) in map.nodes().skip(1) {
        let round = round_of(&map, me, FxBuildHasher.hash_one(me));
        assert_eq!(round.len(), 319);
        tenths[round.iter().position(|&it| it == NodeId(1)).unwrap() / 32] += 1;
    }
    assert!(tenths.iter().all(|&it| it < 64), "{tenths:?}");
    assert!(round_of(&map_of(30), NodeId(1), 0).is_empty());
}
