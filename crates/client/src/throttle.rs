//! Keeps a client's retries from feeding an overload.
//!
//! Pauses alone do not: a request that is refused for 30 seconds still comes ten times. So, as in gRPC's retry
//! throttling, refusals run up a debt that answers pay off, and no refused request is sent again while the debt is high.
//! A retry counts as refused until it is answered, or all that wait would leave together.
//! A lasting overload therefore sees about one attempt for each request, while a few refusals among many answers are all retried.
//!
//! Each kernel has a throttle of its own, so one that is full holds back no other's retries. Those that wait leave as soon as
//! the debt allows, the one with the least time left first.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

/// What a refusal adds to the debt. An answer takes one off.
const REFUSAL: u32 = 10;
/// Retries wait while the debt is above this.
const TOLERATED: u32 = 50 * REFUSAL;
const DEBT_MAX: u32 = 2 * TOLERATED;
/// A debt is forgiven once it has not risen for this long.
const FORGIVEN_AFTER: Duration = Duration::from_millis(250);
/// Kernels beyond so many share throttles.
const KERNELS_APART: usize = 256;

/// One throttle for each kernel, and one for requests whose kernel is not known.
#[derive(Debug)]
pub(crate) struct Throttles(Box<[Throttle]>);

#[derive(Debug, Default)]
pub(crate) struct Throttle {
    account: Mutex<Account>,
    /// Spares answers the lock while nothing is refused.
    has_debt: AtomicBool,
    /// Whichever retry holds this looks at the time for all that wait.
    timekeeper: tokio::sync::Mutex<()>,
}

#[derive(Debug, Default)]
struct Account {
    debt: u32,
    forgiven_at: Option<Instant>,
    /// The retries that wait, by when they give up, and then by their arrival.
    line: BTreeMap<(Instant, u64), oneshot::Sender<()>>,
    arrivals: u64,
}

impl Throttles {
    pub fn new() -> Self {
        Self((0..=KERNELS_APART).map(|_| Throttle::default()).collect())
    }

    pub fn of(&self, kernel: Option<u32>) -> &Throttle {
        &self.0[kernel.map_or(KERNELS_APART, |kernel| kernel as usize % KERNELS_APART)]
    }
}

impl Throttle {
    pub fn note_overload(&self, now: Instant) {
        self.change(now, |account| account.borrow(now));
    }

    pub fn note_answer(&self, was_retry: bool) {
        if self.has_debt() {
            let paid = 1 + u32::from(was_retry) * REFUSAL;
            self.change(Instant::now(), |account| account.debt = account.debt.saturating_sub(paid));
        }
    }

    /// Whether anything has been refused lately.
    pub fn has_debt(&self) -> bool {
        self.has_debt.load(Relaxed)
    }

    /// Waits until a refused request may be sent again, and says whether that was in time.
    pub async fn take_retry(&self, latest: Instant) -> bool {
        let (allow, allowed) = oneshot::channel();
        self.change(Instant::now(), |account| account.line_up(latest, allow));
        let keep_time = async {
            let _timekeeper = self.timekeeper.lock().await;
            loop {
                let forgiven_at = self.account.lock().forgiven_at;
                sleep_until(forgiven_at.unwrap_or_else(|| Instant::now() + FORGIVEN_AFTER)).await;
                self.change(Instant::now(), |_| {});
            }
        };
        tokio::select! {
            biased;
            _ = allowed => true,
            () = sleep_until(latest) => false,
            never = keep_time => never,
        }
    }

    fn change(&self, now: Instant, change: impl FnOnce(&mut Account)) {
        let mut account = self.account.lock();
        if account.forgiven_at.take_if(|at| *at <= now).is_some() {
            account.debt = 0;
        }
        change(&mut account);
        account.serve_line(now);
        self.has_debt.store(account.debt > 0, Relaxed);
    }
}

impl Account {
    fn borrow(&mut self, now: Instant) {
        self.debt = DEBT_MAX.min(self.debt + REFUSAL);
        self.forgiven_at = Some(now + FORGIVEN_AFTER);
    }

    fn line_up(&mut self, latest: Instant, allow: oneshot::Sender<()>) {
        while self.line.first_key_value().is_some_and(|(_, allow)| allow.is_closed()) {
            self.line.pop_first();
        }
        self.arrivals += 1;
        self.line.insert((latest, self.arrivals), allow);
    }

    fn serve_line(&mut self, now: Instant) {
        while self.debt <= TOLERATED
            && let Some((_, allow)) = self.line.pop_first()
        {
            if allow.send(()).is_ok() {
                self.borrow(now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A time that no test lives to see, so that nothing is forgiven.
    fn far_off() -> Instant {
        Instant::now() + Duration::from_secs(3_600)
    }

    /// After 1,000 refusals, each of which came after so many answers.
    fn refused(answers: usize, now: Instant) -> Throttle {
        let throttle = Throttle::default();
        for _ in 0..1_000 {
            (0..answers).for_each(|_| throttle.note_answer(false));
            throttle.note_overload(now);
        }
        throttle
    }

    fn line_up(throttle: &Throttle, now: Instant, seconds_left: u64) -> oneshot::Receiver<()> {
        let (allow, allowed) = oneshot::channel();
        throttle.change(now, |it| it.line_up(now + Duration::from_secs(seconds_left), allow));
        allowed
    }

    fn allows_retry(answers: usize, later_ms: u64) -> bool {
        let now = far_off();
        line_up(&refused(answers, now), now + Duration::from_millis(later_ms), 1).try_recv().is_ok()
    }

    #[test]
    fn retries_wait_while_over_a_tenth_is_refused_and_resume_soon_after() {
        assert!(allows_retry(10, 0));
        assert!(!allows_retry(5, 0));
        assert!(!allows_retry(0, 249));
        assert!(allows_retry(0, 250));
    }

    #[test]
    fn answers_let_the_retry_with_the_least_time_left_go_first() {
        let now = far_off();
        let throttle = refused(0, now);
        let mut line = [9, 3, 6].map(|seconds_left| line_up(&throttle, now, seconds_left));
        drop(line_up(&throttle, now, 1));
        (0..DEBT_MAX - TOLERATED).for_each(|_| throttle.note_answer(false));
        assert_eq!(line.each_mut().map(|it| it.try_recv().is_ok()), [false, true, false]);
    }

    #[tokio::test]
    async fn a_retry_leaves_although_nothing_else_happens_unless_its_time_is_up() {
        assert!(refused(0, Instant::now()).take_retry(far_off()).await);
        assert!(!refused(0, far_off()).take_retry(Instant::now()).await);
    }
}
