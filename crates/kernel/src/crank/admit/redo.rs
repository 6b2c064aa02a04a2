//! Requests that a recovery brings in again. Each keeps its id, and either runs or is only given its answer.

use crate::admission::keys::{Claim, KeyHome};
use crate::api::origin::Account;
use crate::crank::work::Work;
use crate::state::State;
use crate::{Attempt, Fault, Notice, Redo};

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
            let finished = crate::Finished {
                request,
                batch: attempt.batch,
                hash: Default::default(),
                outcome,
            };
            work.notices.extend([Notice::Saved(attempt, request), Notice::Finished(finished)]);
            return Ok(());
        }
        match self.queue_request((attempt, Some(redo.first)), claim, &redo.request, work) {
            Ok(()) => _ = self.restores.first_batches.insert(claim.digest, admitted),
            Err(problem) => work.notices.push(Notice::Refused(attempt, problem)),
        }
        Ok(())
    }

    /// Gives the redone requests that this batch has admitted the ids that their clients know.
    pub fn restore_first_ids(&mut self, notices: &mut [Notice]) {
        if self.restores.first_batches.is_empty() {
            return;
        }
        for notice in notices {
            if let Notice::Saved(_, request) | Notice::Finished(crate::Finished { request, .. }) =
                notice
                && let Some(&first) = self.restores.first_batches.get(&request.key)
            {
                request.batch = first;
            }
        }
        let keys = &mut self.keys;
        self.restores.first_batches.retain(|&digest, first| !keys.backdate(digest, *first));
    }
}
