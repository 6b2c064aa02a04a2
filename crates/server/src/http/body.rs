//! Bodies, within limits of size and time.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout_at};

use super::error::ApiError;

/// The most JSON in one call, or in one line of a stream.
pub const JSON_BYTES_MAX: usize = 1 << 20;
const DISCARD_LIMIT: Duration = Duration::from_secs(2);

/// The body, if it has at most `limit` bytes and all of them come before the deadline.
pub async fn read(mut body: Body, limit: usize, deadline: Instant) -> Result<Vec<u8>, ApiError> {
    let (mut bytes, mut length) = (Vec::new(), 0);
    // What is over the limit is read too, and dropped. Hanging up on a client that is still sending
    // resets its connection, and it never sees why.
    let ended = timeout_at(deadline, async {
        while let Some(frame) = body.frame().await {
            let data = frame?.into_data().unwrap_or_default();
            length += data.len();
            if length <= limit {
                bytes.extend_from_slice(&data);
            }
        }
        Ok::<_, axum::Error>(())
    });
    match ended.await {
        _ if length > limit => Err(ApiError::too_large("the body", limit)),
        Ok(Ok(())) => Ok(bytes),
        Ok(Err(error)) => Err(ApiError::bad_request(format!("the body broke off: {error}"))),
        Err(_) => Err(ApiError::bad_request("the body did not arrive in time")),
    }
}

/// Reads and drops the body of a request that was refused, for long enough that its sender sees why.
pub fn discard(body: Body) {
    if !body.is_end_stream() {
        tokio::spawn(read(body, 0, Instant::now() + DISCARD_LIMIT));
    }
}

/// The same response, which holds places until the last of its bytes has left or been given up.
pub fn holding(body: Body, places: impl Send + Sync + 'static) -> Body {
    struct Chunk<Places> {
        bytes: Bytes,
        _places: Arc<Places>,
    }

    impl<Places> AsRef<[u8]> for Chunk<Places> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    let places = Arc::new(places);
    let hold = move |bytes| Bytes::from_owner(Chunk { bytes, _places: Arc::clone(&places) });
    Body::new(body.map_frame(move |frame| frame.map_data(&hold)))
}
