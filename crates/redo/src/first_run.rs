//! What a kernel's surviving batches did the first time.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use crank_kernel::{
    Batch, BatchIndex, Era, EventLog, Fetch, FirstValues, Hash, Input, KernelId, KeyDigest, Mark,
    Moment, Notice, RequestId, RequestTag, SeenCall, Time,
};

use crate::footprints::Observed;
use crate::progress::Progress;
use crate::script::Milestone;
use crate::{ClientRecord, Error, Survivors};

/// One kernel's batches after its floor.
pub struct FirstRun {
    pub id: KernelId,
    pub floor: BatchIndex,
    /// The kernel's era after the last of them, and that era as cursors name it.
    pub era: Era,
    pub feed_era: Era,
    /// Its time at the floor, and after the last of them.
    pub floor_time: Time,
    pub time: Time,
    /// The hash of the last of them, or of the floor.
    pub hash: Hash,
    /// Whether no committed batch can be missing.
    pub is_whole: bool,
    /// The requests that have not ended after the last of them.
    pub open: Vec<RequestId>,
    batches: Vec<Ran>,
}

/// A batch, and what came of it.
pub struct Ran {
    pub index: BatchIndex,
    pub bytes: Bytes,
    pub hash: Hash,
    /// Whether a replica knows that it was committed.
    pub is_committed: bool,
    /// The kernel's time, which never goes back.
    pub time: Time,
    pub heard: Vec<Heard>,
    pub notices: Vec<Notice>,
    /// The requests that have answered and dropped their changes.
    pub rolled_back: Vec<KeyDigest>,
    pub fetches: Vec<Fetch>,
    pub events: EventLog,
    pub observed: Observed,
    pub values: Vec<(RequestTag, FirstValues)>,
    /// All that it has logged lies between these.
    pub moments: Range<Moment>,
    pub milestones: Vec<(RequestTag, Milestone)>,
}

/// Where a packet came from.
#[derive(Clone, Copy)]
pub struct Heard {
    pub from: KernelId,
    pub batch: BatchIndex,
    /// The start of that batch's hash.
    pub hash: u64,
}

impl FirstRun {
    pub fn of(survivors: &dyn Survivors, id: KernelId, progress: &Progress) -> Result<Self, Error> {
        let mut kernel = survivors.at_floor(id)?;
        let (start, mut batches) = (kernel.mark(), Vec::new());
        kernel.handler_log();
        for surviving in survivors.tail(id) {
            let index = kernel.batch().next();
            let fault = |fault| Error::Fault(id, index, fault);
            let batch = Batch::decode(&surviving.batch).map_err(fault)?;
            let start = kernel.moment(batch.time);
            let outputs = kernel.run(&batch).map_err(fault)?;
            if surviving.hash.is_some_and(|recorded| recorded != outputs.hash) {
                return Err(Error::Diverged(id, index));
            }
            let heard = batch.inputs.iter().filter_map(|input| match input {
                Input::Packet(it) => Some(Heard { from: it.from, batch: it.batch, hash: it.hash }),
                _ => None,
            });
            let (time, moments) = (kernel.mark().time, start..kernel.moment(batch.time));
            let (log, mut observed) = (kernel.handler_log(), Observed::default());
            let milestones = Milestone::all_in(log, time);
            observed.add(log);
            batches.push(Ran {
                index,
                bytes: surviving.batch.clone(),
                hash: outputs.hash,
                is_committed: surviving.is_committed,
                time,
                heard: heard.collect(),
                notices: outputs.notices,
                rolled_back: outputs.rolled_back,
                fetches: outputs.fetches,
                events: outputs.emitted,
                observed,
                values: log.values.clone(),
                moments,
                milestones,
            });
            log.clear();
            progress.advance(1);
        }
        let (end, era) = (kernel.mark(), kernel.pressure().era);
        let (floor, floor_time, feed_era) = (start.batch, start.time, end.era);
        for ClientRecord { request, id: own, .. } in
            survivors.records().iter().filter(|it| it.id.kernel == id)
        {
            if kernel.locate(&request.actor()).is_some_and(|(_, home)| home != id) {
                return Err(Error::Record(*own, "its actor lives on another kernel"));
            }
        }
        let (is_whole, open) = (survivors.is_whole(id), kernel.open_requests());
        let Mark { time, hash, .. } = end;
        Ok(Self { id, floor, era, feed_era, floor_time, time, hash, is_whole, open, batches })
    }

    /// Runs the batches again, as far as these requests have any part in them, and describes their calls.
    pub fn calls_of(
        &self,
        survivors: &dyn Survivors,
        requests: &BTreeSet<RequestTag>,
    ) -> Result<Vec<(Time, SeenCall)>, Error> {
        let has_any = |ran: &Ran| ran.observed.requests().any(|it| requests.contains(&it));
        let Some(last) = self.batches.iter().rposition(has_any) else { return Ok(Vec::new()) };
        let (mut kernel, mut calls) = (survivors.at_floor(self.id)?, Vec::new());
        kernel.handler_log().sought.clone_from(requests);
        for ran in &self.batches[..=last] {
            let outputs = Batch::decode(&ran.bytes).and_then(|batch| kernel.run(&batch));
            outputs.map_err(|fault| Error::Fault(self.id, ran.index, fault))?;
            let log = kernel.handler_log();
            calls.extend(log.calls.drain(..).map(|call| (ran.time, call)));
            log.clear();
        }
        Ok(calls)
    }

    /// The last batch that survives.
    pub fn end(&self) -> BatchIndex {
        BatchIndex(self.floor.0 + self.batches.len() as u64)
    }

    /// The batches after one that is not before the floor.
    pub fn after(&self, batch: BatchIndex) -> &[Ran] {
        &self.batches[(batch.0 - self.floor.0) as usize..]
    }

    /// The batches from the floor up to and including one.
    pub fn through(&self, batch: BatchIndex) -> &[Ran] {
        &self.batches[..(batch.0 - self.floor.0) as usize]
    }

    /// Whether a packet of this kernel's has left from a batch that survives.
    pub fn has_sent(&self, packet: &Heard) -> bool {
        packet.batch <= self.floor
            || self.get(packet.batch).is_some_and(|it| it.hash.short() == packet.hash)
    }

    /// The time of a batch that is not before the floor.
    pub fn time_of(&self, index: BatchIndex) -> Time {
        self.get(index).map_or(self.floor_time, |ran| ran.time)
    }

    /// Any batch that survives, even one before the floor.
    pub fn batch(&self, survivors: &dyn Survivors, index: BatchIndex) -> Result<Batch, Error> {
        match self.get(index) {
            Some(ran) => Batch::decode(&ran.bytes).map_err(|it| Error::Fault(self.id, index, it)),
            None => survivors.earlier(self.id, index),
        }
    }

    fn get(&self, index: BatchIndex) -> Option<&Ran> {
        self.batches.get(index.0.checked_sub(self.floor.0 + 1)? as usize)
    }
}
