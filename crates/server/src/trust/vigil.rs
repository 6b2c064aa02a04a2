//! Keeps a node that has been away from honouring a token that was revoked meanwhile.
//!
//! News of a revocation takes about a second to reach a node that runs. One that was down or paused would
//! answer from its old map for that second, however long it had been gone. So such a node holds back all
//! tokens until it has asked around. If nobody answers it goes on regardless: trading must not stop because
//! the control plane has.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crank_node::NodeId;
use futures_util::stream::{FuturesUnordered, StreamExt};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use crate::control::Control;
use crate::desk::{Question, Response};
use crate::peer::Peers;

const BEAT: Duration = Duration::from_millis(500);
/// A node that has missed its beats for this long has been away.
const ABSENCE: Duration = Duration::from_secs(2);
/// Besides the control kernel's replicas, which may all have moved.
const BYSTANDERS: usize = 3;
/// The first may be a node that has been away too.
const ANSWERS_WANTED: usize = 2;
/// A question is lost if it goes into a connection that died meanwhile, so it is asked several times.
const TRIES: usize = 4;
const PATIENCE: Duration = Duration::from_millis(500);
const LOOK_PAUSE: Duration = Duration::from_millis(5);

/// Knows until when this node can be taken to have been present.
pub struct Vigil {
    started: Instant,
    present_until_ms: AtomicU64,
}

impl Vigil {
    /// A node that starts has been away.
    pub fn start(control: Arc<Control>, peers: Arc<Peers>, me: NodeId) -> Arc<Self> {
        let vigil = Arc::new(Self { started: Instant::now(), present_until_ms: AtomicU64::new(0) });
        let kept = Arc::clone(&vigil);
        tokio::spawn(async move {
            loop {
                // Read first, so that a pause between here and the store is not taken for presence.
                let mut now_ms = kept.now_ms();
                if now_ms >= kept.present_until_ms.load(Relaxed) {
                    ask_around(&control, &peers, me).await;
                    control.until_kept().await;
                    now_ms = kept.now_ms();
                }
                kept.present_until_ms.store(now_ms + ABSENCE.as_millis() as u64, Relaxed);
                sleep(BEAT).await;
            }
        });
        vigil
    }

    /// Returns at once, unless the node has just been away.
    pub async fn caught_up(&self) {
        while self.now_ms() >= self.present_until_ms.load(Relaxed) {
            sleep(LOOK_PAUSE).await;
        }
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }
}

async fn ask_around(control: &Control, peers: &Arc<Peers>, me: NodeId) {
    let map = control.map();
    let mut silent = map.nodes().map(|(node, _)| node).sample(&mut rand::rng(), BYSTANDERS);
    silent.extend(map.group(map.control()).into_iter().flat_map(|group| group.holders()));
    silent.sort();
    silent.dedup();
    silent.retain(|&node| node != me);
    let enough = silent.len().saturating_sub(ANSWERS_WANTED);
    for _ in 0..TRIES {
        let news = Question::News(control.map().version());
        let ask = async |node| (node, peers.ask(node, news.clone(), PATIENCE).await);
        let mut asked: FuturesUnordered<_> = silent.iter().copied().map(ask).collect();
        let before = silent.len();
        while silent.len() > enough
            && let Some((node, response)) = asked.next().await
        {
            if let Some(Response::News(delta)) = response {
                control.learn(delta);
                silent.retain(|&other| other != node);
            }
        }
        if silent.len() <= enough || silent.len() < before {
            return;
        }
    }
    tracing::warn!("no other node has said what was revoked lately; going by the map as it is");
}
