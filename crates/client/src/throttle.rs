//! Keeps a client's retries from feeding an overload.
//!
//! Pauses alone do not: a request that is refused for 30 seconds still comes ten times. So, as in gRPC's retry
//! throttling, refusals run up a debt that answers and time pay off, and no refused request is sent again while
//! the debt is high. A retry counts as refused until it is answered, or all that wait would leave together.
//! A lasting overload therefore sees about one attempt for each request, while a few refusals among many answers are all retried.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::time::Instant;

/// What a refusal adds to the debt. Time alone thus pays for 200 a second.
const REFUSAL_US: u64 = 5_000;
/// What an answer takes off, so that ten pay for one refusal.
const ANSWER_US: u64 = REFUSAL_US / 10;
/// Retries wait while the debt is above this.
const TOLERATED_US: u64 = 50 * REFUSAL_US;
/// However long an overload has lasted, retries resume 250 ms after its last refusal.
const DEBT_MAX_US: u64 = 2 * TOLERATED_US;

#[derive(Debug)]
pub(crate) struct Throttle {
    epoch: Instant,
    /// When time will have paid off the debt, since `epoch`.
    paid_at_us: AtomicU64,
}

impl Throttle {
    pub fn new(now: Instant) -> Self {
        Self { epoch: now, paid_at_us: AtomicU64::new(0) }
    }

    pub fn note_overload(&self, now: Instant) {
        let now_us = self.us(now);
        let add = |paid_at_us: u64| (paid_at_us.max(now_us) + REFUSAL_US).min(now_us + DEBT_MAX_US);
        let _ = self.paid_at_us.fetch_update(Relaxed, Relaxed, |it| Some(add(it)));
    }

    /// Notes the answer to an attempt that was sent at that time.
    pub fn note_answer(&self, sent: Instant, was_retry: bool) {
        let (sent_us, paid_us) = (self.us(sent), ANSWER_US + u64::from(was_retry) * REFUSAL_US);
        let pay = |it: u64| (it > sent_us).then(|| it.saturating_sub(paid_us));
        let _ = self.paid_at_us.fetch_update(Relaxed, Relaxed, pay);
    }

    /// Whether anything has been refused lately.
    pub fn has_debt(&self, now: Instant) -> bool {
        self.paid_at_us.load(Relaxed) > self.us(now)
    }

    /// Whether a refused request may be sent again now. If so, that is added to the debt.
    pub fn take_retry(&self, now: Instant) -> bool {
        let is_allowed = self.paid_at_us.load(Relaxed) <= self.us(now) + TOLERATED_US;
        if is_allowed {
            self.note_overload(now);
        }
        is_allowed
    }

    fn us(&self, time: Instant) -> u64 {
        (time - self.epoch).as_micros() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Whether a retry may follow 1,000 refusals, each of which came after so many answers.
    fn allows_retry(answers: usize, later_ms: u64) -> bool {
        let now = Instant::now();
        let throttle = Throttle::new(now);
        for _ in 0..1_000 {
            (0..answers).for_each(|_| throttle.note_answer(now, false));
            throttle.note_overload(now);
        }
        throttle.take_retry(now + Duration::from_millis(later_ms))
    }

    #[test]
    fn retries_wait_while_over_a_tenth_is_refused_and_resume_soon_after() {
        assert!(allows_retry(10, 0));
        assert!(!allows_retry(5, 0));
        assert!(!allows_retry(0, 249));
        assert!(allows_retry(0, 250));
    }
}
