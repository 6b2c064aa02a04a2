//! The asks that register an [undo](crate::tasks::undo).

use crank_abi::{Caller, Envelope, home_id};

use crate::Fault;
use crate::actors::{Place, Written};
use crate::api::rules::{COMPARED_BYTE_FUEL, TASK_CALLS_MAX, UNDO_BYTES_MAX};
use crate::apps::are_equal;
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::{append, encode};
use crate::crank::writer::{Writer, check_envelope};
use crate::guest::Halt;
use crate::messages::message::Waiter;
use crate::parts::ESCROW;
use crate::tasks::task::Purpose;
use crate::tasks::undo::{Status, Undo};

impl Writer<'_, '_> {
    /// Registers the undo of the step under way, if that has changed anything.
    pub(super) fn undo_step(&mut self, undo: Envelope<'_>, has_changed: bool) -> Result<(), Halt> {
        self.check_undo(undo)?;
        if has_changed {
            return self.register_undo(undo, Status::Due);
        }
        self.crank.work.effects.undos.excuse_step();
        Ok(())
    }

    /// Whether the step under way leaves any value other than it found it. To store one in a newer shape is no change.
    pub(super) fn has_step_changed(&self, converted: &mut u64) -> Result<bool, Halt> {
        let (lens, undos) = (self.lens(), &self.crank.work.effects.undos);
        for Written { place, before, after, .. } in undos.step_changes(&lens.state.actors) {
            // An SDK stores the fields only if they differ.
            let (Place::Row(row), Some(before), Some(after)) = (&place, before, after) else {
                return Ok(true);
            };
            let before = lens.show(Some(row.map()), before.read()?, converted)?;
            let after = lens.show(Some(row.map()), after.read()?, converted)?;
            *converted += COMPARED_BYTE_FUEL * after.len() as u64;
            let own = self.program.manifest.actor_type(self.actor.actor_type);
            let map = own.and_then(|it| it.maps.iter().find(|it| it.name == row.map()));
            let schema = map.map_or("", |it| &it.value_schema);
            if !are_equal(schema, [&before, &after], converted) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Precedes the end of a step, which needs no undo if it has only put rows back as they were.
    #[inline]
    pub fn excuse_idle_step(&mut self, converted: &mut u64) -> Result<(), Fault> {
        let (state, undos) = (&*self.crank.state, &self.crank.work.effects.undos);
        if !self.task.undos.is_marked() && undos.is_marked_only_by_rows(&state.actors) {
            match self.has_step_changed(converted) {
                Ok(false) => self.crank.work.effects.undos.forget_step(),
                Ok(true) => {}
                // A row that cannot be converted counts as changed.
                Err(halt) => _ = halt.into_failure()?,
            }
        }
        Ok(())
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
