//! What a node keeps on disk.
//!
//! ```text
//! identity.json            whose folder this is                       Folder
//! map                      its copy of the cluster map                Memo
//! log/                     the Raft logs of all its replicas          Log
//! kernels/7/checkpoint     kernel 7's newest kept checkpoint,         Archive, over a Store
//! kernels/7/pieces/        the records that it is made of,
//! kernels/7/history/       and every batch that led to it
//! ```
//!
//! The [`Log`] is on the path of every request and talks to the disk directly. The [`Archive`] is off
//! that path and as pure as the node: all it can touch is a [`Store`], so the simulator runs it unchanged.

mod archive;
pub mod checkpoint;
pub mod envelope;
pub mod evidence;
mod folder;
mod log;
mod memo;
mod reader;
pub mod segment;
mod space;
mod store;

pub use archive::{Archive, ArchiveConfig, ArchiveError, Handled, Remark, Tuning};
pub use envelope::Damage;
pub use folder::{Claim, Folder, FolderError, Identity};
pub use log::{Log, LogError, LogSizes, OnDamage, catches_panics};
pub use memo::Memo;
pub use reader::{Inventory, ReadError, Reader};
pub use space::Space;
pub use store::{MemoryStore, ObjectStore, Store, StoreError};
