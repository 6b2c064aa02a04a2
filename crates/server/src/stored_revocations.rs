//! Revocations outlast the control kernel's disks.
//!
//! Each is confirmed only once the shared store has it too. A recovery that has neither that store nor most of those disks
//! cannot know what was revoked, and so revokes every token.

use std::collections::BTreeSet;

use bytes::Bytes;
use crank_control::{Fact, Map, Version};
use crank_kernel::Hash;
use crank_storage::{Store, StoreError, envelope, spare};

use crate::cluster::trust::Revoked;

const FOLDER: &str = "revocations";

/// The revocations that the shared store is known to have.
#[derive(Default)]
pub struct SavedRevocations {
    names: BTreeSet<String>,
    /// That of the last map of which it has all.
    version: Version,
}

impl SavedRevocations {
    /// Saves a map's others, such as those that were made while no node had the store.
    pub fn complete(&mut self, map: &Map, store: &dyn Store) -> Result<(), StoreError> {
        if self.version == map.version() {
            return Ok(());
        }
        let new = Vec::from_iter(files_of(map).filter(|(name, _)| !self.names.contains(name)));
        if !new.is_empty() {
            self.names.extend(store.list(FOLDER)?);
        }
        for (name, file) in new {
            if !self.names.contains(&name) {
                store.put(&name, file)?;
                self.names.insert(name);
            }
        }
        self.version = map.version();
        Ok(())
    }
}

/// Saves one, with its time.
pub fn save(store: &dyn Store, revoked: &Revoked, at_ms: u64) -> Result<(), StoreError> {
    let (name, file) = file_of(revoked, at_ms);
    store.put(&name, file.clone())?;
    spare::keep(store, &name, file)
}

/// The name and content of the file for each of a map's.
pub fn files_of(map: &Map) -> impl Iterator<Item = (String, Bytes)> {
    Revoked::all(map).map(|(revoked, at_ms)| file_of(&revoked, at_ms))
}

fn file_of(revoked: &Revoked, at_ms: u64) -> (String, Bytes) {
    let file = envelope::wrap_json(&(revoked, at_ms));
    (format!("{FOLDER}/{}", Hash::of(&file)), file)
}

/// What adds the store's revocations to a map that may lack some.
pub fn stored_revocations(store: &dyn Store, map: &Map) -> Result<Vec<Fact>, StoreError> {
    let mut all = Vec::new();
    let is_ours =
        |name: &String| name.rsplit('/').next().is_some_and(|it| it.parse::<Hash>().is_ok());
    for name in store.list(FOLDER)?.into_iter().filter(is_ours) {
        let damaged = |damage| StoreError::Failed(format!("{name} is damaged: {damage}"));
        let file = spare::read(store, &name)?.unwrap_or_default();
        all.push(envelope::unwrap_json::<(Revoked, u64)>(&file).map_err(damaged)?);
    }
    // Of two for one principal, the later must prevail.
    all.sort_by_key(|(_, at_ms)| *at_ms);
    Ok(all.iter().filter_map(|(revoked, at_ms)| revoked.fact(map, *at_ms)).collect())
}

/// What revokes every token that was made until now, but for the one with this id.
pub fn revocation_of_all_but(id: &str, now_ms: u64) -> Vec<Fact> {
    vec![Revoked::everything(now_ms), Revoked::sparing(id)]
}
