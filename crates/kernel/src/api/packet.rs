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
    /// In a tally it has [another meaning](Self::is_search).
    pub resend: bool,
}

impl Packet {
    /// Whether it is no part of a stream, but asks for or gives an account of one, after a kernel
    /// was reopened. The kernel that asks repeats its question itself.
    pub fn is_tally(&self) -> bool {
        self.first == 0
    }

    /// Whether it is one of those that ask for a [`Search`](crate::Search), or answer one.
    pub fn is_search(&self) -> bool {
        self.is_tally() && self.resend
    }

    /// Makes the answer to a [`Search`](crate::Search) of any packet from that kernel to the asker.
    pub fn with_finding(self, finding: Bytes) -> Self {
        Self { first: 0, count: 0, messages: finding, probe: false, resend: true, ..self }
    }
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
