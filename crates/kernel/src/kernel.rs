//! The kernel.

pub mod restorer;

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_sandbox::Sandbox;

use crate::checkpoint::{Listing, Part};
use crate::crank::txn::reads::Decisions;
use crate::state::State;
use crate::{
    Batch, BatchIndex, Delta, Fault, HandlerLog, Hash, KernelId, Mark, Observer, Outputs, Pressure,
    Restorer, Settings,
};

/// Hosts vats, and runs one crank at a time.
pub struct Kernel {
    pub(crate) state: State,
}

impl Kernel {
    /// A kernel before its first batch. As a checkpoint it is the empty set of records.
    pub fn new(id: KernelId, settings: Settings, sandbox: Sandbox) -> Self {
        Self::restore(id, settings, sandbox, std::iter::empty()).expect("no records, no damage")
    }

    /// A kernel from all the records of a checkpoint, in the order of their keys.
    pub fn restore(
        id: KernelId,
        settings: Settings,
        sandbox: Sandbox,
        mut records: impl Iterator<Item = (Bytes, Bytes)>,
    ) -> Result<Self, Fault> {
        let mut restorer = Restorer::default();
        records.try_for_each(|(key, value)| restorer.add(&key, &value))?;
        restorer.finish(id, &settings, sandbox)
    }

    /// Runs the next batch.
    pub fn run(&mut self, batch: &Batch) -> Result<Outputs, Fault> {
        self.state.run(batch, None)
    }

    /// The same as [`run`](Self::run), and tells the observer what each crank did.
    pub fn run_observed(
        &mut self,
        batch: &Batch,
        observer: &mut dyn Observer,
    ) -> Result<Outputs, Fault> {
        self.state.run(batch, Some(observer))
    }

    /// Has it log what its handlers do from now on, and gives that log.
    pub fn handler_log(&mut self) -> &mut HandlerLog {
        self.state.handler_log.get_or_insert_default()
    }

    /// A moment between all that its handler log has, and whatever a batch of this time would add.
    pub fn moment(&mut self, time: crate::Time) -> crate::Moment {
        let time = self.state.txns.next_tick(self.state.head.time.max(time));
        self.handler_log().next_moment(time.0)
    }

    /// How far it has come in numbering tasks, timers and incidents, and the timers of branches.
    pub fn last_numbers(&self) -> [u64; 2] {
        [self.state.head.number, self.state.head.branch_timers.count()]
    }

    /// By how much one batch can age the keys.
    pub fn key_step_ms(&self) -> u64 {
        self.state.keys.step_ms()
    }

    /// Has it keep no handler log any more.
    pub fn drop_handler_log(&mut self) {
        self.state.handler_log = None;
    }

    /// What has changed since the last call, or since the kernel was made or restored.
    pub fn checkpoint(&mut self) -> Delta {
        let mut delta = Delta::new(self.batch());
        self.state.checkpoint(&mut delta);
        delta
    }

    /// About how many bytes [`checkpoint`](Self::checkpoint) would now copy or hand over, which is what it takes time and memory for.
    /// It depends on when this replica was restored, so no result may depend on it.
    pub fn changed_bytes(&self) -> u64 {
        let State { actors, tasks, keys, .. } = &self.state;
        actors.changed_bytes() + tasks.grown_bytes() + keys.unsaved_bytes()
    }

    /// Every record of the state, read from the state itself. This costs as much as the state is
    /// large: it is for tests and tools, and must equal all checkpoints laid over each other.
    pub fn records(&self) -> BTreeMap<Bytes, Bytes> {
        let mut listing = Listing::default();
        self.state.list(&mut listing);
        listing.records
    }

    /// The first thing in which two kernels differ, saved or not, if it could change a result. A kernel must
    /// never differ from one that is restored from its records. This is for tests, and as costly as `records`.
    pub fn difference(&self, other: &Self) -> Option<String> {
        let [ours, theirs] = [self, other].map(|kernel| {
            let mut listing = Listing { unsaved: Some(Vec::new()), ..Listing::default() };
            kernel.state.list(&mut listing);
            listing
        });
        let mut keys = ours.records.keys().chain(theirs.records.keys());
        if let Some(key) = keys.find(|key| ours.records.get(*key) != theirs.records.get(*key)) {
            return Some(format!("the record {key:?} differs"));
        }
        let mut unsaved =
            ours.unsaved.into_iter().flatten().zip(theirs.unsaved.into_iter().flatten());
        unsaved.find(|(one, other)| one != other).map(|(one, other)| format!("{one}, but {other}"))
    }

    /// Checks the next so many stored values against their checksums, going round and round.
    pub fn scrub(&mut self, values: usize) -> Result<(), Fault> {
        self.state.scrub(values)
    }

    /// For fault drills: silently alters the next write to an actor's state, each salt differently.
    pub fn diverge(&mut self, salt: u64) {
        self.state.diverge = Some(salt);
    }

    /// The last batch that was run.
    pub fn batch(&self) -> BatchIndex {
        self.state.head.batch
    }

    /// Its chain hash.
    pub fn hash(&self) -> Hash {
        self.state.head.hash
    }

    /// Where it stands.
    pub fn mark(&self) -> Mark {
        let State { head, feed, restores, .. } = &self.state;
        let era = feed.shifted(restores.era);
        Mark { batch: head.batch, time: self.state.feed_time(), hash: head.hash, era }
    }

    /// How many cranks have run since the first batch.
    pub fn deliveries(&self) -> u64 {
        self.state.head.deliveries
    }

    /// The keys of the calls to the outside that are open or withheld.
    pub fn open_calls(&self) -> Result<Vec<crate::FetchKey>, Fault> {
        self.state.fetches.keys()
    }

    /// The calls to the outside that have no answer, each with its request.
    pub fn unanswered_calls(&self) -> Result<Vec<(crate::RequestTag, crate::Fetch)>, Fault> {
        self.state.unanswered_calls()
    }

    /// Whether it remembers a request with this key.
    pub fn knows_key(&self, key: crate::KeyDigest) -> Result<bool, Fault> {
        Ok(self.state.keys.find(key, self.state.head.time)?.is_some())
    }

    /// The requests that it has admitted and that have not ended, oldest first.
    pub fn open_requests(&self) -> Vec<crate::RequestId> {
        let running = self.state.keys.running();
        let mut open =
            Vec::from_iter(running.map(|(key, batch)| self.state.request_id(key, batch)));
        open.sort_unstable();
        open
    }

    /// Those of them that are being cancelled, in order.
    pub fn open_cancels(&self) -> Result<Vec<crate::RequestId>, Fault> {
        let (state, mut open) = (&self.state, Vec::new());
        for key in state.cancels.requests() {
            let known = state.keys.find(key, state.head.time)?;
            open.extend(known.map(|it| state.request_id(key, it.admitted)));
        }
        open.sort_unstable();
        Ok(open)
    }

    /// How many transactions it has a part in that have not ended.
    pub fn open_transactions(&self) -> usize {
        self.state.txns.unordered().count()
    }

    /// Whether a recovery's redo is under way.
    pub fn is_redoing(&self) -> bool {
        self.state.restores.is_redoing
    }

    /// Whether it has a part in a transaction that another kernel may have committed.
    pub fn awaits_decisions(&self) -> bool {
        self.state.txns.unordered().any(|it| it.root.is_none())
    }

    /// What such kernels must know of this one.
    pub fn decisions(&self) -> Decisions {
        Decisions(self.state.decided().into_iter().cloned().collect())
    }

    /// Gives a kernel in which every transaction is whole that one of these has committed. It is for reading, since no log leads to it.
    pub fn with_decisions(
        mut self,
        decisions: &[Decisions],
        observer: &mut dyn Observer,
    ) -> Result<Self, Fault> {
        self.state.apply_decisions(decisions, Some(observer)).map(|()| self)
    }

    /// What the last batch left to do.
    pub fn pressure(&self) -> Pressure {
        self.state.pressure()
    }
}
