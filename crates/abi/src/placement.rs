//! From an actor's name to its vat, and from the vat to a slot.
//!
//! Kernels, nodes and clients all compute this, so it needs no directory. Kernels own slots, not
//! vats: that is what lets a vat move without a change of name.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Address;

/// How many slots there are: enough to share evenly among a few thousand kernels.
pub const SLOTS: u32 = 1 << 16;

/// How the actors of one type are grouped into vats.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vats {
    /// Each actor is a vat, with its own share of the kernel and its own quota.
    OneEach,
    /// Actors are hashed into this many vats.
    Pool(NonZeroU32),
}

/// A vat's identity. Two vats whose names hash alike are one vat, which costs fairness but no order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VatId(#[serde(with = "crate::words")] pub u64);

/// A set of vats that always live on the same kernel.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u16);

impl Vats {
    /// The vat that hosts an actor.
    pub fn vat_of(self, actor: Address<'_>) -> VatId {
        let type_hash = xxh3_64(actor.actor_type.as_bytes());
        let actor_hash = xxh3_64_with_seed(actor.id.as_bytes(), type_hash);
        match self {
            Self::OneEach => VatId(actor_hash),
            // A pool's vats take consecutive slots, so that every kernel gets the same share.
            Self::Pool(size) => VatId(type_hash.wrapping_add(actor_hash % u64::from(size.get()))),
        }
    }

    /// The vat at a place in a type's pool, if it has one that large.
    pub fn in_pool(self, actor_type: &str, place: u32) -> Option<VatId> {
        let vat = VatId(xxh3_64(actor_type.as_bytes()).wrapping_add(place.into()));
        self.place_in_pool(actor_type, vat).map(|_| vat)
    }

    /// The reverse of [`in_pool`](Self::in_pool).
    pub fn place_in_pool(self, actor_type: &str, vat: VatId) -> Option<u32> {
        let Self::Pool(size) = self else { return None };
        let place = vat.0.wrapping_sub(xxh3_64(actor_type.as_bytes()));
        u32::try_from(place).ok().filter(|place| *place < size.get())
    }

    /// The name of an actor's vat, for people: `firm/f1`, or `contract#17` in a pool.
    pub fn vat_name(self, actor: Address<'_>) -> String {
        match self.place_in_pool(actor.actor_type, self.vat_of(actor)) {
            None => format!("{}/{}", actor.actor_type, actor.id),
            Some(place) => format!("{}#{place}", actor.actor_type),
        }
    }
}

impl VatId {
    /// The slot that this vat belongs to.
    pub fn slot(self) -> Slot {
        Slot((self.0 % u64::from(SLOTS)) as u16)
    }
}

impl Slot {
    /// The number of the kernel that owns this slot in a cluster where none has moved.
    pub fn home(self, kernels: u32) -> u32 {
        u32::from(self.0) % kernels
    }
}
