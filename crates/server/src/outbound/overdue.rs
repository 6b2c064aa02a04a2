//! Attempts that were still open when their call timed out.
//!
//! A slow server may yet carry one out, and a refund that overtook it would leave the charge standing. The kernel has undos wait, but a
//! handler may also send a refund itself. So such an attempt stays open for a while, and the next calls of its request to that server wait for its end.
//!
//! Each is kept. What bounds their sockets is that a server with many of them is sent no new work, but only undos and reads.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::{Fetch, Requester};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::call::Call;

/// A request, and a place in the list of allowed servers.
type Pair = ([u8; 4], usize);

pub struct Overdue {
    /// Each channel closes when the attempts of one call have ended.
    calls: Mutex<BTreeMap<Pair, watch::Receiver<()>>>,
    /// How many calls are kept, for each server.
    counts: Vec<watch::Sender<usize>>,
    /// New work waits while a server has so many.
    count_max: usize,
}

impl Overdue {
    pub fn new(servers: usize, count_max: usize) -> Self {
        let counts = (0..servers).map(|_| watch::Sender::new(0)).collect();
        Self { calls: Mutex::default(), counts, count_max }
    }

    /// Takes over what an ended call has left open.
    pub fn keep(&self, requester: Requester, call: Call) {
        let grace_ms = Fetch::grace_ms(Some(call.patience.as_millis() as u64));
        let (server, limit) = (call.origin, Duration::from_millis(grace_ms.into()));
        let attempts = call.into_open_attempts();
        let Some(request) = requester.request.filter(|_| !attempts.is_empty()) else { return };
        let mut calls = self.calls.lock();
        calls.retain(|_, ended| ended.has_changed().is_ok());
        let ((open, ended), count) = (watch::channel(()), self.counts[server].clone());
        let earlier = calls.insert((request, server), ended);
        count.send_modify(|count| *count += 1);
        tokio::spawn(async move {
            _ = timeout(limit, join_all(attempts)).await;
            count.send_modify(|count| *count -= 1);
            if let Some(mut earlier) = earlier {
                _ = earlier.changed().await;
            }
            drop(open);
        });
    }

    /// Waits until a call can overtake no attempt that is kept. Fails if it is new work, and its server has too many for
    /// as long as the call's timeout. A call that is inherited may be an undo.
    pub async fn make_way(&self, requester: Requester, call: &Call) -> Result<(), &'static str> {
        let Some(request) = requester.request.filter(|_| !call.only_reads()) else { return Ok(()) };
        let ended = self.calls.lock().get(&(request, call.origin)).cloned();
        if let Some(mut ended) = ended {
            // It takes that call's place, and may be a refund that the handler sends itself.
            _ = ended.changed().await;
            return Ok(());
        }
        let mut count = self.counts[call.origin].subscribe();
        let room = count.wait_for(|count| requester.is_undo || *count < self.count_max);
        let waited = timeout(call.patience, room).await;
        waited.map(drop).map_err(|_| "too many calls to that server have timed out")
    }
}
