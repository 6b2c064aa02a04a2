//! Which actors the [events](crate::crank::txn::events) of a transaction concern.

use std::ops::{BitAnd, BitOr};

use crank_abi::Address;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A set of names, of actors or of locks, with one bit, by hash, for each. It may seem to have others too.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Names(u64);

/// What a transaction's thread of control knows of its events.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EventNames {
    /// The actors that parts other than the root have destroyed.
    pub ended: Names,
    /// Those that such parts have addressed events to.
    pub addressed: Names,
    /// Those whose events are published on their own kernels, as earlier attempts have taught it.
    pub redirected: Names,
}

impl Names {
    pub fn of(Address { actor_type, id }: Address<'_>) -> Self {
        Self::of_hash(xxh3_64_with_seed(id.as_bytes(), xxh3_64(actor_type.as_bytes())))
    }

    pub fn of_hash(hash: u64) -> Self {
        Self(1 << (hash % 64))
    }

    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn may_have(self, actor: Address<'_>) -> bool {
        !(self & Self::of(actor)).is_empty()
    }
}

impl BitOr for Names {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Names {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl EventNames {
    pub fn add(&mut self, other: Self) {
        (self.ended, self.addressed) = (self.ended | other.ended, self.addressed | other.addressed);
    }
}
