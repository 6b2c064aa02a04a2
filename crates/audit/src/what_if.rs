//! What another module would have made of this history.
//!
//! The kernel's [`Candidate`] explains how one delivery is tried. Here they all are, leg by leg.

use crank_kernel::{ActorId, Candidate, Conduct, Delivery, Ending, KernelId, Time, Trial};
use serde::Serialize;

use crate::legend::Legend;
use crate::sweep::Stint;
use crate::{
    AlarmView, AuditError, Auditor, CallView, DeliveryView, EventView, Finding, OutcomeView,
    Period, SentView, WriteView,
};

/// How a candidate compares with the modules that really ran.
#[derive(Debug, Clone, Default, Serialize)]
pub struct WhatIf {
    /// In how many deliveries it did the same.
    pub same: u64,
    /// In how many it did something else.
    pub different: u64,
    /// How many it could not play, because they went on with a task that began before the period or in which it
    /// had differed already, or because only one of the two modules has the method, or has it as a transaction.
    pub skipped: u64,
    /// The earliest that differ.
    pub differences: Vec<Difference>,
}

/// A delivery that the candidate played differently.
#[derive(Debug, Clone, Serialize)]
pub struct Difference {
    /// The delivery, as it happened.
    pub delivery: DeliveryView,
    /// What its handler asked for.
    pub recorded: ConductView,
    /// What the candidate's asked for, given the same state and message.
    pub candidate: ConductView,
}

/// All that one run of a handler asked for. See [`Conduct`].
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "as in `Conduct`")]
pub struct ConductView {
    pub writes: Vec<WriteView>,
    pub amounts: Vec<AmountView>,
    pub calls_taken_back: Vec<u32>,
    pub sends: Vec<SentView>,
    pub alarms: Vec<AlarmView>,
    pub cancelled: Vec<TimerView>,
    pub events: Vec<EventView>,
    pub fetches: Vec<crate::Json>,
    pub undos: Vec<CallView>,
    pub no_return: bool,
    /// Whether it made a change with no undo, so that a later failure stalls.
    pub lacks_undo: bool,
    /// Whether it promised to undo by hand.
    pub undoes_by_hand: bool,
    /// Whether it became isolated, and goes on.
    pub isolates: bool,
    pub outcome: Option<OutcomeView>,
    pub forward: Option<CallView>,
    pub waits: bool,
}

/// What a transaction adds to an asset of an escrow, if it commits.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the usual meanings")]
pub struct AmountView {
    pub actor: String,
    pub asset: String,
    pub change: i64,
}

/// A timer that was cancelled.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "as in `Alarm`")]
pub struct TimerView {
    pub due_ms: Time,
    pub number: u64,
}

/// What one stint found. A task that outlives its stint is played on by that stint's candidate, while
/// the next stint's skips it.
#[derive(Default)]
struct Tally {
    report: WhatIf,
    overtime: u64,
}

impl Auditor<'_> {
    /// Tries a candidate on a period of one kernel or all, and describes up to `limit` differences.
    pub fn what_if(
        &self,
        candidate: &Candidate,
        kernel: Option<KernelId>,
        period: Period,
        limit: usize,
    ) -> Result<WhatIf, AuditError> {
        let mut legs = Vec::new();
        for kernel in self.kernels(kernel) {
            legs.extend(self.legs(kernel, period)?);
        }
        let (mut all, mut overtime) = (WhatIf::default(), 0);
        for tally in self.sweep(&legs, |stint| self.try_on(stint, candidate, period, limit)) {
            let Tally { report, overtime: played_on } = tally?;
            (all.same, all.different) = (all.same + report.same, all.different + report.different);
            (all.skipped, overtime) = (all.skipped + report.skipped, overtime + played_on);
            all.differences.extend(report.differences);
        }
        all.skipped -= overtime;
        all.differences.sort_by_key(|it| (it.delivery.time_ms, it.delivery.id));
        all.differences.truncate(limit);
        Ok(all)
    }

    fn try_on(
        &self,
        stint: &mut Stint<'_>,
        candidate: &Candidate,
        period: Period,
        limit: usize,
    ) -> Result<Tally, Finding> {
        let mut cursor = self.cursor(stint.start.kernel, stint.start.from)?;
        cursor.run_to(period.after.min(stint.start.until), None)?;
        cursor.kernel.try_out(candidate.clone());
        let (mut report, mut differing) = (WhatIf::default(), Vec::new());
        let mut count = |report: &mut WhatIf, delivery: Delivery| match delivery.trial {
            None => {}
            Some(Trial::Same) => report.same += 1,
            Some(Trial::Skipped) => report.skipped += 1,
            Some(Trial::Differs { .. }) => {
                report.different += 1;
                differing.extend((differing.len() < limit).then_some(delivery));
            }
        };
        for leg in stint {
            cursor.run_to(leg.until, Some(&mut |it| count(&mut report, it)))?;
        }

        let (played, skipped) = (report.same + report.different, report.skipped);
        let end = cursor.outline.end();
        let last = period.until.map_or(end, |until| until.min(end));
        while cursor.batch() < last && cursor.kernel.retire_candidate() > 0 {
            cursor.step(Some(&mut |it| count(&mut report, it)))?;
        }
        let mut legend = Legend::of(&cursor.kernel);
        legend.read(candidate.manifest());
        let differences =
            differing.into_iter().filter_map(|it| Difference::of(it, &legend)).collect();
        let overtime = report.same + report.different - played;
        Ok(Tally { report: WhatIf { skipped, differences, ..report }, overtime })
    }
}

impl Difference {
    fn of(mut delivery: Delivery, legend: &Legend) -> Option<Self> {
        let Trial::Differs { recorded, candidate } = delivery.trial.take()? else { return None };
        let actor = delivery.handler.as_ref().map(|handler| &handler.actor);
        let timer = |&(due_ms, number): &(Time, u64)| TimerView { due_ms, number };
        let amount = |(actor, asset, change): &(ActorId, String, i64)| AmountView {
            actor: actor.to_string(),
            asset: asset.clone(),
            change: *change,
        };
        let view = |conduct: &Conduct| ConductView {
            writes: conduct.writes.iter().map(|it| WriteView::of(it, actor, legend)).collect(),
            amounts: conduct.amounts.iter().map(amount).collect(),
            calls_taken_back: conduct.calls_taken_back.clone(),
            sends: conduct.sends.iter().map(Into::into).collect(),
            alarms: conduct.alarms.iter().map(Into::into).collect(),
            cancelled: conduct.cancelled.iter().map(timer).collect(),
            events: conduct.events.iter().map(Into::into).collect(),
            fetches: conduct.fetches.iter().map(|request| crate::Json::of(request)).collect(),
            undos: conduct.undos.iter().map(Into::into).collect(),
            no_return: conduct.no_return,
            lacks_undo: conduct.lacks_undo,
            undoes_by_hand: conduct.undoes_by_hand,
            isolates: conduct.isolates,
            outcome: match &conduct.ending {
                Some(Ending::Returned(result)) => {
                    Some(OutcomeView::Returned { result: crate::Json::of(result) })
                }
                Some(Ending::Failed(failure)) => {
                    Some(OutcomeView::Failed { failure: failure.clone() })
                }
                Some(Ending::Forwarded(_)) | None => None,
            },
            forward: match &conduct.ending {
                Some(Ending::Forwarded(call)) => Some(call.into()),
                _ => None,
            },
            waits: conduct.waits,
        };
        let (recorded, candidate) = (view(&recorded), view(&candidate));
        Some(Self { delivery: DeliveryView::of(delivery, legend), recorded, candidate })
    }
}
