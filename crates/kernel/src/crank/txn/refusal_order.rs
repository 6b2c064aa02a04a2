//! A refusal is a read, and has its place in the serial order with the transaction's other reads.
//!
//! Usually it locks the asset, so that no funds come until its transaction has ended. That costs no message. A busy
//! actor cannot stand still for each refusal, and gives it without the lock. The transaction then happens at that moment, if it can:
//!
//! - It must leave nothing, since those who come after that moment have not seen it.
//! - It must have had all its locks and holds by then. So it makes another [pass](crate::txn::time::Pass), and is asked again.
//!   A root without locks takes them only if the two passes end differently, since all who write its actor would wait.
//! - It must have no second such refusal, since that has a moment of its own.
//!
//! Otherwise it starts again, and [locks more](Locking).

use crank_abi::Failure;
use xxhash_rust::xxh3::xxh3_64;

use crate::crank::Crank;
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::messages::txn::Setback;
use crate::parts::rows::Rows;
use crate::txn::locks::{Item, Lock, Mode};
use crate::txn::refusals::{Locking, Unlocked};
use crate::txn::scope::{Interrupt, Scope};

/// Each further pass has taken another path, since funds have come and gone.
const PASSES_MAX: u8 = 4;

impl Writer<'_, '_> {
    /// Keeps the running home's refusal of this asset true until the transaction ends, if it can or must. Says whether it has.
    pub(super) fn lock_refusal(&mut self, asset: &str) -> Result<bool, Halt> {
        let (state, Scope { record, run, .. }) = (&*self.crank.state, &self.crank.work.scope);
        let (lock, locks) = (Lock::of(self.name, Item::Asset(asset)), &state.txns.locks);
        let is_alone = !locks.is_held_against(lock, Mode::Exclusive, record.id());
        let takes_lock = match run.thread.refusals.locking {
            Locking::Always => true,
            _ if record.locks.contains(&(lock, Mode::Exclusive)) => true,
            // The run that commits is refused anew, so nobody waits for it.
            _ if !record.takes_locks => is_alone,
            _ if !is_alone || locks.has_claims_on(lock, 1) => false,
            Locking::WhereAlone => true,
            Locking::WhereCalm => {
                let status = Rows::new(&state.actors, self.name).status()?;
                status.is_none_or(|it| it.is_calm(state.head.time.0))
            }
        };
        if takes_lock {
            self.lock(Item::Asset(asset), Mode::Exclusive)?;
            self.lock(Item::Refusals, Mode::Shared)?;
        }
        Ok(takes_lock)
    }
}

impl Crank<'_> {
    /// A recovery recalls the refusals, and a rehearsal decides nothing.
    #[inline]
    pub(super) fn orders_refusals(&self) -> bool {
        !self.state.restores.is_redoing && !self.work.scope.run.is_rehearsal
    }

    /// Whether a refusal need not [wait until it is certain](super::refusals), since it will take its lock or be asked for again.
    #[inline]
    pub(super) fn asks_again_if_refused(&self) -> bool {
        let Scope { record, run, .. } = &self.work.scope;
        run.thread.refusals.locking == Locking::Always
            || run.thread.refusals.pass == 0 && record.terms.id.attempt == 0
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
        let is_steady = record.takes_locks || record.tape.pass().is_some_and(|it| it.ending == Some(ending));
        let has_several = refusals.unlocked == Unlocked::Several;
        let may_end = had_all && !has_several;
        let n: u8 = std::env::var("SEV").map_or(1, |it| it.parse().unwrap());
        let gives_up = refusals.pass >= if has_several { n } else { PASSES_MAX };
        if !leaves_nothing || !may_end && gives_up {
            let is_enough = leaves_nothing && refusals.locking == Locking::WhereCalm;
            let locking = if is_enough { Locking::WhereAlone } else { Locking::Always };
            self.set_back(Setback::UnlockedRefusal(locking));
        } else if !may_end {
            self.prepare_pass(record.terms.now, Some(ending));
            self.interrupt(Interrupt::Again);
        } else if !is_steady {
            self.begin_locking();
        }
    }
}
