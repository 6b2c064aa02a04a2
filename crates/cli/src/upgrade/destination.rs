//! The folder that an upgrade writes. It has a mark from before its first file until after its last.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use crate::report::Usage;

const UNFINISHED: &str = "upgrade-unfinished";
/// What the mark is renamed to. It holds the fingerprint of the source.
const FINISHED: &str = "upgraded-from";
/// A file system's own, at its root.
const LOST_AND_FOUND: &str = "lost+found";

const STOP_LIMIT: Duration = Duration::from_secs(120);
const STOP_POLL: Duration = Duration::from_millis(50);

/// A folder that is being written. Dropping it leaves it marked, as a crash would.
pub struct Destination {
    path: PathBuf,
    scratch: PathBuf,
    was_created: bool,
    _mark: File,
}

/// Keeps a node from starting on half of a folder.
pub fn refuse_unfinished(folder: &Path) -> Result<(), Usage> {
    match folder.join(UNFINISHED).exists() {
        false => Ok(()),
        true => Err(Usage(format!(
            "the upgrade into {} has not finished; run the same `crank upgrade` again",
            folder.display()
        ))),
    }
}

impl Destination {
    /// Marks a new, empty or unfinished folder, and empties it of all but `kept`.
    /// Gives none if the source with this fingerprint has been upgraded into it already.
    pub fn claim(
        path: &Path,
        (source, fingerprint): (&Path, &str),
        kept: Option<&str>,
    ) -> Result<Option<Self>> {
        let (path, source) = (resolve(path)?, resolve(source)?);
        let shown = path.display();
        if path.starts_with(&source) || source.starts_with(&path) {
            bail!(Usage(format!("{shown} overlaps the source; choose a folder beside it")));
        }
        if let Ok(found) = fs::read_to_string(path.join(FINISHED)) {
            ensure!(
                found == fingerprint,
                "{shown} was upgraded from another source, or from this one before it ran again; \
                 choose another folder"
            );
            eprintln!("{shown} has been upgraded already, and is left as it is");
            return Ok(None);
        }
        let (was_created, mark) = (!path.exists(), path.join(UNFINISHED));
        let unusable = || format!("cannot use {shown}");
        private_folder(&path).with_context(unusable)?;
        let is_ours = mark.exists() || contents(&path).with_context(unusable)?.is_empty();
        ensure!(is_ours, "{shown} is not empty; choose another folder");
        let mark = File::options().create(true).append(true).open(mark).with_context(unusable)?;
        ensure!(mark.try_lock().is_ok(), "{shown} is in use by another `crank upgrade`");
        sync(&path).and_then(|()| path.parent().map_or(Ok(()), sync)).with_context(unusable)?;

        // An old node of a run that was killed may be only starting, and must not find this one's copies.
        let scratch = path.join(format!("scratch-{:08x}", rand::random::<u32>()));
        let destination = Self { path: path.clone(), scratch, was_created, _mark: mark };
        destination.clear(kept).with_context(unusable)?;
        private_folder(&destination.scratch).with_context(unusable)?;
        Ok(Some(destination))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A folder inside it that is deleted at the end.
    pub fn scratch(&self) -> &Path {
        &self.scratch
    }

    /// Everything in it must have been synced.
    pub fn finish(self, fingerprint: &str) -> Result<()> {
        let (mark, path) = (self.path.join(UNFINISHED), &self.path);
        let finish = || {
            fs::remove_dir_all(&self.scratch)?;
            fs::write(&mark, fingerprint)?;
            sync(&mark)?;
            sync(path)?;
            fs::rename(&mark, path.join(FINISHED))?;
            sync(path)
        };
        finish().with_context(|| format!("cannot finish {}", path.display()))
    }

    /// Leaves it as it was before the first run, as far as that works. Whatever stays is still marked.
    pub fn discard(self) {
        let _ = self.clear(None).and_then(|()| fs::remove_file(self.path.join(UNFINISHED)));
        if self.was_created {
            let _ = fs::remove_dir(&self.path);
        }
    }

    fn clear(&self, kept: Option<&str>) -> io::Result<()> {
        for path in contents(&self.path)? {
            if kept.is_none_or(|kept| !path.ends_with(kept)) {
                if path.is_dir() { remove_when_unused(&path) } else { fs::remove_file(path) }?;
            }
        }
        sync(&self.path)
    }
}

/// Deletes a folder once no node has a data folder in it. The old nodes of a run that was killed take a while to stop.
fn remove_when_unused(folder: &Path) -> io::Result<()> {
    let began = Instant::now();
    for path in contents(folder)?.into_iter().filter(|path| path.is_dir()) {
        while let Err(TryLockError::WouldBlock) = File::open(&path)?.try_lock() {
            if began.elapsed() > STOP_LIMIT {
                return Err(io::Error::other(format!("a node still runs on {}", path.display())));
            }
            std::thread::sleep(STOP_POLL);
        }
    }
    fs::remove_dir_all(folder)
}

/// All that is in a folder but the mark.
fn contents(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths =
        fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| !path.ends_with(UNFINISHED) && !path.ends_with(LOST_AND_FOUND));
    Ok(paths)
}

/// The path without links, as far as it exists.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.canonicalize(), path.parent().zip(path.file_name())) {
        (Err(_), Some((parent, name))) => Ok(resolve(parent)?.join(name)),
        (resolved, _) => resolved,
    }
}

fn private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_an_unfinished_upgrade_has_left_is_ever_deleted() {
        let root = tempfile::tempdir().unwrap();
        let (source, path) = (root.path().join("old"), root.path().join("new"));
        let claim =
            |path: &Path, fingerprint| Destination::claim(path, (&source, fingerprint), None);
        let refusal =
            |path: &Path, fingerprint| claim(path, fingerprint).err().unwrap().to_string();
        let file = path.join("file");
        assert!(refusal(&source.join("new"), "a").contains("overlaps"));
        assert!(refusal(root.path(), "a").contains("overlaps"));

        let crashed = claim(&path, "a").unwrap().unwrap();
        fs::write(&file, "").unwrap();
        assert!(refusal(&path, "a").contains("in use"));
        drop(crashed);
        assert!(refuse_unfinished(&path).is_err());

        let again = claim(&path, "a").unwrap().unwrap();
        assert!(!file.exists());
        fs::write(&file, "").unwrap();
        again.finish("a").unwrap();
        assert!(refuse_unfinished(&path).is_ok());
        assert!(claim(&path, "a").unwrap().is_none());
        assert!(refusal(&path, "b").contains("ran again"));
        fs::remove_file(path.join(FINISHED)).unwrap();
        assert!(refusal(&path, "a").contains("not empty"));
        assert!(file.exists());
    }
}
