//! Stops a task that makes one call after another, so that it can agree to a cancel.
//!
//! The task takes each reply's undos, and may object to them. But its handler does not hear of the reply. That waits in an alarm,
//! so it comes again even if the cancel is lost, and its call is opened anew meanwhile.

use crate::Fault;
use crate::api::id::InVat;
use crate::api::rules::CANCEL_PATIENCE_CALLS;
use crate::crank::Crank;
use crate::messages::message::{Body, CallName, Verdict, Waiter};
use crate::tasks::task::{OpenCall, Phase, Purpose, Task, Wait};

impl OpenCall {
    pub(super) fn is_kept_back(&self) -> bool {
        self.purpose == Purpose::HeldBack && self.alarm.is_some()
    }
}

impl Crank<'_> {
    /// Keeps a reply from its handler, if that must stand still. Says whether it does.
    #[cold]
    pub fn keep_reply_back(
        &mut self,
        task: &mut Task,
        call: CallName,
        verdict: &Verdict<'_>,
    ) -> Result<bool, Fault> {
        let keeps = call.id.0 >= CANCEL_PATIENCE_CALLS
            && self.state.head.rules()?.halts_long_tasks
            && self.state.cancels.of_task(task.name()).is_some_and(|it| !it.poll.is_decided())
            && matches!(task.phase, Phase::Waiting { .. })
            // An open call would make it object.
            && !task.claims.has_holds()
            && !task.undos.is_marked()
            && self.objection(task)?.is_none();
        if keeps {
            let alarm =
                Some(self.put_aside(Body::Reply(Waiter::Task(task.id, call), verdict.clone()))?);
            task.reopen(OpenCall {
                purpose: Purpose::HeldBack,
                alarm,
                ..OpenCall::plain(call, Wait::Reply)
            });
        }
        Ok(keeps)
    }

    /// Has those replies delivered, now that the cancel is decided or off.
    pub(super) fn give_replies_back(&mut self, task: &Task) -> Result<(), Fault> {
        for due in task.calls.iter().filter(|it| it.is_kept_back()).filter_map(|it| it.alarm) {
            self.note_cancelled(due);
            if let Some(kept) = self.state.alarms.remove(InVat(due, self.vat)) {
                let reply = self.alarm(kept.open()?.body);
                self.post(reply)?;
            }
        }
        Ok(())
    }
}
