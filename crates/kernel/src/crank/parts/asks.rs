//! What a guest asks of its actor's escrow.
//!
//! A change stands or falls with the crank that is told it is done. At the home it is made in that crank, after a wait if
//! need be. A branch that lacks the rights calls the home, whose yes comes with an [undo](crate::tasks::undo). The crank
//! that hears the yes drops that undo, and counts the change as its own.

use std::collections::BTreeSet;

use crank_abi::{
    Address, BRANCH_SUFFIX_BYTES_MAX, CallId, ChangeKind, Envelope, EscrowAsk, Failure,
    FailureKind, HoldEnd, Progress, home_id, parse_branch_id, read_amounts_with,
};
use smallvec::SmallVec;

use crate::api::rules::ROW_KEY_BYTES_MAX;
use crate::collections::encoding::{append, text};
use crate::crank::conflicts::outlived;
use crate::crank::parts::store::PartStore;
use crate::crank::writer::Writer;
use crate::escrow::{
    Action, AskHome, Birth, Branch, Change, Decision, Home, Message, Refusal, Request, Ruling,
    Side, Store, destroyed, extra_changes, note_undo, objection_to_destroy, own_all,
};
use crate::guest::{Halt, check_size};
use crate::messages::message::Stamp;
use crate::parts::claims::{Claim, Claims, Stage};
use crate::parts::rows::{Rows, key_of};
use crate::parts::{ESCROW, wire};
use crate::tasks::task::{Purpose, Wait};
use crate::tasks::undo::Status;
use crate::{Fault, NAME_BYTES_MAX, VALUE_BYTES_MAX};

/// The most that one list of changes may have, so that it fits a message to the home.
pub(in crate::crank) const CHANGES_BYTES_MAX: usize = VALUE_BYTES_MAX * 3 / 4;

pub(in crate::crank) type Changes<'a> = SmallVec<[Change<'a>; 4]>;

/// The part that a crank runs.
pub(in crate::crank) struct Part<'w, 'a, 'k> {
    store: PartStore<'w, 'a, 'k>,
    /// Its number, unless it is the home.
    branch: Option<u32>,
    split_above: u64,
}

impl Writer<'_, '_> {
    /// Answers an ask that may change the escrow, and returns its fuel.
    pub fn ask_escrow(&mut self, ask: EscrowAsk<'_>, answer: &mut Vec<u8>) -> Result<u64, Halt> {
        if matches!(ask, EscrowAsk::Transfer(..) | EscrowAsk::Resume(_))
            && let Some(fuel) = self.ask_transfer(ask, answer)?
        {
            return Ok(fuel);
        }
        let mut part = Part::new(self).ok_or_else(|| {
            Halt::violation("this type has no escrow: mark it as one that splits")
        })?;
        let answered = part.answer(ask, answer);
        let fuel = part.finish()?;
        answered.map(|()| fuel)
    }

    /// Has a crank count towards a split by its fuel, if it has asked for a change.
    #[inline]
    pub fn count_escrow_fuel(&mut self, fuel: u64) -> Result<(), Fault> {
        if !self.crank.work.effects.claims.has_changed() || extra_changes(fuel, u64::MAX) == 0 {
            return Ok(());
        }
        let Some(mut part) = Part::new(self) else { return Ok(()) };
        let changes = extra_changes(fuel, part.split_above);
        match part.branch {
            Some(number) => Branch::load(&mut part.store, number).count_extra(changes),
            None => part.home().lifecycle().count_extra(changes),
        }
        self.crank.fuel += part.finish()?;
        Ok(())
    }

    /// Destroys an actor whose code has an escrow, by `remove`. It must be whole, and have no open hold.
    pub fn destroy_with_escrow(
        &mut self,
        remove: impl FnOnce(&mut Self) -> Result<u64, Halt>,
    ) -> Result<u64, Halt> {
        let status = Rows::new(&self.crank.state.actors, self.name).status()?.unwrap_or_default();
        if let Some(why) = objection_to_destroy(&status, parse_branch_id(self.actor.id).is_some()) {
            return Err(Halt::failure(Failure::new(FailureKind::Panic, why)));
        }
        let mut store = PartStore::new(self);
        store.wake_lines();
        let fuel = store.finish()? + remove(self)?;
        let mut store = PartStore::new(self);
        destroyed(&mut store, status);
        Ok(fuel + store.finish()?)
    }
}

impl<'w, 'a, 'k> Part<'w, 'a, 'k> {
    /// Gives nothing if the running code has no escrow.
    #[inline(always)]
    pub fn new(writer: &'w mut Writer<'a, 'k>) -> Option<Self> {
        let Address { actor_type, id } = writer.actor;
        let branch = parse_branch_id(id).map(|(_, number)| number);
        let split_above = writer.program.splitting(actor_type)?.split_above;
        let split_above =
            if branch.is_some() || can_name_branches(id) { split_above } else { u64::MAX };
        Some(Self { store: PartStore::new(writer), branch, split_above })
    }

    /// Gives the fuel that it has taken.
    pub fn finish(self) -> Result<u64, Fault> {
        self.store.finish()
    }

    pub fn branch(&self) -> Option<u32> {
        self.branch
    }

    pub fn store(&mut self) -> &mut PartStore<'w, 'a, 'k> {
        &mut self.store
    }

    pub fn home(&mut self) -> Home<'_, PartStore<'w, 'a, 'k>> {
        Home::load(&mut self.store, self.split_above)
    }

    pub fn side<'s, 'n>(
        &'s mut self,
        changes: &'s [Change<'n>],
        birth: Option<Birth>,
    ) -> Side<'s, 'n, PartStore<'w, 'a, 'k>> {
        Side::new(&mut self.store, self.split_above, changes, birth)
    }

    fn answer(&mut self, ask: EscrowAsk<'_>, answer: &mut Vec<u8>) -> Result<(), Halt> {
        let progress = match ask {
            EscrowAsk::Change(kind, list) => self.change(kind, list, None)?,
            EscrowAsk::EndHold(hold, end) => match self.claims().take(|it| it.is_hold(hold)) {
                Some(Claim { changes, stage: Stage::Held { recovery, .. } }) => {
                    let call = self.end_hold(&read_changes(changes.read()?)?, end, recovery)?;
                    call.map_or(Progress::Done, Progress::Wait)
                }
                // A recovery has found that it had ended before.
                _ => Progress::Done,
            },
            EscrowAsk::ChangeUntil(kind, deadline_ms, list) => {
                let changes = own_all(&read_changes(list)?);
                self.store.writer().change_until(kind, (list, changes), deadline_ms)?
            }
            EscrowAsk::Transfer(..) => unreachable!("it needs no part"),
            EscrowAsk::Resume(call) => return self.resume(call, answer),
            EscrowAsk::Deposit(list) if self.branch.is_none() => self.deposit(list)?,
            EscrowAsk::Split | EscrowAsk::Merge if self.branch.is_none() => {
                return self.split_or_merge(ask, answer);
            }
            EscrowAsk::Deposit(_) => {
                Progress::Objection("a branch cannot deposit: call the actor itself")
            }
            EscrowAsk::Split => Progress::Objection("a branch cannot split: call the actor itself"),
            EscrowAsk::Merge => Progress::Objection("a branch cannot merge: call the actor itself"),
            EscrowAsk::Standing | EscrowAsk::Total(_) | EscrowAsk::Totals(_) => {
                unreachable!("the reader answers these")
            }
        };
        append(answer, &progress);
        Ok(())
    }

    /// Tries some changes, which may have waited since some time.
    fn change<'l>(
        &mut self,
        kind: ChangeKind,
        list: &'l [u8],
        since_ms: Option<u64>,
    ) -> Result<Progress<'l>, Halt> {
        let (changes, action) = (read_changes(list)?, action_of(kind));
        let waits_again = self.store.writer().crank.waits_again();
        let recovery = match self.branch {
            Some(number) => {
                self.store.writer().crank.work.effects.claims.note_change();
                let branch = Branch::load(&mut self.store, number);
                let recovery = branch.recovery();
                let attempt = match waits_again {
                    true => Err(branch.decline(&changes)),
                    false => branch.attempt(action, &changes),
                };
                if let Err(AskHome { wants }) = attempt {
                    return self.ask_home(kind, list, wants, recovery);
                }
                recovery
            }
            None => {
                let now_ms = self.store.now_ms();
                let (since_ms, home) = (since_ms.unwrap_or(now_ms), self.home());
                let (recovery, waited_ms) = (home.recovery(), now_ms.saturating_sub(since_ms));
                match home.attempt(Request { action, changes: &changes, wants: None, waited_ms }) {
                    Decision::Done => self.store.writer().crank.work.effects.claims.note_change(),
                    Decision::Refused(_) if waits_again => {
                        let (wait, since) =
                            ((Wait::Sleep, Purpose::EscrowChange), crate::Time(since_ms));
                        let call = self.store.writer().open_call(wait, Stamp::default(), None)?;
                        self.store.wake_at_once(call);
                        self.claims().add(list, Stage::Waiting { call, kind, since });
                        return Ok(Progress::Wait(call));
                    }
                    Decision::Refused(refusal) => {
                        self.check_refusal(refusal, &changes, false);
                        return Ok(progress_of(refusal));
                    }
                    Decision::Wait(change) => {
                        let (call, since) =
                            (self.wait(change, Purpose::EscrowChange)?, crate::Time(since_ms));
                        self.claims().add(list, Stage::Waiting { call, kind, since });
                        return Ok(Progress::Wait(call));
                    }
                }
                recovery
            }
        };
        self.own(kind, (list, &changes), recovery, None)
    }

    /// Takes changes that were made or held as this crank's own, with the call for which the home has made them.
    fn own(
        &mut self,
        kind: ChangeKind,
        (list, changes): (&[u8], &[Change<'_>]),
        recovery: u64,
        call: Option<CallId>,
    ) -> Result<Progress<'static>, Halt> {
        let undos = &mut self.store.writer().crank.work.effects.undos;
        undos.note_escrow_change(kind != ChangeKind::Apply, call);
        match kind {
            ChangeKind::Apply => {}
            ChangeKind::ApplyUndoable => self.register_undo(Action::Apply, changes, recovery)?,
            // It needs no undo, since a task that ends with a hold is listed as stalled.
            ChangeKind::Hold => return Ok(Progress::Held(self.claims().add_hold(list, recovery))),
        }
        Ok(Progress::Done)
    }

    #[inline(never)]
    fn ask_home(
        &mut self,
        kind: ChangeKind,
        list: &[u8],
        wants: Option<Vec<usize>>,
        recovery: u64,
    ) -> Result<Progress<'static>, Halt> {
        let (action, changes) = (action_of(kind), own_all(&read_changes(list)?));
        let split = self.store.heard().split;
        let purpose =
            if action == Action::Hold { Purpose::EscrowHold } else { Purpose::EscrowChange };
        let call =
            self.call_home(&Message::Change { action, changes, wants, recovery, split }, purpose)?;
        self.claims().add(list, Stage::Asked { call, kind, recovery, ruling: None });
        Ok(Progress::Wait(call))
    }

    #[inline(never)]
    fn resume(&mut self, call: CallId, answer: &mut Vec<u8>) -> Result<(), Halt> {
        let writer = self.store.writer();
        if call.0 >= writer.task.next_call || writer.task.find_call(call).is_some() {
            return Err(Halt::violation("that call to the escrow has not ended"));
        }
        // The end of a hold has nothing left to do.
        let Some(Claim { changes, stage }) = self.claims().take(|it| it.waits_for(call)) else {
            append(answer, &Progress::Done);
            return Ok(());
        };
        let list = changes.read()?;
        let task = self.store.writer().task;
        let progress = match &stage {
            Stage::Waiting { .. } if task.isolation.is_outlived() => {
                return Err(outlived());
            }
            Stage::Waiting { kind, since, .. } => self.change(*kind, list, Some(since.0))?,
            Stage::Merging { generation, .. } => self.await_merge(*generation)?,
            Stage::Asked { kind, recovery, ruling: Some(ruling), .. } => match &**ruling {
                Ruling::Done => {
                    self.own(*kind, (list, &read_changes(list)?), *recovery, Some(call))?
                }
                Ruling::Refused(Refusal::Short(asset)) => Progress::Short(asset),
                Ruling::Refused(Refusal::Overflow(asset)) => Progress::Overflow(asset),
                Ruling::AskAgain(later) => self.ask_home(*kind, list, None, *later)?,
                _ => return Err(Halt::violation("the home has given no ruling on that change")),
            },
            _ => return Err(Halt::violation("that call to the escrow has failed")),
        };
        append(answer, &progress);
        Ok(())
    }

    /// Ends a hold, or gives the call by which the home is asked to.
    pub fn end_hold(
        &mut self,
        changes: &[Change<'_>],
        end: HoldEnd,
        recovery: u64,
    ) -> Result<Option<CallId>, Halt> {
        let commits = end != HoldEnd::Release;
        let undos = &mut self.store.writer().crank.work.effects.undos;
        undos.note_escrow_change(end != HoldEnd::Commit, None);
        if let Some(number) = self.branch {
            if Branch::load(&mut self.store, number).end_hold(changes, commits, recovery).is_err() {
                let changes = own_all(changes);
                let message = match end {
                    HoldEnd::CommitUndoable => Message::CommitUndoable { changes, recovery },
                    _ => Message::EndHold { changes, commits, recovery },
                };
                return self.call_home(&message, Purpose::Plain).map(Some);
            }
        } else {
            self.home().end_hold(changes, commits, recovery);
        }
        if end == HoldEnd::CommitUndoable {
            self.register_undo(Action::Apply, changes, recovery)?;
        }
        Ok(None)
    }

    fn deposit<'l>(&mut self, list: &'l [u8]) -> Result<Progress<'l>, Halt> {
        let amounts = read_list(list)?;
        if let Err(asset) = self.home().deposit(&amounts) {
            return Ok(Progress::Overflow(asset));
        }
        if !amounts.is_empty() {
            self.store.writer().crank.work.effects.undos.note_deposit();
        }
        Ok(Progress::Done)
    }

    /// Why the actor cannot split now, if it cannot.
    pub fn objection_to_split(&mut self) -> Option<String> {
        let Address { actor_type, id } = self.store.writer().actor;
        let is_split = self.store.status().is_some_and(|it| it.branches() > 0);
        let why = if is_split { "is already split" } else { "has too long an id to split" };
        (is_split || !can_name_branches(id)).then(|| format!("{actor_type}/{id} {why}"))
    }

    fn split_or_merge(&mut self, ask: EscrowAsk<'_>, answer: &mut Vec<u8>) -> Result<(), Halt> {
        let Address { actor_type, id } = self.store.writer().actor;
        let begun = match ask {
            EscrowAsk::Split if !can_name_branches(id) => Err("has too long an id to split"),
            EscrowAsk::Split => self.home().lifecycle().split(),
            _ => self.home().lifecycle().merge(),
        };
        if let Err(why) = begun {
            append(answer, &Progress::Objection(&format!("{actor_type}/{id} {why}")));
            return Ok(());
        }
        self.store.writer().crank.work.effects.undos.note_effect();
        let progress = match (ask, self.store.status()) {
            (EscrowAsk::Merge, Some(status)) => self.await_merge(status.split().generation)?,
            _ => Progress::Done,
        };
        append(answer, &progress);
        Ok(())
    }

    fn await_merge(&mut self, generation: u64) -> Result<Progress<'static>, Halt> {
        let split = self.store.status().unwrap_or_default().split();
        if split.branches == 0 || split.generation != generation {
            return Ok(Progress::Done);
        }
        let call = self.wait(None, Purpose::Plain)?;
        self.claims().add(&[], Stage::Merging { call, generation });
        Ok(Progress::Wait(call))
    }

    /// Opens a call that the home ends when the change can be decided or, with none, when a merge or a recovery has moved on.
    pub fn wait(&mut self, change: Option<Change<'_>>, purpose: Purpose) -> Result<CallId, Halt> {
        let call = self.store.writer().open_call((Wait::Sleep, purpose), Stamp::default(), None)?;
        self.store.add_waiter(change, call);
        Ok(call)
    }

    /// Has the home take back changes that were just made or held, should the request fail.
    #[inline(never)]
    pub fn register_undo(
        &mut self,
        action: Action,
        changes: &[Change<'_>],
        recovery: u64,
    ) -> Result<(), Halt> {
        let mut changes = own_all(changes);
        let undo = match action {
            Action::Hold | Action::Reserve => {
                Message::EndHold { changes, commits: false, recovery }
            }
            Action::Apply => {
                changes.iter_mut().for_each(|(_, change)| *change = -*change);
                if parse_branch_id(self.store.writer().actor.id).is_none() {
                    note_undo(&mut self.store);
                }
                Message::Revert { changes, recovery }
            }
        };
        // It covers this change alone, and not the step's fields and rows.
        self.store.writer().crank.work.effects.undos.waive(true);
        let registered = self.write_home(&undo, |it, undo| it.register_undo(undo, Status::Due));
        self.store.writer().crank.work.effects.undos.waive(false);
        registered
    }

    fn call_home(&mut self, message: &Message, purpose: Purpose) -> Result<CallId, Halt> {
        let call = self.write_home(message, |writer, it| writer.call(it, purpose, None))?;
        self.store.use_own_lane();
        Ok(call)
    }

    fn write_home<T>(
        &mut self,
        message: &Message,
        send: impl FnOnce(&mut Writer<'a, 'k>, Envelope<'_>) -> T,
    ) -> T {
        let (argument, actor) = (&wire::write(message), self.store.writer().actor);
        self.store.charge_message(argument);
        let to = Address { id: home_id(actor.id), ..actor };
        send(self.store.writer(), Envelope { to, method: ESCROW, argument })
    }

    /// The task's claims, as this crank has left them so far.
    pub fn claims(&mut self) -> &mut Claims {
        let Writer { crank, task, .. } = self.store.writer();
        let claims = crank.work.effects.claims.edit(&task.claims);
        // They are searched one by one.
        crank.fuel += claims.len() as u64;
        claims
    }
}

fn can_name_branches(id: &str) -> bool {
    id.len() + BRANCH_SUFFIX_BYTES_MAX <= NAME_BYTES_MAX
}

fn action_of(kind: ChangeKind) -> Action {
    if kind == ChangeKind::Hold { Action::Hold } else { Action::Apply }
}

fn progress_of(refusal: Refusal<&str>) -> Progress<'_> {
    match refusal {
        Refusal::Short(asset) => Progress::Short(asset),
        Refusal::Overflow(asset) => Progress::Overflow(asset),
    }
}

/// A guest's amounts, without those of zero.
pub(in crate::crank) fn read_list(list: &[u8]) -> Result<Changes<'_>, Halt> {
    let mut amounts = Changes::new();
    add_amounts(list, &mut amounts).map(|()| amounts)
}

#[inline(always)]
fn add_amounts<'a>(list: &'a [u8], amounts: &mut Changes<'a>) -> Result<(), Halt> {
    for amount in read_amounts_with(list, text) {
        let (asset, amount) = amount.ok_or_else(|| Halt::violation("the amounts are malformed"))?;
        if amount != 0 {
            check_asset(asset)?;
            amounts.push((asset, amount));
        }
    }
    Ok(())
}

#[inline(always)]
pub(in crate::crank) fn check_asset(asset: &str) -> Result<(), Halt> {
    if asset.len() >= ROW_KEY_BYTES_MAX / 2 {
        check_size("an asset's name, as a key,", key_of(&[], asset), ROW_KEY_BYTES_MAX)?;
    }
    Ok(())
}

/// A guest's changes, which name no asset twice.
pub(in crate::crank) fn read_changes(list: &[u8]) -> Result<Changes<'_>, Halt> {
    let mut changes = Changes::new();
    read_changes_into(list, &mut changes)?;
    Ok(changes)
}

/// The same into an empty list, which then need not be moved.
pub(in crate::crank) fn read_changes_into<'c, 'a>(
    list: &'a [u8],
    changes: &'c mut Changes<'a>,
) -> Result<&'c [Change<'a>], Halt> {
    check_size("a list of changes", list, CHANGES_BYTES_MAX)?;
    add_amounts(list, changes)?;
    let twice = match changes[..] {
        [] | [_] => None,
        [(first, _), (second, _)] => (first == second).then_some(first),
        _ => {
            let mut seen = BTreeSet::new();
            changes.iter().map(|it| it.0).find(|asset| !seen.insert(*asset))
        }
    };
    twice.map_or(Ok(&changes[..]), |asset| {
        let words = format!("`{asset}` is changed twice");
        Err(Halt::failure(Failure::new(FailureKind::Panic, words)))
    })
}
