//! What happens to a node.

use std::time::Duration;

use crank_kernel::{BatchIndex, Era, Fetched, KernelId};
use serde::{Deserialize, Serialize};

use crate::{Entry, Message, NodeId, Operation, Ran, Ticket, Usage, Wanted, WriteId, archive};

/// One thing for [`Node::handle`](crate::Node::handle).
#[derive(Debug)]
pub enum Event {
    /// A client wants something.
    Client {
        /// Names the operation in its reply.
        ticket: Ticket,
        /// The kernel that it is for.
        kernel: KernelId,
        /// What to do.
        operation: Operation,
        /// How long it may have waited on this machine already, in a socket or a queue.
        age: Duration,
        /// After this long, it is answered `Refused` or `Unknown`.
        patience: Duration,
    },
    /// A message came from a node. Messages may be lost, repeated, reordered or very late.
    Message(NodeId, Message),
    /// The connection to a node closed or fell silent, so it has probably died or been cut off. A hint that only saves time.
    PeerLost(NodeId),
    /// A message from a node is still arriving, and has been for a while. So that node lives, and whatever else it
    /// has said waits behind. A hint that only saves time.
    PeerSending(NodeId),
    /// A later process has taken a node's place, and the earlier one may still run. What the node has
    /// promised so far no longer counts. The driver must pass on nothing that the earlier one says from now on.
    PeerSuperseded(NodeId),
    /// An operator has given up a node's disk, so nobody is to wait for it until it is next superseded. The driver must
    /// have saved that it bars the node's process, and must tell each peer so ahead of any later message.
    DiskLost(NodeId),
    /// The door now refuses the tokens of all revocations up to this one. The numbers rise, alike on all nodes.
    Revoked(u64),
    /// Every node knows this version of the rules, and every kernel is to run under it. Every shard is to hear it.
    Rules(u8),
    /// This [`Write`](crate::Write), and all before it, are on disk and synced.
    Written(WriteId),
    /// The process has used so much of its machine since the last of these. Every shard is to hear it.
    Usage(Usage),
    /// An entry was read back from the log.
    Read(KernelId, Entry),
    /// The disk has run short of room, or has room again.
    DiskFull(bool),
    /// Whether the node has yet to open the connections that it would need to lead or carry. Every shard is to hear it.
    Cold(bool),
    /// The process now has so much memory left.
    Memory(crank_kernel::Memory),
    /// A [`Run`](crate::Run) was performed.
    Ran(Ran),
    /// An [`Outbound`](crate::Outbound) call has ended.
    Fetched {
        /// Whose it was.
        kernel: KernelId,
        /// The leadership that wanted it.
        term: u64,
        /// What came of it.
        fetched: Box<Fetched>,
    },
    /// A kernel's archive has news.
    Archive(KernelId, archive::Report),
    /// The answer to [`Effect::Inquire`](crate::Effect::Inquire): the latest batch that anyone knows to be committed.
    Reached(KernelId, (Era, BatchIndex)),
    /// An operator acts on this node's replica of a kernel.
    Intervene(KernelId, Intervention),
    /// A kernel's replicas are wanted somewhere else, or under another leader. Every shard is to hear it.
    Place(KernelId, Wanted),
    /// A recovery has begun. From now on no replica votes, runs or serves, and the logs stay as they are.
    Seal,
    /// The node is about to stop: hand over every leadership, and take none.
    Drain,
    /// The node is about to stop: answer every client now, as at the end of its patience.
    Farewell,
    /// The node has drained, and takes the next step. [`Node::has_done`](crate::Node::has_done) says when to go on.
    Stop(Stop),
}

/// The steps of a clean stop, in order. To cut either short loses nothing, but may keep another build from taking over.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    /// Have each kernel take a checkpoint.
    Checkpoint,
    /// Save each replica's last hash, and vote for no other.
    Close,
}

/// What an operator can do to one replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intervention {
    /// Rebuild it, if it has halted.
    Repair,
    /// As a drill, silently alter its next state write.
    Diverge,
    /// As a drill, panic in its kernel's next run.
    Panic,
    /// As a drill, flip a bit in its memory of the log.
    Flip(Flip),
}

/// Which bit a drill flips.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flip {
    /// In which batch, counting back from the last, which is 0.
    pub back: u16,
    /// Whether in that batch's hash, and not in its bytes.
    pub in_hash: bool,
    /// Which bit. The count wraps around.
    pub bit: u32,
}
