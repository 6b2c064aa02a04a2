//! Which of the engine's files were finished, which was being written, and which were never used.
//!
//! A file's place in the queue does not say. When the engine cannot write the header of a next file, it goes
//! on in the old one and leaves the new one behind: empty, cut short, full of zeros, or recycled and still
//! holding old writes. So the stamps decide: the file that was being written holds the newest of them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use super::stamp::{Salt, Stamp};
use crate::folder;

/// The extensions of the engine's files: those that we write, and those that it moves old entries to.
const APPEND_QUEUE: &str = "raftlog";
const REWRITE_QUEUE: &str = "rewrite";
/// It gives this to its spare files when it is closed.
const SPARE_QUEUE: &str = "reserved";

/// Their names begin with a number of so many digits.
const NUMBER_DIGITS: usize = 16;

/// What each of them begins with. Eight bytes of version follow, and eight of an alignment.
pub(super) const MAGIC: &[u8] = b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5";
const VERSION: u64 = 2;

/// The log's files, by the part that they play.
#[derive(Clone, Default)]
pub(super) struct Layout {
    /// These were closed and synced before a write went to a later one, and so have no torn tail.
    pub finished: Vec<PathBuf>,
    /// This holds the newest stamp, unless the engine has moved that.
    pub current: Option<PathBuf>,
    /// These are the last of their queues, and hold no whole write. Oldest first.
    pub unused: Vec<PathBuf>,
    /// That of the newest stamp in the files that we write.
    pub newest_serial: u64,
}

impl Layout {
    /// Reads the files, and changes none.
    pub fn of(files: &Path, salt: Salt) -> io::Result<Self> {
        let (mut appended, mut moved) = (queue(files, APPEND_QUEUE)?, queue(files, REWRITE_QUEUE)?);
        for queue in [&appended, &moved] {
            // One of the last two was being written.
            queue.iter().rev().take(2).try_for_each(|path| settle(path))?;
        }
        let serials = newest_serials(&appended, salt)?;
        let newest_serial = serials.iter().copied().max().unwrap_or(0);
        // The file of a stamp that was moved may have been recycled, and then its place means nothing.
        let is_moved = newest_serials(&moved, salt)?.iter().any(|&it| it >= newest_serial);
        let current = serials.iter().position(|&it| it == newest_serial).filter(|_| !is_moved);

        let mut layout = Self { newest_serial, ..Self::default() };
        if let Some(current) = current {
            layout.unused = appended.split_off(current + 1);
            layout.current = appended.pop();
            layout.finished = appended;
        } else {
            layout.unused = split_off_headless(&mut appended)?;
        }
        layout.unused.extend(split_off_headless(&mut moved)?);
        Ok(layout)
    }

    /// The engine would insist on giving such a file a header, and fail to open while the disk is full.
    pub fn remove_unused(&self, files: &Path) -> io::Result<()> {
        // The engine ignores all files before a gap in their numbers, so no power cut may leave one.
        for path in self.unused.iter().rev() {
            fs::remove_file(path)?;
            folder::sync(files)?;
        }
        // The files that the engine will write to must not lose their names in a power cut.
        folder::sync(files)
    }
}

/// Deletes the files before the last gap in each queue's numbers, which the engine neither reads nor frees.
/// A purge leaves such a gap when it keeps some files as spares and deletes later ones.
///
/// A lost file leaves one too, so the log must have been found sound without these.
pub(super) fn remove_skipped(files: &Path) -> io::Result<()> {
    let number = |path: &Path| {
        let digits = path.file_prefix()?.to_str().filter(|it| it.len() == NUMBER_DIGITS)?;
        digits.parse::<u64>().ok()
    };
    for extension in [APPEND_QUEUE, REWRITE_QUEUE, SPARE_QUEUE] {
        let paths = queue(files, extension)?;
        let numbered = Vec::from_iter(paths.iter().filter_map(|it| Some((number(it)?, it))));
        let gap = numbered.windows(2).rposition(|pair| pair[0].0 + 1 != pair[1].0);
        let skipped = gap.map_or(&[][..], |gap| &numbered[..=gap]);
        skipped.iter().try_for_each(|(_, path)| fs::remove_file(path))?;
    }
    Ok(())
}

/// Whether a file begins as the engine begins ours.
pub(super) fn has_header(path: &Path) -> io::Result<bool> {
    Ok(header(path)? == [MAGIC, &VERSION.to_be_bytes(), &[0; 8]].concat())
}

/// As much as a file has of the bytes that a header takes.
pub(super) fn header(path: &Path) -> io::Result<Vec<u8>> {
    let mut header = Vec::new();
    File::open(path)?.take(MAGIC.len() as u64 + 16).read_to_end(&mut header)?;
    Ok(header)
}

/// Sees that what is read from a file is on the disk, since the next stamp will say so. A process that was
/// killed leaves its last write in the page cache alone. So does a failed sync, and no later one writes it.
fn settle(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    // This is not to be taken for an error in reading.
    file.sync_data().map_err(|error| io::Error::new(error.kind(), error))?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

/// For each file the serial of its newest stamp, or 0.
fn newest_serials(paths: &[PathBuf], salt: Salt) -> io::Result<Vec<u64>> {
    let newest = |bytes: Vec<u8>| Stamp::find_all(&bytes, &salt).map(|it| it.serial).max();
    paths.iter().map(|path| Ok(newest(fs::read(path)?).unwrap_or(0))).collect()
}

/// Takes the files without a header from the end of a queue, but never its first.
fn split_off_headless(queue: &mut Vec<PathBuf>) -> io::Result<Vec<PathBuf>> {
    let mut used = queue.len();
    while used > 1 && !has_header(&queue[used - 1])? {
        used -= 1;
    }
    Ok(queue.split_off(used))
}

/// The files of one of the engine's queues, oldest first.
fn queue(files: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let mut paths: Vec<_> =
        fs::read_dir(files)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    paths.retain(|path| path.extension().is_some_and(|found| found == extension));
    paths.sort();
    Ok(paths)
}
