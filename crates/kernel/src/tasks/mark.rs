//! What a task has done that has no [undo](crate::tasks::undo).

use std::ops::BitOrAssign;

use crank_abi::Failure;
use serde::{Deserialize, Serialize};

const EFFECT: u8 = 1;
const CREDIT: u8 = 2;
const DEBIT: u8 = 4;

/// How a stalled task's failure tells its caller, and an operator, of the amounts that it leaves.
const WORDS: [(u8, &str); 2] =
    [(CREDIT, "; a credit has no undo"), (DEBIT, "; a debit has no undo")];

/// Whether there is such an effect, and whether any has added to an escrow or taken from one.
///
/// Before version 3 of the rules this was a `bool`, which has the same bytes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Mark(u8);

impl Mark {
    /// For changes of which nothing is known.
    pub const ANY_AMOUNTS: Self = Self(EFFECT | CREDIT | DEBIT);

    pub fn of_amounts(changes: impl Iterator<Item = i128>) -> Self {
        let sign = |change| if change > 0 { CREDIT } else { DEBIT };
        Self(changes.filter(|it| *it != 0).fold(0, |bits, change| bits | EFFECT | sign(change)))
    }

    pub fn is_set(self) -> bool {
        self.0 != 0
    }

    /// Whether both have a credit, or both a debit.
    pub fn leans_like(self, other: Self) -> bool {
        self.0 & other.0 & !EFFECT != 0
    }

    /// The byte that follows the undos of a handover, if it has amounts.
    pub fn trailer(self) -> Option<u8> {
        (self.0 > EFFECT).then_some(self.0)
    }

    pub fn from_trailer(trailer: &[u8]) -> Self {
        Self(trailer.first().copied().unwrap_or(0))
    }

    /// An empty list of undos with that byte, or else nothing.
    #[inline]
    pub fn without_undos(self) -> &'static [u8] {
        const LISTS: [&[u8]; 4] =
            [&[], &[0, EFFECT | CREDIT], &[0, EFFECT | DEBIT], &[0, EFFECT | CREDIT | DEBIT]];
        LISTS[usize::from(self.0 >> 1 & 3)]
    }

    pub fn tell_in(self, failure: &mut Failure) {
        let untold = self.0 & !Self::told_in(failure).0;
        failure.message.extend(WORDS.iter().filter(|it| untold & it.0 != 0).map(|it| it.1));
    }

    pub fn told_in(failure: &Failure) -> Self {
        let told = WORDS.iter().filter(|it| failure.message.contains(it.1));
        Self(told.fold(0, |bits, it| bits | EFFECT | it.0))
    }
}

impl From<bool> for Mark {
    fn from(has_effect: bool) -> Self {
        Self(has_effect.into())
    }
}

impl<T: Into<Self>> BitOrAssign<T> for Mark {
    #[inline]
    fn bitor_assign(&mut self, other: T) {
        self.0 |= other.into().0;
    }
}
