//! Transactions: what a kernel remembers of those that have not ended in the crank that began them.
//!
//! A call inside a transaction runs its callee at once, in the same crank. So most transactions are one crank with one
//! write set, and leave nothing here. One gets a [`Record`] only if it calls another kernel, or has to wait.
//!
//! The kernel where it began is its *root*, and alone decides. One thread of control travels, and each kernel that it reaches has a
//! *part*. A part other than the root keeps [locks](locks), [holds](holds) and [its changes](prepared), so its reply is its vote. The root
//! keeps only its [tape](tape). When the reply comes it runs again, on the state of that moment. If it makes the same calls it commits
//! in that crank, and otherwise it starts again, now locking like any part.
//!
//! Any other crank that meets a lock waits here too, as a root with an empty tape.
//!
//! This folder is the state. [`crank::txn`](crate::crank::txn) runs it, and [`messages::txn`](crate::messages::txn) has what the parts say.

pub mod crowds;
pub mod decisions;
pub mod doubts;
pub mod flushes;
mod holders;
pub mod holds;
pub mod locks;
pub mod paces;
pub mod prepared;
pub mod record;
pub mod scope;
pub mod sends;
pub mod spare;
pub mod tape;
pub mod time;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use crank_abi::VatId;

use self::crowds::Crowds;
use self::decisions::Decisions;
use self::doubts::Doubts;
use self::flushes::Flushes;
use self::locks::{Age, Lock, Locks};
use self::paces::Paces;
use self::record::{Record, Wait};
use self::time::TimesAhead;
use crate::api::rules::WAITING_MAX;
use crate::api::slots::Slots;
use crate::checkpoint::changes::Register;
use crate::checkpoint::table::HashedTable;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::message::{Handle, Lane, Waiter};
use crate::messages::txn::{LogicalTime, TxnId};
use crate::streams::stream::Streams;
use crate::{BatchIndex, Fault, KernelId, Time};

/// Invariant: `locks` has the locks of every record, also of the one that is taken out to run. `index` covers only those in the table.
pub(crate) struct Transactions {
    records: HashedTable<TxnId, Box<Record>>,
    clock: Register<(), LogicalTime>,
    pub crowds: Register<(), Crowds>,
    pub flushes: Register<(), Flushes>,
    paces: Register<(), Paces>,
    pub times_ahead: Register<(), TimesAhead>,
    pub locks: Locks,
    pub decisions: Decisions,
    pub doubts: Doubts,
    index: Index,
    /// The locks whose next claimant may be due, since the last crank.
    freed: Vec<Lock>,
}

/// It follows from the records.
#[derive(Debug, Default)]
struct Index {
    bytes: u64,
    behind_messages: BTreeSet<(Lane, Age)>,
    /// Each is listed under one of the kernels that it waits for.
    for_flushes: BTreeSet<(KernelId, BatchIndex, TxnId)>,
    for_rights: BTreeMap<u64, TxnId>,
    checks: BTreeSet<(Time, TxnId)>,
    waiting_at: BTreeMap<VatId, Waiting>,
    /// The roots that a workflow has called.
    callees: BTreeMap<Handle, TxnId>,
}

/// How many wait for one vat's actors, and how many of those for a lock that they will keep.
#[derive(Debug, Clone, Copy, Default)]
struct Waiting {
    all: u64,
    keeping: u64,
}

impl Transactions {
    pub fn restore(saved: &mut Saved, streams: &Streams, slots: Slots) -> Result<Self, Fault> {
        let clock = saved.take::<(), _>(Section::LogicalClock)?.remove(&());
        let crowds = saved.take::<(), _>(Section::Crowds)?.remove(&());
        let flushes = saved.take::<(), _>(Section::Flushes)?.remove(&());
        let paces = saved.take::<(), _>(Section::Paces)?.remove(&());
        let times_ahead = saved.take::<(), _>(Section::TimesAhead)?.remove(&());
        let mut all = Self {
            records: HashedTable::restore(Section::Transactions, saved)?,
            clock: Register::new(Section::LogicalClock, (), clock),
            crowds: Register::new(Section::Crowds, (), crowds),
            flushes: Register::new(Section::Flushes, (), flushes),
            paces: Register::new(Section::Paces, (), paces),
            times_ahead: Register::new(Section::TimesAhead, (), times_ahead),
            locks: Locks::new(slots),
            decisions: Decisions::of(streams)?,
            doubts: Doubts::default(),
            index: Index::default(),
            freed: Vec::new(),
        };
        for record in all.records.values() {
            record.locks.iter().for_each(|&(lock, mode)| all.locks.add(lock, mode, record.age()));
            all.index.add(record, &mut all.locks);
            all.doubts.add(record);
        }
        Ok(all)
    }

    /// A time that is later than all that this kernel has given or seen.
    #[inline]
    pub fn tick(&mut self, now: Time) -> LogicalTime {
        *self.clock = self.next_tick(now);
        *self.clock
    }

    /// What the next tick would give.
    #[inline]
    pub fn next_tick(&self, now: Time) -> LogicalTime {
        LogicalTime(self.clock.0.saturating_add(1)).max(LogicalTime::at(now))
    }

    #[inline]
    pub fn see(&mut self, time: LogicalTime) {
        *self.clock = time.max(*self.clock);
    }

    pub fn clock(&self) -> LogicalTime {
        *self.clock
    }

    /// Takes back the ticks since it had this time.
    pub fn set_clock(&mut self, time: LogicalTime) {
        *self.clock = time;
    }

    /// About how much memory the records take.
    pub fn bytes(&self) -> u64 {
        self.index.bytes
    }

    pub fn get(&self, txn: TxnId) -> Option<&Record> {
        self.records.get(&txn).map(|record| &**record)
    }

    /// All records, in an order that is the same on every replica. This sorts them, so it is for rare occasions.
    pub fn sorted(&self) -> impl Iterator<Item = &Record> {
        self.records.sorted().map(|(_, record)| &**record)
    }

    /// The same in an order that differs.
    pub fn unordered(&self) -> impl Iterator<Item = &Record> {
        self.records.values().map(|record| &**record)
    }

    /// Takes a record out. It keeps its locks, and no longer waits.
    pub fn take(&mut self, txn: TxnId) -> Option<Box<Record>> {
        let record = self.records.remove(&txn)?;
        self.index.remove(&record, &mut self.locks);
        self.doubts.remove(&record);
        if let Wait::Lock { lock, .. } = record.wait {
            self.freed.push(lock);
        }
        if let Some(vat) = record.wait.vat().filter(|it| !self.index.waiting_at.contains_key(it)) {
            self.paces.forget(vat);
        }
        Some(record)
    }

    pub fn put(&mut self, record: Box<Record>) {
        self.index.add(&record, &mut self.locks);
        self.doubts.add(&record);
        self.records.add(&record.id(), record);
    }

    pub fn release_locks(&mut self, record: &mut Record) {
        let (age, is_awaited) = (record.age(), self.locks.has_claims());
        for (lock, _) in record.locks.drain(..) {
            self.locks.release(lock, age);
            self.freed.extend(is_awaited.then_some(lock));
        }
    }

    /// Releases the locks of fields and rows that it had not yet at this place of its list. It keeps those that guard holds.
    pub fn release_data_locks(&mut self, record: &mut Record, first: usize) {
        let (age, later) = (record.age(), record.locks.split_off(first));
        let earlier = BTreeSet::from_iter(record.locks.iter().map(|it| it.0));
        for (lock, mode) in later {
            if lock.is_of_data() && !earlier.contains(&lock) {
                self.locks.release(lock, age);
                self.freed.push(lock);
            } else {
                record.locks.push((lock, mode));
            }
        }
    }

    #[inline(always)]
    pub fn has_freed_locks(&self) -> bool {
        !self.freed.is_empty()
    }

    /// Those that can now have a lock that they wait for.
    pub fn take_claimants(&mut self) -> Vec<TxnId> {
        mem::take(&mut self.freed)
            .into_iter()
            .filter_map(|it| self.locks.next_to_wake(it))
            .collect()
    }

    /// Each one that waits for the messages ahead of a call, with that lane.
    pub fn behind_messages(&self) -> impl Iterator<Item = (Lane, Age)> {
        self.index.behind_messages.iter().copied()
    }

    /// Takes in a kernel's `Flushed`, and gives those that wait for no other now.
    pub fn take_flush(&mut self, kernel: KernelId, batch: BatchIndex) -> Vec<TxnId> {
        self.flushes.note_answer(kernel, batch);
        let listed = self.index.for_flushes.range((kernel, BatchIndex(0), TxnId::default())..);
        let listed = listed.take_while(|it| it.0 == kernel && it.1 <= batch);
        let mut due = Vec::from_iter(listed.map(|it| it.2));
        due.retain(|txn| {
            let mut record = self.take(*txn).expect("it waits");
            let Wait::Flush { batch, kernels, .. } = &mut record.wait else {
                unreachable!("it waits for that")
            };
            kernels.retain(|it| !self.flushes.has_answered(*it, *batch));
            let is_last = kernels.is_empty();
            self.put(record);
            is_last
        });
        due
    }

    pub fn awaiting_rights(&self, ticket: u64) -> Option<TxnId> {
        self.index.for_rights.get(&ticket).copied()
    }

    pub fn next_check(&self) -> Option<Time> {
        self.index.checks.first().map(|check| check.0)
    }

    pub fn checks_due(&self, now: Time) -> impl Iterator<Item = TxnId> {
        self.index.checks.iter().take_while(move |it| it.0 <= now).map(|it| it.1)
    }

    /// How full a vat is with those that wait for its locks or amounts, if `whole` is all that it can take.
    #[inline]
    pub fn fill_of(&self, vat: VatId, whole: u64) -> u64 {
        let Some(Waiting { all, keeping }) = self.index.waiting_at.get(&vat) else { return 0 };
        let part = |count: u64, most: u64| count.saturating_mul(whole) / most;
        part(*all, WAITING_MAX).max(part(*keeping, self.paces.limit(vat)))
    }

    /// Notes that one which was taken out is about to get a lock of this vat, and to keep it.
    pub fn count_served(&mut self, vat: VatId, now: Time) {
        let waiting = self.index.waiting_at.get(&vat).map_or(0, |it| it.keeping);
        self.paces.count(vat, waiting, now);
    }

    /// The root that is to answer a call or a request.
    pub fn answering(&self, handle: Handle) -> Option<TxnId> {
        if !matches!(handle.waiter, Waiter::Client(_)) {
            return self.index.callees.get(&handle).copied();
        }
        let is_it = |it: &&Record| {
            let root = it.root.as_ref().filter(|root| root.is_admitted);
            root.and_then(|root| root.handle).is_some_and(|own| own.waiter == handle.waiter)
        };
        self.unordered().find(is_it).map(Record::id)
    }

    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.records.scrub(budget, |record| record.check())
    }
}

impl Index {
    fn add(&mut self, record: &Record, locks: &mut Locks) {
        let txn = record.id();
        self.bytes += record.bytes();
        match &record.wait {
            &Wait::Lock { lock, mode, .. } => locks.claim(lock, mode, record.claimant()),
            Wait::Messages(_) | Wait::Lane(..) => {
                self.behind_messages.extend(record.awaited_lane())
            }
            Wait::Flush { batch, kernels, .. } => {
                self.for_flushes.extend(kernels.last().map(|kernel| (*kernel, *batch, txn)))
            }
            &Wait::Rights { ticket, .. } => _ = self.for_rights.insert(ticket, txn),
            Wait::Replies { .. }
            | Wait::Decision
            | Wait::Wake
            | Wait::Turn
            | Wait::Moved(_)
            | Wait::Time(_)
            | Wait::Debits { .. } => {}
        }
        if let Some(vat) = record.wait.vat() {
            let waiting = self.waiting_at.entry(vat).or_default();
            waiting.all += 1;
            waiting.keeping += u64::from(record.waits_to_keep());
        }
        self.checks.extend(record.check_at.map(|time| (time, txn)));
        self.callees.extend(record.caller().map(|handle| (handle, txn)));
    }

    fn remove(&mut self, record: &Record, locks: &mut Locks) {
        let txn = record.id();
        self.bytes -= record.bytes();
        match &record.wait {
            &Wait::Lock { lock, .. } => locks.drop_claim(lock, record.claimant()),
            Wait::Messages(_) | Wait::Lane(..) => {
                _ = record.awaited_lane().map(|it| self.behind_messages.remove(&it))
            }
            Wait::Flush { batch, kernels, .. } => {
                _ = kernels.last().map(|it| self.for_flushes.remove(&(*it, *batch, txn)))
            }
            Wait::Rights { ticket, .. } => _ = self.for_rights.remove(ticket),
            Wait::Replies { .. }
            | Wait::Decision
            | Wait::Wake
            | Wait::Turn
            | Wait::Moved(_)
            | Wait::Time(_)
            | Wait::Debits { .. } => {}
        }
        if let Some(vat) = record.wait.vat()
            && let Some(Waiting { all, keeping }) = self.waiting_at.remove(&vat)
            && all > 1
        {
            let keeping = keeping - u64::from(record.waits_to_keep());
            self.waiting_at.insert(vat, Waiting { all: all - 1, keeping });
        }
        record.check_at.inspect(|time| _ = self.checks.remove(&(*time, txn)));
        record.caller().inspect(|handle| _ = self.callees.remove(handle));
    }
}

impl Part for Transactions {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.records.checkpoint(delta);
        self.clock.checkpoint(delta);
        self.crowds.checkpoint(delta);
        self.flushes.checkpoint(delta);
        self.times_ahead.checkpoint(delta);
        self.paces.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self {
            records,
            clock,
            crowds,
            flushes,
            paces,
            times_ahead,
            locks,
            decisions,
            doubts,
            index,
            freed,
        } = self;
        records.list(listing);
        clock.list(listing);
        crowds.list(listing);
        flushes.list(listing);
        times_ahead.list(listing);
        paces.list(listing);
        listing.unsaved("Transactions::locks", || locks.describe());
        listing.unsaved("Transactions::decisions", || decisions);
        listing.unsaved("Transactions::doubts", || doubts);
        listing.unsaved("Transactions::index", || (index, freed));
    }
}
