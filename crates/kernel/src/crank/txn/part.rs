//! A part of a transaction on another kernel than its root: its runs, and its commit.

use std::convert::Infallible;

use crank_abi::{Failure, FailureKind, VatId};

use crate::api::rules::PART_BYTES_MAX;
use crate::crank::Crank;
use crate::guest::Halt;
use crate::messages::message::Message;
use crate::messages::refusals::Locking;
use crate::messages::txn::{Commit, Setback, TxnMessage};
use crate::state::State;
use crate::txn::progress::LoopKind;
use crate::txn::record::{Record, Wait};
use crate::txn::scope::{Interrupt, RunState, Scope};
use crate::{Fault, Memory};

impl State {
    /// Has the attempts start again whose parts have voted at a vat, unless they have been decided.
    pub fn call_off_parts(&mut self, vat: VatId) {
        let has_voted =
            |it: &&Record| matches!(it.wait, Wait::Decision) && it.prepared.vats.contains(&vat);
        let parts = self.txns.active().filter(has_voted).map(|it| (it.terms.id, it.source()));
        for (id, source) in Vec::from_iter(parts) {
            self.signal_for(source, id.txn.vat, &TxnMessage::Report(id, Setback::Wounded));
        }
    }
}

impl Crank<'_> {
    /// Runs the part whose record is in the scope, through all of its tape, and leaves the scope blank.
    pub(super) fn run_part(&mut self) -> Result<(), Fault> {
        self.work.account = self.work.scope.record.terms.origin.account;
        loop {
            self.work.scope.run.is_atomic = true;
            let rehearsal = if self.trace.is_some() { self.rehearse_part()? } else { None };
            let (is_long, run) =
                (self.will_run_long(), |it: &mut Self| it.serve_all().into_failure());
            let failure = if is_long { self.run_long(run)? } else { run(self)? };
            if let Some(rehearsal) = rehearsal {
                self.with_all_writes(is_long, |it| it.compare_part(*rehearsal, &failure))??;
            }
            let Scope { record, run, .. } = &mut self.work.scope;
            let interrupt =
                run.interrupt.take().unwrap_or(Interrupt::Setback(Setback::Failed(failure)));
            let is_kept = record.tape.has_progress()
                || matches!(interrupt, Interrupt::Wait(Wait::Decision | Wait::Replies { .. }));
            let interrupt = match interrupt {
                _ if is_kept && let Err(failure) = self.save_changes(is_long)? => {
                    Interrupt::Setback(Setback::Failed(failure))
                }
                Interrupt::Wait(wait) => {
                    self.avoid_crowd(&wait).map_or(Interrupt::Wait(wait), Interrupt::Setback)
                }
                other => other,
            };
            self.roll_back();
            let is_over = !matches!(interrupt, Interrupt::Again);
            match interrupt {
                Interrupt::Again => {}
                Interrupt::Outdated(_) => unreachable!("only a root looks at the time"),
                Interrupt::Wait(wait) => self.suspend(wait)?,
                Interrupt::Setback(why) => self.give_up_part(why)?,
            }
            self.work.scope.run.clear();
            if is_over {
                return Ok(());
            }
        }
    }

    /// It ends only by leaving, or by being interrupted otherwise.
    pub fn serve_all(&mut self) -> Halt {
        let Err(halt) = self.in_loop::<Infallible>(LoopKind::Arrivals, |crank| {
            loop {
                let message = crank.next_arrival()?;
                if crank.serve(&message)?.is_some() {
                    return Err(crank.set_back(Setback::Diverged));
                }
            }
        });
        halt
    }

    /// Looks at the run that has just ended. If that was long, its writes are put into the store for this.
    fn with_all_writes<T>(
        &mut self,
        is_long: bool,
        look: impl FnOnce(&mut Self) -> T,
    ) -> Result<T, Fault> {
        if !is_long {
            return Ok(look(self));
        }
        self.make_saved_writes()?;
        let seen = look(self);
        self.state.actors.roll_back();
        Ok(seen)
    }

    /// Saves what the run has done, unless there is no room for it. This is the last moment at which a part can refuse.
    pub(super) fn save_changes(&mut self, is_long: bool) -> Result<Result<(), Failure>, Fault> {
        if self.may_lack_room() && self.work.scope.record.root.is_none() {
            let task =
                self.callee_task(self.vat, self.work.scope.record.terms.origin, Default::default());
            let do_writes_count = self.work.memory == Memory::Full || self.is_restrained();
            let shortage = |crank: &mut Self| crank.shortage(&task, None);
            if let Some(shortage) = self.with_all_writes(is_long && do_writes_count, shortage)? {
                return Ok(Err(shortage.failure));
            }
        }
        let writes = match is_long {
            true => std::mem::take(&mut self.work.scope.record.prepared.writes),
            false => self.copy_writes()?,
        };
        self.work.scope.record.prepared = self.prepare(writes)?;
        if self.work.scope.record.bytes() > PART_BYTES_MAX {
            let words = crate::txn::run_size::too_many_changes();
            return Ok(Err(Failure::new(FailureKind::Violation, words)));
        }
        Ok(Ok(()))
    }

    /// Drops the part in the scope, and tells its root why.
    pub(super) fn give_up_part(&mut self, why: Setback) -> Result<(), Fault> {
        self.blame_for(&why);
        self.end_attempt()?;
        let id = self.work.scope.take_record().terms.id;
        let why = match why {
            Setback::Failed(_) if !self.work.scope.run.thread.refusals.are_all_locked() => {
                Setback::UnlockedRefusal(Locking::Always)
            }
            Setback::Failed(failure) => Setback::PartFailed(failure),
            why => why,
        };
        self.signal(id.txn.vat, &TxnMessage::Report(id, why))
    }

    /// Has the handler log see the long part in the scope whole. That has voted when it last ran.
    #[cold]
    pub(super) fn retrace_part(&mut self) -> Result<(), Fault> {
        let mut voted = Default::default();
        self.change_draft(|draft| voted = draft.moment);
        let start = RunState { is_atomic: true, ..RunState::default() };
        self.retrace(start, |crank| crank.serve_all().into_failure().map(drop))?;
        self.change_draft(|draft| draft.moment = voted);
        Ok(())
    }

    /// Applies what the part in the scope has saved.
    pub(super) fn commit_part(
        &mut self,
        message: &Message,
        Commit { dropped, is_leg, decided, .. }: &Commit,
    ) -> Result<(), Fault> {
        let record = &mut self.work.scope.record;
        let (mut prepared, origin) = (std::mem::take(&mut record.prepared), record.terms.origin);
        prepared.drop_calls(dropped);
        // They have their own commits.
        record.peers.clear();
        self.redo(prepared)?;
        if !self.work.effects.events.is_empty() {
            self.backdate_events(message, *decided)?;
        }
        self.work.scope.run.decided = Some(*decided);
        self.settle_callees(None)?;
        // Only the root may say so, since all parts must count or none.
        if *is_leg {
            self.add_to_imbalance()?;
        }
        let task = self.callee_task(self.vat, origin, Default::default());
        self.count_footprint(&task)?;
        self.work.scope.spare.keep_task(task);
        self.commit_effects()?;
        self.answer_moved()?;
        self.drop_part()
    }

    /// Lets go of all that the part in the scope still has, and leaves the scope blank.
    pub(super) fn drop_part(&mut self) -> Result<(), Fault> {
        self.end_attempt()?;
        self.work.scope.end_record();
        self.work.scope.run.clear();
        Ok(())
    }
}
