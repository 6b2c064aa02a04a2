//! From a cancel to the request that it has cancelled. No delivery of that request is among its causes.

use crank_kernel::{
    Attempt, BatchIndex, Command, DeliveryId, Input, KernelId, Request, RequestId, Source,
};

use super::inputs::LAST;
use super::{Branch, Subject, Trace};
use crate::{AuditError, Auditor, Finding, MessageView};

impl Auditor<'_> {
    /// Gives the whole trace of its request in place of one that begins at a cancel.
    pub(super) fn widen_cancel(&self, trace: Trace, limit: usize) -> Result<Trace, AuditError> {
        let is_cancel = |it: &&Branch| matches!(it.delivery.message, MessageView::Cancel { .. });
        let Some(Branch { delivery, source: Source::Request(attempt), .. }) =
            trace.deliveries.first().filter(is_cancel)
        else {
            return Ok(trace);
        };
        let id = delivery.id;
        let request = match self.cancelled_by(id.kernel, *attempt)? {
            None => self.cancelled_in_redo(id)?,
            named => named,
        };
        let Some(request) = request else { return Ok(trace) };
        match self.trace_from(Subject::Request(request), None, limit) {
            Ok(whole) if whole.truncated || whole.has(id) => Ok(whole),
            // It has named no request of this history.
            Ok(_) | Err(AuditError::Absent(_)) => Ok(trace),
            Err(AuditError::Earlier(..)) => {
                self.trace_from(Subject::Delivery(id), Some(request), limit)
            }
            Err(error) => Err(error),
        }
    }

    /// A cancel that a recovery has redone stands for no command. Its step has only the tag of a request, which may be any kernel's.
    fn cancelled_in_redo(&self, id: DeliveryId) -> Result<Option<RequestId>, AuditError> {
        let redone = self.redone_cancels_on(id.kernel, BatchIndex(0))?;
        let Some(&(.., tag)) = redone.iter().find(|it| it.0 == id) else { return Ok(None) };
        let pick = |input: &Input| input.request().filter(|it| it.tag() == tag).map(Request::parts);
        for kernel in self.kernels(None) {
            if let Some((.., it)) = self.pick_inputs(kernel, BatchIndex(0)..=LAST, pick)?.pop() {
                return match self.request_with_key(&it.actor, &it.key, Some(&it.principal)) {
                    Err(AuditError::Absent(_)) => Ok(None),
                    found => found.map(Some),
                };
            }
        }
        Ok(None)
    }

    fn cancelled_by(
        &self,
        kernel: KernelId,
        attempt: Attempt,
    ) -> Result<Option<RequestId>, Finding> {
        let pick = |input: &Input| match input.command()? {
            Command::Cancel { request, .. } => Some(*request),
            _ => None,
        };
        let cancels = self.pick_inputs(kernel, attempt.batch..=attempt.batch, pick)?;
        Ok(cancels.into_iter().find(|it| it.0 == attempt).map(|it| it.2))
    }
}
