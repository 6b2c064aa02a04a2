//! One kernel in a pass.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::{
    Answer, BATCH_FUEL, Batch, Command, EraEnd, Fault, FetchKey, Fetched, Hash, Input, Kernel,
    KernelId, Outputs, Packet, Pressure, Query, RecordedEvent, RecoveryInput, RequestId,
    RequestState, Time,
};

use super::recall::Recall;
use super::results::Results;
use crate::cut::Cut;
use crate::script::Retry;
use crate::{Error, Survivors, events};

/// Acknowledgements wait for a batch to ride in, until a kernel is owed so many.
const UNACKNOWLEDGED_MAX: u64 = 1024;

/// What each request or message adds to its batch's budget. Every round ends in a barrier, so it should do all that it can.
const INPUT_FUEL: u64 = BATCH_FUEL / 8;

/// How many corrections of feeds one batch publishes.
const EVENTS_A_BATCH: usize = 1000;

pub struct Member {
    pub id: KernelId,
    pub kernel: Kernel,
    /// Those after the floor.
    pub batches: Vec<(Bytes, Hash)>,
    pub inbox: Vec<Input>,
    pub recall: Recall,
    pub results: Results,
    /// The kernel's, after its last batch.
    pub pressure: Pressure,
}

impl Member {
    /// A kernel just after the cut, which has echoed the batches beyond that, and is told of the recovery.
    pub fn at_cut(
        (survivors, cut): (&dyn Survivors, &Cut),
        id: KernelId,
        (era_end, commands): (&EraEnd, &[Command]),
        recall: Recall,
    ) -> Result<Self, Error> {
        let (kernel, (batches, inbox, results)) = (survivors.at_floor(id)?, Default::default());
        let mut member =
            Self { id, pressure: kernel.pressure(), kernel, batches, inbox, recall, results };
        let ends = cut.ends(id);
        for ran in cut.runs()[id.0 as usize].through(ends.cut) {
            let batch = Batch::decode(&ran.bytes).map_err(|fault| member.fault(fault))?;
            member.log(&batch, ran.bytes.clone())?;
        }
        for ran in cut.beyond(id) {
            member.log_input(events::echo(ran, ends.published))?;
        }
        member.log_input(RecoveryInput::EndEra(era_end.clone()))?;
        let inputs = commands.iter().cloned().map(Input::Command).collect();
        let first = Batch { inputs, ..Batch::default() };
        member.log(&first, first.encode())?;
        // A number that a receipt or a request's id may name is never used for other work.
        for _ in member.kernel.batch().0..ends.known.0 {
            member.log(&Batch::default(), Bytes::new())?;
        }
        member.kernel.handler_log();
        Ok(member)
    }

    pub fn has_work(&self, now: Time, wants_acks: bool) -> bool {
        let pressure = &self.pressure;
        let wants_acks = wants_acks || pressure.unacknowledged > UNACKNOWLEDGED_MAX;
        let is_news = |input: &Input| match input {
            Input::Packet(packet) => wants_acks || packet.count > 0,
            Input::Recovery(_) => false,
            _ => true,
        };
        pressure.runnable
            || pressure.next_due.is_some_and(|due| due <= now)
            || self.inbox.iter().any(is_news)
    }

    /// Runs a batch of all that is in its inbox, and gives its packets.
    pub fn run(
        &mut self,
        time: Time,
        salt: Hash,
        answers: &BTreeMap<FetchKey, Fetched>,
    ) -> Result<Vec<Packet>, Error> {
        let (index, inputs) = (self.kernel.batch().next(), std::mem::take(&mut self.inbox));
        self.results.expect((self.id, index), &inputs);
        let seed = Hash::of(
            [salt.short(), self.id.0.into(), index.0].map(u64::to_le_bytes).as_flattened(),
        )
        .short();
        let weight =
            |input: &Input| if let Input::Packet(it) = input { it.count.into() } else { 1 };
        let fuel = BATCH_FUEL + INPUT_FUEL * inputs.iter().map(weight).sum::<u64>();
        let batch = Batch { time, fuel, seed, inputs, ..Batch::default() };
        let outputs = self.log(&batch, batch.encode())?;
        let log = self.kernel.handler_log();
        self.results.observed.add(log);
        self.results
            .short
            .extend(log.amounts.iter().filter(|it| it.is_refused).map(|it| it.request));
        log.clear();
        for key in self.kernel.open_calls().map_err(|fault| self.fault(fault))? {
            let answer = self.results.calls.insert(key).then(|| answers.get(&key)).flatten();
            self.inbox.extend(answer.map(|it| Input::Fetched(Box::new(it.clone()))));
        }
        outputs.notices.into_iter().for_each(|notice| self.results.note(notice));
        Ok(outputs.packets)
    }

    /// Whether a request has been withdrawn, so that it has no outcome and does not run.
    pub fn is_withdrawn(&self, retry: &Retry) -> Result<bool, Error> {
        if self.results.outcomes.contains_key(&retry.id) {
            return Ok(false);
        }
        let state = self.ask(&Query::Request(retry.id, retry.redo.request.principal().into()))?;
        Ok(state == Answer::Request(RequestState::Absent) && self.results.is_decided(retry.id))
    }

    /// Ends the redo, and corrects the feeds.
    pub fn finish(
        &mut self,
        changed: Vec<RequestId>,
        corrections: &[RecordedEvent],
    ) -> Result<(), Error> {
        self.kernel.drop_handler_log();
        self.log_input(RecoveryInput::End { changed })?;
        corrections
            .chunks(EVENTS_A_BATCH)
            .try_for_each(|it| self.log_input(RecoveryInput::Publish(it.to_vec())))
    }

    pub fn has_incident(&self, number: u64) -> bool {
        let after = number.saturating_sub(1);
        [Query::Stalled { after }, Query::DeadLetters { after }].iter().any(|query| {
            matches!(self.ask(query), Ok(Answer::Stalled(page) | Answer::DeadLetters(page))
                if page.first().is_some_and(|it| it.number == number))
        })
    }

    pub fn ask(&self, query: &Query) -> Result<Answer, Error> {
        self.kernel.query(query).map_err(|fault| self.fault(fault))
    }

    pub fn fault(&self, fault: Fault) -> Error {
        Error::Fault(self.id, self.kernel.batch(), fault)
    }

    /// Logs a batch that runs no crank.
    fn log_input(&mut self, input: RecoveryInput) -> Result<(), Error> {
        let batch = Batch { inputs: vec![Input::Recovery(Box::new(input))], ..Batch::default() };
        self.log(&batch, batch.encode()).map(drop)
    }

    fn log(&mut self, batch: &Batch, bytes: Bytes) -> Result<Outputs, Error> {
        let outputs = self.kernel.run(batch).map_err(|fault| self.fault(fault))?;
        self.pressure = self.kernel.pressure();
        self.batches.push((bytes, outputs.hash));
        Ok(outputs)
    }
}
