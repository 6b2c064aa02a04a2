//! How long a request has waited behind others on an HTTP/1.1 connection.
//!
//! A client may send requests without waiting for answers, and each is read only when its turn comes. That can be
//! after its key has been forgotten. Bytes carry no date, so a request counts as having come with the first bytes
//! that were read since the socket was last found empty.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::absence::GAP_MIN;

/// After so many bytes of requests in a row, more may wait at the sender, behind a full window.
const BACKLOG_BYTES: usize = 32 << 10;

/// What has been read since the connection last had nothing waiting.
#[derive(Default)]
pub struct Pipeline {
    began: Option<Instant>,
    bytes: usize,
    requests: u32,
    empty_since: Option<Instant>,
}

/// A connection whose reads are noted in a [`Pipeline`].
pub struct Watched<Stream> {
    pub stream: Stream,
    pub pipeline: Arc<Mutex<Pipeline>>,
}

impl Pipeline {
    /// A request's turn has come. Returns how long it may have waited.
    pub fn next_request(&mut self, now: Instant) -> Duration {
        self.requests = self.requests.saturating_add(1);
        self.began.map_or(Duration::ZERO, |began| now - began)
    }

    fn found_empty(&mut self, now: Instant) {
        self.empty_since.get_or_insert(now);
    }

    fn read(&mut self, bytes: usize, now: Instant) {
        let had_backlog = self.requests > 1 && self.bytes >= BACKLOG_BYTES;
        if self.empty_since.take().is_some_and(|since| !had_backlog || now - since >= GAP_MIN) {
            *self = Self::default();
        }
        self.began.get_or_insert(now);
        self.bytes = self.bytes.saturating_add(bytes);
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Watched<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let polled = Pin::new(&mut self.stream).poll_read(context, buffer);
        let mut pipeline = self.pipeline.lock();
        match polled {
            Poll::Ready(_) => pipeline.read(buffer.filled().len() - before, Instant::now()),
            Poll::Pending => pipeline.found_empty(Instant::now()),
        }
        polled
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Watched<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the last request has waited. Each read has so many requests, and follows an empty socket.
    fn wait_ms(requests: u32, bytes: usize, pause_ms: u64) -> u128 {
        let (mut pipeline, mut now) = (Pipeline::default(), Instant::now());
        let mut waited = Duration::ZERO;
        for _ in 0..2 {
            pipeline.found_empty(now);
            now += Duration::from_millis(pause_ms);
            pipeline.read(bytes, now);
            for _ in 0..requests {
                waited = pipeline.next_request(now);
                now += Duration::from_secs(1);
            }
        }
        waited.as_millis()
    }

    #[test]
    fn only_a_request_that_was_sent_ahead_has_waited() {
        assert_eq!(wait_ms(1, 1 << 20, 1), 0);
        assert_eq!(wait_ms(3, 300, 1), 2_000);
        assert_eq!(wait_ms(3, 1 << 20, 1), 5_001, "the rest was behind a full window");
        assert_eq!(wait_ms(3, 1 << 20, 500), 2_000);
    }
}
