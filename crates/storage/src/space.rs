//! Noticing that the disk is filling up while there is still room to finish what was begun.
//!
//! There are two lines of defence. [`Space`] tells the node to refuse input early. If something else
//! takes the last bytes all the same, the log gives up the [`Reserve`] and writes on.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Input is refused below this much free space, and taken again at twice as much.
const SHORT_BYTES: u64 = 256 << 20;

/// The same for the files that may yet be made. A checkpoint of many kernels makes hundreds.
const SHORT_INODES: u64 = 4096;

/// Several seconds of a busy node's log.
const RESERVE_BYTES: u64 = 16 << 20;

/// Watches the free bytes and inodes under a data folder.
#[derive(Debug)]
pub struct Space {
    folder: PathBuf,
    short: bool,
}

/// A file that only takes up room, until the room is needed.
#[derive(Debug)]
pub(crate) struct Reserve(PathBuf);

impl Space {
    pub(crate) fn new(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), short: false }
    }

    /// Whether new input should be refused. Cheap enough to ask several times a second.
    pub fn is_short(&mut self) -> bool {
        let Ok(disk) = rustix::fs::statvfs(&self.folder) else { return self.short };
        let total_bytes = disk.f_blocks.saturating_mul(disk.f_frsize);
        let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
        self.short = is_short(self.short, (free_bytes, total_bytes), (disk.f_favail, disk.f_files));
        if !self.short {
            Reserve::of(&self.folder).fill(RESERVE_BYTES.min(total_bytes / 32));
        }
        self.short
    }
}

/// Each pair is what is free, and the total. A file system with no limit on inodes has a total of 0.
fn is_short(was_short: bool, bytes: (u64, u64), inodes: (u64, u64)) -> bool {
    [(bytes, SHORT_BYTES), (inodes, SHORT_INODES)].into_iter().any(|((free, total), most)| {
        let line = most.min(total / 8);
        free < if was_short { 2 * line } else { line }
    })
}

impl Reserve {
    pub fn of(folder: &Path) -> Self {
        Self(folder.join("reserve"))
    }

    /// Gives the room back, and says whether there was any to give.
    pub fn release(&self) -> bool {
        fs::remove_file(&self.0).is_ok()
    }

    fn fill(&self, bytes: u64) {
        if let Ok(file) = File::create_new(&self.0)
            && let Err(error) = fs4::fs_std::FileExt::allocate(&file, bytes)
        {
            tracing::warn!(%error, "cannot set disk space aside");
        }
    }
}

/// Whether an error means no more than that there is no room.
pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hovering_around_the_line_does_not_flap() {
        let mut short = false;
        let answers = [300, 255, 257, 511, 512, 257].map(|free_mib: u64| {
            short = is_short(short, (free_mib << 20, 1 << 40), (0, 0));
            short
        });
        assert_eq!(answers, [false, true, true, true, false, false]);
    }

    #[test]
    fn a_small_disk_is_not_always_short() {
        assert!(!is_short(true, (60 << 20, 64 << 20), (900, 1000)));
    }

    #[test]
    fn a_disk_with_bytes_to_spare_is_short_without_inodes() {
        let with = |free_inodes| is_short(false, (1 << 39, 1 << 40), (free_inodes, 1 << 20));
        assert_eq!([0, 4095, 4096].map(with), [true, true, false]);
    }
}
