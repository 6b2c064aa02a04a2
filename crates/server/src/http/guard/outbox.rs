//! The bound on what waits for a client to read it.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::HttpBody;
use axum::extract::FromRequestParts;
use axum::http::header;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use crank_kernel::{Code, Problem, RequestId};

use super::{Pass, Places, SMALL_ANSWER_BYTES, Visit};
use crate::http::answer::withheld;
use crate::http::body;
use crate::http::error::ApiError;

/// Nothing counts for more than this, so that nothing is too large ever to be sent.
const CHARGE_BYTES_MAX: usize = 16 << 20;

/// Charges memory to the sender of a request. The guard puts every whole response through it, and a handler that streams
/// names it as an argument.
#[derive(Clone)]
pub struct Outbox {
    visit: Arc<Visit>,
    pass: Pass,
}

impl Outbox {
    pub fn new(visit: Arc<Visit>, pass: Pass) -> Self {
        Self { visit, pass }
    }

    pub fn principal(&self) -> &str {
        self.pass.principal()
    }

    /// Counts so many bytes as unread until the result is dropped. Fails if too much is unread already.
    pub fn hold(&self, bytes: usize) -> Result<Places, ApiError> {
        let mut held = Places::default();
        let fits = bytes <= SMALL_ANSWER_BYTES
            || self.visit.hold_unread(&self.pass, bytes.min(CHARGE_BYTES_MAX), &mut held);
        if fits { Ok(held) } else { Err(withheld(None)) }
    }

    /// A piece of a stream, which counts until it has left.
    pub fn chunk(&self, bytes: Vec<u8>) -> Result<Bytes, ApiError> {
        self.hold(bytes.len()).map(|held| body::chunk_holding(bytes.into(), held))
    }

    /// The same response, which counts until it has left, or a small one that says why it is withheld.
    pub fn send(&self, mut response: Response, is_read: bool) -> Response {
        let bytes = response.size_hint().lower() as usize;
        if bytes <= SMALL_ANSWER_BYTES {
            return response;
        }
        match (self.hold(bytes), response.extensions().get::<RequestId>()) {
            (Ok(held), _) => {
                response.headers_mut().insert(header::CONTENT_LENGTH, bytes.into());
                response.map(|body| body::holding(body, held))
            }
            (Err(refusal), _) if is_read => refusal.into_response(),
            (Err(_), Some(&call)) => withheld(Some(call)).into_response(),
            (Err(_), None) => {
                let detail = "too many large answers wait for this client to read them; read them, \
                              and send this again with the same key";
                ApiError::unknown(Problem::new(Code::Overloaded, detail)).into_response()
            }
        }
    }
}

impl<State: Sync> FromRequestParts<State> for Outbox {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, state: &State) -> Result<Self, Infallible> {
        let pass = Pass::from_request_parts(request, state).await?;
        Ok(Self::new(Arc::clone(request.extensions.get().expect("every connection has one")), pass))
    }
}
