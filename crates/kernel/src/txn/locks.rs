//! Who holds which lock on this kernel, and who waits for it.
//!
//! Deadlock is prevented by wound-wait: a transaction waits for older holders, and has younger ones start again. One that
//! waits leaves a *claim*, which keeps younger ones from taking that lock first.

use std::collections::BTreeMap;
use std::fmt::Debug;

use crank_abi::{TimerId, VatId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::actors::ActorName;
use crate::api::name_set::Names;
use crate::api::slots::Slots;
use crate::collections::lookup::Lookup;
use crate::messages::message::{Lane, Sender};
use crate::messages::txn::{LogicalTime, TxnId};
use crate::txn::holders::Holders;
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
    /// Its fields and rows together. A view that is not part of a transaction reads this, and so does an isolated task that goes on.
    State,
    Timer(TimerId),
    /// What tells it from earlier actors of the same name.
    Life,
    /// That its escrow stays where it is. A `destroy` and the closing of a branch need this alone.
    Escrow,
    /// A part has a change to this asset. A recall of rights needs this alone, and a refusal asks who has it.
    Asset(&'a str),
    /// A part adds to this asset, or has its rights lent. Refusals that are to stay true share this.
    Credits(&'a str),
    /// A part has been refused one of its assets. Whatever could bring funds, and locks no asset, needs this alone.
    Refusals,
    /// A part has an event of this actor's. Whoever emits another asks who has it.
    Events,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mode {
    Shared,
    /// The holder changes some of it, under a finer lock or a hold. Others may do the same.
    Partial,
    Exclusive,
}

/// What one that waits will do with a lock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Claimant {
    /// It only needs it to be free for one run, and so delays nobody.
    Passes,
    Keeps,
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
    /// Invariant: an exclusive one has a single holder.
    held: Lookup<Lock, (Mode, Holders)>,
    claims: BTreeMap<(Lock, Claimant, Age), Mode>,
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
            Item::Events => actor.wrapping_add(9),
            Item::Refusals => actor.wrapping_add(12),
            Item::Map(map) => named(5, map.as_bytes()),
            Item::Row(map, key) => xxh3_64_with_seed(key, named(6, map.as_bytes())),
            Item::Timer(timer) => named(7, &timer.0.to_le_bytes()),
            Item::Asset(asset) => named(8, asset.as_bytes()),
            Item::Credits(asset) => named(13, asset.as_bytes()),
        };
        match item {
            Item::Fields | Item::Row(..) | Item::Map(_) | Item::State => Self(hash | Self::OF_DATA),
            _ => Self(hash & !Self::OF_DATA),
        }
    }

    pub fn is_of_data(self) -> bool {
        self.0 & Self::OF_DATA != 0
    }

    pub fn name(self) -> Names {
        Names::of_hash(self.0)
    }

    /// Whether it is a lock of data, and seems to be one of these.
    #[inline(always)]
    pub fn is_among(self, names: Names) -> bool {
        !(names & self.name()).is_empty() && self.is_of_data()
    }

    /// It is never held. A record notes with it that it has flushed this kernel.
    pub fn of_root(kernel: crate::KernelId) -> Self {
        Self(kernel.0.into())
    }

    /// Nor is this, with which a record notes something about the lock.
    pub fn with_note(self, note: u64) -> Self {
        Self(xxh3_64_with_seed(&self.0.to_le_bytes(), note))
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

impl Locks {
    pub fn new(slots: Slots) -> Self {
        Self { slots, held: Lookup::default(), claims: BTreeMap::new() }
    }

    pub fn slots(&self) -> Slots {
        self.slots
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.held.len() == 0
    }

    /// Its holders, in an order that differs on every replica.
    pub fn unordered_holders(&self, lock: Lock) -> impl Iterator<Item = Age> {
        self.held.get(&lock).into_iter().flat_map(|it| it.1.unordered())
    }

    /// Its holders, oldest first.
    pub fn holders(&self, lock: Lock) -> Vec<Age> {
        self.held.get(&lock).map(|it| it.1.oldest_first()).unwrap_or_default()
    }

    /// The kernels on which the other holders have their roots.
    pub fn roots_of_others(&self, lock: Lock, user: Age) -> Kernels {
        self.held
            .get(&lock)
            .map(|it| it.1.roots_of_others(user.txn, self.slots))
            .unwrap_or_default()
    }

    /// Whether another holds it in a way that stands against this use.
    #[inline]
    pub fn is_held_against(&self, lock: Lock, mode: Mode, user: TxnId) -> bool {
        self.held.get(&lock).is_some_and(|it| !it.0.goes_with(mode) && it.1.has_other_than(user))
    }

    /// Takes a lock, unless a holder or an older claim is in the way. Gives the mode in which it is now held, if that is news.
    pub fn take(&mut self, lock: Lock, wanted: Mode, age: Age) -> Result<Option<Mode>, Mode> {
        let is_claimed = |mode: Mode| {
            let older = |kind| self.claims.range((lock, kind, Age::OLDEST)..(lock, kind, age));
            let older = || older(Claimant::Passes).chain(older(Claimant::Keeps));
            !self.claims.is_empty() && older().any(|(_, it)| !it.goes_with(mode))
        };
        let Some((held, holders)) = self.held.get_mut(&lock) else {
            if is_claimed(wanted) {
                return Err(wanted);
            }
            self.held.add(lock, (wanted, Holders::One(age)));
            return Ok(Some(wanted));
        };
        let is_holder = holders.contains(age.txn);
        let mode = if is_holder { held.and(wanted) } else { wanted };
        if is_holder && mode == *held {
            return Ok(None);
        }
        if !held.goes_with(mode) && holders.has_other_than(age.txn) || is_claimed(mode) {
            return Err(mode);
        }
        *held = held.and(mode);
        if !is_holder {
            holders.add(age, self.slots);
        }
        Ok(Some(mode))
    }

    /// Notes a lock that is held, without a check.
    pub fn add(&mut self, lock: Lock, mode: Mode, age: Age) {
        let Some((held, holders)) = self.held.get_mut(&lock) else {
            return self.held.add(lock, (mode, Holders::One(age)));
        };
        *held = held.and(mode);
        if !holders.contains(age.txn) {
            holders.add(age, self.slots);
        }
    }

    #[inline]
    pub fn release(&mut self, lock: Lock, age: Age) {
        self.held.remove_if(&lock, |it| it.1.remove(age.txn, self.slots));
    }

    pub fn claim(&mut self, lock: Lock, mode: Mode, (kind, age): (Claimant, Age)) {
        self.claims.insert((lock, kind, age), mode);
    }

    pub fn drop_claim(&mut self, lock: Lock, (kind, age): (Claimant, Age)) {
        self.claims.remove(&(lock, kind, age));
    }

    pub fn is_held(&self, lock: Lock) -> bool {
        self.held.get(&lock).is_some()
    }

    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    /// Whether at least so many wait for a lock.
    pub fn has_claims_on(&self, lock: Lock, count: usize) -> bool {
        let mut claims = self.claims.range((lock, Claimant::Passes, Age::OLDEST)..);
        claims.nth(count - 1).is_some_and(|it| it.0.0 == lock)
    }

    /// Who can have a lock now: one that passes, or else the oldest. The next is looked at once this one has had its turn.
    ///
    /// One that passes often has a part elsewhere, whose locks would be held for as long as it waited here.
    pub fn next_to_wake(&self, lock: Lock) -> Option<TxnId> {
        let first = |kind| {
            let (&(own, own_kind, age), &mode) =
                self.claims.range((lock, kind, Age::OLDEST)..).next()?;
            (own == lock && own_kind == kind).then_some((age, mode))
        };
        let passing = first(Claimant::Passes);
        let keeping =
            first(Claimant::Keeps).filter(|it| passing.is_none_or(|other| it.0 < other.0));
        let mut both = passing.into_iter().chain(keeping);
        both.find(|(age, mode)| !self.is_held_against(lock, *mode, age.txn)).map(|it| it.0.txn)
    }

    /// All of it, in an order that is the same on every replica.
    pub fn describe(&self) -> impl Debug {
        let held = self.held.unordered(0).map(|(lock, it)| (lock, (it.0, it.1.oldest_first())));
        (BTreeMap::from_iter(held), &self.claims)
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
                let others = locks.unordered_holders(LOCK).filter(|it| *it != user);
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
        locks.claim(LOCK, Mode::Exclusive, (Claimant::Keeps, age(3)));
        assert_eq!(locks.take(LOCK, Mode::Shared, age(4)), Err(Mode::Shared));
        assert_eq!(locks.take(LOCK, Mode::Shared, age(2)), Ok(Some(Mode::Shared)));
        locks.release(LOCK, age(5));
        assert_eq!(locks.next_to_wake(LOCK), None);
        locks.release(LOCK, age(2));
        assert_eq!(locks.next_to_wake(LOCK), Some(age(3).txn));
        locks.claim(LOCK, Mode::Exclusive, (Claimant::Passes, age(6)));
        assert_eq!(locks.next_to_wake(LOCK), Some(age(6).txn));
    }
}
