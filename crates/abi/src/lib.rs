//! What host and actor code say to each other.
//!
//! A module exports its memory and one function, and imports at most three:
//!
//! ```text
//! export crank_run(length: i32) -> i32        run one crank; returns DONE or WAITING
//! import crank.take(pointer: i32)             copy the pending bytes into guest memory
//! import crank.ask(pointer, length) -> i32    put one question; returns the length of its answer
//! import crank.ask_into(pointer, length, answer, capacity) -> i32    the same, and take the answer if it fits
//! ```
//!
//! When `crank_run` starts, the pending bytes are an [`Entry`] of the given length. After an `ask`
//! they are the answer to that [`Ask`]. Entries, asks and answers are [postcard]. The values inside
//! them (arguments, results, state) are CBOR, which the host stores and hashes but never interprets.
//!
//! Byte fields are marked `serde_bytes`. That leaves the encoding as it is, but has them copied
//! whole instead of a byte at a time.
//!
//! These encodings are part of the rules that a history is replayed under: add variants at the end,
//! and never reorder them. Any other change needs a new [`VERSION`].

mod ask;
mod branch;
mod entry;
mod escrow;
mod failure;
mod fetch;
mod manifest;
mod placement;
mod version;
pub mod words;

pub use ask::{Ask, CallId, Called, Envelope, HAS, LogLevel, OwnState, PROBE, Rows, TimerId};
pub use branch::{BRANCH_SUFFIX_BYTES_MAX, Location, branch_id, home_id, parse_branch_id};
pub use entry::{Address, Caller, Cause, Conversion, Direction, Entry, Scene};
pub use escrow::{
    ChangeKind, EscrowAsk, HoldEnd, HoldId, Leg, Progress, Splitting, Standing, Totals,
    amount_head, read_amounts, read_amounts_with, write_amount,
};
pub use failure::{Failure, FailureKind};
pub use fetch::{
    FETCH_BYTES_MAX, HeaderPart, HttpAnswer, HttpRequest, HttpResponse, SECRET_OPENING,
};
pub use manifest::{
    Access, ActorType, FUEL_FACTOR_MAX, Manifest, Map, Method, MethodKind, Migration,
};
pub use placement::{SLOTS, Slot, VatId, VatRule, Vats, prefix_of};
pub use version::{REPORTS_TIME, VERSION, VERSION_MARK, split_version};

/// The only module that a guest may import from.
pub const IMPORT_MODULE: &str = "crank";
/// The import that puts a question to the host.
pub const IMPORT_ASK: &str = "ask";
/// The import that asks, and also takes the answer if it fits the given buffer.
pub const IMPORT_ASK_INTO: &str = "ask_into";
/// The import that copies the pending bytes into guest memory.
pub const IMPORT_TAKE: &str = "take";
/// The export that runs one crank.
pub const EXPORT_RUN: &str = "crank_run";
/// The export that names the guest's memory.
pub const EXPORT_MEMORY: &str = "memory";

/// Returned by `crank_run`: the handler has ended, and its memory can be forgotten.
pub const DONE: i32 = 0;
/// Returned by `crank_run`: the handler awaits a reply, and its memory becomes a task.
pub const WAITING: i32 = 1;

/// The detail of a refusal that holds for all actors of one type on a kernel. The Rust client then sends that kernel less.
pub const KERNEL_IS_FULL: &str = "this actor's kernel has too much waiting; retry after a pause";
