//! Noticing that the disk is filling up while there is still room to finish what was begun.
//!
//! There are two lines of defence. [`Space`] tells the node to refuse input early. If something else
//! takes the last bytes all the same, the log gives up the [`Reserve`] and writes on.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Input is refused below this much free space, and taken again at twice as much.
const SHORT_BYTES: u64 = 256 << 20;

/// Several seconds of a busy node's log.
const RESERVE_BYTES: u64 = 16 << 20;

/// Watches the free space under a data folder.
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
        let Ok(disk) = fs4::statvfs(&self.folder) else { return self.short };
        self.short = is_short(self.short, disk.available_space(), disk.total_space());
        if !self.short {
            Reserve::of(&self.folder).fill(RESERVE_BYTES.min(disk.total_space() / 32));
        }
        self.short
    }
}

fn is_short(was_short: bool, free_bytes: u64, total_bytes: u64) -> bool {
    let line = SHORT_BYTES.min(total_bytes / 8);
    free_bytes < if was_short { 2 * line } else { line }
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
            short = is_short(short, free_mib << 20, 1 << 40);
            short
        });
        assert_eq!(answers, [false, true, true, true, false, false]);
    }

    #[test]
    fn a_small_disk_is_not_always_short() {
        assert!(!is_short(true, 60 << 20, 64 << 20));
    }
}
