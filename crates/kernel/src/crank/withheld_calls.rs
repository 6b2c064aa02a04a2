//! Calls to the outside that lost batches may have made.
//!
//! Such a call often has the same key again, by its [lineage](crate::messages::lineage), but nothing can promise that. Its request may
//! hold the time, its handler may meet another state, and a client's key may give another lineage. So the call is withheld, its task
//! waits, and an incident asks an operator what the outside has seen.
//!
//! A timer can keep a request going for ever, and only an operator knows how far the lost batches got. So one further incident, the
//! *notice*, lets the operator end the withholding on its kernel.

use std::sync::Arc;

use crank_abi::{Failure, FailureKind, HttpAnswer, HttpRequest, VatId};

use crate::admin::incident::Kind;
use crate::admission::keys::Claim;
use crate::api::id::InVat;
use crate::api::objection::{Objection, require};
use crate::api::origin::Origin;
use crate::checkpoint::stored::Stored;
use crate::crank::Crank;
use crate::crank::work::Work;
use crate::messages::message::{Handover, Waiter};
use crate::outside::fetch::{Open, store_call};
use crate::outside::restores::Withholding;
use crate::parts::to_cbor;
use crate::state::State;
use crate::tasks::task::Task;
use crate::{Code, Fault, Fetch, Incident, Outcome, Problem, Remedy, RequestTag};

/// How much of a URL or a body an incident shows.
const SHOWN_CHARACTERS_MAX: usize = 400;
/// How the words of the notice begin, and those of a withheld call's incident.
const NOTICE: &str = "this kernel withholds each call to the outside";
const CALL: &str = "this waits for a call to the outside that was not sent";

impl Incident {
    /// `all` for the notice, and `call` for a withheld call. Their remedies differ from those of a task that has stalled.
    pub fn withheld(&self) -> Option<&'static str> {
        let is_so = |words| {
            self.failure.kind == FailureKind::Stalled && self.failure.message.starts_with(words)
        };
        [(NOTICE, "all"), (CALL, "call")].into_iter().find(|it| is_so(it.0)).map(|it| it.1)
    }
}

impl Crank<'_> {
    /// The request of a call, if that must be withheld.
    pub fn request_to_withhold(&self, fetch: &Fetch, task: &Task) -> Option<HttpRequest> {
        let restores = &self.state.restores;
        let is_in_doubt = fetch.may_be_repeat
            && restores.withholding != Withholding::Off
            && task.origin.mark != restores.consent();
        is_in_doubt.then(|| unsafe_to_repeat(fetch)).flatten()
    }

    #[cold]
    pub fn withhold(
        &mut self,
        task: &Task,
        (fetch, call): (Fetch, Stored),
        request: &HttpRequest,
    ) -> Result<(), Fault> {
        if let Some(failure) = self.state.notice_that_is_due() {
            let notice = self.incident(Some(task), failure)?;
            self.state.add_notice(notice);
        }
        let incident = self.incident(Some(task), failure_of(&fetch, request))?;
        self.state.add_withheld(incident, call);
        self.observe(|trace| trace.fetches.push(fetch));
        Ok(())
    }
}

impl State {
    /// Withholds the calls that are open or wait for room. Lost batches may have had their answers, and undone them since.
    pub fn withhold_open_calls(&mut self) -> Result<(), Fault> {
        for call in self.fetches.take_if(|fetch| unsafe_to_repeat(fetch).is_some())? {
            let (fetch, vat, waiter) = call;
            let (fetch, task) =
                (Fetch { may_be_repeat: true, ..fetch }, self.task_at((vat, waiter)).cloned());
            let incident = |state: &mut Self, failure| {
                let number = state.head.next_number();
                state.incident(task.as_deref(), failure, number, (fetch.delivery, vat, 0))
            };
            if let Some(failure) = self.notice_that_is_due() {
                let notice = incident(self, failure)?;
                self.add_notice(notice);
            }
            let request = unsafe_to_repeat(&fetch).expect("it was taken for that");
            let incident = incident(self, failure_of(&fetch, &request))?;
            self.add_withheld(incident, store_call(&mut Vec::new(), (&fetch, vat, waiter)));
        }
        Ok(())
    }

    /// The calls to the outside that have no answer, each with its request.
    pub fn unanswered_calls(&self) -> Result<Vec<(RequestTag, Fetch)>, Fault> {
        let with_request = |(fetch, vat, waiter): Open| {
            (
                self.task_at((vat, waiter)).map(|it| it.origin.account.tag()).unwrap_or_default(),
                fetch,
            )
        };
        Ok(self.fetches.calls()?.into_iter().map(with_request).collect())
    }

    fn task_at(&self, (vat, waiter): (VatId, Waiter)) -> Option<&Arc<Task>> {
        let Waiter::Task(task, _) = waiter else { return None };
        self.tasks.get(&InVat(task, vat))
    }

    fn notice_that_is_due(&self) -> Option<Failure> {
        let has_notice = matches!(self.restores.withholding, Withholding::Noticed(number)
            if self.incidents.find(number).is_some());
        let words = format!(
            "{NOTICE} that the cluster may have made in batches that are \
             lost; once you know that no further call can repeat one of those, retry this with \
             --accept-repeat, which sends all that are withheld and withholds no more"
        );
        (!has_notice).then(|| Failure::new(FailureKind::Stalled, words))
    }

    fn add_notice(&mut self, notice: Incident) {
        self.restores.withholding = Withholding::Noticed(notice.number);
        let (invocation, sender, origin) = (None, None, Origin::default());
        self.incidents.add_stalled(Incident {
            invocation,
            sender,
            origin,
            ..for_attention(notice)
        });
    }

    fn add_withheld(&mut self, incident: Incident, call: Stored) {
        self.fetches.withhold((incident.origin, call), incident.number);
        self.incidents.add_stalled(for_attention(incident));
    }

    /// Batches may have been lost.
    pub fn begin_withholding(&mut self) {
        if self.restores.withholding == Withholding::Off {
            self.restores.withholding = Withholding::On;
        }
    }

    /// Whether a request under an unknown key may have called the outside in lost batches, as far as an operator has not ruled that out.
    pub fn may_have_lost_key(&self, claim: Claim) -> bool {
        // A key without a date may be repeated at any later time, and no look-up finds one that is lost.
        self.restores.withholding != Withholding::Off
            && claim
                .made
                .is_none_or(|made| !self.keys.is_too_far_ahead(made, self.restores.restored_by))
    }

    /// Whether lost batches may have touched an incident's request, so that any repair may repeat what they did.
    pub fn repair_may_repeat(&self, incident: &Incident) -> bool {
        incident.origin.mark != self.restores.mark
    }

    /// Whether an incident is the notice, or that of a withheld call.
    pub fn is_about_withholding(&self, incident: u64) -> bool {
        self.restores.withholding == Withholding::Noticed(incident)
            || self.fetches.is_withheld(incident)
    }

    /// Carries out a remedy for such an incident, and closes that.
    pub fn resolve_withholding(
        &mut self,
        number: u64,
        (remedy, accept_repeat): (&Remedy, bool),
        work: &mut Work,
    ) -> Result<(), Objection> {
        let is_notice = !self.fetches.is_withheld(number);
        // That consent was for an earlier loss.
        let is_outdated = is_notice && self.restores.is_redoing;
        require(!is_outdated, Code::MayRepeat, "further batches have been lost since")?;
        if *remedy == Remedy::Retry {
            let warning =
                "this may send what the outside has had under another key, such as a payment";
            require(accept_repeat, Code::MayRepeat, warning)?;
            if is_notice {
                self.restores.withholding = Withholding::Off;
            }
            for number in if is_notice { self.fetches.withheld() } else { vec![number] } {
                self.fetches.release_withheld(number);
                self.incidents.set(Kind::Stalled, number, None);
            }
            self.fetches.open_waiting(self.head.batch, &mut work.fetches)?;
        } else if is_notice {
            let advice = "it can only be retried, or discarded until the next call is withheld";
            require(*remedy == Remedy::Discard, Code::Conflict, advice)?;
        } else {
            let answer = to_cbor(&answer_of(remedy)?);
            let call = self.fetches.close_withheld(number)?;
            self.answer_fetch(call, (&answer, Handover::MARKED), work);
        }
        self.incidents.set(Kind::Stalled, number, None);
        Ok(())
    }
}

/// A call's request, unless it only reads or has a key of its own.
fn unsafe_to_repeat(fetch: &Fetch) -> Option<HttpRequest> {
    // No node sends one that is malformed.
    let request: HttpRequest = serde_cbor_2::from_slice(&fetch.request).ok()?;
    let only_reads = ["GET", "HEAD"].iter().any(|it| it.eq_ignore_ascii_case(&request.method));
    let has_key = request.headers.iter().any(|it| it.0.eq_ignore_ascii_case("idempotency-key"));
    (!only_reads && !has_key).then_some(request)
}

/// What the incident of a withheld call says.
fn failure_of(
    Fetch { key, .. }: &Fetch,
    HttpRequest { method, url, body, .. }: &HttpRequest,
) -> Failure {
    let line = format!("{method} {url}");
    let words = format!(
        "{CALL}, since the cluster may have made it in batches that are lost, under \
         {key} or another key; if the server has not had it, retry this with --accept-repeat, and \
         otherwise have this succeed with the server's response: \
         {line:.SHOWN_CHARACTERS_MAX$} {body:.SHOWN_CHARACTERS_MAX$}"
    );
    Failure::new(FailureKind::Stalled, words)
}

/// An incident about a task that goes on, and so keeps its request, holds and undos.
fn for_attention(incident: Incident) -> Incident {
    let (request, holds, undos, failed_undos, undos_written_for) = Default::default();
    // It must not take the room that the request has for its tasks.
    let origin = incident.origin.account.apart().into();
    Incident { request, holds, undos, failed_undos, undos_written_for, origin, ..incident }
}

/// What a task hears of a call that is never sent.
fn answer_of(remedy: &Remedy) -> Result<HttpAnswer, Problem> {
    let conflict = |advice| Problem::new(Code::Conflict, advice);
    let reason = match remedy {
        Remedy::Decide(Outcome::Returned(response)) => {
            let advice =
                r#"give the server's response, as {"status": 200, "headers": [], "body": "text"}"#;
            let response = serde_cbor_2::from_slice(response).map_err(|_| conflict(advice))?;
            return Ok(HttpAnswer::Response(response));
        }
        Remedy::Decide(
            Outcome::Failed(why) | Outcome::Compensated(why) | Outcome::Stalled(why),
        ) => &why.message,
        Remedy::Discard => "an operator has discarded it",
        Remedy::Retry | Remedy::Call(_) => {
            return Err(conflict("its task still waits, and owes no call"));
        }
    };
    let words = format!("it may have been carried out, and was not sent again: {reason}");
    Ok(HttpAnswer::Failure(Failure::new(FailureKind::Timeout, words)))
}
