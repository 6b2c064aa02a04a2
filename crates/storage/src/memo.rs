//! Small files that a node needs before it can ask any peer, and which are therefore written twice.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Damage;
use crate::envelope::{self, Kind};
use crate::folder::sync;
use crate::space::is_full;
use crate::store::is_bad_sector;

pub(crate) const FILES: [&str; 2] = ["map", "map.copy"];
const KIND: Kind = *b"CWMP";
/// Each copy has this much room to grow while the disk is full: several hundred revocations.
const SLACK_BYTES: usize = 32 << 10;

/// The node's copy of the cluster map.
#[derive(Debug, Clone)]
pub struct Memo(pub(crate) PathBuf);

impl Memo {
    /// What was last written, unless both copies are missing or damaged.
    pub fn read<T: DeserializeOwned>(&self) -> io::Result<Option<T>> {
        read_either(&self.0, FILES, |bytes| envelope::unwrap(KIND, bytes))
    }

    /// Replaces it durably. A crash leaves the old or the new. A full disk takes it too, unless it has outgrown its slack.
    pub fn write(&self, value: &impl Serialize) -> io::Result<()> {
        match write_both(&self.0, FILES, &envelope::wrap_padded(KIND, value, SLACK_BYTES)) {
            Err(error) if is_full(&error) => self.overwrite(value),
            written => written,
        }
    }

    /// Writes into the room that the copies have. A damaged one comes first, so that a crash never leaves both so.
    fn overwrite(&self, value: &impl Serialize) -> io::Result<()> {
        let found = |name| Some((fs::read(self.0.join(name)).ok()?, self.0.join(name)));
        let mut copies = Vec::from_iter(FILES.into_iter().filter_map(found));
        copies.sort_by_key(|(old, _)| envelope::unwrap::<()>(KIND, old).is_ok());
        let needed_bytes = envelope::wrap(KIND, value).len();
        if copies.len() < FILES.len() || copies.iter().any(|(old, _)| old.len() < needed_bytes) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        for (old, path) in copies {
            let mut file = File::options().write(true).open(path)?;
            file.write_all(&envelope::wrap_padded(KIND, value, old.len() - needed_bytes))?;
            file.sync_all()?;
        }
        Ok(())
    }
}

pub(crate) fn read_either<T>(
    folder: &Path,
    names: [&str; 2],
    decode: impl Fn(&[u8]) -> Result<T, Damage>,
) -> io::Result<Option<T>> {
    let mut failure = None;
    for name in names {
        match fs::read(folder.join(name)).map(|bytes| decode(&bytes)) {
            Ok(Ok(found)) => return Ok(Some(found)),
            Ok(Err(damage)) => tracing::warn!("{name} is damaged: {damage}"),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) if is_bad_sector(&error) => failure = Some(error),
            Err(error) => return Err(error),
        }
    }
    // A read error may pass, so it does not mean that there is none.
    failure.map_or(Ok(None), Err)
}

/// Writes whichever copies differ.
pub(crate) fn write_both(folder: &Path, names: [&str; 2], bytes: &[u8]) -> io::Result<()> {
    for path in names.map(|name| folder.join(name)) {
        if !fs::read(&path).is_ok_and(|found| found == bytes) {
            let draft = path.with_extension("draft");
            let mut file = File::create(&draft)?;
            file.write_all(bytes)?;
            file.sync_all()?;
            fs::rename(draft, path)?;
            sync(folder)?;
        }
    }
    Ok(())
}
