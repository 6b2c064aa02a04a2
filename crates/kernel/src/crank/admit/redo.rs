//! The [inputs of a recovery](crate::api::recovery). A request that is redone keeps its id, and either runs or is only given its answer.

use xxhash_rust::xxh3::xxh3_64;

use crate::admission::keys::{Claim, KeyHome};
use crate::api::origin::Account;
use crate::crank::Crank;
use crate::crank::work::Work;
use crate::messages::message::{Handle, Message, Start, Waiter};
use crate::state::State;
use crate::{
    Attempt, Code, EndedEra, Fault, Finished, KeyDigest, Notice, Outcome, Problem, RecoveryInput,
    Redo, Time,
};

impl State {
    /// It has passed the door before, so neither its key's age nor the load can refuse it.
    pub fn take_redo(
        &mut self,
        attempt: Attempt,
        redo: &Redo,
        work: &mut Work,
    ) -> Result<(), Fault> {
        let (claim, admitted) =
            (Claim::of(&redo.request, &mut work.owners), redo.admitted.min(attempt.batch));
        if self.keys.find_made_at(claim.digest, claim.made, self.head.time)?.is_some() {
            let problem =
                Problem::new(Code::KeyConflict, "its key is still that of an earlier request");
            work.notices.push(Notice::Refused(attempt, problem));
            return Ok(());
        }
        let (actor, request) = (&redo.request.actor(), self.request_id(claim.digest, admitted));
        let vat = self.apps.vat_of(actor.address());
        let home = vat.map(|vat| KeyHome::new(vat, &actor.id)).unwrap_or_default();
        if let Some(outcome) = redo.outcome.clone() {
            self.keys.admit(claim, (Account::default(), home), admitted);
            self.keys.end(claim.digest, attempt.batch, outcome.clone());
            let finished =
                Finished { request, batch: attempt.batch, hash: Default::default(), outcome };
            work.notices.extend([Notice::Saved(attempt, request), Notice::Finished(finished)]);
        } else if let Err(problem) =
            self.queue_request((attempt, Some(redo.first)), claim, &redo.request, work)
        {
            work.notices.push(Notice::Refused(attempt, problem));
            return Ok(());
        } else {
            let client = xxh3_64(redo.request.principal().as_bytes());
            let account = Account::new(client, redo.request.envelope(), claim.digest);
            self.keys.admit(claim, (account, home), admitted);
            self.restores.first_batches.insert(claim.digest, admitted);
            self.restores.on_trial.extend(redo.is_on_trial.then_some(claim.digest));
            work.notices.push(Notice::Saved(attempt, request));
        }
        work.admitted.add(claim.digest, actor.address(), redo.request.method());
        Ok(())
    }

    /// Whether a redo has admitted a request that has yet to have its first crank.
    #[inline(always)]
    pub fn is_redone(&self, claim: Claim) -> bool {
        let waiting = &self.restores.first_batches;
        !waiting.is_empty() && waiting.contains_key(&claim.digest)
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
            RecoveryInput::Recall { choices, last_numbers: [number, branch_timers] } => {
                choices.iter().for_each(|(name, choice)| self.turns.recall(*name, choice.clone()));
                self.head.number = self.head.number.max(*number);
                self.head.branch_timers.pass(*branch_timers);
            }
            RecoveryInput::Turns(turns) => {
                let mut due = Vec::new();
                turns.iter().for_each(|turn| self.turns.give(turn, &mut due));
                self.let_go(due);
                turns.iter().for_each(|turn| self.cancel_again(turn));
            }
            RecoveryInput::End { .. } => self.end_redo(),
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

    /// Lets every step run in its lane's order again.
    pub fn end_redo(&mut self) {
        (self.restores.is_redoing, self.restores.on_trial) = Default::default();
        let waiting = self.turns.end();
        self.let_go(waiting);
    }

    /// Frees the keys of the requests that have failed their trials in this batch.
    pub fn forget_withdrawn(&mut self, notices: &mut Vec<Notice>, rolled_back: &[KeyDigest]) {
        if self.restores.on_trial.is_empty() {
            return;
        }
        notices.retain(|notice| {
            let Notice::Finished(Finished { request, outcome, batch, .. }) = notice else {
                return true;
            };
            let is_withdrawn = *batch == self.head.batch
                && self.restores.on_trial.remove(&request.key)
                && (matches!(outcome, Outcome::Failed(_)) || rolled_back.contains(&request.key));
            if is_withdrawn {
                self.keys.forget(request.key);
            }
            !is_withdrawn
        });
    }
}

/// The refusal of an input that had no notice yet at the cut.
pub(crate) fn recovered_meanwhile() -> Problem {
    let detail = "the cluster was recovered while this request waited; send it again";
    Problem::new(Code::Unavailable, detail)
}

impl Crank<'_> {
    /// The first crank of such a request, which cannot refuse it.
    #[cold]
    pub fn start_redone(
        &mut self,
        message: &Message,
        start: &Start<'_>,
        key: KeyDigest,
    ) -> Result<(), Fault> {
        self.start(message, start, Some(Handle { vat: self.vat, waiter: Waiter::Client(key) }))?;
        if self.held_back.is_some() {
            return Ok(());
        }
        let admitted = self.state.restores.first_batches.remove(&key);
        let request = admitted.map(|batch| self.state.request_id(key, batch));
        self.observe(|trace| trace.admitted = request);
        if self.work.scope.is_interrupted() { self.note_admitted(message) } else { Ok(()) }
    }
}
