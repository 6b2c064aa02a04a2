//! The connection over which a node questions one witness.
//!
//! Every node asks the same few witnesses, again and again while others start. A handshake for each question would take
//! more CPU than those have, just when the cluster waits for them. So a connection is kept for the next question, even if it
//! was made too late for its own, and all who ask at one time share an answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crank_control::{Delta, Version};
use crank_node::NodeId;
use crank_trust::{Holder, now_ms};
use parking_lot::Mutex;
use rustls::ClientConfig;
use serde::{Deserialize, Serialize};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};

use crate::absence::Moment;
use crate::cluster::control::Control;
use crate::peer::handshake::{self, Greeting};
use crate::peer::{HANDSHAKE_LIMIT, PeerError, Socket, connect, is_removed, within};
use crate::timeouts::trust_witnesses::{LINE_IDLE_LIMIT, LONG_PATIENCE, READ_PATIENCE};

const NEWS_BYTES_MAX: usize = 32 << 20;
const INQUIRY_BYTES_MAX: usize = 4096;

/// What does your map say that mine does not?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Inquiry {
    pub cluster: u64,
    pub node: NodeId,
    pub version: Version,
    /// If you hold the control kernel, read the map from it first.
    pub wants_latest: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Answer {
    /// None for a node that was removed.
    pub news: Option<Delta>,
    pub clock_ms: u64,
    /// The witness's map has every change that was made until so long before the question came.
    pub behind_by: Option<Duration>,
}

/// An answer, as its asker has heard it.
#[derive(Clone)]
pub struct Heard {
    pub answer: Answer,
    pub is_issuer: bool,
    pub asked: Moment,
}

/// The asker's end.
pub struct WitnessLine {
    node: NodeId,
    address: String,
    tls: Arc<ClientConfig>,
    idle: Mutex<Option<Socket>>,
    /// When the last exchange began, and how it ended. Locked during the next, unless that takes long.
    last: tokio::sync::Mutex<Option<(Instant, Option<Heard>)>>,
    /// How long the last answer took, even if nobody waited for it any more.
    delay: Mutex<Option<Duration>>,
}

/// The witness's ends: at most one for each asker.
#[derive(Default)]
pub struct Askers(Mutex<BTreeMap<NodeId, AbortHandle>>);

impl WitnessLine {
    pub fn new(node: NodeId, address: String, tls: Arc<ClientConfig>) -> Self {
        let (idle, last, delay) = Default::default();
        Self { node, address, tls, idle, last, delay }
    }

    pub fn delay(&self) -> Option<Duration> {
        *self.delay.lock()
    }

    /// Whether its last question was answered, and no other is under way.
    pub fn is_open(&self) -> bool {
        self.idle.lock().is_some()
    }

    /// The answer to a question that was sent after this call.
    pub async fn ask(self: &Arc<Self>, inquiry: Inquiry) -> Option<Heard> {
        let called = Instant::now();
        let mut last = self.last.lock().await;
        if let Some((_, heard)) = last.as_ref().filter(|(began, _)| *began >= called) {
            return heard.clone();
        }
        let began = Instant::now();
        let mut exchange = tokio::spawn(timeout(LONG_PATIENCE, Arc::clone(self).exchange(inquiry)));
        match timeout(HANDSHAKE_LIMIT, &mut exchange).await {
            Ok(ended) => last.insert((began, ended.ok()?.ok()?)).1.clone(),
            // The call may have been swallowed, so the next asker makes another.
            Err(_) => {
                drop(last);
                exchange.await.ok()?.ok()?
            }
        }
    }

    async fn exchange(self: Arc<Self>, inquiry: Inquiry) -> Option<Heard> {
        let (began, asked) = (Instant::now(), Moment::now());
        let put = async |mut stream: Socket| {
            handshake::say(&mut stream, &Greeting::Inquiry(inquiry)).await.ok()?;
            Some((handshake::hear(&mut stream, NEWS_BYTES_MAX).await.ok()?, stream))
        };
        let kept = self.idle.lock().take();
        let (answer, stream) = match async { put(kept?).await }.await {
            Some(answered) => answered,
            None => put(self.dial(inquiry.cluster).await?).await?,
        };
        let is_issuer = stream.is_issuers();
        (*self.delay.lock(), *self.idle.lock()) = (Some(began.elapsed()), Some(stream));
        Some(Heard { answer, is_issuer, asked })
    }

    async fn dial(&self, cluster: u64) -> Option<Socket> {
        let name = crank_trust::Tls::name_of(Holder::Node(self.node.0));
        let stream = super::secure(&self.tls, connect(&self.address).await.ok()?, name).await;
        stream.ok().filter(|it| it.is_of(cluster))
    }
}

impl Askers {
    /// Answers a caller that has proved to be that node. If it is a member, its later questions are answered too.
    pub async fn answer(
        &self,
        mut stream: Socket,
        first: Inquiry,
        control: &Arc<Control>,
    ) -> Result<(), PeerError> {
        if first.cluster != control.map().charter().id {
            return Err(PeerError::Stranger("it belongs to another cluster".to_owned()));
        }
        answer(&mut stream, first, control).await?;
        let (map, control) = (control.map(), Arc::clone(control));
        if map.node(first.node).is_none() || is_removed(&map, first.node) {
            return Ok(());
        }
        let later = tokio::spawn(async move {
            while let Ok(Greeting::Inquiry(next)) =
                within(LINE_IDLE_LIMIT, handshake::hear(&mut stream, INQUIRY_BYTES_MAX)).await
                && next.node == first.node
                && answer(&mut stream, next, &control).await.is_ok()
            {}
        });
        self.0.lock().insert(first.node, later.abort_handle()).inspect(AbortHandle::abort);
        Ok(())
    }
}

async fn answer(
    stream: &mut Socket,
    inquiry: Inquiry,
    control: &Arc<Control>,
) -> Result<(), PeerError> {
    let came = Moment::now();
    if inquiry.wants_latest && control.is_here() && !is_removed(&control.map(), inquiry.node) {
        // A read that takes longer serves the next question.
        let control = Arc::clone(control);
        let _ = timeout(READ_PATIENCE, tokio::spawn(async move { control.latest().await })).await;
    }
    // In this order, so that the map is no older than that read.
    let (behind_by, map) = (control.last_read().map(|began| came.since(began)), control.map());
    let news = (!is_removed(&map, inquiry.node)).then(|| map.since(inquiry.version));
    let answer = Answer { news, clock_ms: now_ms(), behind_by };
    within(HANDSHAKE_LIMIT, handshake::say(stream, &answer)).await
}
