//! Records in the order of their keys, cut into pieces.

use bytes::Bytes;
use crank_kernel::Record;
use serde::{Deserialize, Serialize};

use super::piece::{Draft, Rows};
use super::{CheckpointError, PieceId, Pieces};

/// What one checkpoint changed, or several that were merged.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layer {
    pub pieces: Vec<PieceId>,
    /// How many rounds of merging made it.
    pub tier: u8,
    /// Before compression, so that no decision depends on zstd's version.
    pub bytes: u64,
    pub records: u64,
    /// How many of the records say that their key was removed.
    pub removals: u64,
}

/// Reads a layer, holding one piece at a time.
pub(super) struct Cursor<'a> {
    unread: std::slice::Iter<'a, PieceId>,
    rows: Rows,
}

impl Layer {
    /// Cuts sorted records into pieces, and hands each to `put` as soon as it is full.
    pub fn write<E>(
        records: impl Iterator<Item = Result<Record, E>>,
        piece_bytes: usize,
        mut put: impl FnMut(PieceId, Bytes) -> Result<(), E>,
    ) -> Result<Self, E> {
        let mut layer = Self::default();
        let mut draft = Draft::default();
        let mut records = records.peekable();
        while let Some(record) = records.next().transpose()? {
            draft.push(&record);
            layer.records += 1;
            layer.removals += u64::from(record.value.is_none());
            if draft.bytes() >= piece_bytes || records.peek().is_none() {
                layer.bytes += draft.bytes() as u64;
                let file = draft.finish();
                let id = PieceId::of(&file);
                layer.pieces.push(id);
                put(id, file)?;
            }
        }
        Ok(layer)
    }

    /// A layer and its files, in memory.
    pub fn draft(
        records: impl IntoIterator<Item = Record>,
        piece_bytes: usize,
    ) -> (Self, Vec<Bytes>) {
        let mut files = Vec::new();
        let Ok(layer) = Self::write(records.into_iter().map(Ok), piece_bytes, |_, file| {
            files.push(file);
            Ok::<_, std::convert::Infallible>(())
        });
        (layer, files)
    }

    pub(super) fn cursor(&self) -> Cursor<'_> {
        Cursor { unread: self.pieces.iter(), rows: Rows::default() }
    }
}

impl Cursor<'_> {
    pub fn take(&mut self, pieces: Pieces<'_>) -> Result<Option<Record>, CheckpointError> {
        loop {
            if let Some(record) = self.rows.take()? {
                return Ok(Some(record));
            }
            let Some(&id) = self.unread.next() else { return Ok(None) };
            self.rows = Rows::open(id, pieces)?;
        }
    }
}
