//! Guesses which other kernels a request will reach, so that they can be replayed at the same time as its own.
//!
//! It runs the request alone on the checkpoint before it. That state is out of date, but where an actor sends its messages
//! seldom changes. A wrong guess costs only time.

use std::collections::BTreeSet;

use crank_kernel::{Batch, Delivery, Input, KernelId, RequestId, Source};

use crate::{Auditor, Outline};

impl Auditor<'_> {
    /// `batch` is the one that admitted the request.
    pub(super) fn forecast(
        &self,
        request: RequestId,
        mut batch: Batch,
        outline: &Outline,
    ) -> Option<BTreeSet<KernelId>> {
        batch.inputs.retain(|it| matches!(it, Input::Request(it) if it.digest() == request.key));
        let checkpoint = outline.checkpoint_before(request.batch);
        let mut kernel = self.cursor(request.kernel, checkpoint).ok()?.kernel;
        let (mut causes, mut reached) = (BTreeSet::new(), BTreeSet::new());
        let mut note = |delivery: Delivery| {
            let is_first = delivery.admitted.is_some_and(|it| it.key == request.key);
            if is_first || causes.contains(&delivery.source) {
                causes.insert(Source::Delivery(delivery.id));
                reached
                    .extend(delivery.sends.iter().map(|sent| sent.kernel).chain(delivery.located));
            }
        };
        kernel.run_observed(&batch, &mut note).ok()?;
        reached.remove(&request.kernel);
        Some(reached)
    }
}
