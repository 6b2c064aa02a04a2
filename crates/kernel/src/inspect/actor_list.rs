//! Listing the actors of one type.

use std::collections::BTreeSet;

use crank_abi::{Address, home_id};
use serde::{Deserialize, Serialize};

use crate::NAME_BYTES_MAX;
use crate::actors::ActorName;
use crate::parts::rows::Rows;
use crate::state::State;

/// What a look at one actor's name counts for among a reader's views.
const NAME_FUEL: u64 = 200;

/// Which actors to list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActorFilter {
    /// Who asks.
    pub principal: String,
    /// Their type.
    pub actor_type: String,
    /// How their ids begin.
    pub prefix: String,
    /// The asker may know of the ids that match one of these.
    pub visible: Vec<IdPattern>,
    /// Only ids after this one.
    pub after: Option<String>,
    /// How many.
    pub most: u16,
}

/// Stands for some ids.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdPattern {
    /// This one.
    Exactly(String),
    /// All that begin so.
    Prefix(String),
}

impl ActorFilter {
    fn admits(&self, id: &str) -> bool {
        let matches = |pattern: &IdPattern| match pattern {
            IdPattern::Exactly(only) => id == only,
            IdPattern::Prefix(start) => id.starts_with(start),
        };
        id.starts_with(&self.prefix)
            && self.after.as_deref() < Some(id)
            && self.visible.iter().any(matches)
            && home_id(id) == id
    }
}

impl State {
    /// The first ids, in the order of their bytes. Actors are kept by their hashes, so this looks at every one, unless one alone is wanted.
    pub fn list_actors(&self, filter: &ActorFilter, fuel: &mut u64) -> Vec<String> {
        if let [IdPattern::Exactly(id)] = &filter.visible[..]
            && id.len() <= NAME_BYTES_MAX
            && let actor = (Address { actor_type: &filter.actor_type, id })
            && let Some(vat) = self.apps.vat_of(actor)
        {
            *fuel += NAME_FUEL;
            let is_in_use = Rows::new(&self.actors, &ActorName::new(vat, actor)).is_in_use();
            return Vec::from_iter((is_in_use && filter.admits(id)).then(|| id.clone()));
        }
        let (mut first, most) = (BTreeSet::<String>::new(), usize::from(filter.most));
        for name in self.actors.names() {
            *fuel += NAME_FUEL;
            let is_early = |id: &str| {
                first.len() < most || first.last().is_some_and(|last| id < last.as_str())
            };
            if let Some(actor) = name.address()
                && actor.actor_type == filter.actor_type
                && is_early(actor.id)
                && filter.admits(actor.id)
                && !first.contains(actor.id)
                && Rows::new(&self.actors, &name).is_in_use()
                && first.insert(actor.id.into())
                && first.len() > most
            {
                first.pop_last();
            }
        }
        first.into_iter().collect()
    }
}
