//! The network between nodes.
//!
//! It promises as little as the node needs: a message arrives undamaged or not at all. There are two
//! [`Channel`]s to each peer, each one TCP connection for all kernels, dialled when there is
//! something to send or [may soon be](warm). Beside the node's messages, they carry [`Question`]s for a peer's [`Desk`].

mod acquaintance;
mod connection;
mod error;
mod frame;
pub mod handshake;
mod link;
mod reception;
mod socket;
#[cfg(test)]
mod squad_tests;
mod table;
#[cfg(test)]
pub mod tests;
mod warm;
mod watchdog;

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crank_control::{Map, Standing};
use crank_node::{Event, Message, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::{sleep, timeout};

use self::connection::{Connection, apart};
pub use self::error::PeerError;
pub use self::frame::reframe;
use self::handshake::Hello;
use self::link::{Link, Origin, Pushed};
pub use self::socket::Socket;
use self::table::Table;
use crate::Settings;
use crate::cluster::control::Latest;
use crate::cluster::desk::{Desk, Question, Response};
use crate::cluster::survey::SQUAD;
use crate::cluster::trust::{self, Askers, Trust};
use crate::listen::open_files_max;
use crate::metrics::Metrics;
pub use crate::timeouts::peer::HANDSHAKE_LIMIT;
use crate::timeouts::peer::{CONNECT_LIMIT, DIAL_GRACE, IDLE_LIMIT, REDIAL_PAUSE};

/// Peers' questions that are being answered. One more is dropped.
const QUESTIONS_MAX: usize = 256;
/// Each connection costs memory and pings, so a node with more than this many closes those that are idle.
const CONNECTIONS_KEPT: u64 = 1024;
/// Far above any number that is given out, and still exact in JSON.
const NODE_MAX: NodeId = NodeId(1 << 53);

/// Large transfers have a connection of their own, so that no heartbeat waits behind one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Channel {
    Urgent,
    Bulk,
}

/// All that passes after the handshake.
#[derive(Serialize, Deserialize)]
enum Frame {
    Message(Message),
    Ping,
    /// The sender will send no more on this connection, which was idle.
    Goodbye,
    Question(u64, Question),
    Response(u64, Response),
    /// What the sender has learned since it last sent one of these on this connection.
    Incarnations(Latest),
    /// The longest that the sender will be [silent](watchdog) from now on, if it promises anything.
    Promise(Option<Duration>),
    /// A ping, after which the sender leaves out so many, unless the connection is used meanwhile.
    Rest(u32),
}

/// Every other node.
pub struct Peers {
    hello: Hello,
    links: Table,
    settings: Settings,
    trust: Option<Arc<Trust>>,
    desk: Desk,
    /// Rung when a peer says that this node has been removed.
    dismissed: watch::Sender<Option<String>>,
    metrics: Arc<Metrics>,
    runtime: Handle,
    /// Our own questions that are still open. Bounded by the HTTP requests that wait for them.
    asked: Mutex<BTreeMap<(NodeId, u64), oneshot::Sender<Response>>>,
    next_question: AtomicU64,
    /// How many connections there are.
    open: AtomicU64,
    /// See [`warm`].
    is_cold: AtomicBool,
    /// The nodes that have this one as a witness.
    askers: Askers,
    answering: Arc<Semaphore>,
    last_complaint: Mutex<Option<Instant>>,
    /// Where each peer last proved to be.
    hosts: Mutex<BTreeMap<NodeId, IpAddr>>,
    /// For each node, the boot of the last process that called in its name while it ran.
    copies: Mutex<BTreeMap<NodeId, u64>>,
}

/// A question's place in [`Peers::asked`], given up however the asker stops waiting.
struct Asked<'a>(&'a Peers, (NodeId, u64));

impl Peers {
    /// Starts taking calls on `listener`, and greets strangers on the first of `greetings`, and peers' hosts on the second. Dials no one yet.
    pub fn start(
        settings: &Settings,
        (listener, greetings, trust): (TcpListener, [Handle; 2], Option<Arc<Trust>>),
        desk: Desk,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        let (charter, node) = (desk.control.map().charter().clone(), desk.me);
        let (incarnation, channel) = (desk.control.incarnations.own.clone(), Channel::Urgent);
        let (boot, to, knows) = (incarnation.boot, node, None);
        let peers = Arc::new(Self {
            hello: Hello {
                charter,
                generation: desk.control.map().generation(),
                node,
                incarnation,
                to,
                knows,
                secret: rand::random(),
                channel,
                dismisses: false,
            },
            links: Table::new(),
            settings: settings.clone(),
            trust,
            desk,
            dismissed: watch::Sender::new(None),
            metrics,
            runtime: Handle::current(),
            asked: Mutex::default(),
            open: AtomicU64::new(0),
            is_cold: AtomicBool::new(false),
            askers: Askers::default(),
            // So that a response meant for an earlier run of this node matches nothing.
            next_question: AtomicU64::new(boot),
            answering: Arc::new(Semaphore::new(QUESTIONS_MAX)),
            last_complaint: Mutex::default(),
            hosts: Mutex::default(),
            copies: Mutex::default(),
        });
        tokio::spawn(Arc::clone(&peers).listen(listener, greetings));
        tokio::spawn(Arc::clone(&peers).keep_warm());
        peers
    }

    /// Queues a message, or drops it. It leaves when the channel that is returned is flushed.
    pub fn send(self: &Arc<Self>, to: NodeId, message: Message) -> Channel {
        let channel = if message.is_bulk() { Channel::Bulk } else { Channel::Urgent };
        self.push(to, channel, &Frame::Message(message));
        channel
    }

    /// Sends all that is queued on one channel, in one system call. Never blocks.
    pub fn flush(&self, to: NodeId, channel: Channel) {
        self.link(to, channel).flush();
    }

    /// Puts a question to a node, which may be this one. Nothing if no response comes in time.
    pub async fn ask(
        self: &Arc<Self>,
        node: NodeId,
        question: Question,
        patience: Duration,
    ) -> Option<Response> {
        if node == self.hello.node {
            return Some(self.desk.respond(self, node, question).await);
        }
        let id = self.next_question.fetch_add(1, Relaxed);
        let asked = Asked(self, (node, id));
        let (respond, response) = oneshot::channel();
        self.asked.lock().insert(asked.1, respond);
        let channel =
            if let Question::Compile(_) = question { Channel::Bulk } else { Channel::Urgent };
        self.push(node, channel, &Frame::Question(id, question));
        self.flush(node, channel);
        timeout(patience, response).await.ok()?.ok()
    }

    /// Returns once a peer has said that this node no longer belongs, and says why.
    pub async fn dismissal(&self) -> String {
        let mut reasons = self.dismissed.subscribe();
        let why = reasons.wait_for(Option::is_some).await.expect("we hold the sender");
        why.clone().unwrap_or_default()
    }

    fn dismiss(&self, why: String) {
        self.dismissed.send_replace(Some(why));
    }

    /// Whether to take a peer's news of the map.
    pub async fn believes(&self, peer: NodeId) -> bool {
        let Some(trust) = &self.trust else { return true };
        trust.witnesses().believe(peer).await
    }

    pub fn me(&self) -> NodeId {
        self.hello.node
    }

    /// Whether a question to a node needs no handshake.
    pub fn is_linked(&self, node: NodeId) -> bool {
        node == self.hello.node || self.link(node, Channel::Urgent).is_open()
    }

    /// Whether a question to a node waits for a handshake.
    pub fn is_dialling(&self, node: NodeId) -> bool {
        self.link(node, Channel::Urgent).is_dialling()
    }

    /// Whether the last dial to a node has failed, and it has not called since.
    pub fn is_failing(&self, node: NodeId) -> bool {
        self.link(node, Channel::Urgent).is_failing()
    }

    fn link(&self, peer: NodeId, channel: Channel) -> &Link {
        self.links.link(peer, channel)
    }

    fn push(self: &Arc<Self>, to: NodeId, channel: Channel, frame: &Frame) {
        match self.link(to, channel).push(frame) {
            Pushed::Queued => {}
            Pushed::NeedsDial => drop(self.runtime.spawn(Arc::clone(self).dial(to, channel))),
            Pushed::Dropped => self.metrics.peer_messages_dropped.add(1),
        }
    }

    async fn dial(self: Arc<Self>, peer: NodeId, channel: Channel) {
        let link = self.link(peer, channel);
        if link.is_failing() {
            sleep(REDIAL_PAUSE).await;
        }
        if !link.is_dialling() {
            return;
        }
        let map = self.desk.control.map();
        let address =
            self.desk.control.incarnations.address(&map, peer).filter(|_| !is_removed(&map, peer));
        // A group may know of a node before this one's map does. It will speak again.
        let Some(address) = address.map(|it| self.settings.dial(&it).to_owned()) else {
            link.abandon_dial();
            return;
        };
        drop(map);
        let call = async {
            let tcp = connect(&address).await?;
            let host = tcp.peer_addr()?.ip().to_canonical();
            let secured = trust::call(self.trust.as_deref(), tcp, peer);
            let mut stream = within(HANDSHAKE_LIMIT, secured).await?;
            let ours = Hello { channel, ..self.hello_to(peer) };
            let theirs = within(HANDSHAKE_LIMIT, handshake::call(&mut stream, &ours, peer)).await?;
            self.check_membership(&stream, &theirs).await?;
            if theirs.dismisses {
                return Err(PeerError::Dismissed);
            }
            self.admit(&theirs).await?;
            self.hosts.lock().insert(peer, host);
            Ok((stream, Hello { channel, ..theirs }))
        };
        match call.await {
            Ok((stream, theirs)) => self.serve(stream, theirs, self.hello.node < peer).await,
            Err(PeerError::Dismissed) => {
                self.dismiss(format!("node {} was removed from the cluster", self.hello.node))
            }
            Err(error) if link.abandon_dial() => {
                if link.note_failure(&error.to_string(), DIAL_GRACE) {
                    tracing::warn!(
                        peer = peer.0,
                        "cannot reach node {peer} at {address} ({channel:?}): {error}"
                    );
                }
                if matches!(error, PeerError::Io(io) if io.kind() == io::ErrorKind::ConnectionRefused)
                {
                    self.report_lost(peer, channel);
                }
            }
            Err(_) => {}
        }
    }

    async fn serve(self: &Arc<Self>, stream: Socket, theirs: Hello, dialled_by_lower_id: bool) {
        let (peer, channel) = (theirs.node, theirs.channel);
        let origin = Origin { boot: theirs.incarnation.boot, dialled_by_lower_id };
        let incarnations = &self.desk.control.incarnations;
        let link = self.link(peer, channel);
        let (reading, writing) = stream.into_split();
        match link.is_known_to_fail() {
            true => tracing::info!(peer = peer.0, "reaches node {peer} again ({channel:?})"),
            false => tracing::debug!(peer = peer.0, "connected to node {peer} ({channel:?})"),
        }
        let connection = link.adopt(writing, origin, Arc::clone(incarnations));
        // So a node that is connected to all others sends about as many pings in a cluster of any size.
        connection.allow_rest((self.desk.control.map().nodes().count() / SQUAD) as u32);
        self.open.fetch_add(1, Relaxed);
        let receive = |frames, bytes| self.receive(&theirs, frames, bytes);
        let mut maps = self.desk.control.watch();
        let alarm = || {
            if link.is_current(&connection) {
                tracing::warn!(peer = peer.0, "node {peer} has fallen silent");
                self.report_lost(peer, channel);
            }
        };
        let silence = self.settings.timing.longest_silence();
        let oversight = async {
            tokio::select! {
                _ = maps.wait_for(|map| is_removed(map, peer)) => PeerError::Removed,
                () = incarnations.until_barred(peer, &theirs.incarnation) => PeerError::Superseded,
                error = self.retire_when_idle(link, &connection) => error,
                never = connection.guard(silence, alarm), if channel == Channel::Urgent => match never {},
            }
        };
        let error = tokio::select! {
            error = connection.serve(reading, receive) => error,
            error = apart(oversight) => error,
        };
        self.open.fetch_sub(1, Relaxed);
        if link.closed(&connection) && !matches!(error, PeerError::Idle) {
            tracing::warn!(peer = peer.0, "lost node {peer} ({channel:?}): {error}");
            self.report_lost(peer, channel);
        }
    }

    /// Never returns: the connection is still read, until the peer has closed it.
    async fn retire_when_idle(&self, link: &Link, connection: &Arc<Connection>) -> PeerError {
        loop {
            sleep(IDLE_LIMIT).await;
            let is_idle = !connection.take_was_used();
            if is_idle && self.open.load(Relaxed) > connections_kept() && link.closed(connection) {
                connection.push(&Frame::Goodbye);
                connection.retire();
            }
        }
    }

    /// A bulk connection says little of a peer: it can be choked by its own traffic.
    fn report_lost(&self, peer: NodeId, channel: Channel) {
        if channel == Channel::Urgent {
            self.desk.inbox.announce(|| Event::PeerLost(peer));
        }
    }

    async fn receive(self: &Arc<Self>, sender: &Hello, frames: Vec<Frame>, bytes: usize) {
        let (from, incarnations) = (sender.node, &self.desk.control.incarnations);
        if !incarnations.may_hear(from, &sender.incarnation) {
            return;
        }
        if frames.is_empty() && sender.channel == Channel::Urgent {
            self.desk.inbox.announce(|| Event::PeerSending(from));
        }
        let mut messages = Vec::with_capacity(frames.len());
        for frame in frames {
            match frame {
                Frame::Message(message) => messages.extend(self.screen(from, message)),
                Frame::Ping | Frame::Rest(_) | Frame::Promise(_) | Frame::Goodbye => {}
                Frame::Incarnations(news) => {
                    self.hear_news(from, news);
                    if !incarnations.may_hear(from, &sender.incarnation) {
                        return;
                    }
                }
                Frame::Question(id, question) => self.respond(from, id, question),
                Frame::Response(id, response) => {
                    if let Some(asker) = self.asked.lock().remove(&(from, id)) {
                        let _ = asker.send(response);
                    }
                }
            }
        }
        if !messages.is_empty() {
            self.desk.inbox.deliver(from, messages, bytes).await;
        }
    }

    fn respond(self: &Arc<Self>, to: NodeId, id: u64, question: Question) {
        let Ok(answering) = Arc::clone(&self.answering).try_acquire_owned() else { return };
        let peers = Arc::clone(self);
        tokio::spawn(async move {
            let response = peers.desk.respond(&peers, to, question).await;
            let channel = if let Response::Relayed(_) | Response::Index(_) = response {
                Channel::Bulk
            } else {
                Channel::Urgent
            };
            peers.push(to, channel, &Frame::Response(id, response));
            peers.flush(to, channel);
            drop(answering);
        });
    }
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.0.asked.lock().remove(&self.1);
    }
}

fn connections_kept() -> u64 {
    CONNECTIONS_KEPT.min(open_files_max() as u64 / 8)
}

/// Opens a connection to a peer port.
pub async fn connect(address: &str) -> Result<TcpStream, PeerError> {
    let stream = within(CONNECT_LIMIT, TcpStream::connect(address)).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// Whether the map says that a node no longer belongs.
pub fn is_removed(map: &Map, node: NodeId) -> bool {
    map.node(node).is_some_and(|member| member.standing == Standing::Removed)
}

pub async fn within<T, E: Into<PeerError>>(
    limit: Duration,
    step: impl Future<Output = Result<T, E>>,
) -> Result<T, PeerError> {
    timeout(limit, step).await.map_err(|_| PeerError::Silent)?.map_err(Into::into)
}
