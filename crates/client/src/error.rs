//! How a request ends when it has no result, counting all of its attempts.

use std::time::Duration;

use crate::api::{Outcome, Problem};
use crate::rations::HELD_BACK;

/// The refusals that hold for every attempt of a request, whoever made it. A kernel looks the key up before it reads the
/// argument, so a request that it had saved would have got its first answer instead.
const REFUSED_ALWAYS: [&str; 3] = ["bad_json", "bad_argument", "key_conflict"];
/// The refusals of a cancel that every attempt gets, also one whose answer was lost.
const CANCEL_REFUSALS: [&str; 2] = ["too_late", "already_ended"];

/// The attempts of one request that were in vain.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Attempts {
    /// Those that certainly had no effect.
    pub refused: u32,
    /// Those that may have been saved.
    pub unknown: u32,
    /// The longest that a node took to refuse one with 429, in microseconds, or 0 if none did.
    pub slowest_429_us: u32,
    /// If there were any, how long the attempt took that then got the answer.
    pub answered_in_us: u32,
}

/// A request that ended without a result.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{} ({}): {}", self.outcome(), problem.code, problem.detail)]
pub struct Error {
    /// What the last attempt was told. For the request as a whole, see [`Error::outcome`].
    pub problem: Problem,
    /// The attempts that were refused or went unanswered, the last one included.
    pub attempts: Attempts,
    /// Whether attempts other than these may have been saved: see [`Request::key`](crate::Request::key).
    pub may_have_others: bool,
}

impl Attempts {
    pub(crate) fn count(&mut self, problem: &Problem) {
        match problem.outcome {
            Outcome::Refused => self.refused += 1,
            Outcome::Unknown => self.unknown += 1,
            Outcome::Failed | Outcome::Stalled | Outcome::Revoked => {}
        }
    }

    /// An attempt that took so long has ended, with a problem or with the answer.
    pub(crate) fn time(&mut self, problem: Option<&Problem>, took: Duration) {
        let took_us = u32::try_from(took.as_micros()).unwrap_or(u32::MAX);
        match problem {
            None => self.answered_in_us = took_us,
            Some(problem) if problem.status == 429 && problem.detail != HELD_BACK => {
                self.slowest_429_us = self.slowest_429_us.max(took_us)
            }
            Some(_) => {}
        }
    }

    /// How many there were.
    pub fn total(self) -> u32 {
        self.refused + self.unknown
    }
}

impl Error {
    /// Names the request, if an attempt was told that it is saved. That says more than a later trouble which would have passed.
    pub(crate) fn of_saved(mut self, request: Option<String>) -> Self {
        match request {
            Some(_) if self.problem.is_transient() => self.problem = Problem::running(request),
            _ => self.problem.request = self.problem.request.or(request),
        }
        self
    }

    /// What became of the request. A refusal speaks only for its own attempt, so if any other may
    /// have been saved it leaves the request [`Outcome::Unknown`].
    pub fn outcome(&self) -> Outcome {
        let others = self.may_have_others && !REFUSED_ALWAYS.contains(&&*self.problem.code);
        match self.problem.outcome {
            outcome if CANCEL_REFUSALS.contains(&&*self.problem.code) => outcome,
            Outcome::Refused if self.attempts.unknown > 0 || others => Outcome::Unknown,
            outcome => outcome,
        }
    }
}

impl From<Problem> for Error {
    /// The error of a request that had one attempt.
    fn from(problem: Problem) -> Self {
        let mut attempts = Attempts::default();
        attempts.count(&problem);
        Self { problem, attempts, may_have_others: false }
    }
}
