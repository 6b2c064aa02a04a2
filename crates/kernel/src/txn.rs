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
//! One that has many calls or much fuel keeps its [progress](progress) instead, and goes on from there.
//!
//! Any other crank that meets a lock waits here too, as a root with an empty tape.
//!
//! This folder is the state. [`crank::txn`](crate::crank::txn) runs it, and [`messages::txn`](crate::messages::txn) has what the parts say.

mod awaited;
pub mod crowds;
pub mod decisions;
pub mod doubts;
pub mod extensions;
pub mod flushes;
pub mod followers;
mod holders;
pub mod holds;
pub mod locks;
pub mod outcome;
pub mod prepared;
pub mod progress;
pub mod record;
pub mod restarts;
pub mod run_size;
pub mod scope;
pub mod sends;
pub mod spare;
pub mod tape;
pub mod time;
pub mod underlay;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::RangeInclusive;

use crank_abi::VatId;

use self::awaited::Awaited;
use self::crowds::Crowds;
use self::decisions::Decisions;
use self::doubts::Doubts;
use self::flushes::Flushes;
use self::followers::Followers;
use self::locks::{Age, Lock, Locks};
use self::record::{Record, Wait};
use self::restarts::Restarts;
use self::time::TimesAhead;
use crate::api::rules::WAITING_MAX;
use crate::api::slots::Slots;
use crate::checkpoint::changes::Register;
use crate::checkpoint::table::HashedTable;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::lazy_index::LazyIndex;
use crate::messages::message::{Handle, Lane, Manner, Message, Waiter};
use crate::messages::txn::{AttemptId, LogicalTime, Placing, TxnId};
use crate::streams::stream::Streams;
use crate::tasks::list_key::ListKey;
use crate::tasks::task::open_start;
use crate::{BatchIndex, Fault, KernelId, KeyDigest, Time};

/// Invariant: `locks` has the locks of every record, also of the one that is taken out to run. `index` covers only those in the table.
pub(crate) struct Transactions {
    records: HashedTable<TxnId, Box<Record>>,
    clock: Register<(), LogicalTime>,
    pub crowds: Register<(), Crowds>,
    pub flushes: Register<(), Flushes>,
    /// When a root here has last been held up while some queue was full.
    pub held_up_at: Register<(), Time>,
    pub restarts: Restarts,
    pub followers: Followers,
    pub times_ahead: Register<(), TimesAhead>,
    pub locks: Locks,
    pub decisions: Decisions,
    pub doubts: Doubts,
    index: Index,
    /// Derived, when they are needed. The first has all but the roots that wait with nothing held, of which there may be millions.
    active: LazyIndex<TxnId>,
    by_call: LazyIndex<(Handle, TxnId)>,
    by_age: LazyIndex<ListKey>,
    /// The locks whose next claimant may be due, since the last crank.
    freed: Vec<Lock>,
}

/// It follows from the records.
#[derive(Debug, Default)]
struct Index {
    bytes: u64,
    behind_messages: BTreeSet<(Lane, Age)>,
    /// The roots that have [a link](Record::link), by the lanes that they block.
    blockers: BTreeMap<Lane, TxnId>,
    /// Each is listed under one of the kernels that it waits for.
    for_flushes: BTreeSet<(KernelId, BatchIndex, TxnId)>,
    for_rights: BTreeMap<u64, TxnId>,
    checks: BTreeSet<(Time, TxnId)>,
    /// The same for the roots that wait with nothing held. Each is the start of an attempt.
    deadlines: BTreeSet<(Time, TxnId)>,
    /// For each kernel, how many [depend on its answering](Record::awaited_kernels).
    awaited: Awaited,
    waiting_at: BTreeMap<VatId, Waiting>,
    /// The roots that a workflow has called.
    callees: BTreeMap<Handle, TxnId>,
    /// The roots that clients have begun. Only one of a key can be admitted.
    requests: BTreeSet<(KeyDigest, TxnId)>,
    /// The roots that requests have moved to, by their first records.
    adopted: BTreeMap<AttemptId, TxnId>,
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
        let held_up_at = saved.take::<(), _>(Section::HeldUpAt)?.remove(&());
        let times_ahead = saved.take::<(), _>(Section::TimesAhead)?.remove(&());
        let mut all = Self {
            records: HashedTable::restore(Section::Transactions, saved)?,
            clock: Register::new(Section::LogicalClock, (), clock),
            crowds: Register::new(Section::Crowds, (), crowds),
            flushes: Register::new(Section::Flushes, (), flushes),
            held_up_at: Register::new(Section::HeldUpAt, (), held_up_at),
            restarts: Restarts::restore(saved, slots.kernels)?,
            followers: Followers::restore(saved)?,
            times_ahead: Register::new(Section::TimesAhead, (), times_ahead),
            locks: Locks::new(slots),
            decisions: Decisions::of(streams)?,
            doubts: Doubts::default(),
            index: Index { awaited: Awaited::new(slots.kernels), ..Index::default() },
            active: LazyIndex::default(),
            by_call: LazyIndex::default(),
            by_age: LazyIndex::default(),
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

    /// All but the roots that wait with nothing held, in the order of their names.
    pub fn active(&self) -> impl Iterator<Item = &Record> {
        self.active.get(self.unordered().map(active_key)).iter().filter_map(|txn| self.get(*txn))
    }

    /// The messages of the roots that are to answer these calls.
    pub fn calls_with(&self, handles: RangeInclusive<Handle>) -> impl Iterator<Item = &Message> {
        let rest = self
            .by_call
            .get(self.unordered().map(call_key))
            .range((*handles.start(), TxnId::default())..);
        let roots = rest.take_while(move |it| handles.contains(&it.0));
        roots.filter_map(|it| Some(&self.get(it.1)?.root.as_ref()?.message))
    }

    /// [One of the lists](ListKey::list).
    pub fn listed(
        &self,
        principal: Option<&str>,
        from: (Time, u64),
    ) -> impl Iterator<Item = &Record> {
        let keys = self.by_age.get(self.unordered().map(list_keys));
        ListKey::list(keys, principal, from)
            .filter_map(|it| self.get(TxnId { vat: it.vat, number: it.number }))
    }

    /// Takes a record out. It keeps its locks, and no longer waits.
    pub fn take(&mut self, txn: TxnId) -> Option<Box<Record>> {
        let record = self.records.remove(&txn)?;
        self.index.remove(&record, &mut self.locks);
        self.doubts.remove(&record);
        self.note(&record, false);
        if let Wait::Lock { lock, .. } = record.wait {
            self.freed.push(lock);
        }
        Some(record)
    }

    pub fn put(&mut self, record: Box<Record>) {
        self.index.add(&record, &mut self.locks);
        self.doubts.add(&record);
        self.note(&record, true);
        self.records.add(&record.id(), record);
    }

    #[inline(always)]
    fn note(&mut self, record: &Record, has_entered: bool) {
        self.active.note(has_entered, || active_key(record));
        self.by_call.note(has_entered, || call_key(record));
        self.by_age.note(has_entered, || list_keys(record));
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

    /// The root that blocks a lane, if that waits for other messages.
    pub fn waiting_blocker_of(&self, lane: Lane) -> Option<&Record> {
        self.get(*self.index.blockers.get(&lane)?)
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
        let woken = self.restarts.has_woken().then_some(Time(0));
        let restart = woken.or(self.index.deadlines.first().map(|it| it.0));
        let restart = restart.map(|due| due.max(self.restarts.next_room()));
        let check = self.index.checks.first().map(|check| check.0);
        check.into_iter().chain(restart).min()
    }

    /// The roots that wait with nothing held, and whose deadlines have come.
    pub fn deadlines_due(&self, now: Time) -> impl Iterator<Item = TxnId> {
        self.index.deadlines.iter().take_while(move |it| it.0 <= now).map(|it| it.1)
    }

    /// The kernels on whose answering a record depends.
    pub fn awaited_kernels(&self) -> impl Iterator<Item = KernelId> {
        self.index.awaited.kernels()
    }

    /// Lets [`Restarts`] look at a root, if that waits with nothing held.
    pub fn with_dormant<T>(
        &mut self,
        txn: TxnId,
        look: impl FnOnce(&mut Restarts, &Record) -> T,
    ) -> Option<T> {
        let record = self.records.get(&txn).filter(|it| matches!(it.wait, Wait::Wake))?;
        Some(look(&mut self.restarts, record))
    }

    /// Ends a batch.
    pub fn review_restarts(&mut self) {
        let runs = |it: &Record| matches!(it.wait, Wait::Turn | Wait::Moved(_)) || it.holds_any();
        self.restarts.review(|txn| self.records.get(&txn).is_some_and(|it| runs(it)));
    }

    pub fn checks_due(&self, now: Time) -> impl Iterator<Item = TxnId> {
        self.index.checks.iter().take_while(move |it| it.0 <= now).map(|it| it.1)
    }

    /// How full a vat is with those that wait for its locks or amounts, if `whole` is all that it can take.
    /// `budget` gives how many may wait for a lock that they will keep.
    #[inline]
    pub fn fill_of(&self, vat: VatId, whole: u64, budget: impl FnOnce() -> u64) -> u64 {
        let Waiting { all, keeping } = self.index.waiting_at.get(&vat).copied().unwrap_or_default();
        let all = all + self.followers.count_at(vat);
        if all == 0 {
            return 0;
        }
        let part = |count: u64, most: u64| count.saturating_mul(whole) / most;
        part(all, WAITING_MAX).max(part(keeping, budget()))
    }

    /// How many wait for a lock of this vat that they will keep.
    pub fn keepers_at(&self, vat: VatId) -> u64 {
        self.index.waiting_at.get(&vat).map_or(0, |it| it.keeping)
    }

    /// The root that is to answer a call or a request.
    pub fn answering(&self, handle: Handle) -> Option<TxnId> {
        let Waiter::Client(key) = handle.waiter else {
            return self.index.callees.get(&handle).copied();
        };
        let is_admitted = |it: &&Record| it.root.as_ref().is_some_and(|root| root.is_admitted);
        self.of_request(key).find(is_admitted).map(Record::id)
    }

    /// The roots of the requests that have this key.
    #[inline]
    pub fn of_request(&self, key: KeyDigest) -> impl Iterator<Item = &Record> {
        let from = self.index.requests.range((key, TxnId::default())..);
        from.take_while(move |it| it.0 == key).filter_map(|it| self.get(it.1))
    }

    /// The root that the request of this record has moved to.
    pub fn adopter_of(&self, first: AttemptId) -> Option<TxnId> {
        self.index.adopted.get(&first).copied()
    }

    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.records.scrub(budget, |record| record.check())
    }
}

fn active_key(record: &Record) -> Option<TxnId> {
    (!matches!(record.wait, Wait::Wake)).then(|| record.id())
}

/// Damage is reported by the record's next run.
fn call_key(record: &Record) -> Option<(Handle, TxnId)> {
    let start = open_start(&record.root.as_ref()?.message).ok()?;
    if let Manner::Call(handle) = start.manner { Some((handle, record.id())) } else { None }
}

fn list_keys(record: &Record) -> impl Iterator<Item = ListKey> {
    let (TxnId { vat, number }, began) = (record.id(), record.terms.began.time());
    let first = record.listed_handler().ok().flatten().into_iter();
    first.flat_map(move |(caller, _)| ListKey::all_of(caller, began, (vat, number)))
}

impl Index {
    fn checks_of(&mut self, record: &Record) -> &mut BTreeSet<(Time, TxnId)> {
        if matches!(record.wait, Wait::Wake) { &mut self.deadlines } else { &mut self.checks }
    }

    #[inline]
    fn count_awaited(&mut self, record: &Record, locks: &Locks, change: i32) {
        record.awaited_kernels(locks.slots()).for_each(|it| self.awaited.count(it, change));
    }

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
        self.checks_of(record).extend(record.check_at.map(|time| (time, txn)));
        self.count_awaited(record, locks, 1);
        self.requests.extend(record.key().map(|key| (key, txn)));
        if let (Some(_), Placing::MovedFrom(first)) = (&record.root, record.terms.placing) {
            self.adopted.insert(first, txn);
        }
        record.link().inspect(|link| _ = self.blockers.insert(link.blocked, txn));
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
        record.check_at.inspect(|time| _ = self.checks_of(record).remove(&(*time, txn)));
        self.count_awaited(record, locks, -1);
        record.key().inspect(|key| _ = self.requests.remove(&(*key, txn)));
        if let (Some(_), Placing::MovedFrom(first)) = (&record.root, record.terms.placing) {
            self.adopted.remove(&first);
        }
        record.link().inspect(|link| _ = self.blockers.remove(&link.blocked));
        record.caller().inspect(|handle| _ = self.callees.remove(handle));
    }
}

impl Part for Transactions {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.records.checkpoint(delta);
        self.clock.checkpoint(delta);
        self.crowds.checkpoint(delta);
        self.flushes.checkpoint(delta);
        self.held_up_at.checkpoint(delta);
        self.restarts.checkpoint(delta);
        self.followers.checkpoint(delta);
        self.times_ahead.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self {
            records,
            clock,
            crowds,
            flushes,
            held_up_at,
            restarts,
            followers,
            times_ahead,
            locks,
            decisions,
            doubts,
            index,
            active: _,
            by_call: _,
            by_age: _,
            freed,
        } = self;
        records.list(listing);
        clock.list(listing);
        crowds.list(listing);
        flushes.list(listing);
        held_up_at.list(listing);
        restarts.list(listing);
        followers.list(listing);
        times_ahead.list(listing);
        listing.unsaved("Transactions::locks", || locks.describe());
        listing.unsaved("Transactions::decisions", || decisions);
        listing.unsaved("Transactions::doubts", || doubts);
        listing.unsaved("Transactions::index", || (index, freed));
    }
}
