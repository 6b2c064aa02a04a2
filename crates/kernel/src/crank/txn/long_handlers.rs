//! A handler of [a long transaction](super::long) is a loop whose steps are its asks, and last its forward.
//!
//! Its guest [pauses](crank_sandbox::Resumable) in the ask at which the run must wait, and later puts that again. No guest can tell.

use crank_abi::{Ask, Cause};
use crank_sandbox::{Resumable, Usage};

use crate::crank::writer::Writer;
use crate::guest::wire::read_result;
use crate::guest::{Answers, Halt, resume_guest};
use crate::txn::locks::{Item, Mode};
use crate::txn::progress::{Guest, Handler, LoopKind, Position};
use crate::txn::underlay::Extent;

/// Answers as a [`Writer`] does, and makes each ask a step.
struct Stepping<'w, 'a, 'k> {
    writer: &'w mut Writer<'a, 'k>,
    /// As it was before the latest ask.
    handler: Option<Handler>,
}

impl Writer<'_, '_> {
    /// Runs a handler from its start or from where it has paused, until it ends or the run is interrupted.
    #[cold]
    pub(super) fn run_in_steps(&mut self, cause: &Cause<'_>) -> Result<(), Halt> {
        let mut position = Some(self.crank.enter_loop(LoopKind::Handler)?);
        let end = self.go_on(cause, &mut position);
        self.crank.leave_loop(position);
        end
    }

    /// Takes the position, and leaves the one to go on from.
    fn go_on(&mut self, cause: &Cause<'_>, position: &mut Option<Position>) -> Result<(), Halt> {
        let guest = match position.take() {
            Some(Position::Ask(handler, Guest(guest))) => self.restore(*handler).map(|()| guest)?,
            Some(Position::Forward(handler)) => {
                self.restore(*handler)?;
                return self.forward_in_steps(position);
            }
            _ => {
                // The guest is given its fields now, though it may read them only in a later crank.
                self.lock(Item::Fields, Mode::Shared)?;
                let entry = self.begin_run(cause)?.map_err(Halt::failure)?;
                let guest = Resumable::new(&entry, self.fuel());
                self.crank.work.entries.push(entry);
                guest
            }
        };
        let (program, paid) = (self.program, guest.fuel_used());
        let mut stepping = Stepping { writer: self, handler: None };
        let ((fuel, end), paused) = resume_guest(&program.module, guest, &mut stepping)?;
        let paused = stepping.handler.zip(paused);
        *position = paused.map(|(handler, guest)| Position::Ask(handler.into(), Guest(guest)));
        let end = self.end_run(fuel, end)?;
        self.crank.fuel -= paid;
        if matches!(end, Ok(None)) && read_result(&self.crank.work.effects.answer).is_none() {
            self.crank.pass_on_interrupt()?;
            return self.forward_in_steps(position);
        }
        self.end_whole(end)
    }

    fn forward_in_steps(&mut self, position: &mut Option<Position>) -> Result<(), Halt> {
        *position = Some(Position::Forward(self.save().into()));
        self.crank.begin_step()?;
        self.end_whole(Ok(None))
    }

    fn save(&self) -> Handler {
        let effects = self.crank.work.effects.copy_own(self.crank.unchecked_writes());
        Handler { frame: self.crank.work.scope.run.frame.clone(), effects }
    }

    fn restore(&mut self, Handler { frame, effects }: Handler) -> Result<(), Halt> {
        self.crank.work.scope.run.frame = frame;
        self.crank.work.effects.restore_own(effects);
        Ok(self.crank.lay(self.name, Extent::Core)?)
    }
}

impl Answers for Stepping<'_, '_, '_> {
    fn answer(
        &mut self,
        ask: Ask<'_>,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        self.writer.answer(ask, question, answer, converted)
    }

    fn answer_encoded(
        &mut self,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        let frame = &self.writer.crank.work.scope.run.frame;
        self.writer.crank.count_fuel(frame.fuel_given - frame.fuel_left);
        self.handler = Some(self.writer.save());
        self.writer.crank.begin_step()?;
        let fuel = self.writer.answer_encoded(question, answer, converted)?;
        self.writer.crank.pass_on_interrupt().map(|()| fuel)
    }

    fn is_pausing(&self) -> bool {
        self.writer.crank.work.scope.is_waiting()
    }

    fn note_usage(&mut self, usage: Usage) {
        self.writer.note_usage(usage);
    }

    fn note_conversions(&mut self, fuel: u64) {
        self.writer.note_conversions(fuel);
    }

    fn counts_misses(&self) -> bool {
        self.writer.counts_misses()
    }
}
