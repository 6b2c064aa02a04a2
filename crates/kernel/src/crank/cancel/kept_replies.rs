//! Keeps replies from a task that stands still for a cancel, or that makes one call after another and so could never agree.
//!
//! The task takes each reply's undos, and may object to them. But its handler does not hear of the reply. That is set aside until
//! the cancel is decided or off, and its call is opened anew meanwhile.
//!
//! The sender's later messages to handlers of that vat wait behind it, with no exception.

use crank_abi::{Caller, VatId};

use crate::Fault;
use crate::api::id::InVat;
use crate::api::rules::CANCEL_PATIENCE_CALLS;
use crate::crank::Crank;
use crate::messages::message::{Body, CallName, Handle, Message, Sender, Verdict, Waiter};
use crate::queue::mail::{Leg, Whereabouts};
use crate::tasks::cancels::TaskCancel;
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
        let Some(cancel) = self.state.cancels.of_task(task.name()) else { return Ok(false) };
        if cancel.poll.is_decided() || !matches!(task.phase, Phase::Waiting { .. }) {
            return Ok(false);
        }
        let keeps = cancel.stands_still()
            || (call.id.0 >= CANCEL_PATIENCE_CALLS || may_be_forwarded_to(task)?)
                // An open call would make it object.
                && !task.claims.has_holds()
                && !task.undos.is_marked()
                && self.objection(task)?.is_none();
        if keeps {
            self.await_cancel(reply);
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
        let reply = match message.open()?.body {
            Body::Start(_) => None,
            Body::Reply(Waiter::Task(id, call), verdict) => {
                let task = self.state.tasks.get(&InVat(id, self.vat));
                if !task.is_some_and(|it| awaits(it, call)) {
                    return Ok(false);
                }
                Some((InVat(id, self.vat), call, verdict))
            }
            _ => return Ok(false),
        };
        self.state.mail.follow_aside(message);
        self.observe(|trace| trace.is_held_back = true);
        if let Some((name, call, verdict)) = reply
            && let Some(mut cancel) = self.state.cancels.take_task(name)
        {
            self.with_asked_task(name, |crank, task| {
                crank.read_reply(task, &mut cancel, call, &verdict)?;
                crank.review(task, cancel)
            })?;
        }
        Ok(true)
    }

    /// Takes the undos of a reply that is held up in its lane, if there is one, so that the cancel need not wait for its delivery.
    pub(super) fn seek_reply(
        &mut self,
        task: &mut Task,
        cancel: &mut TaskCancel,
        call: Handle,
    ) -> Result<(), Fault> {
        if let Some((message, Whereabouts::HeldUp)) = self.state.mail.find(Leg::Reply(call))
            && let Body::Reply(Waiter::Task(_, call), verdict) = message.open()?.body
        {
            self.read_reply(task, cancel, call, &verdict)?;
        }
        Ok(())
    }

    fn read_reply(
        &mut self,
        task: &mut Task,
        cancel: &mut TaskCancel,
        name: CallName,
        verdict: &Verdict<'_>,
    ) -> Result<(), Fault> {
        let call = task.find_call(name.id).map(|place| task.calls[place]);
        let Some(call) = call.filter(|it| it.name() == name && !cancel.poll.is_decided()) else {
            return Ok(());
        };
        self.cancel_alarm(call.alarm);
        task.take_over_from(call, verdict);
        let has_callee_decided = cancel.end_call(call.id, verdict);
        let (purpose, callee) = (Purpose::HeldBack, Some(self.vat));
        task.reopen(OpenCall { purpose, callee, alarm: None, ..call });
        if has_callee_decided { self.decide_for(task, cancel) } else { Ok(()) }
    }

    /// Has a task's replies delivered, now that its cancel is decided or off.
    pub(super) fn give_replies_back(&mut self, task: &Task) {
        if task.calls.iter().any(OpenCall::is_kept_back) {
            self.give_back(self.vat);
        }
    }

    /// Puts all that is aside for a vat back into its lanes. What must still wait is set aside again.
    pub(super) fn give_back(&mut self, vat: VatId) {
        self.state.mail.end_direct();
        self.work.returning.push(vat);
    }

    pub(super) fn await_cancel(&mut self, message: &Message) {
        self.state.mail.set_aside_anyway(message, None, None);
        self.observe(|trace| trace.is_held_back = true);
    }
}

/// Whether a handler has yet to hear of a call.
fn awaits(task: &Task, call: CallName) -> bool {
    let is_it = |it: &OpenCall| it.wait == Wait::Reply && it.stamp == call.stamp;
    matches!(task.phase, Phase::Waiting { .. })
        && task.find_call(call.id).is_some_and(|at| is_it(&task.calls[at]))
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
