//! A snapshot's description lies beside the history, in a shared store or an export, so that it outlasts its cluster.

use std::collections::BTreeSet;

use crank_storage::{Store, StoreError};

use super::SnapshotCut;
use crate::Export;

const FOLDER: &str = "snapshots";

impl SnapshotCut {
    /// The name of a snapshot's description.
    pub fn file_name(id: &str) -> String {
        format!("{FOLDER}/{id}.json")
    }

    /// The snapshots that a store describes. Files that other programs have left there are passed over.
    pub fn ids_in(store: &dyn Store) -> Result<BTreeSet<String>, StoreError> {
        let id = |name: &String| {
            let id = name.strip_prefix(FOLDER)?.strip_prefix('/')?.strip_suffix(".json")?;
            id.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-').then(|| id.to_owned())
        };
        Ok(store.list(FOLDER)?.iter().filter_map(id).collect())
    }

    /// A snapshot, if a store describes it.
    pub fn load(store: &dyn Store, id: &str) -> Result<Option<Self>, StoreError> {
        let name = Self::file_name(id);
        let Some(file) = store.get(&name)? else { return Ok(None) };
        match serde_json::from_slice::<Self>(&file) {
            Ok(snapshot) if snapshot.id == id => Ok(Some(snapshot)),
            Ok(other) => Err(StoreError::Failed(format!("{name} is of snapshot {}", other.id))),
            Err(error) => Err(StoreError::Failed(format!("cannot read {name}: {error}"))),
        }
    }

    /// Gives one store the descriptions of another that it lacks.
    pub fn copy_all(from: &dyn Store, to: &dyn Store) -> Result<(), StoreError> {
        for name in (&Self::ids_in(from)? - &Self::ids_in(to)?).iter().map(|id| Self::file_name(id))
        {
            from.get(&name)?.map_or(Ok(()), |file| to.put(&name, file))?;
        }
        Ok(())
    }

    /// The text of its description.
    pub fn description(&self) -> String {
        serde_json::to_string_pretty(self).expect("it is plain data") + "\n"
    }

    /// Describes it in a store.
    pub fn save(&self, store: &dyn Store) -> Result<(), StoreError> {
        store.put(&Self::file_name(&self.id), self.description().into())
    }
}

impl Export {
    /// Whether every kernel's history goes as far as a snapshot.
    pub fn reaches(&self, snapshot: &SnapshotCut) -> bool {
        self.kernels().all(|id| self.end(id).batch >= snapshot.batch(id))
    }
}
