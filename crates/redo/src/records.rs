//! Puts lost requests back, from what their clients have kept.

use bytes::Bytes;
use crank_kernel::{
    Attempt, BatchIndex, Kernel, Moment, Notice, Outcome, Redo, Request, RequestId, RequestTag,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::answers::is_recorded_as;
use crate::cut::Cut;
use crate::finder::Finder;
use crate::first_run::FirstRun;
use crate::script::{Action, Decisions, Entry, Place, Retry};
use crate::{Error, Survivors};

/// A request that was confirmed, and its answer.
#[derive(Debug, Clone)]
pub struct ClientRecord {
    /// As its client sent it.
    pub request: Request,
    /// The id that the answer named.
    pub id: RequestId,
    /// The batch that the answer named.
    pub batch: BatchIndex,
    /// The result, as CBOR.
    pub result: Bytes,
}

/// The end of a request that was open at its kernel's last batch, as a client's record has it.
pub struct RecordedEnd {
    pub id: RequestId,
    pub request: RequestTag,
    /// The name of its first step, if that is among the script's undecided ones.
    pub undecided: Option<u64>,
    result: Outcome,
}

/// Fails if records name batches that survive, but their requests have not run. After an earlier recovery or a restore, other
/// batches may have the numbers of the lost ones.
///
/// The kernels are those after the last batches that survive.
pub fn check_early_records(
    survivors: &dyn Survivors,
    cut: &Cut,
    kernels: &[Kernel],
) -> Result<(), Error> {
    let mut absent = Vec::new();
    for (run, kernel) in cut.runs().iter().zip(kernels) {
        let is_early = |id: &RequestId| id.kernel == run.id && id.batch <= cut.ends(run.id).certain;
        let mut unknown = Vec::new();
        for id in survivors.records().iter().map(|it| it.id).filter(is_early) {
            if !kernel.knows_key(id.key).map_err(|it| Error::Fault(run.id, run.end(), it))? {
                unknown.push(id);
            }
        }
        absent.extend(Finder::new(survivors, run).absent(unknown));
    }
    if absent.is_empty() { Ok(()) } else { Err(Error::Absent(absent)) }
}

/// The first steps of those of a kernel's records that were admitted in lost batches, and the ends of those that only ended there.
///
/// Each stands at its first trace. One that has left none stands just before the first surviving batch that has heard from its own
/// or a later one, and before all that its kernel has answered later.
pub fn lost_requests(
    records: &[ClientRecord],
    (cut, run): (&Cut, &FirstRun),
    (decisions, traces): (&Decisions, &[(Moment, Entry)]),
) -> Vec<(Moment, Entry)> {
    let (kernel, committed) = (run.id, cut.ends(run.id).certain);
    let is_late = |it: &&ClientRecord| it.id.kernel == kernel && it.id.batch > committed;
    let mut lost = Vec::from_iter(records.iter().filter(is_late));
    let mut open = FxHashSet::from_iter(run.open.iter().filter(|_| !records.is_empty()));
    // The trace of a decision has a better place than a record.
    let is_ended = |it: &&ClientRecord| {
        it.batch > run.end() && open.remove(&it.id) && !decisions.contains_key(&it.request.tag())
    };
    let ended = Vec::from_iter(records.iter().filter(is_ended));
    if lost.is_empty() && ended.is_empty() {
        return Vec::new();
    }
    // A deposed leader may have admitted the same requests.
    let saved = |it: &Notice| if let Notice::Saved(_, id) = it { Some(id.key) } else { None };
    let mut known = FxHashSet::from_iter(
        run.after(committed).iter().flat_map(|it| &it.notices).filter_map(saved),
    );
    lost.retain(|it| known.insert(it.id.key));
    let ends = ended.into_iter().map(|it| (it, true));
    let mut lost = Vec::from_iter(lost.into_iter().map(|it| (it, false)).chain(ends));
    lost.sort_by_key(|it| it.0.batch);

    let mut heard = Vec::new();
    for ran in cut.all_beyond() {
        let place = Place::in_batch(ran, ran.moments.0);
        heard.extend(ran.heard.iter().filter(|it| it.from == kernel).map(|it| (it.batch, place)));
    }
    heard.sort_unstable();
    let mut first_traces = FxHashMap::default();
    for &(moment, Entry { time, ref action, .. }) in traces {
        if let Action::Trace(trace) = action {
            let place = Place { moment, time };
            first_traces
                .entry(trace.request)
                .and_modify(|it| *it = place.min(*it))
                .or_insert(place);
        }
    }
    let mut latest = Place { moment: Moment::LAST, time: cut.time() };
    let mut steps = Vec::from_iter(lost.into_iter().rev().map(|(record, is_end)| {
        while let Some((_, place)) = heard.pop_if(|it| it.0 >= record.batch) {
            latest = latest.min(place);
        }
        if is_end {
            let action = Action::End(Box::new(record.end()));
            return (latest.moment, Entry { kernel, time: latest.time, action });
        }
        let tag = record.request.tag();
        let place = first_traces.get(&tag).copied().unwrap_or(latest);
        latest = latest.min(place);
        let decision = decisions.get(&tag).filter(|it| it.0 == place);
        record.retry().at(place, decision.map(|it| it.1.values))
    }));
    steps.reverse();
    steps
}

impl RecordedEnd {
    pub fn is_contradicted_by(&self, now: &Outcome) -> bool {
        !is_recorded_as(now, &self.result)
    }
}

impl ClientRecord {
    fn end(&self) -> RecordedEnd {
        let result = Outcome::Returned(self.result.clone());
        RecordedEnd { id: self.id, request: self.request.tag(), undecided: None, result }
    }

    fn retry(&self) -> Retry {
        let first = (Attempt { batch: self.id.batch, position: 0 }, self.id.key.start().into());
        let (request, admitted) = (self.request.clone(), self.id.batch);
        let redo = Redo { request, admitted, first, outcome: None, is_on_trial: true };
        Retry {
            id: self.id,
            redo,
            first: Some(Outcome::Returned(self.result.clone())),
            is_added: true,
        }
    }
}
