//! What the archives of one kernel say to each other.
//!
//! Whoever lacks something asks, and asks again. The other side only ever answers, so any message may be
//! lost, repeated or late.

use bytes::Bytes;
use crank_kernel::BatchIndex;
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Manifest, PieceId};
use crate::envelope::{self, Kind};
use crate::stored::Stretch;
use crate::{Damage, Signature};

const KIND: Kind = *b"CWAM";

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// Have you a kept checkpoint that is this new? Silence means no.
    AskCheckpoint { at_least: BatchIndex },
    /// I have this one, and will hold on to its pieces while you fetch them.
    Offer(Box<Manifest>),
    /// Send me a window of this file.
    Want { file: File, offset: u64 },
    /// A chunk of it.
    Supply { file: File, chunk: Chunk },
    /// I have no intact copy. If it is a segment, my history goes on at `next`, which is the wanted
    /// batch itself if I have yet to come that far. If I know that nobody has it, that is so up to `lost_before`.
    Deny { file: File, next: Option<BatchIndex>, lost_before: Option<BatchIndex> },
    /// You need no segment of this stretch: the shared store has them.
    Stored(Stretch),
    /// I have sealed this checkpoint. It is said once, unasked.
    Signed { batch: BatchIndex, signature: Signature },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum File {
    Piece(PieceId),
    /// The segment that holds this batch.
    Segment(BatchIndex),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub offset: u64,
    pub bytes: Bytes,
    /// Where the chunks that were sent along with this one end.
    pub window_end: u64,
    pub file_bytes: u64,
}

impl Message {
    pub fn encode(&self) -> Bytes {
        envelope::wrap(KIND, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        envelope::unwrap(KIND, bytes)
    }
}
