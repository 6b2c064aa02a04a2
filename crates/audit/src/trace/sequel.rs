//! What became, after an upgrade, of the messages that a trace of the earlier history left pending.

use crank_kernel::{DeliveryId, Glimpse, KernelId, Observer, RequestId, Source};

use super::{Subject, Trace};
use crate::{AuditError, Auditor};

/// Finds one delivery for each time that a cause is listed.
struct Effects {
    causes: Vec<DeliveryId>,
    found: Vec<(DeliveryId, DeliveryId)>,
}

impl Auditor<'_> {
    /// The traces of the first deliveries on a kernel that these earlier ones have caused, each with its cause.
    /// A cause is listed once for each message or alarm that it has pending there.
    pub fn traces_after_upgrade(
        &self,
        request: Option<RequestId>,
        (kernel, causes): (KernelId, Vec<DeliveryId>),
        limit: usize,
    ) -> Result<Vec<(DeliveryId, Trace)>, AuditError> {
        let mut cursor = self.cursor(kernel, self.history.outline(kernel)?.seam)?;
        let mut effects = Effects { causes, found: Vec::new() };
        while !effects.causes.is_empty() && cursor.step(Some(&mut effects))?.is_some() {}
        drop(cursor);
        let trace =
            |(cause, id)| Ok((cause, self.trace_from(Subject::Delivery(id), request, limit)?));
        effects.found.into_iter().map(trace).collect()
    }
}

impl Observer for Effects {
    fn wants(&mut self, crank: &Glimpse<'_>) -> bool {
        let is_cause = |&cause: &DeliveryId| crank.source() == Some(Source::Delivery(cause));
        if let Some(place) = self.causes.iter().position(is_cause) {
            self.found.push((self.causes.swap_remove(place), crank.id));
        }
        false
    }
}
