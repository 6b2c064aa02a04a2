//! An HTTP exchange with the world outside, as actors and nodes write it in CBOR.

use std::fmt;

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
    /// Names and values, which are sent as they are.
    pub headers: Vec<(String, String)>,
    /// Further headers, which hold secrets. It is missing from modules that are older than those, and named secrets in text.
    #[serde(default)]
    pub secret_headers: Option<Vec<(String, Vec<HeaderPart>)>>,
    /// Empty for none.
    pub body: String,
    /// How long to keep trying, if not the node's default.
    pub timeout_ms: Option<u64>,
}

/// A piece of a header's value.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HeaderPart {
    /// It is sent as it is.
    Text(String),
    /// The name of a secret, whose value only nodes have.
    Secret(String),
}

/// How a secret is shown in place of its value. Older modules wrote the same to ask for one.
pub const SECRET_OPENING: &str = "{{secret:";

impl fmt::Display for HeaderPart {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Text(text) => formatter.write_str(text),
            Self::Secret(name) => write!(formatter, "{SECRET_OPENING}{name}}}}}"),
        }
    }
}

impl HttpRequest {
    /// All of its headers, with secrets shown by name.
    pub fn shown_headers(&self) -> Vec<(String, String)> {
        let show = |(name, parts): &(String, Vec<HeaderPart>)| {
            (name.clone(), parts.iter().map(HeaderPart::to_string).collect())
        };
        self.headers.iter().cloned().chain(self.secret_headers.iter().flatten().map(show)).collect()
    }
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
