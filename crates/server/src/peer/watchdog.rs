//! Finds out quickly that a peer has been paused or cut off, without mistaking a busy one for that.
//!
//! A leader's heartbeats come from the node's thread, which may have much to do, so the election timeout must be long.
//! The threads that serve sockets have little to do. While a connection is busy, each end therefore promises never to
//! be silent for long, and pings when it has nothing else to send. A broken promise is reported like a closed connection.
//! An idle connection has no promise, and costs nothing. Nor has one that carries only streams, since a new leader
//! announces itself on those.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// The longest silence is divided into so many ticks. Counting those, and not time, keeps a process that was held up
/// from blaming its peers.
const TICKS: u32 = 6;
/// A promise is kept by a ping after so many ticks without a frame.
const PING_AFTER_TICKS: u32 = 2;
/// A connection is busy if it has sent in so many of the last [`PERIOD_TICKS`]. A leader's heartbeats are enough for
/// that, but not those of a group at rest.
const BUSY_TICKS: u32 = 8;
const PERIOD_TICKS: u32 = 20;

/// A process that has itself overslept is on a machine where silence is usual, perhaps the same one as its peer. For so many
/// ticks, it allows so many times what it overslept on top of the promise.
const LENIENT_TICKS: u128 = 100;
const LENIENCE_FACTOR: u128 = 2;

/// All connections tick together, so that they share one wake-up.
static FIRST_TICK: LazyLock<Instant> = LazyLock::new(Instant::now);

/// This end's promise.
#[derive(Default)]
pub struct Promise {
    limit: OnceLock<Duration>,
    /// The last tick in which a frame was sent, and in how many of this period one was.
    last_tick: AtomicU32,
    busy_ticks: AtomicU32,
}

/// Watches over the other end's.
#[derive(Default)]
pub struct Watchdog {
    limit: watch::Sender<Option<Duration>>,
    silent_ticks: AtomicU32,
    /// This end has stopped reading, so silence says nothing.
    is_deaf: AtomicBool,
}

/// What a promise has to say.
#[derive(Debug, PartialEq, Eq)]
pub enum Word {
    /// The longest that this end will be silent from now on.
    Promise(Option<Duration>),
    Ping,
}

impl Promise {
    /// Frames have been sent, other than this promise's own.
    pub fn note_sent(&self) {
        let Some(&limit) = self.limit.get() else { return };
        let tick = tick_now(limit) as u32;
        if self.last_tick.swap(tick, Relaxed) != tick {
            self.busy_ticks.fetch_add(1, Relaxed);
        }
    }

    /// Makes the promise whenever the connection is busy, and keeps it, for ever.
    pub async fn keep(&self, limit: Duration, say: impl Fn(Word)) -> Infallible {
        let (limit, mut is_made) = (*self.limit.get_or_init(|| limit), false);
        loop {
            let is_busy = self.busy_ticks.swap(0, Relaxed) >= BUSY_TICKS;
            if std::mem::replace(&mut is_made, is_busy) != is_busy {
                say(Word::Promise(is_busy.then_some(limit)));
            }
            if !is_busy {
                sleep_ticks(limit, PERIOD_TICKS).await;
                continue;
            }
            for _ in 0..PERIOD_TICKS / PING_AFTER_TICKS {
                let before = self.last_tick.load(Relaxed);
                let tick = sleep_ticks(limit, PING_AFTER_TICKS).await as u32;
                let last = self.last_tick.load(Relaxed);
                if last == before || tick.wrapping_sub(last) == PING_AFTER_TICKS {
                    say(Word::Ping);
                }
            }
        }
    }
}

impl Watchdog {
    pub fn hear_promise(&self, limit: Option<Duration>) {
        self.limit.send_replace(limit);
    }

    /// Bytes have come.
    pub fn hear(&self) {
        self.silent_ticks.store(0, Relaxed);
    }

    /// Does something during which the socket is not read.
    pub async fn look_away(&self, work: impl Future<Output = ()>) {
        self.is_deaf.store(true, Relaxed);
        work.await;
        self.is_deaf.store(false, Relaxed);
    }

    /// Raises the alarm once for each silence that breaks a promise, for ever.
    pub async fn watch(&self, alarm: impl Fn()) -> Infallible {
        let (mut limits, mut overslept, mut lenient_until) = (self.limit.subscribe(), 0, 0);
        let mut has_raised = false;
        loop {
            let limit = limits.wait_for(Option::is_some).await.ok().and_then(|limit| *limit);
            let limit = limit.expect("the sender is our own");
            let (due, tick) = (sleep_ticks(limit, 1).await, tick_now(limit));
            if tick >= lenient_until.min(due + overslept) {
                (overslept, lenient_until) = (tick.saturating_sub(due), tick + LENIENT_TICKS);
            }
            if self.limit.borrow().is_none() || self.is_deaf.load(Relaxed) {
                continue;
            }
            let silent_ticks = u128::from(self.silent_ticks.fetch_add(1, Relaxed)) + 1;
            let is_broken = silent_ticks >= u128::from(TICKS) + overslept * LENIENCE_FACTOR;
            has_raised &= silent_ticks > 1;
            if is_broken && !std::mem::replace(&mut has_raised, true) {
                alarm();
            }
        }
    }
}

/// The next moment at which all connections do what has this period.
pub fn next_shared(period: Duration) -> Instant {
    *FIRST_TICK + period * (FIRST_TICK.elapsed().as_nanos() / period.as_nanos() + 1) as u32
}

/// The limit may be a peer's, so it is not trusted to be sensible.
fn tick_length(limit: Duration) -> Duration {
    (limit / TICKS).clamp(Duration::from_millis(1), Duration::from_secs(3_600))
}

fn tick_now(limit: Duration) -> u128 {
    FIRST_TICK.elapsed().as_nanos() / tick_length(limit).as_nanos()
}

/// Returns the tick that then begins.
async fn sleep_ticks(limit: Duration, ticks: u32) -> u128 {
    let tick = tick_now(limit) + u128::from(ticks);
    sleep_until(*FIRST_TICK + Duration::from_nanos((tick * tick_length(limit).as_nanos()) as u64))
        .await;
    tick
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::sleep;

    use super::*;

    const LIMIT: Duration = Duration::from_millis(300);

    /// One end sends a frame after each pause. Returns how many alarms the other has raised by then, and how many more
    /// within the limit once the link is cut, and how many words were said.
    async fn alarms(pauses_ms: impl IntoIterator<Item = u64>) -> (u32, u32, u32) {
        let (promise, watchdog) = (Promise::default(), Watchdog::default());
        let (alarms, words, is_cut) = (Cell::new(0), Cell::new(0), Cell::new(false));
        let say = |word| {
            if !is_cut.get() {
                words.update(|count| count + 1);
                watchdog.hear();
                if let Word::Promise(limit) = word {
                    watchdog.hear_promise(limit);
                }
            }
        };
        let story = async {
            for pause_ms in pauses_ms {
                sleep(Duration::from_millis(pause_ms)).await;
                promise.note_sent();
                watchdog.hear();
            }
            let before = alarms.replace(0);
            is_cut.set(true);
            sleep(LIMIT + Duration::from_millis(2)).await;
            let in_time = alarms.get();
            sleep(LIMIT * 10).await;
            assert_eq!(alarms.get(), in_time);
            (before, in_time, words.get())
        };
        tokio::select! {
            never = promise.keep(LIMIT, say) => match never {},
            never = watchdog.watch(|| alarms.update(|count| count + 1)) => match never {},
            counts = story => counts,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_peer_is_reported_when_it_is_cut_off_and_not_when_it_has_nothing_to_say() {
        let busy = || [7; 400].into_iter();
        let pauses = busy().chain([290, 900]).chain(busy()).chain([5_000]).chain(busy());
        assert!(matches!(alarms(pauses).await, (0, 1, _)));
    }

    #[tokio::test(start_paused = true)]
    async fn the_heartbeats_of_a_group_at_rest_bring_no_pings() {
        assert_eq!(alarms([300; 50]).await, (0, 0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_is_not_listened_to_is_not_blamed() {
        let watchdog = Watchdog::default();
        watchdog.hear_promise(Some(LIMIT));
        tokio::select! {
            never = watchdog.watch(|| panic!("an alarm")) => match never {},
            () = watchdog.look_away(sleep(LIMIT * 10)) => {}
        }
    }
}
