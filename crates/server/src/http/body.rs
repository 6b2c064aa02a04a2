//! Bodies, within limits of size and time.

use std::borrow::Cow;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use crank_kernel::{Code, Problem};
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming, SizeHint};
use hyper::{Request, Version};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};

use super::error::ApiError;

use crate::timeouts::http_body::DISCARD_LIMIT;

/// The most JSON in one call, or in one line of a stream.
pub const JSON_BYTES_MAX: usize = 1 << 20;

/// A body that comes more slowly than this is given up in the end.
const BYTES_A_SECOND_MIN: u32 = 1024;

/// The body, if it has at most `limit` bytes and keeps coming. It may fall behind the least pace for as long as `patience`.
pub async fn read(mut body: Body, limit: usize, patience: Duration) -> Result<Vec<u8>, ApiError> {
    let (mut bytes, mut length, mut deadline) = (Vec::new(), 0, Instant::now() + patience);
    // What is over the limit is read too, and dropped. Hanging up on a client that is still sending
    // resets its connection, and it never sees why.
    let ended = loop {
        let data = match timeout_at(deadline, body.frame()).await {
            Ok(Some(Ok(frame))) => frame.into_data().unwrap_or_default(),
            ended => break ended.map(|end| end.transpose().map(drop)),
        };
        length += data.len();
        if length <= limit {
            bytes.extend_from_slice(&data);
            let earned = Duration::from_secs(data.len() as u64) / BYTES_A_SECOND_MIN;
            deadline = (deadline + earned).min(Instant::now() + patience);
        }
    };
    match ended {
        _ if length > limit => Err(ApiError::too_large("the body", limit)),
        Ok(Ok(())) => Ok(bytes),
        Ok(Err(error)) => Err(ApiError::bad_request(format!("the body broke off: {error}"))),
        Err(_) => Err(late()),
    }
}

/// It may be this node that was paused, so the request need not be at fault.
pub fn late() -> ApiError {
    Problem::new(Code::Timeout, "the body did not arrive in time").into()
}

/// A body as plain UTF-8. It is often a file, as its editor saved it.
pub fn text(body: &[u8]) -> Result<Cow<'_, [u8]>, ApiError> {
    crank_files::decode(body).map_err(|error| ApiError::bad_json(serde_json::Error::io(error)))
}

/// A request's body. Over HTTP/1.1, whatever its handler leaves unread is read and dropped.
///
/// The connection would otherwise be closed without warning, under a client that is still sending and
/// never sees its answer, or under the request that follows.
pub struct Drained {
    /// None once it has ended.
    rest: Option<Incoming>,
    is_multiplexed: bool,
}

impl Drained {
    pub fn request(request: Request<Incoming>) -> Request<Self> {
        let is_multiplexed = request.version() >= Version::HTTP_2;
        request.map(|body| Self { rest: Some(body), is_multiplexed })
    }
}

impl HttpBody for Drained {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Some(rest) = &mut self.rest else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(rest).poll_frame(context));
        if !matches!(frame, Some(Ok(_))) {
            self.rest = None;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.rest.as_ref().is_none_or(Incoming::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.rest.as_ref().map_or(SizeHint::with_exact(0), Incoming::size_hint)
    }
}

impl Drop for Drained {
    fn drop(&mut self) {
        if let Some(rest) = self.rest.take_if(|rest| !self.is_multiplexed && !rest.is_end_stream())
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(read(Body::new(rest), 0, DISCARD_LIMIT));
        }
    }
}

/// The same response, which holds places until the last of its bytes has left or been given up.
pub fn holding(body: Body, places: impl Send + Sync + 'static) -> Body {
    let places = Arc::new(places);
    let hold = move |bytes| chunk_holding(bytes, Arc::clone(&places));
    Body::new(body.map_frame(move |frame| frame.map_data(&hold)))
}

/// The same for one chunk.
pub fn chunk_holding(bytes: Bytes, places: impl Send + 'static) -> Bytes {
    struct Chunk<Places> {
        bytes: Bytes,
        _places: Places,
    }

    impl<Places> AsRef<[u8]> for Chunk<Places> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    Bytes::from_owner(Chunk { bytes, _places: places })
}

#[tokio::test]
async fn a_body_that_is_late_may_be_sent_again() {
    let never = Body::from_stream(futures_util::stream::pending::<std::io::Result<Bytes>>());
    let error = read(never, JSON_BYTES_MAX, Duration::ZERO).await.unwrap_err();
    assert_eq!(error.status(), hyper::StatusCode::SERVICE_UNAVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn a_body_may_take_long_as_long_as_it_keeps_coming() {
    let read_at = async |bytes_a_second| {
        let pieces =
            futures_util::StreamExt::then(futures_util::stream::iter(0..60), move |_| async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                std::io::Result::Ok(vec![0_u8; bytes_a_second])
            });
        read(Body::from_stream(pieces), JSON_BYTES_MAX, Duration::from_secs(10)).await
    };
    assert!(read_at(2000).await.is_ok() && read_at(1).await.is_err());
}
