//! A run of records in one compressed file.

use bytes::Bytes;
use crank_kernel::{Hash, Record};
use serde::{Deserialize, Serialize};

use super::{CheckpointError, PIECES, Pieces};
use crate::envelope::{self, Damage, Kind};

const KIND: Kind = *b"CWCP";

type Row<'a> = (&'a [u8], Option<&'a [u8]>);

/// The hash of a piece's file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PieceId(Hash);

/// A piece being filled.
#[derive(Default)]
pub(super) struct Draft(Vec<u8>);

/// What is left to read of a piece.
#[derive(Default, Clone)]
pub(super) struct Rows(Bytes);

/// What a piece holds, counted as a [`Layer`](super::Layer) does.
#[derive(Default)]
pub(super) struct Contents {
    pub bytes: u64,
    pub records: u64,
    pub removals: u64,
    pub last_key: Bytes,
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

impl Draft {
    pub fn push(&mut self, record: &Record) {
        let rows = std::mem::take(&mut self.0);
        self.0 = postcard::to_extend(&(&record.key, &record.value), rows).expect("bytes encode");
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Returns the file, and starts again.
    pub fn finish(&mut self) -> Bytes {
        let file = envelope::wrap(KIND, &envelope::pack(&self.0, envelope::Effort::Least));
        self.0.clear();
        file
    }
}

impl Rows {
    pub fn open(id: PieceId, pieces: Pieces<'_>) -> Result<Self, CheckpointError> {
        let file = pieces(id)?.filter(|file| id.names(file)).ok_or(CheckpointError::Piece(id))?;
        let packed: Bytes = envelope::unwrap(KIND, &file)?;
        Ok(Self(envelope::unpack(&packed, envelope::UNPACKED_BYTES_MAX)?))
    }

    /// Goes through all the rows, and checks their order.
    pub fn contents(&self) -> Result<Contents, Damage> {
        let mut contents = Contents { bytes: self.0.len() as u64, ..Contents::default() };
        let (mut rest, mut last) = (&self.0[..], None);
        while !rest.is_empty() {
            let (key, value): Row<'_>;
            ((key, value), rest) = postcard::take_from_bytes(rest).map_err(Damage::new)?;
            Damage::unless(last.replace(key) < Some(key), "its records are out of order")?;
            contents.records += 1;
            contents.removals += u64::from(value.is_none());
        }
        Ok(Contents { last_key: self.0.slice_ref(last.unwrap_or_default()), ..contents })
    }

    pub fn take(&mut self) -> Result<Option<Record>, Damage> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let ((key, value), rest): (Row<'_>, _) =
            postcard::take_from_bytes(&self.0).map_err(Damage::new)?;
        let record = Record {
            key: self.0.slice_ref(key),
            value: value.map(|value| self.0.slice_ref(value)),
        };
        let read = self.0.len() - rest.len();
        bytes::Buf::advance(&mut self.0, read);
        Ok(Some(record))
    }
}
