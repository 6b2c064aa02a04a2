//! Two times in the shared store, by which an export tells an idle kernel from one that cannot upload.
//!
//! The store's own mark says about when any kernel last sent a batch. A kernel's mark follows that one for as long
//! as the store has all its batches. So an idle cluster writes nothing.

use crank_kernel::Time;

use crate::envelope::{self, Kind};
use crate::{Store, StoreError};

/// While all is well, a kernel's mark is no further behind another kernel's upload than this.
pub const MARK_LAG_MAX_MS: u64 = 2 * STEP_MS;

/// The store's own mark is renewed once it is so old.
const STEP_MS: u64 = 5_000;

const FILE: &str = "current";
const KIND: Kind = *b"CWCU";

/// The mark in a folder, unless it is missing or damaged.
pub(crate) fn read(folder: &dyn Store) -> Result<Option<Time>, StoreError> {
    Ok(folder.get(FILE)?.and_then(|file| decode(&file)))
}

/// Renews the store's own mark if that is due. One from the future came from a wrong clock, and is replaced too.
pub(crate) fn renew(root: &dyn Store, now: Time) -> Result<(), StoreError> {
    replace(root, now, |time| time.0.abs_diff(now.0) >= STEP_MS)
}

/// Has a kernel's mark follow the store's own, but not beyond a time at which the store had all its batches.
pub(crate) fn follow(root: &dyn Store, kernel: &dyn Store, now: Time) -> Result<(), StoreError> {
    let Some(latest) = read(root)? else { return Ok(()) };
    replace(kernel, latest.min(now), |time| !(latest.min(now)..=latest).contains(&time))
}

fn replace(
    folder: &dyn Store,
    time: Time,
    is_outdated: impl Fn(Time) -> bool,
) -> Result<(), StoreError> {
    let is_outdated = |file: &[u8]| decode(file).is_none_or(&is_outdated);
    folder.replace_if(FILE, envelope::wrap(KIND, &time), &is_outdated)
}

fn decode(file: &[u8]) -> Option<Time> {
    envelope::unwrap(KIND, file).ok()
}
