//! The [inputs of a recovery](crate::api::recovery). A request that is redone keeps its id, and either runs or is only given its answer.

use crank_abi::{Failure, FailureKind};

use crate::admission::keys::{Claim, KeyHome};
use crate::api::origin::Account;
use crate::crank::work::Work;
use crate::messages::message::{Handle, Waiter};
use crate::state::State;
use crate::{
    ActorId, Attempt, Code, EndedEra, Fault, Finished, KeyDigest, Notice, Outcome, RecoveryInput,
    Redo, RequestId, Source, Time,
};

impl State {
    pub fn take_redo(
        &mut self,
        attempt: Attempt,
        redo: &Redo,
        work: &mut Work,
    ) -> Result<(), Fault> {
        let (claim, admitted) =
            (Claim::of(&redo.request, &mut work.owners), redo.admitted.min(attempt.batch));
        // A request that was saved must get its answer, though its key has grown too old meanwhile.
        let is_late_answer = redo.outcome.is_some()
            && self.look_up_key(claim)?.is_err_and(|it| it.code == Code::KeyExpired);
        if !is_late_answer && !self.check_key(attempt, claim, &mut work.notices)? {
            return Ok(());
        }
        // An earlier try may have been refused.
        self.restores.on_trial.remove(&claim.digest);
        if let Some(outcome) = &redo.outcome {
            let actor = &redo.request.actor();
            let vat = self.apps.vat_of(actor.address());
            let home = vat.map(|vat| KeyHome::new(vat, &actor.id)).unwrap_or_default();
            self.keys.admit(claim, (Account::default(), home), admitted);
            self.keys.end(claim.digest, attempt.batch, outcome.clone());
            let (request, outcome) = (self.request_id(claim.digest, admitted), outcome.clone());
            let finished =
                Finished { request, batch: attempt.batch, hash: Default::default(), outcome };
            work.notices.extend([Notice::Saved(attempt, request), Notice::Finished(finished)]);
            work.admitted.add(claim.digest, actor.address(), redo.request.method());
            return Ok(());
        }
        match self.queue_request((attempt, Some(redo.first)), claim, &redo.request, work) {
            Ok(()) => {
                self.restores.first_batches.insert(claim.digest, admitted);
                self.restores.on_trial.extend(redo.is_on_trial.then_some(claim.digest));
            }
            Err(problem) => work.notices.push(Notice::Refused(attempt, problem)),
        }
        Ok(())
    }

    pub fn take_recovery_input(
        &mut self,
        input: &RecoveryInput,
        work: &mut Work,
    ) -> Result<(), Fault> {
        let restores = &mut *self.restores;
        match input {
            RecoveryInput::Echo { time, events, .. } => {
                restores.published_until = restores.published_until.max(*time);
                events.iter().for_each(|event| work.events.add_recorded(event));
            }
            RecoveryInput::EndEra(end) => {
                restores.published_until = restores.published_until.max(end.time);
                let kept = end.kernels.get(self.id.0 as usize).map_or(self.head.batch, |it| it.0);
                let (era, last) = (self.feed.shifted(restores.era), self.feed.end_of(kept)?);
                restores.ended_eras.push(EndedEra { end: end.clone(), era, last });
            }
            RecoveryInput::Recall { values, forget } => {
                forget.iter().for_each(|run| _ = restores.first_values.remove(run));
                restores.first_values.extend(values.iter().map(|it| (it.run, (it.time, it.seed))));
            }
            RecoveryInput::End { .. } => restores.end_redo(),
            RecoveryInput::Publish(events) => {
                events.iter().for_each(|event| work.events.add_recorded(event))
            }
        }
        Ok(())
    }

    /// The time that feeds give to this batch. A redo runs behind the events that were echoed before it.
    pub fn feed_time(&self) -> Time {
        self.head.time.max(self.restores.published_until)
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
        if let Some(txn) = handle.and_then(|it| self.txns.answering(it)) {
            self.restores.withdrawn.insert(request.key);
            let failure = Failure::new(FailureKind::Cancelled, "a recovery has withdrawn it");
            self.fail_at_once(txn, failure, Source::Request(attempt));
        }
        work.notices.push(Notice::Done(attempt));
    }

    /// Frees the keys of the requests that this batch has withdrawn. One that was decided first stands.
    pub fn forget_withdrawn(&mut self, notices: &mut Vec<Notice>, rolled_back: &[KeyDigest]) {
        if self.restores.withdrawn.is_empty() && self.restores.on_trial.is_empty() {
            return;
        }
        notices.retain(|notice| {
            let Notice::Finished(Finished { request, outcome, batch, .. }) = notice else {
                return true;
            };
            let failure = if let Outcome::Failed(why) = outcome { Some(why.kind) } else { None };
            let is_aborted = self.restores.withdrawn.remove(&request.key)
                && failure == Some(FailureKind::Cancelled);
            let is_withdrawn = *batch == self.head.batch
                && (is_aborted
                    || self.restores.on_trial.remove(&request.key)
                        && (failure.is_some() || rolled_back.contains(&request.key)));
            if is_withdrawn {
                self.keys.forget(request.key);
            }
            !is_withdrawn
        });
    }
}
