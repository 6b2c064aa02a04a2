//! What a replica knows only for as long as it leads, or only for as long as it does not.

use std::time::Duration;

use crank_kernel::BatchIndex;

use super::leader::lead::Lead;
use super::standby::Pace;

/// A candidate counts as a follower, since Raft keeps all that it has besides.
pub enum Role {
    Follower(Following),
    /// Exactly while Raft says that this replica leads.
    Leader(Box<Lead>),
}

/// What its leader has last told a follower.
#[derive(Default)]
pub struct Following {
    /// How far the leader's gate was, unless it is only a caretaker.
    pub leader_released: Option<BatchIndex>,
    /// The leader does not hear this replica.
    pub is_unheard: bool,
    /// The leader has called the roll, and has yet to be answered.
    pub is_called: bool,
    pub pace: Pace,
    /// The least time between its packets to the leader, as far as they are for what it [carries](super::carriers).
    pub carrier_gap: Duration,
}

impl Default for Role {
    fn default() -> Self {
        Self::Follower(Following::default())
    }
}

impl Role {
    pub fn is_leader(&self) -> bool {
        matches!(self, Self::Leader(_))
    }

    pub fn lead(&self) -> Option<&Lead> {
        if let Self::Leader(lead) = self { Some(lead) } else { None }
    }

    pub fn lead_mut(&mut self) -> Option<&mut Lead> {
        if let Self::Leader(lead) = self { Some(lead) } else { None }
    }

    pub fn following(&self) -> Option<&Following> {
        if let Self::Follower(following) = self { Some(following) } else { None }
    }

    pub fn following_mut(&mut self) -> Option<&mut Following> {
        if let Self::Follower(following) = self { Some(following) } else { None }
    }

    /// Makes a leader a follower, and returns what it had.
    pub fn step_down(&mut self) -> Option<Lead> {
        match std::mem::take(self) {
            Self::Leader(lead) => Some(*lead),
            follower => {
                *self = follower;
                None
            }
        }
    }
}
