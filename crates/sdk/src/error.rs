//! How a handler says no.

use std::fmt;

use crank_abi::{Failure, FailureKind};

/// What a handler or a call comes to.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a handler or a call failed.
///
/// A handler that returns one leaves no writes and no sends from that crank, and its caller gets the
/// message. Any standard error becomes one with `?`; see also [`bail!`](crate::bail) and
/// [`ensure!`](crate::ensure).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Error(Box<Inner>);

#[derive(Debug, Clone, PartialEq, Eq)]
struct Inner {
    failure: Failure,
    left_no_effect: bool,
}

impl Error {
    /// An error with a message for the caller.
    pub fn new(message: impl Into<String>) -> Self {
        Self::of_kind(FailureKind::Error, message)
    }

    /// What went wrong. [`FailureKind::Error`] means that a handler said no, on purpose.
    pub fn kind(&self) -> FailureKind {
        self.0.failure.kind
    }

    /// What went wrong, in words.
    pub fn message(&self) -> &str {
        &self.0.failure.message
    }

    /// Whether this came from a call to an actor that certainly changed nothing. That is not so if the call
    /// timed out or stalled, or if it succeeded and its reply does not fit.
    pub fn left_no_effect(&self) -> bool {
        self.0.left_no_effect
    }

    /// How a call has ended.
    pub(crate) fn of_call(failure: Failure) -> Self {
        let left_no_effect = !matches!(failure.kind, FailureKind::Timeout | FailureKind::Stalled);
        Self(Box::new(Inner { failure, left_no_effect }))
    }

    pub(crate) fn of_kind(kind: FailureKind, message: impl Into<String>) -> Self {
        Self(Box::new(Inner { failure: Failure::new(kind, message), left_no_effect: false }))
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.failure.fmt(formatter)
    }
}

// This is why `Error` is not itself a standard error: the conversion would overlap `From<T> for T`.
impl<E: std::error::Error> From<E> for Error {
    fn from(error: E) -> Self {
        Self::new(error.to_string())
    }
}

/// Ends the crank because its caller may not do this, with no writes and no sends.
///
/// Before a handler's first `await`, a client is refused with 403, and its key is not spent. Later,
/// or for an actor that called, this is a failure of the kind [`FailureKind::Forbidden`].
pub fn forbid(message: impl Into<String>) -> ! {
    crate::host::fail(FailureKind::Forbidden, message)
}

/// Returns an [`Error`] with a formatted message.
#[macro_export]
macro_rules! bail {
    ($($message:tt)+) => {
        return ::core::result::Result::Err($crate::Error::new(::std::format!($($message)+)))
    };
}

/// Returns an [`Error`] with a formatted message unless a condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            $crate::bail!($($message)+);
        }
    };
}
