//! Exports a cluster's history, and replays, proves and explains it offline.
//!
//! ```text
//! index.json                      the settings, where each kernel ends, and every file's hash
//! kernels/7/history/FIRST-LAST    kernel 7's batches, from the first on, with their chain hashes
//! kernels/7/checkpoints/BATCH     checkpoints along the way, so that replay need not start there,
//! kernels/7/pieces/HASH           and their records
//! ```
//!
//! [`export()`] gathers these from the replicas. An [`Export`] needs nothing else: the modules are in the
//! batches that installed them. A replay proves that the history follows from its inputs. That it is the
//! one that happened takes [signatures](Export::check_signatures) and [receipts](Auditor::replay_against).
//!
//! An [`Auditor`] answers questions about a [`History`]: an export, or a live cluster's. Only inputs are
//! recorded, so every answer comes from running some of them again.
//!
//! | Question | Method | File |
//! |---|---|---|
//! | Is it all true? | [`replay`](Auditor::replay) | `replay.rs`, `streams.rs` |
//! | What did this request cause? | [`trace`](Auditor::trace) | `trace/` |
//! | Which request had this key? | [`request_with_key`](Auditor::request_with_key) | `trace/key.rs` |
//! | What did this actor hold then? | [`state`](Auditor::state) | `actor.rs` |
//! | What changed it? What ran lately? | [`changes`](Auditor::changes), [`deliveries`](Auditor::deliveries) | `listing.rs` |
//! | What would this fix have done? | [`what_if`](Auditor::what_if) | `what_if.rs` |
//! | Where did this replica go wrong? | [`divergence`](Auditor::divergence) | `divergence.rs` |
//! | What was there at a snapshot? | [`tabulate_snapshot`](Auditor::tabulate_snapshot) | `snapshot/` |
//! | What is there now? | [`tabulate_cut`](Auditor::tabulate_cut) | `snapshot/questions.rs` |
//! | Anything else, in SQL | [`tabulate`](Auditor::tabulate) | `tables/` |

mod actor;
mod auditor;
mod conversion;
mod cursor;
mod cut;
mod divergence;
mod earlier;
mod excerpts;
mod export;
mod files;
mod given_up;
mod history;
mod index;
mod keyring;
mod legend;
mod listing;
mod live;
mod majority;
mod origin;
mod progress;
mod reading;
mod receipts;
mod recovery;
mod replay;
mod restore;
mod sequel;
mod shortfall;
mod signatures;
mod snapshot;
mod source;
mod streams;
mod sweep;
mod tables;
mod trace;
mod verdict;
mod view;
mod what_if;

pub use actor::{Part, Row, Snapshot};
pub use auditor::{AuditError, Auditor, Budget, Period, bytes_to_replay};
pub use conversion::{Begun, Conversion, ConversionError, OldKernel};
pub use crank_storage::{ObjectStore, SharedStore};
pub use divergence::{Divergence, FirstDifference, StepView};
pub use export::{ExportError, Exported, export, export_until};
pub use history::Export;
pub use index::{Endorsement, IndexError};
pub use keyring::{Holders, Keyring, NodeKey};
pub use legend::read_key;
pub use listing::{Page, Paging};
pub use live::Live;
pub use origin::Origin;
pub use progress::Progress;
pub use reading::{History, Outline};
pub use receipts::{Checked, Receipt};
pub use recovery::{Keepers, Kept, OfflineFolder, Recovery, RecoveryError, Sources};
pub use replay::Options;
pub use restore::{RestoreError, Restored};
pub use sequel::Sequel;
pub use signatures::Signed;
pub use snapshot::{CUT_TABLES, SnapshotCut, SnapshotReader, SnapshotRows};
pub use tables::Tabulated;
pub use trace::{Branch, EarlierAttempt, LaterCommands, Pending, Subject, Trace};
pub use verdict::{End, Finding, Replayed, Streams, Verdict};
pub use view::{
    AlarmView, CallView, Change, DeliveryView, EventView, FetchView, Json, LogView, MessageView,
    OutcomeView, SentView, WriteView,
};
pub use what_if::{AmountView, ConductView, Difference, TimerView, WhatIf};
