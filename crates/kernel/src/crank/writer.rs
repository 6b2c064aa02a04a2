//! The asks that change something. All of it is provisional until the crank is committed.

use bytes::Bytes;
use crank_abi::{
    Address, Ask, CallId, Caller, Envelope, FETCH_BYTES_MAX, Location, TimerId, home_id,
};

use crate::actors::{ActorName, Place, RowName};
use crate::api::rules::{DESTROY_ROWS_MAX, EFFECT_FUEL, TASK_CALLS_MAX, UNDO_BYTES_MAX};
use crate::apps::Program;
use crate::apps::old_writes::check_old_writes;
use crate::apps::shape::Lens;
use crate::collections::encoding::{append, decode_own, encode};
use crate::collections::stored::Stored;
use crate::crank::Crank;
use crate::crank::isolation::{self, Isolation};
use crate::crank::reader::{Answers, Halt, Reader, answered_twice, check_row, check_size};
use crate::crank::rewrite::is_same_row;
use crate::crank::task::{OpenCall, Task, Wait, open_start};
use crate::crank::undo::{Condition, OwnUndos, Receiver, Undo};
use crate::escrow::branches::{ESCROW, outlives_its_actor, refuse_branch};
use crate::escrow::holds::HOLDS;
use crate::queue::message::{Body, CallName, Handle, Manner, Stamp, Start, Waiter};
use crate::{ActorId, Event, Fault, Fetch, NAME_BYTES_MAX, Time, VALUE_BYTES_MAX};

/// A method's side of its crank.
pub(crate) struct Writer<'a, 'k> {
    pub crank: &'a mut Crank<'k>,
    pub task: &'a Task,
    pub program: &'a Program,
    pub actor: Address<'a>,
    pub name: &'a ActorName,
}

impl Answers for Writer<'_, '_> {
    fn answer(
        &mut self,
        ask: Ask<'_>,
        question: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        isolation::check(self, &ask)?;
        match ask {
            Ask::Get { .. }
            | Ask::Range { .. }
            | Ask::Log { .. }
            | Ask::Fail(_)
            | Ask::Total(_)
            | Ask::Totals(_) => {
                let Self { program, actor, name, .. } = *self;
                let lens = Some(Lens { state: self.crank.state, program, actor, name });
                let logs = self.crank.trace.as_mut().map(|trace| &mut trace.logs);
                return Reader { lens, logs, branches: None }.read(ask, answer, converted);
            }
            Ask::SetRoot(value) => self.store(None, value)?,
            Ask::Put { map, key, value } => {
                check_row(map, key)?;
                self.crank.work.effects.own_undos.has_hold |= map == HOLDS;
                match value {
                    Some(value) => self.store(Some((map, key)), value)?,
                    None => self.remove(Place::Row(RowName::new(map, key))),
                }
            }
            Ask::Destroy => return self.destroy(),
            Ask::Send(envelope) => {
                let effects = &mut self.crank.work.effects;
                if !effects.bookkeeping.is_on() {
                    let to = Receiver::new(self.actor, envelope.to);
                    effects.sent_one_way.push(to);
                    effects.own_undos.note_send(to);
                    // The escrow's messages are held back if they fail.
                    if envelope.method != ESCROW || !self.crank.state.has_escrow(envelope.to) {
                        effects.fallible.push((to, effects.messages.len()));
                    }
                }
                self.send(envelope, Manner::OneWay)?;
            }
            Ask::Call { message, timeout_ms } => {
                let to = Receiver::new(self.actor, message.to);
                let stamp = Stamp::of_batch(self.crank.work.seed);
                let call = self.open_call(Wait::Reply, (to, stamp), timeout_ms)?;
                let waiter = Waiter::Task(self.task.id, CallName { id: call, stamp });
                self.send(message, Manner::Call(Handle { vat: self.crank.vat, waiter }))?;
                append(answer, &call);
            }
            Ask::Sleep { duration_ms } => {
                let is_interlude = self.crank.work.effects.is_interlude;
                let to = if is_interlude { Receiver::Own } else { Receiver::Outside };
                let call =
                    self.open_call(Wait::Sleep, (to, Stamp::default()), Some(duration_ms))?;
                append(answer, &call);
            }
            Ask::Fetch(request) => append(answer, &self.fetch(request)?),
            Ask::Together(count) => {
                let next = self.task.next_call + self.crank.work.effects.calls.len() as u32;
                self.crank.work.effects.party = next..next.saturating_add(count);
                return Ok(0);
            }
            Ask::Undo(envelope) => self.register_undo(envelope, Condition::None)?,
            Ask::AttachUndo(envelope) => self.attach_undo(envelope)?,
            Ask::Revert(envelope) => {
                let revert = self.write_undo(envelope, Condition::None)?;
                let effects = &mut self.crank.work.effects;
                effects.heard.extend(revert.is_release().then(|| revert.message.checksum()));
                effects.revert = Some(revert);
            }
            Ask::Interlude => self.crank.work.effects.is_interlude = true,
            Ask::Name => {
                self.crank.work.effects.has_named = true;
                append(answer, &self.crank.state.new_name(self.task.id));
            }
            Ask::ClearUndo => {
                let effects = &mut self.crank.work.effects;
                effects.undos.retain(Undo::is_release);
                effects.clear_undo = true;
                OwnUndos::forget(effects, effects.count_writes(self.crank.state.actors.writes()));
            }
            Ask::SetTimer { at_ms, method, argument } => {
                let envelope = Envelope { to: self.actor, method, argument };
                append(answer, &self.set_timer(Time(at_ms), envelope)?);
            }
            Ask::CancelTimer(timer) => {
                self.crank.check_cancel(self.actor, timer)?;
                append(answer, &self.cancel_timer(timer)?);
            }
            Ask::Random => {
                self.crank.work.effects.draws += 1;
                let draw = (self.crank.work.seed, self.crank.id, self.crank.work.effects.draws);
                let draw = blake3::hash(encode(&mut self.crank.work.scratch, &draw));
                answer.extend_from_slice(draw.as_bytes());
            }
            Ask::Emit { topic, data } => {
                check_size("an event's topic", topic, NAME_BYTES_MAX)?;
                check_size("an event", data, VALUE_BYTES_MAX)?;
                // Readers and their tokens know a split actor only by its own name.
                let actor = ActorId::new(self.actor.actor_type, home_id(self.actor.id));
                let (topic, data) = (topic.into(), Bytes::copy_from_slice(data));
                self.crank.work.effects.events.push(Event { actor, topic, data });
            }
            Ask::Return(result) => {
                check_size("a result", result, VALUE_BYTES_MAX)?;
                self.spend_handle(question)?;
            }
            Ask::Undone(message) => self.declare_undone(message, question)?,
            Ask::Bookkeeping(is_on) => {
                self.crank.work.effects.bookkeeping.switch(is_on, self.crank.state.actors.writes());
                return Ok(0);
            }
            Ask::Locate(actor) => append(answer, &self.locate(actor)?),
            Ask::Watch => append(answer, &(self.task.isolation == Isolation::Overtaken)),
            Ask::CheckConflict => return Ok(0),
            Ask::Kernels => append(answer, &self.crank.state.mail.slots.kernels),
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
    /// Writes a row or, with none, the root value.
    #[inline]
    fn store(&mut self, row: Option<(&str, &[u8])>, value: &[u8]) -> Result<(), Halt> {
        check_size("a stored value", value, VALUE_BYTES_MAX)?;
        let Self { program, actor, name, .. } = &*self;
        let lens = Lens { state: self.crank.state, program, actor: *actor, name };
        let map = row.map(|(map, _)| map);
        let value = lens.mark(map, value);
        let place = row.map_or(Place::Root, |(map, key)| Place::Row(RowName::new(map, key)));
        let has_replaced = self.crank.state.actors.write(self.name, place, Some(&value)).is_some();
        if let Some(map) = map.filter(|_| has_replaced) {
            self.excuse_rewrite(map, &value)?;
        }
        Ok(())
    }

    /// Takes the row that has just been written for bookkeeping, if it says what it said before.
    fn excuse_rewrite(&mut self, map: &str, after: &[u8]) -> Result<(), Fault> {
        let Self { program, actor, name, .. } = *self;
        let lens = Lens { state: self.crank.state, program, actor, name };
        let bookkeeping = &mut self.crank.work.effects.bookkeeping;
        let before = lens.state.actors.written().next_back().and_then(|it| it.before);
        if let Some(before) = before.filter(|_| !bookkeeping.is_on()) {
            let spent = bookkeeping.fuel;
            if is_same_row(lens, map, (before.read()?, after), &mut bookkeeping.fuel)? {
                bookkeeping.add_write();
            }
            self.crank.fuel += bookkeeping.fuel - spent;
        }
        Ok(())
    }

    /// Fails a run that would lose what a newer version has stored, and stores what the migrations merge.
    #[cold]
    pub fn check_old_writes(&mut self) -> Result<(), Halt> {
        let Self { program, actor, name, .. } = *self;
        let (lens, mut fuel) = (Lens { state: self.crank.state, program, actor, name }, 0);
        let merged = check_old_writes(lens, &mut fuel);
        self.crank.fuel += fuel;
        let (actors, bookkeeping) =
            (&mut self.crank.state.actors, &mut self.crank.work.effects.bookkeeping);
        // A merge only completes a write of the handler's, so it is no effect of its own.
        bookkeeping.switch(true, actors.writes());
        for (place, value) in merged? {
            actors.write(name, place, Some(&value));
        }
        Ok(())
    }

    fn remove(&mut self, place: Place) {
        self.crank.state.actors.write(self.name, place, None);
    }

    fn destroy(&mut self) -> Result<u64, Halt> {
        let has_escrow = self.crank.state.has_escrow(self.actor);
        if has_escrow {
            self.crank.state.check_destroy(self.program, self.actor)?;
        }
        let places = self.crank.state.actors.places(self.name);
        let places = places.filter(|place| !(has_escrow && outlives_its_actor(place)));
        let places: Vec<_> = places.take(DESTROY_ROWS_MAX + 1).collect();
        let count = places.len();
        if count > DESTROY_ROWS_MAX {
            self.crank.fuel += EFFECT_FUEL * count as u64;
            return Err(Halt::violation(format!(
                "an actor with over {DESTROY_ROWS_MAX} rows and timers cannot be destroyed in one \
                 crank; remove some first"
            )));
        }
        self.remove(Place::Root);
        for place in places {
            match place {
                Place::Timer(timer) => _ = self.cancel_timer(timer)?,
                row => self.remove(row),
            }
        }
        Ok(EFFECT_FUEL * (1 + count as u64))
    }

    fn send(&mut self, envelope: Envelope<'_>, manner: Manner) -> Result<(), Halt> {
        check_envelope(envelope)?;
        let start = self.start(envelope, manner);
        let message = self.crank.address(start);
        self.crank.work.effects.messages.push(message);
        Ok(())
    }

    /// A message from the running actor and its code.
    fn start<'m>(&mut self, envelope: Envelope<'m>, manner: Manner) -> Start<'m>
    where
        'a: 'm,
    {
        let written_for = self.crank.state.apps.written_for(self.program, envelope.to);
        let (Task { lineage, offspring, .. }, now) =
            (self.task, &mut self.crank.work.effects.offspring);
        let lineage = lineage.next_message(envelope.method, *offspring, now);
        let start = Start::new(Caller::Actor(self.actor), envelope, manner);
        Start { lineage, written_for, origin: self.task.origin, ..start }
    }

    fn open_call(
        &mut self,
        wait: Wait,
        (to, stamp): (Receiver, Stamp),
        wake_after_ms: Option<u64>,
    ) -> Result<CallId, Halt> {
        let made = self.crank.work.effects.calls.len();
        let open = &self.task.calls;
        let receipts = || open.iter().filter(|call| call.wait == Wait::Receipt).count();
        let is_full = |receipts| open.len() - receipts + made >= TASK_CALLS_MAX;
        if is_full(0) && is_full(receipts()) || !self.task.has_ids_for(made) {
            let message = format!("a task may have at most {TASK_CALLS_MAX} calls and sleeps open");
            return Err(Halt::violation(message));
        }
        let id = CallId(self.task.next_call + made as u32);
        let alarm = wake_after_ms.map(|after_ms| {
            let head = &mut self.crank.state.head;
            let due = (Time(head.time.0.saturating_add(after_ms)), head.next_number());
            let wake = self.crank.alarm(Body::Wake(self.task.id, id));
            self.crank.work.effects.alarms.push((due, Some(wake)));
            due
        });
        let party = &self.crank.work.effects.party;
        let party = if party.contains(&id.0) { CallId(party.start) } else { id };
        let covered = wait == Wait::Sleep;
        let call =
            OpenCall { stamp, alarm, to, covered, party, ..OpenCall::plain(id.into(), wait) };
        self.crank.work.effects.calls.push(call);
        Ok(id)
    }

    fn fetch(&mut self, request: &[u8]) -> Result<CallId, Halt> {
        check_size("a request to the outside", request, FETCH_BYTES_MAX)?;
        let call = self.open_call(Wait::Reply, (Receiver::Outside, Stamp::default()), None)?;
        let waiter = Waiter::Task(self.task.id, call.into());
        let (Task { lineage, offspring, .. }, now) =
            (self.task, &mut self.crank.work.effects.offspring);
        let (key, delivery) = (lineage.next_fetch(request, *offspring, now), self.crank.id);
        let (app, request) = (self.program.manifest.name.clone(), Bytes::copy_from_slice(request));
        let fetch =
            Fetch { key, delivery, opened: delivery.batch, app, request, may_be_repeat: false };
        self.crank.work.effects.fetches.push((fetch, waiter));
        Ok(call)
    }

    fn attach_undo(&mut self, envelope: Envelope<'_>) -> Result<(), Halt> {
        let Some(call) = self.crank.work.effects.calls.last_mut().filter(|call| !call.covered)
        else {
            return Err(Halt::violation("an undo was attached, but to no call that lacks one"));
        };
        call.covered = true;
        let call = call.id;
        self.register_undo(envelope, Condition::EffectOf(call))
    }

    fn register_undo(&mut self, envelope: Envelope<'_>, condition: Condition) -> Result<(), Halt> {
        let undo = self.write_undo(envelope, condition)?;
        let effects = &mut self.crank.work.effects;
        let writes = effects.count_writes(self.crank.state.actors.writes());
        OwnUndos::register(effects, &undo, writes);
        effects.undos.push(undo);
        Ok(())
    }

    /// Fails if the task has no room for another undo.
    fn write_undo(&mut self, envelope: Envelope<'_>, condition: Condition) -> Result<Undo, Halt> {
        check_envelope(envelope)?;
        let kept = if self.crank.work.effects.clear_undo { &[] } else { self.task.undos.list() };
        if kept.len() + self.crank.work.effects.undos.len() >= TASK_CALLS_MAX {
            let message = format!("a task may register at most {TASK_CALLS_MAX} undo calls");
            return Err(Halt::violation(message));
        }
        let message = Stored::new(encode(&mut self.crank.work.scratch, &envelope));
        let others = kept.iter().chain(&self.crank.work.effects.undos);
        if others.map(|undo| undo.message.len()).sum::<usize>() + message.len() > UNDO_BYTES_MAX {
            let message =
                format!("a task may register at most {UNDO_BYTES_MAX} bytes of undo calls");
            return Err(Halt::violation(message));
        }
        let written_for = self.crank.state.apps.written_for(self.program, envelope.to);
        let to = Receiver::new(self.actor, envelope.to);
        Ok(Undo { message, written_for, to, condition, sends: 0..0 })
    }

    fn set_timer(&mut self, at: Time, envelope: Envelope<'_>) -> Result<TimerId, Halt> {
        check_envelope(envelope)?;
        let timer = self.crank.new_timer(self.actor);
        let due = (at, timer.0);
        let start = self.start(envelope, Manner::Timer(timer, self.crank.split_of(self.actor)?));
        let message = self.crank.alarm(Body::Start(start));
        self.crank.work.effects.alarms.push((due, Some(message)));
        let due = encode(&mut self.crank.work.scratch, &due);
        self.crank.state.actors.write(self.name, Place::Timer(timer), Some(due));
        Ok(timer)
    }

    /// A timer that is already in its lane is dropped when its turn comes, for want of this entry.
    fn cancel_timer(&mut self, timer: TimerId) -> Result<bool, Fault> {
        let Some(due) = self.crank.state.actors.write(self.name, Place::Timer(timer), None) else {
            return Ok(false);
        };
        self.crank.work.effects.alarms.push((decode_own(due.read()?)?, None));
        Ok(true)
    }

    fn locate(&mut self, actor: Address<'_>) -> Result<Location, Halt> {
        check_size("an actor's type", actor.actor_type, NAME_BYTES_MAX)?;
        check_size("an actor's id", actor.id, NAME_BYTES_MAX)?;
        if let Some(advice) = refuse_branch(actor) {
            return Err(Halt::violation(advice));
        }
        let (location, vat) = self.crank.state.nearest(self.program, actor);
        self.crank.work.effects.located.extend(vat);
        if let Location::Branch(_) = location {
            // A branch passes on what it cannot decide, so a backlog for the home must hold requests back too.
            self.crank.work.effects.located.extend(self.crank.state.apps.vat_of(actor));
        }
        Ok(location)
    }

    /// A handler can speak only for effects that it knows of.
    fn declare_undone(&mut self, message: &str, question: &[u8]) -> Result<(), Halt> {
        check_size("an error's message", message, VALUE_BYTES_MAX)?;
        let mut calls = self.task.calls.iter().chain(&self.crank.work.effects.calls);
        if calls.any(|call| call.wait.is_for_call()) || open_start(&self.task.start)?.after_effects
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

fn check_envelope(Envelope { to, method, argument }: Envelope<'_>) -> Result<(), Halt> {
    check_size("an actor's type", to.actor_type, NAME_BYTES_MAX)?;
    check_size("an actor's id", to.id, NAME_BYTES_MAX)?;
    check_size("a method's name", method, NAME_BYTES_MAX)?;
    check_size("an argument", argument, VALUE_BYTES_MAX)
}
