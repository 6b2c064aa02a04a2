//! A small summary of many names.

use std::ops::{BitAnd, BitOr};

use crank_abi::Address;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A set of names, of actors or of locks, with one bit, by hash, for each. It may seem to have others too.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Names(u64);

impl Names {
    pub const ALL: Self = Self(u64::MAX);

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
