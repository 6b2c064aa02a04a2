//! Cuts chunks of a body into lines. Only a line that straddles two chunks is copied.

use bytes::{Buf, Bytes};

/// The lines of a body so far.
pub struct Lines {
    limit: usize,
    /// What is left of the last chunk.
    chunk: Bytes,
    /// The start of the current line, from earlier chunks. It stops growing one byte past the limit.
    start: Vec<u8>,
}

/// A line is longer than the limit. Those after it are read as usual.
#[derive(Debug, PartialEq, Eq)]
pub struct TooLong;

impl Lines {
    pub fn new(limit: usize) -> Self {
        Self { limit, chunk: Bytes::new(), start: Vec::new() }
    }

    /// Whether all that was fed has been taken.
    pub fn is_hungry(&self) -> bool {
        self.chunk.is_empty()
    }

    /// About how many lines are left, up to a limit.
    pub fn count_hint(&self, limit: usize) -> usize {
        memchr::memchr_iter(b'\n', &self.chunk).take(limit).count()
    }

    /// Adds the next chunk.
    pub fn feed(&mut self, chunk: Bytes) {
        assert!(self.is_hungry());
        self.chunk = chunk;
    }

    /// Shows `read` the next whole line that is not blank.
    pub fn next<T>(&mut self, read: impl FnOnce(Result<&[u8], TooLong>) -> T) -> Option<T> {
        loop {
            let Some(end) = memchr::memchr(b'\n', &self.chunk) else {
                self.keep(self.chunk.len());
                self.chunk = Bytes::new();
                return None;
            };
            let line = if self.start.is_empty() {
                &self.chunk[..end]
            } else {
                self.keep(end);
                &self.start[..]
            };
            let line = if line.len() > self.limit { Err(TooLong) } else { Ok(trim(line)) };
            if line != Ok(b"") {
                let value = read(line);
                self.skip(end);
                return Some(value);
            }
            self.skip(end);
        }
    }

    fn keep(&mut self, length: usize) {
        let room = self.limit + 1 - self.start.len();
        self.start.extend_from_slice(&self.chunk[..length.min(room)]);
    }

    fn skip(&mut self, end: usize) {
        self.start.clear();
        self.chunk.advance(end + 1);
    }
}

/// Files that are joined into one body may each begin with a byte order mark.
fn trim(line: &[u8]) -> &[u8] {
    line.strip_prefix(crank_files::BYTE_ORDER_MARK.as_bytes()).unwrap_or(line).trim_ascii()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_the_same_wherever_the_chunks_end() {
        let body = b"one\r\n\n  \nfar too long\n12345\nlast\nunfinished";
        for size in 1..=body.len() {
            let (mut lines, mut seen) = (Lines::new(5), Vec::new());
            for chunk in body.chunks(size) {
                lines.feed(Bytes::from_static(chunk));
                while let Some(line) = lines.next(|line| line.map(<[u8]>::to_vec)) {
                    seen.push(line);
                }
                assert!(lines.start.len() <= 6);
            }
            let line = |text: &str| Ok(text.as_bytes().to_vec());
            assert_eq!(seen, [line("one"), Err(TooLong), line("12345"), line("last")], "{size}");
        }
    }
}
