//! A replica's account of its checkpoints and history, and so of how much of its log may go.
//!
//! The work is the archive's. This only knows what was ordered and what has been reported.

use std::time::Duration;

use crank_kernel::{BatchIndex, KernelId};

use crate::archive::Checkpoint;
use crate::config::OVERDUE_FACTOR;
use crate::run::RanBatch;
use crate::{Instant, Limits};

/// The most checkpoints that may wait for the archive before the kernel is made to wait too.
const SEALS_IN_FLIGHT: usize = 2;

/// The most sealed checkpoints that are put to the vote. Older ones will never be kept.
const SEALS_ON_OFFER: usize = 8;

/// What each batch counts for beyond its bytes, so that small ones bring on a checkpoint too.
const BATCH_OVERHEAD_BYTES: u64 = 128;

/// A kernel stops to copy the pages that changed, for about a millisecond in every 4 MiB, and sealing takes memory
/// for every new task. Few cranks can change much, so this brings on a checkpoint too.
const CHANGED_BYTES_MAX: u64 = 8 << 20;

/// While memory is short, so much time and work lie between checkpoints. The work is that of ending about a hundred tasks.
const RELIEF_PAUSE: Duration = Duration::from_secs(10);
const RELIEF_FUEL: u64 = 2_000_000;

/// The usual work between two checkpoints is divided into so many shares.
const SHARES: u64 = 256;

/// Invariant: `previous <= kept <= keeping`, and every one of `sealed` is after `kept` and no later
/// than `handed`.
#[derive(Default)]
pub struct Keeper {
    /// The newest checkpoint that a restart would load, unless there is no kernel.
    kept: Option<Checkpoint>,
    /// The one that was kept before it.
    previous: BatchIndex,
    /// The newest that the archive was told to keep.
    keeping: BatchIndex,
    /// Those that have a root and are not yet kept, oldest first.
    sealed: Vec<Checkpoint>,
    /// The newest that was handed to the archive.
    handed: BatchIndex,
    handed_at: Option<Instant>,
    /// How many the kernel has taken that have no root yet.
    unsealed: usize,
    /// How many of those the archive has. The rest wait at the gate.
    sealing: usize,
    /// Since when the archive has had more than one of them.
    behind_since: Option<Instant>,
    /// The work done since the kernel last took one.
    bytes: u64,
    fuel: u64,
    changed_bytes: u64,
    /// How many loads in a row came too late, because the log had been cut beyond them.
    late_loads: u32,
    /// Our history is whole up to here.
    pub history: BatchIndex,
    /// While the archive is reading all of it: how far it has come. No other copy of the rest may go.
    pub checked: Option<BatchIndex>,
    /// Where it has a gap that is still to be filled in from a peer.
    pub lacking: Option<BatchIndex>,
    /// The shared store has it up to here.
    pub stored: BatchIndex,
}

/// What a majority's checkpoint means for ours.
#[derive(Debug, PartialEq, Eq)]
pub enum Agreement {
    /// Nothing new.
    Known,
    /// Ours is the same: tell the archive to keep it.
    Keep,
    /// Ours differs in this.
    Outvoted(&'static str),
}

impl Keeper {
    /// Starts again from a checkpoint that was loaded, or from none.
    pub fn reset(&mut self, kept: Option<Checkpoint>) {
        let batch = kept.map_or_else(BatchIndex::default, |kept| kept.batch);
        let Self { late_loads, history, checked, lacking, stored, .. } = *self;
        *self = Self {
            kept,
            keeping: batch,
            handed: batch,
            late_loads,
            history,
            checked,
            lacking,
            stored,
            ..Self::default()
        };
    }

    pub fn kept(&self) -> Option<Checkpoint> {
        self.kept
    }

    pub fn kept_batch(&self) -> BatchIndex {
        self.kept.map_or_else(BatchIndex::default, |kept| kept.batch)
    }

    /// The newest checkpoint that has passed the gate.
    pub fn handed(&self) -> BatchIndex {
        self.handed
    }

    /// Whether the archive is writing a checkpoint that was agreed on.
    pub fn is_keeping(&self) -> bool {
        self.keeping > self.kept_batch()
    }

    /// How far our history holds every batch, apart from gaps that every peer has too.
    pub fn held(&self) -> BatchIndex {
        let before_gap = self.lacking.map(|gap| BatchIndex(gap.0 - 1));
        before_gap.unwrap_or(self.kept_batch()).min(self.kept_batch()).max(self.history)
    }

    /// How far others may rely on our history.
    pub fn checked_history(&self) -> BatchIndex {
        self.checked.map_or(self.history, |checked| checked.max(self.stored).min(self.history))
    }

    pub fn sealed(&self) -> &[Checkpoint] {
        &self.sealed
    }

    /// Notes a batch that was run.
    pub fn ran(&mut self, batch: &RanBatch) {
        self.bytes += batch.bytes + BATCH_OVERHEAD_BYTES;
        self.fuel = self.fuel.saturating_add(batch.outputs.fuel_used);
        self.changed_bytes = batch.changed_bytes;
        if batch.delta.is_some() {
            (self.bytes, self.fuel) = (0, 0);
            self.unsealed += 1;
        }
    }

    /// Whether the next batch should ask for a checkpoint.
    ///
    /// Kernels share a load evenly, so they would all reach a fixed limit in the same second, time after
    /// time. Each checkpoint therefore has a limit of its own, from a half to one and a half of the usual.
    /// An offset that is set only once does not last: a change of load brings the kernels back together.
    pub fn is_due(&self, kernel: KernelId, limits: &Limits) -> bool {
        let share = match self.unsealed {
            0 => SHARES / 2 + scatter(kernel, self.handed),
            _ => SHARES * OVERDUE_FACTOR,
        };
        let reached = |work: u64, limit: u64| {
            u128::from(work) * u128::from(SHARES) >= u128::from(limit) * u128::from(share)
        };
        reached(self.bytes, limits.checkpoint_bytes)
            || reached(self.fuel, limits.checkpoint_fuel)
            || reached(self.changed_bytes, CHANGED_BYTES_MAX)
    }

    /// The same while memory is short. Ended tasks, removed rows and the log stay in memory until a checkpoint, and a kernel
    /// that refuses work would never earn one.
    pub fn is_relief_due(&self, now: Instant) -> bool {
        self.unsealed == 0
            && self.fuel >= RELIEF_FUEL
            && self.handed_at.is_none_or(|at| now >= at + RELIEF_PAUSE)
    }

    /// Since when checkpoints have been queueing for the archive, if they are.
    pub fn behind_since(&self) -> Option<Instant> {
        self.behind_since
    }

    /// How long a leader should leave between two batches, so that it does not run into
    /// [a stop](Self::is_backed_up) at full speed.
    ///
    /// That is nothing until the next checkpoint would stop the kernel. It then grows to `longest` with the square of the
    /// work done towards that checkpoint.
    pub fn pause(&self, limits: &Limits, longest: Duration) -> Duration {
        if self.sealing < SEALS_IN_FLIGHT {
            return Duration::ZERO;
        }
        let shares = |work: u64, limit: u64| work.saturating_mul(SHARES / OVERDUE_FACTOR) / limit;
        let done = shares(self.bytes, limits.checkpoint_bytes)
            .max(shares(self.fuel, limits.checkpoint_fuel))
            .max(shares(self.changed_bytes, CHANGED_BYTES_MAX));
        longest * done.min(SHARES).pow(2) as u32 / SHARES.pow(2) as u32
    }

    /// Whether the kernel must wait for the archive. It never waits for checkpoints that are held at
    /// the gate: after a restart, the first hash that anyone can still confirm may be many ahead.
    pub fn is_backed_up(&self) -> bool {
        self.sealing > SEALS_IN_FLIGHT
    }

    /// Notes that a checkpoint goes to the archive, and returns the batch of the one before.
    pub fn hand_over(&mut self, batch: BatchIndex, now: Instant) -> BatchIndex {
        self.sealing += 1;
        self.handed_at = Some(now);
        self.behind_since = self.behind_since.or((self.sealing > 1).then_some(now));
        std::mem::replace(&mut self.handed, batch)
    }

    pub fn on_sealed(&mut self, checkpoint: Checkpoint) {
        self.unsealed -= 1;
        self.sealing -= 1;
        self.behind_since = self.behind_since.filter(|_| self.sealing > 1);
        self.sealed.push(checkpoint);
        let oldest_unagreed = self.sealed.partition_point(|it| it.batch <= self.keeping);
        if self.sealed.len() - oldest_unagreed > SEALS_ON_OFFER {
            self.sealed.remove(oldest_unagreed);
        }
    }

    pub fn on_agreed(&mut self, agreed: Checkpoint) -> Agreement {
        match self.sealed.iter().find(|ours| ours.batch == agreed.batch) {
            Some(ours) if ours.root != agreed.root => Agreement::Outvoted("state root"),
            Some(ours) if *ours != agreed => Agreement::Outvoted("history"),
            Some(_) if agreed.batch > self.keeping => {
                self.sealed.retain(|it| it.batch >= agreed.batch || it.batch == self.keeping);
                self.keeping = agreed.batch;
                Agreement::Keep
            }
            _ => Agreement::Known,
        }
    }

    pub fn on_kept(&mut self, batch: BatchIndex) {
        if let Some(&checkpoint) = self.sealed.iter().find(|sealed| sealed.batch == batch) {
            (self.previous, self.late_loads) = (self.kept_batch(), 0);
            self.kept = Some(checkpoint);
            self.sealed.retain(|sealed| sealed.batch > batch);
        }
    }

    pub fn on_late_load(&mut self) {
        self.late_loads = self.late_loads.saturating_add(1);
    }

    /// How large the log may grow while it waits for the archive. Each load that came too late doubles
    /// that, or a large kernel under heavy input would be loaded again and again.
    pub fn log_bytes_max(&self, limits: &Limits) -> u64 {
        limits.log_bytes().saturating_mul(2_u64.saturating_pow(self.late_loads))
    }

    /// How far the log may be cut, given how far a majority has archived. One checkpoint's worth stays
    /// beyond need, so that a follower that is a little behind is sent entries and not a checkpoint.
    pub fn expendable(&self, archived: BatchIndex) -> BatchIndex {
        self.previous.min(archived)
    }
}

/// A number below [`SHARES`] that looks random.
fn scatter(kernel: KernelId, last_checkpoint: BatchIndex) -> u64 {
    let mix = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = mix((u64::from(kernel.0) << 40) ^ last_checkpoint.0);
    mix(mixed ^ (mixed >> 32)) >> (u64::BITS - SHARES.ilog2())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn while_memory_is_short_a_little_work_earns_a_checkpoint_but_not_often() {
        let (mut keeper, began) = (Keeper::default(), Instant::default());
        keeper.hand_over(BatchIndex(1), began);
        assert!(!keeper.is_relief_due(began + RELIEF_PAUSE));
        keeper.fuel = RELIEF_FUEL;
        assert!(!keeper.is_due(KernelId(0), &Limits::default()) && !keeper.is_relief_due(began));
        assert!(keeper.is_relief_due(began + RELIEF_PAUSE));
    }

    #[test]
    fn kernels_that_took_a_checkpoint_together_take_the_next_ones_at_different_times() {
        const BATCHES_AN_INTERVAL: u64 = 1000;
        let limits = Limits::default();
        let mut counts = [0; 100];
        for kernel in (0..64).map(KernelId) {
            let mut keeper = Keeper { handed: BatchIndex(5000), ..Keeper::default() };
            for step in 0..10 * BATCHES_AN_INTERVAL {
                keeper.bytes += limits.checkpoint_bytes / BATCHES_AN_INTERVAL;
                if keeper.is_due(kernel, &limits) {
                    counts[(step * 10 / BATCHES_AN_INTERVAL) as usize] += 1;
                    (keeper.bytes, keeper.handed) = (0, BatchIndex(5000 + step));
                }
            }
        }
        assert!(counts.iter().all(|&count| count <= 16), "{counts:?}");
        assert!((580..=660).contains(&counts.iter().sum()), "{counts:?}");
    }
}
