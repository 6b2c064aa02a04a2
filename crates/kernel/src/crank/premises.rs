//! Gives messages their [premises](Premise), and checks those on delivery.

use crank_abi::{Address, Caller, Failure, FailureKind, home_id};

use crate::actors::ActorName;
use crate::admin::incident::Kind;
use crate::api::id::TaskId;

use crate::crank::Crank;
use crate::crank::commit::Run;
use crate::crank::work::Work;
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::messages::lineage::Lineage;
use crate::messages::message::{Body, Life, Premise, Start};
use crate::parts::ESCROW;
use crate::parts::rows::Rows;
use crate::state::State;
use crate::tasks::isolation::{self, Isolation};
use crate::tasks::lives::{CrankLife, Making};
use crate::tasks::task::{Phase, Task, open_start};
use crate::tasks::undo::Status;
use crate::txn::locks::{Item, Mode};
use crate::{Fault, Incident, Invocation};

impl State {
    /// The premise of an operator's retry of this call.
    pub fn premise_of_retry(
        &self,
        (kind, incident): (Kind, &Incident),
        call: &Invocation,
    ) -> Option<Premise> {
        let lives = self.tasks.lives();
        let is_own = match kind {
            Kind::Stalled => call.method != ESCROW,
            Kind::DeadLetter => incident.sender.as_ref().is_some_and(|it| {
                Address { id: home_id(&it.id), ..it.address() } == call.actor.address()
            }),
        };
        let is_old = is_own && lives.turnover().is_from_before(incident.number);
        let kept = lives.of_failed_undo(incident.number, incident.name_of(kind, call));
        kept.or(is_old.then_some(Premise::IsFromBefore))
    }
}

impl Crank<'_> {
    /// Keeps the retry of a dead letter from a successor, if an actor has written that letter to itself.
    #[cold]
    pub fn bind_dead_letter(&mut self, task: &Task, incident: u64) -> Result<(), Fault> {
        let Start { caller, envelope, .. } = open_start(&task.start)?;
        let is_own = matches!(caller, Caller::Actor(it) if Address { id: home_id(it.id), ..it } == envelope.to);
        let name = ActorName::new(self.vat, envelope.to);
        if is_own && Rows::new(&self.state.actors, &name).is_in_use() {
            let (lives, mut life) = (self.state.tasks.lives_mut(), CrankLife::default());
            let premise = match task.isolation {
                gone if gone.is_outlived() => Premise::IsVacant,
                _ => life.premise_of_change(lives.of(&name), task.lineage),
            };
            lives.commit(&name, &life);
            lives.set_failed_undos(incident, vec![(0, premise)]);
        }
        Ok(())
    }

    /// Locks what a premise is checked against. An undo can arrive before the `Commit` of the change that it takes back.
    #[inline]
    pub fn lock_for_premise(&mut self, start: &Start<'_>, name: &ActorName) -> Result<(), Halt> {
        let Some(premise) = start.premise else { return Ok(()) };
        self.lock(name, Item::Life, Mode::Shared)?;
        match premise {
            Premise::IsVacant | Premise::Revives(..) => self.lock(name, Item::State, Mode::Shared),
            _ => Ok(()),
        }
    }

    /// How a new task stands before its first crank.
    #[inline]
    pub fn standing(
        &self,
        task: &Task,
        start: &Start<'_>,
        name: &ActorName,
    ) -> Result<Isolation, Fault> {
        let tasks = &self.state.tasks;
        let holds = match start.premise {
            None | Some(Premise::DrawsFrom(_)) => {
                return isolation::inherit(tasks, task, start.envelope.to);
            }
            Some(Premise::IsUnwritten(writes)) => {
                return Ok(tasks.write_counters().check(name, Isolation::Watching { writes }));
            }
            Some(Premise::IsFromBefore) => !tasks.lives().may_be_successor(name),
            Some(Premise::Lives(life)) => tasks.lives().of(name) == Some(life),
            Some(Premise::Revives(life, _)) if tasks.lives().of(name) == Some(life) => true,
            Some(Premise::IsVacant | Premise::Revives(..)) => {
                !Rows::new(&self.state.actors, name).is_in_use()
            }
        };
        Ok(if holds { Isolation::Unwatched } else { Isolation::Outlived })
    }

    /// The premise of a forward. One from a task that watches its actor, to that actor, takes the watch with it.
    pub fn forward_watch(
        &mut self,
        task: &Task,
        from: Address<'_>,
        to: Address<'_>,
    ) -> Result<Option<Premise>, Fault> {
        let goes_on = task.isolation.is_watching() && from == to;
        let (counters, vat) = (self.state.tasks.write_counters_mut(), self.vat);
        Ok(match goes_on.then(|| counters.begin_wait(&ActorName::new(vat, to))) {
            Some(Isolation::Watching { writes }) => Some(Premise::IsUnwritten(writes)),
            _ => None,
        })
    }

    /// Ends that watch, as its message leaves the queue for good.
    #[inline]
    pub fn end_forwarded_watch(&mut self, start: &Start<'_>) {
        if let Some(Premise::IsUnwritten(writes)) = start.premise {
            let name = ActorName::new(self.vat, start.envelope.to);
            self.state.tasks.write_counters_mut().end_wait(&name, Isolation::Watching { writes });
        }
    }

    /// Concludes the first run of a `destroy`'s undo.
    #[cold]
    pub fn revive(
        &mut self,
        task: &mut Task,
        (name, run): (&ActorName, Run<'_>),
        life: Life,
        handlers: Option<(TaskId, TaskId)>,
    ) -> Result<(), Fault> {
        self.work.effects.life.give_back(life);
        self.conclude(task, run)?;
        let tasks = &mut self.state.tasks;
        if let Some((first, last)) = handlers.filter(|_| tasks.lives().of(name) == Some(life)) {
            tasks.revive_handlers(name, first..=last);
        }
        Ok(())
    }

    /// Marks a handler that has destroyed its actor like any other, unless it has made the next one or has called it.
    #[cold]
    pub fn outlive_own_destroy(&self, task: &mut Task, name: &ActorName) -> Result<(), Fault> {
        for message in &self.work.effects.messages {
            if matches!(message.open()?.body, Body::Start(it) if Some(it.envelope.to) == name.address() && !it.is_escrows())
            {
                return Ok(());
            }
        }
        if !Rows::new(&self.state.actors, name).is_in_use() && !task.isolation.is_watching() {
            task.isolation.outlive();
        }
        Ok(())
    }
}

impl Writer<'_, '_> {
    /// Ends the running actor's life, once this crank is committed.
    pub fn end_life(&mut self) -> Result<(), Fault> {
        let is_old_undo = open_start(&self.task.start)?.premise == Some(Premise::IsFromBefore);
        let before = self.crank.state.tasks.lives().of(self.name);
        self.crank.work.effects.life.end(before, is_old_undo);
        Ok(())
    }

    /// Precedes a write of the fields, on a kernel that keeps its [turnover](crate::tasks::turnover). An actor that gives
    /// itself its first state stays the same actor.
    #[inline(never)]
    pub fn note_if_new(&mut self) -> Result<(), Fault> {
        if !matches!(self.task.phase, Phase::New)
            || self.crank.state.actors.root(self.name)?.is_some()
        {
            return Ok(());
        }
        let (start, undos) = (open_start(&self.task.start)?, &self.crank.work.effects.undos);
        let is_anothers = !self.task.origin.is_undo && start.caller != Caller::Actor(self.actor);
        if matches!(start.premise, Some(Premise::Revives(..))) {
            self.crank.work.effects.life.make(Making::Somehow);
        } else if is_anothers && (!undos.is_bookkeeping() || undos.has_effects()) {
            let making = match self.program.splitting(self.actor.actor_type) {
                Some(it) if it.has_constructor => Making::ByConstructor,
                _ => Making::Somehow,
            };
            self.crank.work.effects.life.make(making);
        }
        Ok(())
    }

    /// The premise of an undo that the guest registers now.
    pub fn premise_of_undo(
        &mut self,
        undo: Lineage,
        status: Status,
    ) -> Result<Option<Premise>, Halt> {
        // An actor's first undo gives it a life.
        if self.crank.minds_locks() && self.crank.state.tasks.lives().of(self.name).is_none() {
            self.lock(Item::Life, Mode::Exclusive)?;
        }
        let (state, life) = (&mut *self.crank.state, &mut self.crank.work.effects.life);
        if matches!(status, Status::Old(_)) {
            return Ok(None);
        }
        let is_gone = life.has_destroyed() && state.actors.root(self.name)?.is_none();
        Ok(Some(if is_gone && status == Status::Due {
            Premise::Revives(life.life_to_revive(undo), state.tasks.present_handlers(self.name))
        } else if is_gone || self.task.isolation.is_outlived() {
            Premise::IsVacant
        } else {
            life.premise_of_change(state.tasks.lives().of(self.name), undo)
        }))
    }

    /// Refuses a run that leaves amounts, holds or branches at an actor whose constructor has not run.
    #[inline]
    pub fn objection_to_escrow(&self) -> Result<Option<Failure>, Fault> {
        let (state, Address { actor_type, id }) = (&*self.crank.state, self.actor);
        let Work { effects, scope, .. } = &*self.crank.work;
        let objects = (effects.undos.has_effects() || scope.run.frame.undos.has_effects())
            && self.program.splitting(actor_type).is_some_and(|it| it.has_constructor)
            && home_id(id) == id
            && state.actors.root(self.name)?.is_none()
            && Rows::new(&state.actors, self.name).has_escrow_in_use();
        Ok(objects
            .then(|| Failure::new(FailureKind::Error, format!("{actor_type}/{id} does not exist"))))
    }
}
