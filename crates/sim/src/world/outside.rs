//! The servers that actors call, as one that honours idempotency keys.
//!
//! It carries out each key's first request and answers every other alike. How long an answer takes is drawn, up to
//! several elections, so that leaders die and are deposed with calls under way. The real driver's retries and list of
//! allowed origins are not here.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_abi::{Failure, FailureKind, HttpAnswer, HttpRequest, HttpResponse};
use crank_kernel::{FetchKey, Fetched};
use crank_node::{Event, NodeId, Outbound};

use super::{Chore, World};

/// What is made of a request that has not been seen before, given its idempotency key.
pub type Server = Box<dyn FnMut(&str, &HttpRequest) -> HttpAnswer>;

pub(super) struct Outside {
    server: Server,
    answered: BTreeMap<FetchKey, Fetched>,
    /// The URLs with `/once/` in them that were carried out, each with its key.
    payments: BTreeMap<String, FetchKey>,
}

impl Default for Outside {
    /// It answers 200, with the key as a JSON string.
    fn default() -> Self {
        let echo = |key: &str, _: &HttpRequest| {
            let (headers, body) = (Vec::new(), format!("\"{key}\""));
            HttpAnswer::Response(HttpResponse { status: 200, headers, body })
        };
        Self { server: Box::new(echo), answered: BTreeMap::new(), payments: BTreeMap::new() }
    }
}

impl World {
    /// Has this play every server outside.
    pub fn serve_outside(&mut self, server: Server) {
        self.outside.server = server;
    }

    /// The response that a payment has had, as CBOR, if it was made.
    pub(crate) fn response_to(&self, url: &str) -> Option<bytes::Bytes> {
        let Fetched { answer, .. } = &self.outside.answered[self.outside.payments.get(url)?];
        let HttpAnswer::Response(response) = serde_cbor_2::from_slice(answer).ok()? else {
            return None;
        };
        serde_cbor_2::to_vec(&response).ok().map(Into::into)
    }

    pub(super) fn call_out(&mut self, node: NodeId, call: Outbound) {
        let Outbound { kernel, term, ref fetch, .. } = call;
        self.tell(format_args!("n{node} k{kernel} calls out as {}", fetch.key));
        let Outside { server, answered, payments } = &mut self.outside;
        let fetched = answered.entry(fetch.key).or_insert_with(|| {
            let request: HttpRequest =
                serde_cbor_2::from_slice(&fetch.request).expect("the SDK wrote it");
            // A request whose key is forgotten may rightly run again.
            let is_once = request.url.contains("/once/") && !self.shape.forgets_keys();
            let is_first = !is_once || payments.insert(request.url.clone(), fetch.key).is_none();
            assert!(is_first, "{} is paid twice", request.url);
            let answer = server(&fetch.key.to_string(), &request);
            let (key, effects) = (fetch.key, has_effects(&request, &answer));
            Fetched {
                key,
                effects,
                answer: serde_cbor_2::to_vec(&answer).expect("plain data").into(),
            }
        });
        let fetched = Box::new(fetched.clone());
        self.judge.called_out(self.now, node, &call);
        let slowest = self.shape.timing.election * if self.chance.one_in(4) { 4 } else { 0 };
        let time = self.chance.time(Duration::from_millis(1), slowest + Duration::from_millis(20));
        self.later(node, time, Chore::Hear(Box::new(Event::Fetched { kernel, term, fetched })));
    }
}

/// As the server's driver judges a call that it tried once.
fn has_effects(request: &HttpRequest, answer: &HttpAnswer) -> bool {
    !["GET", "HEAD"].contains(&&*request.method)
        && match answer {
            HttpAnswer::Response(response) => !(400..500).contains(&response.status),
            HttpAnswer::Failure(Failure { kind, .. }) => *kind != FailureKind::Unsent,
        }
}
