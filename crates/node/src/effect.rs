//! What a node wants done.

use std::sync::Arc;

use crank_kernel::{BatchIndex, KernelId};

use crate::excerpt::Excerpt;
use crate::{Message, NodeId, Outbound, Remark, Reply, Run, Ticket, Write, archive};

/// One thing from [`Node::poll`](crate::Node::poll).
///
/// The node has already waited for whatever an effect depends on, so the driver needs no order
/// between effects of different kinds.
#[derive(Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "most are messages, and a box would cost each an allocation"
)]
pub enum Effect {
    /// Send a message to another node, or drop it if the connection is down or full. One for this node
    /// is for another of its [`Shards`](crate::Shards).
    Send(NodeId, Message),
    /// Answer a client.
    Reply(Ticket, Reply),
    /// Write to the log, in order, then report [`Event::Written`](crate::Event::Written).
    Write(Write),
    /// Read this entry back from the log, and report [`Event::Read`](crate::Event::Read) if it is there.
    Read(KernelId, BatchIndex),
    /// [Perform](Run::perform) this on any thread, then report [`Event::Ran`](crate::Event::Ran).
    Run(Run),
    /// Pass this to the kernel's archive, in order.
    Archive(KernelId, archive::Order),
    /// Add this to the kernel's index, in order. Its batch has been released.
    Index(KernelId, Arc<Excerpt>),
    /// Call a server outside until there is an answer, then report [`Event::Fetched`](crate::Event::Fetched).
    CallOut(Box<Outbound>),
    /// Give up the calls that this kernel has asked for so far. They are the next leader's now.
    HangUp(KernelId),
    /// Ask the other nodes and the shared store how far this kernel had got, then report [`Event::Reached`](crate::Event::Reached).
    Inquire(KernelId),
    /// Something worth a log line or a counter has happened.
    Remark(KernelId, Remark),
}
