//! The time is a read like any other.
//!
//! It stands still while a transaction runs, and others commit meanwhile. So one that has read it may end only if that time is no earlier
//! than the moment at which it took the last of its locks. A root without locks has its moment in its last run. Otherwise:
//!
//! 1. If only the root's kernel has read the time, the root runs again at once with the present one. That is enough if it makes the same calls.
//! 2. If not, it makes another [pass](Pass): it drops all that it has done, as a failed handler would, and runs again with the present
//!    time. Every part keeps its locks, so nobody can get in between.

use crate::Time;
use crate::actors::ActorName;
use crate::crank::Crank;
use crate::crank::steps::name_of_attempt;
use crate::crank::writer::Writer;
use crate::messages::txn::{Setback, Thread, TimeReaders};
use crate::state::State;
use crate::txn::locks::{Item, Lock};
use crate::txn::prepared::start_of_dropped;
use crate::txn::record::Wait;
use crate::txn::scope::{Interrupt, Role, Scope};
use crate::txn::tape::Entry;
use crate::txn::time::Pass;

/// What a root has tried within one crank, since it found its time too early.
#[derive(Clone, Copy, Default)]
pub(super) enum Catching {
    #[default]
    Nothing,
    /// It runs with a later time than this one, with which it has made its calls.
    Shifted(Time),
    /// Those calls depend on the time.
    Stuck,
}

impl State {
    /// The time for a handler that is not part of a transaction.
    #[inline]
    pub fn time_for(&self, actor: &ActorName) -> Time {
        match self.txns.times_ahead.is_empty() {
            true => self.head.time,
            false => self.head.time.max(self.txns.times_ahead.of(Lock::of(actor, Item::Existence))),
        }
    }
}

impl Writer<'_, '_> {
    /// The time from which a sleep or a timeout counts, so that none ends early by the actor's own clock.
    pub(in crate::crank) fn time_for_waits(&self) -> Time {
        match self.crank.state.restores.is_redoing {
            true => self.crank.time_of_step(),
            false => self.crank.state.time_for(self.name),
        }
    }

    /// Precedes a handler of a transaction.
    #[inline]
    pub(super) fn show_time(&mut self) {
        let (state, Scope { record, run, .. }) = (&*self.crank.state, &mut self.crank.work.scope);
        if !run.is_atomic || run.frame.role == Role::Escrow {
            return;
        }
        run.has_read_time |= !self.program.reports_time;
        run.latest_time = run.latest_time.max(state.time_for(self.name));
        if record.terms.now > state.head.time {
            run.ahead.push(Lock::of(self.name, Item::Existence));
        }
    }
}

impl Crank<'_> {
    /// Follows the taking of a lock. A change to amounts, with no handler, sees nothing that could show a time.
    #[inline]
    pub(super) fn note_new_lock(&mut self, lock: Lock) {
        let (Scope { record, run, .. }, ahead) =
            (&mut self.work.scope, &self.state.txns.times_ahead);
        record.has_grown = true;
        if run.frame.role != Role::Escrow {
            let latest = self.state.head.time.max(run.latest_time).max(ahead.of(lock));
            record.locked_at = record.locked_at.max(latest);
        }
    }

    /// Adds to the thread of control what this kernel knows of the time, and of its locks.
    #[inline]
    pub(super) fn report_time(&mut self) {
        let is_root = self.kernel_of(self.work.scope.record.id().vat) == self.state.id;
        let Scope { record, run, .. } = &mut self.work.scope;
        if run.has_read_time {
            let reader = if is_root { TimeReaders::Root } else { TimeReaders::Parts };
            run.thread.time_readers = run.thread.time_readers.max(reader);
        }
        run.thread.locked_at = run.thread.locked_at.max(record.locked_at);
        run.thread.refusals.has_grown |= run.thread.refusals.pass > 0 && record.has_grown;
    }

    /// Has a root's run go on from its earlier passes, if it has made any.
    #[inline]
    pub(super) fn begin_pass(&mut self) {
        let Scope { record, run, .. } = &mut self.work.scope;
        if let Some(pass) = record.tape.pass() {
            (run.thread, run.cursor) = (pass.thread(), 1);
        }
        if let Some(root) = &record.root {
            (run.thread.events.stamp, run.thread.rewrites) = (root.stamp.clone(), root.rewrites);
        }
        run.thread.refusals.locking = record.locking;
    }

    /// At a part that is called: takes the time of its caller, and forgets its tape if all of that is dropped, as it is in a new pass.
    #[inline]
    pub(super) fn follow_pass(&mut self, now: Time, thread: &Thread) {
        let record = &mut self.work.scope.record;
        if record.root.is_some() {
            return;
        }
        record.terms.now = now;
        let served = &record.prepared.served;
        if matches!(record.wait, Wait::Decision)
            && start_of_dropped(served, &thread.path.dropped).is_some_and(|it| it.served == 0)
        {
            let (id, last) = (record.terms.id, served.last().map_or(0, |it| it.0));
            record.end_pass();
            self.change_draft(|draft| draft.keep_refusals((name_of_attempt(id), last)));
        }
    }

    /// Interrupts a root that is about to end, unless its time is right.
    #[inline]
    pub(super) fn check_time(&mut self) {
        if self.work.scope.record.terms.lessons.checked_wait().is_some() {
            self.set_back(Setback::Checked(None));
        } else if self.work.scope.run.rests_on_time() {
            self.check_time_that_was_read();
        }
    }

    #[inline(never)]
    fn check_time_that_was_read(&mut self) {
        self.report_time();
        let (Scope { record, run, .. }, now) = (&self.work.scope, self.state.head.time);
        // A recovery gives each transaction the time that it has had.
        if !run.is_atomic || run.is_rehearsal || self.state.restores.is_redoing {
            return;
        }
        let own = if record.takes_locks { record.locked_at } else { run.latest_time };
        let least = own.max(run.thread.locked_at);
        if record.terms.now < least {
            self.interrupt(Interrupt::Outdated(least));
        } else if let Some(pass) = record.tape.pass().filter(|it| now < it.not_before) {
            self.wait(Wait::Time(pass.not_before));
        }
    }

    /// Readies a root to run again at once, since its time must be at least this.
    #[cold]
    pub(super) fn catch_up(&mut self, least: Time, tried: &mut Catching) {
        let (Scope { record, run, .. }, now) = (&mut self.work.scope, self.state.head.time);
        let may_shift = run.thread.time_readers < TimeReaders::Parts && record.can_run_anew();
        if may_shift && !matches!(tried, Catching::Stuck) {
            if let Catching::Nothing = tried {
                *tried = Catching::Shifted(record.terms.now);
            }
            record.terms.now = least.max(now);
        } else if !record.takes_locks {
            self.take_locks_from_now();
        } else {
            self.prepare_pass(least, None);
            *tried = Catching::Nothing;
        }
    }

    /// Drops all that a root has done, and keeps its locks. Its next run has a time of at least this.
    #[cold]
    pub(super) fn prepare_pass(&mut self, least: Time, ending: Option<u64>) {
        let (Scope { record, run, .. }, now) = (&mut self.work.scope, self.state.head.time);
        if let Some(log) = &mut self.state.handler_log {
            log.entries.passes.push((name_of_attempt(record.terms.id), run.thread.path.calls));
        }
        let early_ms = least.0 - record.terms.now.0;
        let mut pass =
            Pass::after(std::mem::take(&mut run.thread), record.tape.pass(), early_ms, now);
        record.terms.now = Time(least.max(now).0.saturating_add(pass.lead_ms()));
        pass.ending = ending;
        record.end_pass();
        record.tape.push(Entry::Pass(Box::new(pass)));
        record.has_served = false;
    }

    /// Readies one that has made other calls with a later time, to take its locks with the earlier one.
    #[cold]
    pub(super) fn shift_back(&mut self, earlier: Time, tried: &mut Catching) {
        (self.work.scope.record.terms.now, *tried) = (earlier, Catching::Stuck);
        self.take_locks_from_now();
    }

    /// The actors of this run that must remember its time, if it commits before that has come here.
    #[inline]
    pub(super) fn take_actors_ahead(&mut self) -> Vec<Lock> {
        let run = &mut self.work.scope.run;
        if run.rests_on_time() { std::mem::take(&mut run.ahead) } else { Vec::new() }
    }

    /// Has them do so, as it commits.
    #[inline]
    pub(super) fn keep_time(&mut self, actors: Vec<Lock>) {
        let time = self.work.scope.record.terms.now;
        if time > self.state.head.time {
            actors.into_iter().for_each(|actor| self.state.txns.times_ahead.note(actor, time));
        }
    }
}
