//! Running a handler, and then keeping all that it did or none of it.

use std::hint::cold_path;
use std::mem;

use crank_abi::{Address, Ask, Caller, Cause, Envelope, Failure, FailureKind};
use crank_sandbox::Paused;

use crate::actors::ActorName;
use crate::api::fault::decode_own;
use crate::api::id::{Due, InVat};
use crate::api::rules::{BYTE_FUEL, SMALL_OUTCOME_BYTES};
use crate::apps::Program;
use crate::checkpoint::chain::Link;
use crate::crank::admit::room::Prospect;
use crate::crank::lens::Lens;
use crate::crank::rehearsal::Rehearsal;
use crate::crank::txn::order::for_home;
use crate::crank::work::Work;
use crate::crank::writer::Writer;
use crate::crank::{Crank, adapter};
use crate::guest::wire::read_result;
use crate::guest::{Halt, run_guest};
use crate::messages::message::{Handle, Handover, Manner, Start, Verdict, Waiter};
use crate::parts::rows::is_garbled_silently;
use crate::tasks::effects::Effects;
use crate::tasks::format_6::without_notes;
use crate::tasks::task::{Phase, Task, Wait, open_start};
use crate::{ActorId, Alarm, Fault, Problem, Write};

/// A handler's run, whose effects are still provisional.
pub(crate) struct Run<'a> {
    actor: Address<'a>,
    name: &'a ActorName,
    program: &'a Program,
    /// What it waits in, or nothing if it is done.
    pub end: Result<Option<Paused>, Failure>,
    /// Whether it has failed only for want of [room](crate::crank::admit::room) that others have taken.
    pub prospect: Prospect,
}

impl<'a> Run<'a> {
    /// What the kernel has done itself, in a handler's place.
    pub fn without_guest(
        actor: Address<'a>,
        name: &'a ActorName,
        program: &'a Program,
        end: Result<(), Failure>,
    ) -> Self {
        Self { actor, name, program, end: end.map(|()| None), prospect: Prospect::None }
    }
}

impl Crank<'_> {
    /// Runs a task's next step. [`Self::conclude`] or [`Self::roll_back`] must follow.
    #[inline(always)]
    pub fn run<'a>(
        &mut self,
        task: &Task,
        program: &'a Program,
        actor: Address<'a>,
        name: &'a ActorName,
        cause: &Cause<'_>,
    ) -> Result<Run<'a>, Fault> {
        self.work.account = task.origin.account;
        let memory = match &task.phase {
            Phase::Waiting { image: Some(image), .. } => Some(Paused::from(image.clone())),
            Phase::Waiting { image: None, .. } => {
                let lost = || Fault::Damaged("a live task has no instance".into());
                Some(self.work.live.take(task.name()).ok_or_else(lost)?)
            }
            _ => None,
        };
        let rehearsal = match self.trace {
            Some(_) => {
                cold_path();
                self.note_root(name)?;
                self.rehearse(task, (program, actor), name, cause)?
            }
            None => None,
        };
        let end = Writer { crank: self, task, program, actor, name }.run_as_root(cause, memory)?;
        let run = Run { actor, name, program, end, prospect: Prospect::None };
        if rehearsal.is_none() && (!self.may_lack_room() || self.work.scope.is_interrupted()) {
            Ok(run)
        } else {
            self.examine(task, run, rehearsal)
        }
    }

    /// Sets a run beside its rehearsal, if it had one, and fails it if there is no room for what it leaves.
    #[inline(never)]
    fn examine<'a>(
        &mut self,
        task: &Task,
        mut run: Run<'a>,
        rehearsal: Option<Box<Rehearsal>>,
    ) -> Result<Run<'a>, Fault> {
        if let Some(rehearsal) = rehearsal {
            self.compare(task, *rehearsal, &run.end)?;
        }
        if self.work.scope.is_interrupted() {
            return Ok(run);
        }
        if matches!(run.end, Ok(Some(_))) && !self.state.holds_little(0) {
            // Quotas go by the exact size of its image.
            run.end = run.end.map(|paused| paused.map(|it| it.into_image().into()));
        }
        if let Some(shortage) =
            run.end.as_ref().ok().and_then(|image| self.shortage(task, image.as_ref()))
        {
            (run.end, run.prospect) = (Err(shortage.failure), shortage.prospect);
        }
        Ok(run)
    }

    /// Whether the run that has just ended would leave work behind for a principal that has too much of it, or of a
    /// kind that ends up in a full queue.
    pub fn over_quota(&mut self, task: &Task, run: &Run<'_>) -> Option<Problem> {
        let Effects { messages, alarms, forwarded_to, .. } = &self.work.effects;
        let leaves_work = !matches!(run.end, Ok(None))
            || !messages.is_empty()
            || forwarded_to.is_some()
            || alarms.iter().any(|(_, alarm)| alarm.is_some());
        let origin = leaves_work.then_some(task.origin)?;
        self.state.refusal_for_tasks(origin).or_else(|| self.state.refusal_for_messages(origin))
    }

    /// Whether the run that has just ended would feed something that is over its limit.
    pub fn overload(&self) -> Option<Problem> {
        let Effects { messages, forwarded_to, located, .. } = &self.work.effects;
        let vats = messages
            .iter()
            .map(|message| message.lane.to)
            .chain(*forwarded_to)
            .chain(located.iter().copied());
        // The request's own vat had room when it came in, and it is part of that backlog itself.
        let mut others = vats.filter(|vat| *vat != self.vat);
        let mail = &self.state.mail;
        // A vat that was looked for but not sent to is probably to be reached by way of one that was.
        let is_stuck = |vat| messages.iter().any(|sent| mail.is_stuck_between(sent.lane.to, vat));
        let stuck = || located.iter().find(|vat| is_stuck(**vat)).map(|vat| (*vat, "vat"));
        let overloaded = others.find_map(|vat| Some((vat, mail.overload(vat)?))).or_else(stuck);
        overloaded.map(|(vat, what)| mail.turn_away(vat, what))
    }

    pub fn roll_back(&mut self) {
        self.state.actors.roll_back();
        self.work.effects.clear();
    }

    /// Commits a run that ended well, and fails the task of one that did not.
    pub fn conclude(&mut self, task: &mut Task, run: Run<'_>) -> Result<(), Fault> {
        let image = match run.end {
            Ok(image) => image,
            Err(failure) => return self.abandon(task, failure),
        };
        if self.work.effects.answer.len() > SMALL_OUTCOME_BYTES
            && let Err(failure) = self.take_room_for_answer(task)?
        {
            drop(image);
            return self.abandon(task, failure);
        }
        if self.trace.is_some() {
            self.note_escrow_waits();
        }
        let is_first_step = self.is_first_step(task);
        let is_atomic = self.work.scope.run.is_atomic;
        if self.work.scope.run.has_rolled_back
            && let Some(Handle { waiter: Waiter::Client(key), .. }) = task.handle
        {
            self.work.rolled_back.push(key);
        }
        if is_atomic {
            self.decide_to_commit(task, Some(run.name), is_first_step)?;
        } else if self.work.scope.record.tape.len() > 0 {
            self.work.scope.run.committed_as_leg = Some(false);
        }
        self.account(task);
        if run.program.is_old {
            task.undos.list_only();
        }
        let written = self.written_topics(run.name);
        let wakes = written.as_ref().is_some_and(|it| self.may_wake(run.name, it));
        if !is_atomic {
            self.count_imbalance(task, is_first_step && image.is_none() && !wakes)?;
        }
        self.count_footprint(task)?;
        self.commit_writes()?;
        let counters = self.state.tasks.write_counters_mut();
        counters.commit(run.name, &self.work.effects.access, &mut task.isolation);
        self.state.tasks.commit_life(run.name, &self.work.effects.life);
        if self.work.effects.life.has_destroyed() && image.is_some() {
            self.outlive_own_destroy(task, run.name)?;
        }
        if !self.work.effects.alarms.is_empty() {
            self.set_alarms()?;
        }
        if let Some(written) = written {
            self.wake_readers((run.name, task.id), written);
        }
        self.publish_events();
        self.send_all(task, (run.program, run.actor), image.is_some())?;

        if let Some(paused) = image {
            let Work { live, chain, .. } = self.work;
            let image = live.keep(task, paused, self.state.mail.has_direct(), chain);
            if let Phase::Waiting { image: earlier, .. } = &mut task.phase {
                *earlier = image;
            } else {
                task.phase =
                    Phase::Waiting { module: run.program.hash, image, actor: run.name.clone() };
            }
        } else if !task.answered {
            // It has no guest, and waits.
        } else if task.has_unheard_hold() {
            cold_path();
            // It has answered, and stays only to see that hold released.
            task.undos.mark();
            if !self.work.effects.is_undone {
                task.undos.make_final();
            }
            let words = "the handler ended without waiting for a hold that it had asked for";
            self.fail(task, Failure::new(FailureKind::Stalled, words))?;
        } else {
            task.phase = Phase::Done;
            task.calls.iter().for_each(|call| self.cancel_alarm(call.alarm));
            self.list_if_holding(task)?;
        }
        self.work.effects.clear();
        Ok(())
    }

    /// Commits what the kernel has done in no handler's name.
    pub fn commit_effects(&mut self) -> Result<(), Fault> {
        self.commit_writes()?;
        self.set_alarms()?;
        self.publish_events();
        self.work.effects.messages.reverse();
        self.post_last(self.work.effects.messages.len())?;
        self.work.effects.clear();
        Ok(())
    }

    #[inline]
    fn publish_events(&mut self) {
        if !self.work.effects.events.is_empty() {
            let events = &mut self.work.effects.events;
            self.trace.iter_mut().for_each(|trace| trace.events = events.decode_all());
            self.work.events.append(events);
            if self.state.restores.is_redoing {
                self.date_muted_events();
            }
        }
    }

    #[cold]
    fn abandon(&mut self, task: &mut Task, failure: Failure) -> Result<(), Fault> {
        self.roll_back();
        self.note_failure(&failure);
        self.fail(task, failure)
    }

    /// Lists a task that has answered and ended, if it has left a hold open. One that is undone was listed as it said so.
    fn list_if_holding(&mut self, task: &mut Task) -> Result<(), Fault> {
        if !self.work.effects.is_undone && task.claims.has_holds() {
            cold_path();
            self.state.leave_holds(task)?;
            let failure = Failure::new(FailureKind::Stalled, "the handler ended with a hold open");
            let incident = self.incident(Some(task), failure)?;
            self.state.incidents.add_stalled(incident);
        }
        Ok(())
    }

    /// Sends the crank's messages and its answer, in the order in which it made them, and then its fetches.
    fn send_all(
        &mut self,
        task: &mut Task,
        sender: (&Program, Address<'_>),
        runs_on: bool,
    ) -> Result<(), Fault> {
        let effects = &mut self.work.effects;
        let (before, after) =
            (effects.sent_before_answer, effects.messages.len() - effects.sent_before_answer);
        if before + after > 1 {
            effects.messages.reverse();
        }
        if before > 0 {
            self.post_last(before)?;
        }
        if !self.work.effects.answer.is_empty() {
            let answer = mem::take(&mut self.work.effects.answer);
            match read_result(&answer) {
                Some(result) => self.answer_with(task, result, runs_on)?,
                None => self.answer_otherwise(task, sender, &answer, runs_on)?,
            }
            self.work.effects.answer = answer;
        }
        if after > 0 {
            self.post_last(after)?;
        }
        if !self.work.effects.fetches.is_empty() {
            self.open_fetches(task)?;
        }
        Ok(())
    }

    #[inline(never)]
    fn post_last(&mut self, count: usize) -> Result<(), Fault> {
        for _ in 0..count {
            let message = self.work.effects.messages.pop().expect("they were counted");
            self.post(message)?;
        }
        Ok(())
    }

    #[cold]
    fn open_fetches(&mut self, task: &mut Task) -> Result<(), Fault> {
        for (fetch, waiter) in mem::take(&mut self.work.effects.fetches) {
            self.open_fetch(fetch, waiter, task)?;
        }
        Ok(())
    }

    #[inline(never)]
    fn set_alarms(&mut self) -> Result<(), Fault> {
        if self.trace.is_some() {
            self.note_cancelled_timers();
        }
        for (alarm @ InVat(due, _), message) in self.work.effects.alarms.drain(..) {
            let checksum = message.as_ref().map(|message| message.letter.checksum());
            self.work.chain.add(Link::Alarm, &(due, checksum));
            if let (Some(trace), Some(message)) = (&mut self.trace, &message) {
                trace.alarms.push(Alarm::of(due, message)?);
            }
            if message.is_none() {
                self.state.wake_cancelled_timer(alarm);
            }
            self.state.alarms.set(alarm, message);
        }
        Ok(())
    }

    pub fn cancel_alarm(&mut self, alarm: Option<Due>) {
        if let Some(due) = alarm {
            self.note_cancelled(InVat(due, self.vat));
            self.state.alarms.remove(InVat(due, self.vat));
            self.state.conditions.end(InVat(due, self.vat));
        }
    }

    /// Adds this crank's calls and undos to its task.
    fn account(&mut self, task: &mut Task) {
        let effects = &mut self.work.effects;
        task.claims.commit(&mut effects.claims);
        task.undos.commit(&mut effects.undos);
        task.offspring.add(effects.offspring);
        task.next_call += effects.calls.len() as u32;
        effects.calls.iter().for_each(|call| task.calls.push(*call));
    }

    fn commit_writes(&mut self) -> Result<(), Fault> {
        if let Some(salt) = self.state.diverge
            && self.state.actors.alter_last_write(salt, is_garbled_silently)?
        {
            self.state.diverge = None;
        }
        self.work.chain.add_steps(self.state.actors.steps());
        if let Some(trace) = &mut self.trace {
            cold_path();
            for written in self.state.actors.written() {
                trace.writes.extend(Write::of(&written)?);
            }
        }
        self.state.actors.commit();
        Ok(())
    }

    /// Spends the reply handle on a result.
    #[inline(always)]
    fn answer_with(&mut self, task: &mut Task, result: &[u8], runs_on: bool) -> Result<(), Fault> {
        let mut buffer = Vec::new();
        let (handle, handover) = self.hand_over(task, (runs_on, false), &mut buffer)?;
        self.reply(handle, Verdict::Returned { result, handover, account: task.origin.account })
    }

    /// Spends it on a forward, or on the word that all is undone.
    #[inline(never)]
    fn answer_otherwise(
        &mut self,
        task: &mut Task,
        (program, actor): (&Program, Address<'_>),
        answer: &[u8],
        runs_on: bool,
    ) -> Result<(), Fault> {
        match decode_own(answer)? {
            Ask::Undone(message) => {
                task.answered = true;
                task.undos.forget();
                let is_cancelled =
                    self.state.cancels.of_task(task.name()).is_some_and(|it| it.poll.is_decided());
                let kind = if is_cancelled { FailureKind::Cancelled } else { FailureKind::Error };
                let failure = Halt::failure(Failure::new(kind, message)).into_failure()?;
                self.work.chain.add(Link::Failure, &failure);
                self.report(task, failure)?;
                task.handle = None;
                Ok(())
            }
            Ask::Forward(envelope) => {
                if let Start {
                    manner: Manner::Request(_, claim, _),
                    envelope: Envelope { to, method, .. },
                    ..
                } = open_start(&task.start)?
                {
                    let handler = (ActorId::new(to.actor_type, to.id), method.into());
                    self.state.cancels.note_forwarded(claim.digest, handler);
                }
                let mut buffer = Vec::new();
                let (handle, handover) = self.hand_over(task, (runs_on, true), &mut buffer)?;
                let envelope =
                    if handle.is_some() { self.route_call(envelope) } else { for_home(envelope) };
                let (lineage, premise) = match self.repeat_forward(task, (program, actor), envelope)
                {
                    Some((lineage, premise)) => (lineage, Some(premise)),
                    None => {
                        // These draws follow from its lineage, so a callee with the same could repeat them.
                        let has_drawn =
                            self.work.scope.run.ends_at_workflow && self.work.effects.draws > 0;
                        let lineage = task.lineage.forward(task.offspring, runs_on || has_drawn);
                        (lineage, self.forward_watch(task, actor, envelope.to)?)
                    }
                };
                let message = self.address(Start {
                    premise,
                    caller: Caller::Actor(actor),
                    envelope,
                    manner: handle.map_or(Manner::OneWay, Manner::Call),
                    lineage,
                    alias: (lineage == task.lineage).then(|| task.alias().alias(0)),
                    origin: task.origin,
                    handover,
                    written_for: self.state.apps.written_for(program, envelope.to),
                });
                self.post(message)
            }
            _ => unreachable!("nothing else is kept as the answer"),
        }
    }

    /// Takes a task's reply handle, and what goes with its answer.
    #[inline(always)]
    fn hand_over<'b>(
        &mut self,
        task: &mut Task,
        (runs_on, is_forward): (bool, bool),
        buffer: &'b mut Vec<u8>,
    ) -> Result<(Option<Handle>, Handover<'b>), Fault> {
        task.answered = true;
        // What has not ended yet may still have effects, and their undos would come too late.
        if !task.undos.is_marked() || !task.undos.has_effects() {
            let has_open_call = task.calls.iter().any(|call| call.wait.is_for_call());
            if runs_on || has_open_call || task.claims.has_holds() {
                task.undos.mark();
            }
        }
        let handle = task.handle.take();
        // A one-way message that fails becomes a dead letter, whose retry would not repeat what its forwarder did.
        let has_heir = handle.is_some_and(|it| is_forward || matches!(it.waiter, Waiter::Task(..)));
        let handover = task.undos.hand_over(has_heir.then_some(buffer));
        self.fuel += BYTE_FUEL * handover.undos.len() as u64;
        Ok((handle, handover))
    }
}

impl Writer<'_, '_> {
    /// Runs its program, and charges the crank for that.
    #[inline(never)]
    pub fn run(
        mut self,
        cause: &Cause<'_>,
        memory: Option<Paused>,
    ) -> Result<Result<Option<Paused>, Failure>, Fault> {
        let (program, entry) = match self.begin_run(cause)? {
            Ok(entry) => (self.program, entry),
            Err(failure) => return Ok(Err(failure)),
        };
        let (fuel, end) = match program.is_old {
            _ if self.crank.state.minds_steps() => self.run_logged((&entry, cause), memory)?,
            true => adapter::run_method(&entry, memory, &mut self)?,
            false => run_guest(&program.module, &entry, memory, &mut self)?,
        };
        self.crank.work.entries.push(entry);
        self.end_run(fuel, end)
    }

    /// Takes the handler's first locks, and gives what its guest is told.
    #[inline(always)]
    pub fn begin_run(&mut self, cause: &Cause<'_>) -> Result<Result<Vec<u8>, Failure>, Fault> {
        if let Err(halt) = self.enter() {
            return halt.into_failure().map(Err);
        }
        let Self { program, actor, name, .. } = *self;
        let now = self.crank.handlers_time(name);
        let lens = Lens { state: self.crank.state, program, actor, name };
        let mut entry = self.crank.work.entries.pop().unwrap_or_default();
        let told = lens.write_entry(
            &mut entry,
            without_notes(cause).as_ref().unwrap_or(cause),
            self.task.isolation,
            (now, None),
            &mut self.crank.fuel,
        )?;
        Ok(told.map(|()| entry))
    }

    /// Charges for a guest's run, and fails it if it has left what it must not.
    #[inline(always)]
    pub fn end_run(
        &mut self,
        fuel: u64,
        end: Result<Option<Paused>, Failure>,
    ) -> Result<Result<Option<Paused>, Failure>, Fault> {
        self.crank.fuel += fuel;
        if self.crank.work.scope.run.is_atomic {
            self.crank.count_fuel(fuel);
        }
        // Its own holds are not in its write set, and neither may their count be.
        if !self.crank.work.scope.holds_amounts() {
            self.count_escrow_fuel(fuel)?;
        }
        if end.is_ok()
            && self.crank.state.apps.has_old_writes()
            && let Err(halt) = self.check_old_writes()
        {
            return halt.into_failure().map(Err);
        }
        if let Ok(image) = &end
            && let Some(why) =
                objection_to_end(self.task, &self.crank.work.effects, image.is_some())
        {
            cold_path();
            return Ok(Err(Failure::new(FailureKind::Violation, why)));
        }
        if end.is_ok()
            && let Some(failure) = self.objection_to_escrow()?
        {
            return Ok(Err(failure));
        }
        if end.is_ok() {
            let mut fuel = 0;
            self.excuse_idle_step(&mut fuel)?;
            self.crank.fuel += fuel;
        }
        Ok(end)
    }
}

/// Refuses the two ends that would leave a caller waiting for ever, and one that would belie its `failed`.
fn objection_to_end(task: &Task, effects: &Effects, waits: bool) -> Option<&'static str> {
    let awaited = task.calls.iter().chain(&effects.calls).any(|call| call.wait.is_awaited());
    let answered = task.answered || !effects.answer.is_empty();
    let goes_on = || waits || effects.calls.iter().any(|call| call.wait != Wait::Sleep);
    Some(match waits {
        _ if effects.is_undone && goes_on() => "the handler says that all is undone, but goes on",
        true if !awaited => "the handler waits, but for no call or sleep",
        false if !answered => "the handler ended without answering",
        _ => return None,
    })
}
