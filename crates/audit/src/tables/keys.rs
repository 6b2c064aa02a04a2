//! The keys that clients gave to their requests. A kernel keeps only digests, so these come from the batches' inputs.

use std::collections::BTreeMap;

use crank_kernel::{Attempt, Batch, BatchIndex, Delivery, KernelId, Key, Notice, Source};
use crank_node::archive::Recorded;

use crate::{Finding, History};

/// The keys of the requests that wait for their first crank.
pub(super) struct WaitingKeys<'a> {
    history: &'a dyn History,
    kernel: KernelId,
    keys: BTreeMap<Attempt, Key>,
    /// The segment that was last read for a request that has waited since before the replay began.
    earlier: Vec<Recorded>,
}

impl<'a> WaitingKeys<'a> {
    pub fn new(history: &'a dyn History, kernel: KernelId) -> Self {
        Self { history, kernel, keys: BTreeMap::new(), earlier: Vec::new() }
    }

    pub fn add(&mut self, index: BatchIndex, batch: &Batch) {
        for (position, input) in (0..).zip(&batch.inputs) {
            if let Some(request) = input.request() {
                self.keys.insert(Attempt { batch: index, position }, request.key());
            }
        }
    }

    /// The key of the request that a delivery has admitted, if it has admitted one.
    pub fn of(&mut self, delivery: &Delivery) -> Result<Option<String>, Finding> {
        let (Source::Request(attempt), Some(_)) = (delivery.source, delivery.admitted) else {
            return Ok(None);
        };
        if !self.keys.contains_key(&attempt) {
            self.read_earlier(attempt.batch)?;
        }
        Ok(self.keys.get(&attempt).map(Key::to_string))
    }

    pub fn forget_answered(&mut self, notices: &[Notice]) {
        for notice in notices {
            if let Notice::Saved(attempt, _) | Notice::Refused(attempt, _) = notice {
                self.keys.remove(attempt);
            }
        }
    }

    fn read_earlier(&mut self, index: BatchIndex) -> Result<(), Finding> {
        let kernel = self.kernel;
        let unreadable = |why: String| Finding::in_file(kernel, index, "", why);
        let find = |all: &[Recorded]| all.binary_search_by_key(&index, |it| it.index).ok();
        if find(&self.earlier).is_none()
            && let Some(span) = self.history.outline(kernel)?.span(index)
        {
            let batches = self.history.segment(kernel, span)?.batches();
            self.earlier = batches.map_err(|it| unreadable(it.to_string()))?;
        }
        if let Some(place) = find(&self.earlier) {
            let batch = Batch::decode(&self.earlier[place].batch);
            self.add(index, &batch.map_err(|it| unreadable(it.to_string()))?);
        }
        Ok(())
    }
}
