//! One kernel in a pass.

use bytes::Bytes;
use crank_kernel::{
    Answer, BATCH_FUEL, Batch, Command, EraEnd, Fault, Hash, Input, Kernel, KernelId, Outputs,
    Packet, Pressure, Query, Recalled, RecordedEvent, RecoveryInput, RequestId, Time, Turn,
};

use super::results::Results;
use crate::amendments::Debit;
use crate::cut::Cut;
use crate::script::Script;
use crate::{Error, events};

/// What each request or message adds to its batch's budget. Every round ends in a barrier, so it should do all that it can.
const INPUT_FUEL: u64 = BATCH_FUEL / 8;

/// How many corrections of feeds one batch publishes.
const EVENTS_A_BATCH: usize = 1000;

/// How many of its first choices one batch recalls.
const CHOICES_A_BATCH: usize = 16_384;

pub struct Member {
    pub id: KernelId,
    pub kernel: Kernel,
    /// Those after the floor.
    pub batches: Vec<(Bytes, Hash)>,
    pub inbox: Vec<Input>,
    /// Those that its next batch is to give.
    pub turns: Vec<Turn>,
    may_have_lost: bool,
    pub results: Results,
    /// The kernel's, after its last batch.
    pub pressure: Pressure,
}

impl Member {
    /// A kernel just after the cut, which has echoed the batches beyond that, and is told of the recovery.
    pub fn at_cut(
        cut: &Cut,
        (id, kernel): (KernelId, Kernel),
        (era_end, commands): (&EraEnd, &[Command]),
        refusals: &[Debit],
    ) -> Result<Self, Error> {
        let (ends, run) = (cut.ends(id), &cut.runs()[id.0 as usize]);
        let batches =
            run.through(ends.cut).iter().map(|ran| (ran.bytes.clone(), ran.hash)).collect();
        let (inbox, turns, results) = Default::default();
        let (pressure, may_have_lost) = (kernel.pressure(), cut.may_have_lost(id));
        let mut member =
            Self { id, pressure, kernel, batches, inbox, turns, may_have_lost, results };
        let log = member.kernel.handler_log();
        (log.muted, log.muted_times) = Default::default();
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
        let refusals = refusals.iter().filter(|it| it.0 == id);
        let refusals = refusals.map(|it| (it.1, Recalled::Refusal));
        // A handler of a split actor may now run at another of its parts, so every kernel recalls all refusals and waits.
        let choices = cut.runs().iter().flat_map(|run| {
            let all = cut.beyond(run.id).iter().flat_map(|ran| &ran.log.choices);
            let is_own = run.id == id;
            all.filter(move |it| {
                is_own || matches!(it.1, Recalled::Refusal | Recalled::Late(_) | Recalled::Wait)
            })
            .cloned()
        });
        // A withdrawal in a lost batch has left no step.
        let choices =
            choices.chain(may_have_lost.then_some((Recalled::WITHDRAWALS, Recalled::Heeded)));
        let (choices, last_numbers) = (
            Vec::from_iter(choices.chain(refusals).chain(cut.dropped_refusals())),
            run.last_numbers,
        );
        for choices in choices.chunks(CHOICES_A_BATCH).chain(choices.is_empty().then_some(&[][..]))
        {
            member.log_input(RecoveryInput::Recall { choices: choices.to_vec(), last_numbers })?;
        }
        member.results.held = member.kernel.handler_log().take().held;
        Ok(member)
    }

    pub fn has_work(&self, now: Time) -> bool {
        let pressure = &self.pressure;
        pressure.runnable || pressure.next_due.is_some_and(|due| due <= now) || self.inputs() > 0
    }

    /// How many requests, messages and turns its next batch has.
    pub fn inputs(&self) -> u64 {
        let weight =
            |input: &Input| if let Input::Packet(it) = input { it.count.max(1).into() } else { 1 };
        self.inbox.iter().map(weight).sum::<u64>() + self.turns.len() as u64
    }

    /// Runs a batch of all that is in its inbox, and gives its packets.
    pub fn run(&mut self, time: Time, salt: Hash, script: &Script) -> Result<Vec<Packet>, Error> {
        let (index, fuel) = (self.kernel.batch().next(), BATCH_FUEL + INPUT_FUEL * self.inputs());
        let (mut inputs, turns) =
            (std::mem::take(&mut self.inbox), std::mem::take(&mut self.turns));
        inputs.extend(
            (!turns.is_empty()).then(|| Input::Recovery(Box::new(RecoveryInput::Turns(turns)))),
        );
        self.results.expect((self.id, index), &inputs);
        let seed = Hash::of(
            [salt.short(), self.id.0.into(), index.0].map(u64::to_le_bytes).as_flattened(),
        )
        .short();
        let batch = Batch { time, fuel, seed, inputs, ..Batch::default() };
        let outputs = self.log(&batch, batch.encode())?;
        let log = self.kernel.handler_log().take();
        self.results.add(log, |request| self.may_have_lost || script.added.contains(&request));
        self.answer_calls(script)?;
        outputs.notices.into_iter().for_each(|notice| self.results.note(notice));
        Ok(outputs.packets)
    }

    /// Gives the calls to the outside their recorded answers, each once.
    fn answer_calls(&mut self, script: &Script) -> Result<(), Error> {
        for key in self.kernel.open_calls().map_err(|fault| self.fault(fault))? {
            let answer = self.results.calls.insert(key).then(|| script.answers.get(&key)).flatten();
            self.inbox.extend(answer.map(|it| Input::Fetched(Box::new(it.clone()))));
        }
        Ok(())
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
