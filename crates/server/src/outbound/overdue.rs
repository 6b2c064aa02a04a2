//! Calls that have timed out, and that their server may yet carry out.
//!
//! A refund that overtook such a call would leave the charge standing. The kernel has undos wait for the call's
//! [grace period](Fetch::grace_ms). It also [delays](Fetch::delay_ms) the calls of each task that has heard of the timeout.
//! This holds back the same request's other calls to that server, such as those of a handler that runs beside.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::{Fetch, Requester};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A request, and a place in the list of allowed servers.
type Pair = ([u8; 4], usize);

/// When each grace period ends.
#[derive(Default)]
pub struct Overdue(Mutex<BTreeMap<Pair, Instant>>);

impl Overdue {
    /// Notes that a call with this timeout has timed out.
    pub fn note(&self, requester: Requester, server: usize, timeout: Duration) {
        let Some(request) = requester.request else { return };
        let grace_ms = Fetch::grace_ms(Some(timeout.as_millis() as u64));
        let (mut ends, now) = (self.0.lock(), Instant::now());
        ends.retain(|_, end| *end > now);
        let end = ends.entry((request, server)).or_insert(now);
        *end = (now + Duration::from_millis(grace_ms.into())).max(*end);
    }

    /// Waits until the grace periods of a request's earlier calls to a server have ended.
    pub async fn make_way(&self, requester: Requester, server: usize) {
        let end = requester.request.and_then(|it| self.0.lock().get(&(it, server)).copied());
        if let Some(end) = end {
            sleep_until(end).await;
        }
    }
}

#[tokio::test]
async fn only_its_own_requests_calls_to_the_same_server_wait_for_a_late_call() {
    use futures_util::FutureExt;

    let of = |number: u32| Requester { request: Some(number.to_le_bytes()), is_undo: false };
    let overdue = Overdue::default();
    // Nothing here yields, so no wait can run out.
    let waits = |number, server| {
        tokio::task::unconstrained(overdue.make_way(of(number), server)).now_or_never().is_none()
    };
    (0..300).for_each(|number| overdue.note(of(number), 0, Duration::from_secs(30)));
    assert!((0..300).all(|number| waits(number, 0)));
    assert!(!waits(300, 0) && !waits(0, 1));
}
