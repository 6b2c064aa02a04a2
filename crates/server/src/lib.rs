//! Threads, sockets and HTTP: the thin shell around a [`Node`](crank_node::Node).
//!
//! Everything that decides anything is in the node. This crate brings it events and the time, and
//! carries out its effects:
//!
//! ```text
//!   clients ─▶ http ──┐             ┌─▶ log_writer   one thread, one sync for all that is queued
//!                     ├─▶ inbox ─▶ driver ─▶ runs    a thread for each kernel
//!   peers ───▶ peer ──┘     ▲       ├─▶ archives     a pool; each kernel's orders in turn
//!                           │       └─▶ peers' sockets, and clients' replies
//!                           └── what the three on the right have done
//! ```
//!
//! Before any of that, `join` gets the node its number and the cluster map, and `control` keeps the map.
//! In a secure cluster, `trust` stands before both ports.
//!
//! Sockets are read on a Tokio runtime. Nothing on the driver's thread ever blocks but its sleep.
//!
//! The process is crash-only: a panic on any thread, or a disk that fails, ends it at once, since a
//! node that has lost a thread would otherwise go on voting for work that it no longer does. A clean
//! stop saves the cluster time, and lets any other build take over.

mod absence;
mod catalog;
mod checkpoint_queue;
mod cluster;
mod compiler;
mod crash;
mod custody;
mod folder_watch;
mod generations;
mod given_up;
mod http;
mod indexer;
mod inherited;
mod listen;
mod memory;
mod metrics;
mod outbound;
mod past_reads;
mod peer;
mod porch;
mod privacy;
mod process_limits;
mod programs;
mod pulse;
mod restoring;
mod restraint;
mod runtime;
mod runtimes;
mod server;
mod settings;
mod snapshot_notes;
mod stderr;
mod store_notes;
mod stored_revocations;
mod succession;
mod tail_sending;
mod timeouts;
mod tracer;
mod trial;
mod turns;
mod upgrading;

pub use cluster::join::readdress;
pub use cluster::trust::Security;
pub use crank_storage::store_of;
pub use custody::Archiving;
pub use generations::{FIRST_MAP, Holding, NodeState, REPORT};
pub use given_up::fact_of_dead;
pub use http::{Offline, describe_command, describe_outcome};
pub use inherited::Inherited;
pub use outbound::{Allowed, Secrets, play_call};
pub use past_reads::{PAST_READS_SUBCOMMAND, serve_past_reads};
#[doc(hidden)]
pub use peer::reframe;
pub use process_limits::lower_limit;
pub use programs::Programs;
pub use restoring::{facts_of_recovery, was_accepted};
pub use server::{StartError, serve};
pub use settings::{Explaining, Settings, Shape, Threads};
pub use snapshot_notes::{note as snapshot_note, snapshots_in, was_dropped};
pub use stderr::Stderr;
pub use stored_revocations::{revocation_of_all_but, stored_revocations};
pub use succession::{ask_of, first_listener, heeds_of_folder, whereabouts};
pub use tracer::Otlp;
pub use trial::Trial;
pub use upgrading::{OldFolder, has_shared_store};
