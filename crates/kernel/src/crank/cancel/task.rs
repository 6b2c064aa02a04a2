//! A task's part in a cancel: whether it objects, when it agrees, and how it ends.

use std::mem;
use std::sync::Arc;

use crank_abi::{CallId, FailureKind, VatId};

use super::cancelled;
use crate::api::id::{InVat, TaskId};
use crate::api::rules::{CANCEL_LANE_MAX, GLANCE_FUEL};
use crate::crank::Crank;
use crate::messages::cancel::{Ballot, Route, Step, TooLate, Vote};
use crate::messages::message::{Body, Handle, Lane, Manner, Sender, Start, Verdict};
use crate::tasks::cancels::{Poll, Progress, TaskCancel};
use crate::tasks::isolation::Isolation;
use crate::tasks::task::{OpenCall, Phase, Purpose, Task, Wait, open_start};
use crate::{Content, Fault, Sent};

impl Crank<'_> {
    pub(super) fn take_ask(
        &mut self,
        ballot: Ballot,
        decides: bool,
        route: Route,
    ) -> Result<(), Fault> {
        let name = match (self.state.tasks.holder_of(ballot.call), route) {
            (Some(name), _) if name.1 == self.vat => name,
            (Some(InVat(_, vat)), _) => {
                return self.send_step(vat, ballot, Step::Ask { decides, route: Route::Behind });
            }
            (None, _) if decides && self.fail_transaction(ballot.call, cancelled)? => return Ok(()),
            (None, Route::Everywhere) => return self.let_through(ballot.call),
            (None, Route::Ahead(callee)) if self.is_queued(ballot.call, callee)? => {
                self.state.cancels.drop_call(ballot.call);
                return self.reply(Some(ballot.call), Verdict::Failed(cancelled()));
            }
            (None, _) => return self.vote(ballot, decides, Vote::NotHere),
        };
        let mut cancel = match self.state.cancels.of_task(name) {
            Some(it) if it.poll.is_decided() || it.ballot.number > ballot.number => return Ok(()),
            Some(_) => self.state.cancels.take_task(name).expect("just found"),
            None => TaskCancel::new(ballot, Poll::new(self.state.head.next_number())),
        };
        cancel.may_decide = decides || (cancel.may_decide && cancel.ballot == ballot);
        // If it has agreed, it says so again.
        (cancel.ballot, cancel.has_agreed) = (ballot, false);
        self.with_asked_task(name, |crank, task| crank.review(task, cancel))
    }

    /// Whether a call still waits for its turn, and nothing would be lost by dropping it.
    pub(super) fn is_queued(&mut self, call: Handle, callee: VatId) -> Result<bool, Fault> {
        if self.state.cancels.is_dropped(call) {
            return Ok(false);
        }
        let lane = Lane { to: callee, from: Sender::Vat(call.vat) };
        for message in self.state.mail.queued_in(lane).take(CANCEL_LANE_MAX) {
            self.fuel += GLANCE_FUEL;
            if let Body::Start(start @ Start { manner: Manner::Call(handle), .. }) =
                message.open()?.body
                && handle == call
            {
                return Ok(start.may_be_dropped());
            }
        }
        Ok(false)
    }

    pub(super) fn take_release(&mut self, ballot: Ballot) -> Result<(), Fault> {
        let Some(name) = self.state.tasks.holder_of(ballot.call) else { return Ok(()) };
        if self.state.cancels.of_task(name).is_none_or(|it| it.ballot != ballot || it.may_decide) {
            return Ok(());
        }
        if name.1 != self.vat {
            return self.send_step(name.1, ballot, Step::Release);
        }
        let cancel = self.state.cancels.take_task(name).expect("just found");
        self.with_asked_task(name, |crank, task| crank.go_on(task, cancel, None))
    }

    pub(super) fn hear_for_task(
        &mut self,
        id: TaskId,
        ballot: Ballot,
        step: Step,
    ) -> Result<(), Fault> {
        let name = InVat(id, self.vat);
        let mut cancel = self.state.cancels.take_task(name);
        let objection = self.hear(cancel.as_mut().map(|it| &mut it.poll), ballot, step)?;
        let Some(cancel) = cancel else { return Ok(()) };
        let is_vote = matches!(step, Step::Vote { .. });
        if objection.is_none() && is_vote && cancel.poll.awaits_several() {
            self.state.cancels.put_task(name, cancel);
            return Ok(());
        }
        self.with_asked_task(name, |crank, task| match objection {
            Some(why) => crank.go_on(task, cancel, Some(Vote::Objects(why))),
            None => crank.review(task, cancel),
        })
    }

    /// Ends a task in place of going on with it, if the end of this call was all that its cancel waited for. Says whether it has.
    #[cold]
    pub fn cancel_after_reply(
        &mut self,
        task: &mut Task,
        call: CallId,
        verdict: &Verdict<'_>,
    ) -> Result<bool, Fault> {
        let Some(mut cancel) = self.state.cancels.take_task(task.name()) else { return Ok(false) };
        let has_callee_decided = cancel.poll.forget(call) == Some(Progress::Deciding)
            && verdict.failure().is_some_and(|why| why.kind == FailureKind::Cancelled);
        let ends = cancel.may_decide
            && !cancel.poll.is_decided()
            && takes_part(task)?
            && pending_calls(task, &cancel.poll).next().is_none()
            && match verdict {
                // The callee's undo has failed, which has marked this task too.
                Verdict::Stalled(_) => has_callee_decided,
                _ => self.objection(task)?.is_none(),
            };
        if ends {
            self.decide(&mut cancel.poll, task.handles())?;
            self.fail_as_cancelled(task)?;
        } else if has_callee_decided {
            cancel.poll.decide();
            self.give_replies_back(task);
        }
        self.state.cancels.put_task(task.name(), cancel);
        Ok(ends)
    }

    /// Looks anew at a task that has just had a crank, if it has been asked.
    #[cold]
    pub fn review_cancel(&mut self, task: &mut Task) -> Result<(), Fault> {
        self.state.cancels.take_task(task.name()).map_or(Ok(()), |cancel| self.review(task, cancel))
    }

    /// Takes whichever step is due.
    fn review(&mut self, task: &mut Task, mut cancel: TaskCancel) -> Result<(), Fault> {
        if !cancel.poll.is_decided() {
            if !task.waits() || task.handle.is_none() {
                // It may have forwarded.
                return self.go_on(task, cancel, Some(Vote::NotHere));
            }
            if takes_part(task)? {
                match self.objection(task)? {
                    Some(why) => return self.go_on(task, cancel, Some(Vote::Objects(why))),
                    None => self.advance(task, &mut cancel)?,
                }
            }
        }
        if task.waits() {
            if !cancel.stands_still() {
                self.wake_again(task, mem::take(&mut cancel.kept_back))?;
            }
            self.state.cancels.put_task(task.name(), cancel);
        }
        Ok(())
    }

    fn advance(&mut self, task: &mut Task, cancel: &mut TaskCancel) -> Result<(), Fault> {
        let pending = Vec::from_iter(pending_calls(task, &cancel.poll).copied());
        let decides = cancel.may_decide && pending.len() <= 1;
        // A call to the outside can only be waited for.
        for (call, callee) in pending.iter().filter_map(|call| Some((call, call.callee?))) {
            self.ask(&mut cancel.poll, (task.handle_for(call), callee), decides)?;
        }
        if !pending.is_empty() {
            return Ok(());
        }
        if decides {
            self.decide(&mut cancel.poll, task.handles())?;
            // One that is marked and has not objected undoes by hand, when it hears from its callee.
            if !task.undos.is_marked() {
                self.fail_as_cancelled(task)?;
            }
        } else if !mem::replace(&mut cancel.has_agreed, true) {
            self.vote(cancel.ballot, false, Vote::Agrees(self.vat))?;
        }
        Ok(())
    }

    /// The rule for the point of no return.
    pub(super) fn objection(&mut self, task: &Task) -> Result<Option<TooLate>, Fault> {
        self.fuel += GLANCE_FUEL * (task.calls.len() + task.undos.list().len()) as u64;
        let is_apps = |call: &OpenCall| {
            call.wait.is_for_call() && !call.purpose.is_escrows() && !call.purpose.is_transfers()
        };
        Ok(if task.claims.has_holds() && task.calls.iter().any(is_apps) {
            Some(TooLate::Asked)
        } else if task.undos.is_marked() && !undoes_by_hand(task)? {
            Some(TooLate::Marked)
        } else {
            task.undos.would_take_amounts()?.then_some(TooLate::Credited)
        })
    }

    fn fail_as_cancelled(&mut self, task: &mut Task) -> Result<(), Fault> {
        self.give_replies_back(task);
        self.state.release_holds_by_undos(task)?;
        self.fail(task, cancelled())
    }

    /// Lets a task and its callees go on as if they had never been asked.
    fn go_on(&mut self, task: &Task, cancel: TaskCancel, vote: Option<Vote>) -> Result<(), Fault> {
        self.release(&cancel.poll, task.handles())?;
        self.give_replies_back(task);
        self.wake_again(task, cancel.kept_back)?;
        vote.map_or(Ok(()), |vote| self.vote(cancel.ballot, cancel.may_decide, vote))
    }

    fn wake_again(&mut self, task: &Task, kept_back: Vec<CallId>) -> Result<(), Fault> {
        for call in kept_back {
            let sent = Sent { vat: self.vat, kernel: self.state.id, content: Content::Wake };
            self.observe(|trace| trace.sends.push(sent));
            let wake = self.alarm(Body::Wake(task.id, call));
            self.post(wake)?;
        }
        Ok(())
    }

    fn vote(&mut self, ballot: Ballot, decided: bool, vote: Vote) -> Result<(), Fault> {
        self.send_step(ballot.call.vat, ballot, Step::Vote { decided, vote })
    }

    /// A forced recovery may have given the task up.
    fn with_asked_task(
        &mut self,
        name: InVat<TaskId>,
        step: impl FnOnce(&mut Self, &mut Task) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let Some(mut task) = self.state.tasks.remove(&name) else { return Ok(()) };
        if let Some(trace) = &mut self.trace {
            trace.handler = Some(open_start(&task.start)?.envelope.into());
        }
        step(self, Arc::make_mut(&mut task))?;
        if task.waits() {
            self.state.tasks.insert(task);
        }
        Ok(())
    }
}

/// The calls whose callees have neither agreed nor answered.
fn pending_calls<'t>(task: &'t Task, poll: &Poll) -> impl Iterator<Item = &'t OpenCall> {
    task.calls
        .iter()
        .filter(|call| call.wait.is_for_call() && !poll.has_agreed(call.id) && !call.is_kept_back())
}

/// Any other task is sending its undos or ending a hold, and is left to answer.
fn takes_part(task: &Task) -> Result<bool, Fault> {
    Ok(match task.phase {
        Phase::Waiting { .. } | Phase::Draining(_) => true,
        Phase::Deciding { .. } => open_start(&task.start)?.asks_for_change(),
        Phase::New
 | Phase::Unused
        | Phase::UndoingAtOnce(..)
        | Phase::UndoingInTurn(_)
        | Phase::Unwinding(_)
        | Phase::Done => false,
    })
}

/// Whether a task has promised to answer `Undone` if its one call fails, and no rule can keep it from that.
fn undoes_by_hand(task: &Task) -> Result<bool, Fault> {
    Ok(task.undos.is_undone_by_hand()
        && task.isolation == Isolation::Unwatched
        && task.early.is_empty()
        && matches!(
            task.calls[..],
            [OpenCall { wait: Wait::Reply, purpose: Purpose::Plain, callee: Some(_), .. }]
        )
        && !open_start(&task.start)?.handover.has_effects)
}
