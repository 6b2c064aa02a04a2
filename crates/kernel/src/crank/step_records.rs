//! Makes a step's [record](StepRecord), and holds its undo to that.
//!
//! The record follows the undo's premise. In the call that makes the undo, it follows an empty handover.

use std::borrow::Cow;

use crank_abi::{Ask, EscrowAsk, Failure, FailureKind};

use crate::Fault;
use crate::actors::{Place, Written};
use crate::collections::encoding::{append, decode};
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::tasks::mark::Mark;
use crate::tasks::step_record::StepRecord;
use crate::tasks::task::{Phase, open_start};

/// No step has a record that comes after so many undos of its crank, or has changed more values or more bytes.
const STEPS_MAX: usize = 16;
const VALUES_MAX: usize = 16;
const COMPARED_BYTES_MAX: usize = 64 << 10;
const RECORD_BYTES_MAX: usize = 1024;
/// For each byte that is taken apart.
const PARTED_BYTE_FUEL: u64 = 16;

impl Writer<'_, '_> {
    /// Prepares the record for the undo that is registered next. `fields` are those that the guest gives, if it does.
    #[inline(never)]
    pub(super) fn record_step(&mut self, fields: [&[u8]; 2], fuel: &mut u64) -> Result<(), Halt> {
        let (state, undos) = (&*self.crank.state, &self.crank.work.effects.undos);
        if !state.head.rules()?.undoes_exactly || undos.list().len() >= STEPS_MAX {
            return Ok(());
        }
        let mut writes = Vec::from_iter(undos.step_changes(&state.actors).take(VALUES_MAX + 1));
        if writes.len() > VALUES_MAX || writes.windows(2).any(|it| it[0].place == it[1].place) {
            return Ok(());
        }
        let [found, left] = fields.map(|it| (!it.is_empty()).then_some(Cow::from(it)));
        let root = writes.extract_if(.., |it| it.place == Place::Root).next();
        let stored = self.shown_now(&Place::Root, fuel)?;
        let root = match (found, left, root) {
            (Some(found), Some(left), _) => [Some(found), Some(left)],
            (Some(found), None, Some(_)) => [Some(found), stored],
            (.., Some(write)) => [self.shown_before(&write, fuel)?, stored],
            (.., None) => [stored.clone(), stored],
        };
        let mut changes = vec![(Place::Root, root)];
        for write in writes.iter().filter(|it| matches!(it.place, Place::Row(_))) {
            let after =
                self.shown_as(&write.place, write.after.map(|it| it.read()).transpose()?, fuel)?;
            changes.push((write.place.clone(), [self.shown_before(write, fuel)?, after]));
        }
        let mut bytes = Vec::new();
        record_of(changes, fuel).inspect(|record| append(&mut bytes, record));
        if bytes.len() <= RECORD_BYTES_MAX {
            self.crank.work.effects.undos.step_record = bytes;
        }
        Ok(())
    }

    /// Notes what an undo looks at.
    #[cold]
    pub(super) fn note_undos_read(&mut self, ask: &Ask<'_>) -> Result<(), Fault> {
        let is_elsewhere = match *ask {
            Ask::Get { map, key } if !self.crank.work.effects.undos.has_looked_elsewhere => {
                let is_it = |it: &Place| matches!(it, Place::Row(row) if row.map_and_key() == (map.as_bytes(), key));
                self.record_to_undo()?.is_none_or(|record| !record.places().any(is_it))
            }
            Ask::Log { .. } | Ask::Escrow(EscrowAsk::Standing) => false,
            _ => true,
        };
        self.crank.work.effects.undos.has_looked_elsewhere |= is_elsewhere;
        Ok(())
    }

    /// Follows the run of an undo that has ended. Gives the failure with which its request stalls, if it has forgotten a change.
    #[cold]
    pub(super) fn judge_undo(&self, fuel: &mut u64) -> Result<Option<Failure>, Halt> {
        let effects = &self.crank.work.effects;
        let is_alone = matches!(self.task.phase, Phase::New)
            && !(effects.undos.has_looked_elsewhere || effects.is_undone)
            && effects.messages.len() + effects.alarms.len() + effects.fetches.len() == 0
            && effects.forwarded_to.is_none();
        let Some(record) = self.record_to_undo()?.filter(|_| is_alone) else { return Ok(None) };
        let writes = Vec::from_iter(self.crank.state.actors.written());
        if writes.iter().any(|write| !record.places().any(|it| *it == write.place)) {
            return Ok(None);
        }
        let mut changes = Vec::new();
        for place in record.places() {
            let left = self.shown_now(place, fuel)?;
            let found = match writes.iter().find(|it| it.place == *place) {
                Some(first) => self.shown_before(first, fuel)?,
                None => left.clone(),
            };
            changes.push((place.clone(), [left, found]));
        }
        let (undone, undo) = (record_of(changes, fuel), open_start(&self.task.start)?.envelope);
        Ok(undone.and_then(|it| record.forgotten(&it)).map(|name| {
            let words = format!(
                "`{}` of {}/{} has run, but has left its step's change to `{name}`",
                undo.method, undo.to.actor_type, undo.to.id
            );
            Failure::new(FailureKind::Stalled, words)
        }))
    }

    fn record_to_undo(&self) -> Result<Option<StepRecord>, Fault> {
        Ok(open_start(&self.task.start)?
            .handover
            .undos
            .strip_prefix(Mark::NOTHING)
            .and_then(decode))
    }

    fn shown_now(&self, place: &Place, fuel: &mut u64) -> Result<Shown<'_>, Halt> {
        let actors = &self.crank.state.actors;
        let stored = match place {
            Place::Row(row) => actors.row(self.name, row.map(), row.map_and_key().1)?,
            _ => actors.root(self.name)?,
        };
        self.shown_as(place, stored, fuel)
    }

    fn shown_before<'v>(&self, write: &Written<'v>, fuel: &mut u64) -> Result<Shown<'v>, Halt> {
        self.shown_as(&write.place, write.before.map(|it| it.read()).transpose()?, fuel)
    }

    fn shown_as<'v>(
        &self,
        place: &Place,
        stored: Option<&'v [u8]>,
        fuel: &mut u64,
    ) -> Result<Shown<'v>, Halt> {
        let map = if let Place::Row(row) = place { Some(row.map()) } else { None };
        stored.map(|it| self.lens().show(map, it, fuel)).transpose()
    }
}

/// A value as the running code sees it, if there is one.
type Shown<'v> = Option<Cow<'v, [u8]>>;

fn record_of(changes: Vec<(Place, [Shown<'_>; 2])>, fuel: &mut u64) -> Option<StepRecord> {
    let bytes: usize = changes.iter().flat_map(|it| &it.1).flatten().map(|it| it.len()).sum();
    (bytes <= COMPARED_BYTES_MAX).then_some(())?;
    *fuel += PARTED_BYTE_FUEL * bytes as u64;
    let mut record = StepRecord::default();
    for (place, change) in changes {
        record.add(place, change.each_ref().map(Option::as_deref));
    }
    Some(record)
}
