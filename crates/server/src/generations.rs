//! A node's part in `crank recover`: it seals its generation, is given the next, and starts again in that.
//!
//! ```text
//! sealed                      no replica here votes or serves again
//! next-generation             the next start moves on to this generation
//! generations/G/map           the first map of generation G, which is written last of all its files
//! generations/G/export/       the checkpoints that G goes on from, and the history after them
//! generations/G/before/       all that this node held until then, as a data folder
//! ```
//!
//! Each step is on the disk before it is confirmed, and can be taken again. A node that hears from a peer of a later generation
//! moves on by itself. If it was not given that generation's files, it sets all that it has aside and joins as an empty node.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use bytes::Bytes;
use crank_control::Map;
use crank_kernel::Generation;
use crank_node::{Event, NodeId, Remnant};
use crank_storage::{Claim, ObjectStore, Store, StoreError};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::StartError;
use crate::cluster::control::{Incarnation, Latest};
use crate::inherited::Inherited;
use crate::runtime::inbox::Inbox;

const SEALED: &str = "sealed";
const NEXT: &str = "next-generation";

/// The name of a generation's first map among its files.
pub const FIRST_MAP: &str = "map";

/// The name of a recovery's report in its export.
pub const REPORT: &str = "report.json";

/// What a node tells `crank recover` of itself.
#[derive(Serialize, Deserialize)]
pub struct NodeState {
    /// The node.
    pub node: NodeId,
    /// Its copy of the map.
    pub map: Map,
    /// Whether it has sealed that map's generation.
    pub is_sealed: bool,
    /// Whether it is about to start again in the next.
    pub is_moving_on: bool,
    /// Where its generation's shared store is, if it has one.
    pub store: Option<String>,
    /// The time by its clock.
    pub now_ms: u64,
}

/// All that a node has of one kernel.
#[derive(Serialize, Deserialize)]
pub struct Holding {
    /// An encoded [`Inventory`](crank_storage::Inventory).
    pub inventory: Bytes,
    /// Its log.
    pub log: Remnant,
}

/// Where a running node stands between its generation and the next.
pub struct Generations {
    data_dir: PathBuf,
    inbox: Inbox,
    /// Held while a step is saved.
    is_sealed: Mutex<bool>,
    next: watch::Sender<Option<Generation>>,
}

impl Generations {
    /// If the folder is sealed, this tells the node so before it hears anything else.
    pub fn open(data_dir: &Path, inbox: Inbox) -> io::Result<Self> {
        let is_sealed = data_dir.join(SEALED).try_exists()?;
        if is_sealed {
            tracing::warn!("this node is sealed, and waits for `crank recover` to finish");
            inbox.announce(|| Event::Seal);
        }
        let (is_sealed, next) = (is_sealed.into(), watch::Sender::new(None));
        Ok(Self { data_dir: data_dir.to_owned(), inbox, is_sealed, next })
    }

    pub fn is_sealed(&self) -> bool {
        *self.is_sealed.lock().expect("nothing panics under it")
    }

    pub fn is_moving_on(&self) -> bool {
        self.next.borrow().is_some()
    }

    /// Whatever is asked of the node afterwards finds it sealed.
    pub fn seal(&self) -> Result<(), StoreError> {
        let mut is_sealed = self.is_sealed.lock().expect("nothing panics under it");
        if !*is_sealed {
            seal_folder(&self.data_dir)?;
            self.inbox.announce(|| Event::Seal);
            tracing::warn!("sealed: no replica here votes or serves again in this generation");
            *is_sealed = true;
        }
        Ok(())
    }

    /// Keeps a file of a generation that may follow.
    pub fn put(&self, generation: Generation, name: &str, file: Bytes) -> Result<(), StoreError> {
        ObjectStore::create(folder_of(&self.data_dir, generation))?.put(name, file)
    }

    /// Whether all of that generation's files have come.
    pub fn is_ready_for(&self, generation: Generation) -> bool {
        folder_of(&self.data_dir, generation).join(FIRST_MAP).exists()
    }

    /// The report of that generation's recovery, if all of its files have come.
    pub fn report_of(&self, generation: Generation) -> io::Result<Option<Vec<u8>>> {
        let read = || std::fs::read(export_of(&self.data_dir, generation).join(REPORT));
        self.is_ready_for(generation).then(read).transpose()
    }

    /// Decides for good which generation follows, unless that is decided. Gives the one that does.
    pub fn move_on_to(&self, generation: Generation) -> Result<Generation, StoreError> {
        self.seal()?;
        let _saving = self.is_sealed.lock().expect("nothing panics under it");
        if let Some(decided) = *self.next.borrow() {
            return Ok(decided);
        }
        ObjectStore::create(&self.data_dir)?.put(NEXT, generation.to_string().into())?;
        self.next.send_replace(Some(generation));
        Ok(generation)
    }

    /// Returns once the node must start again.
    pub async fn until_decided(&self) {
        let _ = self.next.subscribe().wait_for(Option::is_some).await;
    }
}

/// Saves that no replica of this folder votes or serves again.
pub fn seal_folder(data_dir: &Path) -> Result<(), StoreError> {
    ObjectStore::create(data_dir)?.put(SEALED, Bytes::new())
}

/// Whether a recovery has sealed this folder, or chosen its next generation.
pub fn is_in_recovery(data_dir: &Path) -> bool {
    [SEALED, NEXT].iter().any(|name| data_dir.join(name).exists())
}

/// Moves a folder on to its next generation, if one was decided. Its claim is then out of date.
pub fn move_on(claim: &Claim, data_dir: &Path) -> Result<(), StartError> {
    let generation: Generation = match std::fs::read_to_string(data_dir.join(NEXT)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        read => read?.parse().map_err(io::Error::other)?,
    };
    let folder = folder_of(data_dir, generation);
    let remembered: Option<(NodeId, Map, Incarnation, Latest)> = claim.memo().read()?;
    let first_map = std::fs::read(folder.join(FIRST_MAP)).ok();
    let first_map = first_map.and_then(|file| postcard::from_bytes::<Map>(&file).ok());
    let (before, own) = (aside_of(data_dir, generation), [SEALED, "index"]);
    match first_map.zip(remembered) {
        Some((map, (me, _, own_start, latest))) => {
            let keeps_index = Inherited::of(&map).rewind_index(&data_dir.join("index"));
            claim.set_data_aside(&before, if keeps_index { &[SEALED] } else { &own })?;
            claim.memo().write(&(me, map, own_start, latest))?;
            tracing::info!("going on in generation {generation}");
        }
        None => {
            claim.set_data_aside(&before, &own)?;
            claim.forget_identity(&[crate::cluster::trust::IDENTITY_FILE])?;
            tracing::warn!(
                "the cluster was recovered without this disk; its data is now in {}, and this node joins as an empty one",
                before.display()
            );
        }
    }
    drop_rivals(data_dir, generation)?;
    ObjectStore::create(data_dir).and_then(|it| it.delete(NEXT)).map_err(StartError::storage)?;
    std::fs::File::open(data_dir)?.sync_all()?;
    Err(StartError::Again)
}

/// Deletes the files of the other recoveries that were sent to follow the same generation, and were not accepted.
fn drop_rivals(data_dir: &Path, winner: Generation) -> io::Result<()> {
    for entry in std::fs::read_dir(data_dir.join("generations"))? {
        let path = entry?.path();
        let generation = path.file_name().and_then(|it| it.to_str()?.parse::<Generation>().ok());
        let is_rival = generation.is_some_and(|it| it.number == winner.number && it != winner);
        if is_rival && !path.join("before").exists() {
            std::fs::remove_dir_all(path)?;
        }
    }
    Ok(())
}

/// Where a node keeps the history that its generation goes on from.
pub fn export_of(data_dir: &Path, generation: Generation) -> PathBuf {
    folder_of(data_dir, generation).join("export")
}

/// Where it keeps all that it held before that generation.
pub fn aside_of(data_dir: &Path, generation: Generation) -> PathBuf {
    folder_of(data_dir, generation).join("before")
}

fn folder_of(data_dir: &Path, generation: Generation) -> PathBuf {
    data_dir.join("generations").join(generation.to_string())
}
