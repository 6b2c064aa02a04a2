//! A transaction's transfers, and its waits for funds.
//!
//! A transfer is one call with no guest to each party's home, all side by side. If one with a deadline finds a party short, the
//! whole attempt ends. The root then takes places in that party's lines, and starts again when it is woken or the deadline has passed.

use crank_abi::{Address, Ask, ChangeKind, EscrowAsk, Progress, home_id};
use xxhash_rust::xxh3::xxh3_64;

use crate::actors::ActorName;
use crate::api::id::TaskId;
use crate::api::rules::EFFECT_FUEL;
use crate::collections::encoding::append;
use crate::crank::Crank;
use crate::crank::txn::amounts::{Asker, HomeChange, Ruling};
use crate::crank::txn::calls::actor_id;
use crate::crank::writer::Writer;
use crate::escrow::{Birth, Change, Party, Refusal, borrow_all};
use crate::guest::Halt;
use crate::messages::txn::{Deadline, Need, Setback, TxnId, TxnMessage};
use crate::txn::locks::{Item, Lock, Mode};
use crate::{Fault, NAME_BYTES_MAX, Time};

impl Writer<'_, '_> {
    /// Makes all of the legs or none, and gives the ask's fuel.
    pub(super) fn transfer_now(
        &mut self,
        legs: &[u8],
        deadline_ms: Option<u64>,
        answer: &mut Vec<u8>,
    ) -> Result<u64, Halt> {
        crate::crank::conflicts::check(self, &Ask::Escrow(EscrowAsk::Transfer(deadline_ms, legs)))?;
        match self.parties_of(legs)? {
            Ok(parties) => self.move_amounts(&parties, deadline_ms, answer)?,
            Err(progress) => append(answer, &progress),
        }
        Ok(EFFECT_FUEL)
    }

    fn move_amounts(
        &mut self,
        parties: &[Party],
        deadline_ms: Option<u64>,
        answer: &mut Vec<u8>,
    ) -> Result<(), Halt> {
        let addresses = Vec::from_iter(
            parties.iter().map(|it| Address { actor_type: &it.actor_type, id: &it.id }),
        );
        let (beginning, now) = (self.crank.beginning(), self.crank.work.scope.record.terms.now);
        let changes = parties.iter().zip(&addresses).flat_map(|(party, to)| {
            borrow_all(&party.changes).into_iter().map(|change| (*to, change))
        });
        let deadline =
            deadline_ms.map(|at| self.deadline(Time(at), addresses[0], changes)).transpose()?;
        if let Some(deadline) = &deadline {
            if deadline.at < now {
                let (party, lacks) = (deadline.party.address(), deadline.lacks.as_deref());
                append(
                    answer,
                    &lacks.map_or(Progress::Late(party), |it| Progress::PartyShort(party, it)),
                );
                return Ok(());
            }
            let earliest = &mut self.crank.work.scope.run.thread.deadline;
            if earliest.as_ref().is_none_or(|it| deadline.at < it.at) {
                *earliest = Some(Box::new(Deadline { lacks: None, ..deadline.clone() }));
            }
        }
        let asks = parties.iter().zip(&addresses).map(|(party, to)| {
            let (changes, minds_lines) = (borrow_all(&party.changes), deadline.is_some());
            (*to, HomeChange { changes, asker: Asker::Transfer, minds_lines, is_undoable: true })
        });
        let rulings = self.ask_homes(&Vec::from_iter(asks))?;
        let refusals = Vec::from_iter(
            addresses.into_iter().zip(&rulings).filter(|it| !matches!(it.1, Ruling::Done)),
        );
        // Funds cannot mend a party that is absent or full.
        let is_short = |it: &&(_, &Ruling)| matches!(it.1, Ruling::Refused(Refusal::Short(_), _));
        let Some(&(party, ruling)) = refusals.iter().find(|it| !is_short(it)).or(refusals.first())
        else {
            append(answer, &Progress::Done);
            return Ok(());
        };
        self.crank.drop_since(beginning);
        let progress = match ruling {
            Ruling::Refused(Refusal::Short(asset), _) => {
                if let Some(deadline) = deadline.filter(|it| now < it.at) {
                    return Err(self.wait_for_funds(&refusals, deadline));
                }
                Progress::PartyShort(party, asset)
            }
            Ruling::Refused(Refusal::Overflow(asset), _) => Progress::PartyOverflow(party, asset),
            Ruling::Absent | Ruling::Done => Progress::PartyAbsent(party),
        };
        append(answer, &progress);
        Ok(())
    }

    /// Changes the running actor's own escrow, after the older changes that wait there. It waits for funds until the deadline.
    pub(super) fn change_when_possible(
        &mut self,
        kind: ChangeKind,
        changes: &[Change<'_>],
        deadline_ms: u64,
    ) -> Result<Ruling, Halt> {
        let home = Address { id: home_id(self.actor.id), ..self.actor };
        let deadline =
            self.deadline(Time(deadline_ms), home, changes.iter().map(|it| (home, *it)))?;
        let ruling = self.ask_home_now(changes, None, (true, kind == ChangeKind::ApplyUndoable))?;
        let may_wait = self.crank.work.scope.record.terms.now < deadline.at;
        match ruling {
            Ruling::Refused(Refusal::Short(_), _) if may_wait => {
                Err(self.wait_for_funds(&[(home, &ruling)], deadline))
            }
            ruling => Ok(ruling),
        }
    }

    /// The deadline of the wait that is being asked for. A handler may compute it from the time, so an earlier attempt's counts.
    ///
    /// That attempt may have taken another path. So a wait is known by its parties and assets too, and what was lacking counts only
    /// for the same amounts.
    fn deadline<'c>(
        &mut self,
        asked: Time,
        party: Address<'_>,
        changes: impl Iterator<Item = (Address<'c>, Change<'c>)>,
    ) -> Result<Deadline, Halt> {
        let scope = &mut self.crank.work.scope;
        if scope.run.is_leaf {
            return Err(self.crank.set_back(Setback::NotALeaf));
        }
        let waits = &mut scope.run.thread.path.waits;
        *waits = waits.saturating_add(1);
        let (mut name, mut amounts) = (Vec::new(), Vec::new());
        append(&mut name, &(home_id(self.actor.id), *waits));
        for (actor, (asset, amount)) in changes {
            append(&mut name, &(actor, asset, amount < 0));
            append(&mut amounts, &amount);
        }
        let (name, amounts) = (xxh3_64(&name) as u32, xxh3_64(&amounts) as u32);
        let wait = u64::from(amounts) << u32::BITS | u64::from(name);
        let mut earlier = scope.record.terms.lessons.deadlines.iter().rev();
        Ok(match earlier.find(|it| it.wait as u32 == name && it.at <= asked) {
            Some(same) if same.wait == wait => same.clone(),
            other => {
                let at = other.map_or(asked, |it| it.at);
                Deadline { wait, at, party: actor_id(party), lacks: None }
            }
        })
    }

    #[cold]
    fn wait_for_funds(
        &mut self,
        refusals: &[(Address<'_>, &Ruling)],
        mut deadline: Deadline,
    ) -> Halt {
        let mut needs = Vec::new();
        for &(party, ruling) in refusals.iter().rev() {
            if let Ruling::Refused(Refusal::Short(asset), need) = ruling {
                (deadline.party, deadline.lacks) = (actor_id(party), Some(asset.clone()));
                let changes = need.iter().filter(|it| it.1 < 0).cloned().collect();
                needs.push(Need { party: actor_id(party), changes });
            }
        }
        self.crank.set_back(Setback::Short(needs, Box::new(deadline)))
    }
}

impl Crank<'_> {
    /// What the running transaction goes by in lines. Until it has waited, it comes after all that do.
    pub(super) fn birth(&self) -> Birth {
        let terms = &self.work.scope.record.terms;
        let newest = Birth { at_ms: terms.now.0, task: u64::MAX, vat: u64::MAX };
        terms.lessons.in_line_since.map_or(newest, |since| birth_of(terms.id.txn, since))
    }

    /// Takes a transaction's places at a party or, if it `joins` none, gives them up.
    pub(super) fn change_places(
        &mut self,
        (txn, since): (TxnId, Time),
        need: &Need,
        joins: bool,
    ) -> Result<(), Fault> {
        let party = need.party.address();
        let is_valid = party.id.len() <= NAME_BYTES_MAX
            && home_id(party.id) == party.id
            && need.changes.iter().all(|it| crate::crank::parts::asks::check_asset(&it.0).is_ok());
        let vat = self
            .state
            .apps
            .vat_of(party)
            .filter(|it| is_valid && self.kernel_of(*it) == self.state.id);
        let Some(name) = &vat.map(|vat| ActorName::new(vat, party)) else { return Ok(()) };
        let changes = &borrow_all(&need.changes);
        let birth = Some(birth_of(txn, since));
        // Another's commit would overwrite a new place. The transaction then runs again, and waits for that lock.
        let may_join =
            !self.state.txns.locks.is_held_against(Lock::of(name, Item::Escrow), Mode::Shared, txn);
        let sleeps = self.with_part(name, TaskId(0), |part| match joins {
            true => may_join && part.side(changes, birth).join_lines(),
            false => {
                part.side(changes, birth).leave_lines();
                false
            }
        })? == Some(true);
        // A refusal is no answer here, so nothing need be asked of other roots.
        self.work.scope.run.interrupt = None;
        self.commit_effects()?;
        if joins && !sleeps { self.signal(txn.vat, &TxnMessage::Wake(txn)) } else { Ok(()) }
    }
}

fn birth_of(txn: TxnId, since: Time) -> Birth {
    Birth { at_ms: since.0, task: txn.number, vat: txn.vat.0 }
}
