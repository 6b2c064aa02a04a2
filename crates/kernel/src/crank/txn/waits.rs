//! Meeting a lock or an older message, waiting for it, and being woken.

use crank_abi::VatId;

use crate::actors::ActorName;
use crate::admission::budget::Waiters;
use crate::api::rules::{CHECK_MS, GLANCE_FUEL, LOCK_FUEL};
use crate::crank::Crank;
use crate::escrow::Birth;
use crate::guest::Halt;
use crate::messages::message::Lane;
use crate::messages::txn::{LogicalTime, Setback, TxnId, TxnMessage};
use crate::state::State;
use crate::streams::parcel::Frame;
use crate::txn::Transactions;
use crate::txn::locks::{Item, Lock, Mode};
use crate::txn::record::{Kernels, Record, Told, Wait};
use crate::txn::scope::{Interrupt, Scope};
use crate::{Fault, Source, Time, escrow};

impl Crank<'_> {
    /// Whether this run takes locks, or could meet one.
    #[inline(always)]
    pub fn minds_locks(&self) -> bool {
        self.work.scope.record.takes_locks || !self.state.txns.locks.is_empty()
    }

    /// Uses something of an actor. A run that commits at once only checks that no other has locked it.
    #[inline]
    pub fn lock(&mut self, actor: &ActorName, item: Item<'_>, mode: Mode) -> Result<(), Halt> {
        if !self.minds_locks() {
            return Ok(());
        }
        if self.work.scope.run.saved_writes > 0 {
            self.lay_item(actor, &item, mode)?;
        }
        self.take_lock(Lock::of(actor, item), mode, actor.vat())
    }

    /// Takes the lock that a message between the parts of an actor needs.
    ///
    /// A branch gives back rights, and closes, only once no part has holds there. A transaction may be waiting for that, so it wounds them all.
    pub fn lock_for_message(
        &mut self,
        part: &ActorName,
        message: &escrow::Message,
    ) -> Result<(), Halt> {
        let item = match message {
            _ if !self.minds_locks() => return Ok(()),
            escrow::Message::Recall { asset, .. } => Item::Asset(asset),
            escrow::Message::Close => Item::Escrow,
            // These bring no funds, and a transaction that was refused may be waiting for them.
            escrow::Message::Return { .. }
            | escrow::Message::ReturnAsInFormat7 { .. }
            | escrow::Message::Absorb { .. } => {
                return self.lock(part, Item::Escrow, Mode::Shared);
            }
            _ => return self.lock_any_asset(part),
        };
        self.work.scope.record.terms.began = LogicalTime(0);
        self.lock(part, item, Mode::Exclusive)
    }

    /// Precedes what may change any asset of an actor, and is no part of a transaction.
    pub fn lock_any_asset(&mut self, part: &ActorName) -> Result<(), Halt> {
        self.lock(part, Item::Escrow, Mode::Shared)?;
        self.lock(part, Item::Refusals, Mode::Exclusive)
    }

    /// Rolls the run back if it has been interrupted, and says whether it has.
    #[inline(always)]
    pub fn is_taken_back(&mut self) -> bool {
        let is_interrupted = self.work.scope.is_interrupted();
        if is_interrupted {
            self.roll_back();
        }
        is_interrupted
    }

    #[inline(never)]
    pub(super) fn take_lock(&mut self, lock: Lock, mode: Mode, vat: VatId) -> Result<(), Halt> {
        let record = &mut self.work.scope.record;
        if !record.takes_locks || self.work.scope.run.is_rehearsal {
            return self.pass_lock(lock, mode, vat);
        }
        self.fuel += LOCK_FUEL;
        let is_rewritten =
            mode == Mode::Shared && lock.is_among(self.work.scope.run.thread.rewrites);
        let mode = if is_rewritten { Mode::Exclusive } else { mode };
        match self.state.txns.locks.take(lock, mode, record.age()) {
            Ok(None) => {}
            Ok(Some(mode)) => {
                record.locks.push((lock, mode));
                self.work.scope.run.new_locks += 1;
                self.note_new_lock(lock);
            }
            Err(mode) => {
                self.give_back_if_new(lock);
                return Err(match self.has_read_beside_older(lock) {
                    true => self.set_back(Setback::Rewrites(lock.name())),
                    false => self.wait(Wait::Lock { lock, mode, vat, is_woken: false }),
                });
            }
        }
        Ok(())
    }

    /// Whether it shares a lock of data with an older transaction, and has yet to learn that it will write there.
    ///
    /// Otherwise all who read before a call and write after it would run side by side, and all but one again and again.
    #[cold]
    fn has_read_beside_older(&self, lock: Lock) -> bool {
        let Scope { record, run, .. } = &self.work.scope;
        lock.is_of_data()
            && !lock.is_among(run.thread.rewrites)
            && record.locks.contains(&(lock, Mode::Shared))
            && self.state.txns.locks.unordered_holders(lock).any(|it| it < record.age())
    }

    /// Releases a lock that this run has taken to read, and cannot have to write, and those of the data that it has used since.
    /// Nothing that has left rests on them.
    ///
    /// Otherwise all who wait to read and then write would each get the lock, and wound each other for it.
    #[cold]
    fn give_back_if_new(&mut self, lock: Lock) {
        let Scope { record, run, .. } = &mut self.work.scope;
        let first = record.locks.iter().position(|it| it.0 == lock);
        if let Some(first) = first.filter(|it| it + run.new_locks >= record.locks.len()) {
            self.state.txns.release_data_locks(record, first);
        }
    }

    pub(super) fn pass_lock(&mut self, lock: Lock, mode: Mode, vat: VatId) -> Result<(), Halt> {
        match self.state.txns.locks.is_held_against(lock, mode, self.work.scope.record.id()) {
            true if self.work.scope.run.is_tentative && lock.is_of_data() => {
                let wait = Wait::Lock { lock, mode, vat, is_woken: false };
                self.work.scope.run.passed_lock.get_or_insert(wait);
                Ok(())
            }
            true => Err(self.wait(Wait::Lock { lock, mode, vat, is_woken: false })),
            false => Ok(()),
        }
    }

    #[cold]
    pub(super) fn wait(&mut self, wait: Wait) -> Halt {
        self.interrupt(Interrupt::Wait(wait))
    }

    /// Has a call follow every message in its lane that was sent before its transaction began, as far as this kernel has those.
    /// The call itself has left its caller's kernel at this time, if it has.
    ///
    /// It passes younger ones. So whoever waits, here or for a lock, waits for an older transaction.
    pub(super) fn follow_messages(
        &mut self,
        lane: Lane,
        left: Option<LogicalTime>,
    ) -> Result<(), Halt> {
        if self.minds_locks() {
            self.follow_unsent_messages(lane)?;
        }
        let Some(oldest) = self.state.mail.oldest_in(lane) else { return Ok(()) };
        let terms = &self.work.scope.record.terms;
        if oldest < terms.began {
            return Err(self.wait(Wait::Messages(lane)));
        }
        // Only the root's own clock shows for certain that a message is younger.
        let is_certain = terms.is_from_message
            || left.is_some_and(|left| left < oldest)
            || lane.from.kernel(self.state.mail.slots) == Some(self.kernel_of(terms.id.txn.vat))
            || terms.lessons.renewed_for.contains(&lane);
        if is_certain { Ok(()) } else { Err(self.set_back(Setback::YoungerAhead(lane))) }
    }

    /// Waits for the parts that have a message for this lane, since their roots may have decided already.
    ///
    /// Once is enough. The lock is not kept, so to wait for it in every run could let younger ones take it and the next in turns.
    fn follow_unsent_messages(&mut self, lane: Lane) -> Result<(), Halt> {
        let lock = Lock::of_lane(lane);
        if self.work.scope.record.flushed.contains(&lock) {
            return Ok(());
        }
        self.pass_lock(lock, Mode::Shared, lane.to)?;
        let record = &mut self.work.scope.record;
        if matches!(record.wait, Wait::Lock { lock: awaited, .. } if awaited == lock) {
            record.flushed.push(lock);
        }
        Ok(())
    }

    /// Precedes the refusal of a change, or an event. Another part that shares this lock may have been decided at its root
    /// already, and its client may be the one who asks now. So those roots are asked first.
    pub fn flush_holders(&mut self, actor: &ActorName, item: Item<'_>) {
        if self.state.txns.locks.is_empty() || !self.work.scope.run.follows_others() {
            return;
        }
        let (lock, record) = (Lock::of(actor, item), &self.work.scope.record);
        if !record.flushed.contains(&lock) {
            let roots = self.state.txns.locks.roots_of_others(lock, record.age());
            self.flush(roots, lock, actor.vat());
        }
    }

    /// The same for the last refusal of a change that these places in a line keep from its funds. Their requests may have ended.
    pub(super) fn check_places(&mut self, home: &ActorName, places: &[Birth]) {
        let flushed = &self.work.scope.record.flushed;
        let mut roots = places.iter().map(|it| self.kernel_of(VatId(it.vat)));
        if let Some(root) =
            roots.find(|it| *it != self.state.id && !flushed.contains(&Lock::of_root(*it)))
        {
            self.flush([root][..].into(), Lock::of_root(root), home.vat());
        }
    }

    fn flush(&mut self, mut kernels: Kernels, reason: Lock, vat: VatId) {
        kernels.retain(|root| *root != self.state.id);
        self.fuel += kernels.len() as u64;
        if !kernels.is_empty() {
            self.wait(Wait::Flush { batch: self.id.batch, kernels, reason, vat });
        }
    }

    /// Keeps the record of a run that has been rolled back, and sends what it waits for.
    pub(super) fn suspend(&mut self, wait: Wait) -> Result<(), Fault> {
        let deadline = self.work.scope.run.thread.deadline.as_deref();
        if let Some(why) = self.behind_silence(&wait, deadline).or_else(|| self.join_queue(&wait)) {
            return self.let_go(why);
        }
        self.remember_asks_for_rights()?;
        let mut outgoing = std::mem::take(&mut self.work.scope.run.outgoing);
        outgoing.drain(..).try_for_each(|message| self.post(message))?;
        self.work.scope.run.outgoing = outgoing;
        let (thread, mut record) =
            (std::mem::take(&mut self.work.scope.run.thread), self.work.scope.take_record());
        match &wait {
            &Wait::Lock { lock, mode, .. } => self.press_holders(&record, lock, mode),
            &Wait::Flush { batch, ref kernels, reason, .. } => {
                for &kernel in kernels.iter().filter(|it| self.state.txns.flushes.ask(**it, batch))
                {
                    self.state.mail.streams.send(kernel, Frame::Flush(batch));
                }
                record.flushed.push(reason);
            }
            Wait::Replies { missing, .. } => missing.iter().for_each(|it| record.add_peer(*it)),
            &Wait::Debits { lock, .. } => record.note_doubt(lock),
            Wait::Turn => {
                let any = self.state.mail.slots.vat_on(self.state.id);
                let vat = if record.root.is_some() { record.id().vat } else { any };
                self.signal(vat, &TxnMessage::Retry(record.id()))?
            }
            // The rights may be at a branch that is down.
            Wait::Rights { .. } => self.let_others_pass(&mut record),
            _ => {}
        }
        let is_news = !matches!(record.wait, Wait::Lock { .. });
        let is_behind = matches!(
            wait,
            Wait::Lock { .. }
                | Wait::Messages(_)
                | Wait::Lane(..)
                | Wait::Rights { .. }
                | Wait::Debits { .. }
        );
        if record.root.is_none() && is_behind && is_news {
            self.signal(record.id().vat, &TxnMessage::Blocked(record.terms.id))?;
        }
        record.deadline = thread.deadline.filter(|_| !matches!(wait, Wait::Decision));
        record.wait = wait;
        self.keep_record(record);
        Ok(())
    }

    /// Has a root that may wait long release its fields and rows, if it will run again on the present state.
    fn let_others_pass(&mut self, record: &mut Record) {
        if record.root.is_some() && record.can_run_anew() {
            self.state.txns.release_data_locks(record, 0);
        }
    }

    /// Puts a record back that waits.
    pub(super) fn keep_record(&mut self, mut record: Box<Record>) {
        (record.check_at, record.last_crank) = (self.state.next_check_of(&record), Some(self.id));
        self.observe(|trace| trace.leaves_open = true);
        self.state.put_record(record);
    }

    /// Presses the younger holders of a lock. Any part that is still here at its next check asks whether its attempt is open.
    fn press_holders(&mut self, waiter: &Record, lock: Lock, mode: Mode) {
        if !self.state.txns.locks.is_held_against(lock, mode, waiter.id()) {
            return;
        }
        for holder in self.state.txns.locks.holders(lock) {
            self.fuel += GLANCE_FUEL;
            let told = if holder > waiter.age() { Told::Wounded } else { Told::Due };
            // The waiter's own record is out of the table.
            if self.state.txns.get(holder.txn).is_none_or(|it| it.told_root >= told) {
                continue;
            }
            let mut record = self.state.txns.take(holder.txn).expect("just found");
            let id = record.terms.id;
            let message = match told {
                // Only a branch that closes or gives its rights back is that old.
                Told::Wounded if waiter.terms.began == LogicalTime(0) => {
                    Some(TxnMessage::Report(id, Setback::AtBranch))
                }
                Told::Wounded if record.wait.is_blocking() => {
                    Some(TxnMessage::Report(id, Setback::Wounded))
                }
                Told::Wounded => Some(TxnMessage::Pressed(id)),
                _ => None,
            };
            if told == Told::Due && record.root.is_none() {
                let soon = self.state.next_check();
                record.check_at = Some(record.check_at.map_or(soon, |at| at.min(soon)));
            }
            message.inspect(|it| self.state.signal_for(record.source(), id.txn.vat, it));
            record.told_root = told;
            self.state.txns.put(record);
        }
    }
}

impl Record {
    /// What is sent for it by another's crank still belongs in its own trace.
    pub(super) fn source(&self) -> (Source, crate::api::origin::Account) {
        let crank = self.last_crank.expect("a record is kept by a crank");
        (Source::Delivery(crank), self.terms.origin.account)
    }
}

impl State {
    pub(super) fn next_check(&self) -> Time {
        Time(self.head.time.0.saturating_add(CHECK_MS))
    }

    pub(super) fn take_record(&mut self, txn: TxnId) -> Option<Box<Record>> {
        let record = self.txns.take(txn)?;
        if let Some(vat) = record.wait.vat() {
            // It has had its turn at a lock if it was woken for that.
            let is_served = matches!(record.wait, Wait::Lock { is_woken: true, .. });
            let served = u64::from(is_served && record.takes_locks);
            self.mail.budget.served(Waiters::Locks(vat), served, self.txns.keepers_at(vat));
            self.count_waiting(vat);
        }
        Some(record)
    }

    pub(super) fn put_record(&mut self, record: Box<Record>) {
        let vat = record.wait.vat();
        self.txns.put(record);
        vat.inspect(|vat| self.count_waiting(*vat));
    }

    /// Has what waits at a vat's actors, and is in no lane, count towards its backlog.
    #[inline]
    pub fn count_waiting(&mut self, vat: VatId) {
        let budget = || self.mail.budget.limit(Waiters::Locks(vat));
        let waiting = self.txns.fill_of(vat, self.mail.quotas().vat_backlog, budget);
        self.mail.count_undecided(vat, self.tasks.undecided_in(vat) + waiting);
    }

    /// Queues the next run of one that waits.
    pub fn wake(&mut self, txn: TxnId) {
        let Some(mut record) = self.take_record(txn) else { return };
        let vat = record.wait.vat().filter(|it| self.mail.slots.owner(*it) == self.id);
        let vat = record.root.as_ref().map(|_| txn.vat).or(vat);
        match &mut record.wait {
            Wait::Lock { is_woken, .. } => *is_woken = true,
            wait => *wait = Wait::Turn,
        }
        let vat = vat.unwrap_or(self.mail.slots.vat_on(self.id));
        self.signal_for(record.source(), vat, &TxnMessage::Retry(txn));
        self.put_record(record);
    }

    /// Follows the inputs of a batch that has brought the last `Flushed` for a record. The decisions before that are prompt, and so come first.
    ///
    /// So do the batch's new calls. Otherwise one that was short would take their funds, and they would all have to be asked twice.
    pub fn wake_flushed(&mut self, txn: TxnId) {
        if self
            .txns
            .get(txn)
            .is_some_and(|it| matches!(&it.wait, Wait::Flush { kernels, .. } if kernels.is_empty()))
        {
            self.wake(txn);
        }
    }

    /// Follows a crank that has released locks or dropped a claim.
    #[inline(never)]
    pub fn wake_claimants(&mut self) {
        while self.txns.has_freed_locks() {
            for txn in self.txns.take_claimants() {
                if let Some(Wait::Lock { is_woken: false, .. }) =
                    self.txns.get(txn).map(|it| &it.wait)
                {
                    self.wake(txn);
                }
            }
        }
    }

    /// Wakes those whose calls no longer have an older message ahead.
    pub fn wake_followers(&mut self) {
        let is_clear = |lane, began| self.mail.oldest_in(lane).is_none_or(|it| it >= began);
        let due = self.txns.behind_messages().filter(|(lane, age)| is_clear(*lane, age.began));
        Vec::from_iter(due).into_iter().for_each(|(_, age)| self.wake(age.txn));
        for (vat, follower) in self.txns.followers.take_clear(|lane| self.mail.oldest_in(lane)) {
            self.wake_follower(vat, Some(follower));
        }
    }

    /// Queues the checks that are due, as prompt messages, and the restarts that there is room for.
    pub fn begin_checks(&mut self) {
        let now = self.head.time;
        Vec::from_iter(self.txns.checks_due(now)).into_iter().for_each(|it| self.queue_check(it));
        self.watch_peers();

        // Those that were woken and those whose deadlines have come take turns.
        let ceiling =
            if self.restores.is_redoing { u64::MAX } else { self.txns.restarts.ceiling(now) };
        let room = ceiling.saturating_sub(self.txns.restarts.weight());
        let mut late = Vec::from_iter(self.txns.deadlines_due(now).take(room as usize)).into_iter();
        while self.txns.restarts.weight() < ceiling
            && (late.len() > 0 || self.txns.restarts.has_woken())
        {
            let start = |txns: &mut Transactions, txn| {
                txns.with_dormant(txn, |restarts, root| restarts.start(root, now)).map(|()| txn)
            };
            let woken = self.txns.restarts.next_woken();
            woken.and_then(|txn| start(&mut self.txns, txn)).inspect(|txn| self.wake(*txn));
            late.next()
                .and_then(|txn| start(&mut self.txns, txn))
                .inspect(|it| self.queue_check(*it));
        }
    }

    pub(super) fn queue_check(&mut self, txn: TxnId) {
        let source = self.txns.get(txn).expect("it is open").source();
        self.signal_for(source, self.mail.slots.vat_on(self.id), &TxnMessage::Check(txn));
    }

    /// Takes in a `Wake`, and says whether its root is to run now.
    pub(super) fn may_restart(&mut self, txn: TxnId) -> bool {
        let (now, is_redoing) = (self.head.time, self.restores.is_redoing);
        let may =
            self.txns.with_dormant(txn, |it, root| is_redoing || it.start_or_queue(root, now));
        may == Some(true)
    }
}
