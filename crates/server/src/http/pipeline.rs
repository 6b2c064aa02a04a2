//! How long a request has waited behind others on an HTTP/1.1 connection.
//!
//! A client may send requests without waiting for answers, and each is read only when its turn comes. That can be
//! after its key has been forgotten. Bytes carry no date, so a request counts as having come with the first bytes
//! that were read since the socket was last found empty.
//!
//! A client that waits for each answer can send its next request before the socket is read again. So the socket
//! is also looked at before an answer is written.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop;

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
    /// When the socket was last empty before a write. What comes after that may wait until the answer has left.
    empty_before_write: Option<Instant>,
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
        let began = self.empty_before_write.take();
        if self.empty_since.take().is_some_and(|since| !had_backlog || now - since >= GAP_MIN) {
            *self = Self::default();
        } else if began.is_some() && !had_backlog {
            *self = Self { began, ..Self::default() };
        }
        self.began.get_or_insert(now);
        self.bytes = self.bytes.saturating_add(bytes);
    }
}

impl<Stream: AsyncRead + Unpin> Watched<Stream> {
    /// Notes if the socket is empty, and takes nothing from it.
    fn look(&mut self, context: &mut Context<'_>) {
        let mut pipeline = self.pipeline.lock();
        // To a task that has used up its turn, every socket seems empty.
        if pipeline.requests > 0 && pipeline.empty_since.is_none() && coop::has_budget_remaining() {
            let nothing = &mut ReadBuf::new(&mut []);
            if Pin::new(&mut self.stream).poll_read(context, nothing).is_pending() {
                pipeline.empty_before_write = Some(Instant::now());
            }
        }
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

impl<Stream: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Watched<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.look(context);
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.look(context);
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
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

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

    /// Whether the second of two requests is dated with the first. The socket is not read between them.
    async fn is_dated_with_the_first(is_sent_ahead: bool) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        let mut node = Watched { stream, pipeline: Arc::default() };
        client.write_u8(1).await.unwrap();
        assert_eq!(node.read(&mut [0; 64]).await.unwrap(), 1);
        node.pipeline.lock().next_request(Instant::now());
        let long_ago = Instant::now() - Duration::from_secs(1);
        node.pipeline.lock().began = Some(long_ago);
        if is_sent_ahead {
            client.write_u8(2).await.unwrap();
            node.stream.readable().await.unwrap();
        }
        node.write_u8(1).await.unwrap();
        client.read_u8().await.unwrap();
        if !is_sent_ahead {
            client.write_u8(2).await.unwrap();
        }
        node.stream.readable().await.unwrap();
        assert_eq!(node.read_u8().await.unwrap(), 2);
        node.pipeline.lock().began == Some(long_ago)
    }

    #[tokio::test]
    async fn a_request_that_follows_an_answer_at_once_is_not_dated_with_the_one_before() {
        assert!(!is_dated_with_the_first(false).await);
        assert!(is_dated_with_the_first(true).await);
    }
}
