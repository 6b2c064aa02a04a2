//! A task's part in a cancel: whether it objects, when it agrees, and how it ends.

use std::mem;
use std::sync::Arc;

use crank_abi::CallId;

use super::cancelled;
use crate::api::id::{InVat, TaskId};
use crate::api::rules::GLANCE_FUEL;
use crate::crank::Crank;
use crate::messages::cancel::{Ballot, Route, Step, TooLate, Vote};
use crate::messages::message::{Body, Handle, Verdict, Waiter};
use crate::tasks::cancels::{Poll, TaskCancel};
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
            (None, _) => {
                return match self.ask_call(ballot, decides)? {
                    None if route == Route::Everywhere => Ok(()),
                    vote => self.vote(ballot, decides, vote.unwrap_or(Vote::NotHere)),
                };
            }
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

    pub(super) fn take_release(&mut self, ballot: Ballot) -> Result<(), Fault> {
        if self.state.cancels.ballot_of_call(ballot.call) == Some(ballot) {
            self.release_call(ballot.call);
        }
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
        let news = self.hear(cancel.as_mut().map(|it| &mut it.poll), ballot, step)?;
        let Some(mut cancel) = cancel else { return Ok(()) };
        let has_agreed = matches!(step, Step::Vote { vote: Vote::Agrees(_), .. });
        if has_agreed && cancel.poll.awaits_several() {
            self.state.cancels.put_task(name, cancel);
            return Ok(());
        }
        self.with_asked_task(name, |crank, task| {
            match news {
                Some(Vote::Decided) => crank.decide_for(task, &mut cancel)?,
                Some(objection) => return crank.go_on(task, cancel, Some(objection)),
                None if has_agreed => {}
                None => crank.seek_reply(task, &mut cancel, ballot.call)?,
            }
            crank.review(task, cancel)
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
        let has_callee_decided = cancel.end_call(call, verdict);
        let ends = cancel.may_decide
            && !cancel.poll.is_decided()
            && takes_part(task)?
            && !task.phase.is_undoing()
            && pending_calls(task, &cancel.poll).next().is_none()
            && match verdict {
                // The callee's undo has failed, which has marked this task too.
                Verdict::Stalled(_) => has_callee_decided,
                _ => self.objection(task)?.is_none(),
            };
        if ends {
            self.announce(task, &mut cancel)?;
            self.cancel_in_step(task)?;
        } else if has_callee_decided && !cancel.poll.is_decided() {
            self.announce(task, &mut cancel)?;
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
    pub(super) fn review(&mut self, task: &mut Task, mut cancel: TaskCancel) -> Result<(), Fault> {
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
            self.decide_for(task, cancel)?;
        } else if !mem::replace(&mut cancel.has_agreed, true) {
            self.vote(cancel.ballot, false, Vote::Agrees(self.vat))?;
        }
        Ok(())
    }

    /// Ends a task whose callees have all agreed or decided.
    pub(super) fn decide_for(
        &mut self,
        task: &mut Task,
        cancel: &mut TaskCancel,
    ) -> Result<(), Fault> {
        self.announce(task, cancel)?;
        // One that is marked and has not objected undoes by hand, when it hears from its callee.
        if task.undos.is_marked() || task.phase.is_undoing() {
            self.give_replies_back(task);
            return Ok(());
        }
        self.cancel_between_steps(task)
    }

    /// Tells a task's callees and its caller that the cancel is decided. Its answer may wait for one of those to hear that.
    fn announce(&mut self, task: &Task, cancel: &mut TaskCancel) -> Result<(), Fault> {
        self.decide(&mut cancel.poll, task.handles())?;
        self.vote(cancel.ballot, true, Vote::Decided)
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

    /// Fails a task in the step that has brought it a reply.
    pub(super) fn cancel_in_step(&mut self, task: &mut Task) -> Result<(), Fault> {
        let Some(step) = &mut self.work.step else { return self.cancel_between_steps(task) };
        step.is_cancelled = true;
        self.fail_as_cancelled(task)
    }

    /// Fails one that waits.
    pub(super) fn cancel_between_steps(&mut self, task: &mut Task) -> Result<(), Fault> {
        if self.state.handler_log.is_some() {
            self.log_cancel(task)?;
        }
        self.fail_as_cancelled(task)
    }

    fn fail_as_cancelled(&mut self, task: &mut Task) -> Result<(), Fault> {
        self.give_replies_back(task);
        self.state.release_holds_by_undos(task)?;
        self.fail(task, cancelled())
    }

    /// Lets a task and its callees go on as if they had never been asked.
    pub(super) fn go_on(
        &mut self,
        task: &Task,
        cancel: TaskCancel,
        vote: Option<Vote>,
    ) -> Result<(), Fault> {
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
        // Whoever has asked to cancel a request hears of its end.
        if vote == Vote::Decided && matches!(ballot.call.waiter, Waiter::Client(_)) {
            return Ok(());
        }
        self.send_step(ballot.call.vat, ballot, Step::Vote { decided, vote })
    }

    /// Has `step` go on with a task that is out of the table meanwhile.
    pub(super) fn with_asked_task(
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

/// The calls whose callees have neither agreed nor answered. An undo goes on in any case.
fn pending_calls<'t>(task: &'t Task, poll: &Poll) -> impl Iterator<Item = &'t OpenCall> {
    let calls = if task.phase.is_undoing() { &[] } else { &task.calls[..] };
    let is_open = |call: &&OpenCall| call.wait.is_for_call() && call.purpose != Purpose::HeldBack;
    calls.iter().filter(is_open).filter(|call| !poll.has_agreed(call.id))
}

/// Any other task is ending a hold or its whole request, and is left to answer.
pub(super) fn takes_part(task: &Task) -> Result<bool, Fault> {
    Ok(match task.phase {
        Phase::Waiting { .. } | Phase::Draining(_) => true,
        Phase::Deciding { .. } => open_start(&task.start)?.asks_for_change(),
        Phase::UndoingAtOnce(..) | Phase::UndoingInTurn(_) | Phase::Unwinding(_) => {
            matches!(task.handle, Some(Handle { waiter: Waiter::Task(..), .. }))
        }
        Phase::New | Phase::Unused | Phase::Done => false,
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
