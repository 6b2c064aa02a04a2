//! A folder that only this user can change.

use std::cmp::Reverse;
use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use rustix::fs::{Access, AtFlags, Dir, Mode, OFlags};

/// An open folder. Files are reached through it and not by their paths, so it cannot be swapped after it was checked.
pub struct Folder(File);

impl Folder {
    /// Makes the folder if need be. Fails unless this user, and no other, may write to it.
    pub fn open(path: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        // A link in a shared place could lead to some other folder of this user's.
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let folder = private(rustix::fs::open(path, flags, Mode::empty())?.into())?;
        rustix::fs::accessat(&folder, ".", Access::WRITE_OK, AtFlags::empty())?;
        Ok(Self(folder))
    }

    /// Opens a file for reading and writing. One that is missing is made, empty.
    pub fn file(&self, name: &str) -> io::Result<File> {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        private(rustix::fs::openat(&self.0, name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.0, name, AtFlags::empty())?)
    }

    /// Of the files with this ending, removes the oldest until the rest fit.
    pub fn trim(&self, ending: &str, max_bytes: u64) -> io::Result<()> {
        let mut files = Vec::new();
        for entry in Dir::read_from(&self.0)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.ends_with(ending)
                && let Ok(stat) = rustix::fs::statat(&self.0, &name, AtFlags::SYMLINK_NOFOLLOW)
            {
                // Even an empty file takes room.
                let bytes = stat.st_size.unsigned_abs().max(MIN_FILE_BYTES);
                files.push((Reverse((stat.st_mtime, stat.st_mtime_nsec)), bytes, name));
            }
        }
        files.sort_unstable();
        let mut total_bytes = 0;
        for (_, bytes, name) in files {
            total_bytes += bytes;
            if total_bytes > max_bytes {
                // Another process may be trimming too.
                _ = self.remove(&name);
            }
        }
        Ok(())
    }
}

/// What the smallest file counts as, which bounds the number of files.
const MIN_FILE_BYTES: u64 = 256 << 10;

fn private(file: File) -> io::Result<File> {
    let metadata = file.metadata()?;
    if metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o022 == 0 {
        return Ok(file);
    }
    Err(io::Error::new(io::ErrorKind::PermissionDenied, "another user can write to it"))
}
