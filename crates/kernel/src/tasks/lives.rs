//! The rule for `destroy`: an actor that is made anew under the same name is another actor.
//!
//! Work that began with one actor may [outlive](crate::tasks::isolation::Isolation::Outlived) it. It then finds no state, and
//! fails if it goes to change any. There are two kinds of such work:
//!
//! - A task that waits is marked as its actor is destroyed.
//! - An undo may be on any kernel by then. So it names the *life* of its actor, which is compared when it is delivered.
//!
//! An actor gets a life when it first gives an undo, and loses it when it is destroyed, so nothing stays behind. The undo of a
//! `destroy` gives it back, and takes the marks off its tasks. The escrow's own undos go by [the numbers of its splits](crate::escrow), which branches know too.

use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::actors::ActorName;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::format_7;
use crate::messages::lineage::Lineage;
use crate::messages::message::{Life, Premise};
use crate::tasks::turnover::Turnover;

pub(crate) struct Lives {
    of_actors: Table<ActorName, Life>,
    /// By incident, the premise of each undo that has failed, under that call's [name](crate::Incident::name_of).
    of_failed_undos: Table<u64, Vec<(u64, Premise)>>,
    turnover: Turnover,
}

/// What the crank under way has done to its actor's life.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CrankLife {
    has_destroyed: bool,
    ended: Option<Life>,
    begun: Option<Life>,
    /// These two are noted only for the sake of the [`Turnover`].
    making: Option<Making>,
    is_old_undo: bool,
    /// It is noted only while a task [watches](crate::tasks::isolation) the actor.
    #[serde(deserialize_with = "format_7::added")]
    fields: Option<FieldsWrite>,
}

/// Why an actor's fields were stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum FieldsWrite {
    /// They are a new actor's, or were in an older encoding.
    Bookkeeping,
    Change,
}

/// How another's message has made an actor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Making {
    /// Its type has no actor otherwise, so a handler that waits here already is taken for a predecessor's.
    ByConstructor,
    Somehow,
}

impl CrankLife {
    pub fn making(&self) -> Option<Making> {
        self.making
    }

    pub fn make(&mut self, making: Making) {
        self.making = Some(making);
    }

    pub fn note_fields(&mut self, write: FieldsWrite) {
        self.fields = self.fields.max(Some(write));
    }

    /// Whether the fields were stored, but have not changed.
    pub fn has_kept_fields(&self) -> bool {
        self.fields == Some(FieldsWrite::Bookkeeping) && !self.has_destroyed
    }

    pub fn has_destroyed(&self) -> bool {
        self.has_destroyed
    }

    /// Ends the life of an actor that had this one before the crank.
    pub fn end(&mut self, before: Option<Life>, is_old_undo: bool) {
        let ended = self.now(before).or(self.ended);
        *self = Self { has_destroyed: true, ended, is_old_undo, ..Self::default() };
    }

    pub fn give_back(&mut self, life: Life) {
        self.begun = Some(life);
    }

    /// The premise of an undo with this lineage, for a change to an actor that goes on.
    pub fn premise_of_change(&mut self, before: Option<Life>, undo: Lineage) -> Premise {
        Premise::Lives(self.now(before).unwrap_or_else(|| *self.begun.insert(Life(undo))))
    }

    /// The life that an undo with this lineage is to give back, for this crank's `destroy`.
    pub fn life_to_revive(&mut self, undo: Lineage) -> Life {
        *self.ended.get_or_insert(Life(undo))
    }

    fn now(&self, before: Option<Life>) -> Option<Life> {
        self.begun.or(before.filter(|_| !self.has_destroyed))
    }
}

impl Lives {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self {
            of_actors: Table::restore(Section::Lives, saved)?,
            of_failed_undos: Table::restore(Section::FailedUndoPremises, saved)?,
            turnover: Turnover::restore(saved)?,
        })
    }

    pub fn of(&self, actor: &ActorName) -> Option<Life> {
        self.of_actors.get(actor).copied()
    }

    /// Takes over from a crank that is being committed.
    #[inline]
    pub fn commit(&mut self, actor: &ActorName, crank: &CrankLife) {
        if crank.has_destroyed && self.turnover.is_kept() {
            self.turnover.note_destroy(actor, [self.of(actor), crank.ended], crank.is_old_undo);
        }
        if crank.making.is_some() {
            self.turnover.note_new(actor);
        }
        if crank.has_destroyed || crank.begun.is_some() {
            self.of_actors.set(actor, crank.begun);
        }
    }

    pub fn turnover(&self) -> &Turnover {
        &self.turnover
    }

    pub fn may_be_successor(&self, actor: &ActorName) -> bool {
        self.turnover.may_be_successor(actor, self.of(actor))
    }

    /// Keeps what an operator's retry of an incident's undos will need. An empty list forgets the incident.
    pub fn set_failed_undos(&mut self, incident: u64, premises: Vec<(u64, Premise)>) {
        self.of_failed_undos.set(&incident, Some(premises).filter(|it| !it.is_empty()));
    }

    pub fn of_failed_undo(&self, incident: u64, name: u64) -> Option<Premise> {
        self.of_failed_undos.get(&incident)?.iter().find(|it| it.0 == name).map(|it| it.1)
    }
}

impl Part for Lives {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.of_actors.checkpoint(delta);
        self.of_failed_undos.checkpoint(delta);
        self.turnover.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { of_actors, of_failed_undos, turnover } = self;
        of_actors.list(listing);
        of_failed_undos.list(listing);
        turnover.list(listing);
    }
}
