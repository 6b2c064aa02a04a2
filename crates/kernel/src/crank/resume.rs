//! Going on with a handler that waits.

use std::mem;

use crank_abi::{CallId, Cause, Failure, FailureKind};

use crate::Fault;
use crate::admission::favour::Waker;
use crate::api::fault::decode_own;
use crate::api::id::{InVat, TaskId};
use crate::crank::Crank;
use crate::crank::upgrade::unconverted;
use crate::messages::message::{Body, CallName};
use crate::tasks::live::image_of;
use crate::tasks::task::{OpenCall, Phase, Purpose, Task, Wait};

impl Crank<'_> {
    /// Ends a sleep, or times a call out.
    pub fn wake(&mut self, id: TaskId, call: CallId) -> Result<(), Fault> {
        if self.state.cancels.keep_back(InVat(id, self.vat), call) {
            self.work.step.iter_mut().for_each(|step| step.is_kept_back = true);
            return Ok(());
        }
        let step = |crank: &mut Self, task: &mut Task, place: usize| {
            let woken = task.calls[place];
            if woken.wait == Wait::Sleep {
                task.calls.remove(place);
                if task.phase.has_failed() {
                    return crank.unwind(task);
                }
                woken
                    .alarm
                    .into_iter()
                    .for_each(|due| crank.state.conditions.end(InVat(due, crank.vat)));
                return crank.resume(task, (woken.name(), Some(woken)), Ok(&[]));
            }
            (task.calls[place].wait, task.calls[place].alarm) = (Wait::LateReply, None);
            if woken.wait.is_awaited() {
                let message = "no reply came in time; the call may still take effect";
                let timeout = Failure::new(FailureKind::Timeout, message);
                crank.resume(task, (woken.name(), Some(woken)), Err(timeout))?;
            }
            crank.withdraw_call(task, call)
        };
        // The reply may have come, or the task failed, while this waited in its lane.
        self.with_task((id, call), |it| it.wait.is_awaited() || it.alarm.is_some(), step).map(drop)
    }

    /// Runs the handler with the end of a call or sleep. If an alarm has brought that about, `woken` is the call as it was.
    pub fn resume(
        &mut self,
        task: &mut Task,
        (ended @ CallName { id: call, .. }, woken): (CallName, Option<OpenCall>),
        reply: Result<&[u8], Failure>,
    ) -> Result<(), Fault> {
        if let Phase::Deciding { .. } = task.phase {
            self.resume_part(task, reply)?;
            if self.work.scope.is_interrupted() {
                reopen(task, ended, woken);
            }
            return Ok(());
        }
        // A run that may be taken back and tried again needs an image to begin from.
        let may_wait = self.minds_locks() || self.may_call_other_part(task);
        if (woken.is_some() || self.state.apps.may_hold_back() || may_wait)
            && let Some(instance) = self.work.live.take(task.name())
        {
            task.set_image(image_of(instance, &mut self.work.chain));
        }
        let Phase::Waiting { module, actor: name, .. } = &task.phase else {
            return Err(Fault::Damaged("a task that does not wait was resumed".into()));
        };
        let program = self.state.apps.program(*module)?.clone();
        let name = name.clone();
        let actor = name.address().ok_or_else(|| Fault::Damaged("a task has no actor".into()))?;
        let early = mem::take(&mut task.early);
        let cause = if early.is_empty() {
            Cause::Resume { call, reply }
        } else {
            let replies = early.iter().map(|reply| decode_own(reply.read()?));
            Cause::ResumeAll(replies.chain([Ok((call, reply))]).collect::<Result<_, _>>()?)
        };
        let run = self.run(task, &program, actor, &name, &cause)?;
        drop(cause);
        if self.is_taken_back() {
            task.early = early;
            reopen(task, ended, woken);
            return Ok(());
        }
        if let Some(woken) = woken.filter(|_| unconverted(&run.end).is_none())
            && let Some(due) =
                self.put_off(task, &run, (Waker::Call(task.id, call), Body::Wake(task.id, call)))?
        {
            task.early = early;
            task.reopen(OpenCall { alarm: Some(due), ..woken });
            return Ok(());
        }
        if let Some(failure) = unconverted(&run.end) {
            self.hold_back(actor, failure);
            task.early = early;
            reopen(task, ended, woken);
            return Ok(());
        }
        self.conclude(task, run)
    }
}

/// Has a task wait again for the end of a call, whose message will be delivered once more.
fn reopen(task: &mut Task, call: CallName, woken: Option<OpenCall>) {
    let call = OpenCall::plain(call, Wait::Reply);
    task.reopen(woken.unwrap_or(OpenCall { purpose: Purpose::HeldBack, ..call }));
}
