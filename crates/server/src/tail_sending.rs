//! Keeps the shared store within about a second of a kernel's confirmed requests, and measures how far behind it is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use crank_kernel::{BatchIndex, KernelId};
use crank_node::NodeId;
use crank_storage::TailSender;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::cluster::desk::Question;
use crate::http::ApiState;
use crate::timeouts::custody::{STAND_IN_TIME, TAIL_PERIOD};

/// The store held every batch that a replica had released by some time.
#[derive(Clone, Copy)]
pub struct Archived {
    pub through: BatchIndex,
    pub at: Instant,
}

/// Whether it falls to a node to send a kernel's history. Without a leader, it falls to every replica.
pub fn is_sender(me: NodeId, leader: Option<NodeId>) -> bool {
    leader.is_none_or(|leader| leader == me)
}

/// The kernels whose leaders have asked this node to send in their place, and when.
#[derive(Default)]
pub struct StandIns(Mutex<BTreeMap<KernelId, Instant>>);

impl StandIns {
    pub fn add(&self, kernel: KernelId) {
        self.0.lock().insert(kernel, Instant::now());
    }

    pub fn contains(&self, kernel: KernelId) -> bool {
        self.0.lock().get(&kernel).is_some_and(|asked| asked.elapsed() < STAND_IN_TIME)
    }
}

/// Runs until it is dropped. The uploader meets any failure too, and reports it.
pub async fn keep_sending(api: Arc<ApiState>, kernel: KernelId, mut sender: TailSender) {
    let mut turns = interval(TAIL_PERIOD);
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let unknown = Archived { through: BatchIndex(0), at: Instant::now() };
    api.metrics.archived.lock().entry(kernel).or_insert(unknown);
    let mut stood_in = false;
    loop {
        turns.tick().await;
        let leader = api.inbox.inspect(kernel, move |node| node.leader(kernel)).await;
        if !is_sender(api.me, leader) && !api.custody.stand_ins.contains(kernel) {
            sender.rest();
            stood_in = false;
            continue;
        }
        let (own, stands_in) = (Arc::clone(&api), !is_sender(api.me, leader));
        let mut turn = spawn_blocking(move || {
            let at = Instant::now();
            let after = |batch| {
                let batches = own.inbox.inspect(kernel, move |node| node.tail_after(kernel, batch));
                Handle::current().block_on(batches)
            };
            let through = sender.send(after).ok().flatten();
            own.metrics
                .archived
                .lock()
                .extend(through.map(|through| (kernel, Archived { through, at })));
            (sender, through.is_some())
        });
        sender = loop {
            let ended = timeout(TAIL_PERIOD, &mut turn).await;
            if leader == Some(api.me) && !matches!(ended, Ok(Ok((_, true)))) {
                ask_followers(&api, kernel);
            }
            match ended {
                Ok(Ok((returned, has_sent))) => {
                    if has_sent && !std::mem::replace(&mut stood_in, stands_in) && stands_in {
                        tracing::info!(%kernel, "kernel {kernel}: sends to the shared store in its leader's place");
                    }
                    break returned;
                }
                Ok(Err(_)) => return,
                Err(_) => {}
            }
        };
    }
}

/// The store may be out of this node's reach alone.
fn ask_followers(api: &ApiState, kernel: KernelId) {
    let map = api.control.map();
    for node in map.group(kernel).into_iter().flat_map(|it| it.holders()).filter(|&it| it != api.me)
    {
        let peers = Arc::clone(&api.peers);
        tokio::spawn(async move { peers.ask(node, Question::StandIn(kernel), TAIL_PERIOD).await });
    }
}
