//! One call: trying it until there is an answer, and knowing what the tries may have done.
//!
//! As with a client's `refused`, the delicate claim is that nothing happened. It is made only if *every* attempt is
//! known to have come to nothing: it got no connection, or the server turned it down with a 4xx.

use std::error::Error;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use crank_abi::{FETCH_BYTES_MAX, Failure, FailureKind, HttpAnswer, HttpRequest, HttpResponse};
use crank_kernel::Fetch;
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use reqwest::{Client, Method, Url};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

use super::Allowed;

pub use crate::timeouts::outbound_attempts::CONNECT_LIMIT;
use crate::timeouts::outbound_attempts::{
    ATTEMPT_LIMIT_MIN, FIRST_PAUSE, LAST_PAUSE, PATIENCE, PATIENCE_MAX,
};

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
    patience: Duration,
}

/// What the attempts so far may have done.
pub struct Attempts {
    may_have_acted: bool,
}

enum Ending {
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
        Ok(Self { origin, method, url, headers, body: request.body.into(), patience })
    }

    pub fn only_reads(&self) -> bool {
        self.method.is_safe()
    }

    async fn attempt(&self, client: &Client, deadline: Instant) -> Ending {
        let request = client.request(self.method.clone(), self.url.clone());
        let mut request = request.headers(self.headers.clone());
        if !(self.body.is_empty() && self.only_reads()) {
            // Some servers refuse a POST that does not say so even when it is empty.
            request = request.header("content-length", self.body.len()).body(self.body.clone());
        }
        let limit = Instant::now() + ATTEMPT_LIMIT_MIN.max(self.patience / 2);
        match timeout_at(deadline.min(limit), async { read(request.send().await?).await }).await {
            Ok(Ok(ending)) => ending,
            Ok(Err(error)) if error.is_connect() => Ending::Unsent(root_cause(&error)),
            Ok(Err(error)) => Ending::Unanswered(root_cause(&error)),
            Err(_) => Ending::Unanswered("the server did not answer in time".to_owned()),
        }
    }
}

impl Attempts {
    pub fn new(is_inherited: bool) -> Self {
        Self { may_have_acted: is_inherited }
    }

    pub fn may_have_acted(&self) -> bool {
        self.may_have_acted
    }

    pub async fn make(&mut self, call: &Call, client: &Client, turns: &Semaphore) -> HttpAnswer {
        let (deadline, mut pause) = (Instant::now() + call.patience, FIRST_PAUSE);
        let mut last = Ending::Unsent("too many calls to that server are under way".to_owned());
        let (mut grace, mut hides_an_outcome) = (Duration::ZERO, false);
        // Whether an attempt may have been carried out, and its answer never seen.
        let mut has_lost_an_answer = self.may_have_acted;
        while let Ok(turn) = timeout_at(deadline, turns.acquire()).await {
            last = call.attempt(client, deadline.max(Instant::now() + grace)).await;
            drop(turn);
            let (is_final, was_turned_down) = match &last {
                Ending::Answered(it) | Ending::Unreadable(it, _) => {
                    (!self.will_pass(it.status), (400..500).contains(&it.status))
                }
                Ending::Unsent(_) => (false, true),
                Ending::Unanswered(_) => (false, false),
            };
            // "Try later" says nothing of earlier attempts. An actor that took it for the call's outcome
            // would call again under a new key.
            let is_in_doubt = has_lost_an_answer || (was_turned_down && self.may_have_acted);
            hides_an_outcome = !is_final && is_in_doubt && !call.only_reads();
            has_lost_an_answer |= matches!(last, Ending::Unanswered(_));
            self.may_have_acted |= !was_turned_down;
            let rest = pause.mul_f64(rand::random_range(0.5..1.0)).max(last.retry_after());
            // A retry that is cut off while it connects would cast doubt on a call that never left.
            grace = if self.may_have_acted { Duration::ZERO } else { ATTEMPT_LIMIT_MIN };
            if is_final || Instant::now() + rest >= deadline {
                break;
            }
            sleep(rest).await;
            pause = LAST_PAUSE.min(pause * 2);
        }
        match last {
            Ending::Answered(it) | Ending::Unreadable(it, _) if hides_an_outcome => {
                self.fail(&format!("the server said {} to a repeat of it", it.status))
            }
            Ending::Answered(response) => HttpAnswer::Response(response),
            Ending::Unreadable(_, why) => {
                HttpAnswer::Failure(Failure::new(FailureKind::Violation, why))
            }
            Ending::Unsent(why) | Ending::Unanswered(why) => self.fail(&why),
        }
    }

    /// The answer to a call that has no response.
    pub fn fail(&self, why: &str) -> HttpAnswer {
        // It may quote the request, and it goes into the log.
        let why = &why[..why.floor_char_boundary(1024)];
        HttpAnswer::Failure(match self.may_have_acted {
            true => {
                Failure::new(FailureKind::Timeout, format!("it may have been carried out: {why}"))
            }
            false => Failure::new(FailureKind::Unsent, format!("not sent: {why}")),
        })
    }

    /// A 409 is how a server says that an earlier attempt with this key is still running.
    fn will_pass(&self, status: u16) -> bool {
        matches!(status, 408 | 429 | 500 | 502..=504) || (status == 409 && self.may_have_acted)
    }
}

impl Ending {
    fn retry_after(&self) -> Duration {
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    const HANG_UP: &str = "";
    const LIMITED: &str = "429 Later\r\nretry-after: 99999999999";

    /// How a call ends if its server gives these replies in turn, and 200 after them.
    async fn outcome(method: Method, replies: &'static [&str]) -> Result<u16, FailureKind> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        std::thread::spawn(move || {
            for reply in replies.iter().chain(&["200 OK"]) {
                let socket = listener.accept().unwrap().0;
                BufReader::new(&socket).lines().map(Result::unwrap).find(String::is_empty);
                if *reply != HANG_UP {
                    write!(&socket, "HTTP/1.0 {reply}\r\n\r\n").unwrap();
                }
            }
        });
        let (headers, body) = Default::default();
        let call = Call { origin: 0, method, url, headers, body, patience: PATIENCE_MAX };
        let client = crate::outbound::connect().unwrap();
        match Attempts::new(false).make(&call, &client, &Semaphore::new(1)).await {
            HttpAnswer::Response(response) => Ok(response.status),
            HttpAnswer::Failure(failure) => Err(failure.kind),
        }
    }

    #[tokio::test]
    async fn try_later_does_not_hide_an_attempt_that_may_have_been_carried_out() {
        const BUSY: &str = "503 Later\r\nretry-after: 9999";
        for replies in [&[HANG_UP, LIMITED], &["504 Late", LIMITED], &[HANG_UP, BUSY]] {
            assert_eq!(outcome(Method::POST, replies).await, Err(FailureKind::Timeout));
        }
        assert_eq!(outcome(Method::POST, &[LIMITED]).await, Ok(429));
        assert_eq!(outcome(Method::POST, &["503 Later", BUSY]).await, Ok(503));
        assert_eq!(outcome(Method::POST, &[HANG_UP, "402 Declined"]).await, Ok(402));
        assert_eq!(outcome(Method::GET, &[HANG_UP, LIMITED]).await, Ok(429));
    }

    #[tokio::test]
    async fn retry_after_may_be_a_date_by_the_servers_clock() {
        let in_an_hour = &["429 Later\r\ndate: Sun, 06 Nov 1994 08:00:00 GMT\r\n\
                            retry-after: Sun, 06 Nov 1994 09:00:00 GMT"];
        assert_eq!(outcome(Method::POST, in_an_hour).await, Ok(429));
        let past = &["429 Later\r\nretry-after: Sun, 06 Nov 1994 09:00:00 GMT"];
        assert_eq!(outcome(Method::POST, past).await, Ok(200));
    }
}
