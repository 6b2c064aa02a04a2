//! Requests that fail midway and undo their effects. `crank_sim::sagas` is their workload.

#![allow(missing_docs, reason = "a test's app")]

mod actors;

use actors::{Account, Hall, Pool, Saga};

/// A change to an account, under the name of the saga that makes it.
#[crankworks::data]
#[derive(Clone)]
pub struct Entry {
    saga: String,
    amount: u64,
}

impl Entry {
    fn new(saga: String, amount: u64) -> Self {
        Self { saga, amount }
    }

    fn total(&self) -> u64 {
        self.amount
    }
}

crankworks::app!("sagas": Saga, Account, Pool, Hall);
