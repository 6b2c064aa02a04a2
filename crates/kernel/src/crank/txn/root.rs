//! The root of a transaction: a delivery that may begin one, each later run of it, and its end.
//!
//! Every run is a delivery of the same message. So whatever is true of a request, a call or a timer is true of its transaction.

use std::mem;

use crank_abi::{Cause, FUEL_FACTOR_MAX, Failure, FailureKind, MethodKind};
use crank_sandbox::Paused;

use crate::actors::ActorName;
use crate::api::id::ModuleTag;
use crate::api::origin::Origin;
use crate::api::rules::{OPEN_BYTES_MAX, SILENCES_MAX};
use crate::crank::Crank;
use crate::crank::txn::time::Catching;
use crate::crank::writer::Writer;
use crate::messages::lineage::Lineage;
use crate::messages::message::{Body, Handle, Manner, Message, Sender, Start, Waiter};
use crate::messages::refusals::Locking;
use crate::messages::txn::{
    Barrier, Commit, Deadline, Move, Obstacle, Placing, Setback, Surroundings, TxnId, TxnMessage,
    side_vat,
};
use crate::tasks::task::Task;
use crate::tasks::undo::Status;
use crate::txn::holds::Sums;
use crate::txn::record::{Claim, Root, Wait};
use crate::txn::scope::{Interrupt, Role};
use crate::{Attempt, Code, Fault, Problem, Time};

impl Crank<'_> {
    /// Delivers a message for the first time. If it has to wait, or calls another kernel, it leaves a record.
    #[inline(always)]
    pub fn deliver_first(&mut self, message: &Message) -> Result<(), Fault> {
        let (txns, terms) = (&mut self.state.txns, &mut self.work.scope.record.terms);
        (terms.id.txn.vat, terms.is_from_message) =
            (self.vat, matches!(message.lane.from, Sender::Vat(_)));
        terms.began =
            if terms.is_from_message { message.sent() } else { txns.tick(self.state.head.time) };
        txns.see(terms.began);
        self.dispatch(message)?;
        if self.work.scope.run.is_used { self.end_run(message) } else { Ok(()) }
    }

    /// Runs the root whose record is in the scope.
    pub(super) fn deliver_again(&mut self) -> Result<(), Fault> {
        let record = &self.work.scope.record;
        let root = record.root.as_ref().expect("it is a root");
        let (message, vat) = (&root.message.clone(), record.id().vat);
        (self.vat, self.work.scope.run.is_used) = (vat, true);
        self.work.scope.run.is_tentative = !record.takes_locks && record.tape.ends_in_calls();
        if root.doom.is_none() && self.state.mail.is_suspended(vat) {
            // What it lacked may have come.
            let mut deadline = self.work.scope.record.deadline.clone();
            deadline.iter_mut().for_each(|it| it.lacks = None);
            self.set_back(Setback::Stuck(Obstacle { vat, code: None }, deadline));
        } else {
            self.run_root(message)?;
        }
        self.end_run(message)
    }

    fn run_root(&mut self, message: &Message) -> Result<(), Fault> {
        match self.work.scope.record.terms.placing {
            Placing::MovedFrom(_) => self.run_adopted(message),
            _ => self.dispatch(message),
        }
    }

    /// Says what kind of method the crank is about to start.
    #[inline]
    pub fn begin_method(&mut self, task: &mut Task, start: &Start<'_>, kind: MethodKind) {
        let (role, fuel_factor) = match kind {
            MethodKind::Transaction { fuel_factor } => (Role::Atomic, fuel_factor),
            MethodKind::Forwarder if !self.work.scope.run.ends_at_workflow => (Role::Plain, 1),
            _ => return,
        };
        self.fix_values_of_attempt(start.premise);
        if !self.work.scope.record.terms.lessons.deadlines.is_empty() {
            self.consider_check();
        }
        let placing = self.placing_of_request(task.origin);
        let scope = &mut self.work.scope;
        (scope.run.is_used, scope.run.is_atomic, scope.run.frame.role) = (true, true, role);
        scope.run.overdue = task.undos.overdue();
        let terms = &mut scope.record.terms;
        (terms.origin, terms.fuel_factor) = (task.origin, fuel_factor.clamp(1, FUEL_FACTOR_MAX));
        terms.keeps_undos = matches!(task.handle, Some(Handle { waiter: Waiter::Task(..), .. }));
        if matches!(start.manner, Manner::Request(..)) && scope.record.root.is_none() {
            // A forwarder may yet begin a workflow here, so it does not move.
            terms.placing = if role == Role::Plain { Placing::Fixed } else { placing };
        }
        // Each run must make its calls under the same names.
        let first = Attempt { batch: Default::default(), position: 0 };
        task.lineage = start.lineage.or(|| Lineage::fresh(terms.seed, first, terms.began.0));
    }

    /// Lets a crank that is no transaction's handler make a call with no guest. It then is a root like any other.
    pub(super) fn allow_calls(&mut self, origin: Origin) {
        let (run, terms) = (&mut self.work.scope.run, &mut self.work.scope.record.terms);
        if !run.is_atomic {
            (run.is_used, run.frame.fuel_given) = (true, run.frame.fuel_left);
            (terms.origin, terms.fuel_factor) = (origin, 1);
        }
    }

    /// Whether the request that is being delivered has spent its key in an earlier run.
    #[inline(always)]
    pub fn is_admitted(&self) -> bool {
        self.work.scope.record.root.as_ref().is_some_and(|root| root.is_admitted)
    }

    /// Whether a request's first runs have been interrupted in a way that must spend its key. A short wait for a lock need not.
    pub fn must_be_admitted(&self) -> bool {
        let scope = &self.work.scope;
        match scope.run.interrupt {
            Some(Interrupt::Wait(_)) if scope.record.terms.placing == Placing::OnTrial => false,
            Some(Interrupt::Wait(Wait::Replies { .. } | Wait::Turn))
            | Some(Interrupt::Setback(
                Setback::Short(..) | Setback::Stuck(..) | Setback::Moves(_),
            )) => true,
            // A copy of the request would otherwise run beside it, and could be refused for what this holds.
            Some(Interrupt::Wait(_)) => !scope.record.holds.is_empty(),
            _ => false,
        }
    }

    /// Notes that it has. Its later runs are routed like a message to the version that has admitted it.
    pub fn note_admitted(&mut self, message: &Message) -> Result<(), Fault> {
        let placing = &mut self.work.scope.record.terms.placing;
        if *placing == Placing::OnTrial {
            *placing = Placing::Free;
        }
        let mut letter = message.open()?;
        if let Body::Start(start) = &mut letter.body
            && let Some(program) = self.state.apps.active_for(start.envelope.to.actor_type)
        {
            start.written_for = ModuleTag::of(program.hash);
        }
        let admitted = Message::new(message.lane, &letter, &mut self.work.scratch);
        let root = self.root(message)?;
        (root.is_admitted, root.message) = (true, admitted);
        Ok(())
    }

    /// Has a request that is refused after all end like any other run.
    pub fn forget_interrupt(&mut self) {
        let run = &mut self.work.scope.run;
        (run.interrupt, run.outgoing) = Default::default();
    }

    /// Gives the transaction a number, unless it has one.
    pub fn name_transaction(&mut self) {
        let txn = &mut self.work.scope.record.terms.id.txn;
        if txn.number == 0 {
            txn.number = self.state.head.next_number();
        }
    }

    /// Makes the scope's record that of a root which this message has begun, unless it is.
    fn root(&mut self, message: &Message) -> Result<&mut Root, Fault> {
        self.name_transaction();
        let record = &mut self.work.scope.record;
        if record.root.is_none() {
            let (mut handle, mut is_admitted) = (None, true);
            let mut blocks_lane = record.terms.is_from_message;
            if let Body::Start(start) = message.open()?.body {
                record.terms.origin = start.origin;
                blocks_lane &= start.transfer_aim().is_none();
                match start.manner {
                    Manner::Request(_, claim, _) => {
                        let waiter = Waiter::Client(claim.digest);
                        (handle, is_admitted) =
                            (Some(Handle { vat: message.lane.to, waiter }), false);
                    }
                    Manner::Call(own) if start.is_optional() => handle = Some(own),
                    _ => {}
                }
            }
            if blocks_lane {
                self.state.mail.block(message.lane, Some(message.sent()));
            }
            record.root =
                Some(Root { handle, is_admitted, blocks_lane, ..Root::new(message.clone()) });
        }
        Ok(record.root.as_mut().expect("it has one now"))
    }

    /// Acts on how a run has ended, and leaves the scope blank.
    #[inline(never)]
    fn end_run(&mut self, message: &Message) -> Result<(), Fault> {
        let mut tried = Catching::default();
        loop {
            let interrupt = match (self.work.scope.run.interrupt.take(), tried) {
                (Some(Interrupt::Setback(Setback::Diverged)), Catching::Shifted(earlier)) => {
                    self.shift_back(earlier, &mut tried);
                    Some(Interrupt::Again)
                }
                (interrupt, _) => interrupt,
            };
            match interrupt {
                Some(Interrupt::Again | Interrupt::Outdated(_)) => {
                    if let Some(Interrupt::Outdated(least)) = interrupt {
                        self.catch_up(least, &mut tried);
                    }
                    self.prepare_next_run()?;
                    self.run_root(message)?;
                    continue;
                }
                Some(Interrupt::Wait(wait))
                    if wait.is_blocking() && self.work.scope.record.strife.is_pressed =>
                {
                    self.start_again(Setback::Wounded)?
                }
                Some(Interrupt::Wait(wait)) => {
                    self.root(message)?;
                    self.avoid_crowd(&wait);
                    self.work.scope.record.count_wait(&wait);
                    self.suspend(wait)?;
                }
                Some(Interrupt::Setback(why)) => {
                    self.root(message)?;
                    self.start_again(why)?;
                }
                None if self.held_back.is_some() && self.work.scope.record.root.is_some() => {
                    self.hold_back_again()?
                }
                None => self.end_transaction()?,
            }
            self.work.scope.run.clear();
            return Ok(());
        }
    }

    /// A later run has met a migration that fails. Its message has left its lane, so it goes back there, to be held back like any other.
    #[cold]
    fn hold_back_again(&mut self) -> Result<(), Fault> {
        let pause = self.held_back.take().expect("it is held back");
        let root = self.work.scope.record.root.as_ref().expect("it is a root");
        let (message, is_reported) = (root.message.clone(), root.doom.is_some());
        if let Sender::Client(_) = message.lane.from {
            return self.start_again(Setback::Failed(Failure::new(FailureKind::Error, pause.note)));
        }
        // If the migration is another kernel's, a first delivery would not meet it.
        if !(is_reported && self.state.set_aside(&message, &pause)?) {
            self.state.mail.put_in_front(message);
            if is_reported {
                self.state.mail.pause(*pause);
            }
        }
        self.end_transaction()
    }

    /// Tells the parts how it has ended, and lets go of everything.
    fn end_transaction(&mut self) -> Result<(), Fault> {
        let scope = &mut self.work.scope;
        if scope.record.id().number == 0 {
            debug_assert!(
                scope.record.flushed.is_empty(),
                "the next record would have these notes"
            );
            scope.record.tape.clear();
            // The next record would save them, but not on a replica that is restored meanwhile.
            scope.record.terms = Default::default();
            return Ok(());
        }
        if let Some(is_leg) = scope.run.committed_as_leg {
            let mut thread = mem::take(&mut scope.run.thread);
            let (id, dropped) = (scope.record.terms.id, thread.path.dropped);
            let (is_at_branch, decided) = (thread.is_at_branch, self.state.head.time);
            let commit = Commit { id, dropped, is_leg, is_at_branch, decided };
            scope.record.peers.retain(|kernel| !thread.visited.contains(kernel));
            thread.visited.retain(|it| self.state.is_peer(*it));
            let clock = self.state.txns.clock();
            for kernel in thread.visited {
                // All parts are told at one logical time.
                self.state.txns.set_clock(clock);
                self.signal_kernel(kernel, &TxnMessage::Commit(commit.clone()))?;
                let frame = self.state.mail.streams.position_with(kernel).sent;
                self.state.txns.decisions.add(kernel, frame, commit.clone());
            }
        }
        self.end_attempt()?;
        let record = &mut self.work.scope.record;
        let (root, txn, since) =
            (record.root.take(), record.id(), record.terms.lessons.in_line_since);
        self.work.scope.end_record();
        let Some(root) = root else { return Ok(()) };
        if root.blocks_lane {
            self.state.mail.block(root.message.lane, None);
        }
        for need in root.needs {
            if let Some(vat) = self.state.apps.vat_of(need.party.address()) {
                let (since, leave) = (since.unwrap_or_default(), Move::Leave(self.state.head.time));
                self.signal(vat, &TxnMessage::ChangePlaces(txn, since, need, leave))?;
                if self.kernel_of(vat) == self.state.id {
                    // Its debit is made, so its claim must be gone before the next waiter has its try.
                    self.state.mail.end_direct();
                }
            }
        }
        Ok(())
    }

    /// Drops the present attempt of the record in the scope, here and on the kernels that it knows of.
    pub(super) fn end_attempt(&mut self) -> Result<(), Fault> {
        let record = &mut self.work.scope.record;
        let (id, peers) = (record.terms.id, mem::take(&mut record.peers));
        record.end_attempt();
        self.state.txns.release_locks(record);
        for kernel in peers {
            if self.state.is_peer(kernel) && kernel != self.kernel_of(id.txn.vat) {
                self.signal_kernel(kernel, &TxnMessage::Abort(id))?;
            }
        }
        if !self.work.scope.record.holds.is_empty() {
            let holds = mem::take(&mut self.work.scope.record.holds);
            self.end_holds(&holds, &Sums::default())?;
            self.commit_effects()?;
        }
        self.work.scope.record.holds.clear();
        Ok(())
    }

    /// Ends the attempt of the root in the scope, learns from that, and has it run again when it can.
    pub(super) fn start_again(&mut self, why: Setback) -> Result<(), Fault> {
        let mut why = match why {
            Setback::PartFailed(failure) if self.work.scope.record.takes_locks => {
                Setback::Failed(failure)
            }
            why => why,
        };
        if self.end_trial(&mut why)? {
            return self.end_transaction();
        }
        let why = self.review_deadlines(why);
        self.blame_for(&why);
        self.end_attempt()?;
        let mut record = self.work.scope.take_record();
        if let (Placing::MovedFrom(first), true) = (record.terms.placing, why.is_for_first_root()) {
            return self.signal(first.txn.vat, &TxnMessage::Report(first, why));
        }
        let (txn, terms) = (record.id(), &mut record.terms);
        let (root, lessons) = (record.root.as_mut().expect("it is a root"), &mut terms.lessons);
        (terms.id.attempt, terms.now) = (terms.id.attempt.saturating_add(1), Time::default());
        // Whoever's turn it is, a root's messages leave from its side vat, whose lanes keep their order and are never blocked.
        let turn = mem::replace(&mut self.vat, txn.vat);
        if why.puts_to_sleep() {
            // This comes first, since a new place at the same party and asset has the same name.
            let since = lessons.in_line_since.unwrap_or_default();
            let has_ended = |claim: &mut Claim| self.has_ended(claim, &why);
            for Claim { need, until, .. } in Vec::from_iter(root.claims.extract_if(.., has_ended)) {
                let Some(vat) = self.state.apps.vat_of(need.party.address()) else { continue };
                let end = Move::End(until.min(self.state.head.time));
                self.signal(vat, &TxnMessage::ChangePlaces(txn, since, need, end))?;
            }
        }
        let mut keep_deadline = |deadline: &Deadline| {
            lessons.deadlines.retain(|it| it.wait != deadline.wait);
            lessons.deadlines.push(deadline.clone());
        };
        (record.wait, root.behind) = (Wait::Turn, None);
        match why {
            // It was cancelled while it was away.
            Setback::Stuck(..) | Setback::Behind(..) | Setback::Short(..)
                if root.doom.is_some() => {}
            Setback::Wounded | Setback::Overloaded(_) | Setback::Checked(_) => {}
            Setback::Diverged | Setback::PartFailed(_) => record.takes_locks = true,
            Setback::UnlockedRefusal(locking) => record.locking = record.locking.max(locking),
            Setback::AtBranch => lessons.avoids_branches = true,
            Setback::Destroys(stamp) => {
                lessons.calls_in_turn = true;
                root.stamp.get_or_insert_with(|| stamp.clone()).cover(*stamp);
            }
            Setback::Rewrites(names) => root.rewrites = root.rewrites | names,
            Setback::NotALeaf => lessons.calls_in_turn = true,
            Setback::YoungerAhead(lane) => {
                lessons.renewed_for.push(lane);
                terms.began = self.state.txns.tick(self.state.head.time);
            }
            Setback::Crowded(vat) => {
                self.state.txns.crowds.hear_of(vat, self.state.head.time);
                root.crowded = Some(vat);
            }
            Setback::Moves(vat) if terms.placing == Placing::Free && root.is_admitted => {
                self.move_to(vat, &mut record)?
            }
            Setback::Moves(_) => {}
            Setback::ShortAsInFormat7(..) => unreachable!("it is renewed as it arrives"),
            Setback::Late(deadline) => keep_deadline(&deadline),
            Setback::StandsStill(deadline) => {
                deadline.iter().for_each(|it| keep_deadline(it));
                record.wait = Wait::Wake;
            }
            Setback::Failed(failure) => root.doom = Some(Box::new(failure)),
            Setback::Stuck(obstacle, deadline) => {
                deadline.iter().for_each(|it| keep_deadline(it));
                (record.wait, record.deadline) = (Wait::Wake, deadline);
                let probe = self.txn_message(obstacle.vat, &TxnMessage::Probe(txn, obstacle));
                self.post(probe)?;
            }
            Setback::Behind(kernel, barrier, mut deadline) => {
                if let Barrier::Silence(vat) = barrier
                    && let silent = self.kernel_of(vat)
                    && vat == self.state.vat_for_silence(silent)
                {
                    deadline = deadline.and_then(|it| root.deadline_behind(silent, it));
                }
                deadline.iter().for_each(|it| keep_deadline(it));
                (record.wait, record.deadline) = (Wait::Wake, deadline);
                match barrier {
                    Barrier::Silence(_) => {
                        record.silences = (record.silences + 1).min(SILENCES_MAX)
                    }
                    Barrier::Messages(lane, until) => root.behind = Some(Box::new((lane, until))),
                    Barrier::Rights(..) => {}
                }
                self.signal_kernel(kernel, &TxnMessage::Watch(txn, barrier))?;
                self.begin_search(&record)?;
            }
            Setback::Short(needs, deadline, surroundings) => {
                keep_deadline(&deadline);
                let (at, wait, is_short) = (deadline.at, deadline.name(), deadline.lacks.is_some());
                let Surroundings { parties, mut funded, number, .. } = *surroundings;
                root.parties = Some((deadline.wait, parties)).filter(|it| !it.1.is_empty());
                (record.wait, record.deadline) = (Wait::Wake, Some(deadline));
                terms.placing = Placing::Fixed;
                // The message that brings the funds may be the next in its lane.
                if is_short && mem::take(&mut root.blocks_lane) {
                    self.state.mail.block(root.message.lane, None);
                }
                let since = *lessons.in_line_since.get_or_insert(self.state.head.time);
                // A claim lasts until the latest deadline of its place.
                funded.retain(|it| it.1 <= at || needs.iter().all(|need| need.party != it.0.party));
                for need in needs {
                    let Some(vat) = self.state.apps.vat_of(need.party.address()) else { continue };
                    let join = if is_short { Move::Join(Some(at)) } else { Move::Announce(at) };
                    self.signal(vat, &TxnMessage::ChangePlaces(txn, since, need.clone(), join))?;
                    root.add_claim(Claim { need, until: at, wait, number });
                }
                for (need, at) in funded {
                    let Some(vat) = self.state.apps.vat_of(need.party.address()) else { continue };
                    let watch = TxnMessage::ChangePlaces(txn, since, need.clone(), Move::Watch(at));
                    self.signal(vat, &watch)?;
                    root.add_places(need);
                }
            }
        }
        if let Wait::Turn = record.wait {
            self.signal(txn.vat, &TxnMessage::Retry(txn))?;
        }
        self.vat = turn;
        self.keep_record(record);
        if self.state.restores.is_redoing {
            self.state.hold_sleeping_root(txn)?;
        }
        Ok(())
    }

    /// Whether a root that goes to sleep for this reason gives a claim up.
    fn has_ended(&self, claim: &Claim, why: &Setback) -> bool {
        match why {
            // A last try that waits for a recall may yet be paid.
            Setback::Behind(_, Barrier::Rights(vat, _), _)
                if self.state.apps.vat_of(claim.need.party.address()) == Some(*vat) =>
            {
                false
            }
            _ if claim.until <= self.state.head.time => true,
            // The attempt has come as far, and has asked for another change instead.
            Setback::Short(_, deadline, surroundings) => {
                claim.number <= surroundings.number
                    && claim.wait != deadline.name()
                    && !surroundings.repeated.contains(&claim.wait)
            }
            _ => false,
        }
    }

    /// Fails the open transaction that is to answer a request or a call, and says whether there is one. It leaves nothing,
    /// unless it is a request that has moved, and has been decided there meanwhile.
    pub fn fail_transaction(
        &mut self,
        handle: Handle,
        failure: impl FnOnce() -> Failure,
    ) -> Result<bool, Fault> {
        let found = self.state.txns.answering(handle);
        let Some(record) = found.and_then(|txn: TxnId| self.state.take_record(txn)) else {
            return Ok(false);
        };
        self.note_resumed(&record);
        let own = mem::replace(&mut self.work.scope.record, record);
        match self.work.scope.record.wait {
            Wait::Moved(vat) => self.doom_moved(vat, failure())?,
            _ => self.start_again(Setback::Failed(failure()))?,
        }
        self.work.scope.record = own;
        Ok(true)
    }
}

impl crate::state::State {
    /// Whether that is another kernel of this cluster.
    pub(super) fn is_peer(&self, kernel: crate::KernelId) -> bool {
        kernel != self.id && kernel.0 < self.mail.slots.kernels
    }
}

impl Writer<'_, '_> {
    /// Runs the handler that a crank is for, with all that it calls.
    #[inline(always)]
    pub fn run_as_root(
        self,
        cause: &Cause<'_>,
        memory: Option<Paused>,
    ) -> Result<Result<Option<Paused>, Failure>, Fault> {
        let Self { crank, task, program, actor, name } = self;
        if let Some(doom) = crank.work.scope.record.root.as_ref().and_then(|it| it.doom.as_ref()) {
            return Ok(Err(Failure::clone(doom)));
        }
        if let Some(end) = crank.repeat_ending() {
            return Ok(end.map(|()| None));
        }
        if crank.work.scope.run.is_atomic {
            crank.begin_pass();
            let run = |crank: &mut Crank<'_>| {
                Writer { crank, task, program, actor, name }.run_whole(cause)
            };
            let end = if crank.will_run_long() { crank.run_long_root(run)? } else { run(crank)? };
            return Ok(crank.end_as_root(end).map(|()| None));
        }
        let end = Writer { crank, task, program, actor, name }.run(cause, memory)?;
        if !crank.work.scope.run.is_used {
            return Ok(end);
        }
        let end = match end {
            Err(failure) if crank.work.scope.run.frame.rolled_back.is_some() => {
                crank.take_back(Default::default(), failure).map(|()| None)
            }
            end => end,
        };
        Ok(crank.end_as_root(end))
    }
}

impl Crank<'_> {
    /// The root decides on the run that has just ended, unless this interrupts it.
    pub fn end_as_root<T>(&mut self, end: Result<T, Failure>) -> Result<T, Failure> {
        let (now, scope) = (self.time_of_step(), &mut self.work.scope);
        if let Some(wait) = scope.run.passed_lock.take()
            && !matches!(scope.run.interrupt, Some(Interrupt::Wait(Wait::Replies { .. })))
        {
            // Nothing but that answer may rest on what was locked.
            scope.run.interrupt = Some(Interrupt::Wait(wait));
        }
        let is_late = |it: &mut Box<Deadline>| end.is_ok() && it.at < now;
        if let Some(Interrupt::Setback(Setback::Failed(failure))) =
            scope.run.interrupt.take_if(|it| matches!(it, Interrupt::Setback(Setback::Failed(_))))
        {
            if !scope.run.thread.refusals.are_all_locked() {
                scope.interrupt(Interrupt::Setback(Setback::UnlockedRefusal(Locking::Always)));
            }
            return Err(failure);
        } else if scope.is_interrupted() {
        } else if scope.run.cursor < scope.record.tape.len() {
            scope.interrupt(Interrupt::Setback(Setback::Diverged));
        } else if let Some(deadline) = scope.run.thread.deadline.take_if(is_late) {
            scope.interrupt(Interrupt::Setback(Setback::Late(deadline)));
        } else {
            self.check_time();
            if end.is_ok() {
                self.check_events();
            }
            self.check_refusals(end.as_ref().err());
        }
        end
    }

    /// Precedes the commit of a transaction's root, which is `is_alone` if a client has begun it.
    pub fn decide_to_commit(
        &mut self,
        task: &mut Task,
        own: Option<&ActorName>,
        is_alone: bool,
    ) -> Result<(), Fault> {
        if self.work.scope.record.terms.keeps_undos {
            let (mut undos, mut buffer) =
                (mem::take(&mut self.work.scope.run.frame.undos), Vec::new());
            undos.date_together()?;
            task.undos.receive(undos.hand_over(Some(&mut buffer)), Status::Received);
        }
        let ahead = self.take_actors_ahead();
        self.keep_time(ahead);
        self.drop_delivered(self.work.scope.run.sends.delivered());
        let effects = &self.work.effects;
        let goes_on = self.work.scope.run.thread.has_sent
            || effects.has_fallible_send
            || !effects.alarms.is_empty();
        self.settle_callees(own)?;
        let is_leg = goes_on || !is_alone || self.may_wake_waiters();
        self.work.scope.run.committed_as_leg = Some(is_leg);
        if is_leg { self.add_to_imbalance() } else { Ok(()) }
    }

    /// The time that a handler is told. It stands still for the length of a transaction's pass.
    #[inline]
    pub fn handlers_time(&self, name: &ActorName) -> Time {
        let scope = &self.work.scope;
        match scope.run.is_atomic || scope.run.ends_at_workflow {
            true => scope.record.terms.now,
            false => self.turn().map_or_else(|| self.state.time_for(name), |it| it.time),
        }
    }

    /// Why a request whose run has been interrupted must be refused, if it must. One that has waited already is not, unless it goes further.
    pub fn refusal_to_wait(&mut self, task: &Task) -> Option<Problem> {
        let (must_be_admitted, scope) = (self.must_be_admitted(), &self.work.scope);
        let waits_at = match &scope.run.interrupt {
            Some(Interrupt::Wait(wait)) if scope.record.root.is_none() => wait.vat(),
            _ => None,
        };
        let begins_trial =
            scope.record.terms.placing == Placing::OnTrial && scope.record.root.is_none();
        if !must_be_admitted && !begins_trial && waits_at.is_none() {
            return None;
        }
        // A later run will call those that this one has only looked for, and such calls wait in lanes of their own.
        let located = &mut self.work.effects.located;
        (0..located.len()).for_each(|nth| located.push(side_vat(located[nth])));
        located.extend(scope.run.outgoing.iter().map(|it| it.lane.to).chain(waits_at));
        let goes_on = must_be_admitted || begins_trial;
        let is_full = self.state.txns.bytes() > OPEN_BYTES_MAX || goes_on && self.is_restrained();
        let detail = "this kernel has too much unfinished work of this kind; try again shortly";
        self.overload()
            .or_else(|| is_full.then(|| Problem::new(Code::Overloaded, detail)))
            .or_else(|| self.state.refusal_for_tasks(task.origin))
            .or_else(|| self.state.refusal_for_messages(task.origin))
            .or_else(|| self.refusal_for_memory(true))
    }
}
