//! What an actor owns, for an auditor who has each of its parts at one cut.

use std::collections::BTreeMap;

use crate::crank::parts::books::Books;
use crate::escrow::{Part, Split, Sums};
use crate::guest::Halt;
use crate::{ActorId, Fault, Kernel};

/// What one part of an actor has in its escrow: the actor itself, or a branch.
#[derive(Debug, Clone, Default)]
pub struct Holdings {
    split: Split,
    has_split: bool,
    part: Part,
}

impl Holdings {
    /// How many branches the actor has, if this is the actor itself. They are on the kernels below that number.
    pub fn branches(&self) -> u32 {
        self.split.branches
    }

    /// Whether the actor has branches, or has had any.
    pub fn has_split(&self) -> bool {
        self.has_split
    }

    /// What the actor owns together with those branches, amounts on their way from one part to another included.
    /// Nothing  if the parts are not of one cut.
    pub fn total(&self, branches: &BTreeMap<u32, Self>) -> Option<BTreeMap<String, u64>> {
        let (mut sums, unopened) = (Sums::default(), Self::default());
        for number in 0..self.branches() {
            sums.add_branch(self.split, number, &branches.get(&number).unwrap_or(&unopened).part)?;
        }
        sums.add(self.part.holds, &self.part.owned);
        sums.is_possible().then(|| {
            let owned = sums.amounts.into_iter().filter(|(_, amount)| *amount != 0);
            owned.map(|(asset, amount)| (asset, amount.cast_unsigned())).collect()
        })
    }
}

impl Kernel {
    /// Nothing if the actor's type has no escrow.
    pub fn holdings(&self, part: &ActorId) -> Result<Option<Holdings>, Fault> {
        let (state, address) = (&self.state, part.address());
        let read = || {
            let mut books = Books::open(state, address, u64::MAX)?;
            let (split, has_split) = (books.status().split(), books.status().has_split());
            Ok(Holdings { split, has_split, part: books.owned(None)? })
        };
        state.has_escrow(address).then(read).transpose().map_err(|halt: Halt| {
            halt.into_failure().map_or_else(|fault| fault, |why| Fault::Damaged(why.message))
        })
    }
}
