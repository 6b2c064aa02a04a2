//! Requests as their clients sent them. A kernel keeps only the digests of keys, so these come from the batches' inputs.

use std::collections::BTreeMap;

use crank_kernel::{Attempt, Batch, BatchIndex, KernelId, KeyDigest, Notice, Request, RequestId};
use crank_storage::segment::Span;

use crate::given_up::first_form;
use crate::{Auditor, Finding};

/// The requests of one kernel that have come in and have not been answered, as a replay goes along.
pub(super) struct OpenRequests<'a> {
    auditor: Auditor<'a>,
    kernel: KernelId,
    /// Those that have been neither saved nor refused.
    waiting: BTreeMap<Attempt, Request>,
    saved: BTreeMap<RequestId, Request>,
    /// Those of the segment that was last read for one that came in before the replay began.
    earlier: Option<(Span, BTreeMap<KeyDigest, Request>)>,
}

impl<'a> OpenRequests<'a> {
    pub fn new(auditor: Auditor<'a>, kernel: KernelId) -> Self {
        Self { auditor, kernel, waiting: BTreeMap::new(), saved: BTreeMap::new(), earlier: None }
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

    /// Whether it has been saved, and not yet forgotten.
    pub fn is_saved(&self, id: RequestId) -> bool {
        self.saved.contains_key(&id)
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
        let outline = self.auditor.history.outline(self.kernel)?;
        let spans = outline.spans.iter().rev().skip_while(|it| it.first > id.batch);
        for &span in spans.take_while(|it| it.last > outline.seam) {
            if let Some(request) = self.requests_in(span)?.get(&id.key).cloned() {
                self.saved.insert(id, request.clone());
                return Ok(Some(request));
            }
        }
        // Its batch was lost, and a client's record has brought it back.
        Ok(self.auditor.redo_of(id)?.map(|(_, redo)| redo.request))
    }

    fn requests_in(&mut self, span: Span) -> Result<&BTreeMap<KeyDigest, Request>, Finding> {
        if self.earlier.as_ref().is_none_or(|it| it.0 != span) {
            let unreadable =
                |why: String| Finding::in_file(self.kernel, span.first, &span.name(), why);
            let batches = self.auditor.history.segment(self.kernel, span)?.batches();
            let mut requests = BTreeMap::new();
            for recorded in batches.map_err(|it| unreadable(it.to_string()))? {
                let batch = Batch::decode(&recorded.batch).and_then(first_form);
                let batch = batch.map_err(|it| unreadable(it.to_string()))?;
                let own = batch.inputs.iter().filter_map(|it| it.request());
                requests.extend(own.map(|it| (it.digest(), it.clone())));
            }
            self.earlier = Some((span, requests));
        }
        Ok(&self.earlier.as_ref().expect("it was just read").1)
    }
}
