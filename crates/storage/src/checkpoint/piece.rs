//! A run of records in one compressed file.

use std::ops::Range;

use bytes::Bytes;
use crank_kernel::Hash;
use serde::{Deserialize, Serialize};

use super::{CheckpointError, PIECES, Pieces};
use crate::envelope::{self, Damage, Kind};
use crate::packing::{self, Effort, Packer};

const KIND: Kind = *b"CWCP";

/// A key and its value, or none if it was removed.
pub(crate) type Row<'a> = (&'a [u8], Option<&'a [u8]>);

/// The hash of a piece's file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PieceId(Hash);

/// A piece being filled.
#[derive(Default)]
pub(super) struct Draft(Vec<u8>);

/// An unpacked piece, and a place in it.
#[derive(Default)]
pub(super) struct Rows {
    bytes: Vec<u8>,
    /// Where the current row and its parts are. It is empty before the first.
    row: Range<usize>,
    key: Range<usize>,
    value: Option<Range<usize>>,
}

/// What a piece holds, counted as a [`Layer`](super::Layer) does.
#[derive(Default)]
pub(super) struct Contents {
    pub bytes: u64,
    pub records: u64,
    pub removals: u64,
    pub last_key: Vec<u8>,
}

impl PieceId {
    /// The id of the piece in a file.
    pub fn of(file: &[u8]) -> Self {
        Self(Hash::of(file))
    }

    /// The name of its file.
    pub fn name(self) -> String {
        format!("{PIECES}/{}", self.0)
    }

    /// The reverse of [`name`](Self::name).
    pub fn parse(name: &str) -> Option<Self> {
        name.strip_prefix(PIECES)?.strip_prefix('/')?.parse().ok().map(Self)
    }

    /// Whether a file is this piece, intact.
    pub fn names(self, file: &[u8]) -> bool {
        Self::of(file) == self
    }
}

impl From<Hash> for PieceId {
    fn from(hash: Hash) -> Self {
        Self(hash)
    }
}

impl From<PieceId> for Hash {
    fn from(id: PieceId) -> Self {
        id.0
    }
}

impl Draft {
    pub fn push(&mut self, (key, value): Row<'_>) {
        let row = (serde_bytes::Bytes::new(key), value.map(serde_bytes::Bytes::new));
        crank_kernel::append_encoded(&mut self.0, &row);
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Returns the file, and starts again.
    pub fn finish(&mut self) -> Bytes {
        let mut packer = Packer::new(self.0.len(), Effort::Least);
        packer.push(&self.0);
        self.0.clear();
        envelope::wrap(KIND, &packer.finish())
    }
}

impl Rows {
    /// Goes to before the first row of another piece.
    pub fn open(&mut self, id: PieceId, pieces: Pieces<'_>) -> Result<(), CheckpointError> {
        let file = pieces(id)?.filter(|file| id.names(file)).ok_or(CheckpointError::Piece(id))?;
        self.row = 0..0;
        let packed = envelope::unwrap_named(KIND, &file)?;
        Ok(packing::unpack(packed, packing::UNPACKED_BYTES_MAX, &mut self.bytes)?)
    }

    /// Goes to the next row, and says whether there is one.
    pub fn advance(&mut self) -> Result<bool, Damage> {
        let (start, all) = (self.row.end, &self.bytes[..]);
        if start == all.len() {
            return Ok(false);
        }
        let ((key, value), rest) = take(&all[start..])?;
        let place = |part: &[u8]| {
            let start = part.as_ptr().addr() - all.as_ptr().addr();
            start..start + part.len()
        };
        self.row = start..all.len() - rest.len();
        (self.key, self.value) = (place(key), value.map(place));
        Ok(true)
    }

    pub fn key(&self) -> &[u8] {
        &self.bytes[self.key.clone()]
    }

    pub fn row(&self) -> Row<'_> {
        (self.key(), self.value.clone().map(|value| &self.bytes[value]))
    }

    pub fn is_at_first(&self) -> bool {
        self.row.start == 0
    }

    pub fn skip_rest(&mut self) {
        self.row.end = self.bytes.len();
    }

    /// Goes through all the rows, and checks their order.
    pub fn contents(&self) -> Result<Contents, Damage> {
        let mut contents = Contents { bytes: self.bytes.len() as u64, ..Contents::default() };
        let (mut rest, mut last) = (&self.bytes[..], None);
        while !rest.is_empty() {
            let (key, value);
            ((key, value), rest) = take(rest)?;
            Damage::unless(last.replace(key) < Some(key), "its records are out of order")?;
            contents.records += 1;
            contents.removals += u64::from(value.is_none());
        }
        Ok(Contents { last_key: last.unwrap_or_default().to_vec(), ..contents })
    }
}

fn take(bytes: &[u8]) -> Result<(Row<'_>, &[u8]), Damage> {
    postcard::take_from_bytes(bytes).map_err(Damage::new)
}
