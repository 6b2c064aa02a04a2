//! Withdraws a call that has timed out, so that a paused callee ties up nobody.
//!
//! The handler hears of the timeout at once, as an uncertain one. The callee's kernel is asked meanwhile, past the callee's lane.
//! If the call still waits there, or is a transaction that has not been decided, that kernel answers it with a failure. Only that
//! reply tells the caller's task that the call has had no effect, and lets it go on to its undos.

use crank_abi::{CallId, Failure, FailureKind, VatId};

use crate::Fault;
use crate::crank::Crank;
use crate::messages::cancel::{Ballot, Step};
use crate::messages::message::{Handle, Verdict, Waiter};
use crate::tasks::task::{OpenCall, Purpose, Task, Wait};

impl Crank<'_> {
    /// Follows a call's timeout.
    pub fn withdraw_call(&mut self, task: &Task, call: CallId) -> Result<(), Fault> {
        // The handler's run may have been taken back, and will then hear of the timeout again.
        let Some(
            call @ OpenCall {
                wait: Wait::LateReply,
                purpose: Purpose::Plain,
                callee: Some(callee),
                ..
            },
        ) = task.find_call(call).map(|place| task.calls[place])
        else {
            return Ok(());
        };
        let handle = Handle { vat: self.vat, waiter: Waiter::Task(task.id, call.name()) };
        let slots = self.state.mail.slots;
        let ballot = Ballot { call: handle, number: 0 };
        self.send_step(slots.vat_on(slots.owner(callee)), ballot, Step::Withdraw(callee))
    }

    pub(super) fn take_withdrawal(&mut self, call: Handle, callee: VatId) -> Result<(), Fault> {
        if self.state.tasks.holder_of(call).is_none()
            && !self.fail_transaction(call, withdrawn)?
            && self.is_queued(call, callee)?
        {
            self.state.cancels.drop_call(call);
            self.reply(Some(call), Verdict::Failed(withdrawn()))?;
        }
        Ok(())
    }
}

fn withdrawn() -> Failure {
    Failure::new(
        FailureKind::Cancelled,
        "the call timed out, and was withdrawn before it took effect",
    )
}
