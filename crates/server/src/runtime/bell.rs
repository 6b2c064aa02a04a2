//! What a node's thread sleeps on.
//!
//! A thread that is parked with a timeout must be woken to be given another. Here any thread can move the alarm while the
//! sleeper sleeps on.

use std::io;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token, Waker};
use parking_lot::Mutex;

const INFALLIBLE: &str = "its descriptors are open, and are this bell's alone";

/// Wakes one thread, when it is rung or at the time of its alarm.
pub struct Bell {
    poll: Mutex<(Poll, Events)>,
    waker: Waker,
    alarm: Mutex<Option<Instant>>,
    #[cfg(target_os = "linux")]
    timer: std::os::fd::OwnedFd,
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            waker: Waker::new(poll.registry(), Token(0))?,
            alarm: Mutex::default(),
            #[cfg(target_os = "linux")]
            timer: timer_of(&poll)?,
            poll: Mutex::new((poll, Events::with_capacity(2))),
        })
    }

    /// Ends the present wait, or else the next.
    pub fn ring(&self) {
        self.waker.wake().expect(INFALLIBLE);
    }

    /// Has it ring once at this time, and not at the one that was set before.
    pub fn set_alarm(&self, at: Instant) {
        let mut alarm = self.alarm.lock();
        if alarm.replace(at) != Some(at) {
            // No time at all would stop the timer.
            self.start_timer((at - Instant::now()).max(Duration::from_nanos(1)));
        }
    }

    /// Returns once it has rung, or sooner.
    pub fn wait(&self) {
        let alarm = self.alarm.lock().filter(|_| cfg!(not(target_os = "linux")));
        let (poll, events) = &mut *self.poll.lock();
        match poll.poll(events, alarm.map(|at| at - Instant::now())) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            polled => polled.expect(INFALLIBLE),
        }
    }

    #[cfg(target_os = "linux")]
    fn start_timer(&self, span: Duration) {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, timerfd_settime};

        let it_value = span.try_into().expect("no alarm is centuries away");
        let once = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect(INFALLIBLE);
    }

    /// Without such timers, the sleeper has to look at the alarm again.
    #[cfg(not(target_os = "linux"))]
    fn start_timer(&self, _: Duration) {
        self.ring();
    }
}

#[cfg(target_os = "linux")]
fn timer_of(poll: &Poll) -> io::Result<std::os::fd::OwnedFd> {
    use std::os::fd::AsRawFd;

    use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};

    let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
    let mut source = mio::unix::SourceFd(&timer.as_raw_fd());
    poll.registry().register(&mut source, Token(1), mio::Interest::READABLE)?;
    Ok(timer)
}

#[test]
fn a_sleeper_wakes_at_every_alarm_that_another_thread_sets_and_for_an_earlier_ring() {
    let bell = Bell::new().unwrap();
    bell.ring();
    bell.wait();
    for span in [0, 5, 0, 5].map(Duration::from_millis) {
        bell.set_alarm(Instant::now() + Duration::from_secs(3_600));
        std::thread::scope(|scope| {
            let sleeper = scope.spawn(|| bell.wait());
            bell.set_alarm(Instant::now() + span);
            sleeper.join().unwrap();
        });
    }
}
