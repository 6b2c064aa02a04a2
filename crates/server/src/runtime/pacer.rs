//! The budget of housekeeping: work that nobody waits for rests for most of the time.
//!
//! A lower priority would not do. Under a cgroup's quota, a thread that runs on an idle core still spends what the
//! node's other threads need. So, like PostgreSQL's checkpointer, a job spreads itself over the time that it has.

use std::sync::LazyLock;
use std::thread::{available_parallelism, sleep};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A job may always use this share of the first core, which may be only a part of one, and this share of each other.
const FIRST_CORE_SHARE: f64 = 0.02;
const OTHER_CORE_SHARE: f64 = 0.1;

/// Shorter rests are saved up, since each costs a switch of threads and what the job had in the cache.
const REST_MIN: Duration = Duration::from_millis(8);

/// A job that is suddenly awaited goes on after this long at the latest.
const REST_MAX: Duration = Duration::from_millis(50);

static SHARE_MIN: LazyLock<f64> = LazyLock::new(|| {
    let others = available_parallelism().map_or(0, |cores| cores.get() - 1);
    FIRST_CORE_SHARE + OTHER_CORE_SHARE * others as f64
});

/// How fast a job may work.
#[derive(Debug, Clone, Copy)]
pub struct Budget {
    /// The share of one core that it is expected to need.
    pub share: f64,
    /// It should end within this time. Whenever so much has passed, its share has doubled.
    pub time: Duration,
}

impl Budget {
    /// For a job that must not rest.
    pub const UNLIMITED: Self = Self { share: 1.0, time: Duration::MAX };

    /// Does a job in steps, with rests between them unless it `is_awaited`.
    pub fn spend<T>(self, is_awaited: impl Fn() -> bool + 'static, job: impl FnOnce() -> T) -> T {
        let budget = Self { share: self.share.max(*SHARE_MIN), ..self };
        if budget.share >= 1.0 {
            return job();
        }
        let (began, mut used) = (Instant::now(), cpu_time());
        let pause = move || {
            let rest = budget.rest(cpu_time().saturating_sub(used), began.elapsed());
            if rest >= REST_MIN {
                if !is_awaited() {
                    sleep(rest);
                }
                used = cpu_time();
            }
        };
        crank_storage::with_pauses(pause, job)
    }

    fn rest(self, step: Duration, age: Duration) -> Duration {
        let share = (self.share * age.div_duration_f64(self.time).exp2()).min(1.0);
        step.mul_f64(1.0 / share - 1.0).min(REST_MAX)
    }
}

/// The CPU time that this thread has used.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[test]
fn rests_shrink_to_nothing_as_a_job_outlasts_its_time() {
    let (step, time) = (Duration::from_millis(1), Duration::from_secs(4));
    let budget = Budget { share: 0.125, time };
    let rests = [0, 1, 2, 3, 9].map(|times| budget.rest(step, time * times).as_millis());
    assert_eq!(rests, [7, 3, 1, 0, 0]);
    assert_eq!(budget.rest(time, Duration::ZERO), REST_MAX);
    let no_time = Budget { time: Duration::ZERO, ..budget };
    assert_eq!(no_time.rest(step, Duration::ZERO), Duration::ZERO);
}
