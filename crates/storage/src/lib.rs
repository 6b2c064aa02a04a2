//! What a node keeps on disk.
//!
//! ```text
//! identity.json            whose folder this is                       Folder
//! map                      its copy of the cluster map                Memo
//! log/                     the Raft logs of all its replicas          Log
//! kernels/7/checkpoint     kernel 7's newest kept checkpoint,         Archive, over a Store
//! kernels/7/pieces/        the records that it is made of,
//! kernels/7/history/       and every batch that led to it,
//! kernels/7/checkpoints/   with earlier checkpoints as landmarks
//! ```
//!
//! The [`Log`] is on the path of every request and talks to the disk directly. The [`Archive`] is off
//! that path and as pure as the node: all it can touch is a [`Store`], so the simulator runs it unchanged.
//! Further off still, an [`Uploader`] carries the history to the cluster's [`SharedStore`], if it has one.

mod archive;
pub mod checkpoint;
mod earlier;
pub mod envelope;
pub mod evidence;
mod folder;
pub mod format7;
mod inheritance;
mod key_file;
mod log;
mod mark;
mod memo;
mod old_archive;
mod older;
mod pace;
mod packing;
mod places;
mod reader;
mod scrub;
mod second_history;
pub mod segment;
mod shared;
mod signing;
mod space;
pub mod spare;
mod stamp;
mod store;
mod stored;
mod succession;
mod summary;
mod sweep;
mod tail;
mod uploader;
mod whereabouts;

pub use archive::{Archive, ArchiveConfig, ArchiveError, HALT, Handled, Remark, Tuning};
pub use earlier::{Earlier, IndexDigest, first_checkpoint};
pub use envelope::{Damage, OtherFormat};
pub use folder::{Claim, Folder, FolderError, Identity};
pub use inheritance::{Inheritance, store_of, with_inherited};
pub use key_file::KEY_FILE;
pub use log::{Log, LogError, LogSizes, OnDamage, catches_panics};
pub use mark::MARK_LAG_MAX_MS;
pub use memo::Memo;
pub use old_archive::OldArchive;
pub use older::innermost_batches;
pub use pace::with_pauses;
pub use places::former_places;
pub use reader::{Inventory, ReadError, Reader};
pub use scrub::{Rot, Scrub};
pub use shared::SharedStore;
pub use signing::{PublicKey, Signature, Signer, Statement};
pub use space::Space;
pub use stamp::Stamp;
pub use store::{MemoryStore, ObjectStore, Store, StoreError, UNREADABLE};
pub use succession::{Liveness, Succession};
pub use summary::{Moment, Summary};
pub use uploader::{TailSender, Uploader, UploaderError};
pub use whereabouts::{Heeds, Whereabouts};
