//! Stops a task that makes one call after another, so that it can agree to a cancel.
//!
//! The task takes each reply's undos, and may object to them. But its handler does not hear of the reply. That is set aside until
//! the cancel is decided or off, and its call is opened anew meanwhile.
//!
//! The sender's later messages to handlers of that vat wait behind it. Only those go on that a cancel may itself be waiting for.

use crank_abi::Caller;

use crate::Fault;
use crate::api::id::InVat;
use crate::api::origin::Origin;
use crate::api::rules::{CANCEL_PATIENCE_CALLS, GLANCE_FUEL};
use crate::crank::Crank;
use crate::messages::message::{Body, CallName, Handle, Manner, Message, Sender, Start, Waiter};
use crate::tasks::Tasks;
use crate::tasks::task::{OpenCall, Phase, Purpose, Task, Wait, open_start};

impl OpenCall {
    /// One that is held back for a migration has no callee.
    pub(super) fn is_kept_back(&self) -> bool {
        self.purpose == Purpose::HeldBack && self.callee.is_some()
    }
}

impl Crank<'_> {
    /// Keeps a reply from its handler, if that must stand still. Says whether it does.
    #[cold]
    pub fn keep_reply_back(
        &mut self,
        task: &mut Task,
        call: CallName,
        reply: &Message,
    ) -> Result<bool, Fault> {
        let keeps = self.state.cancels.of_task(task.name()).is_some_and(|it| !it.poll.is_decided())
            && (call.id.0 >= CANCEL_PATIENCE_CALLS
                || self.state.mail.has_aside(reply.lane)
                || may_be_forwarded_to(task)?)
            && matches!(task.phase, Phase::Waiting { .. })
            // An open call would make it object.
            && !task.claims.has_holds()
            && !task.undos.is_marked()
            && self.objection(task)?.is_none()
            && self.await_cancel(reply);
        if keeps {
            task.reopen(OpenCall {
                purpose: Purpose::HeldBack,
                callee: Some(self.vat),
                ..OpenCall::plain(call, Wait::Reply)
            });
        }
        Ok(keeps)
    }

    /// Has a message wait behind such a reply in its lane, and says whether it does.
    #[cold]
    pub fn follows_kept_reply(&mut self, message: &Message) -> Result<bool, Fault> {
        let tasks = &self.state.tasks;
        let Some(origin) =
            origin_for_handler(tasks, message)?.filter(|it| !it.is_undo && !message.is_urgent)
        else {
            return Ok(false);
        };
        for asked in self.state.cancels.asked_tasks().filter_map(|it| tasks.get(&it)) {
            self.fuel += GLANCE_FUEL;
            if asked.origin.account == origin.account {
                return Ok(false);
            }
        }
        Ok(self.await_cancel(message))
    }

    /// Lets a call or its reply go on that another cancel looks for. Two cancels could otherwise wait for each other.
    pub(super) fn let_through(&mut self, call: Handle) -> Result<(), Fault> {
        let (tasks, fuel) = (&self.state.tasks, &mut self.fuel);
        let is_sought = |message: &Message| {
            *fuel += GLANCE_FUEL;
            match message.open().map(|it| it.body) {
                Ok(Body::Start(Start { manner: Manner::Call(handle), .. })) => handle == call,
                Ok(Body::Reply(waiter @ Waiter::Task(id, name), _)) => {
                    (message.lane.to, waiter) == (call.vat, call.waiter)
                        && tasks.get(&InVat(id, call.vat)).is_some_and(|it| awaits(it, name))
                }
                _ => false,
            }
        };
        let found = self.state.mail.find_aside(is_sought);
        self.work.returning.extend(found);
        Ok(())
    }

    /// Has a task's replies delivered, now that its cancel is decided or off.
    pub(super) fn give_replies_back(&mut self, task: &Task) {
        if task.calls.iter().any(OpenCall::is_kept_back) {
            self.work.returning.push((self.vat, None));
        }
    }

    /// Says whether there was room.
    fn await_cancel(&mut self, message: &Message) -> bool {
        let waits = self.state.mail.set_aside(message, None, None);
        self.observe(|trace| trace.is_held_back = waits);
        waits
    }
}

/// The request of a message that would run a handler.
fn origin_for_handler(tasks: &Tasks, message: &Message) -> Result<Option<Origin>, Fault> {
    Ok(match message.open()?.body {
        Body::Start(start) if !start.is_escrows() => Some(start.origin),
        Body::Reply(Waiter::Task(id, call), _) => {
            tasks.get(&InVat(id, message.lane.to)).filter(|it| awaits(it, call)).map(|it| it.origin)
        }
        _ => None,
    })
}

/// Whether a handler has yet to hear of a call to another.
fn awaits(task: &Task, call: CallName) -> bool {
    matches!(task.phase, Phase::Waiting { .. })
        && task.find_call(call.id).is_some_and(|at| task.calls[at].purpose == Purpose::Plain)
}

/// Each forward begins a new task, so nobody has counted the calls before it.
fn may_be_forwarded_to(task: &Task) -> Result<bool, Fault> {
    let start = open_start(&task.start)?;
    Ok(match (start.caller, task.handle) {
        (Caller::Actor(sender), Some(Handle { vat, .. })) => {
            sender == start.envelope.to || task.start.lane.from != Sender::Vat(vat)
        }
        _ => false,
    })
}
