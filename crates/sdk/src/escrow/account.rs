//! What one part of an actor records of one asset.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// One part's share in one asset.
///
/// Ownership is apart from the right to spend. `owned` changes only when a change is made here, so the
/// actor's amount is the sum of `owned` over its parts, whatever rights are on their way. A right that is
/// given to another part is set aside just as for a hold, and one that is received is the negative of that.
/// So two accounts are merged by adding them, and a hold may be taken at one part and ended at another.
///
/// The three numbers wrap around, since rights may go round any number of times. What is computed from
/// them is exact, because it always lies between 0 and 2^63 - 1.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
pub struct Account {
    /// The sum of the changes that were made at this part.
    pub owned: i64,
    /// How much of that this part may not spend.
    #[serde(default, skip_serializing_if = "is_default")]
    pub outgoing: i64,
    /// How much of its room against overflow it may not fill.
    #[serde(default, skip_serializing_if = "is_default")]
    pub incoming: i64,
    /// Set while the asset's rights are kept at the home.
    #[serde(default, skip_serializing_if = "is_default")]
    pub recall: Option<Recall>,
}

/// The home has asked for all rights to an asset. A branch uses none of the fields.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
pub struct Recall {
    /// The split in which it asked. In any other this recall means nothing.
    pub generation: u64,
    /// How many branches have yet to answer.
    pub awaited: u32,
    /// The rights stay at the home at least until then, so that a change that waits finds them.
    pub until_ms: u64,
    /// The size of a large recent change, to judge when the asset is plentiful again.
    pub large_change: i64,
}

/// The rights to one asset.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
pub struct Rights {
    /// How much may be taken out.
    pub spend: i64,
    /// How much may be put in.
    pub room: i64,
}

impl Account {
    /// The rights that are free here, at a part that began with so much room.
    pub fn rights(&self, base_room: i64) -> Rights {
        Rights {
            spend: self.owned.wrapping_sub(self.outgoing),
            room: base_room.wrapping_sub(self.owned).wrapping_sub(self.incoming),
        }
    }

    /// Sets aside what a change needs: the asset if it is negative, room if it is positive.
    pub fn hold(&mut self, change: i64) {
        self.give(Rights::needed_for(change));
    }

    /// Frees what a hold set aside and, if it commits, makes its change.
    pub fn end_hold(&mut self, change: i64, commits: bool) {
        self.receive(Rights::needed_for(change));
        if commits {
            self.owned = self.owned.wrapping_add(change);
        }
    }

    /// Gives rights up.
    pub fn give(&mut self, rights: Rights) {
        self.outgoing = self.outgoing.wrapping_add(rights.spend);
        self.incoming = self.incoming.wrapping_add(rights.room);
    }

    /// Takes rights in.
    pub fn receive(&mut self, rights: Rights) {
        self.outgoing = self.outgoing.wrapping_sub(rights.spend);
        self.incoming = self.incoming.wrapping_sub(rights.room);
    }

    /// Adds a closed branch's account.
    pub fn absorb(&mut self, other: &Self) {
        self.owned = self.owned.wrapping_add(other.owned);
        self.give(Rights { spend: other.outgoing, room: other.incoming });
    }
}

impl Rights {
    /// Whether they suffice for a change.
    pub fn allow(self, change: i64) -> bool {
        if change < 0 { change >= -self.spend } else { change <= self.room }
    }

    fn needed_for(change: i64) -> Self {
        Self { spend: -change.min(0), room: change.max(0) }
    }
}

/// The largest of the recent sizes, after one more. An unusually large one is forgotten over the next few dozen.
pub fn recent_max(before: i64, size: i64) -> i64 {
    (before - before / 16).max(size)
}

pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
