//! The way to the nodes that index a kernel.

use std::collections::BTreeMap;
use std::sync::Arc;

use crank_kernel::KernelId;
use crank_node::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Answer, Question};
use crate::cluster::control::Control;
use crate::cluster::desk;
use crate::peer::Peers;
use crate::timeouts::indexer::{ANSWER_LIMITS, SHUNNED_FOR};

/// Chooses whom to ask, and remembers who has not answered.
pub struct Replicas {
    me: NodeId,
    control: Arc<Control>,
    peers: Arc<Peers>,
    silent_at: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Replicas {
    pub fn new(me: NodeId, control: Arc<Control>, peers: Arc<Peers>) -> Self {
        Self { me, control, peers, silent_at: Mutex::default() }
    }

    /// The node to ask after so many have disappointed: this one first, and none that was lately silent if there are others.
    pub fn choose(&self, kernel: KernelId, turn: usize) -> NodeId {
        let map = self.control.map();
        let group = map.group(kernel).into_iter();
        let all = group.flat_map(|it| crank_node::indexers(&it.wanted).iter().chain(&it.leaving));
        let mut nodes: Vec<NodeId> = all.copied().collect();
        let silent_at = self.silent_at.lock();
        let is_heard =
            |node: &NodeId| silent_at.get(node).is_none_or(|at| at.elapsed() > SHUNNED_FOR);
        if nodes.iter().any(is_heard) {
            nodes.retain(is_heard);
        }
        let first = nodes.iter().position(|&node| node == self.me).unwrap_or(self.me.0 as usize);
        nodes.get((first + turn) % nodes.len().max(1)).copied().unwrap_or(self.me)
    }

    /// Whether these include most of a kernel's indexes. One alone may be of a new replica, which is still fetching its history.
    pub fn are_most(&self, kernel: KernelId, nodes: &[NodeId]) -> bool {
        self.control.map().group(kernel).is_some_and(|group| {
            let all = crank_node::indexers(&group.wanted);
            2 * all.iter().filter(|it| nodes.contains(it)).count() > all.len()
        })
    }

    /// The more attempts have failed before this one, the longer it waits. The error says why there is no answer.
    pub async fn ask(
        &self,
        node: NodeId,
        question: Question,
        failures: usize,
    ) -> Result<Answer, String> {
        match self.ask_desk(node, desk::Question::Index(question), failures).await {
            Some(desk::Response::Index(Answer::Busy)) => Err(format!("node {node} is busy")),
            Some(desk::Response::Index(answer)) => Ok(answer),
            _ => Err(format!("node {node} does not answer")),
        }
    }

    /// The same for any question to that node.
    pub async fn ask_desk(
        &self,
        node: NodeId,
        question: desk::Question,
        failures: usize,
    ) -> Option<desk::Response> {
        let limit = ANSWER_LIMITS[failures.min(ANSWER_LIMITS.len() - 1)];
        let response = self.peers.ask(node, question, limit).await;
        if response.is_none() {
            self.silent_at.lock().insert(node, Instant::now());
        }
        response
    }
}
