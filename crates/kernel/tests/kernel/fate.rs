//! What became of an input, and the ways in which tests expect it to have ended.

use bytes::Bytes;
use crank_abi::Failure;
use crank_kernel::{Code, Finished, Outcome, Problem, RequestId};
use serde::de::DeserializeOwned;

/// What a client has heard of one input.
#[derive(Debug, Clone, PartialEq)]
pub enum Fate {
    Unheard,
    Saved(RequestId),
    Refused(Problem),
    Done,
    Finished(Finished),
}

impl Fate {
    pub fn is_overloaded(&self) -> bool {
        matches!(self, Self::Refused(problem) if problem.code == Code::Overloaded)
    }

    pub fn is_open(&self) -> bool {
        matches!(self, Self::Unheard | Self::Saved(_))
    }

    #[track_caller]
    pub fn bytes(&self) -> &Bytes {
        match self {
            Self::Finished(Finished { outcome: Outcome::Returned(result), .. }) => result,
            other => panic!("expected a result, got {other:?}"),
        }
    }

    #[track_caller]
    pub fn result<T: DeserializeOwned>(&self) -> T {
        serde_cbor_2::from_slice(self.bytes()).unwrap()
    }

    #[track_caller]
    pub fn failure(&self) -> &Failure {
        match self {
            Self::Finished(Finished {
                outcome: Outcome::Failed(failure) | Outcome::Compensated(failure),
                ..
            }) => failure,
            other => panic!("expected `failed`, got {other:?}"),
        }
    }

    #[track_caller]
    pub fn stall(&self) -> &Failure {
        match self {
            Self::Finished(Finished { outcome: Outcome::Stalled(failure), .. }) => failure,
            other => panic!("expected `stalled`, got {other:?}"),
        }
    }

    #[track_caller]
    pub fn refusal(&self) -> &Problem {
        match self {
            Self::Refused(problem) => problem,
            other => panic!("expected a refusal, got {other:?}"),
        }
    }
}
