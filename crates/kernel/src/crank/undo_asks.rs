//! The asks that register an [undo](crate::tasks::undo).

use crank_abi::{Caller, Envelope, home_id};

use crate::Fault;
use crate::actors::{Place, Written};
use crate::api::rules::{COMPARED_BYTE_FUEL, TASK_CALLS_MAX, UNDO_BYTES_MAX};
use crate::apps::Difference;
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::{append, encode};
use crate::crank::writer::{Writer, check_envelope};
use crate::escrow::Change;
use crate::guest::Halt;
use crate::messages::message::Waiter;
use crate::parts::ESCROW;
use crate::tasks::mark::Kind;
use crate::tasks::task::Purpose;
use crate::tasks::undo::{Status, Undo};

impl Writer<'_, '_> {
    pub(super) fn undo_step(
        &mut self,
        envelope: Envelope<'_>,
        difference: Difference,
    ) -> Result<(), Halt> {
        self.check_undo(envelope)?;
        match difference {
            Difference::Certain => return self.register_undo(envelope, Status::Due),
            Difference::Doubtful => {
                self.register_undo(envelope, Status::InDoubt { is_received: false })?
            }
            Difference::None => {}
        }
        self.crank.work.effects.undos.excuse_step();
        Ok(())
    }

    /// Whether the step under way leaves any value other than it found it. To store one in a newer shape is no change.
    pub(super) fn judge_step(&self, converted: &mut u64) -> Result<Difference, Halt> {
        let (lens, undos) = (self.lens(), &self.crank.work.effects.undos);
        let mut stretches = undos.step_changes(&lens.state.actors).peekable();
        let (mut most, mut changes) = (Difference::None, Vec::new());
        while most < Difference::Certain
            && let Some(Written { place, before, after, .. }) = stretches.next()
        {
            let Place::Row(row) = &place else { return Ok(Difference::Certain) };
            let is_last = stretches.peek().is_none_or(|next| next.place != place);
            if is_last && changes.is_empty() && (before.is_none() || after.is_none()) {
                return Ok(Difference::Certain);
            }
            let [before, after] = [before, after].map(|value| {
                value.map(|it| lens.show(Some(row.map()), it.read()?, converted)).transpose()
            });
            let (before, after) = (before?, after?);
            *converted += COMPARED_BYTE_FUEL * after.as_ref().map_or(0, |it| it.len() as u64);
            changes.push([before, after]);
            if is_last {
                let own = self.program.manifest.actor_type(self.actor.actor_type);
                let map = own.and_then(|it| it.maps.iter().find(|it| it.name == row.map()));
                let schema = map.map_or("", |it| &it.value_schema);
                let shown = changes.iter().map(|it| it.each_ref().map(Option::as_deref)).collect();
                most = most.max(Difference::of(schema, shown, converted));
                changes.clear();
            }
        }
        Ok(most)
    }

    /// Precedes the end of a step, which needs no undo if it has only put rows back as they were.
    #[inline]
    pub fn excuse_idle_step(&mut self, converted: &mut u64) -> Result<(), Fault> {
        let (state, undos) = (&*self.crank.state, &self.crank.work.effects.undos);
        if !self.task.undos.is_marked() && undos.is_marked_only_by_rows(&state.actors) {
            match self.judge_step(converted) {
                Ok(Difference::None) => self.crank.work.effects.undos.forget_step(),
                Ok(_) => {}
                // A row that cannot be converted counts as changed.
                Err(halt) => _ = halt.into_failure()?,
            }
        }
        Ok(())
    }

    /// Notes changes to the escrow that have no undo.
    #[inline]
    pub fn note_amounts(&mut self, changes: &[Change<'_>]) {
        if self.crank.withholds_undos() {
            let actor = self.minds_calls().then_some(self.actor);
            self.crank.work.effects.undos.note_amounts(changes, actor);
        }
    }

    /// Whether a message that is sent now could do the work of one of the request's undos.
    #[inline]
    pub(super) fn minds_calls(&self) -> bool {
        let effects = &self.crank.work.effects;
        let mut calls = self.task.calls.iter().chain(&effects.calls);
        (self.task.undos.minds_calls()
            || !effects.undos.list().is_empty()
            || calls.any(|it| it.wait.is_for_call()))
            && self.crank.withholds_undos()
    }

    /// Notes a one-way message or a timer. It has no undo, and no reply will tell of it.
    #[inline]
    pub(super) fn note_message(&mut self, message: Envelope<'_>, kind: Kind) {
        self.crank.work.effects.undos.note_effect();
        // A step may register its undo only as it ends.
        if self.minds_calls() || message.to == self.actor && self.crank.withholds_undos() {
            self.crank.work.effects.undos.note_message(message, kind);
        }
    }

    pub(super) fn attach_undo(&mut self, envelope: Envelope<'_>) -> Result<(), Halt> {
        let effects = &mut self.crank.work.effects;
        let fetch = effects.fetches.last().map(|(_, waiter)| *waiter);
        let Some(call) = effects.calls.last_mut().filter(|call| {
            call.purpose == Purpose::Plain && fetch == Some(Waiter::Task(self.task.id, call.name()))
        }) else {
            let message = "an undo was attached, but to no request to the outside that lacks one";
            return Err(Halt::violation(message));
        };
        call.purpose = Purpose::UndoableFetch;
        let status = Status::AwaitsFetch(call.id);
        self.check_undo(envelope)?;
        self.register_undo(envelope, status)
    }

    pub fn register_undo(&mut self, envelope: Envelope<'_>, status: Status) -> Result<(), Halt> {
        let written_for = self.crank.state.apps.written_for(self.program, envelope.to);
        let now = &mut self.crank.work.effects.offspring;
        let lineage = self.task.lineage.next_undo(envelope.method, self.task.offspring, now);
        let premise =
            if envelope.method == ESCROW { None } else { self.premise_of_undo(lineage, status)? };
        let bytes = &mut self.crank.work.scratch;
        encode(bytes, &envelope);
        premise.inspect(|premise| append(bytes, &(premise, self.crank.id)));
        let message = Stored::new(&bytes[..]);
        let undos = &mut self.crank.work.effects.undos;
        undos.register(Undo { message, written_for, lineage, status });
        if !self.task.undos.has_room_for(undos.list()) {
            return Err(Halt::violation(format!(
                "a task may have at most {TASK_CALLS_MAX} undo calls, and at most \
                 {UNDO_BYTES_MAX} bytes of undo calls"
            )));
        }
        Ok(())
    }

    /// Refuses an undo that could never be delivered, so that its author learns of that before any request fails.
    fn check_undo(&self, undo @ Envelope { to, method, .. }: Envelope<'_>) -> Result<(), Halt> {
        check_envelope(undo)?;
        if (to.actor_type, home_id(to.id)) != (self.actor.actor_type, home_id(self.actor.id)) {
            return Err(Halt::violation(format!(
                "an undo must go to the actor that registers it: have {}/{} register its own",
                to.actor_type, to.id
            )));
        }
        let manifest = &self.program.manifest;
        let Some(method) = manifest.actor_type(to.actor_type).and_then(|it| it.method(method))
        else {
            return Err(Halt::violation(format!("an undo names no method: `{method}`")));
        };
        let apps = &self.crank.state.apps;
        apps.check_access(Caller::Actor(to), &manifest.name, to, method).map_err(|refusal| {
            Halt::violation(format!("an undo is a call from an actor to itself, but {refusal}"))
        })
    }
}
