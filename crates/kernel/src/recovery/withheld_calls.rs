//! Calls to the outside that lost batches may have made.
//!
//! Such a call often has the same key again, by its [lineage](crate::messages::lineage), but nothing can promise that. Its request may
//! hold the time, its handler may meet another state, and a client's key may give another lineage. So the call is withheld, its task
//! waits, and an incident asks an operator what the outside has seen. Before version 3 of the rules, that was so only across
//! [the upgrade](crate::import) from format 5.
//!
//! A timer can keep a request going for ever, and only an operator knows how far the lost batches got. So one further incident, the
//! *notice*, lets the operator end the withholding on its kernel.

use crank_abi::{Failure, FailureKind, HttpAnswer, HttpRequest};

use crate::admin::incident::Kind;
use crate::api::objection::{Objection, require};
use crate::api::origin::Origin;
use crate::checkpoint::stored::Stored;
use crate::crank::Crank;
use crate::crank::work::Work;
use crate::parts::to_cbor;
use crate::state::State;
use crate::streams::era::Withholding;
use crate::tasks::task::Task;
use crate::{Code, Fault, Fetch, Incident, Outcome, Problem, Remedy};

/// How much of a URL or a body an incident shows.
const SHOWN_CHARACTERS_MAX: usize = 400;

impl Crank<'_> {
    /// The request of a call, if that must be withheld. One that only reads, or that has a key of its own, is safe to repeat.
    pub fn request_to_withhold(&self, fetch: &Fetch, task: &Task) -> Option<HttpRequest> {
        if !fetch.may_be_repeat
            || self.state.eras.withholding == Withholding::Off
            || self.state.has_consent(task.origin.mark)
        {
            return None;
        }
        // No node sends one that is malformed.
        let request: HttpRequest = serde_cbor_2::from_slice(&fetch.request).ok()?;
        let only_reads = ["GET", "HEAD"].iter().any(|it| it.eq_ignore_ascii_case(&request.method));
        let has_key = request.headers.iter().any(|it| it.0.eq_ignore_ascii_case("idempotency-key"));
        (!only_reads && !has_key).then_some(request)
    }

    #[cold]
    pub fn withhold(
        &mut self,
        task: &Task,
        (fetch, call): (Fetch, Stored),
        HttpRequest { method, url, body, .. }: &HttpRequest,
    ) -> Result<(), Fault> {
        let has_notice = matches!(self.state.eras.withholding, Withholding::Noticed(number)
            if self.state.incidents.find(number).is_some());
        let maker = if self.state.repeats_need_consent() { "the cluster" } else { "format 5" };
        if !has_notice {
            let words = format!(
                "this kernel withholds each call to the outside that {maker} may have made in batches that are \
                 lost; once you know that no further call can repeat one of those, retry this with \
                 --accept-repeat, which sends all that are withheld and withholds no more"
            );
            let notice = self.incident_for_attention(task, words)?;
            self.state.eras.withholding = Withholding::Noticed(notice.number);
            let (invocation, sender, origin) = (None, None, Origin::default());
            self.state.incidents.add_stalled(Incident { invocation, sender, origin, ..notice });
        }
        let (key, line) = (fetch.key, format!("{method} {url}"));
        let words = format!(
            "this waits for a call to the outside that was not sent, since {maker} may have made it under \
             another key than {key}; if the server has not had it, retry this with --accept-repeat, and \
             otherwise have this succeed with the server's response: \
             {line:.SHOWN_CHARACTERS_MAX$} {body:.SHOWN_CHARACTERS_MAX$}"
        );
        let incident = self.incident_for_attention(task, words)?;
        self.state.fetches.withhold((task.origin, call), incident.number);
        self.state.incidents.add_stalled(incident);
        self.observe(|trace| trace.fetches.push(fetch));
        Ok(())
    }
}

impl State {
    /// Batches were lost, here or on a peer whose requests may come here.
    pub fn begin_withholding(&mut self) {
        if self.repeats_need_consent() && self.eras.withholding == Withholding::Off {
            self.eras.withholding = Withholding::On;
        }
    }

    /// Makes up for rules that began no withholding, as long as a lost request may be sent again. When a peer lost batches is not kept.
    pub fn withhold_for_earlier_losses(&mut self) {
        let is_recent = |loss| self.may_get_keys_from_before(loss);
        if self.eras.last_own_loss().is_some_and(is_recent) || !self.eras.peers.is_empty() {
            self.begin_withholding();
        }
    }

    /// Whether an incident is the notice, or that of a withheld call.
    pub fn is_about_withholding(&self, incident: u64) -> bool {
        self.eras.withholding == Withholding::Noticed(incident)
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
        if *remedy == Remedy::Retry {
            let warning =
                "this may send what the outside has had under another key, such as a payment";
            require(accept_repeat, Code::MayRepeat, warning)?;
            if is_notice {
                self.eras.withholding = Withholding::Off;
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
            self.answer_fetch(call, (&answer, true), work);
        }
        self.incidents.set(Kind::Stalled, number, None);
        Ok(())
    }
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
        Remedy::Decide(Outcome::Failed(why) | Outcome::Stalled(why)) => &why.message,
        Remedy::Discard => "an operator has discarded it",
        Remedy::Retry | Remedy::Call(_) => {
            return Err(conflict("its task still waits, and owes no call"));
        }
    };
    let words = format!("it may have been carried out, and was not sent again: {reason}");
    Ok(HttpAnswer::Failure(Failure::new(FailureKind::Timeout, words)))
}
