//! One call that [a remedy](super::remedy) makes, from its message to its outcome.

use crank_abi::{Caller, VatId};

use crate::admin::incident::Kind;
use crate::crank::Crank;
use crate::crank::work::Work;
use crate::messages::message::{
    Body, Handle, Lane, Letter, Manner, Message, Sender, Stamp, Start, Verdict, Waiter,
};
use crate::parts::ESCROW;
use crate::state::State;
use crate::tasks::joint_undo::JointUndo;
use crate::{
    ActorId, Fault, Hash, Incident, Invocation, Outcome, REMEDY_BYTES_MAX, Repair, Source,
};

/// What the repairs of one command have in common.
#[derive(Clone, Copy)]
pub(super) struct Mandate<'a> {
    pub principal: &'a str,
    pub command: Hash,
    pub source: Source,
    pub is_retry: bool,
    pub may_repeat: bool,
}

impl State {
    /// Notes a repair on its incident, and gives the message that makes it.
    pub(super) fn open_repair(
        &mut self,
        (kind, incident): (Kind, &mut Incident),
        (sender, to, mut invocation): (&ActorId, VatId, Invocation),
        Mandate { principal, command, source, is_retry, may_repeat }: Mandate<'_>,
        work: &mut Work,
    ) -> Message {
        let (number, stamp) = (incident.number, Stamp::of_batch(work.seed));
        let waiter = Waiter::Repair(number, incident.repairs.len() as u32, stamp);
        let manner = Manner::Call(Handle { vat: incident.vat, waiter });
        let argument = &invocation.sent_argument();
        let envelope = crank_abi::Envelope { argument, ..invocation.envelope() };
        let mut start = Start::new(Caller::Actor(sender.address()), envelope, manner);
        start.handover.has_changed_escrow = incident.has_changed_escrow;
        let written_for = incident.module_for(kind, &invocation);
        let name = incident.name_of(kind, &invocation);
        // A call that the operator has written is for whoever has the name now.
        if is_retry {
            start.premise = self.premise_of_retry((kind, incident), &invocation);
        }
        let nth = *incident.attempts.entry(name).and_modify(|count| *count += 1).or_insert(1);
        let lineage = incident.lineage_of(name, nth);
        start.alias = Some(lineage.alias(incident.repairs.len()));
        let mut origin = incident.origin.undoing();
        if may_repeat {
            origin.mark = self.restores.consent();
        }
        let body = Body::Start(Start { lineage, origin, written_for, ..start });
        let letter = Letter { source, body };
        let lane = Lane { to, from: Sender::Vat(incident.vat) };
        let message = Message::new(lane, &letter, &mut work.scratch);
        if kind == Kind::DeadLetter && invocation.argument.len() > REMEDY_BYTES_MAX {
            invocation.argument = Default::default();
        }
        let principal = principal.into();
        incident.repairs.push(Repair { principal, invocation, outcome: None, stamp, command });
        message
    }

    /// Notes how a repair has ended, unless its incident was closed meanwhile. Gives it, if that is news and the incident stays open.
    fn note_outcome(
        &mut self,
        number: u64,
        (place, stamp): (u32, Stamp),
        verdict: Verdict<'_>,
    ) -> Option<Repair> {
        let (kind, mut incident) = self.incidents.find(number)?;
        let repair = incident.repairs.get(place as usize).filter(|it| it.stamp == stamp);
        let name = incident.name_of(kind, &repair?.invocation);
        if let Verdict::FailedAtOnce(_, lineage) = verdict
            && let Some(&nth) = incident.attempts.get(&name)
            && nth > 0
            && incident.lineage_of(name, nth) == lineage
        {
            incident.attempts.insert(name, nth - 1);
        }
        let (repair, mut outcome) = (&mut incident.repairs[place as usize], verdict.into());
        if let Outcome::Returned(result) = &mut outcome {
            if kind == Kind::DeadLetter {
                self.incidents.set(kind, number, None);
                self.tasks.lives_mut().set_failed_undos(number, Vec::new());
                return None;
            }
            if result.len() > REMEDY_BYTES_MAX {
                *result = Default::default();
            }
        }
        // Only a call that left no effect may be made again.
        if !matches!(outcome, Outcome::Failed(_) | Outcome::Compensated(_)) {
            let (owed, made) = (&mut incident.failed_undos, &repair.invocation);
            if let Some((count, _)) = JointUndo::next_of(owed).filter(|it| it.1 == *made) {
                owed.drain(..count);
            } else if let Some(place) = owed.iter().position(|it| it == made) {
                owed.remove(place);
            }
        }
        let ended = repair.outcome.replace(outcome).is_none().then(|| repair.clone());
        self.incidents.set(kind, number, Some(incident));
        ended
    }
}

impl Crank<'_> {
    /// Takes a repair's outcome, and sends the next undo of its retry.
    pub fn end_repair(
        &mut self,
        number: u64,
        repair: (u32, Stamp),
        verdict: Verdict<'_>,
    ) -> Result<(), Fault> {
        let state = &mut *self.state;
        let Some(ended) = state.note_outcome(number, repair, verdict) else { return Ok(()) };
        // After a further loss the rest may have been made already, so it needs a new command.
        let losses = state.restores.mark;
        let retry = state.incidents.take_retry(number).filter(|it| it.losses == losses);
        let (Some(retry), Some(Outcome::Returned(_))) = (retry, &ended.outcome) else {
            return Ok(());
        };
        let (kind, mut incident) = state.incidents.find(number).expect("it stays open");
        let Some((count, undo)) = JointUndo::next_of(&incident.failed_undos) else { return Ok(()) };
        let is_receivers = undo.method == ESCROW || incident.is_receivers_undo(&undo);
        let failed = incident.invocation.as_ref().filter(|_| !is_receivers);
        let sender = failed.unwrap_or(&undo).actor.clone();
        let to = state.apps.vat_of(undo.actor.address()).unwrap_or(incident.vat);
        let mandate = Mandate {
            principal: &ended.principal,
            command: ended.command,
            source: Source::Delivery(self.id),
            is_retry: true,
            may_repeat: state.repair_may_repeat(&incident) && !state.restores.is_redoing,
        };
        let message =
            state.open_repair((kind, &mut incident), (&sender, to, undo), mandate, self.work);
        if count < incident.failed_undos.len() {
            state.incidents.put_retry(number, retry);
        }
        state.incidents.set(kind, number, Some(incident));
        self.post(message)
    }
}
