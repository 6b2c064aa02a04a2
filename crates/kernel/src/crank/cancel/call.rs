//! The part in a cancel of a call that has no task: it waits in a lane or an outbox, or is an open transaction.

use std::sync::Arc;

use crank_abi::{Failure, VatId};

use super::cancelled;
use crate::Fault;
use crate::crank::Crank;
use crate::messages::cancel::{Ballot, TooLate, Vote};
use crate::messages::message::{Handle, Lane, Manner, Message};
use crate::messages::txn::{Setback, TxnId};
use crate::queue::mail::{Leg, Whereabouts};
use crate::tasks::task::{Task, open_start};
use crate::txn::record::Wait;
use crate::txn::scope::Interrupt;

/// A call that waits on this kernel.
struct Queued {
    /// The task that fails in its place, and so sends the undos of whoever has forwarded it. Its vat is not the callee's, which may be paused.
    stand_in: Task,
    callee: VatId,
    whereabouts: Whereabouts,
}

impl Crank<'_> {
    /// Gives nothing if the call is not here, or must run.
    pub(super) fn ask_call(
        &mut self,
        ballot: Ballot,
        decides: bool,
    ) -> Result<Option<Vote>, Fault> {
        let callee = match self.state.txns.answering(ballot.call) {
            Some(txn) if let Some(why) = self.objection_of_transaction(txn)? => {
                return Ok(Some(Vote::Objects(why)));
            }
            Some(txn) => txn.vat,
            None => match self.find_call(ballot.call)? {
                Some(Queued { stand_in, .. }) if let Some(why) = self.objection(&stand_in)? => {
                    return Ok(Some(Vote::Objects(why)));
                }
                // It could not stand still on another kernel than this.
                Some(Queued { whereabouts: Whereabouts::Outbound, .. }) if !decides => {
                    return Ok(None);
                }
                Some(Queued { whereabouts: Whereabouts::TurnedAway, .. }) if !decides => {
                    return Ok(Some(Vote::Objects(TooLate::Backlog)));
                }
                Some(queued) => queued.callee,
                None => {
                    let reply = self.state.mail.find(Leg::Reply(ballot.call));
                    let is_stuck = matches!(reply, Some((_, Whereabouts::TurnedAway)));
                    return Ok(is_stuck.then_some(Vote::Objects(TooLate::Backlog)));
                }
            },
        };
        if decides {
            return Ok(self.fail_call(ballot.call, cancelled)?.then_some(Vote::Decided));
        }
        Ok(self.state.cancels.agree_for_call(ballot, callee).then_some(Vote::Agrees(self.vat)))
    }

    /// Fails such a call, if that leaves nothing of it. Says whether it has.
    pub(super) fn fail_call(&mut self, call: Handle, why: fn() -> Failure) -> Result<bool, Fault> {
        if let Some(txn) = self.state.txns.answering(call)
            && self.objection_of_transaction(txn)?.is_some()
        {
            return Ok(false);
        }
        if !self.fail_transaction(call, why)? {
            let Some(Queued { mut stand_in, .. }) = self.find_call(call)? else { return Ok(false) };
            if self.objection(&stand_in)?.is_some() {
                return Ok(false);
            }
            if self.state.handler_log.is_some()
                && let Some((message, _)) = self.state.mail.find(Leg::Call(call))
            {
                self.log_unsent_call(&message, &why())?;
            }
            self.state.mail.drop_call(call);
            self.fail(&mut stand_in, why())?;
            if stand_in.waits() {
                self.state.tasks.insert(Arc::new(stand_in));
            }
        }
        self.release_call(call);
        Ok(true)
    }

    /// An open transaction leaves nothing itself, but a workflow that has forwarded to it may have passed the point of no return.
    fn objection_of_transaction(&mut self, txn: TxnId) -> Result<Option<TooLate>, Fault> {
        let root = self.state.txns.get(txn).and_then(|it| it.root.as_ref());
        let Some(message) = root.map(|it| it.message.clone()) else { return Ok(None) };
        let start = open_start(&message)?;
        if start.may_be_dropped() {
            return Ok(None);
        }
        let stand_in = self.new_task(&message, &start, None);
        self.objection(&stand_in)
    }

    fn find_call(&mut self, call: Handle) -> Result<Option<Queued>, Fault> {
        let Some((message, whereabouts)) = self.state.mail.find(Leg::Call(call)) else {
            return Ok(None);
        };
        let (start, callee) = (open_start(&message)?, message.lane.to);
        let (Manner::Call(handle), true) = (start.manner, start.is_optional()) else {
            return Ok(None);
        };
        let here = Message { lane: Lane { to: self.vat, ..message.lane }, ..message.clone() };
        let stand_in = self.new_task(&here, &start, Some(handle));
        Ok(Some(Queued { stand_in, callee, whereabouts }))
    }

    /// Lets one go on that has agreed.
    pub(super) fn release_call(&mut self, call: Handle) {
        let Some(callee) = self.state.cancels.release_call(call) else { return };
        let open = self.state.txns.answering(call).and_then(|txn| self.state.txns.get(txn));
        match open.map(|it| (it.id(), matches!(it.wait, Wait::Wake))) {
            Some((txn, true)) => self.state.wake(txn),
            Some(_) => {}
            None => self.give_back(callee),
        }
    }

    /// Keeps a call from running if it has agreed, and says whether it has.
    #[cold]
    pub fn keep_call_back(&mut self, message: &Message, call: Option<Handle>) -> bool {
        let Some(call) = call.filter(|it| self.state.cancels.ballot_of_call(*it).is_some()) else {
            return false;
        };
        let scope = &mut self.work.scope;
        match &scope.record.root {
            Some(root) if root.doom.is_some() => {
                self.state.cancels.release_call(call);
                return false;
            }
            Some(_) => {
                // What it lacked may have come.
                let mut deadline = scope.record.deadline.clone();
                deadline.iter_mut().for_each(|it| it.lacks = None);
                scope.interrupt(Interrupt::Setback(Setback::StandsStill(deadline)));
            }
            None => self.await_cancel(message),
        }
        true
    }
}
