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
    /// Its place among the connections of the first principal that it was used for.
    place: OnceLock<Places>,
    introduced: Notify,
    /// When the current period began, and the forgeries since.
    forgeries: Mutex<Option<(Instant, u32)>>,
}

impl Visit {
    /// Returns once a request on it has shown a good token. Only its own task may wait for that.
    pub async fn known(&self) {
        self.introduced.notified().await;
    }

    pub(super) fn introduce(&self, pass: &Pass) -> Result<(), ApiError> {
        if self.place.get().is_none() {
            let _ = self.place.set(pass.allowance().connect()?);
            self.introduced.notify_one();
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
