//! How a delivery goes wrong. A failure is a result: every replica computes the same one.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Why a delivery failed, in words that reach its caller.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// What went wrong, for programs.
    pub kind: FailureKind,
    /// What went wrong, for people.
    pub message: String,
}

/// The ways in which a delivery fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureKind {
    /// The handler returned an error.
    Error,
    /// The handler panicked.
    Panic,
    /// The code trapped: out of bounds, too deep, out of memory, and the like.
    Trap,
    /// The crank ran out of fuel.
    OutOfFuel,
    /// The guest broke a rule of this interface, or a limit on size.
    Violation,
    /// The argument does not decode as the method's.
    BadArgument,
    /// No deployed app has that actor type.
    UnknownType,
    /// The actor type has no such method.
    UnknownMethod,
    /// The caller may not call that method.
    Forbidden,
    /// No reply came in time. The call may still take effect.
    Timeout,
    /// The callee failed midway, with effects that could not be undone.
    Stalled,
    /// A stored value could not be brought into the shape that the code needs.
    Migration,
    /// A request to the world outside certainly never got there.
    Unsent,
    /// An isolated method went to act on its actor's state, which another delivery had written since the method read it.
    Conflict,
    /// A client or an operator has cancelled the request.
    Cancelled,
    /// The request rested on one that was lost, and a recovery has taken its effects away. No actor ever sees this.
    Revoked,
}

impl Failure {
    /// A failure of the given kind.
    pub fn new(kind: FailureKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into() }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for Failure {}
