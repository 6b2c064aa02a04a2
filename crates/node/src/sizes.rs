//! How large anything may be on its way through a cluster, and the proof that each limit fits the next.
//!
//! ```text
//! HTTP body or line ─▶ operation ─▶ forward ─────────────────────────▶ frame
//!                          └──────┐
//! packet, answer from outside ─▶ input ─▶ batch, or log entry ─▶ append ─▶ frame
//!                                              └─▶ one write to the log
//! result or answer ─▶ reply ─────────────────────────────────────────▶ frame
//! checkpoint's piece, history's segment ─▶ chunk ────────────────────▶ frame
//! ```
//!
//! | What | At most | Who sees to it |
//! |---|---|---|
//! | A call's HTTP body, or a line of `/v1/batch` | 1 MiB of JSON | The server answers 413 |
//! | A type, id, method, key or principal | [`NAME_BYTES_MAX`] | The door, before it forwards; and the kernel |
//! | An argument | [`VALUE_BYTES_MAX`], as CBOR | The same |
//! | A module | [`MODULE_BYTES_MAX`] | The server, and the kernel |
//! | A note, a remedy | 1 KiB, 16 KiB | The kernel. The server takes 64 KiB for a directive |
//! | Any operation, encoded | [`INPUT_BYTES_MAX`] | The door |
//! | A packet | [`PACKET_BYTES_MAX`] and one message | The kernel that sends it |
//! | An answer from outside | 256 KiB, and 16 KiB of headers | The server |
//! | A batch | `batch_bytes`, one packet and one client's input | The leader, by encoded size |
//! | `batch_bytes` | [`BATCH_BYTES_MAX`] | The node, as it starts |
//! | An append | 512 KiB of entries, or one entry | Raft |
//! | One write to the log | [`LOG_WRITE_BYTES_MAX`], or one replica's share | The server |
//! | A result | [`VALUE_BYTES_MAX`] | The kernel |
//! | The results of all branches, in a combined read | [`BRANCH_RESULTS_BYTES_MAX`] | The door |
//! | An answer for another node | [`ANSWER_BYTES_MAX`] | The replica refuses it, and names the node to ask |
//! | A chunk of a file | 512 KiB | The archive |
//! | A frame | [`FRAME_BYTES_MAX`] | The driver drops a larger one |
//!
//! The assertions below hold this crate's limits to each other. A limit that is defined in the server has its
//! assertion beside it. The limits of pieces and segments are the archive's own.

use crank_kernel::{MODULE_BYTES_MAX, NAME_BYTES_MAX, PACKET_BYTES_MAX, VALUE_BYTES_MAX};
use serde::Serialize;

use crate::consensus::{APPEND_BYTES, APPENDS_IN_FLIGHT};

/// The most that one encoded message between nodes may take. A driver drops a larger one.
pub const FRAME_BYTES_MAX: usize = 64 << 20;

/// The largest encoded operation or input. A module is the largest that is of any use.
pub const INPUT_BYTES_MAX: usize = MODULE_BYTES_MAX + HEADROOM_BYTES;

/// The most that [`Limits::batch_bytes`](crate::Limits::batch_bytes) may be.
pub const BATCH_BYTES_MAX: usize = 16 << 20;

/// The largest encoded answer that a replica sends to another node.
pub const ANSWER_BYTES_MAX: usize = FRAME_BYTES_MAX - HEADROOM_BYTES;

/// The most that the results of an actor's branches may have together. They go to its home in one operation.
pub const BRANCH_RESULTS_BYTES_MAX: usize = 14 << 20;

/// A driver takes no further [`Write`](crate::Write) into one sync once it has this much.
pub const LOG_WRITE_BYTES_MAX: usize = 256 << 20;

/// An index writes a kernel's [excerpts](crate::excerpt) to its disk once they take this much memory.
pub const INDEX_RUN_BYTES: usize = 2 << 20;

/// Far more than all that is wrapped around a payload: numbers, hashes, names and a list of members.
const HEADROOM_BYTES: usize = 64 << 10;

/// A call, or a message between actors: a sender, a key, a receiver, a method and a value.
const CALL_BYTES_MAX: usize = VALUE_BYTES_MAX + 8 * NAME_BYTES_MAX;

/// The undos that a reply or a forward carries.
const UNDOS_BYTES_MAX: usize = VALUE_BYTES_MAX;

/// The largest input that no client sends.
pub const PACKET_INPUT_BYTES_MAX: usize =
    PACKET_BYTES_MAX + CALL_BYTES_MAX + UNDOS_BYTES_MAX + HEADROOM_BYTES;

/// The largest encoded batch. The packet that fills a batch may still be followed by one client's input.
const ENTRY_BYTES_MAX: usize =
    BATCH_BYTES_MAX + PACKET_INPUT_BYTES_MAX + INPUT_BYTES_MAX + HEADROOM_BYTES;

/// What raft-engine takes in one write.
pub const ENGINE_WRITE_BYTES_MAX: usize = i32::MAX as usize;

const _: () = {
    assert!(CALL_BYTES_MAX + HEADROOM_BYTES <= INPUT_BYTES_MAX);
    assert!(INPUT_BYTES_MAX + HEADROOM_BYTES <= FRAME_BYTES_MAX);
    assert!(PACKET_INPUT_BYTES_MAX + HEADROOM_BYTES <= FRAME_BYTES_MAX);
    assert!(APPEND_BYTES as usize <= ENTRY_BYTES_MAX);
    assert!(ENTRY_BYTES_MAX + HEADROOM_BYTES <= FRAME_BYTES_MAX);
    assert!(LOG_WRITE_BYTES_MAX + APPENDS_IN_FLIGHT * ENTRY_BYTES_MAX <= ENGINE_WRITE_BYTES_MAX);
    assert!(BRANCH_RESULTS_BYTES_MAX + CALL_BYTES_MAX + HEADROOM_BYTES <= INPUT_BYTES_MAX);
    assert!(VALUE_BYTES_MAX + HEADROOM_BYTES <= ANSWER_BYTES_MAX);
};

/// How many bytes a value takes in a batch or a frame. Strings and payloads are counted, not copied.
pub fn encoded_bytes(value: &impl Serialize) -> usize {
    let size = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, size).expect("our own types always encode")
}
