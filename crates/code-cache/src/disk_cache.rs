//! The entries: one file for each module, holding its machine code and then a checksum.
//!
//! The checksum is keyed by the entry's name. So a file that is torn, damaged or renamed is a miss, and no write
//! needs to be atomic or synced.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use blake3::Hash;
use crank_sandbox::{CodeCache, LoadError};

use crate::folder::Folder;
use crate::program_hash;
use crate::turn::{touch, wait_for_turn, with_heartbeat};

/// Room for about a hundred modules as large as Tidewater's.
const MAX_BYTES: u64 = 1 << 30;
/// How long a process that compiles may show no sign of life. It suits a file system whose times are whole seconds.
const PATIENCE: Duration = Duration::from_secs(2);
const ENDING: &str = ".code";

/// Keeps machine code in the first of some folders that is usable.
pub struct DiskCache {
    candidates: Vec<PathBuf>,
    max_bytes: u64,
    patience: Duration,
}

impl DiskCache {
    pub fn new(candidates: Vec<PathBuf>) -> Self {
        Self { candidates, max_bytes: MAX_BYTES, patience: PATIENCE }
    }

    fn open(&self, key: &[u8; 32]) -> io::Result<(Folder, Entry)> {
        let key = blake3::keyed_hash(key, &program_hash()?.to_le_bytes());
        let mut why = io::Error::other("there is no folder for it");
        for path in &self.candidates {
            match Folder::open(path).and_then(|it| Ok((Entry::open(&it, key)?, it))) {
                Ok((entry, folder)) => return Ok((folder, entry)),
                Err(error) => why = io::Error::other(format!("{}: {error}", path.display())),
            }
        }
        Err(why)
    }
}

#[allow(unsafe_code, reason = "the sandbox runs what this returns")]
// SAFETY: an entry is named by the key and by this program's hash, only this user can have written it, and its checksum
// shows that it is whole and was written under that name.
unsafe impl CodeCache for DiskCache {
    fn get_or_compile(
        &self,
        key: &[u8; 32],
        compile: &dyn Fn() -> Result<Vec<u8>, LoadError>,
    ) -> Result<Vec<u8>, LoadError> {
        let Ok((folder, entry)) = self.open(key).inspect_err(report) else { return compile() };
        // A hit needs no turn.
        if let Some(code) = entry.read() {
            return Ok(code);
        }
        if wait_for_turn(&entry.file, self.patience)
            && let Some(code) = entry.read()
        {
            return Ok(code);
        }
        let compiled = with_heartbeat(&entry.file, compile);
        if !compiled.as_ref().is_ok_and(|code| entry.write(code).inspect_err(report).is_ok()) {
            _ = folder.remove(&Entry::name(&entry.key));
        }
        _ = folder.trim(ENDING, self.max_bytes).inspect_err(report);
        compiled
    }
}

fn report(error: &io::Error) {
    tracing::warn!(
        "cannot keep machine code ({error}), so each start compiles again; \
         set XDG_CACHE_HOME to a folder of this user's own"
    );
}

struct Entry {
    key: Hash,
    file: File,
}

impl Entry {
    fn open(folder: &Folder, key: Hash) -> io::Result<Self> {
        let name = Self::name(&key);
        let replace = |_| folder.remove(&name).and_then(|()| folder.file(&name));
        Ok(Self { key, file: folder.file(&name).or_else(replace)? })
    }

    fn name(key: &Hash) -> String {
        format!("{key}{ENDING}")
    }

    fn read(&self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        (&self.file).rewind().and_then(|()| (&self.file).read_to_end(&mut bytes)).ok()?;
        let (code, checksum) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        if self.checksum(code) != *checksum {
            return None;
        }
        bytes.truncate(code.len());
        touch(&self.file);
        Some(bytes)
    }

    fn write(&self, code: &[u8]) -> io::Result<()> {
        self.file.set_len(0)?;
        self.file.write_all_at(code, 0)?;
        self.file.write_all_at(self.checksum(code).as_bytes(), code.len() as u64)
    }

    fn checksum(&self, code: &[u8]) -> Hash {
        blake3::keyed_hash(self.key.as_bytes(), code)
    }
}

#[cfg(test)]
mod tests;
