//! Where a handler's [conditions](crate::tasks::conditions) begin, and where writes wake their handlers.

use std::collections::BTreeSet;

use crank_abi::{Ask, CallId, EscrowAsk, parse_branch_id};

use crate::actors::ActorName;
use crate::api::id::{InVat, TaskId};
use crate::api::rules::{ACTOR_CONDITIONS_MAX, ASK_FUEL};
use crate::crank::Crank;
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::messages::message::Stamp;
use crate::tasks::conditions::{ReadSet, Topic};
use crate::tasks::task::{Purpose, Wait};

/// Notes what an ask reads, if it is part of a condition.
#[inline]
pub(crate) fn check(writer: &mut Writer<'_, '_>, ask: &Ask<'_>) -> Result<(), Halt> {
    let conditions = writer.crank.work.effects.conditions.as_mut();
    let Some(reads) = conditions.and_then(|it| it.reads.as_mut()) else { return Ok(()) };
    match ask {
        Ask::Get { map, key } => reads.add(Topic::of_row(map.as_bytes(), key)),
        Ask::Range { map, .. } => reads.add(Topic::of_map(map.as_bytes())),
        Ask::EndCondition { .. }
        | Ask::Log { .. }
        | Ask::ReadTime
        | Ask::Fail(_)
        | Ask::Escrow(EscrowAsk::Standing) => {}
        _ => return Err(Halt::violation("a condition may only read its actor's fields and rows")),
    }
    Ok(())
}

impl Writer<'_, '_> {
    #[cold]
    pub fn begin_condition(&mut self) -> Result<(), Halt> {
        if parse_branch_id(self.actor.id).is_some() {
            let advice = "a branch has no fields or rows to wait for: call the actor itself";
            return Err(Halt::violation(advice));
        }
        self.crank.work.effects.conditions.get_or_insert_default().reads = Some(ReadSet::default());
        Ok(())
    }

    /// Begins a wait for a change to what the condition has read, unless that time has come.
    #[cold]
    pub fn end_condition(&mut self, until_ms: u64) -> Result<Option<CallId>, Halt> {
        let left_ms = until_ms.saturating_sub(self.time_for_waits().0);
        let conditions = self.crank.work.effects.conditions.get_or_insert_default();
        let reads = conditions.reads.take().ok_or_else(|| Halt::violation("no condition began"))?;
        if left_ms == 0 {
            return Ok(None);
        }
        let count = self.crank.state.conditions.count_at(self.name) + conditions.waits.len();
        if count >= ACTOR_CONDITIONS_MAX {
            return Err(Halt::violation(format!(
                "at most {ACTOR_CONDITIONS_MAX} conditions may be awaited on one actor"
            )));
        }
        let call =
            self.open_call((Wait::Sleep, Purpose::Condition), Stamp::default(), Some(left_ms))?;
        let (effects, writes) = (&mut self.crank.work.effects, self.crank.state.actors.writes());
        let due = effects.calls.last().and_then(|it| it.alarm).expect("it has a timeout");
        effects.conditions.get_or_insert_default().waits.push((due, reads, writes));
        Ok(Some(call))
    }
}

/// What a crank has written, and in how many writes.
pub(crate) struct WrittenTopics(BTreeSet<Topic>, usize);

impl Crank<'_> {
    /// What a crank that is about to be committed has written, unless no condition is awaited anywhere.
    #[inline(always)]
    pub fn written_topics(&self, actor: &ActorName) -> Option<WrittenTopics> {
        let matters = !self.state.conditions.is_empty() || self.work.effects.conditions.is_some();
        matters.then(|| WrittenTopics(self.list_written_topics(actor), self.state.actors.writes()))
    }

    #[cold]
    fn list_written_topics(&self, actor: &ActorName) -> BTreeSet<Topic> {
        let (effects, mut topics) = (&self.work.effects, BTreeSet::new());
        let is_awaited = effects.conditions.is_some() || self.state.conditions.count_at(actor) > 0;
        // Two versions that each store unchanged fields in their own encoding would wake each other for ever.
        if !is_awaited || !effects.undos.has_effects() {
            return topics;
        }
        topics.extend(self.state.actors.written().flat_map(|it| Topic::of_write(&it.place)));
        topics
    }

    /// Whether a crank's writes may end some task's wait for a condition. What that has read is unknown once it has been woken.
    pub fn may_wake(&self, actor: &ActorName, WrittenTopics(written, _): &WrittenTopics) -> bool {
        !written.is_empty() && self.state.conditions.count_at(actor) > 0
    }

    /// Takes over the waits that a committed crank has begun, and rings the alarms of those that have read what it wrote.
    #[cold]
    pub fn wake_readers(
        &mut self,
        waiter @ (actor, _): (&ActorName, TaskId),
        WrittenTopics(written, writes): WrittenTopics,
    ) {
        let waits = self.work.effects.conditions.take().unwrap_or_default().waits;
        if let Some(trace) = &mut self.trace {
            for alarm in &mut trace.alarms {
                alarm.may_ring_early =
                    waits.binary_search_by_key(&alarm.number, |it| it.0.1).is_ok();
            }
        }
        // Another part of the same handler may have written after a condition was looked at.
        let (stale, fresh): (Vec<_>, Vec<_>) = waits.into_iter().partition(|it| it.2 < writes);
        let conditions = &mut self.state.conditions;
        stale.into_iter().for_each(|(due, reads, _)| conditions.add(waiter, due, reads));
        for due in conditions.take_readers(actor, &written) {
            self.fuel += ASK_FUEL;
            // Its timeout may have rung already.
            if let Some(wake) = self.state.alarms.remove(InVat(due, self.vat)) {
                self.state.mail.post(wake);
            }
        }
        fresh.into_iter().for_each(|(due, reads, _)| conditions.add(waiter, due, reads));
    }
}
