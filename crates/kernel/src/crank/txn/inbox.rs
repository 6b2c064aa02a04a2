//! What each message between the parts of a transaction does.
//!
//! An `Abort` can pass a call that still waits for its turn, so an attempt may go on for a while after it has ended. That needs no
//! care: whoever finds that nobody expects a message answers `Abort`, and so does a root that is told of an attempt which it has ended.

use crank_abi::{Caller, Envelope, FUEL_FACTOR_MAX};

use crate::crank::Crank;
use crate::messages::message::{Letter, Manner, Message, Start, not_a_letter};
use crate::messages::txn::{
    AttemptId, Calls, Commit, Move, Obstacle, Replies, Setback, Terms, Thread, TxnId, TxnMessage,
};
use crate::txn::record::{Record, Strife, Wait};
use crate::txn::tape::Entry;
use crate::{Fault, KernelId};

impl Crank<'_> {
    /// One that no kernel could have written does nothing.
    #[inline(never)]
    pub fn take_txn_message(&mut self, message: &Message) -> Result<(), Fault> {
        let (account, bytes) = Letter::txn_body(message.letter.read()?).ok_or_else(not_a_letter)?;
        self.state.txns.see(message.sent());
        let sender = message.lane.from.kernel(self.state.mail.slots).unwrap_or(self.state.id);
        if Calls::is_in(bytes) {
            let head = Calls::read_head(bytes, account);
            head.map_or(Ok(()), |head| self.take_calls(message, sender, head))
        } else if Replies::is_in(bytes) {
            let head = Replies::read_head(bytes);
            head.map_or(Ok(()), |(head, _)| self.take_reply_to_part(message, sender, &head))
        } else if Commit::is_in(bytes) {
            Commit::read(bytes).map_or(Ok(()), |commit| self.take_commit(message, &commit))
        } else {
            TxnMessage::read(bytes).map_or(Ok(()), |other| self.take_other(sender, other))
        }
    }

    fn take_commit(&mut self, message: &Message, commit: &Commit) -> Result<(), Fault> {
        if !self.load(commit.id.txn, |it| it.terms.id == commit.id && it.root.is_none()) {
            return Ok(());
        }
        if self.state.handler_log.is_some() {
            if self.work.scope.record.tape.has_progress() {
                self.retrace_part()?;
            }
            self.change_draft(|draft| draft.drop_calls(|it| commit.dropped.contains(it)));
            self.log_decision(Some(message.sent()))?;
        }
        self.commit_part(message, commit)
    }

    #[inline(never)]
    fn take_other(&mut self, sender: KernelId, content: TxnMessage<'_>) -> Result<(), Fault> {
        match content {
            TxnMessage::Calls(_) | TxnMessage::Replies(_) | TxnMessage::Commit(_) => {
                unreachable!("they have layouts of their own")
            }
            TxnMessage::Retry(txn) => self
                .run_if(txn, |wait| matches!(wait, Wait::Turn | Wait::Lock { is_woken: true, .. })),
            TxnMessage::Rights(ticket) => {
                self.state.wake_follower_of_rights(ticket);
                let waiter = self.state.txns.awaiting_rights(ticket);
                waiter.map_or(Ok(()), |txn| self.run_if(txn, |_| true))
            }
            TxnMessage::Wake(txn) => match self.state.may_restart(txn) {
                true => self.run_if(txn, |_| true),
                false => Ok(()),
            },
            TxnMessage::Watch(txn, barrier) => self.watch(txn, barrier),
            TxnMessage::Probe(txn, obstacle) => self.take_probe(txn, &obstacle),
            TxnMessage::Adopt(adoption) => self.adopt(adoption.0, adoption.1),
            TxnMessage::FailMoved(first, failure) => self.fail_moved(first, failure),
            TxnMessage::Abort(id) => self.abort_part(id),
            TxnMessage::Report(id, why) => match self.load(id.txn, |it| is_open_root(it, id)) {
                true => self.start_again(why.renewed()),
                false => self.abort_at([sender], id),
            },
            TxnMessage::Awaited(id) => self.take_awaited(sender, id),
            TxnMessage::Pressed(id) => self.take_strife(sender, id, false),
            TxnMessage::Blocked(id) => self.take_strife(sender, id, true),
            TxnMessage::JoinLines(txn, since, need) => {
                self.change_places((txn, since), &need, Move::Join(None))
            }
            TxnMessage::LeaveLines(txn, since, need) => {
                self.change_places((txn, since), &need, Move::Leave(self.state.head.time))
            }
            TxnMessage::ChangePlaces(txn, since, need, change) => {
                self.change_places((txn, since), &need, change)
            }
            TxnMessage::ResumeLine(party, asset) => self.resume_line(&party, &asset),
            TxnMessage::Search(search) => self.take_search(search),
            TxnMessage::Check(txn) => self.check(txn),
        }
    }

    /// Takes a record into the scope, if it is there and `is_wanted`.
    pub(super) fn load(&mut self, txn: TxnId, is_wanted: impl Fn(&Record) -> bool) -> bool {
        if !self.state.txns.get(txn).is_some_and(is_wanted) {
            return false;
        }
        let record = self.state.take_record(txn).expect("just found");
        self.work.account = record.terms.origin.account;
        self.note_resumed(&record);
        self.work.scope.load(record);
        true
    }

    fn run_if(&mut self, txn: TxnId, is_due: impl Fn(&Wait) -> bool) -> Result<(), Fault> {
        if self.load(txn, |record| is_due(&record.wait)) { self.run_loaded() } else { Ok(()) }
    }

    fn run_loaded(&mut self) -> Result<(), Fault> {
        if self.work.scope.record.root.is_some() { self.deliver_again() } else { self.run_part() }
    }

    fn take_calls(
        &mut self,
        message: &Message,
        sender: KernelId,
        (terms, thread): (Terms, Thread),
    ) -> Result<(), Fault> {
        let (id, own) = (terms.id, self.state.id);
        if terms.fuel_factor > FUEL_FACTOR_MAX || id.txn.number == 0 {
            return Ok(());
        }
        if let Some(earlier) = id.attempt.checked_sub(1) {
            self.abort_part(AttemptId { attempt: earlier, ..id })?;
        }
        let has_no_control = |it: &Record| {
            it.terms.id == id && matches!(it.wait, Wait::Replies { .. } | Wait::Decision)
        };
        if !self.load(id.txn, has_no_control) {
            let is_first_visit = self.state.txns.get(id.txn).is_none()
                && self.kernel_of(id.txn.vat) != own
                && !thread.visited.contains(&own);
            if !is_first_visit {
                return self.abort_at(thread.visited.into_iter().chain([sender]), id);
            }
            (self.work.scope.record.terms, self.work.scope.record.takes_locks) = (terms, true);
        } else {
            self.follow_pass(terms.now, &thread);
        }
        // If this part ends without a reply, its caller must not wait for one. The root may not know of that.
        if sender != self.kernel_of(id.txn.vat) {
            self.work.scope.record.add_peer(sender);
        }
        self.note_arrival(message, &thread);
        self.run_loaded()
    }

    fn take_reply_to_part(
        &mut self,
        message: &Message,
        sender: KernelId,
        replies: &Replies<'_>,
    ) -> Result<(), Fault> {
        let Replies { id, thread, number, .. } = replies;
        let is_awaited = |it: &Record| {
            matches!(&it.wait, Wait::Replies { number: own, missing } if own == number && missing.contains(&sender))
                && it.terms.id == *id
        };
        if !self.load(id.txn, is_awaited) {
            return self.abort_at(thread.visited.iter().copied().chain([sender]), *id);
        }
        self.note_arrival(message, thread);
        let Wait::Replies { missing, .. } = &mut self.work.scope.record.wait else {
            unreachable!("it was checked")
        };
        missing.retain(|kernel| *kernel != sender);
        if missing.is_empty() {
            return self.run_loaded();
        }
        let record = self.work.scope.take_record();
        self.keep_record(record);
        Ok(())
    }

    fn note_arrival(&mut self, message: &Message, thread: &Thread) {
        let record = &mut self.work.scope.record;
        record.tape.push(Entry::Arrived(message.clone()));
        record.silences = record.silences.max(thread.silences);
        if record.root.is_some() {
            thread.visited.iter().for_each(|kernel| record.add_peer(*kernel));
        }
    }

    /// Drops this kernel's part in an attempt, or in an earlier one.
    fn abort_part(&mut self, id: AttemptId) -> Result<(), Fault> {
        let has_ended = |it: &Record| it.root.is_none() && it.terms.id.attempt <= id.attempt;
        if self.load(id.txn, has_ended) { self.drop_part() } else { Ok(()) }
    }

    fn abort_at(
        &mut self,
        kernels: impl IntoIterator<Item = KernelId>,
        id: AttemptId,
    ) -> Result<(), Fault> {
        let mut kernels = Vec::from_iter(kernels);
        kernels.sort_unstable();
        kernels.dedup();
        kernels.retain(|it| self.state.is_peer(*it) && *it != self.kernel_of(id.txn.vat));
        kernels
            .into_iter()
            .try_for_each(|kernel| self.signal_kernel(kernel, &TxnMessage::Abort(id)))
    }

    /// The root may not know of that part yet. It must, if a kernel between the two is down when it aborts.
    fn take_awaited(&mut self, sender: KernelId, id: AttemptId) -> Result<(), Fault> {
        if !self.state.txns.get(id.txn).is_some_and(|it| is_open_root(it, id)) {
            return self.abort_at([sender], id);
        }
        let mut record = self.state.txns.take(id.txn).expect("just found");
        record.add_peer(sender);
        self.state.txns.put(record);
        Ok(())
    }

    /// A part is blocked, or else pressed. An attempt that is both starts again.
    fn take_strife(
        &mut self,
        sender: KernelId,
        id: AttemptId,
        is_blocked: bool,
    ) -> Result<(), Fault> {
        if !self.load(id.txn, |it| is_open_root(it, id)) {
            return self.abort_at([sender], id);
        }
        let record = &mut self.work.scope.record;
        record.add_peer(sender);
        record.strife.blocked.retain(|it| *it != sender);
        record.strife.blocked.extend(is_blocked.then_some(sender));
        record.strife.is_pressed |= !is_blocked;
        let Strife { is_pressed, blocked } = &record.strife;
        if *is_pressed && (!blocked.is_empty() || record.wait.is_blocking()) {
            return self.start_again(Setback::Wounded);
        }
        let record = self.work.scope.take_record();
        self.keep_record(record);
        Ok(())
    }

    fn take_probe(&mut self, txn: TxnId, obstacle: &Obstacle) -> Result<(), Fault> {
        if let Some((caller, callee, written_for)) = &obstacle.code {
            let (caller, to) = (caller.address(), callee.address());
            let start = Start::new(
                Caller::Actor(caller),
                Envelope { to, method: "", argument: &[] },
                Manner::OneWay,
            );
            if let Some(failure) =
                self.state.lacks_code(caller, &Start { written_for: *written_for, ..start })
            {
                self.hold_back(to, &failure);
                return Ok(());
            }
        }
        self.signal(txn.vat, &TxnMessage::Wake(txn))
    }
}

fn is_open_root(record: &Record, id: AttemptId) -> bool {
    record.root.is_some() && record.terms.id == id
}
