//! How long this process has been stopped, or its machine suspended, and so how old a request may be.
//!
//! Bytes carry no date. Those that are read after an absence may have waited through all of it: in a
//! socket, in a connection that was not yet accepted, or at the sender behind a full window. There is no
//! telling where the old ones end. So all that a connection brings counts as being as old as the absences
//! since it was opened, and a connection that has seen too many is closed.
//!
//! That is too coarse for a command, which is refused if it seems older than another by a tenth of a second. Its
//! connection may have seen only a second of absences, and what waited through so little is soon read.
//!
//! A thread looks at the clocks often, and a long gap between two looks is an absence. Whoever asks
//! looks too, so it does not matter which thread wakes first.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use crate::timeouts::absence::GAP_MIN;
use crate::timeouts::absence::LOOK_PAUSE;

static ABSENCES: LazyLock<Absences> = LazyLock::new(|| {
    let keep_looking = || {
        loop {
            std::thread::sleep(LOOK_PAUSE);
            Mark::now();
        }
    };
    let thread = std::thread::Builder::new().name("absence".to_owned());
    thread.spawn(keep_looking).expect("a server that starts has a thread to spare");
    let last_look = Mutex::new((Moment::now(), Mark::default()));
    Absences {
        run: rand::random(),
        began: Instant::now(),
        last_look,
        last_ended: Mutex::new(Instant::now()),
        total: watch::Sender::default(),
    }
});

struct Absences {
    /// Tells this process from any other.
    run: u64,
    began: Instant,
    last_look: Mutex<(Moment, Mark)>,
    last_ended: Mutex<Instant>,
    total: watch::Sender<Mark>,
}

/// The length of all absences up to some moment. The default is the start of the process.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Mark(Duration);

/// A reading of both clocks.
#[derive(Debug, Clone, Copy)]
pub struct Moment {
    steady: Instant,
    wall: SystemTime,
}

/// When a request was read, and how long it may have waited before that.
#[derive(Clone, Copy)]
pub struct Arrival {
    read: Moment,
    waited: Duration,
}

/// For how long a connection was not read, in all, and when that last ended.
#[derive(Clone, Copy, Default)]
pub struct Unread {
    pub total: Duration,
    pub until: Option<Instant>,
}

/// A moment that this process has named to another, and that counts its absences in full.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Deadline {
    run: u64,
    at: Duration,
}

impl Deadline {
    pub fn after(span: Duration) -> Self {
        let (now, Mark(absent)) = Mark::look();
        Self { run: ABSENCES.run, at: (now.steady - ABSENCES.began + absent).saturating_add(span) }
    }

    /// One that an earlier process named has passed.
    pub fn has_passed(self) -> bool {
        let now = Self::after(Duration::ZERO);
        self.run != now.run || now.at > self.at
    }
}

impl Mark {
    pub fn now() -> Self {
        Self::look().1
    }

    fn look() -> (Moment, Self) {
        let mut last_look = ABSENCES.last_look.lock();
        let (now, (last, Self(total))) = (Moment::now(), *last_look);
        let gap = now.since(last);
        let is_absence = gap >= GAP_MIN;
        *last_look = (now, Self(if is_absence { total + gap } else { total }));
        if is_absence {
            *ABSENCES.last_ended.lock() = now.steady;
            ABSENCES.total.send_replace(last_look.1);
        }
        *last_look
    }

    /// How long the process has been away since.
    pub fn absent(self) -> Duration {
        Self::now().0 - self.0
    }

    /// Adds the absences since to the other time for which a connection was not read.
    pub fn add_to(self, Unread { total, until }: Unread) -> Unread {
        let absent = self.absent();
        let ended = (!absent.is_zero()).then(|| *ABSENCES.last_ended.lock());
        Unread { total: total + absent, until: until.max(ended) }
    }

    /// Returns once it has been away for longer than this since.
    pub async fn absent_for(self, limit: Duration) {
        let _ = ABSENCES.total.subscribe().wait_for(|now| now.0 - self.0 > limit).await;
    }
}

impl Unread {
    /// How much of it may have been waited through by bytes that were read at this moment.
    ///
    /// A sender whose bytes are not taken doubles its pauses, so it tries again before it has waited as long once more.
    pub fn before(self, read: Instant) -> Duration {
        let is_over = |until| read >= until + self.total + 2 * GAP_MIN;
        if self.until.is_some_and(is_over) { Duration::ZERO } else { self.total }
    }
}

impl Moment {
    pub fn now() -> Self {
        Self { steady: Instant::now(), wall: SystemTime::now() }
    }

    /// Just before a suspension of this length, which has now ended.
    #[cfg(test)]
    pub fn before_suspension(length: Duration) -> Self {
        Self { steady: Instant::now(), wall: SystemTime::now() - length }
    }

    pub fn elapsed(self) -> Duration {
        Self::now().since(self)
    }

    /// By whichever clock says more, since the steady one stands still while a machine is suspended.
    pub fn since(self, earlier: Self) -> Duration {
        (self.steady - earlier.steady)
            .max(self.wall.duration_since(earlier.wall).unwrap_or_default())
    }
}

impl Arrival {
    /// Of what has just been read from a connection that was opened at this mark, and left unread for so long.
    pub fn on(opened: Mark, unread: Duration) -> Self {
        let (read, now) = Mark::look();
        Self { read, waited: now.0 - opened.0 + unread }
    }

    /// Of a command whose first bytes were read `queued` ago, at the earliest.
    pub fn of_command(opened: Mark, unread: Unread, queued: Duration) -> Self {
        let read = Moment::now();
        Self { read, waited: queued + opened.add_to(unread).before(read.steady - queued) }
    }

    /// Of what this node has just made itself.
    pub fn now() -> Self {
        Self { read: Moment::now(), waited: Duration::ZERO }
    }

    /// The longest that it can have been on this machine.
    pub fn age(self) -> Duration {
        self.waited + self.read.elapsed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The age of a command on a connection that was open through an absence of 600 ms, which ended so long ago.
    fn age_ms(ended_ms: u64, queued_ms: u64) -> u128 {
        let opened = Mark::now();
        ABSENCES.last_look.lock().1.0 += Duration::from_millis(600);
        loop {
            let mark = Mark::now();
            *ABSENCES.last_ended.lock() = Instant::now() - Duration::from_millis(ended_ms);
            let queued = Duration::from_millis(queued_ms);
            let arrival = Arrival::of_command(opened, Unread::default(), queued);
            // A busy machine can add an absence of its own.
            if mark == Mark::now() {
                return arrival.waited.as_millis();
            }
        }
    }

    #[test]
    fn a_command_is_as_old_as_an_absence_only_if_it_can_have_waited_through_it() {
        assert_eq!(age_ms(30_000, 0), 0);
        assert!(age_ms(0, 0) >= 600);
        assert!(age_ms(600, 0) >= 600, "its sender may have had to try again");
        assert!(age_ms(30_000, 30_000) >= 30_600, "it has waited behind others since");
    }
}
