//! Finds requests in a kernel's batches.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crank_kernel::{
    Attempt, Batch, BatchIndex, Input, Notice, RecoveryInput, Redo, Request, RequestId,
};
use rustc_hash::FxHashSet;

use crate::first_run::FirstRun;
use crate::{Error, Survivors};

/// How many batches before its admission a request is looked for.
const QUEUED_BATCHES_MAX: u64 = 1000;

/// How many decoded batches are kept for the requests that wait in a queue.
const KEPT_BATCHES_MAX: usize = 64;

pub struct Finder<'a> {
    survivors: &'a dyn Survivors,
    run: &'a FirstRun,
    /// Many are in the same few.
    batches: BTreeMap<BatchIndex, Batch>,
}

impl<'a> Finder<'a> {
    pub fn new(survivors: &'a dyn Survivors, run: &'a FirstRun) -> Self {
        Self { survivors, run, batches: BTreeMap::new() }
    }

    /// A request, unless the batch that brought it in cannot be found.
    pub fn request(&mut self, id: RequestId) -> Option<Request> {
        let earliest = id.batch.0.saturating_sub(QUEUED_BATCHES_MAX).max(1);
        for index in (earliest..=id.batch.0).rev().map(BatchIndex) {
            let requests = requests_in(self.batch(index).ok()?);
            if let Some(request) = requests.into_iter().find(|it| it.digest() == id.key) {
                return Some(request);
            }
        }
        None
    }

    /// Those of some requests that no batch has brought in. Each batch is read once, from the latest back.
    pub fn absent(&self, mut ids: Vec<RequestId>) -> Vec<RequestId> {
        let mut sought = FxHashSet::from_iter(ids.iter().map(|it| it.key));
        // An earlier recovery may have added one, or its client may have sent it again.
        for notice in self.run.after(self.run.floor).iter().flat_map(|it| &it.notices) {
            if let Notice::Saved(_, id) = notice {
                sought.remove(&id.key);
            }
        }
        ids.sort_unstable_by_key(|it| Reverse(it.batch));
        let mut read = u64::MAX;
        for id in &ids {
            let earliest = id.batch.0.saturating_sub(QUEUED_BATCHES_MAX).max(1);
            while sought.contains(&id.key) && read > earliest {
                read = id.batch.0.min(read - 1);
                let Ok(batch) = self.run.batch(self.survivors, BatchIndex(read)) else {
                    // Without its own batch nothing shows that it is lost, as in a gap or before an upgrade.
                    if read == id.batch.0 {
                        sought.remove(&id.key);
                    }
                    read += 1;
                    break;
                };
                for request in requests_in(&batch) {
                    sought.remove(&request.digest());
                }
            }
        }
        ids.retain(|it| sought.contains(&it.key));
        ids
    }

    /// What admits a request again, if it is the one that this attempt has brought in. It has the outcome that an earlier redo gave it unrun.
    pub fn redo(&mut self, attempt: Attempt, id: RequestId) -> Result<Option<Redo>, Error> {
        let batch = self.batch(attempt.batch)?;
        let is_on_trial = false;
        Ok(match batch.inputs.get(attempt.position as usize) {
            Some(Input::Request(request)) => {
                let (request, first) = (request.clone(), (attempt, batch.seed));
                Some(Redo { request, admitted: id.batch, first, outcome: None, is_on_trial })
            }
            Some(Input::Redo(earlier)) => Some(Redo { is_on_trial, ..Redo::clone(earlier) }),
            _ => None,
        })
    }

    pub fn batch(&mut self, index: BatchIndex) -> Result<&Batch, Error> {
        if self.batches.len() >= KEPT_BATCHES_MAX && !self.batches.contains_key(&index) {
            self.batches.pop_first();
        }
        Ok(match self.batches.entry(index) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(self.run.batch(self.survivors, index)?),
        })
    }
}

/// With those of the batch that an earlier recovery has given up.
fn requests_in(batch: &Batch) -> Vec<Request> {
    let mut requests = Vec::new();
    for input in &batch.inputs {
        if let Input::Recovery(input) = input
            && let RecoveryInput::Echo { batch, .. } = &**input
        {
            requests.extend(Batch::decode(batch).iter().flat_map(requests_in));
        }
        requests.extend(input.request().cloned());
    }
    requests
}
