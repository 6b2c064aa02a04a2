//! The Rust client of format 5 takes every 202 in a batch for a success, so it is told 504 of a call that still runs.

use std::collections::BTreeSet;

use axum::http::{HeaderMap, header};
use crank_kernel::{Code, Problem};
use crank_node::Reply;

use super::actors::Action;

/// If a stream may be from that client, its unanswered calls that wait for a result.
pub struct OldClient(Option<BTreeSet<u64>>);

impl OldClient {
    /// That client does not name itself, but it sends these headers in this order, and no others.
    pub fn recognised_by(headers: &HeaderMap) -> Self {
        let names = headers.keys().filter(|name| **name != header::AUTHORIZATION);
        let is_old = names.eq(&[header::HOST, header::CONTENT_TYPE, header::TRANSFER_ENCODING])
            && headers[header::CONTENT_TYPE] == "application/x-ndjson";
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
