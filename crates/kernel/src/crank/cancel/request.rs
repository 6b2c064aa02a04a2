//! A cancel at its request's kernel, from the command to its notice.

use std::iter;

use crank_abi::{Failure, FailureKind};
use xxhash_rust::xxh3::xxh3_64;

use super::id_of;
use crate::admission::keys::{Claim, KeyHome, Owner};
use crate::api::objection::require;
use crate::api::origin::Account;
use crate::api::rules::CANCEL_ASKERS_MAX;
use crate::crank::Crank;
use crate::crank::work::Work;
use crate::messages::cancel::{Asker, Ballot, Cancel, Order, Step, TooLate, Vote};
use crate::messages::message::{Body, Handle, Lane, Letter, Message, Sender, Waiter};
use crate::state::State;
use crate::tasks::cancels::{Poll, RequestCancel};
use crate::{
    Attempt, Code, Directive, Fault, KeyDigest, Notice, Outcome, Problem, RequestId, Source,
};

impl State {
    /// Queues a command to cancel a request. Its notice comes when that has ended, or has objected.
    pub fn queue_cancel(
        &mut self,
        (request, owner): (RequestId, Option<&str>),
        (attempt, given): (Attempt, Option<&Directive>),
        work: &mut Work,
    ) -> Result<(), Problem> {
        let vat = self.mail.slots.vat_on(self.id);
        if request.kernel != self.id || self.mail.slots.owner(vat) != self.id {
            return Err(unknown_request());
        }
        let (principal, note) = given.map_or(("", ""), |it| (&it.principal, &it.note));
        let quota = self.mail.quotas().result_bytes;
        let has_room = self.mail.overload(vat).is_none()
            && !owner.is_some_and(|it| self.keys.charges().are_too_many(Owner::of(it), quota));
        require(
            has_room,
            Code::Overloaded,
            "too many cancels wait or are kept; try again shortly",
        )?;

        let asker = Asker { attempt, claim: given.map(Claim::of_directive) };
        let order = Order { request, owner: owner.map(Owner::of), asker, principal, note };
        let letter =
            Letter { source: Source::Request(attempt), body: Body::Cancel(Cancel::Order(order)) };
        let lane = Lane { to: vat, from: Sender::Client(xxh3_64(principal.as_bytes())) };
        self.mail.post(Message::new(lane, &letter, &mut work.scratch));
        Ok(())
    }
}

impl Crank<'_> {
    pub(super) fn take_order(
        &mut self,
        order @ Order { request, asker, .. }: Order<'_>,
    ) -> Result<(), Fault> {
        if let Some(notice) = self.notice_at_once(order)? {
            self.work.notices.push(notice);
            return Ok(());
        }
        let mut cancel = self.state.cancels.take_request(request.key).unwrap_or_else(|| {
            RequestCancel { askers: Vec::new(), poll: Poll::new(self.state.head.next_number()) }
        });
        if cancel.askers.len() >= CANCEL_ASKERS_MAX {
            let problem =
                Problem::new(Code::Overloaded, "later cancels have taken this one's place");
            self.work.notices.push(Notice::Refused(cancel.askers.remove(0).attempt, problem));
        }
        cancel.askers.push(asker);
        self.advance_request(request.key, cancel)
    }

    /// The answer to an order that repeats one which was refused, or whose request does not run.
    fn notice_at_once(
        &self,
        Order { request, owner, asker, .. }: Order<'_>,
    ) -> Result<Option<Notice>, Fault> {
        let refused = |problem| Ok(Some(Notice::Refused(asker.attempt, problem)));
        match asker.claim.map(|claim| self.state.look_up_key(claim)).transpose()? {
            Some(Err(problem)) => return refused(problem),
            Some(Ok(Some(earlier))) => {
                if let Some((.., Outcome::Failed(why) | Outcome::Compensated(why))) = earlier.ended
                {
                    return refused(Problem::new(Code::TooLate, why.message));
                }
            }
            Some(Ok(None)) | None => {}
        }
        let known = self.state.keys.find(request.key, self.state.head.time)?;
        match known
            .filter(|it| it.admitted == request.batch && owner.is_none_or(|who| who == it.owner))
        {
            Some(known) => Ok(known.ended.map(|(.., outcome)| notice_of(asker, &outcome))),
            None => refused(unknown_request()),
        }
    }

    pub(super) fn hear_for_request(
        &mut self,
        key: KeyDigest,
        ballot: Ballot,
        step: Step,
    ) -> Result<(), Fault> {
        let mut cancel = self.state.cancels.take_request(key);
        match (self.hear(cancel.as_mut().map(|it| &mut it.poll), ballot, step)?, cancel) {
            (Some(Vote::Objects(why)), Some(cancel)) => {
                cancel.askers.into_iter().try_for_each(|it| self.refuse_order(it, why))
            }
            (_, Some(cancel)) => self.advance_request(key, cancel),
            (_, None) => Ok(()),
        }
    }

    fn advance_request(&mut self, key: KeyDigest, mut cancel: RequestCancel) -> Result<(), Fault> {
        let call = Handle { vat: self.vat, waiter: Waiter::Client(key) };
        match cancel.poll.has_agreed(id_of(call)) {
            true => self.decide(&mut cancel.poll, iter::once(call))?,
            false => self.ask(&mut cancel.poll, (call, self.vat), true)?,
        }
        self.state.cancels.put_request(key, cancel);
        Ok(())
    }

    /// The refusal is kept under the order's key. A request can become cancellable again, and a late copy must not cancel it then.
    fn refuse_order(&mut self, Asker { attempt, claim }: Asker, why: TooLate) -> Result<(), Fault> {
        let detail = format!("the request goes on, and cannot be cancelled: {why}");
        if let Some(claim) = claim
            && self.state.look_up_key(claim)? == Ok(None)
        {
            let refusal = Outcome::Failed(Failure::new(FailureKind::Error, &detail));
            self.state.keys.admit(claim, (Account::default(), KeyHome::default()), self.id.batch);
            self.state.keys.end(claim.digest, self.id.batch, refusal);
        }
        self.work.notices.push(Notice::Refused(attempt, Problem::new(Code::TooLate, detail)));
        Ok(())
    }

    /// Answers those who wanted a request cancelled, now that it has ended.
    #[cold]
    pub fn end_cancel(&mut self, key: KeyDigest, outcome: &Outcome) {
        let askers = self.state.cancels.end_request(key);
        self.work.notices.extend(askers.into_iter().map(|asker| notice_of(asker, outcome)));
    }
}

fn notice_of(Asker { attempt, .. }: Asker, outcome: &Outcome) -> Notice {
    let (code, detail) = match outcome {
        Outcome::Failed(why) | Outcome::Compensated(why) if why.kind == FailureKind::Cancelled => {
            return Notice::Done(attempt);
        }
        Outcome::Stalled(why) if why.kind == FailureKind::Cancelled => (
            Code::UndoFailed,
            "the request was cancelled, but an undo failed; it waits for an operator",
        ),
        Outcome::Returned(_) => (Code::AlreadyEnded, "the request has succeeded"),
        Outcome::Failed(_) | Outcome::Compensated(_) => {
            (Code::AlreadyEnded, "the request has failed by itself")
        }
        Outcome::Stalled(_) => (Code::AlreadyEnded, "the request has stalled"),
    };
    Notice::Refused(attempt, Problem::new(code, detail))
}

fn unknown_request() -> Problem {
    Problem::new(Code::UnknownRequest, "there is no such request, or it ended long ago")
}
