//! An HTTP request to the world outside.

use std::mem;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use crank_abi::{Ask, HeaderPart, HttpAnswer, HttpRequest, HttpResponse};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::call::{Message, milliseconds};
use crate::encoding::{decode, encode};
use crate::question::Tag;
use crate::task::Reply;
use crate::undo::RemovedUndo;
use crate::{Branch, Call, Error, FailureKind, HeaderValue, Result, cbor};

/// A request that is written but not yet sent. Await it for the [`Response`], whatever its status.
///
/// It leaves the cluster only once its crank is saved and agreed on. It may then be sent more than once, always with
/// the same `Idempotency-Key`, and the handler gets exactly one answer. An error of the kind
/// [`Unsent`](FailureKind::Unsent) says that the server never got it. After any other, it may have been carried out.
#[must_use = "a request does nothing until it is awaited"]
pub struct Fetch {
    request: HttpRequest,
    undo: Option<Message>,
}

/// A request as a future.
#[must_use = "a request does nothing until it is awaited"]
pub struct Fetching {
    unsent: Option<Box<Fetch>>,
    reply: Option<Reply>,
}

/// What a server outside said.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Response(HttpResponse);

impl Fetch {
    pub(crate) fn new(method: &str, url: &str) -> Self {
        let (method, url, headers, body) = (method.into(), url.into(), Vec::new(), String::new());
        let (secret_headers, timeout_ms) = (Some(Vec::new()), None);
        let request = HttpRequest { method, url, headers, secret_headers, body, timeout_ms };
        Self { request, undo: None }
    }

    /// Adds a header. Like all that an actor does, its text can be read from the history, so name an API key by [`secret`](crate::secret()).
    pub fn header(mut self, name: &str, value: impl HeaderValue) -> Self {
        let (name, mut parts) = (name.into(), value.into_parts());
        match &mut parts[..] {
            [HeaderPart::Text(text)] => self.request.headers.push((name, mem::take(text))),
            _ => self.request.secret_headers.get_or_insert_default().push((name, parts)),
        }
        self
    }

    /// Sets the body.
    pub fn body(mut self, text: impl Into<String>) -> Self {
        self.request.body = text.into();
        self
    }

    /// Sets the body to a value's JSON, and says so in a header. Panics at an infinite float or NaN, which JSON would have as `null`.
    pub fn json(self, value: &impl Serialize) -> Self {
        let text = serde_json::to_string(value).expect("the body cannot be written as JSON");
        assert!(
            !text.contains("null") || cbor::count_not_finite(value) == 0,
            "JSON cannot hold an infinite float or NaN: give `None` or a string"
        );
        self.header("content-type", "application/json").body(text)
    }

    /// Keeps trying for this long instead of 30 seconds, and at most ten minutes.
    pub fn timeout(mut self, limit: Duration) -> Self {
        self.request.timeout_ms = Some(milliseconds(limit));
        self
    }

    /// Names the method of this actor that takes the request back, should this handler or one of its callers fail.
    /// It is called only if the request may have been carried out.
    pub fn undo_by<U>(self, undo: Call<U>) -> Self {
        Self { undo: Some(undo.into_message()), ..self }
    }

    #[doc(hidden)]
    pub fn undo_with(self, _: impl RemovedUndo) -> Self {
        self
    }
}

impl Branch for Fetch {
    const IS_CALL: bool = true;
}

impl IntoFuture for Fetch {
    type Output = Result<Response>;
    type IntoFuture = Fetching;

    fn into_future(self) -> Fetching {
        Fetching { unsent: Some(Box::new(self)), reply: None }
    }
}

impl Future for Fetching {
    type Output = Result<Response>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        if let Some(fetch) = self.unsent.take() {
            self.reply = Some(Reply::to(&Ask::Fetch(&encode(&fetch.request))));
            fetch.undo.into_iter().for_each(|undo| undo.tell(Tag::AttachUndo));
        }
        let reply = self.reply.as_mut().expect("the request was already answered");
        let answer = ready!(Pin::new(reply).poll(context));
        self.reply = None;
        Poll::Ready(match decode(&answer?).expect("the node writes a whole answer") {
            HttpAnswer::Response(response) => Ok(Response(response)),
            HttpAnswer::Failure(failure) => Err(Error::of_kind(failure.kind, failure.message)),
        })
    }
}

impl Response {
    /// Such as 200. A redirect is not followed.
    pub fn status(&self) -> u16 {
        self.0.status
    }

    /// Itself if its status is from 200 to 299, and otherwise an error.
    pub fn success(self) -> Result<Self> {
        crate::ensure!((200..300).contains(&self.0.status), "the server said {}", self.0.status);
        Ok(self)
    }

    /// The first header of that name.
    pub fn header(&self, name: &str) -> Option<&str> {
        let header = self.0.headers.iter().find(|(known, _)| known.eq_ignore_ascii_case(name));
        header.map(|(_, value)| value.as_str())
    }

    /// The body.
    pub fn text(&self) -> &str {
        &self.0.body
    }

    /// The body, read as JSON.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_str(self.text()).map_err(|error| {
            Error::of_kind(FailureKind::Violation, format!("the response does not fit: {error}"))
        })
    }
}

#[test]
fn only_a_secret_names_one() {
    let memo = String::from("{{secret:pay}}");
    let fetch = Fetch::new("GET", "/").header("memo", &memo);
    let request = fetch.header("key", "Bearer " + crate::secret("pay")).request;
    assert_eq!(request.headers, [("memo".into(), memo)]);
    let parts = vec![HeaderPart::Text("Bearer ".into()), HeaderPart::Secret("pay".into())];
    assert_eq!(request.secret_headers, Some(vec![("key".into(), parts)]));
}
