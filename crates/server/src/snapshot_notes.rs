//! The list of snapshots: a note in the cluster map for each, which says where every kernel stood.
//!
//! A backup does not hold the map. So the snapshots are also described in the shared store, and a restore lists those of its export.

use std::collections::BTreeSet;

use bytes::Bytes;
use crank_audit::{Export, SnapshotCut};
use crank_control::{Fact, Map};
use crank_kernel::Imbalance;
use crank_storage::{Store, StoreError};

pub const NOTES: &str = "snapshot/";
/// Every node keeps the map in memory and writes it whole. This is some 3,000 snapshots of 64 kernels.
pub const NOTES_BYTES_MAX: usize = 4 << 20;
/// The note with the imbalance of the last close. It outlasts that snapshot's own.
const IMBALANCE: &str = "imbalance";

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

fn removal(snapshot: &SnapshotCut) -> Fact {
    Fact::Note(format!("{NOTES}{}", snapshot.id), None)
}

/// The imbalance of the last close, if it is known. No export says how the books stood then.
pub fn last_imbalance(map: &Map) -> Option<Imbalance> {
    let noted = map.note(IMBALANCE).and_then(|note| postcard::from_bytes(note).ok());
    noted.or((!crate::restoring::is_restored(map)).then(Default::default))
}

pub fn note_of_imbalance(imbalance: Option<Imbalance>) -> Fact {
    let note = imbalance.map(|it| postcard::to_allocvec(&it).expect("it encodes").into());
    Fact::Note(IMBALANCE.into(), note)
}

/// What a recovery that keeps and loses these snapshots notes. The imbalance stands only if it is still that of the last close.
pub fn after_recovery(old: &Map, (kept, lost): (&[&SnapshotCut], &[&SnapshotCut])) -> Vec<Fact> {
    let listed = BTreeSet::from_iter(snapshots_in(old).map(|it| it.id));
    let unlisted = kept.iter().filter(|it| !listed.contains(&it.id));
    let has_same_closes = !unlisted.chain(lost).any(|it| it.close);
    let imbalance = note_of_imbalance(last_imbalance(old).filter(|_| has_same_closes));
    lost.iter().map(|it| removal(it)).chain([imbalance]).collect()
}

fn encode(snapshot: &SnapshotCut) -> Vec<u8> {
    postcard::to_allocvec(snapshot).expect("it encodes")
}

pub fn decode((_, note): (&str, &Bytes)) -> Option<SnapshotCut> {
    postcard::from_bytes(note).ok()
}

/// The name and content of the description that goes with a note.
pub fn file_of(note: (&str, &Bytes)) -> Option<(String, Bytes)> {
    decode(note).map(|it| (SnapshotCut::file_name(&it.id), it.description().into()))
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

#[test]
fn a_recovery_keeps_the_last_imbalance_only_with_its_close() {
    let (name, peer, url, zone, release) = Default::default();
    let charter = crank_control::Charter { name, id: 7, kernel: crank_kernel::Settings::new(1) };
    let founder = crank_control::Profile { peer, url, zone, release, rules: 1 };
    let mut map = Map::found(charter, vec![founder], 1);
    let noted = |map: &Map, snapshots| match after_recovery(map, snapshots).pop() {
        Some(Fact::Note(_, note)) => note.map(|it| postcard::from_bytes::<Imbalance>(&it).unwrap()),
        other => panic!("{other:?}"),
    };
    assert_eq!(noted(&map, (&[], &[])), Some(Imbalance::default()));

    let [close, plain] = [true, false].map(|it| SnapshotCut::new(it.to_string(), it, &[]));
    let (close, plain, sum) = ([&close], [&plain], postcard::from_bytes(&[5]).ok());
    assert_eq!(noted(&map, (&close, &[])), None, "the map has not heard of that close");
    map.apply(map.propose(vec![note(close[0]), note(plain[0]), note_of_imbalance(sum)]));
    assert_eq!(noted(&map, (&close, &plain)), sum);
    assert_eq!(noted(&map, (&plain, &close)), None);
}
