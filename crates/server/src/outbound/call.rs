//! An actor's request to another server, and one attempt at it.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use crank_abi::{FETCH_BYTES_MAX, HttpAnswer, HttpRequest, HttpResponse};
use crank_kernel::Fetch;
use opentelemetry::trace::SpanKind;
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use reqwest::{Client, Method, Url};
use tokio::time::{Instant, timeout_at};

use super::departure::Departure;
use super::{Allowed, Secrets};
use crate::timeouts::outbound_attempts::{PATIENCE, PATIENCE_MAX};
use crate::tracer::{Context, Span};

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
    /// Those that its response may repeat.
    secrets: Secrets,
    pub patience: Duration,
}

/// How one attempt ended.
pub enum Ending {
    Answered(HttpResponse),
    /// The response without its body, and why it is not for an actor.
    Unreadable(HttpResponse, String),
    Unsent(String),
    Unanswered(String),
}

impl Call {
    pub fn prepare(fetch: &Fetch, allowed: &Allowed, secrets: &Secrets) -> Result<Self, String> {
        let request: HttpRequest = serde_cbor_2::from_slice(&fetch.request)
            .map_err(|error| format!("the request is malformed: {error}"))?;
        let mut call = Self::of(request, &fetch.app, allowed, secrets)?;
        let key = HeaderValue::try_from(fetch.key.to_string()).expect("a UUID is plain text");
        call.headers.entry("idempotency-key").or_insert(key);
        Ok(call)
    }

    pub fn of(
        request: HttpRequest,
        app: &str,
        allowed: &Allowed,
        secrets: &Secrets,
    ) -> Result<Self, String> {
        let (url, origin) = allowed.check(app, &request.url)?;
        let method =
            METHODS.into_iter().find(|it| it.as_str().eq_ignore_ascii_case(&request.method));
        let method = method.ok_or_else(|| format!("the method must be one of {METHODS:?}"))?;
        let sizes =
            request.shown_headers().into_iter().map(|(name, value)| name.len() + value.len() + 4);
        if sizes.sum::<usize>() > HEADER_BYTES_MAX {
            return Err(format!("the headers may have at most {HEADER_BYTES_MAX} bytes"));
        }
        let mut headers = HeaderMap::new();
        for (name, value) in secrets.fill((app, &url), &request)? {
            let known =
                HeaderName::try_from(&name).ok().filter(|it| !RESERVED.contains(&it.as_str()));
            let header = known.zip(HeaderValue::try_from(value).ok());
            let (name, value) =
                header.ok_or_else(|| format!("the header {name:?} cannot be sent"))?;
            headers.append(name, value);
        }
        let patience = request.timeout_ms.map_or(PATIENCE, Duration::from_millis).min(PATIENCE_MAX);
        if patience.is_zero() {
            return Err("its timeout is 0".to_owned());
        }
        Ok(Self {
            origin,
            method,
            secrets: secrets.known_to(&url),
            url,
            headers,
            body: request.body.into(),
            patience,
        })
    }

    /// Tells the server its place in a trace, unless the actor has.
    pub fn carry(&mut self, context: Context) {
        let header = HeaderValue::try_from(context.to_string()).expect("it is digits and dashes");
        if !self.headers.contains_key("traceparent") {
            self.headers.insert("traceparent", header);
            if let Some(state) = context.state.and_then(|it| HeaderValue::try_from(&*it).ok()) {
                self.headers.entry("tracestate").or_insert(state);
            }
        }
    }

    /// The span names only the host, since a path or a query may hold a secret.
    pub fn end_span(&self, mut span: Span, answer: &HttpAnswer) {
        span.set("http.request.method", self.method.to_string());
        span.set("server.address", self.url.host_str().unwrap_or_default().to_owned());
        let error = match answer {
            HttpAnswer::Response(HttpResponse { status, .. }) => {
                span.set("http.response.status_code", i64::from(*status));
                (*status >= 400).then(|| status.to_string())
            }
            HttpAnswer::Failure(failure) => Some(format!("{:?}", failure.kind)),
        };
        span.end(self.method.to_string(), SpanKind::Client, error);
    }

    pub fn only_reads(&self) -> bool {
        self.method.is_safe()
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
        let exchange = async { read(request.send().await?, &self.secrets).await };
        let ended = timeout_at(deadline, exchange).await;
        match ended {
            Ok(Ok(ending)) => ending,
            Ok(Err(error)) if error.is_connect() || error.is_builder() => {
                Ending::Unsent(root_cause(&error))
            }
            Ok(Err(error)) => Ending::Unanswered(root_cause(&error)),
            Err(_) => {
                // A connection may just have taken it. Only a body that is gone unseen can never leave.
                if Arc::into_inner(left).is_some_and(|left| !left.into_inner()) {
                    return Ending::Unsent("there was no connection in time".to_owned());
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

async fn read(mut response: reqwest::Response, secrets: &Secrets) -> reqwest::Result<Ending> {
    let status = response.status().as_u16();
    let unreadable = |headers, why| {
        let mut response = HttpResponse { status, headers, body: String::new() };
        secrets.redact(&mut response);
        Ok(Ending::Unreadable(response, format!("the server said {status}, but {why}")))
    };
    let headers = response.headers().iter();
    let headers =
        headers.map(|(name, it)| (name.to_string(), String::from_utf8_lossy(it.as_bytes()).into()));
    let headers: Vec<(String, String)> = headers.collect();
    if bytes_of(&headers) > HEADER_BYTES_MAX {
        return unreadable(headers, format!("with over {HEADER_BYTES_MAX} bytes of headers"));
    }
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > FETCH_BYTES_MAX {
            return unreadable(headers, format!("with a body of over {FETCH_BYTES_MAX} bytes"));
        }
        body.extend_from_slice(&chunk);
    }
    let Ok(body) = String::from_utf8(body) else {
        return unreadable(headers, "its body is not UTF-8 text".to_owned());
    };
    let mut response = HttpResponse { status, headers, body };
    secrets.redact(&mut response);
    if bytes_of(&response.headers) > HEADER_BYTES_MAX || response.body.len() > FETCH_BYTES_MAX {
        return unreadable(response.headers, "it is too large with its secrets named".to_owned());
    }
    Ok(Ending::Answered(response))
}

fn bytes_of(headers: &[(String, String)]) -> usize {
    headers.iter().map(|(name, value)| name.len() + value.len()).sum()
}

fn root_cause(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    causes.last().expect("an error is its own first cause").to_string()
}

#[tokio::test]
async fn the_server_gets_a_secret_and_the_actor_sees_only_its_name() {
    use std::io::{BufRead, BufReader, Write};

    use crank_abi::HeaderPart;
    use crank_kernel::{BatchIndex, DeliveryId, FetchKey, KernelId};

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let server = std::thread::spawn(move || {
        let mut socket = listener.accept().unwrap().0;
        let head = BufReader::new(&socket).lines().map(Result::unwrap);
        let head: Vec<_> = head.take_while(|line| !line.is_empty()).collect();
        let key = head.iter().find_map(|it| it.strip_prefix("x-key: ")).unwrap().to_owned();
        write!(socket, "HTTP/1.1 401 No\r\nx-bad: {key}\r\nconnection: close\r\n\r\nbad {key}")
            .unwrap();
        key
    });
    let secrets = serde_json::json!({"pay": {"for": url, "value": "sk_live_4eC39"}}).to_string();
    let (allowed, (headers, body, timeout_ms)) = (url.parse().unwrap(), Default::default());
    let secret_headers = Some(vec![("x-key".into(), vec![HeaderPart::Secret("pay".into())])]);
    let request =
        HttpRequest { method: "GET".into(), url, headers, secret_headers, body, timeout_ms };
    let fetch = Fetch {
        key: FetchKey([0; 16]),
        delivery: DeliveryId { kernel: KernelId(0), batch: BatchIndex(1), position: 0 },
        opened: BatchIndex(1),
        app: "shop".into(),
        request: serde_cbor_2::to_vec(&request).unwrap().into(),
        may_be_repeat: false,
        delay_ms: 0,
        requester: Default::default(),
    };
    let call = Call::prepare(&fetch, &allowed, &secrets.parse().unwrap()).unwrap();
    let ending = call.attempt(&super::connect().unwrap(), Instant::now() + PATIENCE_MAX).await;
    let Ending::Answered(response) = ending else { panic!("there was no answer") };
    assert_eq!(server.join().unwrap(), "sk_live_4eC39");
    assert_eq!(response.body, "bad {{secret:pay}}");
    assert!(response.headers.contains(&("x-bad".into(), "{{secret:pay}}".into())));
}
