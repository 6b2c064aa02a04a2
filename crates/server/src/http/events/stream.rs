//! A response of server-sent events, and every way in which it ends.

use std::sync::Arc;

use axum::body::Body;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::sync::mpsc;

use super::frame;
use crate::http::error::ApiError;
use crate::http::{ApiState, Pass};

pub const EVENT_STREAM: &str = "text/event-stream";

/// Where a client wants to begin. A browser that reconnects repeats its first URL, and says in a header how far it has got since.
pub fn position(headers: &HeaderMap, after: Option<&str>) -> Option<String> {
    let resumed = headers.get("last-event-id").map(|id| String::from_utf8_lossy(id.as_bytes()));
    resumed.as_deref().into_iter().chain(after).find(|it| !it.is_empty()).map(str::to_owned)
}

/// Streams the chunks that `produce` sends, each once the client has taken the one before. The last frame says why there are no more.
pub fn respond<F: Future<Output = Result<(), ApiError>> + Send + 'static>(
    api: Arc<ApiState>,
    pass: Pass,
    produce: impl FnOnce(mpsc::Sender<Bytes>) -> F,
) -> Response {
    let (out, mut chunks) = mpsc::channel(1);
    let producing = produce(out.clone());
    let run = async move {
        let problem = tokio::select! {
            ended = producing => ended.err(),
            () = out.closed() => None,
            // Clients know by these words that the stream was not stuck.
            () = api.closing() => Some(ApiError::unavailable("this node is stopping; use another")),
            lapse = pass.lapsed() => Some(lapse),
        };
        problem.map_or(frame::END, |problem| frame::problem(&problem))
    };
    // The last frame waits in the body for as long as the client takes, and holds nothing else.
    let last = stream::once(tokio::spawn(run));
    let chunks = stream::poll_fn(move |context| chunks.poll_recv(context)).map(Ok).chain(last);
    let headers =
        [(header::CONTENT_TYPE, EVENT_STREAM), (header::CACHE_CONTROL, "no-store, no-transform")];
    (headers, Body::from_stream(chunks)).into_response()
}
