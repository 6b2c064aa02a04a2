//! The small files of the shared store, which a restore needs beside the history.
//!
//! Every node knows what they must say. So they are read back, and one that is lost or damaged is written again. Those that a
//! recovery cannot do without also have a [spare], for damage that comes once no node runs.

use crank_control::Map;
use crank_storage::{SharedStore, Store, StoreError, Whereabouts, spare};

use crate::inherited::Inherited;
use crate::snapshot_notes::{self, Archived};
use crate::stored_revocations::{self, SavedRevocations};

/// From one reading to the next.
const PAUSE_ROUNDS: usize = 5;

/// So many snapshots are read back at a time, and as many revocations.
const FILES_A_TURN: usize = 4;

/// One node's care of those files. A round is about a second.
#[derive(Default)]
pub struct StoreNotes {
    snapshots: Archived,
    revocations: SavedRevocations,
    rounds: usize,
}

impl StoreNotes {
    /// Writes what is new, and now and then reads back. What fails is tried again, and the uploaders report a store that fails.
    pub fn round(&mut self, shared: &SharedStore, map: &Map, own: impl FnOnce() -> Whereabouts) {
        let root = shared.root();
        _ = (self.snapshots.complete(map, &root), self.revocations.complete(map, &root));
        self.rounds += 1;
        if !self.rounds.is_multiple_of(PAUSE_ROUNDS) || shared.id().is_none() {
            return;
        }
        let Ok(was_damaged) = shared.mend_owner() else { return };
        let report = |name: &str, was_mended: Result<bool, StoreError>| {
            report(name, was_mended.and_then(|it| keep_spare(&root, name).map(|()| it)));
        };
        report(SharedStore::OWNER, Ok(was_damaged));
        report(Whereabouts::FILE, mend_whereabouts(&root, own));
        let turn = self.rounds / PAUSE_ROUNDS;
        let snapshots =
            share(map.notes(snapshot_notes::NOTES), turn).filter_map(snapshot_notes::file_of);
        let revocations = share(stored_revocations::files_of(map), turn);
        for (name, file) in snapshots.chain(revocations).chain(Inherited::of(map).store().file()) {
            let mend = |found: Option<_>| match found.as_ref() == Some(&file) {
                true => Ok(false),
                false => root.put(&name, file.clone()).map(|()| true),
            };
            report(&name, root.get(&name).and_then(mend));
        }
    }
}

/// Another node's may differ from this one's, and be as good.
fn mend_whereabouts(
    root: &dyn Store,
    own: impl FnOnce() -> Whereabouts,
) -> Result<bool, StoreError> {
    match root.get(Whereabouts::FILE) {
        Ok(Some(file)) if spare::is_intact(&file) => Ok(false),
        _ => own().write(root).map(|()| true),
    }
}

fn keep_spare(root: &dyn Store, name: &str) -> Result<(), StoreError> {
    let file = root.get(name)?.filter(|it| spare::is_intact(it));
    file.map_or(Ok(()), |it| spare::keep(root, name, it))
}

/// The few whose turn it is.
fn share<T>(all: impl Iterator<Item = T>, turn: usize) -> impl Iterator<Item = T> {
    let all = Vec::from_iter(all);
    let turn = turn.checked_rem(all.len().div_ceil(FILES_A_TURN)).unwrap_or(0);
    all.into_iter().skip(turn * FILES_A_TURN).take(FILES_A_TURN)
}

fn report(name: &str, was_mended: Result<bool, StoreError>) {
    match was_mended {
        Ok(false) => {}
        Ok(true) => {
            tracing::warn!("the shared store's {name} was damaged or missing, and is written again")
        }
        Err(error) => tracing::warn!("cannot check or mend the shared store's {name}: {error}"),
    }
}
