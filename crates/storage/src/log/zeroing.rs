//! Writes zeros a little ahead of the log in a new file, so that most syncs only overwrite.
//!
//! Room that is only reserved reads as zeros too. But the file system must note each block's first use, so a sync
//! there also waits for its metadata or its journal. A recycled file needs none of this.

use std::io::{Result, Seek, SeekFrom, Write};
use std::ops::Range;

use raft_engine::env::WriteExt;

/// Enough for dozens of usual syncs, and hardly longer to write than one.
static ZEROS: [u8; 128 << 10] = [0; _];

/// A log with writes this large would only have each byte written twice.
const WRITE_BYTES_MAX: usize = ZEROS.len() / 8;

/// A writer that only appends.
pub(super) struct Zeroing<W> {
    file: W,
    /// What is reserved, and has never been written.
    unwritten: Range<usize>,
}

impl<W: Write + Seek> Zeroing<W> {
    pub fn new(file: W) -> Self {
        Self { file, unwritten: 0..0 }
    }
}

impl<W: Write + Seek> Write for Zeroing<W> {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        let written = self.file.write(bytes)?;
        let end = self.file.stream_position()? as usize;
        if self.unwritten.contains(&end) && written <= WRITE_BYTES_MAX {
            let length = ZEROS.len().min(self.unwritten.end - end);
            self.unwritten.start = end + length;
            // The file reads the same with or without these, so a failure loses nothing.
            let _ = self.file.write(&ZEROS[..length]);
            self.file.seek(SeekFrom::Start(end as u64))?;
        }
        Ok(written)
    }

    fn flush(&mut self) -> Result<()> {
        self.file.flush()
    }
}

impl<W: Seek> Seek for Zeroing<W> {
    fn seek(&mut self, to: SeekFrom) -> Result<u64> {
        self.file.seek(to)
    }
}

impl<W: WriteExt> WriteExt for Zeroing<W> {
    fn truncate(&mut self, length: usize) -> Result<()> {
        self.unwritten = 0..0;
        self.file.truncate(length)
    }

    fn allocate(&mut self, offset: usize, length: usize) -> Result<()> {
        self.file.allocate(offset, length)?;
        self.unwritten = offset..offset + length;
        Ok(())
    }
}

#[test]
fn zeros_go_ahead_of_small_writes_and_neither_over_them_nor_past_what_is_reserved() {
    let mut writer = Zeroing { file: std::io::Cursor::new(Vec::new()), unwritten: 0..300_000 };
    let lengths = [1, 131, 1, 159].map(|writes| {
        (0..writes).for_each(|_| writer.write_all(&[7; 1_000]).unwrap());
        writer.file.get_ref().len()
    });
    assert_eq!(lengths, [132_072, 132_072, 264_072, 300_000]);
    assert!(writer.file.into_inner() == [vec![7; 292_000], vec![0; 8_000]].concat());
}
