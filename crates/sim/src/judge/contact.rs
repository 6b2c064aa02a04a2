//! Who has heard from whom lately, which says who could believe in a majority.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crank_node::{Instant, Members, Message, NodeId};

use super::ledger::is_quorum;

/// A kernel refuses input no later than this after it has lost its majority.
const GRACE: Duration = Duration::from_secs(2);

/// Every time here is on the listener's own steady clock, so pauses and drift excuse nobody and
/// accuse nobody.
#[derive(Default)]
pub(crate) struct Contact {
    listeners: BTreeMap<NodeId, Listener>,
}

pub(super) struct Listener {
    started: Instant,
    polled: Instant,
    heard: BTreeMap<NodeId, Instant>,
    /// The same, or through a relay. That is enough for a door, and not for a leader.
    reached: BTreeMap<NodeId, Instant>,
}

impl Contact {
    pub fn started(&mut self, node: NodeId, now: Instant) {
        let (heard, reached) = Default::default();
        self.listeners.insert(node, Listener { started: now, polled: now, heard, reached });
    }

    pub(super) fn replace(&mut self, node: NodeId, listener: Option<Listener>) -> Option<Listener> {
        let before = self.listeners.remove(&node);
        self.listeners.extend(listener.map(|it| (node, it)));
        before
    }

    pub fn heard(&mut self, node: NodeId, peer: NodeId, message: &Message, now: Instant) {
        let Listener { heard, reached, .. } = self.listener(node);
        heard.insert(peer, now);
        reached.extend(message.relayed_from().into_iter().chain([peer]).map(|it| (it, now)));
    }

    /// Notes a poll, and returns when the one before it was.
    pub fn polled(&mut self, node: NodeId, now: Instant) -> Instant {
        std::mem::replace(&mut self.listener(node).polled, now)
    }

    /// Whether a node has had a message from a majority of a group, itself included, lately.
    pub fn may_have_majority(&self, node: NodeId, members: &Members) -> bool {
        let now = self.listeners[&node].polled;
        is_quorum(members, |peer| {
            peer == node || is_lately(self.listeners[&node].heard.get(&peer), now)
        })
    }

    /// Whether a member of a group has heard from nobody else who ever was one, since well before a moment.
    pub fn alone(&self, node: NodeId, named: &[Arc<Members>], moment: Instant) -> bool {
        let listened = moment - self.listeners[&node].started >= GRACE;
        let is_cut_off = |members: &Arc<Members>| {
            !is_quorum(members, |voter| voter == node)
                && !members
                    .all()
                    .any(|peer| is_lately(self.listeners[&node].reached.get(&peer), moment))
        };
        listened && named.iter().any(|it| it.contains(node)) && named.iter().all(is_cut_off)
    }

    fn listener(&mut self, node: NodeId) -> &mut Listener {
        self.listeners.get_mut(&node).expect("a node that listens has started")
    }
}

fn is_lately(time: Option<&Instant>, moment: Instant) -> bool {
    time.is_some_and(|&time| moment - time < GRACE)
}
