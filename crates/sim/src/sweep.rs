//! Many seeds on many threads.

use std::time::Duration;

use parking_lot::Mutex;

use crate::{Probes, Report, Simulator};

/// What came of many seeds.
#[derive(Debug, Default)]
pub struct Sweep {
    /// How many were run.
    pub seeds: u64,
    /// Those that failed, in order of their seeds.
    pub failed: Vec<Report>,
    /// How many seeds reached each probe.
    pub probes: Probes,
    /// How much time they simulated.
    pub time: Duration,
    /// How many steps they took.
    pub steps: u64,
}

impl Simulator {
    /// Runs seeds on so many threads, and starts no more once `failures_max` have failed. `watch` sees
    /// each report as it comes.
    pub fn sweep(
        &self,
        seeds: impl Iterator<Item = u64> + Send,
        threads: usize,
        failures_max: usize,
        watch: impl Fn(&Report) + Sync,
    ) -> Sweep {
        let (seeds, sweep) = (Mutex::new(seeds), Mutex::new(Sweep::default()));
        let next = || seeds.lock().next().filter(|_| sweep.lock().failed.len() < failures_max);
        std::thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(|| {
                    while let Some(seed) = next() {
                        let report = self.run(seed);
                        watch(&report);
                        sweep.lock().add(report);
                    }
                });
            }
        });
        let mut sweep = sweep.into_inner();
        sweep.failed.sort_by_key(|report| report.seed);
        sweep
    }
}

impl Sweep {
    fn add(&mut self, report: Report) {
        self.seeds += 1;
        self.time += report.time;
        self.steps += report.steps;
        self.probes.add_seed(&report.probes);
        if report.failure.is_some() {
            self.failed.push(report);
        }
    }
}
