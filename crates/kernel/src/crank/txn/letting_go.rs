//! The one rule for letting go: **a transaction holds nothing while it waits for anything that is paused or down.**
//!
//! | It waits for | It lets go | It is woken by |
//! |---|---|---|
//! | A callee that is paused | At once | A `Probe` in that vat's queue |
//! | A reply, a flush, or a lock that another kernel's transaction holds | Once that kernel is [silent](crate::admission::liveness) | A `Probe` from the kernel that has found it so |
//! | Older messages in the lane of a call | After [`FOLLOW_MS`], whatever holds them up | The kernel of that lane |
//! | Rights that a home has recalled | After a second, likewise | The home's kernel |
//!
//! Whoever waits for a transaction that has let go can go on, so no chain of waits needs to be followed. One that is only slow
//! keeps what it has, and one whose own calls keep a kernel silent is more patient in each attempt. Messages are finitely many, since a retry keeps its age, and recalled rights stay at the home for a while, so none starves.

use crank_abi::VatId;

use crate::admission::liveness::Duty;
use crate::api::rules::{FOLLOW_MS, PATIENCE_MS};
use crate::collections::encoding::Reader;
use crate::crank::Crank;
use crate::crank::txn::calls::actor_id;
use crate::messages::txn::{
    Barrier, Call, Deadline, LogicalTime, Obstacle, Path, Setback, TxnId, TxnMessage, side_vat,
};
use crate::state::State;
use crate::txn::followers::Follower;
use crate::txn::record::{Kernels, Record, Told, Wait};
use crate::txn::tape::Entry;
use crate::{ActorId, Fault, KernelId, Time};

impl Crank<'_> {
    /// Why the record in the scope must not wait so, if that would be for a silent kernel.
    #[inline]
    pub(super) fn behind_silence(
        &self,
        wait: &Wait,
        deadline: Option<&Deadline>,
    ) -> Option<Setback> {
        let kernel = self.state.silent_kernel_of(&self.work.scope.record, wait, deadline)?;
        let (mut deadline, mut vat) = (deadline.cloned(), self.state.vat_for_silence(kernel));
        if let (Wait::Replies { .. }, Some(callee)) = (wait, self.callee_on(kernel)) {
            deadline.iter_mut().for_each(|it| it.party = callee.0.clone());
            vat = callee.1;
        }
        Some(Setback::Behind(self.state.id, Barrier::Silence(vat), deadline.map(Box::new)))
    }

    /// Ends the attempt of the record in the scope.
    pub(super) fn let_go(&mut self, why: Setback) -> Result<(), Fault> {
        if self.work.scope.record.root.is_some() {
            self.start_again(why)
        } else {
            self.give_up_part(why)
        }
    }

    /// Ends an attempt whose deadline has passed, that must let go, or that an older one has waited for long enough.
    pub(super) fn check(&mut self, txn: TxnId) -> Result<(), Fault> {
        if !self.load(txn, |_| true) {
            return Ok(());
        }
        let now = self.state.head.time;
        let is_due = self.work.scope.record.check_at.is_some_and(|at| at <= now);
        let record = &self.work.scope.record;
        let behind = self.behind_silence(&record.wait, record.deadline.as_deref());
        let why = match (self.state.deadline_of(record), &record.wait) {
            (Some(deadline), wait) if deadline.ends_at() <= now => {
                let replies =
                    if let Wait::Replies { missing, .. } = wait { &missing[..] } else { &[] };
                let silent = replies.iter().find(|it| self.state.mail.is_silent(**it));
                let callee = silent.or(replies.first()).and_then(|it| self.callee_on(*it));
                let party = callee.map_or_else(|| deadline.party.clone(), |it| it.0);
                Some(Setback::Late(Box::new(Deadline { party, ..deadline.clone() })))
            }
            _ if behind.is_some() => behind,
            _ if self.state.goes_on_by_itself(record) => {
                let mut record = self.work.scope.take_record();
                record.wait = Wait::Turn;
                self.keep_record(record);
                self.state.wake(txn);
                return Ok(());
            }
            (_, &Wait::Lane(lane, oldest)) if is_due => {
                // The sender's clock may be ahead.
                let until =
                    self.state.txns.next_tick(now).max(LogicalTime(oldest.0.saturating_add(1)));
                let barrier = Barrier::Messages(lane, until);
                Some(Setback::Behind(self.state.id, barrier, record.deadline.clone()))
            }
            (_, &Wait::Messages(lane)) if is_due && record.holds_up_others() => {
                let barrier = Barrier::Messages(lane, record.terms.began);
                Some(Setback::Behind(self.state.id, barrier, record.deadline.clone()))
            }
            (_, &Wait::Rights { ticket, vat }) if is_due => {
                self.state.txns.followers.keep_wait(ticket, vat);
                Some(Setback::Behind(
                    self.state.id,
                    Barrier::Rights(vat, ticket),
                    record.deadline.clone(),
                ))
            }
            _ => (is_due && record.strife.is_pressed).then_some(Setback::Wounded),
        };
        if let Some(why) = why {
            if let Setback::Late(_) = why {
                self.end_turn_of_root()?;
            }
            return self.let_go(why);
        }
        let mut record = self.work.scope.take_record();
        if record.root.is_none() && (is_due || self.state.is_cut_from_root(&record)) {
            self.signal(txn.vat, &TxnMessage::Awaited(record.terms.id))?;
            record.told_root = record.told_root.max(Told::Awaited);
        }
        match is_due {
            true => self.keep_record(record),
            false => self.state.put_record(record),
        }
        Ok(())
    }

    /// Has a root woken once a barrier that this kernel has met is gone.
    pub(super) fn watch(&mut self, txn: TxnId, barrier: Barrier) -> Result<(), Fault> {
        let follower = (txn, self.source());
        match barrier {
            Barrier::Silence(vat) => {
                let probe = TxnMessage::Probe(txn, Obstacle { vat, code: None });
                let probe = self.txn_message(vat, &probe);
                self.post(probe)
            }
            Barrier::Messages(lane, began) => {
                self.state.txns.followers.follow_messages(lane, began, follower);
                self.state.count_waiting(lane.to);
                Ok(())
            }
            Barrier::Rights(vat, ticket) => {
                self.state.count_waiting(vat);
                match self.state.txns.followers.follow_rights(ticket, follower) {
                    true => Ok(()),
                    false => self.signal(txn.vat, &TxnMessage::Wake(txn)),
                }
            }
        }
    }

    /// An actor on that kernel which the record in the scope has called, with its vat.
    fn callee_on(&self, kernel: KernelId) -> Option<(ActorId, VatId)> {
        let tape = &self.work.scope.record.tape;
        let find = |place| {
            let Entry::Left(bytes) = tape.get(place)? else { return None };
            let rest = &mut Reader(bytes.read().ok()?);
            let (_, _, count) = rest.value::<(Path, bool, usize)>()?;
            let next = |_| Some((VatId(u64::from_le_bytes(rest.fixed()?)), Call::read(rest)?));
            let (vat, call) =
                (0..count).map_while(next).find(|it| self.kernel_of(it.0) == kernel)?;
            Some((actor_id(call.envelope.to), vat))
        };
        (0..tape.len()).rev().find_map(find)
    }
}

impl State {
    /// Stands for a silent kernel on which a transaction waits for no callee.
    pub(super) fn vat_for_silence(&self, kernel: KernelId) -> VatId {
        side_vat(self.mail.slots.vat_on(kernel))
    }

    /// The silent kernel that a wait leads to. One that has nothing to let go of, and no deadline, may wait for any.
    #[inline]
    fn silent_kernel_of(
        &self,
        record: &Record,
        wait: &Wait,
        deadline: Option<&Deadline>,
    ) -> Option<KernelId> {
        let is_silent = |kernel: &KernelId| {
            self.mail.silent_since(*kernel).is_some_and(|since| {
                let patience_ms = PATIENCE_MS * ((1 << record.silences) - 1);
                self.head.time.0 >= since.0.saturating_add(patience_ms)
            })
        };
        match wait {
            _ if !record.holds_any() && deadline.is_none() => None,
            Wait::Lock { lock, .. } => {
                self.txns.locks.roots_of_others(*lock, record.age()).into_iter().find(is_silent)
            }
            _ => wait.kernels().iter().copied().find(is_silent),
        }
    }

    /// Whether a part can no longer hear of an abort, unless it makes itself known to its root.
    fn is_cut_from_root(&self, part: &Record) -> bool {
        let silent = part.upstream(self.mail.slots).map(|it| it.map(|it| self.mail.is_silent(it)));
        silent == Some([false, true])
    }

    /// When a record that is put back is to be checked, if nothing else happens.
    pub(super) fn next_check_of(&self, record: &Record) -> Option<Time> {
        let after = |ms| Time(self.head.time.0.saturating_add(ms));
        let is_awaited = match record.root {
            Some(_) => record.strife.is_pressed,
            None => record.told_root == Told::Due,
        };
        let waited = match record.wait {
            Wait::Messages(_) if record.holds_up_others() => Some(after(FOLLOW_MS)),
            Wait::Lane(..) => Some(after(FOLLOW_MS)),
            Wait::Rights { .. } => Some(self.next_check()),
            _ => is_awaited.then(|| self.next_check()),
        };
        let end = self.deadline_of(record).map(Deadline::ends_at);
        end.into_iter().chain(record.wakes_at(self.head.time)).chain(waited).min()
    }

    /// The deadline at which a record's wait ends. A redo's clock may be ahead of a step's own time, and no party is slow there.
    fn deadline_of<'r>(&self, record: &'r Record) -> Option<&'r Deadline> {
        let may_be_late = !self.restores.is_redoing || matches!(record.wait, Wait::Wake);
        record.running_deadline().filter(|_| may_be_late)
    }

    /// Whether a record is to run again, since its time has come or the lane that it waits for has moved.
    fn goes_on_by_itself(&self, record: &Record) -> bool {
        match record.wait {
            Wait::Lane(lane, oldest) => self.mail.oldest_in(lane) != Some(oldest),
            // After a stall, its time has come together with those debits.
            _ if self.txns.doubts.have_ended(&record.wait) => false,
            _ => record.wakes_at(Time(0)).is_some_and(|at| at <= self.head.time),
        }
    }

    /// Takes in that the rights have come for a wait whose record has let go, if it has.
    pub(super) fn wake_follower_of_rights(&mut self, ticket: u64) {
        if let Some((vat, follower)) = self.txns.followers.end_wait(ticket) {
            self.wake_follower(vat, follower);
        }
    }

    pub(super) fn wake_follower(&mut self, vat: VatId, follower: Option<Follower>) {
        self.count_waiting(vat);
        if let Some((txn, source)) = follower {
            self.signal_for(source, txn.vat, &TxnMessage::Wake(txn));
        }
    }

    /// Asks after the kernels that transactions wait for, and has those checked that a silent one holds up.
    pub(super) fn watch_peers(&mut self) {
        let (now, mut is_any_silent) = (self.head.time, false);
        for peer in Kernels::from_iter(self.peers_to_watch(now)) {
            match self.mail.liveness.take_duty(peer, now) {
                Some(Duty::Ping) => self.mail.ask_after(peer),
                Some(Duty::LetGo) => is_any_silent |= self.mail.is_silent(peer),
                None => {}
            }
        }
        if is_any_silent {
            let is_held_up = |it: &&Record| {
                self.silent_kernel_of(it, &it.wait, it.deadline.as_deref()).is_some()
                    || self.is_cut_from_root(it)
            };
            let held_up = Vec::from_iter(self.txns.active().filter(is_held_up).map(Record::id));
            held_up.into_iter().for_each(|txn| self.queue_check(txn));
        }
    }

    fn peers_to_watch(&self, now: Time) -> impl Iterator<Item = KernelId> {
        let peers = self.txns.awaited_kernels().filter(|it| self.is_peer(*it));
        peers.filter(move |peer| self.mail.liveness.next_look(*peer) <= now)
    }

    /// When the transactions next need a batch.
    pub fn next_due_of_transactions(&self) -> Option<Time> {
        let peers = self.txns.awaited_kernels().filter(|it| self.is_peer(*it));
        peers.map(|peer| self.mail.liveness.next_look(peer)).chain(self.txns.next_check()).min()
    }
}
