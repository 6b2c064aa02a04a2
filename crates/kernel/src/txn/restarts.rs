//! How many of the roots that wait with nothing held may start again at once.
//!
//! Such a root is one small record, and was admitted at that size. An attempt has a tape, messages and parts besides. One deposit,
//! a common deadline or the return of a kernel can make all of them due together, so only a window of them run, and the others
//! stay small until there is room. Those that were woken take turns by what they waited for.

use std::ops::Bound;

use crate::api::rules::{OWN_RESTARTS_MIN, RESTARTS_MAX};
use crate::checkpoint::changes::Register;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::txn::{LogicalTime, TxnId};
use crate::txn::record::Record;
use crate::{Fault, Time};

/// A root counts once, and once more for so many bytes.
const WEIGHT_BYTES: u64 = 8 << 10;
/// Those that run may wait for one that does not. So a full window that has stood still for this long lets a part of another start.
const STANDSTILL_MS: u64 = 250;
const STANDSTILL_PART: u64 = 16;

pub(crate) struct Restarts {
    window: u64,
    /// By a hash of what each has waited for, and then by age. Some may have started or ended since.
    woken: Table<(u64, LogicalTime, TxnId), ()>,
    running: Register<(), Running>,
}

#[derive(Clone, Default, PartialEq, serde::Serialize, serde::Deserialize)]
struct Running {
    /// With their weights.
    roots: Vec<(TxnId, u64)>,
    weight: u64,
    last_start: Time,
    /// The hash whose turn was last.
    turn: u64,
}

impl Restarts {
    pub fn restore(saved: &mut Saved, kernels: u32) -> Result<Self, Fault> {
        let running = saved.take::<(), _>(Section::RunningRestarts)?.remove(&());
        Ok(Self {
            window: (RESTARTS_MAX / u64::from(kernels.max(1))).max(OWN_RESTARTS_MIN),
            woken: Table::restore(Section::WokenRoots, saved)?,
            running: Register::new(Section::RunningRestarts, (), running),
        })
    }

    /// The weight up to which further ones may start in this batch.
    pub fn ceiling(&self, now: Time) -> u64 {
        match self.running.weight >= self.window && self.next_room() <= now {
            true => self.running.weight + self.window / STANDSTILL_PART,
            false => self.window,
        }
    }

    pub fn weight(&self) -> u64 {
        self.running.weight
    }

    /// When there is room at the latest.
    pub fn next_room(&self) -> Time {
        let is_full = self.running.weight >= self.window;
        Time(if is_full { self.running.last_start.0.saturating_add(STANDSTILL_MS) } else { 0 })
    }

    pub fn has_woken(&self) -> bool {
        self.woken.len() > 0
    }

    /// Says whether a root that has just been woken may start at once. Otherwise it waits for its turn.
    pub fn start_or_queue(&mut self, root: &Record, now: Time) -> bool {
        let may_start = !self.has_woken() && self.running.weight < self.window;
        if may_start {
            self.start(root, now);
        } else {
            let party = root.deadline.as_ref().map_or("", |it| &it.party.id);
            let cause = xxhash_rust::xxh3::xxh3_64(party.as_bytes());
            self.woken.insert((cause, root.terms.began, root.id()), ());
        }
        may_start
    }

    pub fn next_woken(&mut self) -> Option<TxnId> {
        let last = TxnId { vat: crank_abi::VatId(u64::MAX), number: u64::MAX };
        let after = Bound::Excluded((self.running.turn, LogicalTime(u64::MAX), last));
        let next = self.woken.range((after, Bound::Unbounded)).next().map(|(key, ())| key);
        let next = *next.or(self.woken.first())?;
        self.woken.remove(&next);
        self.running.turn = next.0;
        Some(next.2)
    }

    pub fn start(&mut self, root: &Record, now: Time) {
        let (running, weight) = (&mut *self.running, 1 + root.bytes() / WEIGHT_BYTES);
        running.roots.push((root.id(), weight));
        (running.weight, running.last_start) = (running.weight + weight, now);
    }

    /// Ends a batch, and makes room for those that no longer run.
    pub fn review(&mut self, runs: impl Fn(TxnId) -> bool) {
        let running = &mut *self.running;
        running.roots.retain(|(txn, _)| runs(*txn));
        running.weight = running.roots.iter().map(|(_, weight)| weight).sum();
        if running.roots.is_empty() && self.woken.len() == 0 {
            *running = Running::default();
        }
    }
}

impl Part for Restarts {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.woken.checkpoint(delta);
        self.running.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        // The window follows from the settings.
        let Self { window: _, woken, running } = self;
        woken.list(listing);
        running.list(listing);
    }
}
