//! How a request ends when it has no result, counting all of its attempts.

use crate::api::{Outcome, Problem};

/// The attempts of one request that were in vain.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Attempts {
    /// Those that certainly had no effect.
    pub refused: u32,
    /// Those that may have been saved.
    pub unknown: u32,
}

/// A request that ended without a result.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{} ({}): {}", self.outcome(), problem.code, problem.detail)]
pub struct Error {
    /// What the last attempt was told. For the request as a whole, see [`Error::outcome`].
    pub problem: Problem,
    /// The attempts that were refused or went unanswered, the last one included.
    pub attempts: Attempts,
}

impl Attempts {
    pub(crate) fn count(&mut self, problem: &Problem) {
        match problem.outcome {
            Outcome::Refused => self.refused += 1,
            Outcome::Unknown => self.unknown += 1,
            Outcome::Failed | Outcome::Stalled => {}
        }
    }

    /// How many there were.
    pub fn total(self) -> u32 {
        self.refused + self.unknown
    }
}

impl Error {
    /// What became of the request. A refusal speaks only for its own attempt, so after an attempt
    /// that went unanswered it leaves the request [`Outcome::Unknown`].
    pub fn outcome(&self) -> Outcome {
        match self.problem.outcome {
            Outcome::Refused if self.attempts.unknown > 0 => Outcome::Unknown,
            outcome => outcome,
        }
    }
}

impl From<Problem> for Error {
    /// The error of a request that had one attempt.
    fn from(problem: Problem) -> Self {
        let mut attempts = Attempts::default();
        attempts.count(&problem);
        Self { problem, attempts }
    }
}
