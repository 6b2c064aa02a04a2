//! Withdraws a call that has timed out, so that a paused callee ties up nobody.
//!
//! The handler hears of the timeout at once, as an uncertain one. The callee's kernel is asked meanwhile, past the callee's lane.
//! If the call still waits there, or is a transaction that has not been decided, that kernel answers it with a failure. Only that
//! reply tells the caller's task that the call has had no effect, and lets it go on to its undos.
//!
//! The call may also lie in an outbox, or be forwarded at any time. So while a failed task waits for it, every kernel is asked, ever less often.

use crank_abi::{CallId, Failure, FailureKind};

use crate::Fault;
use crate::api::id::InVat;
use crate::api::rules::{CANCEL_SEARCH_MS, WITHDRAWAL_SEARCH_MS_MAX};
use crate::crank::Crank;
use crate::messages::cancel::{Ballot, Step};
use crate::messages::message::{Handle, Waiter};
use crate::tasks::task::{OpenCall, Purpose, Task, Wait};

const WITHDRAWN: &str = "the call timed out, and was withdrawn before it took effect";

impl Crank<'_> {
    /// Follows a call's timeout.
    pub fn withdraw_call(&mut self, task: &mut Task, call: CallId) -> Result<(), Fault> {
        // The handler's run may have been taken back, and will then hear of the timeout again.
        let Some(call @ OpenCall { callee: Some(callee), .. }) = timed_out(task, call) else {
            return Ok(());
        };
        let (ballot, to) =
            (Ballot { call: task.handle_for(&call), number: 0 }, self.kernels_vat(callee));
        self.send_step(to, ballot, Step::Withdraw)?;
        if to != self.kernels_vat(self.vat) {
            self.send_step(self.kernels_vat(self.vat), ballot, Step::Withdraw)?;
        }
        if !task.waits() {
            return Ok(());
        }
        self.withdraw_later(task, call, CANCEL_SEARCH_MS)
    }

    pub(super) fn withdraw_again(&mut self, ballot: Ballot, waited_ms: u64) -> Result<(), Fault> {
        let Waiter::Task(id, call) = ballot.call.waiter else { return Ok(()) };
        self.with_asked_task(InVat(id, self.vat), |crank, task| {
            let Some(call) = timed_out(task, call.id) else { return Ok(()) };
            if task.phase.has_failed() {
                crank.send_everywhere(ballot, Step::Withdraw)?;
            }
            let after_ms = waited_ms.saturating_mul(2).min(WITHDRAWAL_SEARCH_MS_MAX);
            crank.withdraw_later(task, call, after_ms)
        })
    }

    /// The alarm is the call's own, so its reply cancels that.
    fn withdraw_later(
        &mut self,
        task: &mut Task,
        call: OpenCall,
        after_ms: u64,
    ) -> Result<(), Fault> {
        let ballot = Ballot { call: task.handle_for(&call), number: 0 };
        let alarm = Some(self.remind(ballot, Step::WithdrawAgain(after_ms), after_ms)?);
        task.reopen(OpenCall { alarm, ..call });
        Ok(())
    }

    pub(super) fn take_withdrawal(&mut self, call: Handle) -> Result<(), Fault> {
        if self.state.tasks.holder_of(call).is_none() {
            self.fail_call(call, withdrawn)?;
        }
        Ok(())
    }
}

fn timed_out(task: &Task, call: CallId) -> Option<OpenCall> {
    let call = task.calls[task.find_call(call)?];
    (call.wait == Wait::LateReply && call.purpose == Purpose::Plain).then_some(call)
}

pub(super) fn withdrawn() -> Failure {
    Failure::new(FailureKind::Cancelled, WITHDRAWN)
}

pub(crate) fn is_withdrawal(failure: &Failure) -> bool {
    failure.kind == FailureKind::Cancelled && failure.message == WITHDRAWN
}
