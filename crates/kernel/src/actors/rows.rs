//! The rows of all actors' maps.
//!
//! Each actor that has any keeps them in a tree of its own, so a search is as deep as that actor is
//! large, and a small firm's is one node.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{Bound, RangeBounds};

use serde::{Deserialize, Serialize};

use super::ActorName;
use crate::Fault;
use crate::changes::{Changes, Tracked};
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::lookup::Lookup;
use crate::name::Name;
use crate::stored::Stored;
use crate::table::scrub_tree;

/// Names a row among those of its actor: the map's name after its length, and then the key.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RowName(Name);

impl RowName {
    pub fn new(map: &str, key: &[u8]) -> Self {
        let length = u8::try_from(map.len()).expect("names are checked before they are used");
        Self(Name::of([&[length], map.as_bytes(), key]))
    }

    /// The first name after all of a map's rows.
    pub fn end_of(map: &str) -> Self {
        let mut end = Self::new(map, &[]).0.bytes().to_vec();
        // The last byte is of the name, or the length of an empty one, and UTF-8 has no 0xff.
        *end.last_mut().expect("it starts with a length") += 1;
        Self(Name::of([&end]))
    }

    pub fn map_and_key(&self) -> (&[u8], &[u8]) {
        let (length, rest) = self.0.bytes().split_first().expect("it starts with a length");
        rest.split_at(usize::from(*length))
    }
}

/// Invariant: no tree is empty.
pub(super) struct Rows {
    trees: Lookup<ActorName, BTreeMap<RowName, Tracked<Stored>>>,
    changes: Changes<(ActorName, RowName), Stored>,
    /// How many trees the scrub has passed, and where it goes on in the next.
    scrubbed: (usize, Bound<RowName>),
}

impl Rows {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let mut trees = BTreeMap::<ActorName, Vec<_>>::new();
        for ((actor, row), value) in saved.take(Section::Rows)? {
            trees.entry(actor).or_default().push((row, Tracked::saved(value)));
        }
        Ok(Self {
            trees: trees
                .into_iter()
                .map(|(actor, rows)| (actor, rows.into_iter().collect()))
                .collect(),
            changes: Changes::new(Section::Rows),
            scrubbed: (0, Bound::Unbounded),
        })
    }

    pub fn get(&self, actor: &ActorName, row: &RowName) -> Option<&Stored> {
        Some(self.trees.get(actor)?.get(row)?)
    }

    pub fn range(
        &self,
        actor: &ActorName,
        rows: impl RangeBounds<RowName>,
    ) -> impl DoubleEndedIterator<Item = (&RowName, &Stored)> {
        let rows = self.trees.get(actor).map(|tree| tree.range(rows)).unwrap_or_default();
        rows.map(|(row, tracked)| (row, &**tracked))
    }

    /// Returns the value that was there.
    pub fn insert(&mut self, actor: &ActorName, row: &RowName, value: Stored) -> Option<Stored> {
        let key = (actor.clone(), row.clone());
        let Some(tree) = self.trees.get_mut(actor) else {
            let tree = BTreeMap::from([(row.clone(), self.changes.insert(key, value))]);
            self.trees.add(actor.clone(), tree);
            return None;
        };
        match tree.entry(row.clone()) {
            Entry::Occupied(entry) => Some(self.changes.replace(&key, entry.into_mut(), value)),
            Entry::Vacant(entry) => {
                entry.insert(self.changes.insert(key, value));
                None
            }
        }
    }

    pub fn remove(&mut self, actor: &ActorName, row: &RowName) -> Option<Stored> {
        let tree = self.trees.get_mut(actor)?;
        let (row, tracked) = tree.remove_entry(row)?;
        if tree.is_empty() {
            self.trees.remove(actor);
        }
        Some(self.changes.remove(&(actor.clone(), row), tracked))
    }

    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        let (passed, from) = &mut self.scrubbed;
        for (_, tree) in self.trees.unordered(*passed) {
            if !scrub_tree(tree, from, budget, Stored::check)? {
                return Ok(false);
            }
            *passed += 1;
        }
        self.scrubbed = (0, Bound::Unbounded);
        Ok(true)
    }
}

impl Part for Rows {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.changes.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        for (actor, tree) in self.trees.unordered(0) {
            for (row, value) in tree {
                listing.push(Section::Rows, &(actor, row), &**value);
            }
        }
    }
}
