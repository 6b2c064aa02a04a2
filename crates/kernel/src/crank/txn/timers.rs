//! Cancelling a timer that another part of a split actor has set.
//!
//! Only that part knows whether the timer has fired. So the cancel is a call to it with no guest, which commits with the crank that
//! makes it. This is the one call that a plain method, or a crank of a workflow, makes within its crank.

use crank_abi::{Address, Envelope, TimerId, branch_id, home_id, parse_branch_id};

use crate::api::id::{Due, InVat};
use crate::collections::encoding::{decode, encode};
use crate::crank::txn::amounts::{Asker, HomeChange, Lines, Ruling};
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::messages::txn::{Setback, TxnId, TxnMessage};
use crate::parts::ESCROW;
use crate::state::State;
use crate::txn::locks::{Item, Mode};

impl Writer<'_, '_> {
    /// Cancels a timer at whichever part has set it, and says whether it was still set.
    pub fn cancel_at_its_part(&mut self, timer: TimerId) -> Result<bool, Halt> {
        let branch = self.crank.state.head.branch_timers.branch_of(timer);
        let is_own = branch == parse_branch_id(self.actor.id).map(|it| it.1);
        if is_own || !self.crank.may_have_other_parts(self.actor) {
            return Ok(self.cancel_timer(timer)?);
        }
        let id = match branch {
            None => home_id(self.actor.id).into(),
            Some(branch) if branch < self.crank.state.mail.slots.kernels => {
                branch_id(home_id(self.actor.id), branch)
            }
            Some(_) => return Ok(false),
        };
        let asker = Asker::CancelTimer(timer);
        let ask =
            HomeChange { changes: Vec::new(), asker, lines: Lines::Passes, is_undoable: false };
        let (to, mut argument) = (Address { id: &id, ..self.actor }, Vec::new());
        let call = Envelope { to, method: ESCROW, argument: encode(&mut argument, &ask) };
        self.crank.allow_calls(self.task.origin);
        let success = self.call_all(&[call])?.remove(0).map_err(Halt::failure)?;
        let was_set = matches!(decode(&success.result), Some(Ruling::Done));
        if was_set {
            self.crank.work.effects.undos.note_effect();
        }
        Ok(was_set)
    }

    /// Serves such a call.
    pub(super) fn cancel_for_other_part(&mut self, timer: TimerId) -> Result<Ruling, Halt> {
        self.enter()?;
        self.lock(Item::Timer(timer), Mode::Exclusive)?;
        Ok(if self.cancel_timer(timer)? { Ruling::Done } else { Ruling::Absent })
    }
}

impl State {
    /// Follows the cancel of a timer. If that has fired and its transaction waits, it runs again, and finds that it is over.
    pub fn wake_cancelled_timer(&mut self, InVat((_, number), vat): InVat<Due>) {
        if let Some(record) = self.txns.get(TxnId { vat, number }) {
            let report = TxnMessage::Report(record.terms.id, Setback::Wounded);
            self.signal_for(record.source(), vat, &report);
        }
    }
}
