//! Changes to several escrows that a workflow wants made together, or not at all. A change with a deadline is a transfer with one party.

use serde::{Deserialize, Serialize};

use super::line::Birth;
use super::message::Changes;

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub aim: Aim,
    /// An undo has none, since it may be sent at any time.
    pub birth: Option<Birth>,
    pub deadline_ms: Option<u64>,
    pub parties: Vec<Party>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Aim {
    /// Move amounts among actors whose types consent.
    Move,
    /// Take such a move back. A refusal is an error.
    Undo,
    /// Make the caller's own changes.
    Apply,
    /// Hold them, and leave that hold to the caller.
    Hold,
}

/// An actor, and the sum of its legs.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Party {
    pub actor_type: String,
    pub id: String,
    pub changes: Changes,
    /// The number of one of its splits or recoveries, if no later actor of the same name will do.
    pub known_by: Option<u64>,
}

impl Transfer {
    /// Changes that take earlier ones back.
    pub fn undo(parties: Vec<Party>) -> Self {
        Self { aim: Aim::Undo, birth: None, deadline_ms: None, parties }
    }
}
