//! The sagas, with a fee on every entry. The first version would read such an entry, and overlook its fee.

#![allow(missing_docs, reason = "a test's app")]

#[path = "../../sagas/src/actors.rs"]
mod actors;

use actors::{Account, Hall, Pool, Saga};

/// A change to an account, under the name of the saga that makes it.
#[crankworks::data]
#[derive(Clone)]
pub struct Entry {
    saga: String,
    amount: u64,
    #[serde(default)]
    fee: u64,
}

impl Entry {
    fn new(saga: String, amount: u64) -> Self {
        Self { saga, amount, fee: 1 }
    }

    fn total(&self) -> u64 {
        self.amount + self.fee
    }
}

crankworks::app!("sagas": Saga, Account, Pool, Hall);
