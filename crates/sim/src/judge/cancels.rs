//! What a cancel is told is true, and no request is cancelled that nobody has succeeded in cancelling.

use crank_abi::FailureKind;
use crank_kernel::{Code, Command, Key, Outcome, RequestId};
use crank_node::Operation;

use super::attempts::{Attempt, Fate};
use super::{Judge, Replay};
use crate::Probes;
use crate::probe::Probe;

impl Judge {
    pub(super) fn audit_cancels(&self, replays: &[Replay], probes: &mut Probes) {
        let outcome_of =
            |id: RequestId| replays[id.kernel.0 as usize].finished(id).map(|it| &it.outcome);
        let is_cancelled = |request| match outcome_of(request) {
            Some(Outcome::Failed(why) | Outcome::Compensated(why)) => {
                why.kind == FailureKind::Cancelled
            }
            Some(Outcome::Stalled(why)) if why.kind == FailureKind::Cancelled => {
                panic!("a cancel has stalled {request}: {why}")
            }
            _ => false,
        };
        let cancels = Vec::from_iter(self.clients.all().filter_map(cancel_in));
        for &(request, _, fate) in &cancels {
            let is_true = match fate {
                Fate::Answered => is_cancelled(request),
                Fate::Refused(Code::AlreadyEnded) => {
                    outcome_of(request).is_some() && !is_cancelled(request)
                }
                Fate::Refused(_) | Fate::Unknown => true,
            };
            // A refusal names no batch, so its own may be among those that were given up.
            let may_be_lost = self.adjourned && fate != Fate::Answered;
            assert!(
                is_true || may_be_lost,
                "a cancel of {request} is {fate:?}: {:?}",
                outcome_of(request)
            );
            probes.reach_if(fate == Fate::Answered, Probe::RequestCancelled);
            probes.reach_if(fate == Fate::Refused(Code::TooLate), Probe::CancelTooLate);
        }
        let was_too_late =
            |key| cancels.iter().any(|it| (it.1, it.2) == (key, Fate::Refused(Code::TooLate)));
        for id in replays
            .iter()
            .flat_map(Replay::admissions)
            .filter(|it| !it.is_inherited)
            .map(|it| it.id)
            .filter(|id| is_cancelled(*id))
        {
            let has_cause = cancels.iter().any(|&(request, key, fate)| {
                request == id && !matches!(fate, Fate::Refused(_)) && !was_too_late(key)
            });
            assert!(has_cause, "{id} is cancelled, though every cancel of it was refused");
        }
    }
}

fn cancel_in(attempt: &Attempt) -> Option<(RequestId, &Key, Fate)> {
    let Operation::Directive(directive) = &attempt.operation else { return None };
    let Command::Cancel { request, .. } = directive.command else { return None };
    Some((request, &directive.key, attempt.fate))
}
