//! What a replica and its archive say to each other.
//!
//! The archive keeps one kernel's checkpoints and history on this node. It is slow, so it works off
//! the crank loop, taking [`Order`]s one at a time and sending [`Report`]s back in order. Archives talk
//! to each other, through their nodes, to fetch what they lack.
//!
//! ```text
//! Load ──▶ Loaded          at the start, and whenever the replica must begin again
//! Seal ──▶ Sealed          a checkpoint's root is computed, but only this replica stands behind it
//! Keep ──▶ Kept            a majority has the same root and history: now it is written, and may be shared
//! ```

use bytes::Bytes;
use crank_kernel::{BatchIndex, Delta, Hash, Kernel, Transcript};
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// From a replica to its archive.
pub enum Order {
    /// Forget what was sealed but not kept, and restore the kernel from the newest kept checkpoint.
    /// If that is damaged or too old, fetch one from a peer, for as long as it takes. The state
    /// before the first batch counts as a kept checkpoint.
    ///
    /// Until this is answered, the replica sends nothing but `Peer`, `Peers`, `Erase` and `Tick`, or
    /// another `Load` to take its place.
    Load {
        /// The log begins after this batch, so an earlier checkpoint is of no use.
        at_least: BatchIndex,
    },
    /// Compute the next checkpoint's root, and hold it and the batches that led to it until `Keep`.
    Seal {
        /// The changes since the last checkpoint that was sealed or loaded.
        delta: Delta,
        /// The batches since then. All have passed the gate.
        batches: Vec<Recorded>,
    },
    /// A majority computed the same root and history for this sealed checkpoint. Earlier ones may go.
    Keep(BatchIndex),
    /// Say if this disk has kept a checkpoint later than the given batch, unless a halt stands here.
    LookBeyond(BatchIndex),
    /// Answer every `Load` with this, even after a restart, until `Repair` or `Erase`.
    Halt(Halt),
    /// The halt is over.
    Repair,
    /// The replica was outvoted. Keep this, in place of any earlier, for whoever asks why.
    Preserve(Evidence),
    /// What the node's uploader has seen in the shared store.
    Stored {
        /// The store holds every batch up to this one.
        through: BatchIndex,
        /// The first and last batch of each segment here whose copy was read back. Only these may be deleted.
        compared: Vec<(BatchIndex, BatchIndex)>,
    },
    /// From the archive of the same kernel on another node. May be lost, repeated or reordered.
    Peer(NodeId, Bytes),
    /// The nodes to fetch from, from now on. If there are none, the replica is its whole group.
    Peers {
        /// The other members.
        members: Vec<NodeId>,
        /// Nodes that have left, and so will archive nothing that they do not have yet.
        former: Vec<NodeId>,
        /// Whether this replica is a member. If not, nobody tells it where its group has moved since.
        is_member: bool,
    },
    /// The replica has left its group: give up any load, and delete every checkpoint and all history.
    Erase,
    /// About a second has passed: retry, fill gaps in the history, scrub.
    Tick,
}

/// From an archive to its replica.
pub enum Report {
    /// The answer to `Load`.
    Loaded {
        /// The kernel.
        kernel: Box<Kernel>,
        /// The checkpoint that it came from.
        checkpoint: Checkpoint,
    },
    /// The answer to `Load` while a halt stands.
    Halted(Halt),
    /// No peer has offered a checkpoint for the `Load`, and the history leads to none. It goes on trying.
    Stranded,
    /// A peer has offered one, and its files are being fetched.
    Fetching,
    /// The answer to `Seal`. Nothing is on disk yet.
    Sealed(Checkpoint),
    /// The answer to `Keep`, once a restart would load it and its batches are in the history.
    Kept(BatchIndex),
    /// The answer to `LookBeyond`, if there is such a checkpoint: its batch.
    Beyond(BatchIndex),
    /// The answer to `Erase`.
    Erased,
    /// The history, here or in the shared store, has no gap from the first batch to this one. Reported when it
    /// changes; it falls if damage is found.
    History(BatchIndex),
    /// The answer to `Preserve`, once the evidence of this batch would outlast a restart.
    Preserved(BatchIndex),
    /// How far it has read its history since it was left alone, until it has read all. The former members must keep
    /// the rest. Reported when it changes, and ahead of `History` when it begins.
    Checking(Option<BatchIndex>),
    /// The first batch before the kept checkpoint that is not in the history here, and that a peer may
    /// hold. Reported when it changes, and ahead of the `Loaded` that leaves such a gap.
    Lacking(Option<BatchIndex>),
    /// The shared store is known to hold every batch up to this one.
    Stored(BatchIndex),
    /// The checkpoints here are damaged and cannot be built on. Seals are ignored until the next `Load`.
    Broken(String),
    /// From the driver: the archive panicked, and has forgotten all that is not on disk, any `Load` included.
    Panicked(String),
    /// For the archive of the same kernel on another node. At most about a megabyte.
    Send(NodeId, Bytes),
}

/// A checkpoint's identity.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// It is the state after this batch.
    pub batch: BatchIndex,
    /// The root of its records.
    pub root: Hash,
    /// Stands for every byte of the history that led to it. A majority must agree on this as on the root.
    pub history: Hash,
}

/// A batch as the history holds it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recorded {
    /// Its index.
    pub index: BatchIndex,
    /// The encoded [`Batch`](crank_kernel::Batch).
    pub batch: Bytes,
    /// The chain hash that a majority agreed on.
    pub hash: Hash,
}

/// Why a replica has stopped running its kernel. It is saved in the log and in the archive, so that it outlasts
/// the loss of either, and only repair removes it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halt {
    /// In words.
    pub reason: String,
    /// The first batch that differs, if it was outvoted.
    pub diverged_at: Option<BatchIndex>,
    /// The last batch that passed its gate.
    pub released: (BatchIndex, Hash),
}

/// What a replica that was outvoted had computed. A repair leaves it where it is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The batch whose hash, or state root, was outvoted.
    pub batch: BatchIndex,
    /// Its own account of the batches up to that one that it had not released, oldest first.
    pub transcripts: Vec<(BatchIndex, Transcript)>,
}

impl std::fmt::Debug for Order {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Load { at_least } => write!(formatter, "Load(at least {at_least})"),
            Self::Seal { delta, .. } => write!(formatter, "Seal({})", delta.batch()),
            Self::Keep(batch) => write!(formatter, "Keep({batch})"),
            Self::LookBeyond(batch) => write!(formatter, "LookBeyond({batch})"),
            Self::Halt(halt) => write!(formatter, "Halt({})", halt.reason),
            Self::Repair => write!(formatter, "Repair"),
            Self::Preserve(evidence) => write!(formatter, "Preserve({})", evidence.batch),
            Self::Stored { through, .. } => write!(formatter, "Stored({through})"),
            Self::Peer(node, bytes) => write!(formatter, "Peer({node}, {} bytes)", bytes.len()),
            Self::Peers { members, former, .. } => {
                write!(formatter, "Peers({:?})", [&members[..], former].concat())
            }
            Self::Erase => write!(formatter, "Erase"),
            Self::Tick => write!(formatter, "Tick"),
        }
    }
}

impl std::fmt::Debug for Report {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Loaded { checkpoint, .. } => write!(formatter, "Loaded({checkpoint:?})"),
            Self::Sealed(checkpoint) => write!(formatter, "Sealed({checkpoint:?})"),
            Self::Kept(batch) => write!(formatter, "Kept({batch})"),
            Self::Beyond(batch) => write!(formatter, "Beyond({batch})"),
            Self::Halted(halt) => write!(formatter, "Halted({})", halt.reason),
            Self::Stranded => write!(formatter, "Stranded"),
            Self::Fetching => write!(formatter, "Fetching"),
            Self::Preserved(batch) => write!(formatter, "Preserved({batch})"),
            Self::Checking(batch) => write!(formatter, "Checking({batch:?})"),
            Self::Erased => write!(formatter, "Erased"),
            Self::History(batch) => write!(formatter, "History({batch})"),
            Self::Stored(batch) => write!(formatter, "Stored({batch})"),
            Self::Lacking(batch) => write!(formatter, "Lacking({batch:?})"),
            Self::Broken(reason) => write!(formatter, "Broken({reason})"),
            Self::Panicked(message) => write!(formatter, "Panicked({message})"),
            Self::Send(node, bytes) => write!(formatter, "Send({node}, {} bytes)", bytes.len()),
        }
    }
}
