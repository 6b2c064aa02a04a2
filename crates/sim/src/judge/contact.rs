//! Who has heard from whom lately, which says who could believe in a majority.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::{Instant, NodeId, Placement};

/// A kernel refuses input no later than this after it has lost its majority.
const GRACE: Duration = Duration::from_secs(2);

/// Every time here is on the listener's own steady clock, so pauses and drift excuse nobody and
/// accuse nobody.
pub(crate) struct Contact {
    placement: Placement,
    listeners: BTreeMap<NodeId, Listener>,
}

struct Listener {
    started: Instant,
    polled: Instant,
    heard: BTreeMap<NodeId, Instant>,
}

impl Contact {
    pub fn new(placement: Placement) -> Self {
        Self { placement, listeners: BTreeMap::new() }
    }

    pub fn started(&mut self, node: NodeId, now: Instant) {
        self.listeners.insert(node, Listener { started: now, polled: now, heard: BTreeMap::new() });
    }

    pub fn heard(&mut self, node: NodeId, peer: NodeId, now: Instant) {
        self.listener(node).heard.insert(peer, now);
    }

    /// Notes a poll, and returns when the one before it was.
    pub fn polled(&mut self, node: NodeId, now: Instant) -> Instant {
        std::mem::replace(&mut self.listener(node).polled, now)
    }

    /// Whether a node has had a message from a majority of a group, itself included, lately.
    pub fn may_have_majority(&self, node: NodeId, kernel: KernelId) -> bool {
        let heard = self.heard_since(node, kernel, self.listeners[&node].polled);
        1 + heard > self.placement.group(kernel).len() / 2
    }

    /// Whether a member of a group has heard from none of the others since well before a moment.
    pub fn alone(&self, node: NodeId, kernel: KernelId, moment: Instant) -> bool {
        let group = self.placement.group(kernel);
        let listened = moment - self.listeners[&node].started >= GRACE;
        let member = group.len() > 1 && group.contains(&node);
        member && listened && self.heard_since(node, kernel, moment) == 0
    }

    fn heard_since(&self, node: NodeId, kernel: KernelId, moment: Instant) -> usize {
        let heard = &self.listeners[&node].heard;
        let times = self.placement.group(kernel).iter().filter_map(|peer| heard.get(peer));
        times.filter(|&&time| moment - time < GRACE).count()
    }

    fn listener(&mut self, node: NodeId) -> &mut Listener {
        self.listeners.get_mut(&node).expect("a node that listens has started")
    }
}
