//! The steps of [a cancel](crate::tasks::cancels). Each is a crank, but no guest runs.
//!
//! This file is a caller's side of one call, which is the same for a [request](request) and for a [task](task).

mod call;
mod kept_replies;
mod redo;
mod request;
mod task;
mod withdrawal;

use crank_abi::{CallId, Failure, FailureKind, VatId};

pub(crate) use self::withdrawal::is_withdrawal;
use crate::api::id::Due;
use crate::api::rules::{CANCEL_SEARCH_MS, EFFECT_FUEL};
use crate::checkpoint::chain::Link;
use crate::crank::Crank;
use crate::messages::cancel::{Ballot, Cancel, Route, Step, Vote};
use crate::messages::message::{Body, Handle, Sender, Waiter};
use crate::tasks::cancels::{Poll, Progress};
use crate::{Alarm, Fault, KernelId, Time};

impl Crank<'_> {
    #[cold]
    pub fn deliver_cancel(&mut self, cancel: &Cancel<'_>) -> Result<(), Fault> {
        match *cancel {
            _ if !self.state.heeds_cancel(cancel) => {
                if let Cancel::Order(order) = cancel {
                    self.dismiss(order.asker);
                }
                Ok(())
            }
            Cancel::Forget => self.forget_cancels(),
            Cancel::Again(step) => self.cancel_step_again(step),
            Cancel::Order(order) => self.take_order(order),
            Cancel::Step(ballot, Step::Ask { decides, route }) => {
                self.take_ask(ballot, decides, route)
            }
            Cancel::Step(ballot, Step::Release) => self.take_release(ballot),
            Cancel::Step(ballot, Step::Withdraw) => self.take_withdrawal(ballot.call),
            Cancel::Step(ballot, Step::WithdrawAgain(waited_ms)) => {
                self.withdraw_again(ballot, waited_ms)
            }
            Cancel::Step(ballot, step) => match ballot.call.waiter {
                Waiter::Client(key) => self.hear_for_request(key, ballot, step),
                Waiter::Task(task, _) => self.hear_for_task(task, ballot, step),
                Waiter::Repair(..) => Ok(()),
            },
        }
    }

    /// Asks a callee that was sent to this vat, unless it has been asked as much.
    fn ask(
        &mut self,
        poll: &mut Poll,
        (call, callee): (Handle, VatId),
        decides: bool,
    ) -> Result<(), Fault> {
        let (to, route) = (self.kernels_vat(callee), Route::Ahead(callee));
        let progress = match (poll.progress(id_of(call)), decides) {
            (None | Some(Progress::Asked(_)), true) => Progress::Deciding,
            (None, false) => Progress::Asked(to),
            _ => return Ok(()),
        };
        poll.set(id_of(call), progress);
        self.send_step(to, poll.ballot(call), Step::Ask { decides, route })
    }

    /// Has the callees end, all of which have agreed.
    fn decide(
        &mut self,
        poll: &mut Poll,
        calls: impl Iterator<Item = Handle>,
    ) -> Result<(), Fault> {
        poll.decide();
        for call in calls {
            if let Some(Progress::Agreed(vat)) = poll.progress(id_of(call)) {
                poll.set(id_of(call), Progress::Deciding);
                self.send_step(
                    vat,
                    poll.ballot(call),
                    Step::Ask { decides: true, route: Route::Behind },
                )?;
            }
        }
        Ok(())
    }

    /// Lets the callees go on.
    fn release(&mut self, poll: &Poll, calls: impl Iterator<Item = Handle>) -> Result<(), Fault> {
        for call in calls {
            match poll.progress(id_of(call)) {
                Some(Progress::Asked(vat) | Progress::Agreed(vat)) => {
                    self.send_step(vat, poll.ballot(call), Step::Release)?
                }
                Some(Progress::Sought) => self.send_everywhere(poll.ballot(call), Step::Release)?,
                Some(Progress::Deciding) | None => {}
            }
        }
        Ok(())
    }

    /// Takes a vote or an alarm for the caller that has this poll, or no longer has any. Gives a callee's objection or decision.
    fn hear(
        &mut self,
        poll: Option<&mut Poll>,
        ballot: Ballot,
        step: Step,
    ) -> Result<Option<Vote>, Fault> {
        let call = id_of(ballot.call);
        match (poll.filter(|poll| poll.has_issued(ballot)), step) {
            // Its release may have come before the ask.
            (None, Step::Vote { vote: Vote::Agrees(vat), .. }) => {
                self.send_step(vat, ballot, Step::Release)?
            }
            (Some(poll), Step::AskAgain) if poll.progress(call) == Some(Progress::Sought) => {
                _ = poll.forget(call)
            }
            (Some(poll), Step::Vote { decided, vote }) if poll.counts(call, decided, vote) => {
                match vote {
                    Vote::Agrees(vat) => poll.set(call, Progress::Agreed(vat)),
                    Vote::Objects(_) | Vote::Decided => return Ok(Some(vote)),
                    Vote::NotHere => {
                        poll.set(call, Progress::Sought);
                        self.seek(ballot)?;
                    }
                }
            }
            _ => {}
        }
        Ok(None)
    }

    /// Only one ask at a time may decide, so those that go to all kernels do not.
    fn seek(&mut self, ballot: Ballot) -> Result<(), Fault> {
        self.send_everywhere(ballot, Step::Ask { decides: false, route: Route::Everywhere })?;
        self.remind(ballot, Step::AskAgain, CANCEL_SEARCH_MS).map(drop)
    }

    /// Has this vat take a step after so long.
    fn remind(&mut self, ballot: Ballot, step: Step, after_ms: u64) -> Result<Due, Fault> {
        self.set_own_alarm(Body::Cancel(Cancel::Step(ballot, step)), after_ms)
    }

    /// Has this vat get a message of the kernel's own after so long.
    pub(super) fn set_own_alarm(&mut self, body: Body<'_>, after_ms: u64) -> Result<Due, Fault> {
        let head = &mut self.state.head;
        let due = (Time(head.time.0.saturating_add(after_ms)), head.next_number());
        let again = self.alarm(body);
        self.work.chain.add(Link::Alarm, &(due, Some(again.letter.checksum())));
        if let Some(trace) = &mut self.trace {
            trace.alarms.push(Alarm::of(due, &again)?);
        }
        self.state.alarms.insert(due, again);
        Ok(due)
    }

    /// The vat that takes the steps for a vat's kernel. It has no actor, and so is never paused.
    fn kernels_vat(&self, vat: VatId) -> VatId {
        let slots = self.state.mail.slots;
        slots.vat_on(slots.owner(vat))
    }

    fn send_everywhere(&mut self, ballot: Ballot, step: Step) -> Result<(), Fault> {
        let slots = self.state.mail.slots;
        (0..slots.kernels)
            .try_for_each(|it| self.send_step(slots.vat_on(KernelId(it)), ballot, step))
    }

    fn send_step(&mut self, to: VatId, ballot: Ballot, step: Step) -> Result<(), Fault> {
        // A turn's first message stays in its lane until the turn ends, and must not be taken for a call that still waits.
        self.state.mail.end_direct();
        self.fuel += EFFECT_FUEL;
        let from = Sender::Vat(self.kernels_vat(self.vat));
        let message = self.message(to, from, Body::Cancel(Cancel::Step(ballot, step)));
        self.post(message)
    }
}

/// What a poll knows a call by. A client has only one.
fn id_of(call: Handle) -> CallId {
    if let Waiter::Task(_, name) = call.waiter { name.id } else { CallId(0) }
}

pub(super) fn cancelled() -> Failure {
    Failure::new(FailureKind::Cancelled, "the request was cancelled")
}
