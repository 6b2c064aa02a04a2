//! A refusal is a read, and has its place in the serial order with the transaction's other reads.
//!
//! Usually it locks credits out of its asset until its transaction has ended. That costs no message. A busy
//! actor cannot stand still for each refusal, and gives it without the lock. The transaction then happens at that moment, if it can:
//!
//! - It must leave nothing, since those who come after that moment have not seen it.
//! - It must have had all its locks and holds by then. So it makes another [pass](crate::txn::time::Pass), and is asked again.
//!   A root without locks takes them only if the two passes end differently, since all who write its actor would wait.
//! - A second such refusal has a moment of its own. So each takes its lock if that is free, and the others must recur in two more passes.
//!
//! Otherwise it starts again, and [locks more](Locking).

use crank_abi::Failure;
use xxhash_rust::xxh3::xxh3_64;

use crate::crank::Crank;
use crate::crank::writer::Writer;
use crate::escrow::{Change, Refusal};
use crate::guest::Halt;
use crate::messages::refusals::{Locking, Refusals, Unlocked};
use crate::messages::txn::Setback;
use crate::parts::rows::Rows;
use crate::txn::locks::{Item, Lock, Mode};
use crate::txn::record::Record;
use crate::txn::scope::{Interrupt, Scope};

/// Each further pass has taken another path, since funds have come and gone.
const PASSES_MAX: u8 = 4;

impl Writer<'_, '_> {
    /// Precedes changes. Those that could bring funds wait for the refusals that have locked their assets.
    #[inline]
    pub(super) fn lock_credits(
        &mut self,
        changes: &[Change<'_>],
        may_lend: bool,
    ) -> Result<(), Halt> {
        let mut credits = changes.iter().filter(|it| it.1 > 0 || may_lend);
        credits.try_for_each(|it| self.lock(Item::Credits(it.0), Mode::Partial))
    }

    /// Whether a refusal of these changes need not [wait until it is certain](super::refusals), since they would be tried again.
    #[inline]
    pub(super) fn tries_again_if_refused(&self, changes: &[Change<'_>]) -> bool {
        let Scope { record, run, .. } = &self.crank.work.scope;
        let Refusals { locking, pass, .. } = run.thread.refusals;
        let has_lock = |it: &Change<'_>| record.bars(Lock::of(self.name, Item::Credits(it.0)));
        (locking == Locking::Always || pass == 0 && record.terms.id.attempt == 0)
            && !(record.takes_locks && changes.iter().filter(|it| it.1 < 0).any(has_lock))
    }

    /// Keeps the running home's refusal true until the transaction ends, if it can or must. Says whether it has.
    pub(super) fn lock_refusal(&mut self, refusal: &Refusal) -> Result<bool, Halt> {
        let (state, Scope { record, run, .. }) = (&*self.crank.state, &self.crank.work.scope);
        let (locks, locking) = (&state.txns.locks, run.thread.refusals.locking);
        let (asset, item, mode) = match refusal {
            Refusal::Short(asset) => (asset, Item::Credits(asset), Mode::Shared),
            Refusal::Overflow(asset) => (asset, Item::Escrow, Mode::Exclusive),
        };
        let (lock, holders) = (Lock::of(self.name, item), Lock::of(self.name, Item::Asset(asset)));
        let is_alone = !locks.is_held_against(holders, Mode::Exclusive, record.id());
        if !record.takes_locks {
            // The run that commits is refused anew, so only those who are open at the asset can make that stale.
            return match locking {
                Locking::Always => self.lock(Item::Asset(asset), Mode::Exclusive).map(|()| true),
                _ => Ok(is_alone),
            };
        }
        let had_lock =
            record.bars(lock) && (mode == Mode::Shared || record.locks.contains(&(lock, mode)));
        let takes_lock = match locking {
            _ if had_lock => true,
            Locking::Always => true,
            _ if locks.is_held_against(lock, mode, record.id()) || locks.has_claims_on(lock, 1) => {
                false
            }
            Locking::WhereFree => true,
            Locking::WhereCalm => {
                let status = Rows::new(&state.actors, self.name).status()?;
                status.is_none_or(|it| it.is_calm(state.head.time.0))
            }
        };
        let had_both = had_lock && record.bars(Lock::of(self.name, Item::Refusals));
        if takes_lock && !had_both {
            self.lock(Item::Refusals, Mode::Shared)?;
            self.lock(item, mode)?;
            if !is_alone {
                // What it has learnt of the open debits counts only from now on.
                self.crank.work.scope.record.flushed.clear();
                return Err(self.crank.repeat_step());
            }
        }
        Ok(takes_lock)
    }
}

impl Record {
    /// Whether it has this lock in a way that keeps changes out.
    fn bars(&self, lock: Lock) -> bool {
        self.locks.iter().any(|it| it.0 == lock && it.1 != Mode::Partial)
    }
}

impl Crank<'_> {
    /// A recovery recalls the refusals, and a rehearsal decides nothing.
    #[inline]
    pub(super) fn orders_refusals(&self) -> bool {
        !self.state.restores.is_redoing && !self.work.scope.run.is_rehearsal
    }

    pub(super) fn note_unlocked_refusal(&mut self, ask: u32) {
        let thread = &mut self.work.scope.run.thread;
        thread.refusals.add(Unlocked::One(self.state.id.0, thread.path.calls, ask));
    }

    /// Whether the run has changed anything on this kernel.
    #[inline]
    pub(super) fn has_changes(&self) -> bool {
        let done = self.savepoint();
        done.writes + done.messages + done.alarms + done.events + done.sums > 0
    }

    /// Interrupts a root that is about to end, unless its refusals are true at one moment with all else that it has read.
    #[inline]
    pub(super) fn check_refusals(&mut self, failure: Option<&Failure>) {
        let scope = &self.work.scope;
        if !scope.run.thread.refusals.are_all_locked() && !scope.is_interrupted() {
            self.check_unlocked_refusals(failure);
        }
    }

    #[cold]
    fn check_unlocked_refusals(&mut self, failure: Option<&Failure>) {
        let Scope { record, run, .. } = &self.work.scope;
        if !run.is_atomic || !self.orders_refusals() {
            return;
        }
        let (thread, refusals) = (&run.thread, run.thread.refusals);
        let parts_have_changes =
            thread.has_changes && !thread.path.dropped.are_all(thread.path.calls);
        let leaves_nothing =
            failure.is_some() || run.has_rolled_back || !parts_have_changes && !self.has_changes();
        let ending = xxh3_64(failure.map_or(&self.work.effects.answer, |it| it.message.as_bytes()));
        let had_all = refusals.pass > 0 && !refusals.has_grown && !record.has_grown;
        let is_steady =
            record.takes_locks || record.tape.pass().is_some_and(|it| it.ending == Some(ending));
        let has_several = refusals.unlocked == Unlocked::Several;
        let could_lock_more = has_several && refusals.locking == Locking::WhereCalm;
        let may_end = had_all && !could_lock_more && (!has_several || refusals.pass >= 2);
        if leaves_nothing && could_lock_more && refusals.pass > 0 {
            self.set_back(Setback::UnlockedRefusal(Locking::WhereFree));
        } else if !leaves_nothing || !may_end && refusals.pass >= PASSES_MAX {
            self.set_back(Setback::UnlockedRefusal(Locking::Always));
        } else if !may_end {
            self.prepare_pass(record.terms.now, Some(ending));
            self.interrupt(Interrupt::Again);
        } else if !is_steady {
            self.begin_locking();
        }
    }
}
