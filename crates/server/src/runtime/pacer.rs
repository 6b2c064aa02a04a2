//! The budget of housekeeping: work that nobody waits for rests for most of the time.
//!
//! A lower priority would not do. Under a cgroup's quota, a thread that runs on an idle core still spends what the
//! node's other threads need. So, like PostgreSQL's checkpointer, a job spreads itself over the time that it has.

use std::thread::sleep;
use std::time::{Duration, Instant};

/// A job at first rests so many times as long as it works. That leaves most of even a quarter of a core to requests.
const REST_FACTOR: f64 = 24.0;

/// A longer step has waited for the disk or for a core, which is no reason to rest.
const STEP_MAX: Duration = Duration::from_micros(500);

/// Does a job in steps. The rests between them shrink to nothing as `time` runs out, and end while it `is_awaited`.
pub fn spread<T>(
    time: Duration,
    is_awaited: impl Fn() -> bool + 'static,
    job: impl FnOnce() -> T,
) -> T {
    let began = Instant::now();
    let mut woke = began;
    let pause = move || {
        let rest = rest(woke.elapsed(), began.elapsed(), time);
        if !rest.is_zero() && !is_awaited() {
            sleep(rest);
        }
        woke = Instant::now();
    };
    crank_storage::with_pauses(pause, job)
}

fn rest(step: Duration, age: Duration, time: Duration) -> Duration {
    if age >= time {
        return Duration::ZERO;
    }
    step.min(STEP_MAX).mul_f64(REST_FACTOR * (1.0 - age.div_duration_f64(time)))
}

#[test]
fn rests_shrink_to_nothing_as_the_time_runs_out() {
    let (step, time) = (Duration::from_micros(250), Duration::from_secs(4));
    let rests = [0, 2, 4, 9].map(|age_s| rest(step, Duration::from_secs(age_s), time).as_millis());
    assert_eq!(rests, [6, 3, 0, 0]);
    assert_eq!(rest(time, Duration::ZERO, time).as_millis(), 12);
    assert_eq!(rest(step, Duration::ZERO, Duration::ZERO), Duration::ZERO);
}
