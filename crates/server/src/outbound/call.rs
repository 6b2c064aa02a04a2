//! An actor's request to another server, and one attempt at it.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use crank_abi::{FETCH_BYTES_MAX, HttpRequest, HttpResponse};
use crank_kernel::Fetch;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use reqwest::{Client, Method, Url};
use tokio::time::{Instant, sleep_until};

use super::Allowed;
use super::departure::Departure;
use crate::timeouts::outbound_attempts::{PATIENCE, PATIENCE_MAX};

const HEADER_BYTES_MAX: usize = 16 << 10;
// Twice, for the encoding of many small headers.
const _: () =
    assert!(2 * (FETCH_BYTES_MAX + HEADER_BYTES_MAX) <= crank_node::sizes::PACKET_INPUT_BYTES_MAX);

/// These say where a request goes or where it ends, which is not for an actor to say.
const RESERVED: [&str; 9] = [
    "connection",
    "content-length",
    "expect",
    "host",
    "keep-alive",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];
const METHODS: [Method; 6] =
    [Method::GET, Method::HEAD, Method::POST, Method::PUT, Method::PATCH, Method::DELETE];

/// A request that may be sent.
pub struct Call {
    /// Its place in the list of those allowed.
    pub origin: usize,
    method: Method,
    url: Url,
    headers: HeaderMap,
    body: Bytes,
    pub patience: Duration,
    /// The attempts whose time ran out.
    open: Mutex<Vec<Exchange>>,
}

type Exchange = BoxFuture<'static, reqwest::Result<Ending>>;

/// How one attempt ended.
pub enum Ending {
    Answered(HttpResponse),
    /// The response without its body, and why it is not for an actor.
    Unreadable(HttpResponse, String),
    Unsent(String),
    Unanswered(String),
}

impl Call {
    pub fn prepare(fetch: &Fetch, allowed: &Allowed) -> Result<Self, String> {
        let request: HttpRequest = serde_cbor_2::from_slice(&fetch.request)
            .map_err(|error| format!("the request is malformed: {error}"))?;
        let (url, origin) = allowed.check(&fetch.app, &request.url)?;
        let method =
            METHODS.into_iter().find(|it| it.as_str().eq_ignore_ascii_case(&request.method));
        let method = method.ok_or_else(|| format!("the method must be one of {METHODS:?}"))?;
        let sizes = request.headers.iter().map(|(name, value)| name.len() + value.len() + 4);
        if sizes.sum::<usize>() > HEADER_BYTES_MAX {
            return Err(format!("the headers may have at most {HEADER_BYTES_MAX} bytes"));
        }
        let mut headers = HeaderMap::new();
        for (name, value) in &request.headers {
            let known =
                HeaderName::try_from(name).ok().filter(|it| !RESERVED.contains(&it.as_str()));
            let header = known.zip(HeaderValue::try_from(value).ok());
            let (name, value) =
                header.ok_or_else(|| format!("the header {name:?} cannot be sent"))?;
            headers.append(name, value);
        }
        let key = HeaderValue::try_from(fetch.key.to_string()).expect("a UUID is plain text");
        headers.entry("idempotency-key").or_insert(key);
        let patience = request.timeout_ms.map_or(PATIENCE, Duration::from_millis).min(PATIENCE_MAX);
        if patience.is_zero() {
            return Err("its timeout is 0".to_owned());
        }
        Ok(Self {
            origin,
            method,
            url,
            headers,
            body: request.body.into(),
            patience,
            open: Mutex::default(),
        })
    }

    pub fn only_reads(&self) -> bool {
        self.method.is_safe()
    }

    /// Those that may yet change something.
    pub fn into_open_attempts(self) -> Vec<Exchange> {
        if self.only_reads() { Vec::new() } else { self.open.into_inner() }
    }

    pub async fn attempt(&self, client: &Client, deadline: Instant) -> Ending {
        let request = client.request(self.method.clone(), self.url.clone());
        let mut request = request.headers(self.headers.clone());
        let left = Arc::new(AtomicBool::new(false));
        request =
            request.body(reqwest::Body::wrap(Departure::new(self.body.clone(), left.clone())));
        if !(self.body.is_empty() && self.only_reads()) {
            // Some servers refuse a POST that does not say so even when it is empty.
            request = request.header("content-length", self.body.len());
        }
        let mut exchange: Exchange = Box::pin(async move { read(request.send().await?).await });
        let ended = tokio::select! {
            biased;
            ended = &mut exchange => Ok(ended),
            () = sleep_until(deadline) => Err(()),
        };
        match ended {
            Ok(Ok(ending)) => ending,
            Ok(Err(error)) if error.is_connect() || error.is_builder() => {
                Ending::Unsent(root_cause(&error))
            }
            Ok(Err(error)) => Ending::Unanswered(root_cause(&error)),
            Err(_) => {
                if left.load(Ordering::SeqCst) {
                    self.open.lock().push(exchange);
                } else {
                    drop(exchange);
                    // A connection may just have taken it. Only a body that is gone unseen can never leave.
                    if Arc::into_inner(left).is_some_and(|left| !left.into_inner()) {
                        return Ending::Unsent("there was no connection in time".to_owned());
                    }
                }
                Ending::Unanswered("the server did not answer in time".to_owned())
            }
        }
    }
}

impl Ending {
    pub fn status(&self) -> Option<u16> {
        match self {
            Self::Answered(response) | Self::Unreadable(response, _) => Some(response.status),
            Self::Unsent(_) | Self::Unanswered(_) => None,
        }
    }

    pub fn retry_after(&self) -> Duration {
        let (Self::Answered(response) | Self::Unreadable(response, _)) = self else {
            return Duration::ZERO;
        };
        let header = |wanted| response.headers.iter().find(|it| it.0 == wanted).map(|it| &*it.1);
        let date = |name| httpdate::parse_http_date(header(name)?).ok();
        let seconds = header("retry-after").and_then(|it| it.parse().ok()).map(Duration::from_secs);
        // A date is by the server's clock.
        let now = date("date").unwrap_or_else(SystemTime::now);
        let wait = seconds.or_else(|| date("retry-after")?.duration_since(now).ok());
        wait.unwrap_or_default().min(PATIENCE_MAX)
    }
}

async fn read(mut response: reqwest::Response) -> reqwest::Result<Ending> {
    let status = response.status().as_u16();
    let unreadable = |headers, why| {
        let response = HttpResponse { status, headers, body: String::new() };
        Ok(Ending::Unreadable(response, format!("the server said {status}, but {why}")))
    };
    let headers = response.headers().iter();
    let headers =
        headers.map(|(name, it)| (name.to_string(), String::from_utf8_lossy(it.as_bytes()).into()));
    let headers: Vec<(String, String)> = headers.collect();
    if headers.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
        > HEADER_BYTES_MAX
    {
        return unreadable(headers, format!("with over {HEADER_BYTES_MAX} bytes of headers"));
    }
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > FETCH_BYTES_MAX {
            return unreadable(headers, format!("with a body of over {FETCH_BYTES_MAX} bytes"));
        }
        body.extend_from_slice(&chunk);
    }
    match String::from_utf8(body) {
        Ok(body) => Ok(Ending::Answered(HttpResponse { status, headers, body })),
        Err(_) => unreadable(headers, "its body is not UTF-8 text".to_owned()),
    }
}

fn root_cause(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    causes.last().expect("an error is its own first cause").to_string()
}
