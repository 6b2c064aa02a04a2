//! How a door dates calls and commands, so that a leader logs none that was held up for too long.
//!
//! Dates are in the kernel's time, and the door's wall clock has no say in how late one may be. The door
//! goes on from the time that a leader last told it. That word was some time on its way, so a date can be
//! too early but not too late, and whatever holds an operation up makes it look older.

use std::time::Duration;

use crank_kernel::{Command, Input, KernelId, Time, delay_max_ms};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::leap::Leaps;
use crate::{Now, Operation};

/// Two dates of one operation differ by so much only if a word was held up.
const HELD_UP_MS: u64 = 50;

/// When an operation reached the cluster, at the earliest.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Date {
    /// When it may have reached the door's machine.
    pub given: Time,
    /// When the door took it.
    taken: Time,
    /// How long the door waits for an answer.
    patience_ms: u64,
}

/// How an operation came to the door.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub at: Now,
    /// How long it may have been on this machine by then.
    pub age: Duration,
    pub patience: Duration,
}

/// The time that each kernel's leader last told a door, and when.
pub struct KernelTimes {
    told: FxHashMap<KernelId, (Time, Now)>,
    leaps: Leaps,
}

impl Date {
    /// Whether this is nearer the truth than another date of the same operation.
    pub fn is_better_than(self, other: Self) -> bool {
        self.given.0 > other.given.0.saturating_add(HELD_UP_MS)
    }

    /// Whether a batch with this time may carry the input.
    ///
    /// A copy must reach the log while the key of the original is kept. A command must also reach it
    /// while its door still waits, since the operator goes on to other commands after that.
    pub fn allows(self, input: &Input, time: Time, key_window_ms: u64) -> bool {
        let delay_ms = delay_max_ms(key_window_ms);
        let is_long_ago = time.0 > self.given.0.saturating_add(delay_ms);
        let (Time(from), span_ms) = match input {
            Input::Directive(it) if is_long_ago && !is_step_of_deploy(&it.command) => return false,
            Input::Request(_) => (self.given, delay_ms),
            // It may be a deploy's last step, given long ago. The kernel checks that nothing overtook it.
            Input::Directive(_) => (self.taken, delay_ms.min(self.patience_ms)),
            _ => (self.taken, self.patience_ms),
        };
        (from.saturating_sub(delay_ms)..=from.saturating_add(span_ms)).contains(&time.0)
    }
}

impl Arrival {
    /// The date of an operation, from a time that its kernel has reached by now.
    pub fn date(self, time: Time, now: Now) -> Date {
        let taken = before(time, elapsed(self.at, now));
        let patience_ms = self.patience.as_millis() as u64;
        Date { given: before(taken, self.age), taken, patience_ms }
    }
}

impl KernelTimes {
    pub fn new(now: Now) -> Self {
        Self { told: Default::default(), leaps: Leaps::new(now) }
    }

    pub fn hear(&mut self, kernel: KernelId, time: Time, now: Now) {
        self.told.insert(kernel, (time, now));
        self.leaps.hear(kernel, time, now);
    }

    /// How an operation came, allowing for a [freeze](crate::leap) that no clock here shows.
    pub fn arrival_of(&self, operation: &Operation, arrival: Arrival) -> Arrival {
        match operation {
            Operation::Call(call, _) if call.made_at().is_none() => self.leaps.add_to(arrival),
            _ => arrival,
        }
    }

    /// The date of an operation, if a leader has told the time lately.
    pub fn date(&self, cx: &Context, kernel: KernelId, arrival: Arrival) -> Option<Date> {
        let &(Time(time), at) = self.told.get(&kernel)?;
        let time = Time(time.saturating_add(cx.since(at.steady).as_millis() as u64));
        let is_recent = elapsed(at, cx.now) <= cx.config.timing.told_time_lasts();
        is_recent.then(|| arrival.date(time, cx.now))
    }
}

fn is_step_of_deploy(command: &Command) -> bool {
    use Command::{Activate, Follow, Install, Revise};
    matches!(command, Install { .. } | Activate { .. } | Follow(_) | Revise(_))
}

/// By whichever clock says more, since the steady one stands still while a machine is suspended.
pub fn elapsed(from: Now, to: Now) -> Duration {
    (to.steady - from.steady).max(Duration::from_millis(to.wall.0.saturating_sub(from.wall.0)))
}

fn before(time: Time, span: Duration) -> Time {
    Time(time.0.saturating_sub(span.as_millis() as u64))
}

#[test]
fn a_command_that_waited_at_a_paused_node_until_its_key_may_be_forgotten_is_not_logged() {
    let is_logged = |command, waited_ms: u64| {
        let (principal, note, given) = Default::default();
        let key = crank_kernel::Key::Text("key".into());
        let directive = crank_kernel::Directive { principal, key, given, note, command };
        let date = Date { given, taken: Time(waited_ms), patience_ms: 100 };
        date.allows(&Input::Directive(Box::new(directive)), Time(waited_ms), 1_000)
    };
    assert!(is_logged(Command::Tick, 500) && !is_logged(Command::Tick, 501));
    assert!(is_logged(Command::Activate { module: Default::default() }, 5_000));
}
