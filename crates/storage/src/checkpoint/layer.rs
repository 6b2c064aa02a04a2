//! Records in the order of their keys, cut into pieces.

use std::collections::BTreeSet;

use bytes::Bytes;
use crank_kernel::file_name;
use serde::{Deserialize, Serialize};

use super::PieceId;
use super::piece::{Contents, Draft, Row};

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
    /// The kernel's [files](crank_kernel::Files) that it adds. Each is a piece of its own, which no merge touches.
    pub files: Vec<PieceId>,
    /// Those of older layers that it removes.
    pub removed_files: Vec<PieceId>,
}

/// Cuts sorted records into pieces.
pub(super) struct Writer {
    layer: Layer,
    draft: Draft,
    piece_bytes: usize,
}

impl Layer {
    /// A layer and its files, in memory, of the keys and values that `fill` gives in order.
    pub fn draft(
        fill: impl FnOnce(&mut dyn FnMut(&[u8], Option<&[u8]>)),
        piece_bytes: usize,
    ) -> (Self, Vec<(PieceId, Bytes)>) {
        let mut writer = Writer::new(piece_bytes);
        let mut files = Vec::new();
        fill(&mut |key, value| match (file_name(key).map(PieceId::from), value) {
            (None, _) => files.extend(writer.push((key, value))),
            (Some(id), None) => writer.layer.removed_files.push(id),
            (Some(id), Some(content)) => {
                writer.layer.files.push(id);
                files.push((id, Bytes::copy_from_slice(content)));
            }
        });
        files.extend(writer.cut());
        (writer.finish(), files)
    }

    /// The kernel's files that some layers add and leave, and those that they remove from older ones.
    pub fn files_of(layers: &[Self]) -> (Vec<PieceId>, Vec<PieceId>) {
        let mut removed = BTreeSet::from_iter(layers.iter().flat_map(|it| &it.removed_files));
        let added = layers.iter().flat_map(|it| &it.files).filter(|id| !removed.remove(id));
        (added.copied().collect(), removed.into_iter().copied().collect())
    }
}

impl Writer {
    pub fn new(piece_bytes: usize) -> Self {
        Self { layer: Layer::default(), draft: Draft::default(), piece_bytes }
    }

    /// Adds a record, and returns the piece and its file if that filled one.
    pub fn push(&mut self, row: Row<'_>) -> Option<(PieceId, Bytes)> {
        self.draft.push(row);
        self.layer.records += 1;
        self.layer.removals += u64::from(row.1.is_none());
        if self.draft.bytes() >= self.piece_bytes { self.cut() } else { None }
    }

    /// Adds a piece that is already written. Returns the one before it, if that had been begun.
    pub fn push_piece(&mut self, id: PieceId, contents: &Contents) -> Option<(PieceId, Bytes)> {
        let before = self.cut();
        self.layer.pieces.push(id);
        self.layer.bytes += contents.bytes;
        self.layer.records += contents.records;
        self.layer.removals += contents.removals;
        before
    }

    /// Ends the piece that has been begun, if one has.
    pub fn cut(&mut self) -> Option<(PieceId, Bytes)> {
        (self.draft.bytes() > 0).then(|| {
            self.layer.bytes += self.draft.bytes() as u64;
            let file = self.draft.finish();
            let id = PieceId::of(&file);
            self.layer.pieces.push(id);
            (id, file)
        })
    }

    pub fn finish(self) -> Layer {
        assert_eq!(self.draft.bytes(), 0, "the last piece was cut");
        self.layer
    }
}
