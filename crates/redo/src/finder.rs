//! Finds requests in a kernel's batches.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crank_kernel::{Attempt, Batch, BatchIndex, Input, RecoveryInput, Redo, Request, RequestId};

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
            if let Some(request) = find(self.batch(index).ok()?, id) {
                return Some(request);
            }
        }
        None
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

/// It also looks in the batch that an earlier recovery has given up.
fn find(batch: &Batch, id: RequestId) -> Option<Request> {
    batch.inputs.iter().find_map(|input| match input {
        Input::Recovery(input) => match &**input {
            RecoveryInput::Echo { batch, .. } => find(&Batch::decode(batch).ok()?, id),
            _ => None,
        },
        _ => input.request().filter(|it| it.digest() == id.key).cloned(),
    })
}
