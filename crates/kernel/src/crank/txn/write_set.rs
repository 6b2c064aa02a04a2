//! The write set of a crank in which several actors have run: savepoints in it, saving it for a later commit, and committing it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use crank_abi::{Address, Caller, Envelope, VatId};

use crate::actors::{ActorName, Place, Written};
use crate::api::id::{InVat, TaskId};
use crate::api::origin::Origin;
use crate::api::rules::ASK_FUEL;
use crate::checkpoint::stored::Stored;
use crate::crank::Crank;
use crate::crank::work::Work;
use crate::messages::lineage::Lineage;
use crate::messages::message::{Body, Lane, Letter, Manner, Message, Sender, Start};
use crate::messages::txn::Deadline;
use crate::tasks::conditions::Topic;
use crate::tasks::task::Task;
use crate::tasks::undo;
use crate::txn::prepared::{Prepared, SavedWrite, Savepoint, make_write};
use crate::{Attempt, Fault, Source};

/// Where a handler or one of its transfers began: in its kernel's write set, in its undos, and in the whole transaction.
#[derive(Default)]
pub(super) struct Beginning {
    savepoint: Savepoint,
    undos: undo::Savepoint,
    calls: u32,
    deadline: Option<Box<Deadline>>,
    pub logged: u64,
}

impl Crank<'_> {
    pub(super) fn savepoint(&self) -> Savepoint {
        let (effects, run) = (&self.work.effects, &self.work.scope.run);
        Savepoint {
            writes: run.saved_writes + self.state.actors.writes(),
            messages: effects.messages.len(),
            alarms: effects.alarms.len(),
            events: effects.events.len(),
            lives: run.lives.len(),
            sums: run.sums.len(),
            served: run.served.len(),
            delivered: run.sends.delivered_count(),
        }
    }

    pub(super) fn roll_back_to(&mut self, savepoint: Savepoint) {
        match savepoint.writes.checked_sub(self.work.scope.run.saved_writes) {
            Some(count) => self.state.actors.roll_back_to(count),
            None => self.keep_saved_writes(savepoint.writes),
        }
        let (effects, run) = (&mut self.work.effects, &mut self.work.scope.run);
        effects.messages.truncate(savepoint.messages);
        effects.alarms.truncate(savepoint.alarms);
        effects.events.truncate(savepoint.events);
        run.lives.truncate(savepoint.lives);
        run.sums.truncate(savepoint.sums);
        run.served.truncate(savepoint.served);
        run.sends.roll_back_to(savepoint.messages, savepoint.delivered);
    }

    /// The running handler's undos, in program order. Those that it has registered itself join them only here, or as its step ends.
    pub(super) fn undos_so_far(&mut self) -> &mut undo::Undos {
        let Work { effects, scope, .. } = self.work;
        if scope.record.terms.keeps_undos {
            scope.run.frame.undos.take_list(&mut effects.undos);
        }
        &mut scope.run.frame.undos
    }

    pub(super) fn beginning(&mut self) -> Beginning {
        let undos = self.undos_so_far().savepoint();
        let thread = &self.work.scope.run.thread;
        Beginning {
            savepoint: self.savepoint(),
            undos,
            calls: thread.path.calls,
            deadline: thread.deadline.clone(),
            logged: self.next_logged(),
        }
    }

    /// Drops all that has been done since, on any kernel. Locks and holds stay, since what was read may have decided this.
    pub(super) fn drop_since(&mut self, beginning: Beginning) {
        let Beginning { savepoint, undos, calls, deadline, logged } = beginning;
        self.change_draft(|draft| draft.effects.retain(|it| it.2 < logged));
        self.roll_back_to(savepoint);
        self.undos_so_far().roll_back_to(undos);
        let thread = &mut self.work.scope.run.thread;
        thread.path.dropped.add(calls, thread.path.calls);
        thread.deadline = deadline;
    }

    /// The task in whose name a callee runs. It never waits, and so is never kept.
    pub(super) fn callee_task(
        &mut self,
        vat: VatId,
        origin: Origin,
        lineage: Lineage,
    ) -> Box<Task> {
        let mut task = self.work.scope.spare.task().unwrap_or_else(blank_task);
        (task.id, task.start.lane.to, task.origin, task.lineage) =
            (TaskId(0), vat, origin, lineage);
        task
    }

    /// Does something that stays, whatever becomes of the run around it. The two must not write the same rows.
    pub(super) fn apart<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let (mut journal, mut effects) =
            (self.work.scope.spare.journal(), self.work.scope.spare.effects());
        self.state.actors.set_journal_aside(&mut journal);
        mem::swap(&mut self.work.effects, &mut *effects);
        let result = work(self)?;
        match self.work.scope.run.is_rehearsal {
            true => self.roll_back(),
            false => self.commit_effects()?,
        }
        self.state.actors.swap_journal(&mut journal);
        mem::swap(&mut self.work.effects, &mut *effects);
        self.work.scope.spare.keep_journal(journal);
        self.work.scope.spare.keep_effects(effects);
        Ok(result)
    }

    /// A copy of the writes in the journal.
    #[inline(always)]
    pub(super) fn copy_writes(&self) -> Result<Vec<SavedWrite>, Fault> {
        let mut writes = Vec::with_capacity(self.state.actors.writes());
        for written in self.state.actors.written() {
            let value = written.after.map(|it| it.read().map(Stored::new)).transpose()?;
            writes.push((written.actor, written.place, value));
        }
        Ok(writes)
    }

    /// A copy of all that the run has done, with these writes.
    pub(super) fn prepare(&mut self, writes: Vec<SavedWrite>) -> Result<Prepared, Fault> {
        let ahead = self.take_actors_ahead();
        let (effects, run) = (&mut self.work.effects, &mut self.work.scope.run);
        Ok(Prepared {
            writes,
            messages: effects.messages.drain(..).collect(),
            alarms: effects.alarms.drain(..).collect(),
            events: effects
                .events
                .iter()
                .map(|it| (Stored::new(it.bytes()), it.is_addressed()))
                .collect(),
            lives: mem::take(&mut run.lives),
            sums: mem::take(&mut run.sums),
            served: mem::take(&mut run.served),
            vats: mem::take(&mut run.vats),
            ahead,
            delivered: run.sends.delivered(),
        })
    }

    /// Makes such a copy the write set of this crank.
    pub(super) fn redo(&mut self, prepared: Prepared) -> Result<(), Fault> {
        let Prepared { writes, messages, alarms, events, lives, sums, ahead, delivered, .. } =
            prepared;
        self.keep_time(ahead);
        for write in &writes {
            self.fuel += make_write(&mut self.state.actors, write)?;
        }
        let (effects, run) = (&mut self.work.effects, &mut self.work.scope.run);
        for mut message in messages {
            // A trace has it leave with the commit.
            message.letter = Letter::with_source(&message.letter, self.id)?;
            effects.messages.push(message);
        }
        for (due, mut message) in alarms {
            if let Some(message) = &mut message {
                message.letter = Letter::with_source(&message.letter, self.id)?;
            }
            effects.alarms.push((due, message));
        }
        for (event, is_addressed) in events {
            effects.events.add_encoded(self.id.position, event.read()?, is_addressed);
        }
        (run.lives, run.sums) = (lives, sums);
        self.drop_delivered(delivered);
        Ok(())
    }

    /// Whether the run may have written an actor at which a task waits for a condition.
    #[inline]
    pub(super) fn may_wake_waiters(&self) -> bool {
        let conditions = &self.state.conditions;
        let is_awaited = |it: Written<'_>| {
            conditions.count_at(&it.actor) > 0 && Topic::of_write(&it.place).into_iter().count() > 0
        };
        !conditions.is_empty()
            && (self.work.scope.run.saved_writes > 0 || self.state.actors.written().any(is_awaited))
    }

    /// Precedes the commit of a transaction's write set. Makes the changes that were held, and tells the workflows at each
    /// actor of its writes.
    ///
    /// The life of the actor that has begun it is left to the crank's own commit.
    pub fn settle_callees(&mut self, own: Option<&ActorName>) -> Result<(), Fault> {
        self.settle_holds()?;
        let mut with_same_fields = Vec::new();
        if !self.work.scope.run.lives.is_empty() {
            let lives = BTreeMap::from_iter(mem::take(&mut self.work.scope.run.lives));
            for (actor, life) in lives.iter().filter(|it| Some(it.0) != own) {
                self.state.tasks.commit_life(actor, life);
            }
            with_same_fields
                .extend(lives.into_iter().filter(|it| it.1.has_kept_fields()).map(|it| it.0));
        }
        if self.state.conditions.is_empty() && !self.state.tasks.write_counters().watch_any() {
            return Ok(());
        }
        let mut by_actor = BTreeMap::<_, BTreeSet<_>>::new();
        let is_change = |it: &Written<'_>| {
            it.place != Place::Root || with_same_fields.binary_search(&it.actor).is_err()
        };
        for written in self.state.actors.written().filter(is_change) {
            by_actor.entry(written.actor).or_default().extend(Topic::of_write(&written.place));
        }
        for (actor, topics) in by_actor.iter().filter(|it| !it.1.is_empty()) {
            self.state.tasks.write_counters_mut().count_write(actor);
            for due in self.state.conditions.take_readers(actor, topics) {
                self.fuel += ASK_FUEL;
                // Its timeout may have rung already.
                if let Some(wake) = self.state.alarms.remove(InVat(due, actor.vat())) {
                    self.state.mail.post(wake);
                }
            }
        }
        Ok(())
    }
}

#[cold]
fn blank_task() -> Box<Task> {
    let nobody = Envelope { to: Address { actor_type: "", id: "" }, method: "", argument: &[] };
    let start = Start::new(Caller::Client(""), nobody, Manner::OneWay);
    let source = Source::Request(Attempt { batch: Default::default(), position: 0 });
    let lane = Lane { to: VatId(0), from: Sender::Clock };
    let message = Message::new(lane, &Letter { source, body: Body::Start(start) }, &mut Vec::new());
    Box::new(Task::new(TaskId(0), message, &start, None))
}
