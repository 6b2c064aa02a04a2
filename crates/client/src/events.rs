//! A kernel's events or an actor's feed, in order, through any number of broken connections.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http_body_util::{BodyExt, Empty};
use hyper::Method;
use hyper::body::Incoming;
use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::api::Problem;
use crate::paths::escape;
use crate::probe::watched;
use crate::{Client, Endpoint, Error, TransportError};

/// A node says something every ten seconds.
const SILENCE_LIMIT: Duration = Duration::from_secs(25);
/// A node opens a stream, or says why not, within ten seconds by default.
const OPENING_LIMIT: Duration = Duration::from_secs(15);
/// The pause after a node has ended a stream that it never served.
const IN_VAIN_PAUSE: Duration = Duration::from_millis(250);
/// How a node that stops ends every stream, however well it has served it.
const STOPPING: &str = "this node is stopping";
/// The last frame of a stream that is complete.
const END: &[u8] = b": end\n\n";

static FRAME_END: LazyLock<Finder<'_>> = LazyLock::new(|| Finder::new(b"\n\n"));

/// Something that an actor emitted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Event {
    /// Give this to [`Events::after`] to go on with the next event.
    pub cursor: String,
    /// The actor's kernel.
    pub kernel: u32,
    /// The batch that emitted it.
    pub batch: u64,
    /// That batch's time.
    pub time_ms: u64,
    /// In a feed: the delivery that emitted it, for a trace.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub delivery: Option<String>,
    /// In a feed: the request that this delivery answered, if any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request: Option<String>,
    /// In a feed of many actors: those that it is addressed to, as `type/id`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recipients: Vec<String>,
    /// The actor's type.
    #[serde(rename = "type")]
    pub actor_type: String,
    /// The actor's id.
    pub id: String,
    /// What it is about.
    pub topic: String,
    /// Its value.
    pub data: Box<RawValue>,
    /// Its value's CBOR in hex, if JSON cannot hold it. `data` is then `null`, and means nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cbor_hex: Option<String>,
}

/// From [`Client::events`] or [`Client::feed`]. It begins with the oldest that is kept, and never ends.
///
/// ```no_run
/// # async fn example(client: crank_client::Client) -> Result<(), crank_client::Error> {
/// let mut bids = client.events(0).after("now").on_topic("bid");
/// while let Some(bid) = bids.next().await? {
///     println!("{} at {}", bid.data, bid.cursor);
/// }
/// # Ok(()) }
/// ```
#[derive(Debug)]
pub struct Events {
    client: Client,
    path: String,
    cursor: Option<String>,
    stream: Option<Stream>,
    /// The task that opens the next stream. It outlives a `next` that is dropped, or slow attempts would begin anew for ever.
    opening: JoinSet<Result<Stream, Error>>,
    /// Since when nodes have ended every stream without having served it.
    in_vain_since: Option<Instant>,
}

#[derive(Debug)]
struct Stream {
    /// Where it was opened, and with which token.
    opened: (Endpoint, Option<hyper::header::HeaderValue>),
    body: Incoming,
    unread: BytesMut,
    /// Whether the node has said that there is no more to come.
    is_complete: bool,
    has_opened: bool,
    /// Whether it has given an event, or more than the frame with which even one that is stuck begins.
    has_served: bool,
    /// Since when a chunk has been awaited, by this `next` or by those that were dropped.
    silent_since: Option<Instant>,
    /// The connection, which ends with this.
    _driver: JoinSet<hyper::Result<()>>,
}

impl Client {
    /// The events that one kernel's actors emit, as far as this client's token may hear them.
    pub fn events(&self, kernel: u32) -> Events {
        let path = format!("/v1/events?kernel={kernel}");
        Events::new(self.clone(), path)
    }

    /// The events for one actor, from all kernels: those addressed to it, and those that it emits itself.
    ///
    /// With `*` for the id, or for both, an auditor gets the events of all such actors.
    pub fn feed(&self, actor_type: &str, id: &str) -> Events {
        let path = format!("/v1/feeds/{}/{}?", escape(actor_type), escape(id));
        Events::new(self.clone(), path)
    }
}

impl Events {
    fn new(client: Client, path: String) -> Self {
        Self {
            client,
            path,
            cursor: None,
            stream: None,
            opening: JoinSet::new(),
            in_vain_since: None,
        }
    }

    /// Begins after an event's cursor; or at `0`, the very first; or `now`. A feed also takes a time, as in `2027-01-08T00:00:00Z`.
    pub fn after(self, cursor: impl Into<String>) -> Self {
        Self { cursor: Some(cursor.into()), stream: None, opening: JoinSet::new(), ..self }
    }

    /// Only those of one type of actor. Not for a feed.
    pub fn of_type(self, actor_type: &str) -> Self {
        self.with("type", actor_type)
    }

    /// Only those of actors with this id. Not for a feed.
    pub fn of_id(self, id: &str) -> Self {
        self.with("id", id)
    }

    /// Only those of one app. For the feed `*/*`.
    pub fn of_app(self, app: &str) -> Self {
        self.with("app", app)
    }

    /// Only those on one topic.
    pub fn on_topic(self, topic: &str) -> Self {
        self.with("topic", topic)
    }

    /// Ends with the last that has been emitted, instead of waiting for more.
    pub fn so_far(self) -> Self {
        self.with("follow", "false")
    }

    /// How far it has read, which may be beyond the last event that it gave.
    pub fn cursor(&self) -> Option<&str> {
        self.cursor.as_deref()
    }

    /// Waits for the next event. Dropping this future loses none.
    ///
    /// It fails if no node has served the kernel for the client's timeout, and may then be called again. The
    /// code `cursor_expired` is final: the next event is no longer kept.
    pub async fn next(&mut self) -> Result<Option<Event>, Error> {
        loop {
            let Some(stream) = &mut self.stream else {
                self.stream = Some(self.open().await?);
                continue;
            };
            let ended = stream.next(&mut self.cursor).await;
            let since = self.in_vain_since.take().unwrap_or_else(Instant::now);
            let problem = match ended {
                Ok(event) => return Ok(event),
                Err(problem) => problem,
            };
            let is_in_vain = !stream.has_served
                && !problem.is_of_the_address()
                && !problem.detail.starts_with(STOPPING);
            let (node, token) = &stream.opened;
            self.client.blame(node, &problem);
            let has_new_token = problem.status == 401 && node.authorization() != *token;
            self.stream = None;
            if has_new_token {
                continue;
            }
            if !problem.is_transient() || (is_in_vain && since.elapsed() >= self.client.timeout()) {
                return Err(problem.into());
            }
            self.in_vain_since = is_in_vain.then_some(since);
        }
    }

    async fn open(&mut self) -> Result<Stream, Error> {
        if self.opening.is_empty() {
            let path = match &self.cursor {
                Some(cursor) => format!("{}&after={}", self.path, escape(cursor)),
                None => self.path.clone(),
            };
            let (client, was_in_vain) = (self.client.clone(), self.in_vain_since.is_some());
            self.opening.spawn(async move {
                if was_in_vain {
                    sleep(IN_VAIN_PAUSE).await;
                }
                let (client, path) = (&client, &path);
                let open = |_, end| async move {
                    let node = client.any_node()?;
                    let opened = Stream::open(node.clone(), path, end).await;
                    opened.inspect_err(|problem| client.blame(&node, problem))
                };
                Ok(client.retry(OPENING_LIMIT, open).await?.0)
            });
        }
        let ended = self.opening.join_next().await.expect("it has a task");
        ended.unwrap_or_else(|error| Err(Problem::unsent(error.to_string()).into()))
    }

    fn with(self, name: &str, value: &str) -> Self {
        Self {
            path: format!("{}&{name}={}", self.path, escape(value)),
            stream: None,
            opening: JoinSet::new(),
            ..self
        }
    }
}

impl Stream {
    async fn open(node: Endpoint, path: &str, deadline: Instant) -> Result<Self, Problem> {
        let open = async {
            let opened = (node.clone(), node.authorization());
            let request = node.head(Method::GET, path).body(Empty::<Bytes>::new());
            let request = request.map_err(|error| TransportError::Malformed(error.to_string()))?;
            let (mut sender, connection) = node.dial().await?;
            let mut driver = JoinSet::new();
            driver.spawn(connection);
            let response = sender.send_request(request).await.map_err(TransportError::from)?;
            let (status, body) = (response.status().as_u16(), response.into_body());
            if status != 200 {
                let body = body.collect().await.map_err(TransportError::from)?.to_bytes();
                return Err(Problem::from_body(status, &body));
            }
            Ok(Self {
                opened,
                body,
                unread: BytesMut::new(),
                is_complete: false,
                has_opened: false,
                has_served: false,
                silent_since: None,
                _driver: driver,
            })
        };
        watched(&node, deadline, open).await
    }

    /// The cursor moves only past whole frames, so one that a broken connection cut off comes again.
    async fn next(&mut self, cursor: &mut Option<String>) -> Result<Option<Event>, Problem> {
        while !self.is_complete {
            let frame = self.frame().await?;
            self.is_complete = frame == END;
            let frame =
                str::from_utf8(&frame).map_or_else(|_| String::from_utf8_lossy(&frame), Into::into);
            let field = |name| frame.lines().find_map(|line| line.strip_prefix(name));
            let event = match (field("event: "), field("data: ")) {
                (Some("error"), Some(data)) => {
                    return Err(Problem::from_body(200, data.as_bytes()));
                }
                (None, Some(data)) => Some(serde_json::from_str(data).map_err(|error| {
                    Problem::from(TransportError::Malformed(format!("a bad event: {error}")))
                })?),
                _ => None,
            };
            if let Some(id) = field("id: ") {
                *cursor = Some(id.to_owned());
            }
            (self.has_opened, self.has_served) = (true, self.has_opened || event.is_some());
            if event.is_some() {
                return Ok(event);
            }
        }
        Ok(None)
    }

    async fn frame(&mut self) -> Result<BytesMut, Problem> {
        loop {
            if let Some(end) = FRAME_END.find(&self.unread) {
                return Ok(self.unread.split_to(end + 2));
            }
            let due = *self.silent_since.get_or_insert_with(Instant::now) + SILENCE_LIMIT;
            let heard = timeout_at(due, self.body.frame()).await;
            self.silent_since = None;
            let chunk = heard.map_err(|_| Problem::unanswered("the node fell silent"))?;
            let chunk = chunk.ok_or_else(|| Problem::unanswered("the stream was cut short"))?;
            let chunk = chunk.map_err(TransportError::from)?.into_data().unwrap_or_default();
            self.unread.extend_from_slice(&chunk);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    async fn ending_of(body: &'static str) -> Result<Option<Event>, Problem> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let node = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        std::thread::spawn(move || {
            let socket = listener.accept().unwrap().0;
            BufReader::new(&socket).lines().map(Result::unwrap).find(String::is_empty);
            write!(&socket, "HTTP/1.0 200 OK\r\n\r\n{body}").unwrap();
        });
        let deadline = Instant::now() + Duration::from_secs(600);
        Stream::open(node, "/", deadline).await.unwrap().next(&mut None).await
    }

    #[tokio::test]
    async fn silence_is_noticed_though_every_wait_is_dropped() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let node = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        let _frozen = std::thread::spawn(move || {
            let socket = listener.accept().unwrap().0;
            BufReader::new(&socket).lines().map(Result::unwrap).find(String::is_empty);
            write!(&socket, "HTTP/1.0 200 OK\r\n\r\n").unwrap();
            socket
        });
        let mut stream =
            Stream::open(node, "/", Instant::now() + 20 * SILENCE_LIMIT).await.unwrap();
        tokio::time::pause();
        let mut wait =
            async || tokio::time::timeout(SILENCE_LIMIT * 2 / 3, stream.next(&mut None)).await;
        assert!(wait().await.is_err());
        assert!(wait().await.expect("the silence began anew").is_err());
    }

    #[tokio::test]
    async fn events_end_only_when_the_node_says_that_they_are_complete() {
        assert!(ending_of("id: 1\n\n: end\n\n").await.unwrap().is_none());
        assert!(ending_of("id: 1\n\n").await.unwrap_err().is_transient());
    }
}
