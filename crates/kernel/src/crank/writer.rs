//! The asks that change something. All of it is provisional until the crank is committed.

use std::mem::ManuallyDrop;

use bytes::Bytes;
use crank_abi::{
    Address, Ask, CallId, Caller, Envelope, EscrowAsk, FETCH_BYTES_MAX, Location, PROBE, TimerId,
};

use crate::actors::{ActorName, Place};
use crate::api::fault::decode_own;
use crate::api::id::InVat;
use crate::api::rules::{DESTROY_ROWS_MAX, EFFECT_FUEL, TASK_CALLS_MAX};
use crate::apps::Program;
use crate::collections::encoding::{append, encode};
use crate::crank::emit::{check_app, copies_fuel, emit, recipients};
use crate::crank::last_state::LastState;
use crate::crank::lens::Lens;
use crate::crank::old_writes::check_new_map;
use crate::crank::parts::branches::refuse_branch;
use crate::crank::reader::{Reader, check_row};
use crate::crank::txn::order::for_home;
use crate::crank::{Crank, conditions, conflicts};
use crate::guest::wire::{read_ask, read_emit_to, read_usual_ask};
use crate::guest::{Answers, Halt, answered_twice, check_size, malformed_question};
use crate::messages::message::{Body, CallName, Handle, Manner, Stamp, Start, Waiter};
use crate::parts::ESCROW;
use crate::parts::rows::{is_escrows, outlives_its_actor};
use crate::tasks::effects::Effects;
use crate::tasks::task::{OpenCall, Purpose, Task, Wait, open_start};
use crate::tasks::undo::hand_over_overdue;
use crate::{CRANK_FUEL, Fault, Fetch, NAME_BYTES_MAX, Time, VALUE_BYTES_MAX};

/// How many of a branch's changes may wait for a home that is overloaded.
const ASKS_OF_BUSY_HOME_MAX: u64 = 16;

/// A method's side of its crank.
pub(crate) struct Writer<'a, 'k> {
    pub crank: &'a mut Crank<'k>,
    pub task: &'a Task,
    pub program: &'a Program,
    pub actor: Address<'a>,
    pub name: &'a ActorName,
}

impl Answers for Writer<'_, '_> {
    fn counts_misses(&self) -> bool {
        true
    }

    fn fuel(&self) -> u64 {
        let run = &self.crank.work.scope.run;
        if run.is_atomic { run.frame.fuel_given } else { CRANK_FUEL }
    }

    #[inline(always)]
    fn note_usage(&mut self, usage: crank_sandbox::Usage) {
        let frame = &mut self.crank.work.scope.run.frame;
        (frame.fuel_left, frame.bytes) = (usage.fuel_left, usage.bytes);
    }

    /// A transaction does not pay for them.
    fn note_conversions(&mut self, fuel: u64) {
        let run = &mut self.crank.work.scope.run;
        if run.is_atomic {
            run.frame.fuel_counted += fuel;
            run.spent += fuel;
        }
    }

    /// A task that can meet no conflict, and has no condition, needs no check before each of the usual asks.
    #[inline(always)]
    fn answer_encoded(
        &mut self,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        if !conflicts::may_matter(self) && self.crank.work.effects.conditions.is_none() {
            macro_rules! guarded {
                ($ask:expr, $answer:expr) => {{
                    // None of these owns anything.
                    let fuel = self.guard(&ManuallyDrop::new($ask), answer, converted)?;
                    return if let Some(fuel) = fuel { Ok(fuel) } else { $answer };
                }};
            }
            use Ask::*;
            match *ManuallyDrop::new(read_usual_ask(question)) {
                Some(Get { map, key }) => {
                    guarded!(Get { map, key }, self.lens().get((map, key), answer, converted))
                }
                Some(SetRoot(value)) => guarded!(SetRoot(value), self.set_root(value)),
                Some(Put { map, key, value }) => {
                    guarded!(Put { map, key, value }, self.put((map, key), value))
                }
                Some(Send(message)) => {
                    let message = for_home(message);
                    guarded!(Send(message), self.send_one_way(&message))
                }
                Some(Call { message, timeout_ms }) => {
                    let message = self.crank.route_call(message);
                    guarded!(
                        Call { message, timeout_ms },
                        self.call_plain(&message, timeout_ms, answer)
                    )
                }
                Some(Return(result)) => {
                    guarded!(Return(result), self.give_result(result, question))
                }
                Some(Locate(actor)) => guarded!(Locate(actor), self.tell_location(actor, answer)),
                Some(Escrow(ask)) if !only_reads(ask) => {
                    guarded!(Escrow(ask), self.ask_escrow(ask, answer))
                }
                Some(Escrow(EscrowAsk::Standing)) => {
                    guarded!(Escrow(EscrowAsk::Standing), self.lens().tell_standing(answer))
                }
                Some(UndoByHand) => guarded!(UndoByHand, Ok(self.promise_undo())),
                Some(CallNow(message)) => {
                    guarded!(CallNow(message), unreachable!("the guard answers it"))
                }
                Some(Watch) => guarded!(Watch, conflicts::check(self, &Watch).map(|()| 0)),
                _ => {
                    if let Some((actor_type, ids, event)) = read_emit_to(question) {
                        // The guard looks only at its kind.
                        let (topic, data) = event;
                        guarded!(Emit { topic, data }, self.emit_to(actor_type, &ids, event))
                    }
                }
            }
        }
        self.answer_any(question, answer, converted)
    }

    #[inline(never)]
    fn answer(
        &mut self,
        ask: Ask<'_>,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        let ask = match ask {
            Ask::Send(message) => Ask::Send(for_home(message)),
            Ask::Call { message, timeout_ms } => {
                Ask::Call { message: self.crank.route_call(message), timeout_ms }
            }
            other => other,
        };
        if let Some(fuel) = self.guard(&ask, answer, converted)? {
            return Ok(fuel);
        }
        conditions::check(self, &ask)?;
        conflicts::check(self, &ask)?;
        match ask {
            Ask::Escrow(ask) if !only_reads(ask) => return self.ask_escrow(ask, answer),
            Ask::Get { .. }
            | Ask::Range { .. }
            | Ask::Log { .. }
            | Ask::Fail(_)
            | Ask::Escrow(_) => {
                let Self { program, actor, name, .. } = *self;
                if let Ask::Log { level, text } = ask {
                    let state = &mut *self.crank.state;
                    state.logs.add((self.crank.id, state.head.time), actor, level, text);
                }
                let lens = Some(Lens { state: self.crank.state, program, actor, name });
                let logs = self.crank.trace.as_mut().map(|trace| &mut trace.logs);
                return Reader { lens, logs, branches: None }.read(ask, answer, converted);
            }
            Ask::SetRoot(value) => return self.set_root(value),
            Ask::Put { map, key, value } => return self.put((map, key), value),
            Ask::Destroy => {
                let writes = self.crank.state.actors.writes();
                let fuel = self.destroy(converted)?;
                self.note_writes(writes);
                return Ok(fuel);
            }
            Ask::Send(message) => return self.send_one_way(&message),
            Ask::Call { message, timeout_ms } => {
                return self.call_plain(&message, timeout_ms, answer);
            }
            Ask::Sleep { duration_ms } => {
                let call = self.open_call(
                    (Wait::Sleep, Purpose::Plain),
                    Stamp::default(),
                    Some(duration_ms),
                )?;
                append(answer, &call);
            }
            Ask::Fetch(request) => append(answer, &self.fetch(request)?),
            Ask::Together(count) => {
                let next = self.task.next_call + self.crank.work.effects.calls.len() as u32;
                self.crank.work.effects.party = next..next.saturating_add(count);
                return Ok(0);
            }
            Ask::Undo(undo) => self.undo_step(undo, true)?,
            Ask::UndoIfChanged(undo) => self.undo_step(undo, self.has_step_changed(converted)?)?,
            // An older SDK cannot tell whether the fields have changed, so an operator must.
            Ask::UndoInDoubt(undo) => {
                if !self.has_step_changed(converted)? {
                    self.crank.work.effects.undos.mark();
                }
                self.undo_step(undo, true)?
            }
            Ask::AttachUndo(envelope) => self.attach_undo(envelope)?,
            Ask::Step => {
                self.excuse_idle_step(converted)?;
                self.crank.work.effects.undos.end_step();
                return Ok(0);
            }
            Ask::Waive(begins) => {
                self.crank.work.effects.undos.waive(begins);
                return Ok(0);
            }
            Ask::NoReturn => self.crank.work.effects.undos.make_final(),
            Ask::SetTimer { at_ms, method, argument } => {
                let envelope = Envelope { to: self.actor, method, argument };
                check_envelope(envelope)?;
                let timer = self.set_timer(Time(at_ms), envelope)?;
                self.crank.work.effects.undos.note_effect();
                append(answer, &timer);
            }
            Ask::CancelTimer(timer) => append(answer, &self.cancel_at_its_part(timer)?),
            Ask::Random => {
                self.crank.work.effects.draws += 1;
                let (_, seed) = self.crank.values_of_run();
                let draw = (seed, self.crank.work.effects.draws);
                let draw = blake3::hash(encode(&mut self.crank.work.scratch, &draw));
                answer.extend_from_slice(draw.as_bytes());
            }
            Ask::Emit { topic, data } => {
                emit(
                    &mut self.crank.work.effects,
                    (self.crank.id, self.actor),
                    (topic, data),
                    &[],
                    None,
                )?;
            }
            Ask::EmitTo { actor_type, ids, topic, data } => {
                return self.emit_to(actor_type, &ids, (topic, data));
            }
            Ask::Return(result) => return self.give_result(result, question),
            Ask::Undone(message) => self.declare_undone(message, question)?,
            Ask::Bookkeeping(is_on) => {
                self.crank.work.effects.undos.set_bookkeeping(is_on);
                return Ok(0);
            }
            Ask::Locate(actor) => return self.tell_location(actor, answer),
            Ask::Watch | Ask::CheckConflict | Ask::ReadTime => return Ok(0),
            Ask::BeginCondition => return self.begin_condition().map(|()| 0),
            Ask::EndCondition { until_ms } => append(answer, &self.end_condition(until_ms)?),
            Ask::UndoByHand => return Ok(self.promise_undo()),
            Ask::CallNow(_) | Ask::CallAllNow(_) | Ask::RollBack(_) => {
                unreachable!("the guard answers these")
            }
            Ask::Forward(envelope) => {
                check_envelope(envelope)?;
                self.spend_handle(question)?;
                self.crank.work.effects.forwarded_to = self.crank.state.apps.vat_of(envelope.to);
            }
        }
        Ok(EFFECT_FUEL)
    }
}

impl<'a> Writer<'a, '_> {
    #[inline(never)]
    fn answer_any(
        &mut self,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        answer.extend((question == PROBE).then_some(1));
        self.answer(read_ask(question).ok_or_else(malformed_question)?, question, answer, converted)
    }

    fn set_root(&mut self, value: &[u8]) -> Result<u64, Halt> {
        // Only bookkeeping gets here from a task that has outlived its actor.
        if !self.task.isolation.is_outlived() && !self.keeps_newer_root()? {
            if self.crank.state.tasks.lives().turnover().is_kept() {
                self.note_if_new()?;
            }
            let writes = self.crank.state.actors.writes();
            self.store(None, value)?;
            self.note_writes(writes);
        }
        Ok(EFFECT_FUEL)
    }

    fn put(&mut self, row @ (map, key): (&str, &[u8]), value: Option<&[u8]>) -> Result<u64, Halt> {
        check_row(map, key)?;
        let writes = self.crank.state.actors.writes();
        match value {
            Some(value) => self.store(Some(row), value)?,
            None => self.crank.state.actors.write_row(self.name, row, None),
        }
        self.note_writes(writes);
        Ok(EFFECT_FUEL)
    }

    fn send_one_way(&mut self, message: &Envelope<'_>) -> Result<u64, Halt> {
        check_envelope(*message)?;
        self.prepare_to_send(message.to)?;
        self.crank.work.effects.undos.note_effect();
        self.crank.work.effects.has_fallible_send = true;
        self.send(*message, Manner::OneWay);
        self.note_send(message);
        Ok(EFFECT_FUEL)
    }

    fn call_plain(
        &mut self,
        message: &Envelope<'_>,
        timeout_ms: Option<u64>,
        answer: &mut Vec<u8>,
    ) -> Result<u64, Halt> {
        check_envelope(*message)?;
        self.follow_calls_at_branch(message.to)?;
        let call = self.call(*message, Purpose::Plain, timeout_ms)?;
        append(answer, &call);
        Ok(EFFECT_FUEL)
    }

    fn promise_undo(&mut self) -> u64 {
        self.crank.work.effects.undos.promise_undo_by_hand();
        0
    }

    fn give_result(&mut self, result: &[u8], question: &[u8]) -> Result<u64, Halt> {
        check_size("a result", result, VALUE_BYTES_MAX)?;
        self.spend_handle(question)?;
        Ok(EFFECT_FUEL)
    }

    #[inline]
    pub(super) fn lens(&self) -> Lens<'_> {
        let Self { program, actor, name, .. } = *self;
        Lens { state: self.crank.state, program, actor, name }
    }

    /// Writes a row or, with none, the root value.
    #[inline(always)]
    fn store(&mut self, row: Option<(&str, &[u8])>, value: &[u8]) -> Result<(), Halt> {
        check_size("a stored value", value, VALUE_BYTES_MAX)?;
        let value = self.lens().mark(row.map(|(map, _)| map), value);
        match row {
            Some(row) => self.crank.state.actors.write_row(self.name, row, Some(&value)),
            None => self.crank.state.actors.write_root(self.name, &value),
        }
        Ok(())
    }

    /// Notes for undo what an ask has written, if the crank has made more writes than `before`.
    #[inline]
    fn note_writes(&mut self, before: usize) {
        self.crank.work.effects.undos.note_writes(before..self.crank.state.actors.writes());
    }

    fn remove(&mut self, place: Place) {
        self.crank.state.actors.write(self.name, place, None);
    }

    fn destroy(&mut self, converted: &mut u64) -> Result<u64, Halt> {
        if self.crank.state.has_escrow(self.actor) {
            // Its amounts go with it, and a step's undo does not cover those.
            self.crank.work.effects.undos.note_effect();
            if self.program.has_escrow(self.actor.actor_type) {
                return self.destroy_with_escrow(|it| it.remove_for_guest(converted));
            }
            self.crank.state.check_destroy(self.actor)?;
        }
        self.remove_for_guest(converted)
    }

    /// Removes all that the actor has stored, unless that is too much or a newer version's.
    fn remove_for_guest(&mut self, converted: &mut u64) -> Result<u64, Halt> {
        let places: Vec<_> = self.places().take(DESTROY_ROWS_MAX + 1).collect();
        if places.len() > DESTROY_ROWS_MAX {
            self.crank.fuel += EFFECT_FUEL * places.len() as u64;
            return Err(Halt::violation(format!(
                "an actor with over {DESTROY_ROWS_MAX} rows and timers cannot be destroyed in one \
                 crank; remove some first"
            )));
        }
        let maps = places
            .iter()
            .filter_map(|it| if let Place::Row(row) = it { Some(row.map()) } else { None });
        let mut maps: Vec<_> = maps.collect();
        maps.dedup();
        for map in maps.into_iter().filter(|map| !is_escrows(map)) {
            check_new_map(self.lens(), map, converted)?;
        }
        let stamp = self.crank.stamp_for_end(self.actor)?;
        let effects = &mut self.crank.work.effects;
        effects.own_end = Some(effects.events.len());
        let events = (&mut effects.events, self.crank.id.position);
        let end_fuel = LastState::emit(self.crank.state, (self.actor, self.name), events, stamp)?;
        Ok(end_fuel + self.remove_all()?)
    }

    /// Removes the actor's root value, rows and timers, and returns the fuel for that.
    pub fn remove_all(&mut self) -> Result<u64, Fault> {
        let places = Vec::from_iter(self.places());
        let fuel = EFFECT_FUEL * (1 + places.len() as u64);
        self.end_life()?;
        self.remove(Place::Root);
        for place in places {
            match place {
                Place::Timer(timer) => _ = self.cancel_timer(timer)?,
                row => self.remove(row),
            }
        }
        Ok(fuel)
    }

    fn places(&self) -> impl Iterator<Item = Place> {
        self.crank.state.actors.places(self.name).filter(|place| !outlives_its_actor(place))
    }

    pub fn send(&mut self, envelope: Envelope<'_>, manner: Manner) {
        let note = self.note_of_overdue();
        let start = self.start((envelope, &note), manner);
        let message = self.crank.address(start);
        self.crank.work.effects.messages.push(message);
    }

    pub fn call(
        &mut self,
        envelope: Envelope<'_>,
        purpose: Purpose,
        timeout_ms: Option<u64>,
    ) -> Result<CallId, Halt> {
        let stamp = Stamp::of_call(self.crank.work.seed, self.has_changed_escrow());
        let call = self.open_call((Wait::Reply, purpose), stamp, timeout_ms)?;
        let waiter = Waiter::Task(self.task.id, CallName { id: call, stamp });
        let note = self.note_of_overdue();
        let start =
            self.start((envelope, &note), Manner::Call(Handle { vat: self.crank.vat, waiter }));
        let message = self.crank.address(start);
        self.crank.work.effects.messages.push(message);
        let Effects { calls, messages, .. } = &mut self.crank.work.effects;
        calls.last_mut().expect("just opened").callee = messages.last().map(|it| it.lane.to);
        Ok(call)
    }

    /// A message from the running actor and its code.
    #[inline(always)]
    fn start<'m>(&mut self, (envelope, note): (Envelope<'m>, &'m [u8]), manner: Manner) -> Start<'m>
    where
        'a: 'm,
    {
        let written_for = self.crank.state.apps.written_for(self.program, envelope.to);
        let (Task { lineage, offspring, .. }, now) =
            (self.task, &mut self.crank.work.effects.offspring);
        let lineage = lineage.next_message(envelope.method, *offspring, now);
        let mut start = Start::new(Caller::Actor(self.actor), envelope, manner);
        // Its receiver may be the one to complete the trade, after this task has ended.
        start.handover.has_changed_escrow = self.has_changed_escrow();
        start.handover.undos = note;
        Start { lineage, written_for, origin: self.task.origin, ..start }
    }

    /// What tells a message's receiver of an overdue call, since it may be the one to send a refund.
    #[inline(always)]
    fn note_of_overdue(&self) -> Vec<u8> {
        let run = &self.crank.work.scope.run;
        let overdue = if run.is_atomic { run.overdue } else { self.task.undos.overdue() };
        hand_over_overdue(overdue, self.crank.state.head.time)
    }

    fn has_changed_escrow(&self) -> bool {
        self.task.undos.has_changed_escrow() || self.crank.work.effects.undos.has_changed_escrow()
    }

    pub fn open_call(
        &mut self,
        (wait, purpose): (Wait, Purpose),
        stamp: Stamp,
        wake_after_ms: Option<u64>,
    ) -> Result<CallId, Halt> {
        let made = self.crank.work.effects.calls.len();
        if self.task.calls.len() + made >= TASK_CALLS_MAX || !self.task.has_ids_for(made) {
            let message = format!("a task may have at most {TASK_CALLS_MAX} calls and sleeps open");
            return Err(Halt::violation(message));
        }
        let id = CallId(self.task.next_call + made as u32);
        let alarm = wake_after_ms.map(|after_ms| {
            let at = Time(self.time_for_waits().0.saturating_add(after_ms));
            let due = (at, self.crank.state.head.next_number());
            let wake = self.crank.alarm(Body::Wake(self.task.id, id));
            self.crank.work.effects.alarms.push((InVat(due, self.crank.vat), Some(wake)));
            due
        });
        let party = &self.crank.work.effects.party;
        let party = if party.contains(&id.0) { CallId(party.start) } else { id };
        let call = OpenCall { stamp, alarm, purpose, party, ..OpenCall::plain(id.into(), wait) };
        self.crank.work.effects.calls.push(call);
        Ok(id)
    }

    fn fetch(&mut self, request: &[u8]) -> Result<CallId, Halt> {
        check_size("a request to the outside", request, FETCH_BYTES_MAX)?;
        let call = self.open_call((Wait::Reply, Purpose::Plain), Stamp::default(), None)?;
        let waiter = Waiter::Task(self.task.id, call.into());
        let (Task { lineage, offspring, .. }, now) =
            (self.task, &mut self.crank.work.effects.offspring);
        let (key, delivery) = (lineage.next_fetch(request, *offspring, now), self.crank.id);
        let (app, request) = (self.program.manifest.name.clone(), Bytes::copy_from_slice(request));
        let fetch = Fetch {
            key,
            delivery,
            opened: delivery.batch,
            app,
            request,
            may_be_repeat: false,
            delay_ms: 0,
            requester: Default::default(),
        };
        self.crank.work.effects.fetches.push((fetch, waiter));
        Ok(call)
    }

    pub fn set_timer(&mut self, at: Time, envelope: Envelope<'_>) -> Result<TimerId, Fault> {
        let timer = self.crank.new_timer(self.actor);
        let due = (at, self.crank.state.head.next_number());
        let note = self.note_of_overdue();
        let start =
            self.start((envelope, &note), Manner::Timer(timer, self.crank.split_of(self.actor)?));
        let message = self.crank.alarm(Body::Start(start));
        self.crank.work.effects.alarms.push((InVat(due, self.crank.vat), Some(message)));
        let due = encode(&mut self.crank.work.scratch, &due);
        self.crank.state.actors.write(self.name, Place::Timer(timer), Some(due));
        Ok(timer)
    }

    /// A timer that is already in its lane is dropped when its turn comes, for want of this entry.
    pub(super) fn cancel_timer(&mut self, timer: TimerId) -> Result<bool, Fault> {
        let Some(due) = self.crank.state.actors.write(self.name, Place::Timer(timer), None) else {
            return Ok(false);
        };
        self.crank
            .work
            .effects
            .alarms
            .push((InVat(decode_own(due.read()?)?, self.crank.vat), None));
        self.crank.work.effects.undos.note_effect();
        Ok(true)
    }

    #[inline(never)]
    fn emit_to(
        &mut self,
        actor_type: &str,
        ids: &[&str],
        event: (&str, &[u8]),
    ) -> Result<u64, Halt> {
        let (from, to) = ((self.crank.id, self.actor), recipients(actor_type, ids)?);
        if self.program.manifest.actor_type(actor_type).is_none() {
            check_app(self.crank.state, self.actor.actor_type, actor_type)?;
        }
        let stamp = self.crank.stamp_for_event(&to);
        emit(&mut self.crank.work.effects, from, event, &to, stamp)?;
        Ok(EFFECT_FUEL + copies_fuel(self.actor, event, &to))
    }

    fn tell_location(&mut self, actor: Address<'_>, answer: &mut Vec<u8>) -> Result<u64, Halt> {
        append(answer, &self.locate(actor)?);
        Ok(EFFECT_FUEL)
    }

    pub(super) fn locate(&mut self, actor: Address<'_>) -> Result<Location, Halt> {
        check_size("an actor's type", actor.actor_type, NAME_BYTES_MAX)?;
        check_size("an actor's id", actor.id, NAME_BYTES_MAX)?;
        if let Some(advice) = refuse_branch(actor) {
            return Err(Halt::violation(advice));
        }
        let may_use_branch = |home| self.crank.may_call_branch(self.name.vat(), home);
        let (location, vat) = self.crank.state.nearest(self.program, actor, may_use_branch);
        self.crank.work.effects.located.extend(vat);
        let slots = self.crank.state.mail.slots;
        self.crank.observe(|trace| trace.located.extend(vat.map(|vat| slots.owner(vat))));
        // A branch passes on what it cannot decide. While much of that waits, a busy home must hold requests back too.
        if let (Location::Branch(_), Some(vat)) = (location, vat)
            && self.crank.state.tasks.undecided_in(vat) >= ASKS_OF_BUSY_HOME_MAX
        {
            self.crank.work.effects.located.extend(self.crank.state.apps.vat_of(actor));
        }
        Ok(location)
    }

    /// A handler can speak only for effects that it knows of.
    fn declare_undone(&mut self, message: &str, question: &[u8]) -> Result<(), Halt> {
        check_size("an error's message", message, VALUE_BYTES_MAX)?;
        let mut calls = self.task.calls.iter().chain(&self.crank.work.effects.calls);
        if calls.any(|call| call.wait.is_for_call())
            || open_start(&self.task.start)?.handover.has_effects
        {
            return Err(Halt::violation(format!(
                "{message}; the handler says that all is undone, but it has a call open, or was forwarded to after effects"
            )));
        }
        self.crank.work.effects.is_undone = true;
        self.spend_handle(question)
    }

    fn spend_handle(&mut self, question: &[u8]) -> Result<(), Halt> {
        if self.task.answered || !self.crank.work.effects.answer.is_empty() {
            return Err(answered_twice());
        }
        self.crank.work.effects.answer.extend_from_slice(question);
        self.crank.work.effects.sent_before_answer = self.crank.work.effects.messages.len();
        Ok(())
    }
}

#[inline(always)]
pub(crate) fn check_envelope(Envelope { to, method, argument }: Envelope<'_>) -> Result<(), Halt> {
    check_size("an actor's type", to.actor_type, NAME_BYTES_MAX)?;
    check_size("an actor's id", to.id, NAME_BYTES_MAX)?;
    check_size("a method's name", method, NAME_BYTES_MAX)?;
    if method == ESCROW {
        return Err(Halt::violation(format!("only the kernel may send `{ESCROW}`")));
    }
    check_size("an argument", argument, VALUE_BYTES_MAX)
}

fn only_reads(ask: EscrowAsk<'_>) -> bool {
    matches!(ask, EscrowAsk::Standing | EscrowAsk::Total(_) | EscrowAsk::Totals(_))
}
