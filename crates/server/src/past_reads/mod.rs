//! Reads of a snapshot.
//!
//! Such a read takes a replay of the actor's kernel, which must cost settlements nothing. So a child process runs it, with a low priority and a limit
//! on memory. The reader's token may not read history, so the child has no token: it asks this node for each file, through a pipe.

mod child;
mod parent;

use crank_audit::SnapshotCut;
use crank_kernel::{ActorId, KernelId, Query};
use crank_node::{NodeId, Reply};
use serde::{Deserialize, Serialize};

pub use self::child::serve_past_reads;
pub(crate) use self::parent::PastReads;

/// The server starts its own program as `PROGRAM read-past --gently=NICENESS --memory-mib=MIB`, which must then call
/// [`serve_past_reads`].
pub const PAST_READS_SUBCOMMAND: &str = "read-past";

/// One read, from the parent.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Read {
    snapshot: SnapshotCut,
    kernel: KernelId,
    query: Query,
}

/// From the child.
#[derive(Serialize, Deserialize)]
enum Step {
    /// Get this path from that node. The parent answers with a `Relayed`.
    Get(NodeId, String),
    /// Ask the indexes about an actor's branches on so many kernels. The parent answers with an `Option<BranchBooks>` for each.
    Branches(ActorId, u32),
    Done(Result<Reply, Unread>),
}

/// Why a read has no answer.
#[derive(Clone, Serialize, Deserialize)]
enum Unread {
    Absent(String),
    Unavailable(String),
}

/// A message on either pipe is its length in four bytes, and then postcard.
fn frame(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).expect("it encodes");
    let length = u32::try_from(bytes.len() - 4).expect("no file is so large");
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes
}
