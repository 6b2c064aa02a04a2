//! The way from one node to another: direct, or through others where the link between the two is at fault, or where
//! followers carry a leader's streams.
//!
//! The sender names the whole way, and a relay only passes the message on. It keeps nothing and is trusted with
//! nothing: what it loses is sent again. Replicas of one group never speak through one, since their leader is
//! whoever reaches a majority directly.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The relays, in order. Two are enough to join leaders that each reach only their own followers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Way {
    #[default]
    Direct,
    Through(NodeId),
    ThroughTwo(NodeId, NodeId),
    /// Through the carriers of one leader or of both. That says nothing of the link between the two.
    Carried(NodeId, Option<NodeId>),
}

/// The address of a message that does not go directly.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Detour {
    pub from: NodeId,
    pub way: Way,
    pub to: NodeId,
    /// It has passed the last relay.
    pub has_arrived: bool,
}

impl Way {
    /// The way through the sender's carrier and the receiver's, as far as they have one.
    pub fn carried_by(ours: Option<NodeId>, theirs: Option<NodeId>) -> Self {
        match ours.or(theirs) {
            Some(first) => Self::Carried(first, theirs.filter(|&it| it != first)),
            None => Self::Direct,
        }
    }

    pub fn is_carried(self) -> bool {
        matches!(self, Self::Carried(..))
    }

    /// The node to hand a message for `to`.
    pub fn first_hop(self, to: NodeId) -> NodeId {
        match self {
            Self::Direct => to,
            Self::Through(first) | Self::ThroughTwo(first, _) | Self::Carried(first, _) => first,
        }
    }

    pub fn reversed(self) -> Self {
        match self {
            Self::ThroughTwo(first, second) => Self::ThroughTwo(second, first),
            Self::Carried(first, Some(second)) => Self::Carried(second, Some(first)),
            other => other,
        }
    }

    /// The way that goes on through one more node, unless that is too long.
    pub fn and(self, relay: NodeId) -> Option<Self> {
        match self {
            Self::Direct => Some(Self::Through(relay)),
            Self::Through(first) if first != relay => Some(Self::ThroughTwo(first, relay)),
            _ => None,
        }
    }

    pub fn passes(self, node: NodeId) -> bool {
        self.relays().any(|relay| relay == node)
    }

    fn relays(self) -> impl Iterator<Item = NodeId> {
        let relays = match self {
            Self::Direct => [None, None],
            Self::Through(only) => [Some(only), None],
            Self::ThroughTwo(first, second) => [Some(first), Some(second)],
            Self::Carried(first, second) => [Some(first), second],
        };
        relays.into_iter().flatten()
    }
}

impl Detour {
    pub fn new(from: NodeId, way: Way, to: NodeId) -> Option<Box<Self>> {
        (way != Way::Direct).then(|| Box::new(Self { from, way, to, has_arrived: false }))
    }

    /// Its writer and its relays.
    pub fn senders(self) -> impl Iterator<Item = NodeId> {
        [self.from].into_iter().chain(self.way.relays())
    }

    /// Takes the message past this relay, and says to whom it goes next.
    pub fn pass(&mut self, relay: NodeId) -> NodeId {
        match self.way {
            Way::ThroughTwo(first, second) | Way::Carried(first, Some(second))
                if first == relay && second != relay =>
            {
                second
            }
            _ => {
                self.has_arrived = true;
                self.to
            }
        }
    }
}
