//! From a delivery back to the request that led to it.
//!
//! Kernels run only forwards, so each step back would cost a replay from a checkpoint. But causes are
//! seldom old, and on the way to one delivery the sources of the last few thousand cost little to keep.

use std::collections::{BTreeMap, VecDeque};

use crank_kernel::{BatchIndex, DeliveryId, Glimpse, KernelId, Observer, Source};

use crate::{AuditError, Auditor, Outline};

/// How many deliveries before the wanted one have their sources kept.
const SOURCES_KEPT: usize = 10_000;
/// A timer that sets itself again has a lineage as long as the history. This many replays end it.
const REPLAYS_MAX: usize = 32;

#[derive(Default)]
struct Recent(VecDeque<(DeliveryId, Option<Source>)>);

impl Auditor<'_> {
    /// The earliest delivery that led to the given one.
    pub(super) fn first_cause(&self, mut id: DeliveryId) -> Result<DeliveryId, AuditError> {
        let mut sources = BTreeMap::new();
        for _ in 0..REPLAYS_MAX {
            let from = self.outline_holding(id.kernel, id.batch)?.checkpoint_before(id.batch);
            let mut recent = Recent::default();
            self.cursor(id.kernel, from)?.run_to(id.batch, Some(&mut recent))?;
            sources.extend(recent.0);
            if !sources.contains_key(&id) {
                return Err(AuditError::Absent(format!("there is no delivery {id}")));
            }
            while let Some(source) = sources.remove(&id) {
                let Some(Source::Delivery(cause)) = source else { return Ok(id) };
                id = cause;
            }
        }
        Ok(id)
    }

    /// The outline of a kernel, unless there is no such kernel or it has no such batch.
    pub(crate) fn outline_holding(
        &self,
        kernel: KernelId,
        batch: BatchIndex,
    ) -> Result<Outline, AuditError> {
        let kernels = self.history.settings().kernels;
        if kernel.0 >= kernels {
            return Err(AuditError::Absent(format!("there are only {kernels} kernels")));
        }
        let outline = self.history.outline(kernel)?;
        let end = outline.end();
        let words =
            || format!("the history of kernel {kernel} ends at batch {end}, before {batch}");
        if batch > end { Err(AuditError::Absent(words())) } else { Ok(outline) }
    }
}

impl Observer for Recent {
    fn wants(&mut self, crank: &Glimpse<'_>) -> bool {
        if self.0.len() >= SOURCES_KEPT {
            self.0.pop_front_if(|(oldest, _)| oldest.batch < crank.id.batch);
        }
        self.0.push_back((crank.id, crank.source()));
        false
    }
}
