//! What the guard remembers of one connection.

use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::allowance::Places;
use super::{Pass, too_many};
use crate::http::error::ApiError;

/// Signatures that one connection may have checked in vain, in each period.
const FORGERIES_MAX: u32 = 32;
const FORGERY_PERIOD: Duration = Duration::from_secs(1);

/// One connection.
#[derive(Default)]
pub struct Visit {
    /// The first good token that it showed, and its place among that principal's connections.
    first: OnceLock<(Pass, Places)>,
    introduced: Notify,
    /// When the current period began, and the forgeries since.
    forgeries: Mutex<Option<(Instant, u32)>>,
}

impl Visit {
    /// Returns the first good token that a request on it shows.
    pub async fn known(&self) -> &Pass {
        loop {
            let introduced = self.introduced.notified();
            match self.first.get() {
                Some((pass, _)) => return pass,
                None => introduced.await,
            }
        }
    }

    pub(super) fn introduce(&self, pass: &Pass) -> Result<(), ApiError> {
        if self.first.get().is_none() {
            let _ = self.first.set((pass.clone(), pass.allowance().connect()?));
            self.introduced.notify_waiters();
        }
        Ok(())
    }

    /// Checks a signature, unless too many have just been false.
    pub(super) fn spare_a_check<T>(
        &self,
        check: impl FnOnce() -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        let mut forgeries = self.forgeries.lock();
        forgeries.take_if(|(since, _)| since.elapsed() >= FORGERY_PERIOD);
        let (_, count) = forgeries.get_or_insert((Instant::now(), 0));
        if *count >= FORGERIES_MAX {
            return Err(too_many("rate_limited", "too many false tokens on this connection"));
        }
        check().inspect_err(|_| *count += 1)
    }
}
