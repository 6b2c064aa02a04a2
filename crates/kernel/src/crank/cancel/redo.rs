//! Cancels and withdrawals in a recovery's redo.
//!
//! Where a cancel takes effect depends on what its steps find on their way, and a redo does not repeat that race. So each effect is
//! a [step](crate::api::handler_log) of its own, which a [turn](Turn) brings about again. The kernel forgets the cancels that were
//! under way at the cut, and heeds no other until the recovery says so: for a request whose effects may be lost, or for a cancel
//! that had not ended when the history does.

use crank_abi::{Failure, FailureKind, VatId};

use super::withdrawal::withdrawn;
use super::{cancelled, is_withdrawal};
use crate::api::id::{InVat, TaskId};
use crate::crank::Crank;
use crate::crank::admit::redo::recovered_meanwhile;
use crate::crank::steps::name_of_cancel;
use crate::messages::cancel::{Asker, Cancel, Step};
use crate::messages::message::{
    Body, Handle, Lane, Letter, Manner, Message, Sender, Verdict, Waiter,
};
use crate::state::State;
use crate::tasks::task::Task;
use crate::{Attempt, Fault, Notice, Outcome, Recalled, Source, StepEnd, Turn};

impl State {
    /// Whether a message of a cancel is acted on.
    pub(super) fn heeds_cancel(&self, cancel: &Cancel<'_>) -> bool {
        let kind = match cancel {
            _ if !self.restores.is_redoing => return true,
            Cancel::Forget | Cancel::Again(_) | Cancel::Step(_, Step::WithdrawAgain(_)) => {
                return true;
            }
            Cancel::Step(_, Step::Withdraw) => Recalled::WITHDRAWALS,
            Cancel::Order(_) | Cancel::Step(..) => Recalled::CANCELS,
        };
        self.turns.recalled(kind).is_some()
    }

    /// Begins a redo.
    pub fn forget_cancels(&mut self) {
        if self.cancels.are_any_under_way() {
            self.queue_for_redo(Cancel::Forget);
        }
    }

    /// Follows a turn. What a cancel did at first needs no delivery, and may pass a pause.
    pub fn cancel_again(&mut self, turn: &Turn) {
        if turn.ending.is_cancels_work() {
            self.queue_for_redo(Cancel::Again(turn.step));
        }
    }

    fn queue_for_redo(&mut self, cancel: Cancel<'_>) {
        let source = Source::Request(Attempt { batch: self.head.batch, position: u32::MAX });
        let vat = self.mail.slots.vat_on(self.id);
        let (lane, body) = (Lane { to: vat, from: Sender::Vat(vat) }, Body::Cancel(cancel));
        self.mail.post(Message::new(lane, &Letter { source, body }, &mut Vec::new()));
    }
}

impl StepEnd {
    /// Whether a cancel or a withdrawal has brought it about, and no delivery.
    pub fn is_cancels_work(&self) -> bool {
        matches!(self, Self::Cancels(_)) || self.cancelled_call().is_some()
    }

    fn cancelled_call(&self) -> Option<&Failure> {
        let Self::LeavesNothing(outcome) = self else { return None };
        let Outcome::Failed(why) = &**outcome else { return None };
        (why.kind == FailureKind::Cancelled).then_some(why)
    }
}

impl Crank<'_> {
    /// Lets all go on that stands still.
    pub(super) fn forget_cancels(&mut self) -> Result<(), Fault> {
        let (own, (askers, tasks, calls)) = (self.vat, self.state.cancels.forget_requests());
        askers.into_iter().for_each(|asker| self.dismiss(asker));
        calls.into_iter().for_each(|call| self.release_call(call));
        for name in tasks {
            let cancel = self.state.cancels.take_task(name).expect("it was just listed");
            self.vat = name.1;
            self.with_asked_task(name, |crank, task| crank.go_on(task, cancel, None))?;
        }
        self.vat = own;
        Ok(())
    }

    /// Gives its notice to an order that the redo does not go on with.
    pub(super) fn dismiss(&mut self, asker: Asker) {
        self.work.notices.push(Notice::Refused(asker.attempt, recovered_meanwhile()));
    }

    /// Does to a task, or to a call that has none, what a cancel did in this step.
    pub(super) fn cancel_step_again(&mut self, step: u64) -> Result<(), Fault> {
        let Some(Turn { ending, .. }) = self.state.turns.of(step).cloned() else { return Ok(()) };
        match (&ending, ending.cancelled_call()) {
            (&StepEnd::Cancels(vat), _) => self.cancel_task_again(step, vat),
            (_, Some(why)) => self.fail_paused_call(step, is_withdrawal(why)),
            _ => Ok(()),
        }
    }

    fn cancel_task_again(&mut self, step: u64, vat: VatId) -> Result<(), Fault> {
        self.state.turns.spend(step);
        let Some(&Recalled::Number(id)) = self.state.turns.recalled(step) else { return Ok(()) };
        let own = std::mem::replace(&mut self.vat, vat);
        self.with_asked_task(InVat(TaskId(id), vat), |crank, task| {
            match may_cancel_again(task)? && crank.objection(task)?.is_none() {
                true => crank.cancel_between_steps(task),
                false => Ok(()),
            }
        })?;
        self.vat = own;
        Ok(())
    }

    /// Any other call is delivered in its turn, and then fails as it did.
    fn fail_paused_call(&mut self, step: u64, is_withdrawn: bool) -> Result<(), Fault> {
        let State { mail, txns, .. } = &*self.state;
        let roots = txns.unordered().filter_map(|it| Some((&it.root.as_ref()?.message, true)));
        let mut found = None;
        for (message, is_open) in mail.queued().map(|it| (it, false)).chain(roots) {
            if mail.is_suspended(message.lane.to) && self.state.name_of_step(message)? == Some(step)
            {
                found = handle_of(message)?.map(|call| (call, is_open));
            }
        }
        let Some((call, is_open)) = found else { return Ok(()) };
        // An open transaction runs once more, to fail.
        if self.fail_call(call, if is_withdrawn { withdrawn } else { cancelled })? && !is_open {
            self.state.turns.spend(step);
        }
        Ok(())
    }

    /// Fails a task in place of going on with a reply, if a cancel did so at first. Says whether it has.
    #[cold]
    pub fn cancel_again_after_reply(
        &mut self,
        task: &mut Task,
        verdict: &Verdict<'_>,
    ) -> Result<bool, Fault> {
        let ends = self.turn().is_some_and(|it| it.ending == StepEnd::IsCancelled)
            && may_cancel_again(task)?
            && (matches!(verdict, Verdict::Stalled(_)) || self.objection(task)?.is_none());
        if ends {
            self.cancel_in_step(task)?;
        }
        Ok(ends)
    }

    /// A task that has begun in the redo has another number than at first, and its cancel must find it.
    pub fn note_task_for_cancel(&mut self, step: u64, start: &Message) -> Result<(), Fault> {
        let cancel = name_of_cancel(step);
        if self.state.turns.recalled(cancel).is_some()
            && let Some(task) = handle_of(start)?.and_then(|it| self.state.tasks.holder_of(it))
        {
            self.state.turns.recall(cancel, Recalled::Number(task.0.0));
        }
        Ok(())
    }
}

/// The redo may have come out otherwise.
fn may_cancel_again(task: &Task) -> Result<bool, Fault> {
    Ok(super::task::takes_part(task)? && !task.phase.is_undoing())
}

/// Who waits for the end of a request or a call.
fn handle_of(message: &Message) -> Result<Option<Handle>, Fault> {
    let Body::Start(start) = message.open()?.body else { return Ok(None) };
    Ok(match start.manner {
        Manner::Request(_, claim, _) => {
            Some(Handle { vat: message.lane.to, waiter: Waiter::Client(claim.digest) })
        }
        Manner::Call(handle) => Some(handle),
        _ => None,
    })
}
