//! Every delivery that one request caused, across kernels.
//!
//! A message names the delivery that sent it, but nothing records where it was delivered. So a trace
//! works outwards. Each delivery that it finds gives *leads*, one for each message, alarm and incident,
//! and a [`Scout`] on the receiving kernel follows each to its delivery, replaying from the last
//! checkpoint that can come before it.

mod cancelled;
mod forecast;
mod inputs;
mod key;
mod lead;
mod lineage;
mod redone_cancels;
mod scout;
mod sequel;

use std::collections::BTreeMap;
use std::panic::resume_unwind;
use std::str::FromStr;

use crank_kernel::{BatchIndex, Content, Delivery, DeliveryId, KernelId, Redo, RequestId, Source};
use serde::Serialize;

pub use self::key::EarlierAttempt;
use self::lead::Lead;
use self::scout::{Found, Scout, Wait};
pub use self::sequel::LaterCommands;
use crate::legend::Legend;
use crate::sweep::side_by_side;
use crate::view::text;
use crate::{AuditError, Auditor, DeliveryView, Finding, MessageView, OutcomeView, Outline};

/// What to trace.
#[derive(Debug, Clone, Copy)]
pub enum Subject {
    /// A request, as its answer names it.
    Request(RequestId),
    /// The request that led to this delivery.
    Delivery(DeliveryId),
}

/// A request's causal tree.
#[derive(Debug, Clone, Serialize)]
pub struct Trace {
    /// The request. None if no delivery here has admitted one.
    pub request: Option<String>,
    /// What its client was told, if it has ended, or what an operator has decided since.
    pub outcome: Option<OutcomeView>,
    /// Each is followed by those that it caused, and they by theirs. There is none if a recovery has given the request its outcome without running it.
    pub deliveries: Vec<Branch>,
    /// The messages and alarms that were still on their way when the history ended.
    pub pending: Vec<Pending>,
    /// Whether there were more deliveries than the limit. Those furthest from the request are left out.
    pub truncated: bool,
}

/// A delivery, and its place in the tree.
#[derive(Debug, Clone, Serialize)]
pub struct Branch {
    /// How many deliveries lie between the client and it.
    pub depth: usize,
    /// The delivery.
    #[serde(flatten)]
    pub delivery: DeliveryView,
    #[serde(skip)]
    source: Source,
}

/// A message that the history does not deliver.
#[derive(Debug, Clone, Serialize)]
pub struct Pending {
    /// The delivery that sent it.
    #[serde(serialize_with = "text")]
    pub cause: DeliveryId,
    /// Where it is bound.
    pub kernel: KernelId,
    /// What it says.
    #[serde(flatten)]
    pub message: MessageView,
}

/// A trace under way.
struct Search<'a> {
    auditor: Auditor<'a>,
    scouts: BTreeMap<KernelId, Scout<'a>>,
    /// How many scouts may hold a kernel at once.
    seats: usize,
    leads: Vec<Lead>,
    found: Vec<Delivery>,
    pending: Vec<Pending>,
}

impl Trace {
    fn has(&self, id: DeliveryId) -> bool {
        self.deliveries.iter().any(|it| it.delivery.id == id)
    }
}

impl Subject {
    /// Where it ran.
    pub fn kernel(self) -> KernelId {
        match self {
            Self::Request(id) => id.kernel,
            Self::Delivery(id) => id.kernel,
        }
    }
}

impl FromStr for Subject {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse().map(Self::Request).or_else(|request| {
            text.parse().map(Self::Delivery).map_err(|delivery| format!("{request}; or {delivery}"))
        })
    }
}

impl<'a> Auditor<'a> {
    /// Finds up to `limit` of the deliveries that a request caused.
    pub fn trace(&self, subject: Subject, limit: usize) -> Result<Trace, AuditError> {
        match subject {
            Subject::Request(_) => self.trace_from(subject, None, limit),
            Subject::Delivery(id) => self.widen_cancel(self.trace_back(id, None, limit)?, limit),
        }
    }

    /// The trace from a delivery's first cause on.
    fn trace_back(
        &self,
        id: DeliveryId,
        request: Option<RequestId>,
        limit: usize,
    ) -> Result<Trace, AuditError> {
        let mut causes = self.causes(id)?;
        loop {
            let first = causes.pop().expect("a delivery is among its own causes");
            let trace = self.trace_from(Subject::Delivery(first), request, limit)?;
            // The name of a lost delivery goes to another, which has not caused what that one did. And a
            // repair may name a delivery that knew nothing of its incident, which a forced recovery opened.
            let reached = causes.iter().position(|id| trace.has(*id)).unwrap_or(causes.len());
            causes.truncate(reached);
            if trace.truncated || causes.is_empty() {
                return Ok(trace);
            }
        }
    }

    /// `request` is the one that led to the first delivery, if that did not admit it.
    fn trace_from(
        &self,
        subject: Subject,
        request: Option<RequestId>,
        limit: usize,
    ) -> Result<Trace, AuditError> {
        let Subject::Request(id) = subject else {
            return self.trace_with(subject, None, request, limit);
        };
        let trace = self
            .outline_holding(id.kernel, id.batch)
            .and_then(|_| self.trace_with(subject, self.redo_of(id)?, request, limit));
        match trace {
            Err(AuditError::Absent(_)) if let Ok(redo @ Some(_)) = self.addition_of(id) => {
                self.trace_with(subject, redo, request, limit)
            }
            trace => trace,
        }
    }

    /// The same, given where a recovery has brought the subject in again.
    fn trace_with(
        &self,
        subject: Subject,
        redo: Option<(BatchIndex, Redo)>,
        request: Option<RequestId>,
        limit: usize,
    ) -> Result<Trace, AuditError> {
        let (kernel, batch) = match subject {
            Subject::Request(id) => (id.kernel, id.batch),
            Subject::Delivery(id) => (id.kernel, id.batch),
        };
        let batch = match (subject, redo) {
            (Subject::Request(id), Some((_, Redo { outcome: Some(outcome), .. }))) => {
                let (request, outcome, (deliveries, pending)) =
                    (Some(id.to_string()), Some((&outcome).into()), Default::default());
                return Ok(Trace { request, outcome, deliveries, pending, truncated: false });
            }
            (Subject::Request(id), Some((redone, _))) => self.admission_of(id, redone)?,
            _ => batch,
        };
        let is_first = |delivery: &Delivery| match subject {
            Subject::Request(id) => delivery.admitted == Some(id),
            Subject::Delivery(id) => delivery.id == id,
        };
        let outline = self.outline_holding(kernel, batch)?;
        let seats = self.kernels_that_fit(kernel, outline.checkpoint_by(batch));
        let mut scout = Scout::new(*self, kernel);
        let (first, others) = std::thread::scope(|scope| {
            let most = seats.min(self.budget.jobs.get()) - 1;
            let others = scope.spawn(move || self.send_ahead(subject, &outline, most));
            (scout.find_in(batch, is_first), others.join().unwrap_or_else(|it| resume_unwind(it)))
        });
        let first = first?.ok_or_else(|| {
            self.absent(format!("batch {batch} of kernel {kernel} admitted no such request"))
        })?;
        if let (Subject::Request(id), Source::Delivery(_)) = (subject, first.delivery.source) {
            // Earlier runs have waited or called other kernels before it was admitted.
            drop((scout, others));
            return self.trace_back(first.delivery.id, Some(id), limit);
        }
        let mut search = Search {
            auditor: *self,
            scouts: others.into_iter().flatten().chain([(kernel, scout)]).collect(),
            seats,
            leads: first.leads,
            found: vec![first.delivery],
            pending: Vec::new(),
        };
        search.follow_all(limit)?;
        // No delivery leads to a cancel, and to look for one reads the rest of the kernel's history.
        if search.leads.is_empty()
            && let Some(cancels) = search.admission().and_then(Lead::cancels_of)
        {
            search.leads.push(cancels);
            search.round(1)?;
            search.leads.extend(search.redone_cancels()?);
            search.follow_all(limit)?;
        }
        let request = request.or_else(|| search.admission()?.admitted);
        let decision =
            request.and_then(|it| search.scouts.get(&it.kernel)?.decision_on(it)).map(Into::into);
        // A large kernel takes a while to free.
        let (scouts, mut legend) = (std::mem::take(&mut search.scouts), Legend::default());
        for learned in side_by_side(scouts.into_values(), Scout::into_legend) {
            legend.add(learned);
        }
        let trace = search.into_trace(request, &legend);
        Ok(Trace { outcome: decision.or(trace.outcome), ..trace })
    }

    /// The batch that admitted a request which a recovery has brought in again. It may have waited in a queue.
    fn admission_of(
        &self,
        request: RequestId,
        redone: BatchIndex,
    ) -> Result<BatchIndex, AuditError> {
        let mut cursor = self.cursor_after(request.kernel, BatchIndex(redone.0 - 1))?;
        let mut is_admitted = false;
        while !is_admitted {
            let mut note = |it: Delivery| is_admitted |= it.admitted == Some(request);
            if cursor.step(Some(&mut note))?.is_none() {
                return Ok(redone);
            }
        }
        Ok(cursor.batch())
    }

    /// Brings up to so many of the kernels that a request will probably reach to its time, side by side.
    fn send_ahead(
        &self,
        subject: Subject,
        outline: &Outline,
        most: usize,
    ) -> Option<Vec<(KernelId, Scout<'a>)>> {
        let (Subject::Request(request), 1..) = (subject, most) else { return None };
        let batch = Scout::new(*self, request.kernel).batch(request.batch, outline).ok()??;
        let time = batch.time;
        let ready = |other| {
            let mut scout = Scout::new(*self, other);
            scout.await_leads(time);
            (other, scout)
        };
        Some(side_by_side(self.forecast(request, batch, outline)?.into_iter().take(most), ready))
    }
}

impl Search<'_> {
    /// The crank that has admitted the request. It is not the first if that has met a lock.
    fn admission(&self) -> Option<&Delivery> {
        let first = &self.found[0];
        self.found.iter().find(|it| it.admitted.is_some() && it.handler == first.handler)
    }

    fn redone_cancels(&self) -> Result<Vec<Lead>, Finding> {
        let Some(&Delivery { id, admitted: Some(request), .. }) = self.admission() else {
            return Ok(Vec::new());
        };
        let ended = self.found.iter().find(|it| it.finished == Some(request)).map(|it| it.id.batch);
        let mut reached = BTreeMap::new();
        let found = self.found.iter().map(|it| (it.id.kernel, it.id.batch));
        for (kernel, batch) in found.chain(self.pending.iter().map(|it| (it.kernel, BatchIndex(0))))
        {
            reached.entry(kernel).and_modify(|it| *it = batch.min(*it)).or_insert(batch);
        }
        self.auditor.redone_cancels((request, id), ended, reached)
    }

    fn follow_all(&mut self, limit: usize) -> Result<(), AuditError> {
        while !self.leads.is_empty() && self.found.len() < limit {
            self.round(limit - self.found.len())?;
        }
        Ok(())
    }

    /// Follows up to so many leads, the kernels side by side.
    fn round(&mut self, most: usize) -> Result<(), AuditError> {
        // Alarms come last. By then most timeouts have been cancelled, and nobody runs on to them.
        self.leads.sort_by_key(Lead::due);
        let messages = self.leads.partition_point(|lead| lead.due().is_none());
        let mut errands = BTreeMap::<_, Vec<_>>::new();
        for lead in self.leads.drain(..messages.clamp(1, most)) {
            errands.entry(lead.kernel).or_default().push(lead);
        }
        while errands.len() > self.seats.min(self.auditor.budget.jobs.get()) {
            self.leads.extend(errands.pop_last().into_iter().flat_map(|(_, leads)| leads));
        }
        for &kernel in errands.keys() {
            self.scouts.entry(kernel).or_insert_with(|| Scout::new(self.auditor, kernel));
        }
        let (busy, idle): (Vec<_>, Vec<_>) =
            self.scouts.iter_mut().partition(|(kernel, _)| errands.contains_key(kernel));
        let seated = idle.into_iter().filter(|(_, scout)| scout.holds_kernel());
        seated.skip(self.seats - busy.len()).for_each(|(_, scout)| scout.drop_kernel());

        let follow = |((_, scout), leads): ((_, &mut Scout<'_>), Vec<Lead>)| {
            let follow = |lead| Ok((scout.follow(&lead)?, lead));
            leads.into_iter().map(follow).collect::<Result<Vec<_>, AuditError>>()
        };
        for followed in side_by_side(busy.into_iter().zip(errands.into_values()), follow) {
            for (wait, lead) in followed? {
                match wait {
                    Wait::Delivered(found) => {
                        let Found { mut delivery, leads } = *found;
                        delivery.source = lead.repeat.map_or(delivery.source, Source::Delivery);
                        self.found.push(delivery);
                        let inherit = |it: Lead| Lead { loser: it.loser.or(lead.loser), ..it };
                        self.leads.extend(leads.into_iter().map(inherit));
                    }
                    Wait::Led(leads) => self.leads.extend(leads),
                    Wait::Cancelled => {}
                    Wait::Pending => {
                        let (cause, kernel) = (lead.cause, lead.kernel);
                        let pending = |message| Pending { cause, kernel, message };
                        self.pending.extend(lead.message().map(pending));
                    }
                }
            }
        }
        Ok(())
    }

    fn into_trace(mut self, request: Option<RequestId>, legend: &Legend) -> Trace {
        let first = self.found.remove(0);
        let mut children = BTreeMap::<_, Vec<_>>::new();
        self.found.sort_by_key(|delivery| std::cmp::Reverse((delivery.time, delivery.id)));
        for delivery in self.found {
            children.entry(delivery.source).or_default().push(delivery);
        }
        let (mut deliveries, mut outcome, mut stack) = (Vec::new(), None, vec![(0, first)]);
        while let Some((depth, delivery)) = stack.pop() {
            let caused = children.remove(&Source::Delivery(delivery.id)).unwrap_or_default();
            stack.extend(caused.into_iter().map(|child| (depth + 1, child)));
            if request.is_some() && delivery.finished == request {
                outcome = match (&delivery.outcome, &delivery.content) {
                    (Some(outcome), _) | (None, Content::Reply(outcome)) => Some(outcome.into()),
                    _ => None,
                };
            }
            let source = delivery.source;
            let delivery = DeliveryView::of(delivery, legend);
            deliveries.push(Branch { depth, delivery, source });
        }
        let (pending, truncated) = (self.pending, !self.leads.is_empty());
        Trace { request: request.map(|it| it.to_string()), outcome, deliveries, pending, truncated }
    }
}
