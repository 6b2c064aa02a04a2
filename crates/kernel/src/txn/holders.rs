//! The transactions that hold one lock. Thousands may share one at a busy escrow, so none is searched for.

use crate::KernelId;
use crate::api::slots::Slots;
use crate::collections::lookup::Lookup;
use crate::messages::txn::{LogicalTime, TxnId};
use crate::txn::locks::Age;
use crate::txn::record::Kernels;

pub(super) enum Holders {
    One(Age),
    /// It stays so for as long as any is left.
    Many(Box<Many>),
}

pub(super) struct Many {
    began: Lookup<TxnId, LogicalTime>,
    /// How many have their roots on each kernel, by its number.
    roots: Vec<u32>,
}

impl Holders {
    /// In an order that differs on every replica.
    pub fn unordered(&self) -> impl Iterator<Item = Age> {
        let (one, many) = match self {
            Self::One(age) => (Some(*age), None),
            Self::Many(many) => (None, Some(many.began.unordered(0))),
        };
        one.into_iter().chain(many.into_iter().flatten().map(|&(txn, began)| Age { began, txn }))
    }

    pub fn oldest_first(&self) -> Vec<Age> {
        let mut ages = Vec::from_iter(self.unordered());
        ages.sort_unstable();
        ages
    }

    #[inline]
    pub fn has_other_than(&self, txn: TxnId) -> bool {
        matches!(self, Self::Many(many) if many.began.len() > 1) || !self.contains(txn)
    }

    #[inline]
    pub fn contains(&self, txn: TxnId) -> bool {
        match self {
            Self::One(own) => own.txn == txn,
            Self::Many(many) => many.began.get(&txn).is_some(),
        }
    }

    /// Adds one that is not there.
    pub fn add(&mut self, age: Age, slots: Slots) {
        match self {
            Self::One(first) => {
                let mut many =
                    Many { began: Lookup::new(), roots: vec![0; slots.kernels as usize] };
                [*first, age].into_iter().for_each(|it| many.add(it, slots));
                *self = Self::Many(Box::new(many));
            }
            Self::Many(many) => many.add(age, slots),
        }
    }

    /// Says whether none is left then, in which case this must be dropped.
    #[inline]
    pub fn remove(&mut self, txn: TxnId, slots: Slots) -> bool {
        match self {
            Self::One(own) => own.txn == txn,
            Self::Many(many) => {
                if many.began.remove(&txn).is_some() {
                    many.roots[slots.owner(txn.vat).0 as usize] -= 1;
                }
                many.began.len() == 0
            }
        }
    }

    /// The kernels on which all but this one have their roots, in order.
    pub fn roots_of_others(&self, user: TxnId, slots: Slots) -> Kernels {
        match self {
            Self::One(own) => {
                Kernels::from_iter((own.txn != user).then(|| slots.owner(own.txn.vat)))
            }
            Self::Many(many) => {
                let own = self.contains(user).then(|| slots.owner(user.vat));
                let counts = (0..).map(KernelId).zip(&many.roots);
                counts.filter(|it| *it.1 > u32::from(own == Some(it.0))).map(|it| it.0).collect()
            }
        }
    }
}

impl Many {
    fn add(&mut self, age: Age, slots: Slots) {
        self.began.add(age.txn, age.began);
        self.roots[slots.owner(age.txn.vat).0 as usize] += 1;
    }
}
