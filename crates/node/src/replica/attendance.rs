//! Which members are away, so that they can be demoted and block no restart.
//!
//! A member that any other can hear is not away, for the group may yet need its vote. So followers tell
//! their leader whom they hear.

use crate::by_node::ByNode;
use crate::context::Context;
use crate::{Instant, NodeId};

/// When each peer last spoke, and for a leader, when a follower last said that it was present.
#[derive(Default)]
pub struct Attendance {
    heard: ByNode<Instant>,
    reported: ByNode<Instant>,
    /// The last reading of our steady clock that a leader or a follower has had, when it said how things stand.
    echo_ms: u64,
}

impl Attendance {
    pub fn hear(&mut self, cx: &Context, peer: NodeId) {
        self.heard.insert(peer, cx.now.steady);
    }

    pub fn hear_of(&mut self, cx: &Context, peers: &[NodeId]) {
        for &peer in peers {
            self.reported.insert(peer, cx.now.steady);
        }
    }

    pub fn hear_echo(&mut self, echo_ms: Option<u64>) {
        self.echo_ms = self.echo_ms.max(echo_ms.unwrap_or_default());
    }

    /// Whether all that it has been told may date from before its machine was suspended.
    pub fn has_just_woken(&self, cx: &Context) -> bool {
        cx.woke_at.is_some_and(|at| self.echo_ms <= at.ms())
    }

    /// Whether this replica has itself heard a peer lately.
    pub fn hears(&self, cx: &Context, peer: NodeId) -> bool {
        self.heard.get(peer).is_some_and(|&at| is_recent(cx, at))
    }

    /// Whether anyone has.
    pub fn is_present(&self, cx: &Context, node: NodeId) -> bool {
        self.last_seen(cx, node).is_some_and(|at| is_recent(cx, at))
    }

    /// Whether nobody has for long. A leader has listened only since it was `elected`.
    pub fn is_away(&self, cx: &Context, node: NodeId, elected: Instant) -> bool {
        let since = self.last_seen(cx, node).map_or(elected, |at| at.max(elected));
        cx.since(since) > cx.config.timing.away_after()
    }

    fn last_seen(&self, cx: &Context, node: NodeId) -> Option<Instant> {
        let own = (node == cx.config.me).then_some(cx.now.steady);
        own.or(self.heard.get(node).max(self.reported.get(node)).copied())
    }
}

fn is_recent(cx: &Context, at: Instant) -> bool {
    cx.since(at) < cx.config.timing.present_for()
}
