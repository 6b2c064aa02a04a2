//! The history that an export or a shared store holds.
//!
//! A cluster archives each generation in a folder of its own, and fills that with all of its history, the oldest first.
//! So the last generation's may lack much of what the one before has.

use std::sync::Arc;

use anyhow::{Context, Result};
use crank_audit::{Export, IndexError, ObjectStore, Origin, SharedStore};
use crank_kernel::KernelId;
use crank_storage::Store;

/// A generation may have ended before it could reach the store, and so may as many in a row.
const SKIPPED_MAX: u32 = 3;

pub struct StoredHistory {
    pub files: Arc<ObjectStore>,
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
            export => return Ok(Self { origin: Box::new(export?), files: first, shortfall: None }),
        }
        let (mut best, mut shortfall) = (None::<(Arc<ObjectStore>, SharedStore)>, None);
        for number in generations_in(&first)? {
            let place = crank_server::store_of(location, number);
            let files = Arc::new(ObjectStore::open(&place)?);
            let store = SharedStore::open(files.clone())?;
            shortfall = best
                .as_ref()
                .map(|(_, earlier)| shortfall_of(&store, earlier))
                .transpose()
                .with_context(|| format!("cannot read {place}"))?
                .flatten();
            if shortfall.is_none() {
                best = Some((files, store));
            }
        }
        let (files, store) =
            best.map_or_else(|| SharedStore::open(first.clone()).map(|it| (first, it)), Ok)?;
        Ok(Self { files, origin: Box::new(store), shortfall })
    }
}

/// The generations that have archived under this place, in order. A read that fails is no sign that one has not.
fn generations_in(first: &ObjectStore) -> Result<Vec<u32>> {
    let (mut found, mut number) = (Vec::new(), 0);
    while number <= found.last().map_or(0, |last| last + 1) + SKIPPED_MAX {
        let name = format!("{}/{}", crank_server::store_of(".", number), SharedStore::OWNER);
        if first.get(name.trim_start_matches("./"))?.is_some() {
            found.push(number);
        }
        number += 1;
    }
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
