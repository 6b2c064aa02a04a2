//! What an operator can do about a dead letter or a stalled task.
//!
//! Nothing here writes an actor's state, and a stalled handler is never run again: part of it has
//! happened. Books are mended the way that they are kept, by calling methods. A *repair* is such a call,
//! made in the name of the actor that failed to make it, and its outcome is noted on the incident. When
//! the books balance, the operator closes the incident, and may tell its client how things ended.

use crank_abi::Caller;

use crate::admin::incident::{Kind, Retry};
use crate::admin::logbook::Decision;
use crate::api::objection::{Objection, require};
use crate::collections::encoding::encode;
use crate::commands::repair::Mandate;
use crate::crank::work::Work;
use crate::messages::message::{Handle, Manner, Start, Waiter};
use crate::parts::ESCROW;
use crate::state::State;
use crate::tasks::joint_undo::JointUndo;
use crate::{
    ActorId, Attempt, Code, Finished, Hash, Incident, Invocation, Outcome, Problem,
    REMEDY_BYTES_MAX, Remedy, Repair,
};

/// An incident takes this many commands whose repairs have not all failed.
const REPAIRS_MAX: usize = 100;

impl State {
    pub fn resolve(
        &mut self,
        attempt: Attempt,
        number: u64,
        (key, remedy, accept_repeat): (u64, &Remedy, bool),
        principal: &str,
        work: &mut Work,
    ) -> Result<Option<Decision>, Objection> {
        let too_large = format!("a remedy may have at most {REMEDY_BYTES_MAX} bytes");
        require(remedy.payload_bytes() <= REMEDY_BYTES_MAX, Code::TooLarge, too_large)?;
        let (kind, mut incident) = self.incidents.find(number).ok_or_else(|| {
            let detail = format!("kernel {} has no open incident {number}", self.id);
            Problem::new(Code::UnknownIncident, detail)
        })?;
        if self.is_about_withholding(number) {
            return self.resolve_withholding(number, (remedy, accept_repeat), work).map(|()| None);
        }
        let command = Hash::of(encode(&mut work.scratch, &(key, remedy)));
        if incident.repairs.iter().any(|repair| repair.command == command) {
            return Ok(None);
        }
        if matches!(remedy, Remedy::Call(_)) {
            let had_key = |it: &crate::Repair| {
                let earlier = (key, &Remedy::Call(it.invocation.clone()));
                !matches!(it.outcome, Some(Outcome::Failed(_) | Outcome::Compensated(_)))
                    && it.command == Hash::of(encode(&mut work.scratch, &earlier))
            };
            let advice =
                "another call was made for this incident under that key, and has not failed";
            require(!incident.repairs.iter().any(had_key), Code::KeyConflict, advice)?;
        }
        // A discard does not call a repair back, and a letter that was discarded must never run.
        let is_quiet = incident.repairs.iter().all(|repair| repair.outcome.is_some());
        // An incident with holds cannot be discarded, so any decision may give its repairs up.
        let is_final = *remedy == Remedy::Discard
            || matches!(remedy, Remedy::Decide(_)) && !incident.holds.is_empty();
        let gives_up = kind == Kind::Stalled && is_final;
        let advice = "a repair is under way, and cannot be called back; wait for its outcome";
        require(is_quiet || gives_up, Code::Conflict, advice)?;

        let advice = "it has holds, whose other legs may have moved; \
                      close it as succeeded to commit them, or as failed to release them";
        require(*remedy != Remedy::Discard || incident.holds.is_empty(), Code::Conflict, advice)?;
        if let Remedy::Decide(_) | Remedy::Discard = remedy {
            let decision = self.decide(&incident, remedy)?;
            let commits = matches!(remedy, Remedy::Decide(Outcome::Returned(_)));
            self.end_holds(&incident, commits, attempt, work);
            self.incidents.set(kind, number, None);
            self.incidents.take_retry(number);
            self.tasks.lives_mut().set_failed_undos(number, Vec::new());
            return Ok(decision);
        }
        if incident.repairs.len() >= REPAIRS_MAX {
            incident.repairs.retain(|it| {
                !matches!(it.outcome, Some(Outcome::Failed(_) | Outcome::Compensated(_)))
            });
        }
        let commands = incident.repairs.chunk_by(|one, other| one.command == other.command).count();
        let advice = format!("it has had {REPAIRS_MAX} repairs; close it");
        require(commands < REPAIRS_MAX, Code::Conflict, advice)?;
        let is_escrows = matches!(remedy, Remedy::Call(call) if call.method == ESCROW);
        let advice =
            "only the escrow may send that; to end a stalled task's holds, close its incident";
        require(!is_escrows, Code::Forbidden, advice)?;
        let (sender, mut calls) = calls_for(kind, &incident, remedy)?;
        // An undo is a call from an actor to itself, whoever has sent it.
        let is_undo = |call: &Invocation| kind == Kind::Stalled && incident.is_receivers_undo(call);
        let senders = calls.iter().map(|it| if is_undo(it) { &it.actor } else { &sender });
        let senders: Vec<_> = senders.cloned().collect();
        let vats = calls.iter().zip(&senders).map(|(call, sender)| {
            let caller = Caller::Actor(sender.address());
            let checked = (kind == Kind::Stalled || !incident.is_timer).then_some(caller);
            let (module, to) = (incident.module_for(kind, call), call.actor.address());
            if let Some(vat) = self.apps.vat_of(to).filter(|_| call.method == ESCROW) {
                return Ok(vat);
            }
            let target = self.apps.resolve_for(module, checked, to, &call.method);
            target.map(|target| target.vat).map_err(Problem::unresolved)
        });
        let vats = vats.collect::<Result<Vec<_>, _>>()?;
        // A repair that is redone was made in a batch that survives, and gets no more consent than it had.
        let is_redone = self.restores.is_redoing && !accept_repeat;
        let may_repeat = self.repair_may_repeat(&incident) && !is_redone;
        let warning =
            "this repair may do a second time what lost batches have done, such as a payment";
        require(accept_repeat || !may_repeat, Code::MayRepeat, warning)?;

        let (is_retry, source) = (*remedy == Remedy::Retry, incident.source(attempt));
        if let Some((count, first)) = JointUndo::next_of(&calls) {
            if count < calls.len() {
                self.incidents.put_retry(number, Retry { losses: self.restores.mark });
            }
            calls = vec![first];
        }
        let mandate = Mandate { principal, command, source, is_retry, may_repeat };
        for ((to, call), sender) in vats.into_iter().zip(calls).zip(senders) {
            let message =
                self.open_repair((kind, &mut incident), (&sender, to, call), mandate, work);
            work.remedies.push((number, message.clone()));
            self.mail.post(message);
        }
        self.incidents.set(kind, number, Some(incident));
        Ok(None)
    }

    /// The caller whose access to a message's method must be checked. A timer has none, and nor has its retry.
    pub fn caller_to_check<'a>(&self, start: &Start<'a>) -> Option<Caller<'a>> {
        let is_timer = match start.manner {
            Manner::Call(Handle { vat, waiter: Waiter::Repair(number, ..) }) => {
                // The retry's handler may pass its handle on, with another call.
                let is_it = |it: &Invocation| {
                    (it.actor.address(), &*it.method) == (start.envelope.to, start.envelope.method)
                };
                self.incidents.dead_letter(number).is_some_and(|letter| {
                    letter.is_timer && letter.vat == vat && letter.invocation.iter().any(is_it)
                })
            }
            manner => manner.is_timer(),
        };
        (!is_timer).then_some(start.caller)
    }

    fn decide(&self, incident: &Incident, remedy: &Remedy) -> Result<Option<Decision>, Problem> {
        let Remedy::Decide(outcome) = remedy else { return Ok(None) };
        if incident.request.is_none() && !incident.holds.is_empty() {
            return Ok(None);
        }
        let request = incident.request.ok_or_else(|| {
            Problem::new(
                Code::Conflict,
                "no request of this kernel heard of it; discard it instead",
            )
        })?;
        let (batch, hash, outcome) = (self.head.batch, Hash::default(), outcome.clone());
        let finished = Finished { request, batch, hash, outcome };
        Ok(Some(Decision { owner: incident.owner, finished }))
    }
}

/// The calls that a remedy makes, and in whose name.
fn calls_for(
    kind: Kind,
    incident: &Incident,
    remedy: &Remedy,
) -> Result<(ActorId, Vec<Invocation>), Problem> {
    let conflict = |advice| Problem::new(Code::Conflict, advice);
    let not_kept = || conflict("the message was not kept, so it can only be discarded");
    let failed = incident.invocation.clone().ok_or_else(not_kept)?;
    let has_stalled = |repair: &Repair| matches!(repair.outcome, Some(Outcome::Stalled(_)));
    match (kind, remedy) {
        (Kind::DeadLetter, _) if incident.repairs.iter().any(has_stalled) => Err(conflict(
            "its retry stalled midway, so it cannot be delivered again; \
             discard it, and mend the stalled task that the retry left",
        )),
        (Kind::DeadLetter, Remedy::Retry) => {
            let sender = incident.sender.clone().filter(|_| !failed.argument.is_empty());
            Ok((sender.ok_or_else(not_kept)?, vec![failed]))
        }
        (Kind::DeadLetter, _) => Err(conflict("a dead letter left nothing to mend")),
        (Kind::Stalled, Remedy::Call(call)) => {
            let call = incident.listed(call);
            // The message that failed or was lost is its sender's to make again.
            let is_again = *call == failed && !incident.undos.contains(call);
            let sender = incident.sender.clone().filter(|_| is_again);
            Ok((sender.unwrap_or(failed.actor), vec![call.clone()]))
        }
        (Kind::Stalled, _) if !incident.failed_undos.is_empty() => {
            Ok((failed.actor, incident.failed_undos.clone()))
        }
        (Kind::Stalled, _) => Err(conflict(
            "it owes no undo call, and its handler cannot be run twice; \
             make the calls that it owes, one by one",
        )),
    }
}
