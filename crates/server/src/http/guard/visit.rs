//! What the guard remembers of one connection.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::Request;
use axum::http::Version;
use crank_kernel::{Code, Problem, delay_max_ms};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep};

use super::allowance::{Account, Places};
use super::{Pass, too_many};
use crate::Settings;
use crate::absence::{Arrival, GAP_MIN, Mark, Unread};
use crate::http::error::ApiError;
use crate::timeouts::http_guard_visit::{FORGERY_PERIOD, GRACE};

/// Signatures that one connection may have checked in vain, in each period.
const FORGERIES_MAX: u32 = 32;

/// One connection.
#[derive(Default)]
pub struct Visit {
    /// From before it was opened.
    opened: Mark,
    /// For how long the node has left its streams unread.
    unread: Mutex<Unread>,
    /// For how long its present request has waited behind others, over HTTP/1.1.
    queued: Mutex<Duration>,
    /// What it brings is refused for its age, or soon would be.
    stale: watch::Sender<bool>,
    /// The first good token that it showed, and its place among that principal's connections.
    first: OnceLock<(Pass, Places)>,
    introduced: Notify,
    /// When the current period began, and the forgeries since.
    forgeries: Mutex<Option<(Instant, u32)>>,
    /// Counts the answers that it has had as a stranger. At its highest, it is to be cut off.
    strain: watch::Sender<u32>,
    /// Another token than the first has lapsed, and its answer is still here.
    squatting: Notify,
    /// For the unread answers of those who have no allowance.
    account: Arc<Account>,
}

/// Dropped when an answer has left.
pub struct Watch {
    _watched: oneshot::Sender<()>,
}

impl Visit {
    pub fn new(opened: Mark) -> Self {
        Self { opened, ..Self::default() }
    }

    /// Of what has just been read from it.
    pub fn arrival(&self) -> Arrival {
        Arrival::on(self.opened, self.unread.lock().total + *self.queued.lock())
    }

    /// The same for a command. Over HTTP/2 its head does not wait for a stream that is left unread.
    pub fn arrival_of_command(&self, version: Version) -> Arrival {
        let unread =
            if version < Version::HTTP_2 { *self.unread.lock() } else { Unread::default() };
        Arrival::of_command(self.opened, unread, *self.queued.lock())
    }

    /// The request whose turn has come may have waited for so long.
    pub fn note_queued(&self, span: Duration, settings: &Settings) {
        *self.queued.lock() = span;
        if span > wait_max(settings) {
            self.stale.send_replace(true);
        }
    }

    /// The node has not read a stream for so long. Lines wait through that as they do through an absence.
    pub fn note_unread(&self, span: Duration, settings: &Settings) {
        if span >= GAP_MIN {
            let mut unread = self.unread.lock();
            *unread = Unread { total: unread.total + span, until: Some(Instant::now().into_std()) };
            if unread.total + self.opened.absent() > wait_max(settings) {
                self.stale.send_replace(true);
            }
        }
    }

    /// Fails, and ends the connection, if the node has been away for longer than this since it was opened.
    pub fn check_absence(&self, limit: Duration) -> Result<(), Problem> {
        if self.opened.absent() <= limit {
            return Ok(());
        }
        self.stale.send_replace(true);
        let detail = "this node was stopped for a while, and the command may have waited through \
                      that; if it is still wanted, send it again on a new connection";
        Err(Problem::new(Code::Timeout, detail))
    }

    /// Returns once the node has been away for so long that what the connection brings may be refused for its age.
    pub async fn gone_stale(&self, settings: &Settings) {
        let mut stale = self.stale.subscribe();
        tokio::select! {
            () = self.opened.absent_for(wait_max(settings)) => {}
            _ = stale.wait_for(|&is_stale| is_stale) => {}
        }
    }

    /// The connection that a request came on.
    pub fn of(request: &Request) -> &Arc<Self> {
        request.extensions().get().expect("every connection has one")
    }

    /// Accounts for an answer that no allowance has paid for, and returns what it is to hold until it has left.
    pub fn give_unpaid(&self) -> Places {
        let (place, strain) = match self.first.get() {
            Some((pass, _)) => (pass.allowance().hold_unpaid(), u32::MAX),
            None => (None, 1),
        };
        place.unwrap_or_else(|| {
            self.strain.send_modify(|so_far| *so_far = so_far.saturating_add(strain));
            Places::default()
        })
    }

    /// Adds a large answer to what is held until it has left, unless too much is unread already.
    pub fn hold_unread(&self, pass: &Pass, bytes: usize, held: &mut Places) -> bool {
        pass.allowance().hold_unread(bytes, &self.account, held)
    }

    /// Returns once it has had so many answers as a stranger, or its principal leaves too many unread.
    pub async fn strained(&self, answers: u32) {
        let _ = self.strain.subscribe().wait_for(|&strain| strain >= answers).await;
    }

    /// Returns a little after its first token has lapsed, or any other whose answer it has not taken.
    pub async fn outlived(&self) {
        tokio::select! {
            () = async { outlast(self.known().await).await } => {}
            () = self.squatting.notified() => {}
        }
    }

    /// Watches a token that is not the first, for as long as the result is kept. Otherwise a thief could open
    /// a connection with a token of its own, and hold all of a principal's places with the stolen one for good.
    pub fn watch(self: &Arc<Self>, pass: &Pass) -> Option<Watch> {
        if !pass.allowance().is_limited() || self.first.get()?.0.is(pass) {
            return None;
        }
        let (visit, pass, (watched, left)) = (Arc::clone(self), pass.clone(), oneshot::channel());
        tokio::spawn(async move {
            tokio::select! {
                _ = left => {}
                () = outlast(&pass) => visit.squatting.notify_one(),
            }
        });
        Some(Watch { _watched: watched })
    }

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

/// Half of what a call may take to the log, which leaves the other half for the way there.
fn wait_max(settings: &Settings) -> Duration {
    Duration::from_millis(delay_max_ms(settings.kernel.key_window_ms) / 2)
}

async fn outlast(pass: &Pass) {
    pass.lapsed().await;
    sleep(GRACE).await;
}
