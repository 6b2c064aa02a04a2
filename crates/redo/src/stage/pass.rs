//! What has come of one run through the whole script.

use crank_kernel::{CausedTask, Effect, Fetch, FetchKey, KernelId, Outcome, RequestId, RequestTag};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::results::Results;
use super::window::Window;
use crate::DroppedCommand;
use crate::amendments::Debit;
use crate::footprints::{Footprints, Observed};

/// What the stage has noted of a pass, beside its kernels' results.
#[derive(Default)]
pub struct Notes {
    pub windows: Vec<Window>,
    /// The steps that have failed a trial, whatever became of them later.
    pub failed_trials: FxHashSet<u64>,
    /// The requests whose lost steps have not left their traces when they were let go for them.
    pub sleepers: FxHashSet<RequestTag>,
    /// The steps that first brought the failures of lost callees, as far as those have run again.
    pub failures_due: FxHashSet<u64>,
    /// The requests whose waiting transactions have had their turns at their recorded ends.
    pub ended_by_records: FxHashSet<RequestTag>,
    /// On the kernels that may have lost batches: those of the steps with no place in the script, and all that wait at the end.
    pub handlers: Vec<CausedTask>,
}

pub struct Pass {
    /// By kernel.
    results: Vec<Results>,
    notes: Notes,
    /// The requests that have called the outside.
    callers: FxHashSet<RequestTag>,
    /// Those that have debits among the results' lost ones.
    debtors: FxHashSet<RequestTag>,
    /// The kernels that may have lost batches.
    lossy: Vec<KernelId>,
}

impl Pass {
    pub fn new(results: Vec<Results>, notes: Notes, lossy: Vec<KernelId>) -> Self {
        let callers = results.iter().flat_map(|it| &it.fetches).map(|it| it.0).collect();
        let debtors = results.iter().flat_map(|it| &it.lost_debits).map(|it| it.0).collect();
        Self { results, notes, callers, debtors, lossy }
    }

    /// How a request has ended, if it has.
    pub fn outcome(&self, request: RequestId) -> Option<&Outcome> {
        self.results[request.kernel.0 as usize].outcomes.get(&request)
    }

    /// Whether a step's last run has failed or dropped its changes.
    pub fn has_left_nothing(&self, step: u64) -> bool {
        self.results.iter().any(|it| it.left_nothing.contains_key(&step))
    }

    /// Whether an escrow has refused a request anything.
    pub fn was_refused(&self, request: RequestTag) -> bool {
        self.results.iter().any(|it| it.refused_amounts.contains(&request))
    }

    pub fn has_ended_by_record(&self, request: RequestTag) -> bool {
        self.notes.ended_by_records.contains(&request)
    }

    pub fn has_lost_debits(&self, request: RequestTag) -> bool {
        self.debtors.contains(&request)
    }

    /// The debits of some requests that were granted, and may have been refused in a lost batch.
    pub fn lost_debits<T>(
        &self,
        among: &FxHashMap<RequestTag, T>,
    ) -> FxHashMap<RequestTag, Vec<Debit>> {
        let mut debits = FxHashMap::<_, Vec<_>>::default();
        for (kernel, results) in (0..).map(KernelId).zip(&self.results) {
            for &(request, name) in
                results.lost_debits.iter().filter(|it| among.contains_key(&it.0))
            {
                let own = debits.entry(request).or_default();
                own.extend((!own.contains(&(kernel, name))).then_some((kernel, name)));
            }
        }
        debits
    }

    pub fn has_called_outside(&self, request: RequestTag) -> bool {
        self.callers.contains(&request)
    }

    pub fn has_called(&self, key: &FetchKey) -> bool {
        self.results.iter().any(|it| it.calls.contains(key))
    }

    pub fn fetches(&self) -> impl Iterator<Item = &(RequestTag, Fetch)> {
        self.results.iter().flat_map(|it| &it.fetches)
    }

    pub fn unanswered(&self) -> impl Iterator<Item = &(RequestTag, Fetch)> {
        self.results.iter().flat_map(|it| &it.unanswered)
    }

    pub fn dropped_commands(&self) -> impl Iterator<Item = &DroppedCommand> {
        self.results.iter().flat_map(|it| &it.dropped_commands)
    }

    pub fn effects(&self) -> impl ParallelIterator<Item = &Effect> {
        self.results.par_iter().flat_map(|it| &it.effects)
    }

    /// How many runs one kernel has committed.
    pub fn runs_on(&self, kernel: KernelId) -> usize {
        self.results[kernel.0 as usize].effects.len()
    }

    /// The requests for which it has run something on the kernels that may have lost batches.
    pub fn requests_at_losses(&self) -> impl Iterator<Item = RequestTag> {
        self.lossy.iter().flat_map(|it| self.results[it.0 as usize].observed.requests())
    }

    /// The handlers that it has brought to those kernels, and that lost batches may have run.
    pub fn handlers_at_losses(&self) -> &[CausedTask] {
        &self.notes.handlers
    }

    /// The steps that first brought a lost callee's failure, and have not done so now.
    pub fn missing_failures(&self) -> impl Iterator<Item = u64> {
        let has_come = |step: &u64| self.results.iter().any(|it| it.heard_failures.contains(step));
        self.notes.failures_due.iter().copied().filter(move |it| !has_come(it))
    }

    /// The dead letters and stalled tasks of the kernels that may have lost batches.
    pub fn incidents(&self) -> impl Iterator<Item = (RequestTag, u64)> {
        self.lossy.iter().flat_map(|it| &self.results[it.0 as usize].incidents).copied()
    }

    pub fn observed(&self) -> Vec<&Observed> {
        self.results.iter().map(|it| &it.observed).collect()
    }

    pub fn failed_trials(&self) -> &FxHashSet<u64> {
        &self.notes.failed_trials
    }

    pub fn sleepers(&self) -> impl Iterator<Item = RequestTag> {
        self.notes.sleepers.iter().copied()
    }

    /// Whether it has run every two steps that conflict in their order, by all that is known now.
    pub fn has_kept_order(&self, footprints: &Footprints) -> bool {
        self.notes.windows.par_iter().all(|window| window.has_kept_order(footprints))
    }
}
