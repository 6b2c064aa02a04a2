//! Keeps a node that has been away from honouring a token that was revoked meanwhile.
//!
//! News of a revocation takes about a second to reach a node that runs. One that was down, paused or suspended
//! would answer from its old map for that second, however long it had been gone. So such a node holds back all
//! tokens until it has asked around. If too few answer it goes on for as long as its [`Lease`] lasts: trading must
//! not stop because the control plane has.

use std::sync::Arc;

use parking_lot::RwLock;
use tokio::time::{Instant, sleep, timeout};

use super::{Lease, Witnesses};
use crate::absence::{Mark, Moment};
use crate::cluster::control::Control;
use crate::cluster::survey::SQUAD;
use crate::timeouts::trust_vigil::{
    ABSENCE, ASKING_LIMIT, ASKING_PAUSE, BEAT, CONTROL_LIMIT, LOOK_PAUSE,
};

/// Knows when this node was last present.
pub struct Vigil {
    beat: RwLock<Option<Moment>>,
    lease: Arc<Lease>,
}

impl Vigil {
    /// A node that starts has been away.
    pub fn start(control: Arc<Control>, witnesses: Arc<Witnesses>) -> Arc<Self> {
        tokio::spawn(Arc::clone(&witnesses).keep_lease());
        let vigil =
            Arc::new(Self { beat: RwLock::default(), lease: Arc::clone(witnesses.lease()) });
        let kept = Arc::clone(&vigil);
        tokio::spawn(async move {
            loop {
                let mark = Mark::now();
                kept.lease.review();
                if !kept.is_present() {
                    ask_around(&control, &witnesses).await;
                    control.until_kept().await;
                }
                // In this order, so that no pause since the mark is taken for presence.
                let now = Moment::now();
                if mark.absent() < ABSENCE {
                    *kept.beat.write() = Some(now);
                    sleep(BEAT).await;
                }
            }
        });
        vigil
    }

    pub fn lease(&self) -> Arc<Lease> {
        Arc::clone(&self.lease)
    }

    /// Returns at once, unless the node has just been away.
    pub async fn caught_up(&self) {
        while !self.is_present() {
            sleep(LOOK_PAUSE).await;
        }
    }

    fn is_present(&self) -> bool {
        self.beat.read().is_some_and(|beat| beat.elapsed() < ABSENCE)
    }
}

async fn ask_around(control: &Control, witnesses: &Witnesses) {
    let (began, asking, mut who) = (Moment::now(), Instant::now(), "no other node has");
    // All nodes may be asking the same few.
    let crowd = control.map().nodes().count().div_ceil(2 * SQUAD) as f64;
    let pause = || sleep(ASKING_PAUSE.mul_f64(crowd * rand::random_range(0.5..1.0)));
    while witnesses.confirm(None).await.is_none() {
        if witnesses.were_heard().await {
            who = "too few nodes have";
        }
        if asking.elapsed() >= ASKING_LIMIT {
            return tracing::warn!("{who} said what was revoked lately; going by the map as it is");
        }
        pause().await;
    }
    // They may all have stopped before they had saved the last revocation, which then only the control kernel's log has.
    // Its replicas read that for the other nodes, which would each have to search for its leader.
    let has_read = async || match control.is_here() {
        true => control.latest().await.is_ok(),
        false => witnesses.catch_up_with(began).await,
    };
    let read = async {
        while !has_read().await {
            pause().await;
        }
    };
    if timeout(CONTROL_LIMIT, read).await.is_err() {
        tracing::warn!("the control kernel does not serve; going by the other nodes' maps");
    }
}
