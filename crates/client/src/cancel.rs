//! Cancelling a running request.

use hyper::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::client::ATTEMPT_LIMIT;
use crate::paths::escape;
use crate::{Client, Error};

/// The word that a request has ended as `cancelled`, and has left no effect.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancelled {
    /// The request.
    pub request: String,
    /// Its kernel.
    pub kernel: u32,
    /// It had ended by this batch.
    pub batch: u64,
}

impl Client {
    /// Cancels a request, and returns once that has been undone. It is refused with `too_late` if the request goes on, and with
    /// `already_ended` if that has ended otherwise.
    pub async fn cancel(&self, request: &str) -> Result<Cancelled, Error> {
        self.cancel_with_note(request, "").await
    }

    /// The same, with a reason for the request's trace.
    pub async fn cancel_with_note(&self, request: &str, note: &str) -> Result<Cancelled, Error> {
        let (path, body) =
            (format!("/v1/requests/{}/cancel", escape(request)), json!({"note": note}));
        self.json(Method::POST, &path, body.to_string().into(), ATTEMPT_LIMIT).await
    }
}
