//! The Rust client of format 5 takes every 202 in a batch for a success, so it is told 504 of a call that still runs.

use std::collections::BTreeSet;

use axum::http::{HeaderMap, header};
use crank_kernel::{Code, Problem};
use crank_node::Reply;

use super::actors::Action;

/// If a stream may be from that client, its unanswered calls that wait for a result.
pub struct OldClient(Option<BTreeSet<u64>>);

impl OldClient {
    /// That client streams its lines, and says nothing of itself or its wishes. A proxy may add headers of its own.
    pub fn recognised_by(headers: &HeaderMap) -> Self {
        let is_telling = |name: &str| {
            matches!(name, "user-agent" | "accept" | "prefer" | "content-length")
                || name.starts_with("crank-")
        };
        let is_old =
            headers.get(header::CONTENT_TYPE).is_some_and(|it| it == "application/x-ndjson")
                && !headers.keys().any(|name| is_telling(name.as_str()));
        Self(is_old.then(BTreeSet::new))
    }

    /// Whoever gives a `wait_ms` knows what a 202 means.
    pub fn note_line(&mut self, index: u64, action: &Action, wait_ms: u64) {
        if let (Some(waiting), Action::Call { until_saved: false, key, .. }, 0) =
            (&mut self.0, action, wait_ms)
            && !key.is_fresh
        {
            waiting.insert(index);
        }
    }

    pub fn adapt(&mut self, index: u64, reply: Reply) -> Reply {
        match (self.0.as_mut().is_some_and(|waiting| waiting.remove(&index)), reply) {
            (true, Reply::Saved(request, ..)) => {
                let detail = format!(
                    "request {request} is saved, and has not ended; send it again with the same key"
                );
                Reply::Unknown(Problem::new(Code::Timeout, detail))
            }
            (_, reply) => reply,
        }
    }
}
