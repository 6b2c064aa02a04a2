//! Exports a cluster's history, and replays it offline.
//!
//! ```text
//! index.json                      the settings, where each kernel ends, and every file's hash
//! kernels/7/history/FIRST-LAST    kernel 7's batches, from the first on, with their chain hashes
//! kernels/7/checkpoint            its newest kept checkpoint, so that replay need not start there,
//! kernels/7/pieces/HASH           and that checkpoint's records
//! ```
//!
//! [`export()`] gathers these from the replicas. An [`Export`] needs nothing else: the modules are in the
//! batches that installed them. Nothing is signed yet, so a replay proves that the history is intact and
//! follows from its inputs, not who made it.

mod export;
mod index;
mod progress;
mod replay;
mod source;
mod verdict;

pub use crank_storage::ObjectStore;
pub use export::{ExportError, Exported, export};
pub use index::IndexError;
pub use progress::Progress;
pub use replay::{Export, Options};
pub use source::Origin;
pub use verdict::{End, Finding, Replayed, Verdict};
