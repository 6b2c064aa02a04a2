//! The time at which the shared store last had all of a kernel's batches.
//!
//! An idle kernel adds no batch, and without this mark it would look like one that cannot upload.

use crank_kernel::Time;

use crate::envelope::{self, Kind};
use crate::{Store, StoreError};

/// A mark is renewed once it is about so old.
pub const MARK_EVERY_MS: u64 = 10_000;

const FILE: &str = "current";
const KIND: Kind = *b"CWCU";

/// The mark in a kernel's folder, unless it is missing or damaged.
pub(crate) fn read(store: &dyn Store) -> Result<Option<Time>, StoreError> {
    Ok(store.get(FILE)?.and_then(|file| decode(&file)))
}

/// Renews the mark if that is due. One from the future came from a wrong clock, and is replaced too.
pub(crate) fn renew(store: &dyn Store, now: Time) -> Result<(), StoreError> {
    let is_outdated =
        |file: &[u8]| decode(file).is_none_or(|time| time.0.abs_diff(now.0) >= MARK_EVERY_MS);
    store.replace_if(FILE, envelope::wrap(KIND, &now), &is_outdated)
}

fn decode(file: &[u8]) -> Option<Time> {
    envelope::unwrap(KIND, file).ok()
}
