//! Attempts that were still open when their call timed out.
//!
//! A slow server may yet carry one out, and an undo that overtook it would leave the charge standing. So such an attempt
//! stays open for a while, and the next calls of its request to that server wait for its end. Its call keeps its turn
//! meanwhile, which bounds the open sockets.

use std::collections::BTreeMap;

use crank_kernel::Requester;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::timeout;

use super::call::Call;
use crate::timeouts::outbound_attempts::{PATIENCE, SILENCE_MIN};

/// A request, and a place in the list of allowed servers.
type Pair = ([u8; 4], usize);

/// Each channel closes when the attempts of one call have ended.
#[derive(Default)]
pub struct Overdue(Mutex<BTreeMap<Pair, watch::Receiver<()>>>);

impl Overdue {
    /// Takes over what an ended call has left open.
    pub fn keep(&self, Requester(request): Requester, call: Call, turn: OwnedSemaphorePermit) {
        let (server, limit) = (call.origin, call.patience.clamp(SILENCE_MIN, PATIENCE));
        let attempts = call.into_open_attempts();
        let Some(request) = request.filter(|_| !attempts.is_empty()) else { return };
        let mut calls = self.0.lock();
        calls.retain(|_, ended| ended.has_changed().is_ok());
        let (open, ended) = watch::channel(());
        let earlier = calls.insert((request, server), ended);
        tokio::spawn(async move {
            _ = timeout(limit, join_all(attempts)).await;
            drop(turn);
            if let Some(mut earlier) = earlier {
                _ = earlier.changed().await;
            }
            drop(open);
        });
    }

    /// Waits until a call can overtake no attempt that is kept.
    pub async fn make_way(&self, Requester(request): Requester, call: &Call) {
        let request = request.filter(|_| !call.only_reads());
        let ended = request.and_then(|it| self.0.lock().get(&(it, call.origin)).cloned());
        if let Some(mut ended) = ended {
            _ = ended.changed().await;
        }
    }
}
