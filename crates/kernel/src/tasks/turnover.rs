//! Which names have passed to another actor since a kernel switched to version 3 of the rules.
//!
//! An undo from before then names no [life](crate::tasks::lives). It is for the actor that had its name at the switch or, if none
//! had, for one that such an undo makes again.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Fault;
use crate::actors::ActorName;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::message::Life;

/// Beyond so many entries, a new actor is not noted.
const NEW_ACTORS_MAX: usize = 1 << 18;
/// Beyond so many, a `destroy` is noted for its whole type.
const ENTRIES_MAX: usize = NEW_ACTORS_MAX + (1 << 16);
/// The key of [`Entry::Switch`].
const SWITCH: u64 = 0;

/// By the hashes of names. It is empty on a kernel that has run no app under earlier rules.
pub(crate) struct Turnover(Table<u64, Entry>);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Entry {
    /// Tasks and incidents with lower numbers are from before.
    Switch(u64),
    /// The actor from before was destroyed. It is back whenever the name has this life.
    Ended(Option<Life>),
    /// The name was vacant, and another actor has it.
    Taken,
    /// It was vacant once more, and only an old undo has used it since.
    Vacated,
}

impl Turnover {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Table::restore(Section::DestroyedSinceSwitch, saved).map(Self)
    }

    #[inline]
    pub fn is_kept(&self) -> bool {
        self.0.len() > 0
    }

    /// Whether the task or incident with this number is from before the switch.
    pub fn is_from_before(&self, number: u64) -> bool {
        matches!(self.0.get(&SWITCH), Some(&Entry::Switch(first)) if number < first)
    }

    /// Notes that an actor is gone. It had the first of these lives, and an undo may give it the second.
    pub fn note_destroy(
        &mut self,
        actor: &ActorName,
        [had, ended]: [Option<Life>; 2],
        is_by_old_undo: bool,
    ) {
        let [name, of_type] = hashes_of(actor);
        let (key, entry) = match self.0.get(&name) {
            None if self.0.len() > ENTRIES_MAX => (of_type, Entry::Ended(None)),
            Some(Entry::Taken) => (name, Entry::Vacated),
            _ if self.may_be_successor(actor, had) => return,
            _ if is_by_old_undo => (name, Entry::Vacated),
            _ => (name, Entry::Ended(ended)),
        };
        self.0.insert(key, entry);
    }

    /// Notes an actor that no old undo has made.
    pub fn note_new(&mut self, actor: &ActorName) {
        let [name, _] = hashes_of(actor);
        if self.0.get(&name).map_or(self.0.len() < NEW_ACTORS_MAX, |it| *it == Entry::Vacated) {
            self.0.insert(name, Entry::Taken);
        }
    }

    /// Whether an old undo must not reach whoever has this name and this life.
    pub fn may_be_successor(&self, actor: &ActorName, life: Option<Life>) -> bool {
        hashes_of(actor).iter().any(|key| match self.0.get(key) {
            Some(&Entry::Ended(ended)) => ended.is_none() || ended != life,
            entry => entry == Some(&Entry::Taken),
        })
    }
}

/// Of an actor's name, and of its type alone.
fn hashes_of(actor: &ActorName) -> [u64; 2] {
    let (actor_type, id) = actor.address().map(|it| (it.actor_type, it.id)).unwrap_or_default();
    let of_type = xxh3_64(actor_type.as_bytes());
    [xxh3_64_with_seed(id.as_bytes(), of_type), of_type]
}

impl Part for Turnover {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.0.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.0.list(listing);
    }
}
