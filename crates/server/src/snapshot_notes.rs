//! The list of snapshots: a note in the cluster map for each, which says where every kernel stood.
//!
//! A backup does not hold the map. So the snapshots are also described in the shared store, and a restore lists those of its export.

use std::collections::BTreeSet;

use bytes::Bytes;
use crank_audit::{Export, SnapshotCut};
use crank_control::{Fact, Map};
use crank_storage::{Store, StoreError};

pub const NOTES: &str = "snapshot/";
/// Every node keeps the map in memory and writes it whole. This is some 3,000 snapshots of 64 kernels.
pub const NOTES_BYTES_MAX: usize = 4 << 20;

/// The snapshots that the shared store is known to describe.
#[derive(Default)]
pub struct Archived(BTreeSet<String>);

impl Archived {
    /// Describes the others there. It asks nothing of the store unless there are any.
    pub fn complete(&mut self, map: &Map, store: &dyn Store) -> Result<(), StoreError> {
        let is_among = |ids: &BTreeSet<String>, name: &str| {
            ids.contains(name.strip_prefix(NOTES).unwrap_or(name))
        };
        if map.notes(NOTES).all(|(name, _)| is_among(&self.0, name)) {
            return Ok(());
        }
        self.0 = SnapshotCut::ids_in(store)?;
        let others = map.notes(NOTES).filter(|(name, _)| !is_among(&self.0, name));
        for snapshot in Vec::from_iter(others.filter_map(decode)) {
            snapshot.save(store)?;
            self.0.insert(snapshot.id);
        }
        Ok(())
    }
}

/// What lists a snapshot in a map.
pub fn note(snapshot: &SnapshotCut) -> Fact {
    Fact::Note(format!("{NOTES}{}", snapshot.id), Some(encode(snapshot).into()))
}

/// The snapshots that a map lists.
pub fn snapshots_in(map: &Map) -> impl Iterator<Item = SnapshotCut> {
    map.notes(NOTES).filter_map(decode)
}

/// Whether a map has listed a snapshot, and no longer does.
pub fn was_dropped(map: &Map, id: &str) -> bool {
    map.has_struck_out(&format!("{NOTES}{id}"))
}

pub fn removal(snapshot: &SnapshotCut) -> Fact {
    Fact::Note(format!("{NOTES}{}", snapshot.id), None)
}

fn encode(snapshot: &SnapshotCut) -> Vec<u8> {
    postcard::to_allocvec(snapshot).expect("it encodes")
}

pub fn decode((_, note): (&str, &Bytes)) -> Option<SnapshotCut> {
    postcard::from_bytes(note).ok()
}

/// The notes for the latest snapshots of an export, which leave half of the list for new ones.
/// What cannot be read does not prevent a restore.
pub fn restored(export: &Export, store: &dyn Store) -> Vec<Fact> {
    let (mut facts, mut bytes) = (Vec::new(), 0);
    let ids = SnapshotCut::ids_in(store)
        .inspect_err(|error| tracing::warn!("no snapshot is restored: {error}"));
    for id in ids.unwrap_or_default().iter().rev() {
        match SnapshotCut::load(store, id) {
            Ok(Some(snapshot)) if export.reaches(&snapshot) => {
                bytes += encode(&snapshot).len();
                facts.push(note(&snapshot));
            }
            Ok(_) => {}
            Err(error) => tracing::warn!("snapshot {id} is not restored: {error}"),
        }
        if bytes >= NOTES_BYTES_MAX / 2 {
            break;
        }
    }
    facts
}
