//! The task that coordinates a transfer. Its nth call is to the nth side, and its deadline is a sleep after those.
//!
//! It takes part in [a cancel](crate::tasks::cancels) only while it is at rest, and then speaks for its sides too. If one of those
//! is woken while it stands still, it has a wake of its first call kept back, and goes on with that.

use crank_abi::{Address, Ask, CallId, Envelope, Failure, FailureKind};

use super::failure::out_of_step;
use crate::Fault;
use crate::actors::ActorName;
use crate::api::id::{InVat, TaskId};
use crate::api::origin::Account;
use crate::api::rules::{BYTE_FUEL, EFFECT_FUEL};
use crate::apps::unknown_type;
use crate::collections::encoding::encode;
use crate::crank::Crank;
use crate::crank::commit::Run;
use crate::crank::writer::Writer;
use crate::escrow::{Aim, Birth, Fate, Message, Party, Proposal, Ruling, Transfer, Vote};
use crate::guest::Halt;
use crate::messages::message::{Handle, Handover, Stamp, Verdict, Waiter};
use crate::parts::{ESCROW, wire};
use crate::state::State;
use crate::tasks::coordination::{Answers, Coordination};
use crate::tasks::task::{OpenCall, Phase, Purpose, Task, Wait, open_start};
use crate::tasks::undo::Status;

impl State {
    /// The coordinator of a transfer, from when it has begun until it has answered.
    pub fn coordinator(&self, birth: Birth) -> Option<(&Task, &Coordination)> {
        let task = self.tasks.get(&InVat(TaskId(birth.task), crank_abi::VatId(birth.vat)))?;
        let Phase::Coordinating(coordination) = &task.phase else { return None };
        (coordination.birth() == birth).then_some((task, coordination))
    }
}

impl Crank<'_> {
    /// Begins the task.
    pub fn coordinate(
        &mut self,
        task: &mut Task,
        actor: Address<'_>,
        Transfer { aim, birth, deadline_ms, parties }: Transfer,
    ) -> Result<(), Fault> {
        let (now_ms, sides) = (self.state.head.time.0, parties.len());
        // Its caller has chosen its number, so as to find it again.
        let is_free = |it: &Birth| {
            it.vat == self.vat.0
                && it.task < task.id.0
                && self.state.tasks.get(&InVat(TaskId(it.task), self.vat)).is_none()
        };
        let birth = birth.filter(is_free).unwrap_or(Birth {
            at_ms: now_ms,
            task: task.id.0,
            vat: self.vat.0,
        });
        task.id = TaskId(birth.task);
        let wait_ms = deadline_ms.map(|it| it.saturating_sub(now_ms)).filter(|it| *it > 0);
        let has_begun = self.write_for(task, actor, |writer| {
            for (side, Party { actor_type, id, changes, known_by }) in (0..).zip(parties) {
                let has_deadline = deadline_ms.is_some();
                let proposal = Proposal { aim, birth, side, has_deadline, changes, known_by };
                let argument = &writer.write_message(&Message::Side(Box::new(proposal)));
                let to = Address { actor_type: &actor_type, id: &id };
                writer.call(Envelope { to, method: ESCROW, argument }, Purpose::Plain, None)?;
            }
            if wait_ms.is_some() {
                writer.open_call((Wait::Sleep, Purpose::Plain), Stamp::default(), wait_ms)?;
            }
            Ok(())
        })?;
        if !has_begun {
            return Ok(());
        }
        let coordination = Coordination::new(aim, birth, sides, wait_ms.is_some());
        task.phase = Phase::Coordinating(Box::new(coordination));
        self.step_coordinator(task, |_| Vec::new())
    }

    pub fn take_vote(
        &mut self,
        birth: Birth,
        mut vote: (u32, Vote),
        handle: Option<Handle>,
    ) -> Result<(), Fault> {
        if let Vote::WokenAt(at_ms) = vote.1 {
            if self.deadline_of(birth).is_some_and(|deadline_ms| deadline_ms < at_ms) {
                // The side still counts as short, so the deadline's wake refuses the transfer.
                return Ok(());
            }
            vote.1 = Vote::Ready;
        }
        if handle.is_none() && self.stands_still(birth) {
            return self.with_coordinator(birth, |it| it.note_ready(vote.0)).map(drop);
        }
        match self.with_coordinator(birth, |it| it.hear(vote, handle))? || handle.is_none() {
            true => Ok(()),
            // A coordinator waits for all its sides, so lost batches have taken this one.
            false => self.reply(handle, Verdict::Stalled(out_of_step())),
        }
    }

    pub fn withdraw(&mut self, birth: Birth) -> Result<(), Fault> {
        if self.stands_still(birth) {
            return Ok(());
        }
        self.with_coordinator(birth, Coordination::withdraw).map(drop)
    }

    /// Goes on after the end of a side, or a wake.
    pub fn resume_coordinator(
        &mut self,
        task: &mut Task,
        (CallId(side), woken): (CallId, Option<OpenCall>),
        end: Result<&[u8], Failure>,
    ) -> Result<(), Fault> {
        match woken {
            Some(call) if call.wait == Wait::Sleep => {
                return self.step_coordinator(task, Coordination::expire);
            }
            Some(call) => {
                task.reopen(call);
                return self.step_coordinator(task, Coordination::go_on);
            }
            None => {}
        }
        let end = end.map(wire::read_ruling);
        self.step_coordinator(task, |it| it.end_side(side, end))
    }

    /// Nothing once it has heard that its deadline has come.
    fn deadline_of(&self, birth: Birth) -> Option<u64> {
        let (task, _) = self.state.coordinator(birth)?;
        task.calls.last()?.alarm.map(|(time, _)| time.0)
    }

    /// Whether it has agreed to a cancel. It is then woken if that is called off.
    fn stands_still(&mut self, birth: Birth) -> bool {
        self.state.coordinator(birth).is_some()
            && self.state.cancels.keep_back(InVat(TaskId(birth.task), self.vat), CallId(0))
    }

    pub(super) fn send_orders(&mut self, answers: Answers, account: Account) -> Result<(), Fault> {
        (self.work.account, self.work.effects.has_no_guest) = (account, true);
        for (handle, order) in answers {
            let (result, handover) =
                (&wire::write_ruling(&Ruling::Order(order)), Handover::default());
            self.fuel += EFFECT_FUEL;
            self.reply(Some(handle), Verdict::Returned { result, handover, account })?;
        }
        self.work.effects.has_no_guest = false;
        Ok(())
    }

    /// Says whether that coordinator is there.
    fn with_coordinator(
        &mut self,
        birth: Birth,
        step: impl FnOnce(&mut Coordination) -> Answers,
    ) -> Result<bool, Fault> {
        let call = self.state.coordinator(birth).and_then(|(task, _)| task.calls.first());
        let Some(call) = call.map(|call| (TaskId(birth.task), call.id)) else { return Ok(false) };
        self.with_task(call, |_| true, |crank, task, _| crank.step_coordinator(task, step))
    }

    fn step_coordinator(
        &mut self,
        task: &mut Task,
        step: impl FnOnce(&mut Coordination) -> Answers,
    ) -> Result<(), Fault> {
        let is_still = self.state.cancels.of_task(task.name()).is_some_and(|it| it.stands_still());
        let Phase::Coordinating(coordination) = &mut task.phase else { return Ok(()) };
        // The message that says so may come after the last vote.
        let is_wanted = is_still || self.is_wanted(coordination.aim(), task.handle);
        let mut answers = if is_wanted { Vec::new() } else { coordination.withdraw() };
        answers.extend(step(coordination));
        self.send_orders(answers, task.origin.account)?;
        if task.calls.first().is_some_and(|call| call.wait.is_for_call()) {
            return Ok(());
        }
        match coordination.outcome() {
            Ok((fate, recoveries)) => self.answer_for_transfer(task, fate, &recoveries),
            Err(failure) => {
                if coordination.has_committed() {
                    task.undos.mark();
                }
                self.fail(task, failure)
            }
        }
    }

    /// Whether its caller has not failed. One that has ended could not end a hold, either.
    fn is_wanted(&self, aim: Aim, caller: Option<Handle>) -> bool {
        let Some(Handle { vat, waiter: Waiter::Task(task, _) }) = caller else { return true };
        match self.state.tasks.get(&InVat(task, vat)) {
            _ if aim == Aim::Undo => true,
            Some(task) if !self.has_succeeded(task) => matches!(task.phase, Phase::Waiting { .. }),
            _ => aim != Aim::Hold,
        }
    }

    fn answer_for_transfer(
        &mut self,
        task: &mut Task,
        fate: Fate,
        recoveries: &[u64],
    ) -> Result<(), Fault> {
        let start = task.start.clone();
        let Envelope { to: actor, argument, .. } = open_start(&start)?.envelope;
        let Some(Message::Transfer(transfer)) = wire::read(argument) else {
            return Err(Fault::Damaged("a coordinator has no transfer".into()));
        };
        let answer = |writer: &mut Writer<'_, '_>| {
            let ruling = match fate {
                Fate::Committed => writer.register_opposite(*transfer, recoveries)?,
                Fate::Refused(side, refusal) => {
                    let Party { actor_type, id, .. } = transfer.parties[side as usize].clone();
                    match (transfer.aim, refusal) {
                        (Aim::Move, refusal) => Ruling::RefusedBy { actor_type, id, refusal },
                        (Aim::Apply | Aim::Hold, Some(refusal)) => Ruling::Refused(refusal),
                        (Aim::Undo, Some(why)) => {
                            return Err(error(format!("{actor_type}/{id}: {why}")));
                        }
                        (_, None) => return Err(error(format!("{actor_type}/{id} was destroyed"))),
                    }
                }
                Fate::Withdrawn => Ruling::Done,
            };
            encode(
                &mut writer.crank.work.effects.answer,
                &Ask::Return(&wire::write_ruling(&ruling)),
            );
            Ok(())
        };
        self.write_for(task, actor, answer).map(drop)
    }

    /// Has the kernel act for an actor, and commits that or fails the task. Says whether it has committed.
    fn write_for(
        &mut self,
        task: &mut Task,
        actor: Address<'_>,
        write: impl FnOnce(&mut Writer<'_, '_>) -> Result<(), Halt>,
    ) -> Result<bool, Fault> {
        let Some(program) = &self.state.apps.any_with(actor.actor_type).cloned() else {
            return self.fail(task, unknown_type(actor.actor_type)).map(|()| false);
        };
        let name = &ActorName::new(self.vat, actor);
        (self.work.account, self.work.effects.has_no_guest) = (task.origin.account, true);
        let end = match write(&mut Writer { crank: self, task, program, actor, name }) {
            Ok(()) => Ok(()),
            Err(halt) => Err(halt.into_failure()?),
        };
        let commits = end.is_ok();
        self.conclude(task, Run::without_guest(actor, name, program, end)).map(|()| commits)
    }
}

impl Writer<'_, '_> {
    /// Encodes a message, and charges for it.
    pub(super) fn write_message(&mut self, message: &Message) -> Vec<u8> {
        let argument = wire::write(message);
        self.crank.fuel += EFFECT_FUEL + BYTE_FUEL * argument.len() as u64;
        argument
    }

    /// Registers the one undo of a transfer that has committed, and gives its ruling.
    fn register_opposite(
        &mut self,
        transfer: Transfer,
        recoveries: &[u64],
    ) -> Result<Ruling, Halt> {
        let (Transfer { aim, mut parties, .. }, recovery) = (transfer, recoveries[0]);
        for (party, recovery) in parties.iter_mut().zip(recoveries).filter(|_| aim != Aim::Hold) {
            party.changes.iter_mut().for_each(|(_, change)| *change = -*change);
            party.known_by = Some(*recovery);
        }
        let undo = match aim {
            Aim::Apply => Message::Revert { changes: parties.remove(0).changes, recovery },
            Aim::Hold => {
                Message::EndHold { changes: parties.remove(0).changes, commits: false, recovery }
            }
            Aim::Move => {
                let (aim, birth, deadline_ms) = (Aim::Undo, None, None);
                Message::Transfer(Box::new(Transfer { aim, birth, deadline_ms, parties }))
            }
            Aim::Undo => return Ok(Ruling::Done),
        };
        let argument = &self.write_message(&undo);
        let to = Address { id: crank_abi::home_id(self.actor.id), ..self.actor };
        self.register_undo(Envelope { to, method: ESCROW, argument }, Status::Due)?;
        Ok(Ruling::Made(recovery))
    }
}

fn error(words: String) -> Halt {
    Halt::Failure(Failure::new(FailureKind::Error, words))
}
