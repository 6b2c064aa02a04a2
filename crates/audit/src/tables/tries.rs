//! A redo may try a request several times, and only the last try stands for it.

use std::collections::BTreeMap;

use crank_kernel::{BatchIndex, Delivery, KernelId, RequestId};

use crate::{Auditor, Finding};

/// The batches in which the redo under way brings its requests in for the last time.
#[derive(Default)]
pub(super) struct LastTries(Option<BTreeMap<RequestId, BatchIndex>>);

impl LastTries {
    /// Reads ahead, if the batch that has just run is the first that it has seen of a redo.
    pub fn follow(
        &mut self,
        auditor: &Auditor<'_>,
        place: (KernelId, BatchIndex),
        is_redoing: bool,
    ) -> Result<(), Finding> {
        if is_redoing != self.0.is_some() {
            self.0 = is_redoing.then(|| auditor.last_tries(place)).transpose()?;
        }
        Ok(())
    }

    /// Whether a request is brought in again after this batch.
    fn is_tried_again(&self, request: RequestId, batch: BatchIndex) -> bool {
        self.0.as_ref().and_then(|it| it.get(&request)).is_some_and(|last| *last > batch)
    }

    /// Has a delivery neither admit nor answer a request that is tried again.
    pub fn disown(&self, delivery: &mut Delivery) {
        for request in [&mut delivery.admitted, &mut delivery.finished] {
            request.take_if(|it| self.is_tried_again(*it, delivery.id.batch));
        }
    }
}
