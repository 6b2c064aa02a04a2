//! From a cancel to the request that it has cancelled. No delivery of that request is among its causes.

use crank_kernel::{Attempt, Command, Input, KernelId, RequestId, Source};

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
        // A cancel that a recovery has redone stands for no command.
        let finished = trace.deliveries.iter().filter_map(|it| it.finished);
        for request in self.cancelled_by(id.kernel, *attempt)?.into_iter().chain(finished) {
            match self.trace_from(Subject::Request(request), None, limit) {
                Ok(whole) if whole.truncated || whole.has(id) => return Ok(whole),
                // It has named no request of this history.
                Ok(_) | Err(AuditError::Absent(_)) => {}
                Err(AuditError::Earlier(..)) => {
                    return self.trace_from(Subject::Delivery(id), Some(request), limit);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(trace)
    }

    fn cancelled_by(&self, kernel: KernelId, attempt: Attempt) -> Result<Option<RequestId>, Finding> {
        let pick = |input: &Input| match input.command()? {
            Command::Cancel { request, .. } => Some(*request),
            _ => None,
        };
        let cancels = self.pick_inputs(kernel, attempt.batch..=attempt.batch, pick)?;
        Ok(cancels.into_iter().find(|it| it.0 == attempt).map(|it| it.2))
    }
}
