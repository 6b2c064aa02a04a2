//! Which of the nodes that it shares a kernel with a node cannot reach.
//!
//! Followers speak only to their leader, so a cut link between two of them shows only once that leader is gone. The list of
//! sites must know sooner. So in a cluster with sites every node asks those few nodes a question that costs nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crank_control::{Map, Sites};
use crank_node::NodeId;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::cluster::control::Control;
use crate::cluster::desk::Question;
use crate::peer::Peers;
use crate::timeouts::control_rounds::{ROUND, SURVEY_PATIENCE};

/// What one node has found.
#[derive(Default)]
pub struct Links {
    unreached: Mutex<BTreeSet<NodeId>>,
}

impl Links {
    /// Those that did not answer the last time, or have yet to be asked.
    pub fn unreached(&self) -> BTreeSet<NodeId> {
        self.unreached.lock().clone()
    }

    /// Asks them all once a round, and whenever the map changes.
    pub async fn keep_trying(&self, control: &Control, peers: &Arc<Peers>) -> ! {
        let (mut maps, mut reached) = (control.watch(), BTreeSet::new());
        loop {
            let map = Arc::clone(&maps.borrow_and_update());
            let nodes = sharing_a_kernel(&map, control.incarnations.me);
            *self.unreached.lock() = &nodes - &reached;
            let ask = async |node| {
                let question = Question::Deadline(Duration::ZERO);
                peers.ask(node, question, SURVEY_PATIENCE).await.map(|_| node)
            };
            let asked = Vec::from_iter(nodes.iter().copied().map(ask));
            reached = join_all(asked).await.into_iter().flatten().collect();
            *self.unreached.lock() = &nodes - &reached;
            match nodes.is_empty() {
                true => drop(maps.changed().await),
                false => drop(timeout(ROUND, maps.changed()).await),
            }
        }
    }
}

/// There are none unless the cluster has several sites.
fn sharing_a_kernel(map: &Map, me: NodeId) -> BTreeSet<NodeId> {
    let sites = Sites::of(map);
    if sites.iter().count() < 2 {
        return BTreeSet::new();
    }
    let holders = |kernel| {
        let voters = map.group(kernel).into_iter().flat_map(|group| group.holders());
        voters.chain(map.standbys(kernel).nodes)
    };
    map.held_by(me).flat_map(holders).filter(|&it| it != me && sites.rank(it).is_some()).collect()
}
