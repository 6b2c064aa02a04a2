//! A call inside a transaction. On this kernel the callee runs at once, nested. For any other, control leaves by way of [the tape](crate::txn::tape).

use std::sync::Arc;
use std::{mem, slice};

use crank_abi::{
    Address, Ask, Caller, Cause, Envelope, Failure, FailureKind, MethodKind, OwnState, VatId,
};
use crank_sandbox::Paused;
use smallvec::SmallVec;

use crate::actors::ActorName;
use crate::api::rules::{
    BYTE_FUEL, CALL_BYTES, CALL_DEPTH_MAX, CALL_FUEL, CALLERS_BYTES_MAX, CRANK_FUEL,
    SIDE_BY_SIDE_BYTES_MAX, TAPE_BYTES_MAX,
};
use crate::apps::{Program, unknown_type};
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::{append, decode, encode};
use crate::crank::Crank;
use crate::crank::conflicts;
use crate::crank::rehearsal::kind_of;
use crate::crank::txn::amounts::HomeChange;
use crate::crank::txn::write_set::Beginning;
use crate::crank::work::Work;
use crate::crank::writer::{Writer, check_envelope};
use crate::guest::Halt;
use crate::guest::wire::read_result;
use crate::messages::message::{Handover, Lane, Letter, Message, Sender, Start};
use crate::messages::txn::wire::{write_calls, write_replies};
use crate::messages::txn::{
    Call, Calls, Ended, LogicalTime, Obstacle, Replies, Returned, Setback, Thread, side_vat,
};
use crate::parts::ESCROW;
use crate::tasks::undo::Status;
use crate::txn::outcome::{Outcome, Outcomes, Success};
use crate::txn::prepared::start_of_dropped;
use crate::txn::progress::LoopKind;
use crate::txn::record::{Kernels, Wait};
use crate::txn::scope::{Frame, Interrupt, Role, Scope};
use crate::txn::tape::Entry;
use crate::txn::underlay::Extent;
use crate::{ActorId, Fault, KernelId, Source};

/// The code that a call runs, in which role, and in which vat.
type Callee = (Arc<Program>, Role, VatId);

impl<'a> Writer<'a, '_> {
    /// Answers a handler's call.
    #[inline(never)]
    pub(super) fn call_now(
        &mut self,
        envelope: Envelope<'_>,
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        self.check_call(envelope)?;
        self.leave_for_guests()?;
        let outcome = self.call_one(envelope)?;
        self.answer_calls(slice::from_ref(&outcome), answer, converted)
    }

    /// The same for several.
    #[inline(never)]
    pub(super) fn call_all_now(
        &mut self,
        envelopes: &[Envelope<'_>],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        envelopes.iter().try_for_each(|it| self.check_call(*it))?;
        self.leave_for_guests()?;
        let outcomes = self.call_all(envelopes)?;
        self.answer_calls(&outcomes, answer, converted)
    }

    #[inline(always)]
    fn check_call(&mut self, message: Envelope<'_>) -> Result<(), Halt> {
        check_envelope(message)?;
        self.follow_calls_at_branch(message.to)?;
        match conflicts::may_matter(self) {
            true => conflicts::check(self, &Ask::Call { message, timeout_ms: None }),
            false => Ok(()),
        }
    }

    /// Writes the bytes of a [`Called`](crank_abi::Called).
    #[inline(always)]
    fn answer_calls(
        &mut self,
        outcomes: &[Outcome],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        match self.return_from_guests(outcomes) {
            true => self.tell_own_state(answer, converted)?,
            false => append(answer, &OwnState::Untouched),
        }
        append(answer, &outcomes.len());
        for outcome in outcomes {
            append(answer, &outcome.as_ref().map(|it| serde_bytes::Bytes::new(&it.result)));
        }
        Ok(CALL_FUEL * outcomes.len() as u64)
    }

    #[cold]
    fn tell_own_state(&self, answer: &mut Vec<u8>, converted: &mut u64) -> Result<(), Halt> {
        let lens = self.lens();
        let root = lens.state.actors.root(self.name)?;
        let root = root.map(|stored| lens.show(None, stored, converted)).transpose()?;
        append(answer, &OwnState::Touched(root.as_deref()));
        Ok(())
    }

    /// Precedes calls that may come back to this actor. For the rules of undos and of old code, that is like an await.
    #[inline(always)]
    pub(super) fn leave_for_guests(&mut self) -> Result<(), Halt> {
        self.end_stretch()?;
        self.crank.work.scope.run.callers.push((self.name.clone(), false));
        Ok(())
    }

    /// Follows them, and says whether any has come back.
    #[inline(always)]
    pub(super) fn return_from_guests(&mut self, outcomes: &[Outcome]) -> bool {
        let Work { effects, scope, .. } = self.crank.work;
        let is_touched = scope.run.callers.last().expect("it was pushed").1;
        scope.run.callers.truncate(scope.run.callers.len() - 1);
        scope.restore_life(self.name, &mut effects.life);
        self.crank.state.actors.begin_stretch();
        outcomes.iter().flatten().for_each(|success| self.take_undos(success));
        is_touched
    }

    /// Makes a call, and leaves its undos to the caller of this.
    #[inline(always)]
    pub(super) fn call_one(&mut self, envelope: Envelope<'_>) -> Result<Outcome, Halt> {
        let call = self.next_call(envelope);
        self.with_handler_aside(|crank| {
            let vat = crank.vat_of_callee(&call);
            crank.consider_move(&[vat])?;
            crank.call_in(&call, vat)
        })
    }

    /// The same for several.
    pub(super) fn call_all(&mut self, envelopes: &[Envelope<'_>]) -> Result<Outcomes, Halt> {
        let calls = SmallVec::<[_; 2]>::from_iter(envelopes.iter().map(|it| self.next_call(*it)));
        self.with_handler_aside(|crank| crank.call_all(&calls))
    }

    #[inline(always)]
    fn next_call<'c>(&mut self, envelope: Envelope<'c>) -> Call<'c>
    where
        'a: 'c,
    {
        let (apps, Work { effects, scope, .. }) = (&self.crank.state.apps, &mut *self.crank.work);
        // A candidate's calls are compared with those that the active module has made.
        let active = scope.run.is_rehearsal.then(|| apps.active_for(self.actor.actor_type));
        let (lineage, earlier) = (self.task.lineage, self.task.offspring);
        Call {
            caller: Caller::Actor(self.actor),
            caller_vat: self.name.vat(),
            envelope,
            written_for: apps.written_for(active.flatten().unwrap_or(self.program), envelope.to),
            lineage: lineage.next_message(envelope.method, earlier, &mut effects.offspring),
            depth: scope.run.frame.depth.saturating_add(1),
            is_one_way: false,
        }
    }

    /// Lets callees have the crank.
    #[inline(always)]
    fn with_handler_aside<T>(
        &mut self,
        call: impl FnOnce(&mut Crank<'_>) -> Result<T, Halt>,
    ) -> Result<T, Halt> {
        let frame = &self.crank.work.scope.run.frame;
        self.crank.count_fuel(frame.fuel_given - frame.fuel_left);
        let Work { effects, scope, .. } = self.crank.work;
        let (mut aside, frame) = (scope.spare.effects(), mem::take(&mut scope.run.frame));
        effects.swap_own(&mut aside);
        scope.run.size.add_caller(frame.bytes);
        let outcome = call(self.crank);
        let Work { effects, scope, .. } = self.crank.work;
        effects.swap_own(&mut aside);
        scope.spare.keep_effects(aside);
        scope.run.size.remove_caller(frame.bytes);
        (scope.run.frame, self.crank.vat) = (frame, self.name.vat());
        self.crank.lay(self.name, Extent::Core)?;
        outcome
    }

    pub(super) fn take_undos(&mut self, callee: &Success) {
        if self.crank.work.scope.record.terms.keeps_undos {
            self.crank.undos_so_far().receive(callee.handover(), Status::Received);
        }
    }

    /// Ends a stretch in which only this handler has written.
    fn end_stretch(&mut self) -> Result<(), Halt> {
        if self.crank.state.apps.has_old_writes() {
            self.check_old_writes()?;
        }
        self.leave_life();
        if self.crank.work.scope.record.terms.keeps_undos {
            let mut fuel = 0;
            self.excuse_idle_step(&mut fuel)?;
            self.crank.fuel += fuel;
            self.crank.collect_undos();
        } else {
            self.crank.work.effects.undos.forget_step();
        }
        Ok(())
    }

    #[inline(always)]
    fn leave_life(&mut self) {
        let life = &self.crank.work.effects.life;
        if *life != Default::default() {
            self.crank.work.scope.run.lives.push((self.name.clone(), life.clone()));
        }
    }

    /// Runs a handler of a transaction to its end. Its result is left as the crank's answer. If it fails, nothing is left.
    pub(super) fn run_whole(mut self, cause: &Cause<'_>) -> Result<Result<(), Failure>, Fault> {
        if self.crank.state.restores.is_redoing
            && let Some(first) = self.crank.first_module(self.task, self.actor)
            && first.hash != self.program.hash
        {
            return Writer { crank: &mut *self.crank, program: &first, ..self }.run_whole(cause);
        }
        let beginning = self.crank.beginning();
        self.crank.state.actors.begin_stretch();
        let given = self.crank.fuel_left().min(crank_sandbox::rules::MAX_FUEL);
        let frame = &mut self.crank.work.scope.run.frame;
        (frame.fuel_given, frame.fuel_left) = (given, given);
        let Self { task, program, actor, name, .. } = self;
        let end = if self.crank.work.scope.long.is_some() {
            self.run_in_steps(cause)
        } else {
            let end =
                Writer { crank: &mut *self.crank, task, program, actor, name }.run(cause, None)?;
            self.end_whole(end)
        };
        match end {
            Ok(()) => self.leave_life(),
            Err(halt) => return Ok(self.crank.take_back(beginning, halt.into_failure()?)),
        }
        Ok(Ok(()))
    }

    /// Follows the end of its guest.
    #[inline(always)]
    pub(super) fn end_whole(&mut self, end: Result<Option<Paused>, Failure>) -> Result<(), Halt> {
        self.crank.pass_on_interrupt()?;
        match end {
            Ok(None) if read_result(&self.crank.work.effects.answer).is_some() => Ok(()),
            Ok(None) => self.pass_on_forward(),
            Ok(Some(_)) => Err(Halt::violation("a transaction cannot wait")),
            Err(failure) => Err(Halt::failure(failure)),
        }
    }
}

impl Crank<'_> {
    /// Drops what a handler has done. If it has asked for that, it succeeds after all.
    pub(super) fn take_back(
        &mut self,
        beginning: Beginning,
        failure: Failure,
    ) -> Result<(), Failure> {
        if self.work.scope.is_interrupted() {
            return Err(failure);
        }
        let (frame, logged) = (&self.work.scope.run.frame, beginning.logged);
        let mut mark = None;
        if frame.rolled_back.is_some() && frame.depth > 0 {
            self.change_draft(|draft| mark = draft.mark_of_roll_back(logged));
        }
        self.drop_since(beginning);
        self.change_draft(|draft| draft.effects.extend(mark));
        let run = &mut self.work.scope.run;
        let result = run.frame.rolled_back.take().ok_or(failure)?;
        run.has_rolled_back = run.frame.depth == 0;
        self.work.effects.clear_own();
        self.answer_instead(&result);
        Ok(())
    }

    pub fn answer_instead(&mut self, result: &[u8]) {
        let effects = &mut self.work.effects;
        encode(&mut effects.answer, &Ask::Return(result));
        (effects.forwarded_to, effects.sent_before_answer) = (None, effects.messages.len());
    }

    /// Moves the undos of the running handler's latest steps to its frame.
    pub(super) fn collect_undos(&mut self) {
        let mut steps = mem::take(&mut self.work.effects.undos);
        self.work.scope.run.frame.undos.commit(&mut steps);
    }

    /// What the transaction's handlers may yet spend.
    fn fuel_left(&self) -> u64 {
        let scope = &self.work.scope;
        let factor = scope.record.terms.fuel_factor.max(scope.run.thread.fuel_factor);
        (CRANK_FUEL * u64::from(factor)).saturating_sub(scope.run.thread.fuel)
    }

    /// Takes note that the running handler has spent so much in all.
    pub fn count_fuel(&mut self, used: u64) {
        let run = &mut self.work.scope.run;
        let more = used.saturating_sub(run.frame.fuel_counted);
        (run.thread.fuel, run.frame.fuel_counted) =
            (run.thread.fuel.saturating_add(more), run.frame.fuel_counted + more);
        run.spent += more;
    }

    /// Has the result of making the calls one after another.
    pub(super) fn call_all(&mut self, calls: &[Call<'_>]) -> Result<Outcomes, Halt> {
        let vats = SmallVec::<[_; 2]>::from_iter(calls.iter().map(|it| self.vat_of_callee(it)));
        self.consider_move(&vats)?;
        if self.has_sends_before(calls) {
            return self.call_after_sends(calls, &vats);
        }
        self.call_all_in(calls, &vats)
    }

    /// The same for calls that follow no message.
    #[inline(always)]
    pub(super) fn call_all_in(
        &mut self,
        calls: &[Call<'_>],
        vats: &[VatId],
    ) -> Result<Outcomes, Halt> {
        let is_far = |vat: &&VatId| self.kernel_of(**vat) != self.state.id;
        let far = vats.iter().filter(is_far).count();
        let bytes =
            || calls.iter().map(|it| it.envelope.argument.len() + CALL_BYTES).sum::<usize>();
        let scope = &self.work.scope;
        if far > 0 && scope.run.is_leaf {
            return Err(self.set_back(Setback::NotALeaf));
        }
        if far > 1 && !scope.record.terms.lessons.calls_in_turn && bytes() <= SIDE_BY_SIDE_BYTES_MAX
        {
            return self.call_side_by_side(calls, vats);
        }
        self.call_in_turn(calls, vats)
    }

    /// Makes each call once the one before it has ended.
    #[inline(always)]
    pub(super) fn call_in_turn(
        &mut self,
        calls: &[Call<'_>],
        vats: &[VatId],
    ) -> Result<Outcomes, Halt> {
        self.call_each(calls.len(), |crank, nth| crank.call_in(&calls[nth], vats[nth]).map(Some))
    }

    /// A call to an unknown type fails where it is made.
    #[inline(always)]
    fn vat_of_callee(&self, call: &Call<'_>) -> VatId {
        self.state.apps.vat_of(call.envelope.to).unwrap_or(call.caller_vat)
    }

    #[inline(always)]
    fn call_in(&mut self, call: &Call<'_>, vat: VatId) -> Result<Outcome, Halt> {
        if self.has_sends_before(slice::from_ref(call)) {
            return Ok(self.call_after_sends(slice::from_ref(call), &[vat])?.remove(0));
        }
        match self.kernel_of(vat) == self.state.id {
            true => self.call_here(call, None),
            false if self.work.scope.run.is_leaf => Err(self.set_back(Setback::NotALeaf)),
            false => Ok(self.call_away(&[(*call, vat)], false)?.remove(0)),
        }
    }

    /// Kernels share no state. So as long as no callee calls another kernel, only the order within each matters.
    fn call_side_by_side(&mut self, calls: &[Call<'_>], vats: &[VatId]) -> Result<Outcomes, Halt> {
        let far = calls.iter().copied().zip(vats.iter().copied());
        let far = Vec::from_iter(far.filter(|it| self.kernel_of(it.1) != self.state.id));
        let mut replies = Outcomes::new();
        // The last step makes the far calls.
        let near = self.call_each(calls.len() + 1, |crank, nth| {
            crank.work.scope.run.is_leaf = nth < calls.len();
            let Some(call) = calls.get(nth) else {
                replies = crank.call_away(&far, true)?;
                return Ok(None);
            };
            // An earlier callee has called back, and a message which was sent there must come between the two.
            if crank.has_sends_before(slice::from_ref(call)) {
                return Err(crank.set_back(Setback::NotALeaf));
            }
            (crank.kernel_of(vats[nth]) == crank.state.id)
                .then(|| crank.call_here(call, None))
                .transpose()
        })?;
        let (mut near, mut far) = (near.into_iter(), replies.into_iter());
        let next = |vat: &VatId| {
            if self.kernel_of(*vat) == self.state.id { near.next() } else { far.next() }
        };
        Ok(vats.iter().filter_map(next).collect())
    }

    /// Runs a callee on this kernel. A call from another has left there at the given time.
    fn call_here(&mut self, call: &Call<'_>, left: Option<LogicalTime>) -> Result<Outcome, Halt> {
        let Envelope { to, method, .. } = call.envelope;
        let named = |words: &str| format!("{}/{}.{method} {words}", to.actor_type, to.id);
        if call.depth > CALL_DEPTH_MAX {
            let words = named(&format!("is called inside more than {CALL_DEPTH_MAX} other calls"));
            return Err(self.fail_whole(FailureKind::Violation, words));
        }
        if !self.work.scope.run.size.has_room_for_callee() {
            let words = format!("is called inside calls that have over {CALLERS_BYTES_MAX} bytes");
            return Err(self.fail_whole(FailureKind::Violation, named(&words)));
        }
        self.check_length()?;
        let (program, role, vat) = match self.find_callee(call, left.is_some())? {
            // A deploy has changed the method since its request moved, so its own kernel must run it.
            found if call.depth == 0 && !matches!(found, Ok((_, Role::Atomic, _))) => {
                let vat = self.state.mail.slots.vat_on(self.state.id);
                return Err(self.stuck_at(Obstacle { vat, code: None }, to));
            }
            Ok(found) => found,
            // It may be a forward, which will then become a message.
            Err(failure)
                if failure == not_a_transaction(to, method)
                    && let Some(vat) = self.state.apps.vat_of(to)
                    && self.state.mail.is_suspended(vat)
                    && !self.state.mail.is_parked(vat) =>
            {
                return Err(self.stuck_at(Obstacle { vat, code: None }, to));
            }
            Err(failure) => return Ok(Err(failure)),
        };
        self.work.effects.located.push(vat);
        let Scope { record, run, .. } = &mut self.work.scope;
        if record.takes_locks && run.vats.last() != Some(&vat) {
            run.vats.push(vat);
        }
        let is_suspended = self.state.mail.is_suspended(vat) && run.follows_others();
        if is_suspended && !self.state.mail.is_parked(vat) {
            return Err(self.stuck_at(Obstacle { vat, code: None }, to));
        }
        let lane = Lane { to: vat, from: Sender::Vat(call.caller_vat) };
        if self.is_past_tape() && !call.is_one_way {
            self.follow_messages(lane, left)?;
        } else if call.is_one_way
            // A root's earlier runs may have had no lock on the lane, though this one has.
            && (self.is_past_tape() || self.work.scope.record.root.is_some())
            && let Err(failure) = self.follow_whole_lane(lane)?
        {
            return Ok(Err(failure));
        }
        let sent = self.work.effects.messages.len();
        let outcome = self.run_callee(call, &program, role, &ActorName::new(vat, to))?;
        self.pass_on_interrupt()?;
        // A vat is parked so that it sends no more. But its own messages may wait behind this very transaction.
        if is_suspended && self.work.effects.messages.len() > sent && !self.may_hold_up(vat) {
            return Err(self.stuck_at(Obstacle { vat, code: None }, to));
        }
        match outcome {
            Err(Failure { kind: FailureKind::Migration, message }) => {
                // The transaction's own message is then held back, or its request refused.
                Err(self
                    .fail_whole(FailureKind::Migration, named(&format!("cannot run: {message}"))))
            }
            _ if self.fuel_left() == 0
                || matches!(&outcome, Err(it) if it.kind == FailureKind::OutOfFuel) =>
            {
                let words = named(
                    "has used up its transaction's fuel; the method that begins it can ask for more",
                );
                Err(self.fail_whole(FailureKind::OutOfFuel, words))
            }
            outcome => Ok(outcome),
        }
    }

    /// Whether the running transaction blocks a lane of a vat for which this one has messages waiting.
    #[cold]
    fn may_hold_up(&self, sender: VatId) -> bool {
        let terms = &self.work.scope.record.terms;
        let lane = Lane { to: terms.id.txn.vat, from: Sender::Vat(sender) };
        terms.is_from_message && self.state.mail.oldest_in(lane).is_some()
    }

    fn find_callee(
        &mut self,
        call: &Call<'_>,
        is_from_afar: bool,
    ) -> Result<Result<Callee, Failure>, Halt> {
        let Envelope { to, method, .. } = call.envelope;
        let start = || Start::nested(call.caller, call.envelope, call.written_for);
        if let (true, Caller::Actor(caller)) = (is_from_afar, call.caller)
            && self.state.lacks_code(caller, &start()).is_some()
        {
            let code = Some((actor_id(caller), actor_id(to), call.written_for));
            let vat =
                self.state.apps.vat_of(to).unwrap_or(self.state.mail.slots.vat_on(self.state.id));
            return Err(self.stuck_at(Obstacle { vat, code }, to));
        }
        if self.work.scope.run.is_rehearsal
            && let Some(refusal) = self.rehearse_access(&start())?
        {
            return Ok(Err(refusal));
        }
        let found = match method {
            ESCROW => {
                let program = self.state.apps.with_escrow(to.actor_type).cloned();
                let found = program.zip(self.state.apps.vat_of(to));
                found
                    .map(|(it, vat)| (it, Role::Escrow, vat))
                    .ok_or_else(|| unknown_type(to.actor_type))
            }
            _ => self.state.route_nested(call, &mut self.fuel).and_then(|target| {
                let run = &self.work.scope.run;
                let understudy =
                    self.state.candidate.as_ref().filter(|it| run.is_rehearsal && it.plays(to));
                // If it lacks the method, its guest says so.
                let kind = understudy.and_then(|it| kind_of(it.program(), call.envelope));
                let program = understudy.map_or(target.program, |it| it.program());
                let role = match kind.unwrap_or(target.kind) {
                    MethodKind::Transaction { .. } => Role::Atomic,
                    MethodKind::View if !program.is_old => Role::View,
                    MethodKind::Update if !program.is_old => Role::Plain,
                    MethodKind::Forwarder => Role::Plain,
                    _ if call.is_one_way => {
                        return Err(Failure::new(FailureKind::Violation, "it starts a workflow"));
                    }
                    _ => return Err(not_a_transaction(to, method)),
                };
                Ok((program.clone(), role, target.vat))
            }),
        };
        // The caller's kernel did not know the type as this one does.
        let is_here = |it: &(_, _, VatId)| self.kernel_of(it.2) == self.state.id;
        Ok(found
            .and_then(|it| if is_here(&it) { Ok(it) } else { Err(unknown_type(to.actor_type)) }))
    }

    fn run_callee(
        &mut self,
        call: &Call<'_>,
        program: &Program,
        role: Role,
        name: &ActorName,
    ) -> Result<Outcome, Fault> {
        let Envelope { to: actor, method, argument } = call.envelope;
        let task = self.callee_task(name.vat(), self.work.scope.record.terms.origin, call.lineage);
        let run = &mut self.work.scope.run;
        if !matches!(role, Role::View | Role::Escrow) {
            run.callers.iter_mut().filter(|it| it.0 == *name).for_each(|it| it.1 = true);
        }
        (run.frame, self.vat) = (Frame { role, depth: call.depth, ..Frame::default() }, name.vat());
        self.work.scope.restore_life(name, &mut self.work.effects.life);
        self.lay(name, Extent::Core)?;
        self.note_callee(call, name)?;
        if self.state.handler_log.is_some()
            && let (Role::Escrow, Caller::Actor(asker)) = (role, call.caller)
            && let Some(HomeChange { changes, .. }) = decode(argument)
        {
            self.log_change(&task, (asker, actor), &changes);
        }
        let writer = Writer { crank: self, task: &task, program, actor, name };
        let end = match (role, call.caller) {
            (Role::Escrow, Caller::Actor(asker)) => writer.change_for(asker, argument)?,
            (_, caller) => writer.run_whole(&Cause::Start { caller, method, argument })?,
        };
        let mut buffer = Vec::new();
        let mut handover = Handover::default();
        if end.is_ok() && self.work.scope.record.terms.keeps_undos {
            self.collect_undos();
            handover = self.work.scope.run.frame.undos.hand_over(Some(&mut buffer));
        }
        let answer = &self.work.effects.answer;
        let result = || read_result(answer).expect("a handler that ends well has returned");
        let outcome = end.map(|()| Success::new(result(), handover));
        self.work.effects.clear_own();
        self.work.scope.spare.keep_task(task);
        if let (Ok(success), 0) = (&outcome, call.depth) {
            self.keep_answer(&success.result);
        }
        self.note_callee_end(outcome.as_ref().map(|it| &it.result[..]));
        Ok(outcome)
    }

    pub(super) fn is_past_tape(&self) -> bool {
        let Scope { record, run, .. } = &self.work.scope;
        run.cursor == record.tape.len() && run.follows_others()
    }

    /// Lets go of everything, since a callee cannot run for now.
    #[cold]
    fn stuck_at(&mut self, obstacle: Obstacle, callee: Address<'_>) -> Halt {
        let mut deadline = self.work.scope.run.thread.deadline.clone();
        deadline.iter_mut().for_each(|it| it.party = actor_id(callee));
        self.set_back(Setback::Stuck(obstacle, deadline))
    }

    /// Makes calls to other kernels, each with its callee's vat, and takes the replies from the tape.
    fn call_away(
        &mut self,
        calls: &[(Call<'_>, VatId)],
        are_side_by_side: bool,
    ) -> Result<Outcomes, Halt> {
        let mut kernels = Kernels::new();
        for &(call, vat) in calls {
            let lane = Lane { to: vat, from: Sender::Vat(call.caller_vat) };
            match (self.is_past_tape(), call.is_one_way) {
                (true, false) => self.follow_messages(lane, None)?,
                // Only the callee's kernel can find that it never could.
                (true, true) => _ = self.follow_whole_lane(lane)?,
                (false, _) => {}
            }
            self.work.effects.located.push(vat);
            if !kernels.contains(&self.kernel_of(vat)) {
                kernels.push(self.kernel_of(vat));
            }
        }
        let path = &mut self.work.scope.run.thread.path;
        let number = path.calls;
        path.calls = path.calls.saturating_add(1);
        let around = self.work.scope.run.awaited.replace((number, Kernels::from_slice(&kernels)));
        let write = |bytes: &mut Vec<u8>| {
            append(bytes, &(are_side_by_side, calls.len()));
            for (call, vat) in calls {
                bytes.extend_from_slice(&vat.0.to_le_bytes());
                call.write(bytes);
            }
        };
        if self.leave(write)? {
            self.name_transaction();
            for &kernel in &kernels {
                let slots = self.state.mail.slots;
                let own = calls.iter().filter(|it| slots.owner(it.1) == kernel);
                let &(first, vat) = own.clone().next().expect("it has a call");
                // A moved request is called in the name of the side vat. Its reply must go there too, since that is never paused.
                self.vat =
                    if first.depth == 0 { side_vat(first.caller_vat) } else { first.caller_vat };
                let lane = self.lane_to(side_vat(vat));
                let Work { scope, scratch, .. } = self.work;
                let source = (Source::Delivery(self.id), scope.record.terms.origin.account);
                scope.run.thread.silences = scope.record.silences;
                let message = self.state.txn_message(lane, source, scratch, |bytes| {
                    let control = (&scope.record.terms, &scope.run.thread);
                    write_calls(bytes, control, (number, are_side_by_side), own.map(|it| &it.0))
                });
                self.fuel += BYTE_FUEL * message.letter.len() as u64;
                self.work.scope.run.outgoing.push(message);
            }
            return Err(self.await_control());
        }
        let mut replies = self.in_loop(LoopKind::Arrivals, |it| it.take_replies(kernels.len()))?;
        self.work.scope.run.awaited = around;
        if let [(_, only)] = &mut replies[..]
            && only.len() == 1
            && calls.len() == 1
        {
            return Ok(mem::take(only));
        }
        let next = |it: &(_, VatId)| {
            let kernel = self.kernel_of(it.1);
            replies.iter_mut().find(|it| it.0 == kernel)?.1.pop()
        };
        let outcomes: Option<_> = calls.iter().map(next).collect();
        outcomes.ok_or_else(|| self.malformed_reply())
    }

    #[cold]
    fn malformed_reply(&mut self) -> Halt {
        self.fail_whole(FailureKind::Violation, "a reply is malformed".into())
    }

    /// Notes on the tape that control leaves with what `write` encodes, and says whether that is news. Otherwise it has left just so before.
    fn leave(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Result<bool, Halt> {
        self.report_time();
        self.report_events();
        let scope = &mut self.work.scope;
        encode(&mut self.work.scratch, &scope.run.thread.path);
        if let Some(stamp) = &scope.run.thread.events.stamp {
            stamp.write(&mut self.work.scratch);
        }
        write(&mut self.work.scratch);
        let bytes = &self.work.scratch[..];
        self.fuel += match scope.run.is_repeat {
            true => crank_sandbox::rules::bytes_fuel(bytes.len()),
            false => BYTE_FUEL * bytes.len() as u64,
        };
        scope.run.cursor += 1;
        match scope.record.tape.get(scope.run.cursor - 1) {
            Some(Entry::Left(before)) if before.read()?[..] == *bytes => Ok(false),
            Some(_) => Err(self.set_back(Setback::Diverged)),
            None if scope.record.tape.bytes() + bytes.len() as u64 > TAPE_BYTES_MAX => {
                let words = format!(
                    "a transaction's calls to and from one kernel may have at most {TAPE_BYTES_MAX} bytes together"
                );
                Err(self.fail_whole(FailureKind::Violation, words))
            }
            None => {
                scope.record.tape.push(Entry::Left(Stored::new(bytes)));
                Ok(true)
            }
        }
    }

    fn await_control(&mut self) -> Halt {
        let run = &mut self.work.scope.run;
        let wait = run.awaited.take().map(|(number, missing)| Wait::Replies { number, missing });
        self.wait(wait.unwrap_or(Wait::Decision))
    }

    /// The next message on the tape.
    pub(super) fn next_arrival(&mut self) -> Result<Message, Halt> {
        let scope = &mut self.work.scope;
        scope.run.cursor += 1;
        match scope.record.tape.get(scope.run.cursor - 1) {
            Some(Entry::Arrived(message)) => Ok(message.clone()),
            _ => Err(self.set_back(Setback::Diverged)),
        }
    }

    /// Serves the calls that have come back to this kernel, until so many kernels have replied. Gives each one's outcomes, last first.
    fn take_replies(&mut self, count: usize) -> Result<SmallVec<[(KernelId, Outcomes); 1]>, Halt> {
        let (mut all, fuel) = (SmallVec::<[_; 1]>::new(), self.work.scope.run.thread.fuel);
        while all.len() < count {
            let message = self.next_arrival()?;
            let Some(Replies { thread, replies, .. }) = self.serve(&message)? else { continue };
            match all.is_empty() {
                true => self.take_control(thread),
                false => self.work.scope.run.thread.merge(thread, fuel),
            }
            let own = |it: Ended<'_>| it.map(|it| Success::new(it.result, it.handover));
            let sender = message.lane.from.kernel(self.state.mail.slots).unwrap_or(self.state.id);
            all.push((sender, replies.into_iter().rev().map(own).collect()));
        }
        Ok(all)
    }

    /// Goes on from where control has been, and drops what this part has done for handlers that have failed since.
    fn take_control(&mut self, thread: Thread) {
        if let Some(savepoint) = start_of_dropped(&self.work.scope.run.served, &thread.path.dropped)
        {
            self.roll_back_to(savepoint);
            self.change_draft(|draft| draft.drop_calls(|it| thread.path.dropped.contains(it)));
        }
        // A root without locks may have been refused in this run, and not in the one that gave control away.
        let own = mem::replace(&mut self.work.scope.run.thread, thread).refusals.unlocked;
        self.work.scope.run.thread.refusals.add(own);
    }

    /// Runs the calls of a message on the tape, and replies. One that has replies itself is given back.
    pub(super) fn serve<'m>(&mut self, message: &'m Message) -> Result<Option<Replies<'m>>, Halt> {
        let bytes = Letter::txn_message(message.letter.read()?).ok_or_else(not_for_a_tape)?;
        if !Calls::is_in(bytes) {
            return Replies::read(bytes).map(Some).ok_or_else(|| self.malformed_reply());
        }
        let calls = Calls::read(bytes).filter(|it| it.calls.iter().all(is_valid));
        let Some(Calls { thread, number, are_side_by_side, calls, .. }) = calls else {
            return Err(self.fail_whole(FailureKind::Violation, "a call is malformed".into()));
        };
        let record = &mut self.work.scope.record;
        if record.terms.keeps_undos && !record.takes_locks {
            // The undos that leave with the reply must be those of the run that commits.
            return Err(self.begin_locking());
        }
        let is_root = record.root.is_some();
        self.take_control(thread);
        self.note_step(1);
        let first_run = self.next_logged();
        let (savepoint, run) = (self.savepoint(), &mut self.work.scope.run);
        if !is_root && !run.thread.visited.contains(&self.state.id) {
            run.thread.visited.push(self.state.id);
        }
        run.is_leaf = are_side_by_side;
        let left = Some(message.sent());
        let outcomes =
            self.call_each(calls.len(), |it, nth| it.call_here(&calls[nth], left).map(Some))?;
        let runs = first_run..self.next_logged();
        self.change_draft(|draft| draft.served.push((number, runs)));
        let (may_wake, has_changes) = (self.may_wake_waiters(), !is_root && self.has_changes());
        let (effects, run) = (&self.work.effects, &mut self.work.scope.run);
        run.is_leaf = false;
        run.served.truncate(savepoint.served);
        run.served.push((number, savepoint));
        // Only the first handler of a request that has moved rolls back here, and with it all else.
        run.thread.has_changes = (run.thread.has_changes || has_changes) && !run.has_rolled_back;
        run.thread.has_sent |= may_wake || effects.messages.len() + effects.alarms.len() > 0;

        let results = |bytes: &mut Vec<u8>| {
            for outcome in &outcomes {
                append(bytes, &outcome.as_ref().map(|it| serde_bytes::Bytes::new(&it.result)));
            }
        };
        let bytes = outcomes.iter().map(|it| {
            it.as_ref().map_or_else(
                |it| it.message.len(),
                |it| it.result.len() + it.handover().undos.len(),
            )
        });
        if are_side_by_side && bytes.sum::<usize>() > SIDE_BY_SIDE_BYTES_MAX {
            return Err(self.set_back(Setback::NotALeaf));
        }
        if !self.leave(results)? {
            return Ok(None);
        }
        self.note_step(0);
        self.work.scope.record.has_served = true;
        let returned = |it| {
            let success = Outcome::as_ref(it).map_err(Failure::clone)?;
            Ok(Returned { result: &success.result, handover: success.handover() })
        };
        let (Sender::Vat(caller), to) = (message.lane.from, message.lane.to) else {
            return Err(not_for_a_tape());
        };
        self.vat = side_vat(to);
        let (lane, source) = (self.lane_to(caller), self.source());
        let Work { scope: Scope { record, run, .. }, scratch, .. } = self.work;
        let reply = self.state.txn_message(lane, source, scratch, |bytes| {
            let replies = outcomes.iter().map(returned);
            write_replies(bytes, (record.terms.id, &run.thread), number, replies)
        });
        self.fuel += BYTE_FUEL * reply.letter.len() as u64;
        run.outgoing.push(reply);
        Err(self.await_control())
    }

    /// Has the root run again at once, as a part that takes locks.
    #[cold]
    pub(super) fn begin_locking(&mut self) -> Halt {
        self.take_locks_from_now();
        self.interrupt(Interrupt::Again)
    }

    pub(super) fn take_locks_from_now(&mut self) {
        self.name_transaction();
        self.work.scope.record.takes_locks = true;
    }
}

pub(super) fn actor_id(actor: Address<'_>) -> ActorId {
    ActorId::new(actor.actor_type, actor.id)
}

fn is_valid(Call { caller, envelope, .. }: &Call<'_>) -> bool {
    let method = if envelope.method == ESCROW { "" } else { envelope.method };
    let caller = if let Caller::Actor(actor) = caller { Some(*actor) } else { None };
    caller
        .into_iter()
        .chain([envelope.to])
        .all(|to| check_envelope(Envelope { to, method, argument: &[] }).is_ok())
}

#[cold]
fn not_for_a_tape() -> Halt {
    Fault::Damaged("a tape has a message that passes no control".into()).into()
}

#[cold]
pub(super) fn not_a_transaction(to: Address<'_>, method: &str) -> Failure {
    let words = format!(
        "a transaction cannot call `{}.{method}`, which is a workflow; send it a message, or make the caller a workflow too",
        to.actor_type
    );
    Failure::new(FailureKind::Violation, words)
}
