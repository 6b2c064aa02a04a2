//! From an actor's name to its vat, and from the vat to a slot.
//!
//! Kernels, nodes and clients all compute this, so it needs no directory. Kernels own slots, not
//! vats: that is what lets a vat move without a change of name.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Address, parse_branch_id};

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

/// How the actors of one type are placed. [`Manifest::vat_rule`](crate::Manifest::vat_rule) gives it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VatRule {
    own: Hashing,
    /// That of the type whose actors these are placed beside.
    beside: Option<Hashing>,
}

/// How plain ids of one type are hashed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Hashing {
    type_hash: u64,
    vats: Vats,
}

impl VatRule {
    /// The rule of a type that is placed beside no other.
    pub fn new(actor_type: &str, vats: Vats) -> Self {
        Self { own: Hashing { type_hash: xxh3_64(actor_type.as_bytes()), vats }, beside: None }
    }

    /// The same, but an id `PREFIX:NAME` lives in the slot of the other type's actor `PREFIX`.
    pub fn beside(self, other: Self) -> Self {
        Self { beside: Some(other.own), ..self }
    }

    /// The vat that hosts the actor with this id.
    #[inline]
    pub fn vat_of(self, id: &str) -> VatId {
        let in_slot = |name: &str, Slot(slot)| {
            VatId(self.own.hash(name) & !u64::from(SLOTS - 1) | u64::from(slot))
        };
        if let Some((_, kernel)) = parse_branch_id(id) {
            // Kernel K is the home of slot K.
            return in_slot(id, Slot(kernel as u16));
        }
        let Some((prefix, other)) = self.neighbor(id) else { return self.own.vat_of(id) };
        // A pool has a vat for each prefix instead, since its own vats lie in other slots.
        let name = if self.own.vats == Vats::OneEach { id } else { prefix };
        in_slot(name, other.vat_of(prefix).slot())
    }

    /// The number of the kernel that hosts the actor with this id.
    pub fn kernel_of(self, id: &str, kernels: u32) -> u32 {
        self.vat_of(id).slot().home(kernels)
    }

    /// The vat at a place in the type's pool, if it has one that large.
    pub fn in_pool(self, place: u32) -> Option<VatId> {
        let vat = VatId(self.own.type_hash.wrapping_add(place.into()));
        self.place_in_pool(vat).map(|_| vat)
    }

    /// The reverse of [`in_pool`](Self::in_pool).
    pub fn place_in_pool(self, vat: VatId) -> Option<u32> {
        let Vats::Pool(size) = self.own.vats else { return None };
        let place = vat.0.wrapping_sub(self.own.type_hash);
        u32::try_from(place).ok().filter(|place| *place < size.get())
    }

    /// Whether the actor with this id may share its vat with others.
    pub fn is_pooled(self, id: &str) -> bool {
        self.own.vats != Vats::OneEach && parse_branch_id(id).is_none()
    }

    /// The name of an actor's vat, for people: `firm/f1`, or in a pool `contract#17` or `contract/f1:*`.
    pub fn vat_name(self, Address { actor_type, id }: Address<'_>) -> String {
        let is_pooled = self.is_pooled(id);
        match (self.neighbor(id), self.place_in_pool(self.vat_of(id))) {
            (Some((prefix, _)), _) if is_pooled => format!("{actor_type}/{prefix}:*"),
            (_, Some(place)) if is_pooled => format!("{actor_type}#{place}"),
            _ => format!("{actor_type}/{id}"),
        }
    }

    #[inline]
    fn neighbor(self, id: &str) -> Option<(&str, Hashing)> {
        let other = self.beside?;
        Some((prefix_of(id)?, other))
    }
}

/// The `PREFIX` of an id `PREFIX:NAME`.
#[inline]
pub fn prefix_of(id: &str) -> Option<&str> {
    id.get(..id.bytes().position(|byte| byte == b':')?)
}

impl Hashing {
    #[inline]
    fn hash(self, id: &str) -> u64 {
        xxh3_64_with_seed(id.as_bytes(), self.type_hash)
    }

    #[inline]
    fn vat_of(self, id: &str) -> VatId {
        VatId(match self.vats {
            Vats::OneEach => self.hash(id),
            // A pool's vats take consecutive slots, so that every kernel gets the same share.
            Vats::Pool(size) => self.type_hash.wrapping_add(self.hash(id) % u64::from(size.get())),
        })
    }
}

impl VatId {
    /// The slot that this vat belongs to.
    #[inline]
    pub fn slot(self) -> Slot {
        Slot((self.0 % u64::from(SLOTS)) as u16)
    }
}

impl Slot {
    /// The number of the kernel that owns this slot in a cluster where none has moved.
    #[inline]
    pub fn home(self, kernels: u32) -> u32 {
        u32::from(self.0) % kernels
    }
}

#[test]
fn a_prefix_gives_its_actors_slot_and_a_branch_lives_on_its_kernel() {
    let firms = VatRule::new("firm", Vats::OneEach);
    let plain = VatRule::new("contract", Vats::Pool(NonZeroU32::new(4096).unwrap()));
    let contracts = plain.beside(firms);
    assert_eq!(contracts.vat_of("ada:c1:x").slot(), firms.vat_of("ada").slot());
    assert_eq!(contracts.vat_of("ada:c1"), contracts.vat_of("ada:*"));
    assert_ne!(contracts.vat_of("ada:c1"), firms.vat_of("ada"));
    assert_eq!(contracts.vat_of("c1"), plain.vat_of("c1"));
    for kernel in 0..7 {
        assert_eq!(firms.kernel_of(&crate::branch_id("ada", kernel), 7), kernel);
    }
}
