//! A home sets aside what a branch asks for, or shows that the actor is short.
//!
//! An ask that is short waits, and is tried again at the end of every batch, the smallest first. Meanwhile the home proves its refusal just
//! as for [a call](crate::crank::txn::refusals): it flushes the kernels that may have decided on a credit, and then waits until enough open debits
//! have been committed. Where a call would next wait for the asset's lock, the home declines.

use std::collections::BTreeMap;

use crank_abi::{Address, home_id};
use smallvec::SmallVec;

use crate::actors::ActorName;
use crate::api::id::TaskId;
use crate::api::rules::{DOUBT_MS, GLANCE_FUEL, LOCK_FUEL};
use crate::crank::Crank;
use crate::crank::parts::asks::check_asset;
use crate::escrow::{Change, Offer};
use crate::messages::txn::TxnId;
use crate::streams::parcel::Frame;
use crate::txn::locks::{Age, Item, Lock};
use crate::txn::reservations::held::{Entry, Proof, Shortage, Stage, locks_of};
use crate::txn::reservations::notes::{Answer, Note};
use crate::txn::reservations::{Changes, Ticket};
use crate::{Fault, Memory, NAME_BYTES_MAX, Time};

/// What one review has found of an asset that is lacking. Neither figure can have risen since.
struct Funds {
    free: u64,
    /// With what open debits have set aside, once that is needed.
    total: Option<u64>,
}

impl Crank<'_> {
    /// One that no kernel could have written does nothing.
    pub(super) fn take_reservation(
        &mut self,
        holder: TxnId,
        home: Address<'_>,
        changes: &[Change<'_>],
        wants: u8,
    ) -> Result<(), Fault> {
        let is_known = self.state.txns.reservations.held.get(holder).is_some();
        let is_valid = home.id.len() <= NAME_BYTES_MAX
            && home_id(home.id) == home.id
            && changes.iter().all(|it| check_asset(it.0).is_ok());
        let (Some(changes), true, false) = (Changes::new(changes), is_valid, is_known) else {
            return Ok(());
        };
        let vat = self.state.apps.vat_of(home).filter(|it| self.kernel_of(*it) == self.state.id);
        let Some(vat) = vat else {
            self.answer_ask(holder, Answer::Declined);
            return Ok(());
        };
        let stage = Stage::Reserved { since: Default::default(), is_revoked: false };
        let entry = Entry { home: ActorName::new(vat, home), changes, stage };
        if let Some((mut entry, place, _)) = self.try_to_reserve(holder, entry, wants)? {
            let until = Time(self.state.head.time.0.saturating_add(DOUBT_MS));
            let shortage = Shortage { place, proof: Proof::NotBegun, until, source: self.id };
            entry.stage = Stage::Short(Box::new(shortage));
            self.state.txns.reservations.held.put(holder, entry);
        }
        Ok(())
    }

    /// Frees what was set aside. If the branch has made the changes, the rights that those have freed or spent are the home's.
    pub(super) fn end_reservation(&mut self, holder: TxnId, is_made: bool) -> Result<(), Fault> {
        let entry = self.state.txns.reservations.held.take(holder);
        let Some(entry @ Entry { stage: Stage::Reserved { since, .. }, .. }) = &entry else {
            return Ok(());
        };
        let changes = entry.changes.list();
        let locks = locks_of(&entry.home, &changes);
        self.with_part(&entry.home, TaskId(0), |it| it.home().end_reservation(&changes, is_made))?;
        let txns = &mut self.state.txns;
        if is_made && txns.has_doubts() {
            let debits = changes.iter().zip(&locks[1..]).filter(|it| it.0.1 < 0);
            debits.for_each(|(debit, lock)| txns.doubts.spend(lock.0, debit.1.unsigned_abs()));
        }
        locks
            .into_iter()
            .for_each(|it| txns.release_lock(it.0, Age { began: *since, txn: holder }));
        Ok(())
    }

    /// Has a holder's branch give it up, if it is a reservation. Its root then calls the home, and so goes by its age.
    pub(in crate::crank::txn) fn revoke_reservation(&mut self, holder: TxnId) {
        let Some(mut entry) = self.state.txns.reservations.held.take(holder) else { return };
        if let Stage::Reserved { is_revoked: is_revoked @ false, .. } = &mut entry.stage {
            *is_revoked = true;
            self.answer_ask(holder, Answer::Declined);
        }
        self.state.txns.reservations.held.put(holder, entry);
    }

    /// Tries all that are short again, and refuses those for which that is now certain.
    pub(in crate::crank::txn) fn review_asks(&mut self) -> Result<(), Fault> {
        let lack = |(holder, entry, shortage): (_, &Entry, &Shortage)| {
            let (lock, need) = lack_of(entry, shortage.place);
            (need, holder, lock)
        };
        let mut all = Vec::from_iter(self.state.txns.reservations.held.short().map(lack));
        all.sort_by_key(|it| it.0);
        let mut known = BTreeMap::<Lock, Funds>::new();
        for (need, holder, lock) in all {
            self.fuel += GLANCE_FUEL;
            let mut entry = self.state.txns.reservations.held.take(holder).expect("it is listed");
            if known.get(&lock).is_none_or(|it| it.free >= need) {
                let Some((short, place, free)) = self.try_to_reserve(holder, entry, 0)? else {
                    continue;
                };
                entry = short;
                known.insert(lack_of(&entry, place).0, Funds { free, total: None });
                if let Stage::Short(shortage) = &mut entry.stage
                    && shortage.place != place
                {
                    (shortage.place, shortage.proof) = (place, Proof::NotBegun);
                }
            }
            match self.prove_shortage(holder, &mut entry, &mut known) {
                Some(answer) => self.answer_ask(holder, answer),
                None => self.state.txns.reservations.held.put(holder, entry),
            }
        }
        self.commit_effects()
    }

    /// Answers an ask, unless it is short. Then it is given back, with the place of the lacking asset and how much of that is free.
    fn try_to_reserve(
        &mut self,
        holder: TxnId,
        mut entry: Entry,
        wants: u8,
    ) -> Result<Option<(Entry, u8, u64)>, Fault> {
        // As the youngest, it leaves a lock to whoever waits for that.
        let age = Age { began: self.state.txns.tick(self.state.head.time), txn: holder };
        let changes = entry.changes.list();
        let (locks, table) = (locks_of(&entry.home, &changes), &mut self.state.txns.locks);
        self.fuel += LOCK_FUEL * locks.len() as u64;
        let may_reserve = locks.iter().all(|it| table.take(it.0, it.1, age).is_ok())
            && !self.state.mail.is_suspended(entry.home.vat())
            && self.work.memory != Memory::Full;
        let mut offer = None;
        if may_reserve {
            let places = (0..u8::BITS as usize).filter(|it| wants >> it & 1 != 0);
            let places = SmallVec::<[_; 2]>::from_iter(places);
            let wants = (self.kernel_of(holder.vat).0, &*places);
            offer =
                self.with_part(&entry.home, TaskId(0), |it| it.home().reserve(&changes, wants))?;
        }
        drop(changes);
        if offer == Some(Offer::Reserved) {
            entry.stage = Stage::Reserved { since: age.began, is_revoked: false };
            self.state.txns.reservations.held.put(holder, entry);
            self.answer_ask(holder, Answer::Reserved);
            return Ok(None);
        }
        locks.into_iter().for_each(|it| self.state.txns.release_lock(it.0, age));
        if let Some(Offer::Short { place, free }) = offer {
            return Ok(Some((entry, place as u8, free)));
        }
        self.answer_ask(holder, Answer::Declined);
        Ok(None)
    }

    /// Takes the proof of an ask that is still short as far as it goes, and gives its answer if it has one now.
    fn prove_shortage(
        &mut self,
        holder: TxnId,
        entry: &mut Entry,
        known: &mut BTreeMap<Lock, Funds>,
    ) -> Option<Answer> {
        let Stage::Short(shortage) = &mut entry.stage else { unreachable!("it is short") };
        let Shortage { place, proof, until, .. } = &mut **shortage;
        let (asset, change) = entry.changes.list()[usize::from(*place)];
        let (lock, txns) = (Lock::of(&entry.home, Item::Asset(asset)), &mut self.state.txns);
        let give_up = (*until <= self.state.head.time).then_some(Answer::Declined);
        if let Proof::NotBegun = proof {
            let age = Age { began: Default::default(), txn: holder };
            let (batch, mut kernels) = (self.id.batch, txns.locks.roots_of_others(lock, age));
            kernels.retain(|it| *it != self.state.id);
            for &kernel in kernels.iter().filter(|it| txns.flushes.ask(**it, batch)) {
                self.state.mail.streams.send(kernel, Frame::Flush(batch));
            }
            *proof = Proof::Flushing { batch, kernels };
        }
        let left = match proof {
            Proof::NotBegun => unreachable!("it has begun"),
            Proof::Flushing { batch, kernels } => {
                while kernels.last().is_some_and(|it| txns.flushes.has_answered(*it, *batch)) {
                    kernels.pop();
                }
                if !kernels.is_empty() {
                    return give_up;
                }
                Some(u64::MAX)
            }
            Proof::InDoubt { slack } => slack.checked_sub(txns.doubts.spent(lock)),
        };
        let funds = known.get_mut(&lock).expect("it was found lacking");
        let total = funds.total.get_or_insert_with(|| {
            funds.free.saturating_add(self.set_aside_by_others(&entry.home, (asset, change)))
        });
        let Some((left, now)) = left.zip(total.checked_sub(change.unsigned_abs())) else {
            return Some(Answer::Short(*place));
        };
        *proof = Proof::InDoubt { slack: left.min(now) };
        if self.state.txns.is_busy(lock) { give_up } else { Some(Answer::Declined) }
    }

    fn answer_ask(&mut self, holder: TxnId, answer: Answer) {
        self.add_note(self.kernel_of(holder.vat), &Note::Answer(Ticket(holder.number), answer));
    }
}

/// The lock of the asset in this place, and how much of that is needed.
fn lack_of(entry: &Entry, place: u8) -> (Lock, u64) {
    let (asset, change) = entry.changes.list()[usize::from(place)];
    (Lock::of(&entry.home, Item::Asset(asset)), change.unsigned_abs())
}
