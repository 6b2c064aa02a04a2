//! Keeps the shared store within about a second of a kernel's confirmed requests, and measures how far behind it is.

use std::sync::Arc;
use std::time::Instant;

use crank_kernel::{BatchIndex, KernelId};
use crank_node::NodeId;
use crank_storage::TailSender;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval};

use crate::http::ApiState;
use crate::timeouts::custody::TAIL_PERIOD;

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

/// Runs until it is dropped. The uploader meets any failure too, and reports it.
pub async fn keep_sending(api: Arc<ApiState>, kernel: KernelId, mut sender: TailSender) {
    let mut turns = interval(TAIL_PERIOD);
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let unknown = Archived { through: BatchIndex(0), at: Instant::now() };
    api.metrics.archived.lock().entry(kernel).or_insert(unknown);
    loop {
        turns.tick().await;
        if !is_sender(api.me, api.inbox.inspect(kernel, move |node| node.leader(kernel)).await) {
            sender.rest();
            continue;
        }
        let api = Arc::clone(&api);
        let turn = spawn_blocking(move || {
            let at = Instant::now();
            let after = |batch| {
                let batches = api.inbox.inspect(kernel, move |node| node.tail_after(kernel, batch));
                Handle::current().block_on(batches)
            };
            if let Ok(Some(through)) = sender.send(after) {
                api.metrics.archived.lock().insert(kernel, Archived { through, at });
            }
            sender
        });
        let Ok(returned) = turn.await else { return };
        sender = returned;
    }
}
