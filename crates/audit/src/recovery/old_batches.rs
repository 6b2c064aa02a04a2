//! Reads single batches of a kernel's history. Those that are asked for in a row mostly lie in the same segment.

use std::collections::VecDeque;

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, KernelId};
use crank_node::archive::Recorded;
use crank_storage::segment::Span;

use crate::{Finding, History};

/// A search that goes back from a segment's start needs the one before it too.
const SEGMENTS_MAX: usize = 2;

/// The segments that were unpacked last.
#[derive(Default)]
pub struct OldBatches(VecDeque<(Span, Vec<Recorded>)>);

impl OldBatches {
    /// Nothing if the history has no such batch that this build can read.
    pub fn get(
        &mut self,
        history: &dyn History,
        kernel: KernelId,
        index: BatchIndex,
    ) -> Result<Option<Batch>, Finding> {
        if !self.0.iter().any(|(span, _)| span.contains(index)) {
            let Some(span) = history.outline(kernel)?.span(index) else { return Ok(None) };
            let damaged = |damage| Finding::in_file(kernel, span.first, &span.name(), damage);
            self.0.truncate(SEGMENTS_MAX - 1);
            self.0.push_front((span, history.segment(kernel, span)?.batches().map_err(damaged)?));
        }
        let (span, batches) =
            self.0.iter().find(|it| it.0.contains(index)).expect("it was just read");
        // A batch shares the bytes that it is read from, and must not keep its whole segment.
        let decode = |it: &Recorded| Batch::decode(&Bytes::copy_from_slice(&it.batch));
        let batch = batches.get((index.0 - span.first.0) as usize).map(decode).transpose();
        batch.map_err(|fault| Finding::in_file(kernel, index, &span.name(), fault))
    }
}
