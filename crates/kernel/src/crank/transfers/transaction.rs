//! The transaction that makes a workflow's transfer. It is one call to each party's home, and has no guest.
//!
//! It blocks no lane, since it may wait long for a party, and its caller's vat has other work. It waits for funds like
//! [any transaction](crate::crank::txn::transfer), but stands in line from the moment at which the workflow asked for it.

use crank_abi::{Address, Envelope, Failure, FailureKind, MethodKind, VatId, home_id};

use crate::actors::ActorName;
use crate::api::id::InVat;
use crate::api::rules::{BYTE_FUEL, EFFECT_FUEL};
use crate::apps::unknown_type;
use crate::crank::Crank;
use crate::crank::commit::Run;
use crate::crank::txn::amounts::{Asker, Ruling as HomeRuling};
use crate::crank::txn::transfer::{Outcome, TOO_LATE};
use crate::crank::writer::Writer;
use crate::escrow::{Aim, Birth, Message, Party, Refusal, Ruling, Transfer};
use crate::guest::Halt;
use crate::messages::message::{Handle, Start, Waiter};
use crate::messages::txn::{Deadline, TxnId};
use crate::parts::{ESCROW, wire};
use crate::tasks::task::{Phase, Task};
use crate::tasks::undo::Status;
use crate::{ActorId, Fault, Time};

/// The transaction of the transfer that was asked for at this moment.
pub(crate) fn transaction_of(birth: Birth) -> TxnId {
    TxnId { vat: VatId(birth.vat), number: birth.task }
}

impl Crank<'_> {
    /// One run of that transaction.
    pub fn run_transfer(
        &mut self,
        task: &mut Task,
        start: &Start<'_>,
        transfer: Transfer,
    ) -> Result<(), Fault> {
        let actor = start.envelope.to;
        let Some(program) = &self.state.apps.any_with(actor.actor_type).cloned() else {
            return self.fail(task, unknown_type(actor.actor_type));
        };
        let doom = self.work.scope.record.root.as_ref().and_then(|root| root.doom.clone());
        if let Some(failure) = doom {
            self.note_failure(&failure);
            return self.fail(task, *failure);
        }
        if !self.is_wanted(transfer.aim, task.handle) {
            return self.fail(task, unwanted());
        }
        self.work.scope.run.frame = Default::default();
        self.begin_method(task, start, MethodKind::Transaction { fuel_factor: 1 });
        // Its undo is the opposite transfer, and not one for each party.
        self.work.scope.record.terms.keeps_undos = false;
        transfer.birth.inspect(|birth| self.begin_at(*birth));
        (self.work.account, self.work.effects.has_no_guest) = (task.origin.account, true);

        let name = &ActorName::new(self.vat, actor);
        let end = match self.repeat_ending() {
            Some(end) => end,
            None => match (Writer { crank: self, task, program, actor, name }).make(transfer) {
                Ok(ruling) => {
                    let result = &wire::write_ruling(&ruling);
                    if !matches!(ruling, Ruling::Made(_) | Ruling::Done) {
                        self.note_dropped(result);
                    }
                    self.answer_instead(result);
                    Ok(())
                }
                Err(halt) => Err(halt.into_failure()?),
            },
        };
        let end = self.end_as_root(end);
        if self.is_taken_back() {
            return Ok(());
        }
        self.conclude(task, Run::without_guest(actor, name, program, end))
    }

    /// Gives a transaction that has no name yet the one that its caller has chosen, and with it its place in every line.
    fn begin_at(&mut self, birth: Birth) {
        let (txn, terms) = (transaction_of(birth), &mut self.work.scope.record.terms);
        // An operator's repair can name any birth.
        let is_free = txn.vat == self.vat
            && txn.number <= self.state.head.number
            && self.state.txns.get(txn).is_none();
        if terms.id.txn.number == 0 && is_free {
            (terms.id.txn, terms.lessons.in_line_since) = (txn, Some(Time(birth.at_ms)));
        }
    }

    /// Whether its caller has not failed. One that has ended could not end a hold, either.
    fn is_wanted(&self, aim: Aim, caller: Option<Handle>) -> bool {
        let Some(Handle { vat, waiter: Waiter::Task(task, _) }) = caller else { return true };
        match self.state.tasks.get(&InVat(task, vat)) {
            _ if aim == Aim::Undo => true,
            Some(task) if !self.has_succeeded(task) => matches!(task.phase, Phase::Waiting { .. }),
            _ => aim != Aim::Hold,
        }
    }

    /// Ends the open transfers of a task that fails. One that has not begun finds by itself that it is unwanted.
    pub fn leave_transfers(&mut self, task: &Task) -> Result<(), Fault> {
        let has_succeeded = self.has_succeeded(task);
        for (_, kind, birth) in task.claims.transfers() {
            if !has_succeeded || kind == crank_abi::ChangeKind::Hold {
                self.fail_after_turn(transaction_of(birth), unwanted())?;
            }
        }
        Ok(())
    }
}

impl Writer<'_, '_> {
    fn make(mut self, transfer: Transfer) -> Result<Ruling, Halt> {
        let Transfer { aim, deadline_ms, mut parties, .. } = transfer;
        if parties.is_empty() || !matches!(aim, Aim::Move | Aim::Undo) && parties.len() > 1 {
            return Err(Halt::violation("a transfer is malformed"));
        }
        let known = self.crank.work.scope.record.terms.lessons.deadlines.last().cloned();
        let deadline = known.or_else(|| {
            let party = ActorId::new(&parties[0].actor_type, &parties[0].id);
            Some(Deadline::new(0, Time(deadline_ms?), party))
        });
        let asker = |party: &Party| Asker::Workflow { aim, known_by: party.known_by };
        // A change to one's own escrow has nobody to be late for, so it gets a try however late that comes.
        let outcome = self.change_parties(&parties, asker, (deadline, aim == Aim::Move))?;
        let (party, refusal) = match outcome {
            Outcome::Made(rulings) => {
                for (party, ruling) in parties.iter_mut().zip(rulings) {
                    let HomeRuling::Made(recovery) = ruling else {
                        return Err(Halt::violation("a home's ruling is malformed"));
                    };
                    party.known_by = Some(recovery);
                }
                return self.register_opposite(aim, parties);
            }
            Outcome::Late(_) if aim != Aim::Move => {
                return Err(Halt::failure(Failure::new(FailureKind::Error, TOO_LATE)));
            }
            Outcome::Late(party) => {
                let Address { actor_type, id } = party.address();
                return Ok(Ruling::Late { actor_type: actor_type.into(), id: id.into() });
            }
            Outcome::Refused(party, refusal) => (party, refusal),
        };
        refuse(aim, party, refusal)
    }

    /// Registers the one undo of changes that were made, and gives their ruling.
    fn register_opposite(&mut self, aim: Aim, mut parties: Vec<Party>) -> Result<Ruling, Halt> {
        let recovery = parties[0].known_by.unwrap_or_default();
        for party in parties.iter_mut().filter(|_| aim != Aim::Hold) {
            party.changes.iter_mut().for_each(|(_, change)| *change = -*change);
        }
        let undo = match aim {
            Aim::Apply => Message::Revert { changes: parties.remove(0).changes, recovery },
            Aim::Hold => {
                Message::EndHold { changes: parties.remove(0).changes, commits: false, recovery }
            }
            Aim::Move => Message::Transfer(Transfer::undo(parties).into()),
            Aim::Undo => return Ok(Ruling::Done),
        };
        let argument = &wire::write(&undo);
        self.crank.fuel += EFFECT_FUEL + BYTE_FUEL * argument.len() as u64;
        let to = Address { id: home_id(self.actor.id), ..self.actor };
        self.register_undo(Envelope { to, method: ESCROW, argument }, Status::Due)?;
        Ok(Ruling::Made(recovery))
    }
}

/// Only a handler can act on a refusal, and only a transfer's on a party that does not exist.
fn refuse(aim: Aim, party: ActorId, refusal: Option<Refusal>) -> Result<Ruling, Halt> {
    let words = match (aim, refusal) {
        (Aim::Move, refusal) => {
            let Address { actor_type, id } = party.address();
            return Ok(Ruling::RefusedBy { actor_type: actor_type.into(), id: id.into(), refusal });
        }
        (Aim::Apply | Aim::Hold, Some(refusal)) => return Ok(Ruling::Refused(refusal)),
        (Aim::Undo, Some(why)) => format!("{party}: {why}"),
        (_, None) => format!("{party} was destroyed"),
    };
    Err(Halt::failure(Failure::new(FailureKind::Error, words)))
}

fn unwanted() -> Failure {
    Failure::new(FailureKind::Cancelled, "the handler that asked for this has failed")
}
