//! What became, after an upgrade, of what a trace of the earlier history left open: messages, incidents and waiting tasks.

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::VatId;
use crank_kernel::{
    Answer, BatchIndex, Delivery, DeliveryId, Glimpse, KernelId, Observer, Query, RequestId, Source,
};

use super::lead::{Awaited, Lead, Way};
use super::scout::{Scout, Wait};
use super::{Subject, Trace};
use crate::{AuditError, Auditor, OutcomeView};

/// What was ordered, after an upgrade, for a request from before it.
pub struct LaterCommands {
    /// Those of the cancels and repairs, each with the earlier delivery that it is put under.
    pub traces: Vec<(DeliveryId, Trace)>,
    /// The outcome that an operator has given it.
    pub decision: Option<OutcomeView>,
}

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

    /// `earlier` are all of a request's deliveries from before the upgrade, beginning with its first.
    pub fn commands_after_upgrade(
        &self,
        request: Option<RequestId>,
        earlier: &[DeliveryId],
        limit: usize,
    ) -> Result<LaterCommands, AuditError> {
        let mut open = Vec::from_iter(earlier.first().copied().zip(request.map(Awaited::Cancels)));
        for kernel in BTreeSet::from_iter(earlier.iter().map(|it| it.kernel)) {
            let incidents = self.incidents_at_upgrade(kernel)?.into_iter();
            let own = incidents.filter(|(cause, _)| earlier.contains(cause));
            open.extend(own.map(|(cause, number)| (cause, Awaited::Remedies(number))));
        }
        // A command is found by what it says, in whichever vat.
        let lead = |(cause, awaited): (DeliveryId, _)| {
            Lead::new(cause, cause.kernel, VatId(0), awaited, Way::Local(cause.batch))
        };
        let (mut leads, mut found) = (Vec::from_iter(open.into_iter().map(lead)), Vec::new());
        if let Some(admission) = request.zip(earlier.first().copied()) {
            let all = (0..self.history.settings().kernels).map(|it| (KernelId(it), BatchIndex(0)));
            leads.extend(self.redone_cancels(admission, None, all.collect())?);
        }
        let mut scouts = BTreeMap::new();
        while let Some(lead) = leads.pop() {
            let scout = scouts.entry(lead.kernel).or_insert_with(|| Scout::new(*self, lead.kernel));
            match scout.follow(&lead)? {
                Wait::Led(more) => leads.extend(more.into_iter().rev()),
                Wait::Delivered(it) => found.push((it.delivery.time, it.delivery.id, lead.cause)),
                Wait::Cancelled | Wait::Pending => {}
            }
            scout.drop_kernel();
        }
        found.sort_unstable();
        let trace =
            |(_, id, cause)| Ok((cause, self.trace_from(Subject::Delivery(id), request, limit)?));
        let traces = found.into_iter().map(trace).collect::<Result<_, AuditError>>()?;
        let decision = request.and_then(|it| scouts.get(&it.kernel)?.decision_on(it));
        Ok(LaterCommands { traces, decision: decision.map(Into::into) })
    }

    /// Each with the delivery that opened it.
    fn incidents_at_upgrade(&self, kernel: KernelId) -> Result<Vec<(DeliveryId, u64)>, AuditError> {
        let cursor = self.cursor(kernel, self.history.outline(kernel)?.seam)?;
        let lists: [fn(u64) -> Query; 2] =
            [|after| Query::DeadLetters { after }, |after| Query::Stalled { after }];
        let mut all = Vec::new();
        for list in lists {
            let mut after = 0;
            while let Answer::DeadLetters(page) | Answer::Stalled(page) =
                cursor.kernel.query(&list(after)).map_err(|fault| cursor.fault(fault))?
                && let Some(last) = page.last()
            {
                after = last.number;
                all.extend(page.iter().map(|it| (it.delivery, it.number)));
            }
        }
        Ok(all)
    }
}

impl Observer for Effects {
    fn wants(&mut self, crank: &Glimpse<'_>) -> bool {
        matches!(crank.source(), Some(Source::Delivery(cause)) if self.causes.contains(&cause))
    }

    fn delivery(&mut self, delivery: Delivery) {
        // A message that was held back is still to be delivered.
        let is_cause = |&cause: &DeliveryId| delivery.source == Source::Delivery(cause);
        if let Some(place) =
            self.causes.iter().position(is_cause).filter(|_| !delivery.is_held_back)
        {
            self.found.push((self.causes.swap_remove(place), delivery.id));
        }
    }
}
