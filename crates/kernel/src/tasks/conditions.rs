//! The handlers that wait until a condition on their actor holds, and what each condition has read.
//!
//! Such a wait is a sleep until its timeout, whose alarm rings early if a crank writes what the condition read. The handler
//! then looks again. It looks and begins to wait in one crank, so no write can come in between.
//!
//! An alarm rings once. So however many writes there are before a handler has its turn, it looks only once.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::actors::{ActorName, Place};
use crate::api::id::{Due, InVat, TaskId};
use crate::api::rules::CONDITION_ROWS_MAX;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::parts::rows::is_escrows;
use crate::{Fault, Time};

/// A hash of something of an actor's that can be read. A collision only has a handler look once more.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Topic(u64);

/// What a condition has read. It always has the fields.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ReadSet(SmallVec<[Topic; 2]>);

/// By its alarm, each wait that has not ended.
pub(crate) struct Conditions {
    table: Table<InVat<Due>, Condition>,
    /// Derived.
    by_actor: BTreeMap<ActorName, Waits>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Condition {
    actor: ActorName,
    task: TaskId,
    /// Nothing once a write has rung its alarm.
    reads: Option<ReadSet>,
}

/// Invariant: `count` is never zero.
#[derive(Debug, Default)]
struct Waits {
    count: usize,
    readers: BTreeSet<(Topic, TaskId, Due)>,
}

/// The conditions of the crank under way.
#[derive(Default)]
pub(crate) struct CrankConditions {
    /// Those of the condition that the handler is looking at.
    pub reads: Option<ReadSet>,
    /// The waits that it has begun, each with the number of writes that the crank had made by then.
    pub waits: Vec<(Due, ReadSet, usize)>,
}

impl Topic {
    pub const FIELDS: Self = Self(0);
    pub const ALL_ROWS: Self = Self(1);

    /// Those that a write to this place concerns.
    pub fn of_write(place: &Place) -> SmallVec<[Self; 3]> {
        match place {
            Place::Root => smallvec![Self::FIELDS],
            Place::Row(row) if !is_escrows(row.map()) => {
                let (map, key) = row.map_and_key();
                smallvec![Self::ALL_ROWS, Self::of_map(map), Self::of_row(map, key)]
            }
            Place::Row(_) | Place::Timer(_) => SmallVec::new(),
        }
    }

    pub fn of_map(map: &[u8]) -> Self {
        Self(xxh3_64(map))
    }

    pub fn of_row(map: &[u8], key: &[u8]) -> Self {
        Self(xxh3_64_with_seed(key, xxh3_64(map)))
    }
}

impl Default for ReadSet {
    fn default() -> Self {
        Self(smallvec![Topic::FIELDS])
    }
}

impl ReadSet {
    pub fn add(&mut self, topic: Topic) {
        if self.0.contains(&topic) || self.0.contains(&Topic::ALL_ROWS) {
            return;
        }
        self.0.push(topic);
        if self.0.len() > 1 + CONDITION_ROWS_MAX {
            self.0 = smallvec![Topic::FIELDS, Topic::ALL_ROWS];
        }
    }
}

impl Conditions {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let table = Table::<InVat<Due>, Condition>::restore(Section::Conditions, saved)?;
        let mut by_actor = BTreeMap::new();
        table.range(..).for_each(|(alarm, condition)| condition.enter(alarm.0, &mut by_actor));
        Ok(Self { table, by_actor })
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.by_actor.is_empty()
    }

    pub fn count_at(&self, actor: &ActorName) -> usize {
        self.by_actor.get(actor).map_or(0, |waits| waits.count)
    }

    pub fn add(&mut self, (actor, task): (&ActorName, TaskId), due: Due, reads: ReadSet) {
        self.insert(due, Condition { actor: actor.clone(), task, reads: Some(reads) });
    }

    /// Ends the wait that has this alarm, if one has.
    pub fn end(&mut self, alarm: InVat<Due>) {
        self.remove(alarm);
    }

    /// The alarms that writes to these topics ring, the oldest task's first. None is given twice.
    pub fn take_readers(&mut self, actor: &ActorName, written: &BTreeSet<Topic>) -> Vec<Due> {
        let Some(Waits { readers, .. }) = self.by_actor.get(actor) else { return Vec::new() };
        let of_topic = |&topic: &Topic| {
            let from = readers.range((topic, TaskId(0), (Time(0), 0))..);
            from.take_while(move |it| it.0 == topic).map(|&(_, task, due)| (task, due))
        };
        let found = BTreeSet::from_iter(written.iter().flat_map(of_topic));
        for &(_, due) in &found {
            let condition = self.remove(InVat(due, actor.vat())).expect("a reader is in the table");
            self.insert(due, Condition { reads: None, ..condition });
        }
        found.into_iter().map(|(_, due)| due).collect()
    }

    fn insert(&mut self, due: Due, condition: Condition) {
        condition.enter(due, &mut self.by_actor);
        self.table.insert(InVat(due, condition.actor.vat()), condition);
    }

    fn remove(&mut self, alarm: InVat<Due>) -> Option<Condition> {
        let condition = self.table.remove(&alarm)?;
        let waits = self.by_actor.get_mut(&condition.actor).expect("every wait is counted");
        condition.readers(alarm.0).for_each(|reader| _ = waits.readers.remove(&reader));
        waits.count -= 1;
        if waits.count == 0 {
            self.by_actor.remove(&condition.actor);
        }
        Some(condition)
    }
}

impl Condition {
    fn readers(&self, due: Due) -> impl Iterator<Item = (Topic, TaskId, Due)> {
        self.reads.iter().flat_map(|reads| &reads.0).map(move |&topic| (topic, self.task, due))
    }

    fn enter(&self, due: Due, by_actor: &mut BTreeMap<ActorName, Waits>) {
        let waits = by_actor.entry(self.actor.clone()).or_default();
        waits.count += 1;
        waits.readers.extend(self.readers(due));
    }
}

impl Part for Conditions {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.table.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { table, by_actor } = self;
        table.list(listing);
        listing.unsaved("Conditions::by_actor", || by_actor);
    }
}
