//! A token that is dated in the future, since it was signed offline by a fast clock.
//!
//! Revocations of a principal go by date, so such a token would outlive them. The first node that is shown it therefore notes in the
//! map that its date does not count. That node's own clock may be the wrong one, so it first asks the others.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crank_control::Map;
use crank_trust::{Grant, now_ms};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::cluster::trust::Revoked;
use crate::http::ApiState;
use crate::timeouts::http_guard_pass::{DATING_LIMIT, DATING_PAUSE, EARLY_MS_MAX};

/// Whether one token's date has yet to be looked into.
pub struct DateCheck {
    is_due: AtomicBool,
    /// Locked during an attempt, so that no request passes meanwhile.
    last_attempt: Mutex<Option<Instant>>,
}

impl DateCheck {
    pub fn of(grant: &Grant) -> Self {
        let is_due = grant.issued_ms > now_ms() + EARLY_MS_MAX;
        Self { is_due: is_due.into(), last_attempt: Mutex::default() }
    }

    pub fn is_due(&self) -> bool {
        self.is_due.load(Relaxed)
    }

    /// It stays due while the control plane is down, since an operator may need this token to bring that back.
    pub async fn run(&self, api: &ApiState, grant: &Grant) {
        let Some(trust) = &api.trust else { return };
        let mut last_attempt = self.last_attempt.lock().await;
        if !self.is_due() || last_attempt.is_some_and(|at| at.elapsed() < DATING_PAUSE) {
            return;
        }
        let attempt = async {
            let Some(confirmed) = trust.witnesses().confirm(None).await else { return false };
            let fact = |map: &Map| Revoked::undating(grant, map, confirmed.clocks.late_ms);
            if fact(&confirmed.map).is_some() {
                tracing::warn!("token {} was signed by a clock that is ahead", grant.id);
                if api.control.amend(|map| Ok(Vec::from_iter(fact(map)))).await.is_err() {
                    return false;
                }
            }
            // The guard goes by the map on the disk.
            api.control.until_kept().await;
            true
        };
        self.is_due.store(timeout(DATING_LIMIT, attempt).await != Ok(true), Relaxed);
        *last_attempt = Some(Instant::now());
    }
}
