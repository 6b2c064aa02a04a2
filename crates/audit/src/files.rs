//! The files of a history's checkpoints, fetched when a kernel needs one. A day's keys then need not fit in memory.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use crank_kernel::{Files, Hash};
use crank_storage::checkpoint::PieceId;

/// Repeats tend to come together, and each reads both files of a run.
const CACHED_FILES: usize = 8;

type Fetch = Box<dyn Fn(PieceId) -> Option<Bytes> + Send + Sync>;

/// It reads each file whole, since only its hash shows that nobody has changed it on purpose.
pub(crate) struct FetchedFiles {
    known: BTreeSet<PieceId>,
    fetch: Fetch,
    /// Newest first.
    cache: Mutex<Vec<(PieceId, Bytes)>>,
}

impl FetchedFiles {
    /// A kernel that makes one of the `known` files again does not keep it.
    pub fn new(
        known: BTreeSet<PieceId>,
        fetch: impl Fn(PieceId) -> Option<Bytes> + Send + Sync + 'static,
    ) -> Self {
        Self { known, fetch: Box::new(fetch), cache: Mutex::default() }
    }
}

impl Files for FetchedFiles {
    fn has(&self, name: Hash) -> bool {
        self.known.contains(&name.into())
    }

    fn are_remote(&self) -> bool {
        true
    }

    fn read(&self, name: Hash, range: Range<usize>) -> Option<Bytes> {
        let (id, mut cache) =
            (name.into(), self.cache.lock().unwrap_or_else(PoisonError::into_inner));
        let file = match cache.iter().position(|&(cached, _)| cached == id) {
            Some(place) => cache.remove(place).1,
            None => (self.fetch)(id).filter(|file| id.names(file))?,
        };
        cache.insert(0, (id, file.clone()));
        cache.truncate(CACHED_FILES);
        file.get(range).map(|part| file.slice_ref(part))
    }
}
