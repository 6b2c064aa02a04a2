//! Requests as their clients sent them. A kernel keeps only the digests of keys, so these come from the batches' inputs.

use std::collections::BTreeMap;

use crank_kernel::{Attempt, Batch, BatchIndex, KernelId, KeyDigest, Notice, Request, RequestId};
use crank_storage::segment::Span;

use crate::{Finding, History};

/// The requests of one kernel that have come in and have not been answered, as a replay goes along.
pub(super) struct OpenRequests<'a> {
    history: &'a dyn History,
    kernel: KernelId,
    /// Those that have been neither saved nor refused.
    waiting: BTreeMap<Attempt, Request>,
    saved: BTreeMap<RequestId, Request>,
    /// Those of the segment that was last read for one that came in before the replay began.
    earlier: Option<(Span, BTreeMap<KeyDigest, Request>)>,
}

impl<'a> OpenRequests<'a> {
    pub fn new(history: &'a dyn History, kernel: KernelId) -> Self {
        Self { history, kernel, waiting: BTreeMap::new(), saved: BTreeMap::new(), earlier: None }
    }

    /// Takes in the inputs of the batch that is about to run.
    pub fn add(&mut self, index: BatchIndex, batch: &Batch) {
        for (position, input) in (0..).zip(&batch.inputs) {
            if let Some(request) = input.request() {
                self.waiting.insert(Attempt { batch: index, position }, request.clone());
            }
        }
    }

    /// Takes in which attempts that batch has saved or refused.
    pub fn note_saved(&mut self, notices: &[Notice]) {
        for notice in notices {
            match notice {
                Notice::Saved(attempt, id) => {
                    self.saved.extend(self.waiting.remove(attempt).map(|it| (*id, it)));
                }
                Notice::Refused(attempt, _) => _ = self.waiting.remove(attempt),
                _ => {}
            }
        }
    }

    /// Forgets those that it has answered.
    pub fn forget_answered(&mut self, notices: &[Notice]) {
        for notice in notices {
            if let Notice::Finished(finished) = notice {
                self.saved.remove(&finished.request);
            }
        }
    }

    /// Nothing if it came in before this history begins.
    pub fn get(&mut self, id: RequestId) -> Result<Option<Request>, Finding> {
        if let Some(request) = self.saved.get(&id) {
            return Ok(Some(request.clone()));
        }
        // It came in with the batch that admitted it, or a little before.
        let outline = self.history.outline(self.kernel)?;
        let spans = outline.spans.iter().rev().skip_while(|it| it.first > id.batch);
        for &span in spans.take_while(|it| it.last > outline.seam) {
            if let Some(request) = self.requests_in(span)?.get(&id.key).cloned() {
                self.saved.insert(id, request.clone());
                return Ok(Some(request));
            }
        }
        Ok(None)
    }

    fn requests_in(&mut self, span: Span) -> Result<&BTreeMap<KeyDigest, Request>, Finding> {
        if self.earlier.as_ref().is_none_or(|it| it.0 != span) {
            let unreadable =
                |why: String| Finding::in_file(self.kernel, span.first, &span.name(), why);
            let batches = self.history.segment(self.kernel, span)?.batches();
            let mut requests = BTreeMap::new();
            for recorded in batches.map_err(|it| unreadable(it.to_string()))? {
                let batch =
                    Batch::decode(&recorded.batch).map_err(|it| unreadable(it.to_string()))?;
                let own = batch.inputs.iter().filter_map(|it| it.request());
                requests.extend(own.map(|it| (it.digest(), it.clone())));
            }
            self.earlier = Some((span, requests));
        }
        Ok(&self.earlier.as_ref().expect("it was just read").1)
    }
}
