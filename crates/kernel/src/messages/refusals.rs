//! What a transaction knows of the refusals that [no lock keeps true](crate::crank::txn::refusal_order).

use serde::{Deserialize, Serialize};

/// It travels with the thread of control, and is blank until an escrow has refused without a lock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Refusals {
    pub unlocked: Unlocked,
    pub locking: Locking,
    /// How many passes of this attempt have come before.
    pub pass: u8,
    /// Whether this pass, if it is not the first, has taken a lock or a hold that the earlier ones had not.
    pub has_grown: bool,
}

/// Which refusals lock their assets. An attempt that has needed more is followed by one that takes more.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Locking {
    /// Those of a calm actor, if they need not wait for that.
    #[default]
    WhereCalm,
    /// Those of any actor, on the same condition.
    WhereFree,
    /// All, and they wait for that.
    Always,
}

/// The refusals of one pass that have taken no lock. A rerun meets the same ones again, so each has a name.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Unlocked {
    #[default]
    None,
    /// On this kernel, after so many calls had left a kernel, and at this ask.
    One(u32, u32, u32),
    Several,
}

impl Refusals {
    #[inline]
    pub fn are_all_locked(&self) -> bool {
        matches!(self.unlocked, Unlocked::None)
    }

    pub fn add(&mut self, more: Unlocked) {
        self.unlocked = match (self.unlocked, more) {
            (Unlocked::None, only) | (only, Unlocked::None) => only,
            (own, more) if own == more => own,
            _ => Unlocked::Several,
        };
    }

    /// Adds what a call beside this one has met.
    pub fn merge(&mut self, other: Self) {
        self.add(other.unlocked);
        self.has_grown |= other.has_grown;
    }
}
