//! What a node asks of the log on its disk.
//!
//! The node reads its logs once, when it starts, and from then on keeps in memory all that is in
//! them. Checkpoints keep that small. It reads an entry again only if the copy in memory is damaged.

use bytes::Bytes;
use crank_kernel::{BatchIndex, KernelId};
use serde::{Deserialize, Serialize};

use crate::Position;

/// One entry of a kernel's log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its term and index.
    pub position: Position,
    /// An encoded [`Batch`](crank_kernel::Batch).
    pub batch: Bytes,
}

/// Numbers a node's writes, over all of its kernels.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteId(pub u64);

/// One change to one kernel's log: all of it or none, in the order of its fields.
#[derive(Debug, Clone)]
pub struct Write {
    /// To be reported once it is synced.
    pub id: WriteId,
    /// Whose log.
    pub kernel: KernelId,
    /// Drop every entry.
    pub clear: bool,
    /// Drop the entries up to and including this one.
    pub cut: Option<BatchIndex>,
    /// Drop the entries from the first of these on, and append these.
    pub entries: Vec<Entry>,
    /// Replaces the last label: the replica's term, vote and other notes, which only it reads.
    pub label: Bytes,
}

/// One kernel's log, as found on disk.
#[derive(Debug, Clone, Default)]
pub struct SavedLog {
    /// The last label written, if any was.
    pub label: Option<Bytes>,
    /// The entries, contiguous.
    pub entries: Vec<Entry>,
    /// The disk is known to have lost writes that it had synced.
    pub damaged: bool,
}
