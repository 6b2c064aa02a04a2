//! What a kernel's surviving batches did the first time.

use std::collections::BTreeSet;

use bytes::Bytes;
use crank_kernel::{
    Batch, BatchIndex, CausedTask, Command, Era, EventLog, Hash, Input, Kernel, KernelId,
    LogEntries, Mark, Moment, Notice, RecoveryInput, RequestId, RequestTag, SeenCall, Time,
    Version,
};

use crate::footprints::Observed;
use crate::progress::Progress;
use crate::script::Repairs;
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
    /// Its tasks then.
    pub tasks: Vec<CausedTask>,
    /// The messages that wait in it then, and the timers that lost batches may have reached, each with its receiver's kernel.
    pub messages: Vec<(KernelId, CausedTask)>,
    /// The modules that it has then, and the numbers that it has given out.
    pub versions: Vec<Version>,
    pub last_numbers: [u64; 2],
    /// The last packets that it had by its floor from beyond the others'.
    pub heard_by_floor: Vec<Heard>,
    floor_moment: Moment,
    floor_cancels: Vec<RequestId>,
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
    pub events: EventLog,
    /// Its runs and amounts have gone into `observed`.
    pub log: LogEntries,
    pub observed: Observed,
    /// Before and after all that it has logged.
    pub moments: (Moment, Moment),
    /// How far the incidents that its commands name had been repaired before it.
    pub repairs: Vec<Repairs>,
    /// Its orders to pause and resume vats.
    pub pauses: Vec<Command>,
    /// The requests that are being cancelled after it.
    cancels: Vec<RequestId>,
    /// Whether an earlier recovery has written it, and the next too.
    is_amid_recovery: bool,
}

/// Where a packet came from.
#[derive(Clone, Copy)]
pub struct Heard {
    /// Its sender.
    pub from: KernelId,
    /// The batch that it has left from.
    pub batch: BatchIndex,
    /// The start of that batch's hash, unless the batch is known to be the one that survives.
    pub hash: Option<u64>,
}

impl Heard {
    /// That of each packet in a batch.
    pub fn all_in(batch: &Batch) -> impl Iterator<Item = Self> {
        batch.inputs.iter().filter_map(|input| match input {
            Input::Packet(it) => Some(Self { from: it.from, batch: it.batch, hash: Some(it.hash) }),
            _ => None,
        })
    }
}

impl FirstRun {
    /// It also gives the kernel after the last of them.
    pub fn of(
        survivors: &dyn Survivors,
        id: KernelId,
        progress: &Progress,
    ) -> Result<(Self, Kernel), Error> {
        let mut kernel = survivors.at_floor(id)?;
        let (start, mut batches) = (kernel.mark(), Vec::new());
        let (floor_moment, mut is_amid_recovery) = (kernel.moment(Time::default()), false);
        let floor_cancels =
            kernel.open_cancels().map_err(|it| Error::Fault(id, start.batch, it))?;
        for surviving in survivors.tail(id) {
            let index = kernel.batch().next();
            let fault = |fault| Error::Fault(id, index, fault);
            let batch = Batch::decode(&surviving.batch).map_err(fault)?;
            let incidents = batch.inputs.iter().filter_map(|input| match input.command() {
                Some(&Command::Resolve { incident, .. }) => Some(Repairs::of(&kernel, incident)),
                _ => None,
            });
            let repairs = incidents.collect::<Result<_, _>>().map_err(fault)?;
            for input in &batch.inputs {
                if let Input::Recovery(input) = input {
                    is_amid_recovery =
                        !matches!(**input, RecoveryInput::End { .. } | RecoveryInput::Publish(_));
                }
            }
            let start = kernel.moment(batch.time);
            let outputs = kernel.run(&batch).map_err(fault)?;
            if surviving.hash.is_some_and(|recorded| recorded != outputs.hash) {
                return Err(Error::Diverged(id, index));
            }
            let (time, moments) = (kernel.mark().time, (start, kernel.moment(batch.time)));
            let (mut log, mut observed) = (kernel.handler_log().take(), Observed::default());
            observed.take_from(&mut log);
            let commands = batch.inputs.iter().filter_map(Input::command);
            let pauses = commands.filter(|it| matches!(it, Command::Pause(_) | Command::Resume(_)));
            batches.push(Ran {
                index,
                bytes: surviving.batch.clone(),
                hash: outputs.hash,
                is_committed: surviving.is_committed,
                time,
                heard: Heard::all_in(&batch).collect(),
                notices: outputs.notices,
                events: outputs.emitted,
                log,
                observed,
                moments,
                repairs,
                pauses: pauses.cloned().collect(),
                cancels: kernel.open_cancels().map_err(fault)?,
                is_amid_recovery,
            });
            progress.advance(1);
        }
        let (end, era) = (kernel.mark(), kernel.pressure().era);
        let (floor, floor_time, feed_era) = (start.batch, start.time, end.era);
        for ClientRecord { request, id: own, .. } in
            survivors.records().iter().filter(|it| it.id.kernel == id)
        {
            if kernel.locate(&request.actor()).is_some_and(|(_, home)| home != id) {
                return Err(Error::Record(*own, "its actor lives on another kernel".into()));
            }
        }
        let (is_whole, open) = (survivors.is_whole(id), kernel.open_requests());
        let Mark { time, hash, .. } = end;
        let (versions, last_numbers) = (kernel.versions(), kernel.last_numbers());
        let fault = |fault| Error::Fault(id, end.batch, fault);
        let run = Self {
            id,
            floor,
            era,
            feed_era,
            floor_time,
            time,
            hash,
            is_whole,
            open,
            tasks: kernel.causes_of_tasks().map_err(fault)?,
            messages: kernel.causes_of_messages(survivors.latest_time()).map_err(fault)?,
            versions,
            last_numbers,
            heard_by_floor: survivors.heard_by_floor(id).to_vec(),
            floor_moment,
            floor_cancels,
            batches,
        };
        Ok((run, kernel))
    }

    /// The kernel after a batch that is not before the floor.
    pub fn kernel_at(&self, survivors: &dyn Survivors, batch: BatchIndex) -> Result<Kernel, Error> {
        let mut kernel = survivors.at_floor(self.id)?;
        // A part that has voted before the cut is committed after it, and must be logged as it was in the first run.
        kernel.handler_log();
        for ran in self.through(batch) {
            let outputs = Batch::decode(&ran.bytes).and_then(|batch| kernel.run(&batch));
            outputs.map_err(|fault| Error::Fault(self.id, ran.index, fault))?;
            kernel.handler_log().take();
        }
        Ok(kernel)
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
            calls.extend(kernel.handler_log().take().calls.into_iter().map(|it| (ran.time, it)));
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
            || self
                .get(packet.batch)
                .is_some_and(|it| packet.hash.is_none_or(|hash| hash == it.hash.short()))
    }

    /// The time of a batch that is not before the floor.
    pub fn time_of(&self, index: BatchIndex) -> Time {
        self.get(index).map_or(self.floor_time, |ran| ran.time)
    }

    /// The same by its logical clock.
    pub fn moment_after(&self, index: BatchIndex) -> Moment {
        self.get(index).map_or(self.floor_moment, |ran| ran.moments.1)
    }

    /// The requests that are being cancelled after a batch that is not before the floor.
    pub fn cancels_after(&self, index: BatchIndex) -> &[RequestId] {
        self.get(index).map_or(&self.floor_cancels, |ran| &ran.cancels)
    }

    /// The last batch up to one that is not amid an earlier recovery. Its echoes, its redo and its corrections make sense only together.
    pub fn outside_recoveries(&self, index: BatchIndex) -> BatchIndex {
        let last = self.through(index).iter().rfind(|ran| !ran.is_amid_recovery);
        last.map_or(self.floor, |ran| ran.index)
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
