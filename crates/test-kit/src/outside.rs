//! The servers that actors call with `ctx.fetch`, as a test plays them.

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// What an actor asks of a server.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Such as `POST`.
    pub method: String,
    /// The whole URL.
    pub url: String,
    /// Names and values.
    pub headers: Vec<(String, String)>,
    /// Empty for none.
    pub body: String,
}

/// What comes of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response {
    /// The server answers, with this status and body.
    Text(u16, String),
    /// The same, with a body of JSON.
    Json(u16, Value),
    /// The request never gets there.
    Unreachable,
    /// It does, but no answer comes back in time.
    Lost,
}
