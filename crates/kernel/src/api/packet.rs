//! What one kernel sends to another.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BatchIndex, Era, KernelId};

/// A stretch of the stream from one kernel to another, and an ack for the stream the other way.
///
/// Packets may be lost, repeated and reordered. Messages are numbered from 1, and the receiver takes
/// only the next number, so none of that shows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packet {
    /// The sender.
    pub from: KernelId,
    /// The receiver.
    pub to: KernelId,
    /// The sender's era.
    pub era: Era,
    /// The sender's last batch when this left. A history that holds this packet must hold that batch.
    pub batch: BatchIndex,
    /// The [start](crate::Hash::short) of that batch's hash, since a deposed leader's log uses numbers again.
    #[serde(with = "crank_abi::words")]
    pub hash: u64,
    /// The number of the sender's last [cut](crate::Command::Cut) by then.
    pub cut: u64,
    /// The sender has taken in the receiver's messages up to this number.
    pub ack: u64,
    /// The number of the first message here or, if there is none, of the next that will be sent.
    pub first: u64,
    /// How many messages are here.
    pub count: u32,
    /// The messages, which only kernels read.
    pub messages: Bytes,
    /// The sender asks where the receiver stands, and gets a packet back even if this one is empty.
    pub probe: bool,
    /// The sender has missed messages, and asks for all after `ack` again. The kernel sets this when
    /// it sees a gap; it is the receiver's node that acts on it, with [`Query::Resend`](crate::Query).
    pub resend: bool,
}

/// Where the two streams between this kernel and another stand.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPosition {
    /// The other kernel.
    pub peer: KernelId,
    /// The number of the last message sent to it.
    pub sent: u64,
    /// The last of those that it has acknowledged.
    pub acked: u64,
    /// The number of the last message taken in from it.
    pub received: u64,
}
