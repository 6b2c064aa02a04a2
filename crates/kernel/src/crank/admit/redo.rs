//! Requests that a recovery brings in again. Each keeps its id, and either runs or is only given its answer.

use crank_abi::FailureKind;

use crate::admission::keys::{Claim, KeyHome};
use crate::api::origin::Account;
use crate::crank::work::Work;
use crate::messages::message::{Handle, Manner, Waiter};
use crate::state::State;
use crate::{ActorId, Attempt, Fault, Finished, Notice, Outcome, Redo, RequestId, Time};

impl State {
    pub fn take_redo(
        &mut self,
        attempt: Attempt,
        redo: &Redo,
        work: &mut Work,
    ) -> Result<(), Fault> {
        let (claim, admitted) = (Claim::of(&redo.request), redo.admitted.min(attempt.batch));
        if !self.check_key(attempt, claim, &mut work.notices)? {
            return Ok(());
        }
        if let Some(outcome) = &redo.outcome {
            let actor = &redo.request.actor;
            let vat = self.apps.vat_of(actor.address());
            let home = vat.map(|vat| KeyHome::new(vat, &actor.id)).unwrap_or_default();
            self.keys.admit(claim, (Account::default(), home), admitted);
            self.keys.end(claim.digest, attempt.batch, outcome.clone());
            let (request, outcome) = (self.request_id(claim.digest, admitted), outcome.clone());
            let finished =
                Finished { request, batch: attempt.batch, hash: Default::default(), outcome };
            work.notices.extend([Notice::Saved(attempt, request), Notice::Finished(finished)]);
            return Ok(());
        }
        match self.queue_request((attempt, Some(redo.first)), claim, &redo.request, work) {
            Ok(()) => _ = self.restores.first_batches.insert(claim.digest, (admitted, redo.began)),
            Err(problem) => work.notices.push(Notice::Refused(attempt, problem)),
        }
        Ok(())
    }

    /// Has a request cancelled if it is a transaction that is open, which leaves nothing.
    pub fn withdraw_request(
        &mut self,
        attempt: Attempt,
        (request, actor): (RequestId, &ActorId),
        work: &mut Work,
    ) {
        let handle = self
            .apps
            .vat_of(actor.address())
            .map(|vat| Handle { vat, waiter: Waiter::Client(request.key) });
        if handle.is_some_and(|it| self.txns.answering(it).is_some())
            && self.queue_cancel((request, None), (attempt, None), work).is_ok()
        {
            self.restores.withdrawn.insert(request.key);
        } else {
            work.notices.push(Notice::Done(attempt));
        }
    }

    /// Frees the keys of the requests that this batch has withdrawn. One that was decided first stands.
    pub fn forget_withdrawn(&mut self, notices: &mut Vec<Notice>) {
        if self.restores.withdrawn.is_empty() {
            return;
        }
        notices.retain(|notice| {
            let Notice::Finished(Finished { request, outcome, .. }) = notice else { return true };
            let is_withdrawn = self.restores.withdrawn.remove(&request.key)
                && matches!(outcome, Outcome::Failed(why) if why.kind == FailureKind::Cancelled);
            if is_withdrawn {
                self.keys.forget(request.key);
            }
            !is_withdrawn
        });
    }

    /// The time and the seed that a transaction had at first, if a recovery is redoing its request.
    pub fn first_beginning(&self, manner: Manner) -> Option<(Time, u64)> {
        let Manner::Request(_, claim, _) = manner else { return None };
        self.restores.first_batches.get(&claim.digest).map(|(_, began)| *began)
    }

    /// Gives the redone requests that this batch has admitted the ids that their clients know.
    pub fn restore_first_ids(&mut self, notices: &mut [Notice]) {
        if self.restores.first_batches.is_empty() {
            return;
        }
        for notice in notices {
            if let Notice::Saved(_, request) | Notice::Finished(Finished { request, .. }) = notice
                && let Some(&(first, _)) = self.restores.first_batches.get(&request.key)
            {
                request.batch = first;
            }
        }
        let keys = &mut self.keys;
        self.restores.first_batches.retain(|&digest, (first, _)| !keys.backdate(digest, *first));
    }
}
