//! A request's body that tells when it has a connection, which the HTTP client does not say.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use bytes::Bytes;
use hyper::body::{Body, Frame};

/// It sets `has_left` as soon as a connection looks at it.
pub struct Departure {
    rest: Bytes,
    has_left: Arc<AtomicBool>,
}

impl Departure {
    pub fn new(body: Bytes, has_left: Arc<AtomicBool>) -> Self {
        Self { rest: body, has_left }
    }
}

impl Body for Departure {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let has_more = !self.is_end_stream();
        Poll::Ready(has_more.then(|| Ok(Frame::data(std::mem::take(&mut self.rest)))))
    }

    fn is_end_stream(&self) -> bool {
        self.has_left.store(true, Ordering::SeqCst);
        self.rest.is_empty()
    }
}
