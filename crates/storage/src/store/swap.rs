//! Compare-and-swap for a file in a folder that several machines write.
//!
//! A lock would stay with a process that is paused. So a writer makes a draft, deletes all other drafts,
//! compares, and renames its draft. Of two writers whose drafts exist at once, the later deletes the
//! earlier's before it compares. So either the earlier's rename fails, or the later sees what it wrote.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use crate::folder;

/// Replaces a file if it still holds `old`, and says whether it did.
pub(super) fn swap(path: &Path, old: &[u8], new: &[u8]) -> io::Result<bool> {
    let draft = Draft::write(path, new)?;
    Ok(draft.may_replace(old)? && draft.replace()?)
}

struct Draft<'a> {
    target: &'a Path,
    /// What the paths of all drafts for that file begin with. Listings leave out names that end in `#123`.
    prefix: String,
    path: PathBuf,
}

impl<'a> Draft<'a> {
    fn write(target: &'a Path, bytes: &[u8]) -> io::Result<Self> {
        let number = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        let prefix = format!("{}.draft#", target.display());
        let draft = Self { target, path: format!("{prefix}{number}").into(), prefix };
        let mut file = File::create_new(&draft.path)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        Ok(draft)
    }

    fn may_replace(&self, old: &[u8]) -> io::Result<bool> {
        for entry in fs::read_dir(self.folder())? {
            let other = entry?.path();
            if other != self.path && other.to_string_lossy().starts_with(&self.prefix) {
                unless_absent(fs::remove_file(other))?;
            }
        }
        Ok(fs::read(self.target)? == old)
    }

    fn replace(&self) -> io::Result<bool> {
        let is_replaced = unless_absent(fs::rename(&self.path, self.target))?;
        folder::sync(self.folder())?;
        Ok(is_replaced)
    }

    fn folder(&self) -> &Path {
        self.target.parent().expect("a store's files are in its folder")
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        // If it stays, the next writer deletes it.
        let _ = fs::remove_file(&self.path);
    }
}

fn unless_absent(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        other => other.map(|()| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_that_is_paused_after_comparing_cannot_undo_a_later_write() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("tail");
        fs::write(&path, "1").unwrap();
        let paused = Draft::write(&path, b"2").unwrap();
        assert!(paused.may_replace(b"1").unwrap());

        assert!(swap(&path, b"1", b"3").unwrap());
        assert!(!paused.replace().unwrap());
        assert!(!swap(&path, b"1", b"2").unwrap());
        assert_eq!(fs::read(&path).unwrap(), b"3");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
