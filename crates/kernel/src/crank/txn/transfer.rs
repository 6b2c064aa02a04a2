//! A transaction's transfers, and its waits for funds.
//!
//! A transfer is one call with no guest to each party's home, all side by side. If one with a deadline finds a party short, the
//! whole attempt ends. The root then takes places in that party's lines, and starts again when it is woken or the deadline has passed.
//! Only a party can say whether it was short then, since its word of funds may still be on its way.

use std::collections::BTreeMap;

use crank_abi::{Address, Ask, ChangeKind, EscrowAsk, Failure, Progress, home_id};
use xxhash_rust::xxh3::xxh3_64;

use crate::actors::ActorName;
use crate::api::id::TaskId;
use crate::api::rules::{EFFECT_FUEL, LAST_TRY_MS};
use crate::collections::encoding::append;
use crate::crank::Crank;
use crate::crank::parts::asks::check_asset;
use crate::crank::txn::amounts::{Asker, HomeChange, Lines, Ruling};
use crate::crank::txn::calls::actor_id;
use crate::crank::writer::Writer;
use crate::escrow::{Birth, Change, Party, Refusal, borrow_all, own_all};
use crate::guest::Halt;
use crate::messages::txn::{
    Deadline, Move, Need, Placing, Setback, Surroundings, TxnId, TxnMessage,
};
use crate::txn::locks::{Item, Lock, Mode};
use crate::txn::record::Record;
use crate::txn::scope::Scope;
use crate::{ActorId, Fault, NAME_BYTES_MAX, Time};

/// Why an `apply` or a `hold` fails that can be neither made nor called short.
pub(in crate::crank) const TOO_LATE: &str =
    "the deadline has passed, and the escrow cannot tell whether the funds were there by then";

/// A transaction takes places for at most so many earlier changes. Any other fails as late if a credit has come since its deadline.
const FUNDED_MAX: usize = 32;

/// How a transfer has ended.
pub(in crate::crank) enum Outcome {
    /// With each party's ruling.
    Made(Vec<Ruling>),
    /// This party cannot make its changes or, with no refusal, does not exist.
    Refused(ActorId, Option<Refusal>),
    /// This party had not answered by the deadline, or cannot tell what it had then.
    Late(ActorId),
}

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
        let changes = parties.iter().flat_map(|party| {
            party.changes.iter().map(move |it| (address_of(party), (it.0.as_str(), it.1)))
        });
        let first = address_of(&parties[0]);
        let mut deadline =
            deadline_ms.map(|at| self.deadline(Time(at), first, changes)).transpose()?;
        // No party is to blame if an earlier wait has taken all the time. So each is asked whether it is short.
        let terms = &self.crank.work.scope.record.terms;
        if let Some(deadline) = &mut deadline
            && terms.lessons.in_line_since.is_some_and(|since| since < deadline.at)
            && deadline.at <= terms.now
            && !terms.lessons.deadlines.contains(deadline)
        {
            deadline.lacks = Some(String::new());
        }
        let outcome = self.change_parties(parties, |_| Asker::Transfer, (deadline, true))?;
        let progress = match &outcome {
            Outcome::Made(_) => Progress::Done,
            Outcome::Refused(party, Some(Refusal::Short(asset))) => {
                Progress::PartyShort(party.address(), asset)
            }
            Outcome::Refused(party, Some(Refusal::Overflow(asset))) => {
                Progress::PartyOverflow(party.address(), asset)
            }
            Outcome::Refused(party, None) => Progress::PartyAbsent(party.address()),
            Outcome::Late(party) => Progress::Late(party.address()),
        };
        append(answer, &progress);
        Ok(())
    }

    /// Has each party's home make its changes, or none. With a deadline it waits for funds, and if that `is_strict` the
    /// transaction does not commit after it.
    pub(in crate::crank) fn change_parties(
        &mut self,
        parties: &[Party],
        asker: impl Fn(&Party) -> Asker,
        (deadline, is_strict): (Option<Deadline>, bool),
    ) -> Result<Outcome, Halt> {
        let (beginning, now) = (self.crank.beginning(), self.crank.work.scope.record.terms.now);
        let (strict, state) = (deadline.as_ref().filter(|_| is_strict), &*self.crank.state);
        // One that was never decided is told the time of its admission, though it runs after all others.
        let is_undecided = state.restores.is_redoing && state.heeds_deadlines();
        let now = if is_undecided { now.max(state.head.time) } else { now };
        match strict {
            // What it has heard of a shortage may be stale, so it asks once more.
            Some(short @ Deadline { lacks: Some(_), .. }) if short.at <= now => {
                let last_try_ends = Some(Time(now.0.saturating_add(LAST_TRY_MS)));
                self.crank.keep_to(Deadline { last_try_ends, ..short.clone() });
            }
            Some(late) if late.at < now => return Ok(Outcome::Late(late.party.clone())),
            Some(deadline) => self.crank.keep_to(deadline.clone()),
            None => {}
        }
        let asks = parties.iter().map(|party| {
            let changes = borrow_all(&party.changes);
            let lines = deadline.as_ref().map_or(Lines::Passes, |it| Lines::until(it, now));
            (
                address_of(party),
                HomeChange { changes, asker: asker(party), lines, is_undoable: true },
            )
        });
        let rulings = self.ask_homes(&Vec::from_iter(asks))?;
        let refusals = Vec::from_iter(
            parties.iter().map(address_of).zip(&rulings).filter(|it| !it.1.is_done()),
        );
        if let [(party, Ruling::Late)] = refusals[..] {
            return Ok(Outcome::Late(actor_id(party)));
        }
        // Funds cannot mend a party that is absent or full.
        let is_short = |it: &Ruling| {
            matches!(it, Ruling::Refused(Refusal::Short(_), _) | Ruling::Unannounced(_))
        };
        let refused = refusals.iter().find(|it| !is_short(it.1)).or(refusals.first());
        let Some(&(party, ruling)) = refused else {
            let Some(late) = strict.filter(|it| it.at < now) else {
                return Ok(Outcome::Made(rulings));
            };
            self.crank.drop_since(beginning);
            return Ok(Outcome::Late(late.party.clone()));
        };
        self.crank.drop_since(beginning);
        if let Some(deadline) = deadline.filter(|it| is_short(ruling) && now < it.at) {
            return Err(self.wait_for_funds(parties, &refusals, deadline));
        }
        let refusal = if let Ruling::Refused(why, _) = ruling { Some(why.clone()) } else { None };
        Ok(Outcome::Refused(actor_id(party), refusal))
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
        let lines = Lines::until(&deadline, self.crank.work.scope.record.terms.now);
        let ruling =
            self.ask_home_now(changes, None, (lines, kind == ChangeKind::ApplyUndoable))?;
        match ruling {
            Ruling::Refused(Refusal::Short(_), _) | Ruling::Unannounced(_) if lines.waits() => {
                Err(self.wait_for_funds(&[], &[(home, &ruling)], deadline))
            }
            Ruling::Done if lines.waits() => {
                let funded = &mut self.crank.work.scope.run.thread.funded;
                let change = (need_of(home, &own_all(changes)), deadline.at);
                if funded.len() < FUNDED_MAX
                    && !change.0.changes.is_empty()
                    && !funded.contains(&change)
                {
                    funded.push(change);
                }
                Ok(ruling)
            }
            ruling => Ok(ruling),
        }
    }

    /// The deadline of the wait that is being asked for. If it may have been computed from the time, an earlier attempt's counts,
    /// until [a check](crate::txn::extensions) shows that it has been extended.
    ///
    /// That attempt may have taken another path. So a wait is known by its asker and its parties. Those may be made anew in each
    /// attempt, so one whose deadline moves with the time is also known by its [shape](Deadline::shape).
    fn deadline<'c>(
        &mut self,
        asked: Time,
        party: Address<'_>,
        changes: impl Iterator<Item = (Address<'c>, Change<'c>)> + Clone,
    ) -> Result<Deadline, Halt> {
        let scope = &mut self.crank.work.scope;
        if scope.run.is_leaf {
            return Err(self.crank.set_back(Setback::NotALeaf));
        }
        let waits = &mut scope.run.thread.path.waits;
        *waits = waits.saturating_add(1);
        let (number, terms) = (*waits, &scope.record.terms);
        let name = name_of((home_id(self.actor.id), number), changes.clone());
        let period_ms = asked.0.wrapping_sub(terms.now.0);
        let shape = (scope.run.rests_on_time())
            .then(|| shape_of((self.actor.actor_type, number), period_ms, changes));
        let earlier = || terms.lessons.deadlines.iter().rev();
        let known = (earlier().find(|it| it.name() == name))
            .or_else(|| earlier().find(|it| shape.is_some() && it.shape() == shape));
        let wait = known.map_or(Deadline::wait_of(name, shape), |it| it.wait);
        let name = wait as u32;
        scope.run.thread.repeated.extend(known.map(Deadline::name));
        if scope.record.terms.lessons.checked_wait() == Some(name) {
            // A recovery gives it the time that it has ended with, and not that of its first attempt.
            let asked = Some(asked).filter(|_| !self.crank.state.restores.is_redoing);
            return Err(self.crank.set_back(Setback::Checked(asked)));
        }
        let mut earlier = scope.record.terms.lessons.deadlines.iter().rev();
        let stands = |at| at == asked || at < asked && scope.run.rests_on_time();
        let same = earlier.find(|it| it.name() == name && stands(it.at)).cloned();
        Ok(same.unwrap_or_else(|| Deadline::new(wait, asked, actor_id(party))))
    }

    #[cold]
    fn wait_for_funds(
        &mut self,
        parties: &[Party],
        refusals: &[(Address<'_>, &Ruling)],
        mut deadline: Deadline,
    ) -> Halt {
        let mut needs = Vec::new();
        for &(party, ruling) in refusals.iter().rev() {
            let (lacks, need) = match ruling {
                Ruling::Refused(Refusal::Short(asset), need) => (Some(asset.clone()), need),
                Ruling::Unannounced(need) => (None, need),
                _ => continue,
            };
            (deadline.party, deadline.lacks) = (actor_id(party), lacks);
            needs.push(need_of(party, need));
        }
        let with_kernel = |party| {
            let vat = self.crank.state.apps.vat_of(address_of(party))?;
            Some((self.crank.kernel_of(vat), party))
        };
        let by_kernel = BTreeMap::from_iter(parties.iter().filter_map(with_kernel));
        let parties = by_kernel.into_iter().map(|it| (it.0, actor_id(address_of(it.1)))).collect();
        let thread = &self.crank.work.scope.run.thread;
        let (funded, repeated) = (thread.funded.clone(), thread.repeated.clone());
        let surroundings = Surroundings { parties, funded, repeated, number: thread.path.waits };
        self.crank.set_back(Setback::Short(needs, deadline.into(), surroundings.into()))
    }
}

impl Crank<'_> {
    /// Makes a root's new attempt [a check](crate::txn::extensions), if one is due.
    #[cold]
    pub(super) fn consider_check(&mut self) {
        let Record { root: Some(root), terms, tape, .. } = &mut *self.work.scope.record else {
            return;
        };
        let may_check = tape.is_blank() && root.doom.is_none() && !self.state.restores.is_redoing;
        if let Some(extensions) = root.extensions.as_ref().filter(|_| may_check)
            && let Some(values) = extensions.begin_attempt(&mut terms.lessons, self.state.head.time)
        {
            (terms.now, terms.seed, terms.placing) = (values.0, values.1, Placing::Fixed);
        }
    }

    /// Precedes the end of a root's attempt.
    pub(super) fn review_deadlines(&mut self, why: Setback) -> Setback {
        let Scope { record, run, .. } = &mut self.work.scope;
        // Only a run of its own shows that nobody has read the time.
        let may_use_time = !run.is_atomic || run.rests_on_time();
        let root = record.root.as_mut().expect("it is a root");
        root.extensions.get_or_insert_default().end_attempt(&mut record.terms, why, may_use_time)
    }

    /// Has the transaction not commit after this deadline, and not wait beyond its end.
    fn keep_to(&mut self, deadline: Deadline) {
        let earliest = &mut self.work.scope.run.thread.deadline;
        if earliest.as_ref().is_none_or(|it| deadline.at < it.at) {
            *earliest = Some(Box::new(Deadline { lacks: None, ..deadline }));
        }
    }

    /// Fails an open transaction of this kernel, as soon as the turn under way has ended.
    pub(in crate::crank) fn fail_after_turn(
        &mut self,
        txn: TxnId,
        failure: Failure,
    ) -> Result<(), Fault> {
        let Some(id) = self.state.txns.get(txn).map(|it| it.terms.id) else { return Ok(()) };
        self.signal(txn.vat, &TxnMessage::Report(id, Setback::Failed(failure)))
    }

    /// What the running transaction goes by in lines. Until it has waited, it comes after all that do.
    pub(super) fn birth(&self) -> Birth {
        let terms = &self.work.scope.record.terms;
        let newest = Birth { at_ms: terms.now.0, task: u64::MAX, vat: u64::MAX };
        terms.lessons.in_line_since.map_or(newest, |since| birth_of(terms.id.txn, since))
    }

    /// Takes a transaction's places at a party, or gives them up.
    pub(super) fn change_places(
        &mut self,
        (txn, since): (TxnId, Time),
        need: &Need,
        change: Move,
    ) -> Result<(), Fault> {
        let is_valid = need.changes.iter().all(|it| check_asset(&it.0).is_ok());
        let Some(name) = &self.own_home(&need.party).filter(|_| is_valid) else { return Ok(()) };
        let changes = &borrow_all(&need.changes);
        let birth = Some(birth_of(txn, since));
        // Another's commit would overwrite a new place. The transaction then runs again, and waits for that lock.
        let may_join =
            !self.state.txns.locks.is_held_against(Lock::of(name, Item::Escrow), Mode::Shared, txn);
        let sleeps = self.with_part(name, TaskId(0), |part| {
            let mut side = part.side(changes, birth);
            match change {
                Move::Join(deadline) => {
                    return may_join && side.join_lines(deadline.map(|it| it.0));
                }
                Move::Announce(deadline) if may_join => side.announce(deadline.0),
                Move::Watch(deadline) if may_join => side.keep_history(deadline.0),
                Move::Announce(_) | Move::Watch(_) => {}
                Move::End(deadline) => side.end_wait(deadline.0),
                Move::Leave(ended) => side.leave_lines(ended.0),
            }
            false
        })? == Some(true);
        // A refusal is no answer here, so nothing need be asked of other roots.
        self.work.scope.run.interrupt = None;
        self.commit_effects()?;
        if matches!(change, Move::Join(_) | Move::Announce(_)) && !sleeps {
            self.signal(txn.vat, &TxnMessage::Wake(txn))
        } else {
            Ok(())
        }
    }

    /// Goes on with what one step could not finish in a line.
    pub(super) fn resume_line(&mut self, party: &ActorId, asset: &str) -> Result<(), Fault> {
        if let Some(name) = &self.own_home(party).filter(|_| check_asset(asset).is_ok()) {
            self.with_part(name, TaskId(0), |part| part.home().resume_line(asset))?;
        }
        self.commit_effects()
    }

    /// The name of a party, if it is a home on this kernel.
    fn own_home(&self, party: &ActorId) -> Option<ActorName> {
        let party = party.address();
        let is_valid = party.id.len() <= NAME_BYTES_MAX && home_id(party.id) == party.id;
        let vat = self.state.apps.vat_of(party)?;
        (is_valid && self.kernel_of(vat) == self.state.id).then(|| ActorName::new(vat, party))
    }
}

/// The [`Deadline::name`] of these changes, which an actor has asked for as the nth with a deadline.
fn name_of<'c>(
    asker: (&str, u32),
    changes: impl Iterator<Item = (Address<'c>, Change<'c>)>,
) -> u32 {
    let mut bytes = Vec::new();
    append(&mut bytes, &asker);
    changes.for_each(|(actor, (asset, amount))| append(&mut bytes, &(actor, asset, amount < 0)));
    xxh3_64(&bytes) as u32
}

/// The [`Deadline::shape`] of such changes, for the asker's type.
fn shape_of<'c>(
    asker: (&str, u32),
    period_ms: u64,
    changes: impl Iterator<Item = (Address<'c>, Change<'c>)>,
) -> u32 {
    let mut bytes = Vec::new();
    append(&mut bytes, &(asker, period_ms));
    changes.filter(|it| it.1.1 < 0).for_each(|debit| append(&mut bytes, &debit));
    xxh3_64(&bytes) as u32
}

fn need_of(party: Address<'_>, changes: &[(String, i64)]) -> Need {
    Need {
        party: actor_id(party),
        changes: changes.iter().filter(|it| it.1 < 0).cloned().collect(),
    }
}

fn birth_of(txn: TxnId, since: Time) -> Birth {
    Birth { at_ms: since.0, task: txn.number, vat: txn.vat.0 }
}

fn address_of(party: &Party) -> Address<'_> {
    Address { actor_type: &party.actor_type, id: &party.id }
}
