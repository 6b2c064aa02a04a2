//! Failures that an operator must be able to find: dead letters and stalled tasks.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use crank_abi::{Failure, VatId};
use crank_json::{Argument, write_lossy_json};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::admin::dead_letters::DeadLetters;
use crate::admission::keys::Owner;
use crate::admission::limits::Culprits;
use crate::admission::usage::Usage;
use crate::api::id::ModuleTag;
use crate::api::origin::Origin;
use crate::api::rules::INCIDENT_ENTRY_BYTES;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::encoding::encode;
use crate::messages::lineage::Lineage;
use crate::messages::message::Stamp;
use crate::{
    ActorId, Attempt, DeliveryId, Fault, Hash, Invocation, Outcome, RequestId, Source, Time,
};

/// How many incidents one answer lists. It takes no further one once it has so many bytes.
const LISTED_MAX: usize = 100;
const LISTED_BYTES_MAX: u64 = 2 << 20;

/// A failure that nobody was there to hear of, or one that could not be undone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    /// Later incidents have higher numbers.
    pub number: u64,
    /// The crank that gave up, where a trace can start.
    pub delivery: DeliveryId,
    /// When.
    pub time: Time,
    /// What failed. Nothing if it was a call whose caller had ended without waiting for it, or if it went with lost batches.
    /// A dead letter's argument is left empty if a retry would not be safe.
    pub invocation: Option<Invocation>,
    /// How.
    pub failure: Failure,
    /// The undo calls of a stalled task, with those that its callees handed to it.
    pub undos: Vec<Invocation>,
    /// Those of them that failed and left no effect each time that they were made.
    pub failed_undos: Vec<Invocation>,
    /// Whether none of `undos` was sent, since the task's module is from before `crank upgrade`.
    pub has_unsent_undos: bool,
    /// The actor that sent what failed, unless a client did.
    pub sender: Option<ActorId>,
    /// The request that was told of it, if that is one of this kernel's.
    pub request: Option<RequestId>,
    /// What operators have tried, oldest first. A long list drops those that failed.
    pub repairs: Vec<Repair>,
    /// The holds that a stalled task has left open. To close the incident ends them.
    pub holds: Vec<OpenHold>,
    /// If this entry stands for many failed calls whose callers had ended, how many. None of those has a message to retry.
    pub dropped: u64,
    pub(crate) origin: Origin,
    /// Whether `delivery` is a crank that ran. A forced recovery opens incidents without one.
    pub(crate) has_delivery: bool,
    pub(crate) has_changed_escrow: bool,
    /// Whether what failed was a timer.
    pub(crate) is_timer: bool,
    /// Of what failed. It gives those of its repairs.
    pub(crate) lineage: Lineage,
    /// How often each call has been made as a repair, by its [name](Self::name_of). One that failed at once does not count.
    pub(crate) attempts: BTreeMap<u64, u64>,
    pub(crate) owner: Owner,
    /// From where repairs are sent.
    pub(crate) vat: VatId,
    /// The module that `invocation` was written for, and that of each of `undos`.
    pub(crate) written_for: ModuleTag,
    pub(crate) undos_written_for: Vec<ModuleTag>,
    /// The places in `undos` of those that a module of format 5 has registered. They are calls from the task's actor.
    pub(crate) old_undos: Vec<usize>,
}

impl Incident {
    /// About how much memory it takes.
    pub(crate) fn weight(&self) -> u64 {
        let repairs = self.repairs.iter().map(|repair| &repair.invocation);
        let calls = self.invocation.iter().chain(&self.undos).chain(&self.failed_undos);
        let calls = calls.chain(repairs).map(|call| call.actor.id.len() + call.argument.len());
        let outcomes = self.repairs.iter().filter_map(|repair| match repair.outcome.as_ref()? {
            Outcome::Returned(result) => Some(result.len()),
            Outcome::Failed(why) | Outcome::Compensated(why) | Outcome::Stalled(why) => {
                Some(why.message.len())
            }
        });
        let holds = self.holds.iter().map(|hold| hold.row.len());
        let parts = calls.chain(outcomes).chain(holds).chain([self.failure.message.len()]);
        parts.map(|bytes| INCIDENT_ENTRY_BYTES + bytes as u64).sum()
    }

    /// What a message is put down to that a remedy sends, so that a request's trace has its repairs.
    pub(crate) fn source(&self, remedy: Attempt) -> Source {
        if self.has_delivery { Source::Delivery(self.delivery) } else { Source::Request(remedy) }
    }

    /// A number for a call that is made as a repair, which is 0 for what has failed.
    pub(crate) fn name_of(&self, kind: Kind, call: &Invocation) -> u64 {
        let is_again = kind == Kind::DeadLetter || self.invocation.as_ref() == Some(call);
        if is_again { 0 } else { xxh3_64(encode(&mut Vec::new(), call)) }
    }

    /// The lineage of an attempt at that call, counted from 1.
    pub(crate) fn lineage_of(&self, name: u64, nth: u64) -> Lineage {
        self.lineage.repair(name).repair(nth)
    }

    /// The call of its own that an operator has copied from the list, or else the given one. JSON does not keep a call's bytes.
    pub(crate) fn listed<'a>(&'a self, call: &'a Invocation) -> &'a Invocation {
        let as_copied = |it: &Invocation| {
            let mut text = Vec::new();
            write_lossy_json(&mut text, &it.argument).ok()?;
            Some(Argument::parse_lossy(&text).ok()?.0)
        };
        let mut own = self.failed_undos.iter().chain(&self.invocation).chain(&self.undos);
        let is_it = |it: &&Invocation| {
            (&it.actor, &it.method) == (&call.actor, &call.method)
                && as_copied(it).is_some_and(|argument| argument == call.argument)
        };
        own.find(is_it).unwrap_or(call)
    }

    /// Whether a call is one of its undos that an actor has written to itself.
    pub(crate) fn is_receivers_undo(&self, call: &Invocation) -> bool {
        self.undos
            .iter()
            .enumerate()
            .any(|(place, undo)| undo == call && !self.old_undos.contains(&place))
    }

    /// The module that a repair's call was written for. One that an operator has written is for the active one.
    pub(crate) fn module_for(&self, kind: Kind, call: &Invocation) -> ModuleTag {
        if kind == Kind::DeadLetter || self.invocation.as_ref() == Some(call) {
            return self.written_for;
        }
        let mut undos = self.undos.iter().zip(&self.undos_written_for);
        undos.find(|(undo, _)| *undo == call).map(|(_, tag)| *tag).unwrap_or_default()
    }
}

/// One call that an operator had made, to mend an incident.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repair {
    /// Who.
    pub principal: String,
    /// The call.
    pub invocation: Invocation,
    /// How it ended, once it has. A result of over 16 KiB is left empty.
    pub outcome: Option<Outcome>,
    pub(crate) stamp: Stamp,
    /// Of the key and the remedy that made it, which the logbook forgets in time.
    pub(crate) command: Hash,
}

/// An operator's retry of a stalled task's undos, which [take turns](crate::tasks::unwinding).
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Retry {
    /// Stands for the losses that were known when it began.
    pub losses: u32,
}

/// Which kind of incident one is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    DeadLetter,
    Stalled,
}

pub(crate) struct Incidents {
    dead_letters: DeadLetters,
    /// Each marks books that do not balance, so only an operator removes one.
    stalled: Table<u64, Arc<Incident>>,
    /// By incident, while they are under way.
    retries: Table<u64, Retry>,
    /// Of the stalled tasks.
    usage: Usage,
}

impl Incidents {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let stalled = Table::<u64, Arc<Incident>>::restore(Section::Stalled, saved)?;
        let mut usage = Usage::new();
        stalled.range(..).for_each(|(_, task)| usage.add(task.origin, task.weight()));
        let retries = Table::restore(Section::Retries, saved)?;
        Ok(Self { dead_letters: DeadLetters::restore(saved)?, stalled, retries, usage })
    }

    pub fn usage(&self) -> &Usage {
        &self.usage
    }

    pub fn add_dead_letter(&mut self, mut incident: Incident) {
        (incident.undos, incident.undos_written_for) = Default::default();
        self.dead_letters.add(incident);
    }

    pub fn culprits(&self) -> [Culprits; 2] {
        self.dead_letters.culprits()
    }

    pub fn add_stalled(&mut self, incident: Incident) {
        self.set(Kind::Stalled, incident.number, Some(incident));
    }

    pub fn find(&self, number: u64) -> Option<(Kind, Incident)> {
        let found = |kind, incident: &Arc<Incident>| (kind, Incident::clone(incident));
        let dead = self.dead_letters.get(&number).map(|letter| found(Kind::DeadLetter, letter));
        dead.or_else(|| self.stalled.get(&number).map(|task| found(Kind::Stalled, task)))
    }

    pub fn dead_letter(&self, number: u64) -> Option<&Incident> {
        self.dead_letters.get(&number).map(|letter| &**letter)
    }

    pub fn take_retry(&mut self, number: u64) -> Option<Retry> {
        self.retries.remove(&number)
    }

    pub fn put_retry(&mut self, number: u64, retry: Retry) {
        self.retries.insert(number, retry);
    }

    /// Replaces an incident or, with nothing, closes it.
    pub fn set(&mut self, kind: Kind, number: u64, incident: Option<Incident>) {
        if kind == Kind::DeadLetter {
            return self.dead_letters.set(number, incident);
        }
        incident.iter().for_each(|new| self.usage.add(new.origin, new.weight()));
        if let Some(old) = self.stalled.set(&number, incident.map(Arc::new)) {
            self.usage.remove(old.origin, old.weight());
        }
    }

    pub fn dead_letters(&self, after: u64) -> Vec<Incident> {
        page(self.dead_letters.range(after.saturating_add(1)..).map(|(_, letter)| &**letter))
    }

    pub fn all_dead_letters(&self) -> impl Iterator<Item = &Incident> {
        self.dead_letters.range(..).map(|(_, letter)| &**letter)
    }

    pub fn all_stalled(&self) -> impl Iterator<Item = &Incident> {
        self.stalled.range(..).map(|(_, incident)| &**incident)
    }

    pub fn stalled_count(&self) -> u64 {
        self.stalled.len() as u64
    }

    pub fn stalled(&self, after: u64) -> Vec<Incident> {
        page(self.stalled.range(after.saturating_add(1)..).map(|(_, task)| &**task))
    }
}

fn page<'a>(incidents: impl Iterator<Item = &'a Incident>) -> Vec<Incident> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for incident in incidents.take(LISTED_MAX) {
        if bytes >= LISTED_BYTES_MAX {
            break;
        }
        bytes += incident.weight();
        page.push(Incident::clone(incident));
    }
    page
}

impl Part for Incidents {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.dead_letters.checkpoint(delta);
        self.stalled.checkpoint(delta);
        self.retries.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { dead_letters, stalled, retries, usage } = self;
        listing.unsaved("Incidents::usage", || usage.describe());
        dead_letters.list(listing);
        stalled.list(listing);
        retries.list(listing);
    }
}

/// A hold whose task is gone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenHold {
    /// The key of its row.
    pub name: String,
    /// That row, as CBOR. Its member `changes` says what a commit would do.
    pub row: Bytes,
}
