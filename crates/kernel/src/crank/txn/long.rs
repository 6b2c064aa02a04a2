//! A long transaction goes on where it has stopped, and lets other actors have turns meanwhile.
//!
//! To run again from the start is cheapest for a few calls, but costs the square of many, and leaves no way to pause. So a root or a
//! part becomes *long* once its tape is long, or once it has used a crank's fuel. It then takes locks, and runs from its start one last time.
//!
//! A run is a nest of [loops](Loop), and each notes a [mark](Mark) as it begins a step. If the run must wait, each loop keeps its last mark,
//! and the changes are saved like a part's. The next run enters the outermost loop, jumps to its mark, and repeats that one step until
//! this enters the next loop, and so on. That rebuilds the kernel's stack, and [the guests](super::long_handlers) keep theirs.
//!
//! The tape and the locks stay. So the [progress](Progress) can be dropped at any time, as it is for a deploy or a pause, and whoever
//! needs to see the whole transaction in one crank can run it from its start.

use std::mem;

use crank_abi::Failure;

use crate::Fault;
use crate::actors::{ActorName, Place, RowName};
use crate::api::rules::{CRANK_FUEL, GLANCE_FUEL, LONG_TAPE_ENTRIES, SLICE_FUEL};
use crate::crank::Crank;
use crate::guest::Halt;
use crate::messages::message::Letter;
use crate::messages::txn::Setback;
use crate::txn::locks::{Item, Mode};
use crate::txn::outcome::{Outcome, Outcomes};
use crate::txn::prepared::{Prepared, make_write};
use crate::txn::progress::{LongRun, Loop, LoopKind, Mark, Position, Progress};
use crate::txn::record::Wait;
use crate::txn::scope::{Interrupt, RunState, Scope};
use crate::txn::underlay::Extent;

impl Crank<'_> {
    /// Whether the run that is about to begin is a long one.
    #[inline(always)]
    pub(super) fn will_run_long(&mut self) -> bool {
        let record = &self.work.scope.record;
        (record.is_long || record.tape.len() > LONG_TAPE_ENTRIES) && self.begin_long()
    }

    /// A rehearsal stays short. But it must hold amounts as the real run will, which takes locks from now on.
    #[cold]
    fn begin_long(&mut self) -> bool {
        if self.work.scope.run.is_rehearsal && !self.state.restores.is_redoing {
            self.take_locks_from_now();
            self.work.scope.run.is_tentative = false;
        }
        self.become_long()
    }

    /// Precedes a callee. Has a transaction that has used a crank's fuel give up its turn, and come back as a long one.
    #[inline(always)]
    pub(super) fn check_length(&mut self) -> Result<(), Halt> {
        let scope = &self.work.scope;
        match scope.run.spent > CRANK_FUEL && scope.long.is_none() && self.become_long() {
            true => Err(self.wait(Wait::Turn)),
            false => Ok(()),
        }
    }

    /// Says whether it may. A redo runs one step at a time, and a rehearsal is never kept.
    #[cold]
    fn become_long(&mut self) -> bool {
        if self.state.restores.is_redoing || self.work.scope.run.is_rehearsal {
            self.work.scope.record.tape.take_progress();
            return false;
        }
        self.take_locks_from_now();
        (self.work.scope.record.is_long, self.work.scope.run.is_tentative) = (true, false);
        true
    }

    /// Makes a long run of a root. If that comes to its end, all that it has done is then the crank's write set.
    #[cold]
    pub(super) fn run_long_root<T>(
        &mut self,
        run: impl Fn(&mut Self) -> Result<Result<T, Failure>, Fault>,
    ) -> Result<Result<T, Failure>, Fault> {
        let start = self.work.scope.run.clone();
        let end = self.run_long(&run)?;
        if self.work.scope.record.tape.has_progress() {
            if let Err(failure) = self.save_changes(true)? {
                self.work.scope.run.interrupt = Some(Interrupt::Setback(Setback::Failed(failure)));
            }
            return Ok(end);
        }
        if !self.work.scope.is_interrupted() {
            if self.state.handler_log.is_some() {
                self.retrace(start, |crank| run(crank).map(drop))?;
            }
            self.fuel += self.make_saved_writes()?;
            self.send_anew()?;
        }
        self.work.scope.record.prepared = Prepared::default();
        Ok(end)
    }

    /// Makes a long run. It leaves its writes in the record and not in the store, and its progress on the tape if it is to go on.
    #[cold]
    pub(super) fn run_long<T>(
        &mut self,
        run: impl FnOnce(&mut Self) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let last = self.take_valid_progress().unwrap_or_default();
        self.work.scope.run.is_repeat = !last.loops.is_empty();
        self.work.scope.long = Some(Box::new(LongRun { last, ..LongRun::default() }));
        // The log takes a transaction from one crank, and so gets a long one only when that is retraced.
        let log = self.state.handler_log.take();
        let end = run(self)?;
        self.state.handler_log = log;
        let (owner, crank) = (self.owner_of_runs(), self.id);
        self.state.handler_log.iter_mut().for_each(|log| _ = log.draft(owner, crank));

        let writes = self.copy_writes()?;
        let Scope { record, run, long, .. } = &mut self.work.scope;
        let LongRun { last, paused: loops, mut underlay, .. } = *long.take().expect("it was set");
        underlay.lift(&mut self.state.actors);
        let mut index = last.index;
        index.truncate(&mut record.prepared.writes, mem::take(&mut run.saved_writes));
        record.prepared.writes.extend(writes);
        if mem::take(&mut run.is_repeat) && !matches!(run.interrupt, Some(Interrupt::Setback(_))) {
            run.interrupt = Some(Interrupt::Setback(Setback::Diverged));
        }
        if self.work.scope.is_waiting() && !loops.is_empty() {
            let Scope { record, run, .. } = &mut self.work.scope;
            let (sends, ahead) = (run.sends.clone(), run.ahead.clone());
            let releases = self.state.apps.releases();
            record.tape.keep_progress(Progress { loops, releases, sends, ahead, index });
        }
        Ok(end)
    }

    /// A callee that has ended may have been paused since, or its code replaced. Only a run from the start takes that into account.
    fn take_valid_progress(&mut self) -> Option<Progress> {
        let (record, mail) = (&mut self.work.scope.record, &self.state.mail);
        let mut progress = record.tape.take_progress()?;
        let is_paused = |vat: &_| mail.is_suspended(*vat) && !mail.is_parked(*vat);
        let has_paused = mail.has_suspended() && record.prepared.vats.iter().any(is_paused);
        progress.index.cover(&record.prepared.writes);
        (progress.releases == self.state.apps.releases() && !has_paused).then_some(progress)
    }

    /// Puts all writes of the long run that has just ended into the store, and gives the fuel for that.
    pub(super) fn make_saved_writes(&mut self) -> Result<u64, Fault> {
        let writes = self.work.scope.record.prepared.writes.iter();
        writes.map(|write| make_write(&mut self.state.actors, write)).sum()
    }

    /// Has a root's messages and timers come from the crank that commits, whichever has made them.
    fn send_anew(&mut self) -> Result<(), Fault> {
        let effects = &mut self.work.effects;
        for message in &mut effects.messages {
            let time = self.state.txns.tick(self.state.head.time);
            message.letter =
                Letter::with_time(&Letter::with_source(&message.letter, self.id)?, time)?;
        }
        for message in effects.alarms.iter_mut().filter_map(|it| it.1.as_mut()) {
            message.letter = Letter::with_source(&message.letter, self.id)?;
        }
        Ok(())
    }

    /// Runs a long transaction that is about to end once more, only for the handler log.
    #[cold]
    pub(super) fn retrace(
        &mut self,
        start: RunState,
        run: impl FnOnce(&mut Self) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let start = RunState { is_repeat: true, ..start };
        let real =
            (mem::replace(&mut self.work.scope.run, start), mem::take(&mut self.work.effects));
        self.without_trace(run)?;
        (self.work.scope.run, self.work.effects) = real;
        Ok(())
    }
}

/// The loops.
impl Crank<'_> {
    /// Runs a loop that needs nothing but its mark to go on.
    #[inline(always)]
    pub(super) fn in_loop<T>(
        &mut self,
        kind: LoopKind,
        steps: impl FnOnce(&mut Self) -> Result<T, Halt>,
    ) -> Result<T, Halt> {
        if self.work.scope.long.is_some() {
            self.enter_loop(kind)?;
        }
        let end = steps(self);
        if self.work.scope.long.is_some() {
            self.leave_loop(Some(Position::Mark));
        }
        end
    }

    /// Makes so many steps in turn, and gathers the outcomes of their calls.
    #[inline(always)]
    pub(super) fn call_each(
        &mut self,
        count: usize,
        mut call: impl FnMut(&mut Self, usize) -> Result<Option<Outcome>, Halt>,
    ) -> Result<Outcomes, Halt> {
        let (is_long, mut first, mut outcomes) =
            (self.work.scope.long.is_some(), 0, Outcomes::new());
        if is_long && let Position::Call(next, earlier) = self.enter_loop(LoopKind::Calls(count))? {
            (first, outcomes) = (next, earlier);
        }
        for nth in first..count {
            match if is_long { self.begin_step() } else { Ok(()) }.and_then(|()| call(self, nth)) {
                Ok(None) => {}
                Ok(Some(outcome)) => outcomes.push(outcome),
                Err(halt) => {
                    if is_long {
                        self.leave_loop(Some(Position::Call(nth, outcomes)));
                    }
                    return Err(halt);
                }
            }
        }
        if is_long {
            self.leave_loop(None);
        }
        Ok(outcomes)
    }

    /// Gives where the loop is to go on. If that is where the last run has left it, the whole run jumps there.
    #[cold]
    pub(super) fn enter_loop(&mut self, kind: LoopKind) -> Result<Position, Halt> {
        let long = self.work.scope.long_run();
        let number = long.loops;
        long.loops = number.wrapping_add(1);
        let (mark, position) = match long.last.loops.pop_if(|it| it.number == number) {
            None => (self.mark(), Position::Mark),
            Some(last) if last.kind == kind && self.jump_to(&last.mark)? => {
                (last.mark, last.position)
            }
            Some(_) => return Err(self.set_back(Setback::Diverged)),
        };
        self.work.scope.long_run().open.push(Loop { number, kind, mark, position: Position::Mark });
        Ok(position)
    }

    /// If the run waits, the innermost loop is to go on from there. With no position, it is to begin anew.
    #[cold]
    pub(super) fn leave_loop(&mut self, position: Option<Position>) {
        let position = position.filter(|_| self.work.scope.is_waiting());
        let long = self.work.scope.long_run();
        let left = long.open.pop().expect("it was entered");
        match position {
            Some(position) => long.paused.push(Loop { position, ..left }),
            None => long.paused.clear(),
        }
    }

    /// Marks the start of a step, and has the run go on from there later if others are due a turn.
    #[cold]
    pub(super) fn begin_step(&mut self) -> Result<(), Halt> {
        self.note_step(0);
        let run = &self.work.scope.run;
        if run.spent >= SLICE_FUEL && !run.is_repeat { Err(self.wait(Wait::Turn)) } else { Ok(()) }
    }

    /// Has the step under way begin again. Only a long run can do that without the steps before it.
    #[cold]
    pub(super) fn repeat_step(&mut self) -> Halt {
        match self.work.scope.long {
            Some(_) => self.wait(Wait::Turn),
            None => self.interrupt(Interrupt::Again),
        }
    }

    /// Notes that the innermost loop could go on from here, if the run is long. So many entries of the tape are then to be read again.
    #[inline(always)]
    pub(super) fn note_step(&mut self, unread: usize) {
        if self.work.scope.long.is_some() {
            let mark = self.mark();
            let innermost = self.work.scope.long_run().open.last_mut().expect("it was entered");
            innermost.mark = Mark { cursor: mark.cursor - unread, ..mark };
        }
    }

    /// Where the running handler's latest writes begin in the journal, if they must yet be compared with what they have replaced.
    pub(super) fn unchecked_writes(&self) -> Option<usize> {
        let is_checked =
            self.work.scope.record.terms.keeps_undos || self.state.apps.has_old_writes();
        is_checked.then(|| self.state.actors.start_of_stretch())
    }

    #[cold]
    fn mark(&mut self) -> Mark {
        let (savepoint, unchecked) = (self.savepoint(), self.unchecked_writes());
        let (loops, run) = (self.work.scope.long_run().loops, &mut self.work.scope.run);
        // What is kept may rest on those, so they can no longer be given back.
        run.new_locks = 0;
        Mark {
            savepoint,
            stretch: unchecked.map_or(savepoint.writes, |first| run.saved_writes + first),
            vats: run.vats.len(),
            ahead: run.ahead.len(),
            thread: run.thread.clone(),
            cursor: run.cursor,
            asks: run.asks,
            timers: run.timers,
            loops,
            changed_bytes: run.size.changed_bytes,
            are_called_back: run.callers.iter().map(|it| it.1).collect(),
            has_read_time: run.has_read_time,
            latest_time: run.latest_time,
            has_fallible_send: self.work.effects.has_fallible_send,
        }
    }

    /// Makes the run's state what it was at a mark of the last run, and says whether it could.
    fn jump_to(&mut self, mark: &Mark) -> Result<bool, Fault> {
        self.restore_lists(mark)?;
        let long = self.work.scope.long_run();
        long.loops = mark.loops;
        let (is_repeat, run) = (!long.last.loops.is_empty(), &mut self.work.scope.run);
        (run.is_repeat, run.spent, run.new_locks) = (is_repeat, 0, 0);
        (run.thread, run.cursor, run.asks) = (mark.thread.clone(), mark.cursor, mark.asks);
        (run.has_read_time, run.latest_time) = (mark.has_read_time, mark.latest_time);
        // A run from the start would draw a number for each, and what-if needs the next timer to get the same id either way.
        self.state.head.number +=
            mark.timers.saturating_sub(mem::replace(&mut run.timers, mark.timers));
        run.size.changed_bytes = mark.changed_bytes;
        run.callers.iter_mut().zip(&mark.are_called_back).for_each(|(it, flag)| it.1 = *flag);
        self.work.effects.has_fallible_send = mark.has_fallible_send;

        self.keep_saved_writes(mark.stretch);
        for nth in mark.stretch..mark.savepoint.writes {
            let write = self.work.scope.record.prepared.writes[nth].clone();
            self.lay(&write.0, Extent::Place(write.1.clone()))?;
            self.fuel += make_write(&mut self.state.actors, &write)?;
        }
        Ok(self.savepoint().writes == mark.savepoint.writes
            && self.work.scope.run.callers.len() == mark.are_called_back.len())
    }

    /// Copies all the changes before a mark but the writes. That is far cheaper than to make them again.
    fn restore_lists(
        &mut self,
        Mark { savepoint: to, vats, ahead, .. }: &Mark,
    ) -> Result<(), Fault> {
        let (effects, Scope { record, run, long, .. }) =
            (&mut self.work.effects, &mut self.work.scope);
        let (saved, long) = (&record.prepared, long.as_mut().expect("the run is long"));
        let from = mem::replace(&mut long.restored, *to);
        effects.messages.truncate(from.messages);
        effects.messages.extend_from_slice(&saved.messages[from.messages..to.messages]);
        effects.alarms.truncate(from.alarms);
        effects.alarms.extend_from_slice(&saved.alarms[from.alarms..to.alarms]);
        effects.events.truncate(from.events);
        for (event, is_addressed) in &saved.events[from.events..to.events] {
            effects.events.add_encoded(self.id.position, event.read()?, *is_addressed);
            self.fuel += crank_sandbox::rules::bytes_fuel(event.len());
        }
        let copied =
            (to.messages - from.messages) + (to.alarms - from.alarms) + (to.events - from.events);
        self.fuel += GLANCE_FUEL * copied as u64;
        (run.lives, run.served) =
            (saved.lives[..to.lives].into(), saved.served[..to.served].into());
        (run.vats, run.ahead) = (saved.vats[..*vats].into(), long.last.ahead[..*ahead].into());
        (run.sums, run.sends) = (saved.sums.clone(), long.last.sends.clone());
        run.sums.truncate(to.sums);
        run.sends.roll_back_to(to.messages, to.delivered);
        Ok(())
    }

    /// Goes back to when a long run had made so many writes, all of which are saved ones.
    #[cold]
    pub(super) fn keep_saved_writes(&mut self, count: usize) {
        self.work.scope.long_run().underlay.lift(&mut self.state.actors);
        self.work.scope.run.saved_writes = count;
    }

    /// Precedes a long run's use of something. It locks all that it uses, so it is enough to do this then, and after each jump.
    #[cold]
    pub(super) fn lay_item(
        &mut self,
        actor: &ActorName,
        item: &Item<'_>,
        mode: Mode,
    ) -> Result<(), Fault> {
        let extent = match (item, mode) {
            (Item::Row(map, key), _) => match crate::crank::reader::check_row(map, key) {
                Ok(()) => Extent::Place(Place::Row(RowName::new(map, key))),
                Err(_) => return Ok(()),
            },
            (Item::Timer(timer), _) => Extent::Place(Place::Timer(*timer)),
            (Item::Map(_), Mode::Shared) | (Item::Existence, Mode::Exclusive) => Extent::Whole,
            _ => Extent::Core,
        };
        self.lay(actor, extent)
    }

    /// Puts back what the saved writes have left of an actor, if there are any.
    #[inline(always)]
    pub(super) fn lay(&mut self, actor: &ActorName, extent: Extent) -> Result<(), Fault> {
        let Scope { record, run, long, .. } = &mut self.work.scope;
        if let Some(LongRun { underlay, last, .. }) = long.as_deref_mut() {
            let writes = (&record.prepared.writes[..run.saved_writes], &last.index);
            self.fuel += underlay.lay(&mut self.state.actors, writes, (actor, extent))?;
        }
        Ok(())
    }
}
