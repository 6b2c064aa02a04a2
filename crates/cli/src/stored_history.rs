//! The history that an export or a shared store holds.
//!
//! A cluster archives each generation in a folder of its own. Until the nodes have filled the last one's, that may lack some of
//! what the one before has.

use std::sync::Arc;

use anyhow::{Context, Result};
use crank_audit::{Export, IndexError, ObjectStore, Origin, SharedStore};
use crank_kernel::KernelId;
use crank_storage::{Store, with_inherited};

/// A generation may have ended before it could reach the store, and so may as many in a row.
const SKIPPED_MAX: u32 = 3;

pub struct StoredHistory {
    /// Where it lies, with its snapshots. For a store, that is its generation's folder.
    pub place: String,
    pub origin: Box<dyn Origin>,
    /// Why it is not that of the last generation, if it is not.
    pub shortfall: Option<String>,
}

impl StoredHistory {
    /// Opens what lies at a [location](crate::export::location).
    pub fn at(location: &str) -> Result<Self> {
        let first = Arc::new(ObjectStore::open(location)?);
        match Export::open(first.clone()) {
            Err(IndexError::Absent) => {}
            export => {
                return Ok(Self {
                    place: location.into(),
                    origin: Box::new(export?),
                    shortfall: None,
                });
            }
        }
        let open = |number| {
            let place = crank_server::store_of(location, number);
            let files = with_inherited(Arc::new(ObjectStore::open(&place)?), &place)?;
            let store = SharedStore::open(files).with_context(|| format!("cannot read {place}"))?;
            anyhow::Ok((place, store))
        };
        let mut generations = generations_in(&first)?;
        let (mut best, mut shortfall) = (open(generations.pop().unwrap_or_default())?, None);
        while let Some(earlier) = generations.pop().map(open) {
            let further =
                earlier.and_then(|it| Ok(shortfall_of(&best.1, &it.1)?.map(|why| (it, why))));
            match further {
                Ok(Some((earlier, why))) => (best, shortfall) = (earlier, Some(why)),
                Err(error) if !was_filled(&best.1)? => return Err(error),
                Ok(None) | Err(_) => break,
            }
        }
        Ok(Self { place: best.0, origin: Box::new(best.1), shortfall })
    }
}

/// Whether every kernel has been up to date in a store, so that no earlier generation's can have more.
fn was_filled(store: &SharedStore) -> Result<bool> {
    let mut kernels = (0..store.settings().kernels).map(KernelId);
    kernels.try_fold(true, |all, kernel| Ok(all && store.current_at(kernel)?.is_some()))
}

/// The generations that have archived under this place, in order. A read that fails is no sign that one has not.
fn generations_in(first: &ObjectStore) -> Result<Vec<u32>> {
    let (mut found, mut number) = (Vec::new(), 0);
    let has = |number, file| {
        let name = format!("{}/{file}", crank_server::store_of(".", number));
        first.get(name.trim_start_matches("./")).map(|it| it.is_some())
    };
    // One that has lost the file of its owner cannot be read, but no earlier one may pass for the last.
    let mut unreadable = None;
    while number <= found.last().map_or(0, |last| last + 1) + SKIPPED_MAX {
        if has(number, SharedStore::OWNER)? {
            found.push(number);
            unreadable = None;
        } else if has(number, SharedStore::ID)? {
            unreadable = Some(number);
        }
        number += 1;
    }
    found.extend(unreadable);
    Ok(found)
}

/// Says so if a generation's store has yet to get as far as an earlier one's.
fn shortfall_of(later: &SharedStore, earlier: &SharedStore) -> Result<Option<String>> {
    for kernel in (0..later.settings().kernels).map(KernelId) {
        if later.reach(kernel)?.zip(earlier.reach(kernel)?).is_some_and(|(own, other)| own < other)
        {
            return Ok(Some(format!(
                "the nodes had not filled the store since the last recovery, as kernel {kernel} shows. \
                 So this is the history from before that recovery, and nothing since is in it"
            )));
        }
    }
    Ok(None)
}
