//! The files of the kept checkpoint, for its kernel to read on its own thread.
//!
//! A kernel is never behind the kept checkpoint, so a file that is collected as garbage is one that it has dropped.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use crank_kernel::{Files, Hash};

use crate::Store;
use crate::checkpoint::PieceId;

pub(super) struct KeptFiles {
    store: Arc<dyn Store>,
    written: Mutex<BTreeSet<PieceId>>,
    distrusted: Mutex<BTreeSet<PieceId>>,
}

impl KeptFiles {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self { store, written: Mutex::default(), distrusted: Mutex::default() }
    }

    /// Those that the kernel need not hold.
    pub fn written(&self) -> MutexGuard<'_, BTreeSet<PieceId>> {
        self.written.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Those that a kernel has failed to read since the last call.
    pub fn take_distrusted(&self) -> BTreeSet<PieceId> {
        std::mem::take(&mut self.distrusted.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Files for KeptFiles {
    fn has(&self, name: Hash) -> bool {
        self.written().contains(&name.into())
    }

    fn read(&self, name: Hash, range: Range<usize>) -> Option<Bytes> {
        self.store.get_part(&PieceId::from(name).name(), range)
    }

    fn distrust(&self, name: Hash) {
        self.distrusted.lock().unwrap_or_else(PoisonError::into_inner).insert(name.into());
    }
}
