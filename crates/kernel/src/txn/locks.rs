//! Who holds which lock on this kernel, and who waits for it.
//!
//! Deadlock is prevented by wound-wait: a transaction waits for older holders, and has younger ones start again. One that
//! waits leaves a *claim*, which keeps younger ones from taking that lock first.

use std::collections::BTreeMap;
use std::fmt::Debug;

use crank_abi::{TimerId, VatId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::KernelId;
use crate::actors::ActorName;
use crate::api::slots::Slots;
use crate::collections::lookup::Lookup;
use crate::messages::message::{Lane, Sender};
use crate::messages::txn::{LogicalTime, TxnId};
use crate::txn::record::Kernels;

/// A hash of what is locked. Two that collide only wait for each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Lock(#[serde(with = "crank_abi::words")] u64);

/// What can be locked of one actor.
#[derive(Clone, Copy)]
pub(crate) enum Item<'a> {
    /// Whether it has a root value. Every handler reads this.
    Existence,
    Fields,
    Row(&'a str, &'a [u8]),
    /// A range reads all of a map, and a write to a row changes part of it.
    Map(&'a str),
    /// Its fields and rows together. A view that is not part of a transaction reads this.
    State,
    Timer(TimerId),
    /// What tells it from earlier actors of the same name.
    Life,
    /// That its escrow stays where it is. A `destroy` and the closing of a branch need this alone.
    Escrow,
    /// A part has a change to this asset. A recall of rights needs this alone, and a refusal asks who has it.
    Asset(&'a str),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mode {
    Shared,
    /// The holder changes some of it, under a finer lock or a hold. Others may do the same.
    Partial,
    Exclusive,
}

/// The smaller is the older.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Age {
    pub began: LogicalTime,
    pub txn: TxnId,
}

/// It follows from the records of the transactions.
pub(crate) struct Locks {
    slots: Slots,
    held: Lookup<Lock, Holders>,
    claims: BTreeMap<(Lock, Age), Mode>,
}

/// Invariant: there is one at least, and only one if the mode is exclusive.
#[derive(Debug)]
struct Holders {
    mode: Mode,
    /// Oldest first.
    ages: SmallVec<[Age; 1]>,
    /// How many have their roots on each kernel, in the order of kernels. It is empty for as long as there is one holder.
    roots: Vec<(KernelId, usize)>,
}

impl Lock {
    /// Set in the locks of fields and rows, and in no others.
    const OF_DATA: u64 = 1 << 63;

    pub fn of(actor: &ActorName, item: Item<'_>) -> Self {
        let actor = xxh3_64(actor.bytes());
        let named = |kind: u64, name: &[u8]| xxh3_64_with_seed(name, actor.wrapping_add(kind));
        let hash = match item {
            Item::Existence => actor,
            Item::Fields => actor.wrapping_add(1),
            Item::State => actor.wrapping_add(2),
            Item::Life => actor.wrapping_add(3),
            Item::Escrow => actor.wrapping_add(4),
            Item::Map(map) => named(5, map.as_bytes()),
            Item::Row(map, key) => xxh3_64_with_seed(key, named(6, map.as_bytes())),
            Item::Timer(timer) => named(7, &timer.0.to_le_bytes()),
            Item::Asset(asset) => named(8, asset.as_bytes()),
        };
        match item {
            Item::Fields | Item::Row(..) | Item::Map(_) | Item::State => Self(hash | Self::OF_DATA),
            _ => Self(hash & !Self::OF_DATA),
        }
    }

    pub fn is_of_data(self) -> bool {
        self.0 & Self::OF_DATA != 0
    }

    /// A message that leaves only at the commit keeps its place in its lane with this.
    pub fn of_lane(Lane { to, from }: Lane) -> Self {
        let from = if let Sender::Vat(VatId(from)) = from { from } else { 0 };
        Self(xxh3_64_with_seed(&to.0.to_le_bytes(), from) & !Self::OF_DATA)
    }
}

impl Mode {
    fn goes_with(self, other: Self) -> bool {
        self == other && self != Self::Exclusive
    }

    /// The least that gives both.
    fn and(self, other: Self) -> Self {
        if self == other { self } else { Self::Exclusive }
    }
}

impl Age {
    const OLDEST: Self = Self { began: LogicalTime(0), txn: TxnId { vat: VatId(0), number: 0 } };
}

impl Holders {
    fn count_root(&mut self, kernel: KernelId) {
        match self.roots.binary_search_by_key(&kernel, |it| it.0) {
            Ok(place) => self.roots[place].1 += 1,
            Err(place) => self.roots.insert(place, (kernel, 1)),
        }
    }
}

impl Locks {
    pub fn new(slots: Slots) -> Self {
        Self { slots, held: Lookup::default(), claims: BTreeMap::new() }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.held.len() == 0
    }

    /// Its holders, oldest first.
    pub fn holders(&self, lock: Lock) -> &[Age] {
        self.held.get(&lock).map_or(&[], |it| &it.ages)
    }

    /// The kernels on which the other holders have their roots.
    pub fn roots_of_others(&self, lock: Lock, user: Age) -> Kernels {
        let Some(held) = self.held.get(&lock) else { return Kernels::new() };
        let root = |age: &Age| self.slots.owner(age.txn.vat);
        let only = held.roots.is_empty().then(|| (root(&held.ages[0]), 1));
        let own = held.ages.binary_search(&user).is_ok().then(|| (root(&user), 1));
        held.roots
            .iter()
            .copied()
            .chain(only)
            .filter(|it| Some(*it) != own)
            .map(|it| it.0)
            .collect()
    }

    /// Whether another holds it in a way that stands against this use.
    #[inline]
    pub fn is_held_against(&self, lock: Lock, mode: Mode, user: TxnId) -> bool {
        self.held.get(&lock).is_some_and(|held| {
            !held.mode.goes_with(mode) && held.ages.iter().any(|it| it.txn != user)
        })
    }

    /// Takes a lock, unless a holder or an older claim is in the way. Gives the mode in which it is now held, if that is news.
    pub fn take(&mut self, lock: Lock, wanted: Mode, age: Age) -> Result<Option<Mode>, Mode> {
        let held = self.held.get(&lock).filter(|it| it.ages.binary_search(&age).is_ok());
        let mode = held.map_or(wanted, |it| it.mode.and(wanted));
        if held.is_some_and(|it| it.mode == mode) {
            return Ok(None);
        }
        let mut older = self.claims.range((lock, Age::OLDEST)..(lock, age));
        if self.is_held_against(lock, mode, age.txn) || older.any(|(_, it)| !it.goes_with(mode)) {
            return Err(mode);
        }
        self.add(lock, mode, age);
        Ok(Some(mode))
    }

    /// Notes a lock that is held, without a check.
    pub fn add(&mut self, lock: Lock, mode: Mode, age: Age) {
        let Some(held) = self.held.get_mut(&lock) else {
            return self.held.add(lock, Holders { mode, ages: [age].into(), roots: Vec::new() });
        };
        held.mode = held.mode.and(mode);
        if let Err(place) = held.ages.binary_search(&age) {
            if held.roots.is_empty() {
                held.count_root(self.slots.owner(held.ages[0].txn.vat));
            }
            held.count_root(self.slots.owner(age.txn.vat));
            held.ages.insert(place, age);
        }
    }

    pub fn release(&mut self, lock: Lock, age: Age) {
        let Some(held) = self.held.get_mut(&lock) else { return };
        if let Ok(place) = held.ages.binary_search(&age) {
            held.ages.remove(place);
            let (root, is_shared) = (self.slots.owner(age.txn.vat), held.ages.len() > 1);
            held.roots.retain_mut(|(kernel, count)| {
                *count -= usize::from(*kernel == root);
                is_shared && *count > 0
            });
        }
        if held.ages.is_empty() {
            self.held.remove(&lock);
        }
    }

    pub fn claim(&mut self, lock: Lock, mode: Mode, age: Age) {
        self.claims.insert((lock, age), mode);
    }

    pub fn drop_claim(&mut self, lock: Lock, age: Age) {
        self.claims.remove(&(lock, age));
    }

    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    /// Whether at least so many wait for a lock.
    pub fn has_claims_on(&self, lock: Lock, count: usize) -> bool {
        self.claims.range((lock, Age::OLDEST)..).nth(count - 1).is_some_and(|it| it.0.0 == lock)
    }

    /// The oldest that waits for a lock, if it could have that now. The next is looked at once this one has had its turn.
    pub fn next_to_wake(&self, lock: Lock) -> Option<TxnId> {
        let (&(first, age), &mode) = self.claims.range((lock, Age::OLDEST)..).next()?;
        (first == lock && !self.is_held_against(lock, mode, age.txn)).then_some(age.txn)
    }

    /// All of it, in an order that is the same on every replica.
    pub fn describe(&self) -> impl Debug {
        (BTreeMap::from_iter(self.held.unordered(0).map(|(lock, held)| (lock, held))), &self.claims)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOCK: Lock = Lock(7);
    const SLOTS: Slots = Slots { epoch: 0, kernels: 3 };

    fn age(number: u64) -> Age {
        Age { began: LogicalTime(number), txn: TxnId { vat: VatId(1), number } }
    }

    #[test]
    fn readers_share_a_lock_and_one_that_is_left_alone_may_write() {
        let mut locks = Locks::new(SLOTS);
        assert_eq!(locks.take(LOCK, Mode::Shared, age(2)), Ok(Some(Mode::Shared)));
        assert_eq!(locks.take(LOCK, Mode::Shared, age(1)), Ok(Some(Mode::Shared)));
        assert_eq!(locks.take(LOCK, Mode::Shared, age(1)), Ok(None));
        assert_eq!(locks.take(LOCK, Mode::Partial, age(1)), Err(Mode::Exclusive));
        locks.release(LOCK, age(2));
        assert_eq!(locks.take(LOCK, Mode::Partial, age(1)), Ok(Some(Mode::Exclusive)));
        assert!(locks.is_held_against(LOCK, Mode::Partial, age(2).txn));
        locks.release(LOCK, age(1));
        assert!(locks.is_empty());
    }

    #[test]
    fn the_roots_of_other_holders_are_known_as_those_come_and_go() {
        let on = |vat| Age { txn: TxnId { vat: VatId(vat), number: 1 }, ..age(vat) };
        let (mut locks, ages) = (Locks::new(SLOTS), [4, 1, 2, 5, 3].map(on));
        for (step, age) in ages.iter().chain(&ages).enumerate() {
            match step < ages.len() {
                true => locks.add(LOCK, Mode::Partial, *age),
                false => locks.release(LOCK, *age),
            }
            for user in ages {
                let others = locks.holders(LOCK).iter().filter(|it| **it != user);
                let roots =
                    std::collections::BTreeSet::from_iter(others.map(|it| SLOTS.owner(it.txn.vat)));
                assert_eq!(locks.roots_of_others(LOCK, user), Kernels::from_iter(roots));
            }
        }
    }

    #[test]
    fn a_claim_bars_only_younger_ones_and_is_woken_once_it_can_be_met() {
        let mut locks = Locks::new(SLOTS);
        locks.add(LOCK, Mode::Shared, age(5));
        locks.claim(LOCK, Mode::Exclusive, age(3));
        assert_eq!(locks.take(LOCK, Mode::Shared, age(4)), Err(Mode::Shared));
        assert_eq!(locks.take(LOCK, Mode::Shared, age(2)), Ok(Some(Mode::Shared)));
        locks.release(LOCK, age(5));
        assert_eq!(locks.next_to_wake(LOCK), None);
        locks.release(LOCK, age(2));
        assert_eq!(locks.next_to_wake(LOCK), Some(age(3).txn));
    }
}
