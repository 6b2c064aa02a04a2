//! An HTTP exchange with the world outside, as actors and nodes write it in CBOR.

use serde::{Deserialize, Serialize};

use crate::Failure;

/// The largest request, whole, and the largest body of a response.
pub const FETCH_BYTES_MAX: usize = 256 << 10;

/// What an actor asks of a server outside.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpRequest {
    /// Such as `POST`.
    pub method: String,
    /// An absolute `http` or `https` URL.
    pub url: String,
    /// Names and values.
    pub headers: Vec<(String, String)>,
    /// Empty for none.
    pub body: String,
    /// How long to keep trying, if not the node's default.
    pub timeout_ms: Option<u64>,
}

/// What a server outside said.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpResponse {
    /// Such as 200.
    pub status: u16,
    /// Names, in lower case, and values.
    pub headers: Vec<(String, String)>,
    /// Empty for none.
    pub body: String,
}

/// The one answer that a request gets.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HttpAnswer {
    /// The server has answered, with whatever status.
    Response(HttpResponse),
    /// There is no response to give.
    Failure(Failure),
}
