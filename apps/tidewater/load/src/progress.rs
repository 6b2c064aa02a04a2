//! Live progress: a line on standard error for each second of work.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use crate::check::Findings;
use crate::report::Second;
use crate::tally::Tally;

/// A second is shown this long after its end, with the answers that it has by then. The report has
/// the late ones too.
const SETTLING_TIME: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub quiet: bool,
}

/// How many steps of a phase are done.
#[derive(Default)]
pub(crate) struct Done(AtomicUsize);

impl Done {
    pub fn step(&self) {
        self.0.fetch_add(1, Relaxed);
    }
}

impl Progress {
    /// Runs a phase of `total` steps.
    pub fn count<T>(self, phase: &str, total: usize, work: impl FnOnce(&Done) -> T) -> T {
        let (done, start) = (Done::default(), Instant::now());
        let show = |_| eprintln!("{phase}: {} of {total}", done.0.load(Relaxed));
        let output = self.each_second(start, show, || work(&done));
        if !self.quiet {
            let (done, seconds) = (done.0.into_inner(), start.elapsed().as_secs_f64());
            eprintln!("{phase}: {done} of {total} in {seconds:.1} s");
        }
        output
    }

    /// Runs the trading phase.
    pub fn trade<T>(self, tally: &Tally, findings: &Findings, work: impl FnOnce() -> T) -> T {
        let show = |second: usize| {
            if second >= tally.seconds() {
                return eprintln!("waiting for the last answers");
            }
            let Second { settled, waits, retries, .. } = Second::of(&tally.second(second));
            let (p50, p99) = (waits.p50_ms, waits.p99_ms);
            let mut line = format!("{:>4} s {settled:>8} settled", second + 1);
            line += &match waits.count {
                0 => "   all that was due still waits".to_owned(),
                _ => format!("   p50 {p50:>7.2} ms   p99 {p99:>7.2} ms"),
            };
            for (count, what) in [(retries, "retries"), (findings.so_far().0, "WRONG")] {
                if count > 0 {
                    line += &format!("   {count} {what}");
                }
            }
            eprintln!("{line}");
        };
        if !self.quiet {
            let warmup = tally.start().saturating_duration_since(Instant::now());
            eprintln!("trading: measuring begins in {:.1} s", warmup.as_secs_f64());
        }
        self.each_second(tally.start() + SETTLING_TIME, show, work)
    }

    /// Runs `work`, and meanwhile calls `show` with the number of each second that ends.
    fn each_second<T>(
        self,
        start: Instant,
        show: impl Fn(usize) + Send,
        work: impl FnOnce() -> T,
    ) -> T {
        if self.quiet {
            return work();
        }
        std::thread::scope(|scope| {
            let (_working, ended) = channel::<()>();
            scope.spawn(move || {
                for second in 0.. {
                    let due = start + Duration::from_secs(second as u64 + 1);
                    let woke = ended.recv_timeout(due.saturating_duration_since(Instant::now()));
                    if woke == Err(RecvTimeoutError::Timeout)
                        || Instant::now() + SETTLING_TIME >= due
                    {
                        show(second);
                    }
                    if woke != Err(RecvTimeoutError::Timeout) {
                        return;
                    }
                }
            });
            work()
        })
    }
}
