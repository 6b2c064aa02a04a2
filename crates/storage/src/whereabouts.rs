//! Where a cluster runs. Its store and its exports say so, and a restore looks there before it takes over.

use serde::{Deserialize, Serialize};

use crate::{Store, StoreError, envelope, spare};

/// One generation of a cluster, and the places at which it shows that it is alive.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    /// Its name and id, as its store has them.
    pub cluster: String,
    /// The same of the first cluster that had its history, if it was restored from another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ancestor: Option<String>,
    /// How many recoveries it has had.
    pub generation: u32,
    /// The place of that generation's shared store, if it has one.
    pub store: Option<String>,
    /// Its nodes' peer addresses.
    pub peers: Vec<String>,
    /// Whose call its nodes wait for as they start, if they have no store. Those of format 7 wait for none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heeds: Option<Heeds>,
    /// The clusters and the given-up nodes whose place it has taken, each without its own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predecessors: Vec<Whereabouts>,
}

/// Who can tell a cluster's nodes that it has ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Heeds {
    /// The cluster is open.
    Anybody,
    /// Whoever has the key of the authority whose certificate has this hash.
    Authority(String),
}

impl Whereabouts {
    /// Its name in a shared store or an export.
    pub const FILE: &str = "whereabouts.json";

    /// Those that a shared store or an export has.
    pub fn read(store: &dyn Store) -> Result<Option<Self>, StoreError> {
        let damaged = |damage| StoreError::Failed(format!("{} is damaged: {damage}", Self::FILE));
        spare::read(store, Self::FILE)?
            .map(|it| envelope::unwrap_json(&it).map_err(damaged))
            .transpose()
    }

    /// Writes them, unless they are there already.
    pub fn write(&self, store: &dyn Store) -> Result<(), StoreError> {
        let file = envelope::wrap_json(self);
        if store.get(Self::FILE)?.as_ref() == Some(&file) {
            return Ok(());
        }
        store.put(Self::FILE, file)
    }
}
