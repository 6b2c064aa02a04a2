//! Reads a kernel's history for some of its inputs, and runs nothing.

use std::ops::RangeInclusive;

use crank_kernel::{Attempt, Batch, BatchIndex, Input, KernelId, Time};

use crate::{Auditor, Finding};

/// No history goes on after this.
pub(super) const LAST: BatchIndex = BatchIndex(u64::MAX);

impl Auditor<'_> {
    /// Gives the place of each, and its batch's time.
    pub(super) fn find_inputs(
        &self,
        kernel: KernelId,
        batches: RangeInclusive<BatchIndex>,
        is_wanted: impl Fn(&Input) -> bool,
    ) -> Result<Vec<(Attempt, Time)>, Finding> {
        let found = self.pick_inputs(kernel, batches, |it| is_wanted(it).then_some(()))?;
        Ok(found.into_iter().map(|(attempt, time, ())| (attempt, time)).collect())
    }

    /// The same, with what is picked from each.
    pub(super) fn pick_inputs<T>(
        &self,
        kernel: KernelId,
        batches: RangeInclusive<BatchIndex>,
        pick: impl Fn(&Input) -> Option<T>,
    ) -> Result<Vec<(Attempt, Time, T)>, Finding> {
        let (outline, mut found) = (self.history.outline(kernel)?, Vec::new());
        let (first, last) = (outline.seam.next().max(*batches.start()), *batches.end());
        for &span in outline.spans.iter().filter(|span| span.last >= first && span.first <= last) {
            let damaged = |it: String| Finding::in_file(kernel, span.first, &span.name(), it);
            let segment = self.history.segment(kernel, span)?;
            let all = segment.batches().map_err(|it| damaged(it.to_string()))?;
            for recorded in all.iter().filter(|it| (first..=last).contains(&it.index)) {
                let batch = Batch::decode(&recorded.batch).map_err(|it| damaged(it.to_string()))?;
                for (position, input) in (0..).zip(&batch.inputs) {
                    if let Some(picked) = pick(input) {
                        found.push((
                            Attempt { batch: recorded.index, position },
                            batch.time,
                            picked,
                        ));
                    }
                }
            }
        }
        Ok(found)
    }
}
