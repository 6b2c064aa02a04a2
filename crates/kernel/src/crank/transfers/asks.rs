//! What a workflow asks of a transfer's transaction.
//!
//! That transaction's yes comes with an undo. As with [a branch's change](crate::crank::parts::asks), the crank that hears it
//! drops that undo and counts the changes as its own, so they stand or fall with that crank.

use std::collections::BTreeMap;

use crank_abi::{
    Address, CallId, ChangeKind, Envelope, EscrowAsk, Failure, FailureKind, Leg, Progress, home_id,
};

use crate::NAME_BYTES_MAX;
use crate::api::rules::{ASK_FUEL, BYTE_FUEL, EFFECT_FUEL};
use crate::apps::Program;
use crate::collections::encoding::{append, decode};
use crate::crank::parts::asks::{CHANGES_BYTES_MAX, check_asset};
use crate::crank::parts::branches::refuse_branch;
use crate::crank::parts::store::PartStore;
use crate::crank::writer::Writer;
use crate::escrow::{Aim, Birth, Message, Party, Refusal, Ruling, Store, Transfer, note_undo};
use crate::guest::{Halt, check_size};
use crate::parts::claims::{Claim, Stage};
use crate::parts::{ESCROW, wire};
use crate::tasks::task::Purpose;
use crate::tasks::undo::Status;

/// The most by which a party is larger in a transfer's undo.
const KNOWN_BY_BYTES: usize = 10;

/// By actor type and id, and then by asset.
type Sums<'l> = BTreeMap<(&'l str, &'l str), BTreeMap<&'l str, i128>>;

impl Writer<'_, '_> {
    /// Answers an ask that begins a transfer or hears how one has ended, and returns its fuel. Gives nothing for any other.
    #[inline(never)]
    pub fn ask_transfer(
        &mut self,
        ask: EscrowAsk<'_>,
        answer: &mut Vec<u8>,
    ) -> Result<Option<u64>, Halt> {
        match ask {
            EscrowAsk::Transfer(deadline_ms, legs) => {
                append(answer, &self.transfer(legs, deadline_ms)?);
            }
            EscrowAsk::Resume(call) if self.task.claims.transfers().any(|it| it.0 == call) => {
                self.hear_of_transfer(call, answer)?;
            }
            _ => return Ok(None),
        }
        Ok(Some(EFFECT_FUEL))
    }

    /// Asks for changes to the running actor's own escrow, which may wait for funds.
    #[inline(never)]
    pub fn change_until(
        &mut self,
        kind: ChangeKind,
        (list, changes): (&[u8], Vec<(String, i64)>),
        deadline_ms: u64,
    ) -> Result<Progress<'static>, Halt> {
        let Address { actor_type, id } = self.actor;
        // No later actor of this name will do.
        let mut store = PartStore::new(self);
        let known_by = Some(if home_id(id) == id {
            note_undo(&mut store);
            store.status().unwrap_or_default().recovery()
        } else {
            store.heard().split
        });
        self.crank.fuel += store.finish()?;
        let party =
            Party { actor_type: actor_type.into(), id: home_id(id).into(), changes, known_by };
        let (aim, list) =
            if kind == ChangeKind::Hold { (Aim::Hold, Some(list)) } else { (Aim::Apply, None) };
        self.call_transfer((aim, vec![party], Some(deadline_ms)), kind, list)
    }

    fn transfer<'l>(
        &mut self,
        legs: &'l [u8],
        deadline_ms: Option<u64>,
    ) -> Result<Progress<'l>, Halt> {
        match self.parties_of(legs)? {
            Ok(parties) => self.call_transfer(
                (Aim::Move, parties, deadline_ms),
                ChangeKind::ApplyUndoable,
                None,
            ),
            Err(progress) => Ok(progress),
        }
    }

    /// The actors of a transfer with their sums, or its end if no home need be asked.
    pub fn parties_of<'l>(
        &mut self,
        legs: &'l [u8],
    ) -> Result<Result<Vec<Party>, Progress<'l>>, Halt> {
        let legs: Vec<Leg<'_>> =
            decode(legs).ok_or_else(|| Halt::violation("the legs are malformed"))?;
        self.crank.fuel += 2 * ASK_FUEL * legs.len() as u64;
        let mut parties = Vec::new();
        for ((actor_type, id), sums) in add_up(legs)? {
            let actor = Address { actor_type, id };
            self.check_party(actor)?;
            let mut changes = Vec::new();
            for (asset, sum) in sums.into_iter().filter(|it| it.1 != 0) {
                match i64::try_from(sum) {
                    Ok(change) if change != i64::MIN => changes.push((asset.into(), change)),
                    _ if sum < 0 => return Ok(Err(Progress::PartyShort(actor, asset))),
                    _ => return Ok(Err(Progress::PartyOverflow(actor, asset))),
                }
            }
            parties.push(Party {
                actor_type: actor_type.into(),
                id: id.into(),
                changes,
                known_by: None,
            });
        }
        Ok(if parties.is_empty() { Err(Progress::Done) } else { Ok(parties) })
    }

    /// Its home checks its consent again, since that kernel may run a later version.
    fn check_party(&mut self, party: Address<'_>) -> Result<(), Halt> {
        check_size("an actor's type", party.actor_type, NAME_BYTES_MAX)?;
        check_size("an actor's id", party.id, NAME_BYTES_MAX)?;
        refuse_branch(party).map_or(Ok(()), |advice| Err(Halt::violation(advice)))?;
        check_consent(self.program, self.actor, party)?;
        // A request is refused if a party is overloaded, as if it had called that itself.
        self.crank.work.effects.located.extend(self.crank.state.apps.vat_of(party));
        Ok(())
    }

    fn call_transfer(
        &mut self,
        (aim, parties, deadline_ms): (Aim, Vec<Party>, Option<u64>),
        kind: ChangeKind,
        held: Option<&[u8]>,
    ) -> Result<Progress<'static>, Halt> {
        let (head, undo_bytes) = (&mut self.crank.state.head, KNOWN_BY_BYTES * parties.len());
        let birth = Birth { at_ms: head.time.0, task: head.next_number(), vat: self.crank.vat.0 };
        let transfer = Transfer { aim, birth: Some(birth), deadline_ms, parties };
        let argument = &wire::write(&Message::Transfer(Box::new(transfer)));
        if aim == Aim::Move && argument.len() + undo_bytes > CHANGES_BYTES_MAX {
            return Err(Halt::violation(format!(
                "the actors of a transfer and their sums may have at most {CHANGES_BYTES_MAX} bytes"
            )));
        }
        let purpose = if aim == Aim::Hold { Purpose::TransferHold } else { Purpose::Transfer };
        let call =
            self.call(Envelope { to: self.actor, method: ESCROW, argument }, purpose, None)?;
        let claims = self.crank.work.effects.claims.edit(&self.task.claims);
        claims
            .add(held.unwrap_or(argument), Stage::Transferring { call, kind, birth, ruling: None });
        self.crank.fuel += EFFECT_FUEL + BYTE_FUEL * argument.len() as u64 + claims.len() as u64;
        if deadline_ms > Some(birth.at_ms) {
            self.crank.work.effects.claims.note_wait();
        }
        Ok(Progress::Wait(call))
    }

    fn hear_of_transfer(&mut self, call: CallId, answer: &mut Vec<u8>) -> Result<(), Halt> {
        let claims = self.crank.work.effects.claims.edit(&self.task.claims);
        self.crank.fuel += claims.len() as u64;
        let Some(Claim { changes, stage: Stage::Transferring { kind, ruling: Some(ruling), .. } }) =
            claims.take(|it| it.waits_for(call))
        else {
            return Err(Halt::violation("that call to the escrow has not ended, or has failed"));
        };
        let progress = match &*ruling {
            &Ruling::Made(recovery) => {
                self.own_transfer(call, kind, (changes.read()?, recovery))?
            }
            Ruling::Refused(Refusal::Short(asset)) => Progress::Short(asset),
            Ruling::Refused(Refusal::Overflow(asset)) => Progress::Overflow(asset),
            Ruling::RefusedBy { actor_type, id, refusal } => {
                let party = Address { actor_type, id };
                match refusal {
                    Some(Refusal::Short(asset)) => Progress::PartyShort(party, asset),
                    Some(Refusal::Overflow(asset)) => Progress::PartyOverflow(party, asset),
                    None => Progress::PartyAbsent(party),
                }
            }
            Ruling::Late { actor_type, id } => Progress::Late(Address { actor_type, id }),
            _ => return Err(Halt::violation("that call to the escrow has failed")),
        };
        append(answer, &progress);
        Ok(())
    }

    fn own_transfer(
        &mut self,
        call: CallId,
        kind: ChangeKind,
        (held, recovery): (&[u8], u64),
    ) -> Result<Progress<'static>, Halt> {
        let (effects, task) = (&mut self.crank.work.effects, self.task);
        effects.undos.note_escrow_change(kind != ChangeKind::Apply, Some(call));
        let undo = task.undos.list().iter().find(|it| it.status == Status::UnheardChange(call));
        match (kind, undo) {
            (ChangeKind::Hold, _) => {
                return Ok(Progress::Held(
                    effects.claims.edit(&task.claims).add_hold(held, recovery),
                ));
            }
            (ChangeKind::ApplyUndoable, Some(undo)) => {
                // It covers these changes alone, and not the step's fields and rows.
                effects.undos.waive(true);
                self.crank.fuel += BYTE_FUEL * undo.message.len() as u64;
                self.register_undo(undo.envelope()?, Status::Due)?;
                self.crank.work.effects.undos.waive(false);
            }
            // A task that had no room for that undo is marked.
            _ => {}
        }
        Ok(Progress::Done)
    }
}

fn add_up(legs: Vec<Leg<'_>>) -> Result<Sums<'_>, Halt> {
    let mut sums = Sums::new();
    for Leg { from, to, asset, amount } in legs {
        check_asset(asset)?;
        for (Address { actor_type, id }, sign) in [(from, -1), (to, 1)] {
            let sum = sums.entry((actor_type, id)).or_default().entry(asset).or_default();
            *sum += sign * i128::from(amount);
        }
    }
    Ok(sums)
}

/// Fails unless a module lets one actor move another's amounts. Its manifest can name only the types of its own app.
pub(in crate::crank) fn check_consent(
    program: &Program,
    mover: Address<'_>,
    party: Address<'_>,
) -> Result<(), Halt> {
    let (name, by) = (party.actor_type, mover.actor_type);
    let is_own = (by, home_id(mover.id)) == (name, party.id);
    let why = match program.manifest.actor_type(name) {
        None => "it is no type of this app".to_owned(),
        Some(it) if it.escrow.is_none() => "it has no escrow".to_owned(),
        Some(it) if is_own || it.moved_by.iter().any(|it| it == by) => return Ok(()),
        Some(_) => format!("its `moved_by` does not list `{by}`"),
    };
    let words = format!("a `{by}` may not move the amounts of a `{name}`: {why}");
    Err(Halt::failure(Failure::new(FailureKind::Violation, words)))
}
