//! Reads a kernel's history back from the shared store, over and over.
//!
//! What the nodes have pruned they cannot send again. An operator can put it back from an export or from an earlier
//! version of the file, but only while those last. So damage must be found long before anybody needs that history.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{BatchIndex, KernelId};

use crate::checkpoint::{Manifest, PieceId, landmark};
use crate::segment::{Segment, Span};
use crate::{Reader, SharedStore, Store, StoreError, reader};

/// How much is read in a round, on average.
const BYTES_A_ROUND: usize = 256 << 10;

/// What a file counts as at least, since a bucket charges for each request.
const FILE_BYTES_MIN: usize = BYTES_A_ROUND / 4;

/// Between two passes it rests for so many rounds, and one more for each file, up to about an hour.
const REST_ROUNDS: std::ops::RangeInclusive<usize> = 30..=3_600;

/// One replica's scrub of the shared store. A round is about a second.
pub struct Scrub {
    kernel: KernelId,
    /// Of this node's disk alone.
    local: Reader,
    /// The kernel's folder in the store.
    store: Arc<dyn Store>,
    /// What this pass has yet to read.
    due: VecDeque<File>,
    /// The pieces of the last landmark that it read, which the next mostly shares.
    pieces: BTreeSet<PieceId>,
    /// The bytes that were read and are not yet paid for in rounds.
    debt: usize,
    rest_rounds: usize,
}

#[derive(Clone, Copy)]
enum File {
    Segment(Span),
    Landmark(BatchIndex),
    Piece(PieceId),
}

/// What the store had, and has no longer.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Rot {
    /// A file fails its check, or has gone.
    #[error("its {0} is damaged or missing")]
    File(String),
    /// The store answers, but does not give this file, as when it has been moved to cold storage.
    #[error("its {0} cannot be read ({1})")]
    Unreadable(String, StoreError),
    /// No segment holds these batches.
    #[error("it has lost batches {} to {}", .0.first, .0.last)]
    Batches(Span),
}

impl Scrub {
    /// A scrub of what the store holds for the archive that a reader reads.
    pub fn new(archive: &Reader, shared: &SharedStore) -> Self {
        let (kernel, local) = archive.unshared();
        let (store, rest_rounds) = (shared.kernel(kernel), *REST_ROUNDS.start());
        let (due, pieces, debt) = Default::default();
        Self { kernel, local, store, due, pieces, debt, rest_rounds }
    }

    /// Reads on, and returns what it has found. Each pass finds the same again until that is put back. A pass begins at
    /// a place that `chance` picks, so that nodes which often restart still come to every file.
    pub fn round(&mut self, chance: u64) -> Result<Vec<Rot>, StoreError> {
        self.debt = self.debt.saturating_sub(BYTES_A_ROUND);
        if self.due.is_empty() {
            self.rest_rounds = self.rest_rounds.saturating_sub(1);
            return if self.rest_rounds == 0 { self.begin_pass(chance) } else { Ok(Vec::new()) };
        }
        while let Some(&file) = self.due.front().filter(|_| self.debt < BYTES_A_ROUND) {
            let read = self.read(file)?;
            self.due.pop_front();
            let bytes = match read {
                Ok(bytes) => bytes,
                Err(cause) => return Ok(vec![Rot::Unreadable(file.name(), cause)]),
            };
            self.debt += bytes.len().max(FILE_BYTES_MIN);
            if !self.check(file, &bytes) {
                return Ok(vec![Rot::File(file.name())]);
            }
        }
        Ok(Vec::new())
    }

    /// The outer error is the whole store's, and the inner one is this file's alone.
    fn read(&self, file: File) -> Result<Result<Bytes, StoreError>, StoreError> {
        let get = || self.store.get(&file.name()).map(Option::unwrap_or_default);
        if let Ok(bytes) = get() {
            return Ok(Ok(bytes));
        }
        landmark::list(&*self.store)?;
        Ok(get())
    }

    /// Lists the files of all that this replica has left to the store, and returns the gaps between them.
    fn begin_pass(&mut self, chance: u64) -> Result<Vec<Rot>, StoreError> {
        let stored = self.local.stored()?;
        let mut spans = reader::spans(&*self.store)?;
        spans.retain(|span| stored.holds(span.last));
        let landmarks = landmark::list(&*self.store)?.into_iter().filter(|&it| stored.holds(it));
        self.due.extend(spans.iter().copied().map(File::Segment));
        self.due.extend(landmarks.map(File::Landmark));
        self.due.rotate_left((chance as usize).checked_rem(self.due.len()).unwrap_or(0));
        self.pieces.clear();
        self.rest_rounds = (REST_ROUNDS.start() + self.due.len()).min(*REST_ROUNDS.end());
        Ok(stored.gaps_in(&spans).into_iter().map(Rot::Batches).collect())
    }

    /// Says whether a file is intact. A landmark's pieces are read next.
    fn check(&mut self, file: File, bytes: &[u8]) -> bool {
        match file {
            File::Segment(span) => Segment::decode_as(self.kernel, span, bytes).is_ok(),
            File::Piece(id) => id.names(bytes),
            File::Landmark(_) => {
                let Ok(manifest) = Manifest::decode(self.kernel, bytes) else { return false };
                let read = std::mem::replace(&mut self.pieces, manifest.pieces().collect());
                self.pieces.difference(&read).for_each(|&id| self.due.push_front(File::Piece(id)));
                true
            }
        }
    }
}

impl File {
    fn name(self) -> String {
        match self {
            Self::Segment(span) => span.name(),
            Self::Landmark(batch) => landmark::name(batch),
            Self::Piece(id) => id.name(),
        }
    }
}
