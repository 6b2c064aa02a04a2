//! A transaction's changes to escrows.
//!
//! A root that takes no locks makes them in place, like any write. Any other part [holds](crate::txn::holds) what they need, and makes
//! them at the commit. A branch that lacks the rights calls its home, in a call with no guest.

use std::collections::BTreeMap;
use std::mem;

use crank_abi::{
    Address, Ask, ChangeKind, Envelope, EscrowAsk, Failure, Progress, TimerId, home_id,
    parse_branch_id,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::actors::ActorName;
use crate::api::id::TaskId;
use crate::api::rules::{CALL_BYTES, EFFECT_FUEL, LAST_TRY_MS, SIDE_BY_SIDE_BYTES_MAX};
use crate::collections::encoding::{append, decode, encode};
use crate::crank::Crank;
use crate::crank::parts::asks::{
    Changes, Part, check_asset, read_changes, read_changes_into, read_list,
};
use crate::crank::parts::store::FOR_TRANSACTION;
use crate::crank::transfers::asks::check_consent;
use crate::crank::txn::transfer::TOO_LATE;
use crate::crank::writer::Writer;
use crate::escrow::{
    Action, Aim, AskHome, Birth, Branch, Change, Decision, Message, Refusal, Request, Shortage,
    Store, is_predecessors, note_undo, objection_to_destroy, own_all,
};
use crate::guest::Halt;
use crate::messages::txn::{Deadline, Setback};
use crate::parts::ESCROW;
use crate::parts::rows::Rows;
use crate::txn::holds::{Holds, Sums};
use crate::txn::locks::{Item, Lock, Mode};
use crate::txn::record::Wait;
use crate::txn::scope::Interrupt;
use crate::txn::tape::Pin;
use crate::{Fault, Time};

/// The argument of a call with no guest.
#[derive(Serialize, Deserialize)]
pub(super) struct HomeChange<'a> {
    #[serde(borrow)]
    pub changes: Vec<Change<'a>>,
    pub asker: Asker,
    pub lines: Lines,
    pub is_undoable: bool,
}

/// How a change stands to those that wait for the same assets.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Lines {
    /// It has no deadline.
    #[default]
    Passes,
    /// A try of format 7 that may wait, which names no deadline.
    OldWaits,
    /// A last try of format 7, which names its deadline only to the party that was short.
    OldLastTry(Option<(usize, Time)>),
    /// This deadline has come, so a refusal is its answer.
    LastTry(Time),
    /// It may take only what is left after the older places, and otherwise waits until this deadline.
    Waits(Time),
}

impl Lines {
    pub fn until(deadline: &Deadline, now: Time) -> Self {
        if now < deadline.at { Self::Waits(deadline.at) } else { Self::LastTry(deadline.at) }
    }

    pub fn waits(self) -> bool {
        matches!(self, Self::OldWaits | Self::Waits(_))
    }

    fn deadline(self) -> Option<Time> {
        if let Self::Waits(at) | Self::LastTry(at) = self { Some(at) } else { None }
    }

    /// The deadline of a last try.
    fn passed_deadline(self) -> Option<Time> {
        match self {
            Self::Passes | Self::OldWaits | Self::Waits(_) => None,
            Self::OldLastTry(lacks) => Some(lacks.map_or(Time(u64::MAX), |it| it.1)),
            Self::LastTry(deadline) => Some(deadline),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(in crate::crank) enum Asker {
    /// A part of the same actor. A branch names the split that it has last heard of, and the places of the assets for which it wants rights.
    Part { split: Option<u64>, wants: Option<Vec<usize>> },
    /// Any actor, for one party of a transfer.
    Transfer,
    /// A part of the same actor, for a timer that the callee has set. This alone may go to a branch.
    CancelTimer(TimerId),
    /// The same for [a workflow](crate::crank::transfers), which may name the split or recovery of the actor that it means.
    Workflow { aim: Aim, known_by: Option<u64> },
}

/// Its result.
#[derive(Serialize, Deserialize)]
pub(in crate::crank) enum Ruling {
    Done,
    /// With all that the transaction would have needed of these assets.
    Refused(Refusal, Vec<(String, i64)>),
    Absent,
    /// Done for a workflow, under this recovery.
    Made(u64),
    /// The funds are there, but the home cannot show that they were by the deadline.
    Late,
    /// It would wait for a recall, so the home must first know of its deadline. With all that it needs.
    Unannounced(Vec<(String, i64)>),
}

impl Ruling {
    pub fn is_done(&self) -> bool {
        matches!(self, Self::Done | Self::Made(_))
    }
}

/// What a part makes of some changes.
enum Tried {
    Ruled(Ruling),
    AskHome(Option<Vec<usize>>),
}

/// Why a part has not decided on the funds.
enum Undecided {
    AskHome(Option<Vec<usize>>),
    Late,
    Unannounced,
}

impl Undecided {
    fn into_tried(self, need: &[Change<'_>]) -> Tried {
        match self {
            Self::AskHome(wants) => Tried::AskHome(wants),
            Self::Late => Tried::Ruled(Ruling::Late),
            Self::Unannounced => Tried::Ruled(Ruling::Unannounced(own_all(need))),
        }
    }
}

/// What a transaction holds of an asset and does not use, since those changes were dropped or belong to an earlier pass.
/// A debit with a deadline must not pass the line by that, so it counts as free while the home decides.
struct Unused<'a> {
    asset: &'a str,
    /// That of its hold.
    place: usize,
    amount: i64,
    /// How much of it the debit takes.
    taken: i64,
}

/// Who has asked a home, as far as that matters there.
#[derive(Clone, Copy, Default)]
struct Manner<'a> {
    wants: Option<(u32, &'a [usize])>,
    birth: Option<Birth>,
    lines: Lines,
    /// Whether every call that runs beside it goes to a home.
    is_transfer: bool,
    /// Whether the changes are only held, and a workflow ends that hold after the commit.
    leaves_hold: bool,
    /// Whether they are all that their transaction does, so that nothing else rests on a refusal.
    is_workflows: bool,
    /// Whether they are an `apply` or a `hold`, which unlike a transfer may commit after their deadline.
    outlasts_deadline: bool,
}

impl Writer<'_, '_> {
    /// Answers an ask to the escrow in a transaction, and gives its fuel. Gives nothing if it is answered as anywhere else.
    pub(super) fn change_in_transaction(
        &mut self,
        ask: EscrowAsk<'_>,
        answer: &mut Vec<u8>,
    ) -> Result<Option<u64>, Halt> {
        let is_home = parse_branch_id(self.actor.id).is_none();
        if let EscrowAsk::Transfer(deadline_ms, legs) = ask {
            return self.transfer_now(legs, deadline_ms, answer).map(Some);
        }
        if !self.program.has_escrow(self.actor.actor_type) {
            return Ok(None);
        }
        crate::crank::conflicts::check(self, &Ask::Escrow(ask))?;
        let ruling = match ask {
            EscrowAsk::Change(kind, list) => {
                self.change_now(kind, read_changes_into(list, &mut Changes::new())?)?
            }
            EscrowAsk::ChangeUntil(kind, deadline_ms, list) => {
                self.change_when_possible(kind, &read_changes(list)?, deadline_ms)?
            }
            EscrowAsk::Deposit(list) if is_home => match add_up(&read_list(list)?) {
                Ok(changes) => self.change_now(ChangeKind::Apply, &changes)?,
                Err(asset) => Ruling::Refused(Refusal::Overflow(asset.into()), Vec::new()),
            },
            EscrowAsk::Split if is_home => return self.split_at_commit(answer).map(Some),
            _ => return Ok(None),
        };
        let progress = match &ruling {
            Ruling::Done | Ruling::Made(_) => Progress::Done,
            Ruling::Refused(Refusal::Short(asset), _) => Progress::Short(asset),
            Ruling::Refused(Refusal::Overflow(asset), _) => Progress::Overflow(asset),
            Ruling::Absent => Progress::Objection("the actor was destroyed"),
            Ruling::Late | Ruling::Unannounced(_) => Progress::Objection(TOO_LATE),
        };
        append(answer, &progress);
        Ok(Some(EFFECT_FUEL))
    }

    /// A later change of the same transaction could otherwise wait for branches that are not open yet.
    fn split_at_commit(&mut self, answer: &mut Vec<u8>) -> Result<u64, Halt> {
        let mut part = Part::new(self).expect("its program has an escrow");
        match part.objection_to_split() {
            Some(why) => append(answer, &Progress::Objection(&why)),
            None => {
                part.store().send_home(&Message::Split);
                part.store().writer().crank.work.effects.undos.note_effect();
                append(answer, &Progress::Done);
            }
        }
        Ok(part.finish()?)
    }

    fn change_now(&mut self, kind: ChangeKind, changes: &[Change<'_>]) -> Result<Ruling, Halt> {
        let is_undoable = kind == ChangeKind::ApplyUndoable;
        match self.try_changes(changes, Manner::default())? {
            Tried::Ruled(Ruling::Done) => {
                self.note_changes(changes, is_undoable).map(|()| Ruling::Done)
            }
            Tried::Ruled(ruling) => Ok(ruling),
            Tried::AskHome(wants) => {
                self.ask_home_now(changes, wants, (Lines::Passes, is_undoable))
            }
        }
    }

    /// Has the running actor's home decide.
    pub(super) fn ask_home_now(
        &mut self,
        changes: &[Change<'_>],
        wants: Option<Vec<usize>>,
        (lines, is_undoable): (Lines, bool),
    ) -> Result<Ruling, Halt> {
        let to = Address { id: home_id(self.actor.id), ..self.actor };
        let heard = Rows::new(&self.crank.state.actors, self.name).heard()?;
        let asker = Asker::Part { split: (to != self.actor).then_some(heard.split), wants };
        let change = HomeChange { changes: changes.to_vec(), asker, lines, is_undoable };
        Ok(self.ask_homes(&[(to, change)])?.remove(0))
    }

    /// Makes calls with no guest.
    pub(super) fn ask_homes(
        &mut self,
        asks: &[(Address<'_>, HomeChange<'_>)],
    ) -> Result<Vec<Ruling>, Halt> {
        let arguments =
            Vec::from_iter(asks.iter().map(|it| encode(&mut Vec::new(), &it.1).to_vec()));
        let calls = asks.iter().zip(&arguments).map(|(it, argument)| Envelope {
            to: it.0,
            method: ESCROW,
            argument,
        });
        let (calls, mut outcomes) = (Vec::from_iter(calls), SmallVec::<[_; 2]>::new());
        // More than go side by side would each take a round trip.
        while let rest @ [_, ..] = &calls[outcomes.len()..] {
            let mut bytes = 0;
            let group = rest.iter().take_while(|it| {
                bytes += it.argument.len() + CALL_BYTES;
                bytes <= SIDE_BY_SIDE_BYTES_MAX
            });
            outcomes.extend(self.call_all(&rest[..group.count().max(1)])?);
        }
        let successes =
            outcomes.into_iter().collect::<Result<Vec<_>, _>>().map_err(Halt::failure)?;
        let rulings: Option<Vec<Ruling>> = successes.iter().map(|it| decode(&it.result)).collect();
        let rulings = rulings.ok_or_else(|| Halt::violation("a home's ruling is malformed"))?;
        successes.iter().for_each(|success| self.take_undos(success));
        if rulings.iter().all(Ruling::is_done) {
            self.crank.work.effects.undos.note_escrow_change(true, None);
        }
        Ok(rulings)
    }

    /// Runs such a call at the home. Its ruling is left as the crank's answer.
    pub(super) fn change_for(
        mut self,
        asker: Address<'_>,
        argument: &[u8],
    ) -> Result<Result<(), Failure>, Fault> {
        match self.rule_for(asker, argument) {
            Ok(ruling) => {
                self.crank.answer_instead(encode(&mut Vec::new(), &ruling));
                Ok(Ok(()))
            }
            Err(halt) => halt.into_failure().map(Err),
        }
    }

    fn rule_for(&mut self, from: Address<'_>, argument: &[u8]) -> Result<Ruling, Halt> {
        let change = decode(argument);
        if let Some(HomeChange { asker: Asker::CancelTimer(timer), .. }) = change {
            return self.cancel_for_other_part(timer);
        }
        let change = change.filter(|_| parse_branch_id(self.actor.id).is_none());
        let HomeChange { changes, asker, lines, is_undoable } =
            change.ok_or_else(|| Halt::violation("a change is malformed"))?;
        changes.iter().try_for_each(|it| check_asset(it.0))?;
        self.enter()?;
        self.lock(Item::Escrow, Mode::Shared)?;
        let status = Rows::new(&self.crank.state.actors, self.name).status()?.unwrap_or_default();
        let birth = (lines != Lines::Passes).then(|| self.crank.birth());
        let outlasts_deadline =
            !matches!(asker, Asker::Transfer | Asker::Workflow { aim: Aim::Move, .. });
        let mut manner = Manner { birth, lines, outlasts_deadline, ..Manner::default() };
        // The try has been on its way, or has waited here, until after its deadline.
        if let Lines::Waits(deadline) = lines
            && outlasts_deadline
            && deadline < self.crank.state.head.time
            && !self.crank.work.scope.run.is_repeat
            && self.crank.state.heeds_deadlines()
        {
            manner.lines = Lines::LastTry(deadline);
        }
        match &asker {
            Asker::Part { split: Some(number), .. }
            | Asker::Workflow { known_by: Some(number), .. }
                if is_predecessors(*number, status.ended()) =>
            {
                return Ok(Ruling::Absent);
            }
            Asker::Part { split: Some(_), .. }
                if !Part::new(self).expect("its program has an escrow").exists()? =>
            {
                return Ok(Ruling::Absent);
            }
            Asker::Part { wants, .. } => {
                manner.wants = parse_branch_id(from.id).map(|it| it.1).zip(wants.as_deref());
            }
            Asker::CancelTimer(_) => unreachable!("it was served above"),
            Asker::Transfer | Asker::Workflow { .. } => {
                // The asker's kernel has checked this, but may run an earlier version.
                if matches!(asker, Asker::Transfer | Asker::Workflow { aim: Aim::Move, .. }) {
                    let active = self.crank.state.apps.active_for(self.actor.actor_type);
                    check_consent(active.unwrap_or(self.program), from, self.actor)?;
                }
                manner.is_workflows = matches!(asker, Asker::Workflow { .. });
                manner.leaves_hold = matches!(asker, Asker::Workflow { aim: Aim::Hold, .. });
                if !Part::new(self).expect("its program has an escrow").exists()? {
                    return Ok(Ruling::Absent);
                }
                manner.is_transfer = true;
            }
        }
        let Tried::Ruled(ruling) = self.try_changes(&changes, manner)? else {
            unreachable!("it is the home")
        };
        match (&ruling, asker) {
            (Ruling::Done, Asker::Workflow { aim, .. }) => {
                if aim != Aim::Undo {
                    self.remember_undo()?;
                }
                Ok(Ruling::Made(status.recovery()))
            }
            (Ruling::Done, _) => self.note_changes(&changes, is_undoable).map(|()| ruling),
            _ => Ok(ruling),
        }
    }

    /// Notes changes that this part has made, for the workflow that may have called the transaction.
    fn note_changes(&mut self, changes: &[Change<'_>], is_undoable: bool) -> Result<(), Halt> {
        if changes.is_empty() {
            return Ok(());
        }
        let effects = &mut self.crank.work.effects;
        effects.claims.note_change();
        effects.undos.note_escrow_change(is_undoable, None);
        if !is_undoable || !self.crank.work.scope.record.terms.keeps_undos {
            return Ok(());
        }
        if parse_branch_id(self.actor.id).is_none() {
            self.remember_undo()?;
        }
        let mut part = Part::new(self).expect("its program has an escrow");
        let recovery = part.store().status().unwrap_or_default().recovery();
        let registered = part.register_undo(Action::Apply, changes, recovery);
        self.crank.fuel += part.finish()?;
        registered
    }

    /// Has the running home remember its `destroy`, so that no undo reaches a successor.
    fn remember_undo(&mut self) -> Result<(), Fault> {
        let name = self.name;
        let note = |it: &mut Crank<'_>| it.with_part(name, TaskId(0), |it| note_undo(it.store()));
        if self.holds_amounts() { self.crank.apart(note) } else { note(self.crank) }.map(drop)
    }

    fn holds_amounts(&self) -> bool {
        let scope = &self.crank.work.scope;
        scope.holds_amounts() && !scope.record.holds.is_locked(self.name)
    }

    /// Whether the running home has anything stored, and needs no constructor to run.
    fn is_established(&mut self) -> Result<bool, Fault> {
        let exists = Part::new(self).expect("its program has an escrow").exists()?;
        Ok(exists && self.crank.state.actors.exists(self.name))
    }

    /// Tries changes at the running part.
    fn try_changes(&mut self, changes: &[Change<'_>], manner: Manner<'_>) -> Result<Tried, Halt> {
        let ask = self.crank.work.scope.run.next_ask();
        let what = self.crank.work.scope.record.tape.has_pin(ask).then(|| self.hash_of(changes));
        let (is_branch, scope) = (parse_branch_id(self.actor.id).is_some(), &self.crank.work.scope);
        match what.and_then(|what| scope.record.tape.pinned(ask, what)) {
            Some(Pin::AskedHome(wants)) => return Ok(Tried::AskHome(wants.clone())),
            Some(Pin::Late) => return Ok(Tried::Ruled(Ruling::Late)),
            Some(pin @ (Pin::Refused(it) | Pin::RefusedWithoutLock(it))) => {
                let ruling = Ruling::Refused(it.0.clone(), it.1.clone());
                if let Pin::RefusedWithoutLock(_) = pin {
                    self.crank.note_unlocked_refusal(ask);
                }
                return Ok(Tried::Ruled(ruling));
            }
            _ if is_branch && scope.record.terms.lessons.avoids_branches => {
                return Ok(Tried::AskHome(None));
            }
            _ => {}
        }
        if self.holds_amounts() && !is_branch && !self.is_established()? {
            // A hold would leave a trace of an actor that may never come to be, and the handler's end would not see the change.
            self.lock_escrow()?;
        }
        // One with a deadline is refused for how things stood then, which nothing can change.
        let is_read = manner.lines == Lines::Passes && !manner.is_workflows;
        // A rehearsal must get the answer that the real run will.
        let may_refuse_at_once = is_read && !self.crank.state.restores.is_redoing;
        let is_read = is_read && self.crank.orders_refusals();
        if !is_branch && self.crank.minds_locks() {
            self.lock_credits(changes, manner.wants.is_some())?;
            self.crank.work.scope.run.refuses_at_once =
                may_refuse_at_once && self.tries_again_if_refused(changes);
        }
        let tried = match self.holds_amounts() {
            true => self.hold_changes(changes, manner),
            false => self.make_changes(changes, manner),
        };
        self.crank.work.scope.run.refuses_at_once = false;
        let tried = tried?;
        self.crank.pass_on_interrupt()?;
        let pin = match &tried {
            Tried::Ruled(Ruling::Refused(refusal, need)) => {
                self.check_own_branches(self.branch_bit(), manner)?;
                let mut pin: fn(_) -> _ = Pin::Refused;
                if is_read && !is_branch && !self.lock_refusal(refusal)? {
                    self.crank.note_unlocked_refusal(ask);
                    pin = Pin::RefusedWithoutLock;
                }
                let takes_locks = self.crank.work.scope.record.takes_locks;
                takes_locks.then(|| pin(Box::new((refusal.clone(), need.clone()))))
            }
            Tried::Ruled(Ruling::Late) => {
                self.crank.work.scope.record.takes_locks.then_some(Pin::Late)
            }
            Tried::Ruled(_) => {
                if is_branch {
                    let root = self.crank.kernel_of(self.crank.work.scope.record.id().vat);
                    let (bit, thread) = (self.branch_bit(), &mut self.crank.work.scope.run.thread);
                    thread.path.branches |= bit;
                    thread.is_at_branch |= root != self.crank.state.id;
                }
                None
            }
            Tried::AskHome(wants) => Some(Pin::AskedHome(wants.clone())),
        };
        if let Some(pin) = pin {
            let what = self.hash_of(changes);
            self.crank.work.scope.record.tape.pin(ask, what, pin);
        }
        Ok(tried)
    }

    /// What stands for the running actor among those that a transaction has changed at a branch.
    fn branch_bit(&self) -> u64 {
        let Address { actor_type, id } = self.actor;
        1 << (xxh3_64_with_seed(home_id(id).as_bytes(), xxh3_64(actor_type.as_bytes())) % 64)
    }

    /// Tells the changes of one pinned answer from others.
    fn hash_of(&mut self, changes: &[Change<'_>]) -> u64 {
        xxh3_64_with_seed(
            encode(&mut self.crank.work.scratch, &changes),
            xxh3_64(self.name.bytes()),
        )
    }

    /// A home must not refuse what the transaction itself has put in or held at a branch.
    fn check_own_branches(&mut self, bit: u64, manner: Manner<'_>) -> Result<(), Halt> {
        let status = Rows::new(&self.crank.state.actors, self.name).status()?.unwrap_or_default();
        let scope = &self.crank.work.scope;
        if status.branches() == 0 || scope.record.terms.lessons.avoids_branches {
            Ok(())
        } else if scope.run.thread.path.branches & bit != 0 {
            Err(self.crank.set_back(Setback::AtBranch))
        } else if scope.run.is_leaf && !manner.is_transfer {
            Err(self.crank.set_back(Setback::NotALeaf))
        } else {
            Ok(())
        }
    }

    fn make_changes(&mut self, changes: &[Change<'_>], manner: Manner<'_>) -> Result<Tried, Halt> {
        let record = &self.crank.work.scope.record;
        let has_waited = record.terms.lessons.in_line_since.is_some();
        // The line's history would take the earlier changes of this run for others'.
        if manner.lines.passed_deadline().is_some() && has_waited && !record.takes_locks {
            return Err(self.crank.begin_locking());
        }
        let mut part = Part::new(self).expect("its program has an escrow");
        let action = if manner.leaves_hold { Action::Hold } else { Action::Apply };
        let tried = part.attempt(action, changes, manner);
        self.crank.fuel += part.finish()?;
        let takes_locks = self.crank.work.scope.record.takes_locks;
        Ok(match tried {
            Ok(Decision::Done) => Tried::Ruled(Ruling::Done),
            Ok(Decision::Refused(refusal)) if manner.birth.is_none() || takes_locks => {
                Tried::Ruled(Ruling::Refused(refusal.into_owned(), own_all(changes)))
            }
            // To wait, it must know what it needs in all, and its recalls must outlast the run.
            Ok(_) | Err(Undecided::Unannounced) if !takes_locks => {
                return Err(self.crank.begin_locking());
            }
            Ok(_) => return Err(Fault::Damaged("a whole actor waits for rights".into()).into()),
            Err(Undecided::AskHome(wants)) => {
                let assets = wants.iter().flatten().map(|place| changes[*place].0.to_owned());
                let asked = (self.name.clone(), Vec::from_iter(assets));
                self.crank.work.scope.run.asked.extend(Some(asked).filter(|it| !it.1.is_empty()));
                Tried::AskHome(wants)
            }
            Err(why) => why.into_tried(changes),
        })
    }

    fn hold_changes(&mut self, changes: &[Change<'_>], manner: Manner<'_>) -> Result<Tried, Halt> {
        let (mut sums, mut shortfalls) = (SmallVec::<[_; 2]>::new(), SmallVec::<[_; 2]>::new());
        let (mut places, mut unused) = (SmallVec::<[_; 2]>::new(), Vec::new());
        for &(asset, change) in changes {
            self.lock(Item::Asset(asset), Mode::Partial)?;
            let scope = &mut self.crank.work.scope;
            let place = scope.record.holds.find(self.name, asset);
            let hold = *scope.record.holds.at(place);
            let Some(sum) =
                scope.run.sums.of(hold).checked_add(change).filter(|it| *it != i64::MIN)
            else {
                let refusal = if change < 0 { Refusal::Short } else { Refusal::Overflow };
                return Ok(Tried::Ruled(Ruling::Refused(refusal(asset.into()), own_all(changes))));
            };
            sums.push((asset, sum));
            places.push(place);
            let used = (sum - change).min(0);
            if let Some(deadline) = manner.lines.deadline()
                && (hold.lowest < used && sum < used && !scope.run.is_repeat)
                && !scope.record.holds.has_grant((hold.number, sum, deadline))
            {
                let (amount, taken) = (used - hold.lowest, used - sum.max(hold.lowest));
                unused.push(Unused { asset, place, amount, taken });
                shortfalls.push((asset, sum - used));
            } else {
                // One of zero stays, since a branch names its wants by their places.
                shortfalls.push((asset, hold.shortfall(sum)));
            }
        }
        let opens = manner.leaves_hold && self.crank.work.scope.record.holds.left_at().is_none();
        if opens || shortfalls.iter().any(|it| it.1 != 0) {
            let (name, ticket) = (self.name, self.crank.state.head.number + 1);
            let tried = self.crank.apart(|crank| {
                crank.with_part(name, TaskId(ticket), |part| {
                    unused.iter().for_each(|it| part.shift_hold(it, -it.amount, it.amount));
                    let tried = part.attempt(Action::Reserve, &shortfalls, manner);
                    for it in &unused {
                        let taken = if matches!(tried, Ok(Decision::Done)) { it.taken } else { 0 };
                        part.shift_hold(it, it.amount - taken, -it.amount);
                    }
                    match tried {
                        Ok(Decision::Wait(change)) => {
                            part.store().add_waiter(change, FOR_TRANSACTION)
                        }
                        Ok(Decision::Done) if opens => part.home().open_hold(),
                        _ => {}
                    }
                    tried
                })
            })?;
            match tried.ok_or_else(|| Halt::violation("this type no longer has an escrow"))? {
                Ok(Decision::Done) => self.crank.work.scope.record.has_grown = true,
                Ok(Decision::Refused(refusal)) => {
                    return Ok(Tried::Ruled(Ruling::Refused(refusal.into_owned(), own_all(&sums))));
                }
                Ok(Decision::Wait(_)) => {
                    let head = &mut self.crank.state.head;
                    head.number = head.number.max(ticket);
                    return Err(self.crank.wait(Wait::Rights { ticket, vat: name.vat() }));
                }
                Err(why) => return Ok(why.into_tried(&sums)),
            }
        }
        let scope = &mut self.crank.work.scope;
        for ((&(_, change), &(_, sum)), &place) in changes.iter().zip(&sums).zip(&places) {
            let hold = scope.record.holds.at(place);
            if !scope.run.is_rehearsal {
                hold.reach(sum);
            }
            let hold = *hold;
            if !manner.leaves_hold {
                scope.run.sums.add(hold, change);
            }
            if let Some(deadline) = manner.lines.deadline()
                && change < 0
                && !scope.run.is_rehearsal
            {
                scope.record.holds.add_grant((hold.number, sum, deadline));
            }
        }
        if opens {
            scope.record.holds.leave_at(self.name);
        }
        Ok(Tried::Ruled(Ruling::Done))
    }

    /// Takes a whole actor's escrow for this transaction alone. From its start on, it then changes that in place.
    pub(super) fn lock_escrow(&mut self) -> Result<(), Halt> {
        let status = Rows::new(&self.crank.state.actors, self.name).status()?.unwrap_or_default();
        // Its `destroy` fails, and a recall must not wait for that.
        if objection_to_destroy(&status, false).is_some() {
            return self.lock(Item::Escrow, Mode::Shared);
        }
        self.lock(Item::Escrow, Mode::Exclusive)?;
        if !self.holds_amounts() {
            return Ok(());
        }
        let holds = self.crank.work.scope.record.holds.lock(self.name);
        if holds.is_empty() {
            return Ok(());
        }
        self.crank.apart(|crank| crank.end_holds(&holds, &Sums::default()))?;
        Err(self.crank.interrupt(Interrupt::Again))
    }
}

impl Part<'_, '_, '_> {
    /// Changes what the home has reserved for a hold, and the lowest point of that hold.
    fn shift_hold(&mut self, unused: &Unused<'_>, reserved: i64, lowest: i64) {
        self.home().shift_reserved(unused.asset, reserved);
        self.store().writer().crank.work.scope.record.holds.at(unused.place).lowest += lowest;
    }

    fn attempt<'n>(
        &mut self,
        action: Action,
        changes: &[Change<'n>],
        manner: Manner<'_>,
    ) -> Result<Decision<'n>, Undecided> {
        if let Some(number) = self.branch() {
            return Branch::load(self.store(), number)
                .attempt(action, changes)
                .map(|()| Decision::Done)
                .map_err(|AskHome { wants }| Undecided::AskHome(wants));
        }
        let decision = self.attempt_at_home(action, changes, manner)?;
        if manner.birth.is_some() {
            self.keep_history(decision, changes, manner)?;
        }
        // One that waits for funds is woken when a hold is freed.
        if let (Decision::Refused(refusal), false) = (decision, manner.lines.waits()) {
            self.check_refusal(refusal, changes, manner.lines != Lines::Passes);
        }
        Ok(decision)
    }

    fn attempt_at_home<'n>(
        &mut self,
        action: Action,
        changes: &[Change<'n>],
        manner: Manner<'_>,
    ) -> Result<Decision<'n>, Undecided> {
        if let Some(deadline) = manner.lines.passed_deadline() {
            if let Some(decision) = self.refuse_last_try(changes, manner.birth, deadline) {
                return Ok(decision);
            }
            if self.is_late(changes, manner, deadline) {
                return Err(Undecided::Late);
            }
        } else if let Some(decision) = self.side(changes, manner.birth).yield_to_others() {
            return Ok(decision);
        }
        let writer = self.store().writer();
        let (record, now) = (&writer.crank.work.scope.record, writer.crank.state.head.time);
        let waited_ms = now.0.saturating_sub(record.terms.now.0);
        Ok(self.home().attempt(Request { action, changes, wants: manner.wants, waited_ms }))
    }

    /// Follows the decision on a change with a deadline, for the sake of later last tries.
    #[inline(never)]
    fn keep_history(
        &mut self,
        decision: Decision<'_>,
        changes: &[Change<'_>],
        Manner { birth, lines, outlasts_deadline, .. }: Manner<'_>,
    ) -> Result<(), Undecided> {
        let is_redoing = self.store().writer().crank.state.restores.is_redoing;
        let mut side = self.side(changes, birth);
        match (decision, lines) {
            (Decision::Done, Lines::Waits(at) | Lines::LastTry(at)) if !outlasts_deadline => {
                side.note_grant(at.0)
            }
            (Decision::Done, _) => side.note_grant(u64::MAX),
            (Decision::Wait(_), Lines::Waits(at))
                if !is_redoing
                    && changes.iter().any(|it| it.1 < 0 && !side.is_expected(it.0, at.0)) =>
            {
                return Err(Undecided::Unannounced);
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether a last try that the lines let through must fail all the same, since its funds may have come after the deadline.
    #[inline(never)]
    fn is_late(&mut self, changes: &[Change<'_>], manner: Manner<'_>, deadline: Time) -> bool {
        let Crank { state, work, .. } = self.store().writer().crank;
        let (terms, birth) = (&work.scope.record.terms, manner.birth.unwrap_or_default());
        // One that is asked for after its deadline does not wait, and goes by the present.
        let was_in_time = terms.began.time().0.min(birth.at_ms) < deadline.0
            || state.restores.is_redoing && terms.now < deadline;
        let is_repeat = work.scope.run.is_repeat || !state.heeds_deadlines();
        let applies = was_in_time && manner.outlasts_deadline && !is_repeat;
        // With no place it has never been short, unless word of that was lost. So it may only be slow, or have waited for another change.
        let has_waited = terms.lessons.in_line_since.is_some() && !manner.is_workflows;
        let is_overdue = state.head.time.0 > deadline.0.saturating_add(LAST_TRY_MS);
        applies && self.side(changes, manner.birth).is_late(deadline.0, is_overdue && !has_waited)
    }

    /// Gives nothing if the lines let it through. It interrupts the run if the answer is not certain yet.
    fn refuse_last_try<'n>(
        &mut self,
        changes: &[Change<'n>],
        birth: Option<Birth>,
        deadline: Time,
    ) -> Option<Decision<'n>> {
        let looks_back = self.store().writer().crank.state.heeds_deadlines();
        let Some((asset, shortage)) = self.side(changes, birth).shortage_at(deadline.0, looks_back)
        else {
            // It passes places that look short, so the credits that are on their way to those must come first.
            let is_interrupted = self.store().writer().crank.work.scope.is_interrupted();
            let asset = changes.first().filter(|_| is_interrupted)?.0;
            return Some(Decision::Refused(Refusal::Short(asset)));
        };
        match shortage {
            Shortage::Certain => {}
            Shortage::BehindOthers => {
                let places = self.side(changes, birth).places_in_the_way(asset);
                let writer = self.store().writer();
                writer.crank.check_places(writer.name, &places);
            }
            Shortage::BehindDebits => {
                let Writer { crank, name, .. } = self.store().writer();
                let lock = Lock::of(name, Item::Asset(asset));
                _ = crank.pass_lock(lock, Mode::Exclusive, name.vat());
            }
            Shortage::BehindRecall => return Some(self.side(changes, birth).await_rights(asset)),
        }
        Some(Decision::Refused(Refusal::Short(asset)))
    }
}

impl Crank<'_> {
    /// Has the kernel act on one part of an escrow. Gives nothing if no module has that.
    pub(super) fn with_part<T>(
        &mut self,
        name: &ActorName,
        id: TaskId,
        work: impl FnOnce(&mut Part<'_, '_, '_>) -> T,
    ) -> Result<Option<T>, Fault> {
        let actor = name.address().ok_or_else(|| Fault::Damaged("a hold has no actor".into()))?;
        let Some(program) = &self.state.apps.with_escrow(actor.actor_type).cloned() else {
            return Ok(None);
        };
        let mut task =
            self.callee_task(name.vat(), self.work.scope.record.terms.origin, Default::default());
        task.id = id;
        let vat = mem::replace(&mut self.vat, name.vat());
        let mut writer = Writer { crank: self, task: &task, program, actor, name };
        let mut part = Part::new(&mut writer).expect("its program has an escrow");
        let result = work(&mut part);
        self.fuel += part.finish()?;
        self.vat = vat;
        self.work.scope.spare.keep_task(task);
        Ok(Some(result))
    }

    /// Frees the running transaction's holds, and makes the changes of its run.
    pub(super) fn settle_holds(&mut self) -> Result<(), Fault> {
        if self.work.scope.record.holds.is_empty() {
            return Ok(());
        }
        let scope = &mut self.work.scope;
        let (mut holds, sums) =
            (mem::take(&mut scope.record.holds), mem::take(&mut scope.run.sums));
        match holds.left_at() {
            None => self.end_holds(&holds, &sums)?,
            Some(home) => {
                let debits =
                    holds.iter().filter(|it| it.2.lowest < 0).map(|it| (it.1, it.2.lowest));
                self.with_part(home, TaskId(0), |part| {
                    debits.for_each(|it| part.home().keep_hold(it))
                })?;
            }
        }
        holds.clear();
        self.work.scope.record.holds = holds;
        Ok(())
    }

    pub(super) fn end_holds(&mut self, holds: &Holds, sums: &Sums) -> Result<(), Fault> {
        if let Some(name) = holds.left_at() {
            self.with_part(name, TaskId(0), |part| {
                let recovery = part.home().recovery();
                part.home().end_hold(&[], false, recovery)
            })?;
        }
        let held =
            SmallVec::<[_; 4]>::from_iter(holds.iter().filter(|it| it.2.lowest != it.2.highest));
        if !self.state.txns.doubts.is_empty() {
            for &(actor, asset, hold) in held.iter().filter(|it| sums.of(it.2) < 0) {
                let lock = Lock::of(actor, Item::Asset(asset));
                self.state.txns.doubts.spend(lock, sums.of(hold).unsigned_abs());
            }
        }
        for of_one in held.chunk_by(|a, b| a.0 == b.0) {
            self.with_part(of_one[0].0, TaskId(0), |part| {
                let ends =
                    of_one.iter().map(|it| (it.1, [it.2.lowest, it.2.highest], sums.of(it.2)));
                if let Some(number) = part.branch() {
                    return ends.for_each(|it| {
                        Branch::load(part.store(), number).settle(it.0, it.1, it.2)
                    });
                }
                let mut home = part.home();
                ends.for_each(|(asset, held, change)| home.settle(asset, held, change));
            })?;
        }
        Ok(())
    }

    /// Follows the roll-back of a run in which branches have asked for rights. Each change would otherwise ask anew.
    pub(super) fn remember_asks_for_rights(&mut self) -> Result<(), Fault> {
        for (branch, assets) in mem::take(&mut self.work.scope.run.asked) {
            self.apart(|crank| {
                crank.with_part(&branch, TaskId(0), |part| {
                    let number = part.branch().expect("only a branch asks");
                    Branch::load(part.store(), number).note_asked(&assets);
                })
            })?;
        }
        Ok(())
    }
}

/// A deposit's amounts by asset, or an asset for which they are negative or too much.
fn add_up<'a>(amounts: &[Change<'a>]) -> Result<Vec<Change<'a>>, &'a str> {
    let mut sums = BTreeMap::<_, i64>::new();
    for &(asset, amount) in amounts {
        let sum = sums.entry(asset).or_default();
        *sum = sum.checked_add(amount).filter(|_| amount > 0).ok_or(asset)?;
    }
    Ok(sums.into_iter().collect())
}
