//! The transactions that hold one lock.
//!
//! Thousands may share one at a busy escrow. They come and go in about the order of their ages, so each does that near an end of a queue.

use std::collections::VecDeque;

use crate::KernelId;
use crate::api::slots::Slots;
use crate::messages::txn::TxnId;
use crate::txn::locks::Age;
use crate::txn::record::Kernels;

pub(super) enum Holders {
    One(Age),
    /// It stays so for as long as any is left.
    Many(Box<Many>),
}

#[derive(Default)]
pub(super) struct Many {
    /// Oldest first.
    ages: VecDeque<Age>,
    /// How many have their roots on each kernel, by its number.
    roots: Vec<u32>,
}

impl Holders {
    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = Age> {
        let (first, second) = match self {
            Self::One(age) => (std::slice::from_ref(age), &[][..]),
            Self::Many(many) => many.ages.as_slices(),
        };
        first.iter().chain(second).copied()
    }

    #[inline]
    pub fn has_other_than(&self, txn: TxnId) -> bool {
        match self {
            Self::One(age) => age.txn != txn,
            Self::Many(many) => many.ages.len() > 1 || many.ages[0].txn != txn,
        }
    }

    #[inline]
    pub fn contains(&self, age: Age) -> bool {
        match self {
            Self::One(own) => *own == age,
            Self::Many(many) => many.find(age).is_ok(),
        }
    }

    /// Adds one that is not there.
    pub fn add(&mut self, age: Age, slots: Slots) {
        match self {
            Self::One(first) => {
                let mut many = Box::<Many>::default();
                many.roots.resize(slots.kernels as usize, 0);
                [*first, age].into_iter().for_each(|it| many.add(it, slots));
                *self = Self::Many(many);
            }
            Self::Many(many) => many.add(age, slots),
        }
    }

    /// Says whether none is left then, in which case this must be dropped.
    #[inline]
    pub fn remove(&mut self, age: Age, slots: Slots) -> bool {
        match self {
            Self::One(own) => *own == age,
            Self::Many(many) => {
                if let Ok(place) = many.find(age) {
                    many.ages.remove(place);
                    many.roots[slots.owner(age.txn.vat).0 as usize] -= 1;
                }
                many.ages.is_empty()
            }
        }
    }

    /// The kernels on which all but this one have their roots, in order.
    pub fn roots_of_others(&self, user: Age, slots: Slots) -> Kernels {
        let root = |age: Age| slots.owner(age.txn.vat);
        match self {
            Self::One(age) => Kernels::from_iter((*age != user).then(|| root(*age))),
            Self::Many(many) => {
                let own = self.contains(user).then(|| root(user));
                let counts = (0..).map(KernelId).zip(&many.roots);
                counts.filter(|it| *it.1 > u32::from(own == Some(it.0))).map(|it| it.0).collect()
            }
        }
    }
}

impl Many {
    #[inline]
    fn find(&self, age: Age) -> Result<usize, usize> {
        match self.ages.back() {
            Some(last) if *last < age => Err(self.ages.len()),
            _ => self.ages.binary_search(&age),
        }
    }

    fn add(&mut self, age: Age, slots: Slots) {
        let (Ok(place) | Err(place)) = self.find(age);
        self.ages.insert(place, age);
        self.roots[slots.owner(age.txn.vat).0 as usize] += 1;
    }
}
