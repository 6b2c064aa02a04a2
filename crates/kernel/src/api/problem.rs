//! Why something was turned away.

use crank_abi::{Failure, FailureKind};
use serde::{Deserialize, Serialize};

/// A refusal: a stable code, and a sentence that says what to do.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{detail}")]
pub struct Problem {
    /// For programs.
    pub code: Code,
    /// For people.
    pub detail: String,
}

/// The reasons for a refusal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The argument does not fit the method's schema.
    BadArgument,
    /// The module cannot be deployed.
    BadModule,
    /// Something is larger than its limit.
    TooLarge,
    /// No deployed app has that actor type.
    UnknownType,
    /// The actor type has no such method or view.
    UnknownMethod,
    /// The method is not public.
    Forbidden,
    /// The actor lives on another kernel.
    WrongKernel,
    /// The key was used with another method or argument.
    KeyConflict,
    /// What was asked does not fit how things stand now.
    Conflict,
    /// The key is older than the window, so its first use may have been forgotten.
    KeyExpired,
    /// A vat or kernel that the request needs has too much waiting for it.
    Overloaded,
    /// The kernel has no leader with a majority behind it.
    Unavailable,
    /// No answer came in time.
    Timeout,
    /// The module cannot take over from the one that is deployed.
    Incompatible,
    /// A value that the request needs could not be converted after an upgrade.
    MigrationFailed,
    /// A vat that the request needs is paused.
    Paused,
    /// There is no such incident, or it is closed.
    UnknownIncident,
    /// No event of this kernel has that cursor.
    BadCursor,
    /// The events after that cursor are no longer all kept.
    CursorExpired,
    /// A command was held up, and a later one about the same thing has taken effect.
    Overtaken,
    /// A repair may do again what lost batches have done, and the operator has not accepted that.
    MayRepeat,
    /// There is no such request to cancel.
    UnknownRequest,
    /// The request is past its point of no return, and goes on.
    TooLate,
    /// The request has ended, and not by a cancel.
    AlreadyEnded,
    /// The request was cancelled, and has stalled since one of its undos failed.
    UndoFailed,
}

impl Problem {
    /// A problem with the given code.
    pub fn new(code: Code, detail: impl Into<String>) -> Self {
        Self { code, detail: detail.into() }
    }

    /// The refusal for a method that could not be found, or may not be called.
    pub(crate) fn unresolved(failure: Failure) -> Self {
        let code = match failure.kind {
            FailureKind::UnknownType => Code::UnknownType,
            FailureKind::UnknownMethod => Code::UnknownMethod,
            FailureKind::Forbidden => Code::Forbidden,
            _ => Code::TooLarge,
        };
        Self::new(code, failure.message)
    }
}
