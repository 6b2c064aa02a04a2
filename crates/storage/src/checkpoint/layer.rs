//! Records in the order of their keys, cut into pieces.

use bytes::Bytes;
use crank_kernel::Record;
use serde::{Deserialize, Serialize};

use super::piece::{Contents, Draft, Rows};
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
    /// The piece and all its rows, if the last record that was taken is its first.
    opened: Option<(PieceId, Rows)>,
}

/// Cuts sorted records into pieces.
pub(super) struct Writer {
    layer: Layer,
    draft: Draft,
    piece_bytes: usize,
}

impl Layer {
    /// A layer and its files, in memory.
    pub fn draft(
        records: impl IntoIterator<Item = Record>,
        piece_bytes: usize,
    ) -> (Self, Vec<Bytes>) {
        let mut writer = Writer::new(piece_bytes);
        let mut files: Vec<_> = records.into_iter().filter_map(|it| writer.push(&it)).collect();
        files.extend(writer.cut());
        (writer.finish(), files.into_iter().map(|(_, file)| file).collect())
    }

    pub(super) fn cursor(&self) -> Cursor<'_> {
        Cursor { unread: self.pieces.iter(), rows: Rows::default(), opened: None }
    }
}

impl Writer {
    pub fn new(piece_bytes: usize) -> Self {
        Self { layer: Layer::default(), draft: Draft::default(), piece_bytes }
    }

    /// Adds a record, and returns the piece and its file if that filled one.
    pub fn push(&mut self, record: &Record) -> Option<(PieceId, Bytes)> {
        self.draft.push(record);
        self.layer.records += 1;
        self.layer.removals += u64::from(record.value.is_none());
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

impl Cursor<'_> {
    pub fn take(&mut self, pieces: Pieces<'_>) -> Result<Option<Record>, CheckpointError> {
        self.opened = None;
        loop {
            if let Some(record) = self.rows.take()? {
                return Ok(Some(record));
            }
            let Some(&id) = self.unread.next() else { return Ok(None) };
            self.rows = Rows::open(id, pieces)?;
            self.opened = Some((id, self.rows.clone()));
        }
    }

    /// The piece that begins with the last record that was taken, if one does.
    pub fn opened(&self) -> Option<&(PieceId, Rows)> {
        self.opened.as_ref()
    }

    /// Passes over the rest of the piece that is being read.
    pub fn skip_piece(&mut self) {
        self.rows = Rows::default();
    }
}
