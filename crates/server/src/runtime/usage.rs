//! Measures what the machine gives this process, so that a node can tell a slow machine from a busy one.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use crank_node::Usage;
use parking_lot::Mutex;
use rustix::process::getpriority_process;
use rustix::time::{ClockId, clock_gettime};

/// How often this process has synced its log, and how long that has taken.
static SYNCS: LazyLock<Mutex<Usage>> = LazyLock::new(Mutex::default);

thread_local! {
    static SCHEDULER_STATISTICS: Option<File> = scheduler_statistics();
}

pub struct UsageMeter {
    read_at: Instant,
    totals: Usage,
    /// How much the node has overslept since, and the sum of the squares of those times in microseconds.
    overslept: (Duration, u128),
    /// The threads that do its rounds. The first has made it.
    threads: Vec<Watched>,
}

struct Watched {
    id: ThreadId,
    priority: Option<i32>,
    statistics: Option<File>,
    /// As of the last reading.
    cpu_wait: Duration,
}

impl UsageMeter {
    pub fn new() -> Self {
        let (overslept, threads) = (Default::default(), vec![Watched::this_thread()]);
        Self { read_at: Instant::now(), totals: totals(), overslept, threads }
    }

    /// From now on, the calling thread's wait for a core counts if it is the longest.
    pub fn count_this_thread(&mut self) {
        let id = thread::current().id();
        if self.threads.iter().all(|it| it.id != id) {
            self.threads.push(Watched::this_thread());
        }
    }

    /// A round has begun so much later than it was meant to.
    pub fn note_wake(&mut self, late: Duration) {
        self.overslept = (self.overslept.0 + late, self.overslept.1 + late.as_micros().pow(2));
    }

    /// What was used since the last reading, if that is a window ago.
    pub fn read(&mut self, now: Instant) -> Option<Usage> {
        if now - self.read_at < Usage::WINDOW {
            return None;
        }
        self.read_at = now;
        let before = std::mem::replace(&mut self.totals, totals());
        let (overslept, squares) = std::mem::take(&mut self.overslept);
        // One of a lower priority is meant to wait.
        let priority = self.threads[0].priority;
        let threads = self.threads.iter_mut().filter(|it| it.priority == priority);
        let cpu_wait = threads.map(Watched::take_cpu_wait).max().unwrap_or_default();
        // Load makes a thread late too, but only by as long as it waits for a core.
        let stopped = overslept.saturating_sub(cpu_wait);
        Some(Usage {
            cpu: self.totals.cpu.saturating_sub(before.cpu),
            cpu_wait,
            stop_squares: squares * stopped.as_micros() / overslept.as_micros().max(1),
            stolen: self.totals.stolen.saturating_sub(before.stolen),
            syncs: self.totals.syncs.wrapping_sub(before.syncs),
            syncing: self.totals.syncing - before.syncing,
            sync_squares: self.totals.sync_squares - before.sync_squares,
        })
    }
}

impl Watched {
    fn this_thread() -> Self {
        let (statistics, priority) = (scheduler_statistics(), getpriority_process(None).ok());
        let cpu_wait = cpu_wait_in(&statistics);
        Self { id: thread::current().id(), priority, statistics, cpu_wait }
    }

    fn take_cpu_wait(&mut self) -> Duration {
        let before = std::mem::replace(&mut self.cpu_wait, cpu_wait_in(&self.statistics));
        self.cpu_wait.saturating_sub(before)
    }
}

/// Counts a sync of the log.
pub fn time_sync<T>(sync: impl FnOnce() -> T) -> T {
    let cpu_wait = || SCHEDULER_STATISTICS.with(cpu_wait_in);
    let (waited, began) = (cpu_wait(), Instant::now());
    let result = sync();
    let took = began.elapsed().saturating_sub(cpu_wait().saturating_sub(waited));
    *SYNCS.lock() += Usage::of_sync(took);
    result
}

fn totals() -> Usage {
    let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
    let stolen = stolen_in(&std::fs::read_to_string("/proc/stat").unwrap_or_default());
    Usage { cpu, stolen, ..*SYNCS.lock() }
}

/// Those of the calling thread. Only Linux has them. Elsewhere no thread seems to wait for a core.
fn scheduler_statistics() -> Option<File> {
    File::open("/proc/thread-self/schedstat").ok()
}

/// For how long a thread has been ready to run without a core, which includes any time that its cgroup was throttled.
fn cpu_wait_in(statistics: &Option<File>) -> Duration {
    let mut line = [0; 64];
    let length = statistics.as_ref().and_then(|file| file.read_at(&mut line, 0).ok());
    let second_field = str::from_utf8(&line[..length.unwrap_or(0)]).unwrap_or("").split(' ').nth(1);
    Duration::from_nanos(second_field.and_then(|it| it.parse().ok()).unwrap_or(0))
}

/// The time that the host has taken from the average core. The first line adds up those of the cores, in hundredths of a second.
fn stolen_in(statistics: &str) -> Duration {
    let mut lines = statistics.lines().take_while(|line| line.starts_with("cpu"));
    let total = lines.next().and_then(|line| line.split_whitespace().nth(8)?.parse().ok());
    Duration::from_millis(total.unwrap_or(0)) * 10 / lines.count().max(1) as u32
}

#[test]
fn stolen_time_is_that_of_the_average_core() {
    let text =
        "cpu  9 0 9 9 0 0 0 30 0 0\ncpu0 4 0 4 4 0 0 0 10 0 0\ncpu1 5 0 5 5 0 0 0 20 0 0\nintr 7";
    assert_eq!([text, ""].map(|it| stolen_in(it).as_millis()), [150, 0]);
}

#[test]
fn a_reading_has_the_syncs_and_the_cpu_time_since_the_last() {
    let mut meter = UsageMeter::new();
    assert!(meter.read(meter.read_at).is_none());
    time_sync(|| std::thread::sleep(Duration::from_millis(20)));
    let usage = meter.read(Instant::now() + Usage::WINDOW).unwrap();
    assert!(usage.syncs > 0 && usage.syncing > Duration::ZERO && usage.cpu > Duration::ZERO);
}

#[test]
fn oversleeping_counts_as_a_stop() {
    let stop_squares = |late| {
        let mut meter = UsageMeter::new();
        meter.note_wake(late);
        meter.read(Instant::now() + Usage::WINDOW).unwrap().stop_squares
    };
    assert_eq!(stop_squares(Duration::ZERO), 0);
    assert!(stop_squares(Duration::from_secs(3_600)) > 0);
}
