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
    /// The given delivery, the one that it names as its cause, and so on. They end at one whose cause was lost.
    pub(super) fn causes(&self, mut id: DeliveryId) -> Result<Vec<DeliveryId>, AuditError> {
        let (mut sources, mut causes) = (BTreeMap::new(), Vec::new());
        for _ in 0..REPLAYS_MAX {
            let outline = match self.outline_holding(id.kernel, id.batch) {
                Err(AuditError::Absent(_) | AuditError::Earlier(..)) if !causes.is_empty() => break,
                outline => outline?,
            };
            let mut recent = Recent::default();
            let mut cursor = self.cursor(id.kernel, outline.checkpoint_before(id.batch))?;
            cursor.run_to(id.batch, Some(&mut recent))?;
            sources.extend(recent.0);
            if !sources.contains_key(&id) {
                break;
            }
            while let Some(source) = sources.remove(&id) {
                causes.push(id);
                let Some(Source::Delivery(cause)) = source else { return Ok(causes) };
                id = cause;
            }
        }
        match causes.is_empty() {
            true => Err(self.absent(format!("there is no delivery {id}"))),
            false => Ok(causes),
        }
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
        if (BatchIndex(1)..=outline.seam).contains(&batch) {
            return Err(AuditError::Earlier(kernel, batch));
        }
        let end = outline.end();
        let words =
            || format!("the history of kernel {kernel} ends at batch {end}, before {batch}");
        if batch > end { Err(self.absent(words())) } else { Ok(outline) }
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
