//! The file in which a sink to Kafka keeps its cursor, and the events up to it that Kafka has yet to confirm.
//!
//! Events are saved here before they are sent. If the cursor were saved only afterwards, a crash could leave events in
//! Kafka that lie beyond it. And if a recovery then lost those, the feed would see no reason to retract them.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use crank_client::Event;
use serde::{Deserialize, Serialize};

use super::ends::PartitionEnds;
use crate::Error;

/// One line with a [`Header`], and one for each event.
pub struct Spool {
    folder: PathBuf,
    _lock: File,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Header {
    pub feed: String,
    pub cluster: Option<String>,
    pub topic: String,
    /// As many as the topic had at first. With more, a repeat or a retraction would miss its event.
    pub partitions: u32,
    pub cursor: Option<String>,
    #[serde(default, skip_serializing_if = "PartitionEnds::is_empty")]
    pub earlier: PartitionEnds,
}

const FILE: &str = "cursor";

impl Spool {
    /// Makes the folder if need be. Fails while another sink uses it.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        use std::os::unix::fs::DirBuilderExt;
        let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(folder);
        let lock = made.and_then(|()| File::open(folder)).map_err(|it| unusable(folder, it))?;
        lock.try_lock().map_err(|_| unusable(folder, "another sink is using it"))?;
        Ok(Self { folder: folder.into(), _lock: lock })
    }

    pub fn load(&self) -> Result<Option<(Header, Vec<Event>)>, Error> {
        let text = match fs::read_to_string(self.folder.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(|error| unusable(&self.folder, error))?,
        };
        let (header, events) = text.split_once('\n').unwrap_or((&text, ""));
        let events = events.lines().map(serde_json::from_str).collect::<Result<_, _>>();
        let parsed = serde_json::from_str(header).and_then(|it| Ok(Some((it, events?))));
        parsed.map_err(|error| unusable(&self.folder, format!("`{FILE}` is damaged: {error}")))
    }

    /// Replaces all that it holds, durably. `events` are lines of JSON.
    pub fn save(&self, header: &Header, events: &[u8]) -> Result<(), Error> {
        let (path, next) = (self.folder.join(FILE), self.folder.join("next"));
        let save = || -> io::Result<()> {
            let mut file = File::create(&next)?;
            file.write_all(&[&serde_json::to_vec(header)?[..], b"\n"].concat())?;
            file.write_all(events)?;
            file.sync_all()?;
            fs::rename(&next, path)?;
            File::open(&self.folder)?.sync_all()
        };
        save().map_err(|error| unusable(&self.folder, error))
    }
}

fn unusable(folder: &Path, why: impl std::fmt::Display) -> Error {
    Error::Lasting(format!("cannot use {}: {why}", folder.display()))
}
