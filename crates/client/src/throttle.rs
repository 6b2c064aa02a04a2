//! Keeps a client's retries from feeding an overload.
//!
//! Pauses alone do not: a request that is refused for 30 seconds still comes ten times. So, as in gRPC's retry
//! throttling, refusals run up a debt that answers pay off, and no refused request is sent again while the debt is high.
//! A retry counts as refused until it is answered, or all that wait would leave together.
//! A lasting overload therefore sees about one attempt for each request, while a few refusals among many answers are all retried.
//!
//! When an overload ends, seconds' worth of requests wait here. Sent as fast as they are answered, they would keep the kernel full
//! for as long again. So beyond a few at a time, retries add only a third to what the client sends anyway.
//!
//! Each kernel has a throttle of its own, so one that is full holds back no other's retries. Those that wait leave as soon as
//! the debt allows, the one with the least time left first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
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
/// So many retries may always be under way. The kernels that retries wait for share them, and each has at least one.
const UNDER_WAY_FREE: u32 = 50;
/// A further one takes so many answers to other attempts. Those come in batches, so some are saved up.
const ANSWERS_A_RETRY: u32 = 3;
const ANSWERS_SAVED_MAX: u32 = 50 * ANSWERS_A_RETRY;
/// Kernels beyond so many share throttles.
const KERNELS_APART: usize = 256;

/// One throttle for each kernel, and one for requests whose kernel is not known.
#[derive(Debug)]
pub(crate) struct Throttles(Box<[Throttle]>);

#[derive(Debug, Default)]
pub(crate) struct Throttle {
    account: Mutex<Account>,
    /// Spares answers the lock while nothing is refused, and no retry waits.
    is_at_work: AtomicBool,
    /// How many of the client's throttles have retries waiting.
    lines: Arc<AtomicU32>,
    /// Whichever retry holds this looks at the time for all that wait.
    timekeeper: tokio::sync::Mutex<()>,
}

/// A retry that waits or is under way. It must be kept until its attempt has ended.
pub(crate) struct Retry<'a> {
    throttle: &'a Throttle,
    place: (Instant, u64),
}

#[derive(Debug, Default)]
struct Account {
    debt: u32,
    under_way: u32,
    answers: u32,
    forgiven_at: Option<Instant>,
    /// The retries that wait, by when they give up, and then by their arrival.
    line: BTreeMap<(Instant, u64), oneshot::Sender<()>>,
    arrivals: u64,
}

impl Throttles {
    pub fn new() -> Self {
        let lines = Arc::default();
        let throttle = |_| Throttle { lines: Arc::clone(&lines), ..Throttle::default() };
        Self((0..=KERNELS_APART).map(throttle).collect())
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
        if self.is_at_work() {
            self.change(Instant::now(), |account| {
                account.debt = account.debt.saturating_sub(1 + u32::from(was_retry) * REFUSAL);
                account.answers = ANSWERS_SAVED_MAX.min(account.answers + u32::from(!was_retry));
            });
        }
    }

    /// Whether anything has been refused lately, or waits to be sent again.
    pub fn is_at_work(&self) -> bool {
        self.is_at_work.load(Relaxed)
    }

    /// Waits until a refused request may be sent again, unless that is too late.
    pub async fn take_retry(&self, latest: Instant) -> Option<Retry<'_>> {
        let (retry, allowed) = self.line_up(Instant::now(), latest);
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
            _ = allowed => Some(retry),
            () = sleep_until(latest) => None,
            never = keep_time => never,
        }
    }

    fn line_up(&self, now: Instant, latest: Instant) -> (Retry<'_>, oneshot::Receiver<()>) {
        let (allow, allowed) = oneshot::channel();
        let place = self.change(now, |account| {
            account.arrivals += 1;
            account.line.insert((latest, account.arrivals), allow);
            (latest, account.arrivals)
        });
        (Retry { throttle: self, place }, allowed)
    }

    fn change<T>(&self, now: Instant, change: impl FnOnce(&mut Account) -> T) -> T {
        let mut account = self.account.lock();
        if account.forgiven_at.take_if(|at| *at <= now).is_some() {
            account.debt = 0;
        }
        let had_line = !account.line.is_empty();
        let changed = change(&mut account);
        account.serve_line(UNDER_WAY_FREE.div_ceil(self.lines.load(Relaxed).max(1)), now);
        let has_line = !account.line.is_empty();
        match (had_line, has_line) {
            (false, true) => _ = self.lines.fetch_add(1, Relaxed),
            (true, false) => _ = self.lines.fetch_sub(1, Relaxed),
            _ => {}
        }
        self.is_at_work.store(account.debt > 0 || has_line, Relaxed);
        changed
    }
}

impl Drop for Retry<'_> {
    fn drop(&mut self) {
        self.throttle.change(Instant::now(), |account| {
            account.under_way -= u32::from(account.line.remove(&self.place).is_none());
        });
    }
}

impl Account {
    fn borrow(&mut self, now: Instant) {
        self.debt = DEBT_MAX.min(self.debt + REFUSAL);
        self.forgiven_at = Some(now + FORGIVEN_AFTER);
    }

    fn serve_line(&mut self, free: u32, now: Instant) {
        while self.debt <= TOLERATED
            && (self.under_way < free || self.answers >= ANSWERS_A_RETRY)
            && let Some((_, allow)) = self.line.pop_first()
        {
            self.under_way += 1;
            if allow.send(()).is_ok() {
                self.answers = self.answers.saturating_sub(ANSWERS_A_RETRY);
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

    fn line_up(
        throttle: &Throttle,
        now: Instant,
        seconds_left: u64,
    ) -> (Retry<'_>, oneshot::Receiver<()>) {
        throttle.line_up(now, now + Duration::from_secs(seconds_left))
    }

    fn allows_retry(answers: usize, later_ms: u64) -> bool {
        let now = far_off();
        let throttle = refused(answers, now);
        line_up(&throttle, now + Duration::from_millis(later_ms), 1).1.try_recv().is_ok()
    }

    #[test]
    fn after_an_overload_retries_add_a_third_to_the_load_beyond_a_few_at_a_time() {
        let (throttles, now) = (Throttles::new(), far_off());
        let all = (0..50).flat_map(|kernel| [throttles.of(Some(kernel)); 200]);
        let mut waiting = Vec::from_iter(all.map(|it| line_up(it, now, 1)));
        // Ends the retries that are under way, and counts them.
        let mut end_retries = || {
            let sent = Vec::from_iter(waiting.extract_if(.., |it| it.1.try_recv().is_ok()));
            sent.iter().for_each(|(retry, _)| retry.throttle.note_answer(true));
            sent.len()
        };
        end_retries();
        assert_eq!(end_retries(), UNDER_WAY_FREE as usize);
        (0..90).for_each(|_| throttles.of(Some(7)).note_answer(false));
        assert_eq!(end_retries(), UNDER_WAY_FREE as usize + 30);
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
        assert_eq!(line.each_mut().map(|it| it.1.try_recv().is_ok()), [false, true, false]);
    }

    #[tokio::test]
    async fn a_retry_leaves_although_nothing_else_happens_unless_its_time_is_up() {
        assert!(refused(0, Instant::now()).take_retry(far_off()).await.is_some());
        assert!(refused(0, far_off()).take_retry(Instant::now()).await.is_none());
    }
}
