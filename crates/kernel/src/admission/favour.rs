//! The one request that may use more [room](crate::crank::admit::room) than the others.

use crank_abi::{CallId, TimerId};
use serde::{Deserialize, Serialize};

use crate::Time;
use crate::api::id::TaskId;
use crate::api::origin::Account;
use crate::api::rules::{FAVOUR_MS, PUT_OFF_MS};

/// The request that may use the reserve. It keeps it until it has no task, but only for so long, since it may itself
/// be waiting for one that is put off.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Favour {
    pub account: Account,
    pub since: Time,
    /// Its first crank that has found the reserve spent, and when. That one fails after half a term, and so gives way.
    /// The request keeps the favour meanwhile, even if it has no task.
    pub waiting: Option<(Waker, Time)>,
    /// Whether another request has been denied the reserve meanwhile.
    pub is_wanted: bool,
}

impl Favour {
    pub fn end(&self) -> u64 {
        self.waiting.map_or(self.since, |(_, since)| since).0 + FAVOUR_MS
    }

    /// Whether its request must wait for another term. Each of the others that are put off first has a try, even a late one.
    pub fn is_barred(&self, now: Time) -> bool {
        self.is_wanted && now.0 < self.end() + 2 * PUT_OFF_MS.end()
    }
}

/// What begins a crank that can be put off. It is the same at every try.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Waker {
    Timer(TimerId),
    Call(TaskId, CallId),
}
