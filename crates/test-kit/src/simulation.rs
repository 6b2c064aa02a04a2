//! One test, over its seeds.

use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::Cluster;
use crate::protocol::{Heard, Hello, OWN_APP, Said};
use crate::simulator::Simulator;

/// Runs a test on each of a hundred seeds.
///
/// # Panics
/// At the first seed that fails, with its story.
#[track_caller]
pub fn simulate(test: impl Fn(&mut Cluster)) {
    Simulation::new().run(test);
}

/// How to run a test, for when [`simulate`]'s way will not do.
#[derive(Debug, Clone)]
pub struct Simulation(Hello);

/// A seed that fails.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Finding {
    /// The seed.
    pub seed: u64,
    /// Its story, what went wrong, and how to repeat it.
    pub report: String,
}

impl Simulation {
    /// A hundred seeds, of which none may leave a dead letter or a stalled task.
    pub fn new() -> Self {
        // The test harness names each thread after its test.
        let thread = std::thread::current();
        let test = thread.name().filter(|&name| name != "main").unwrap_or_default().to_owned();
        Self(Hello { test, seeds: 100, allows_incidents: false, apps: vec![OWN_APP.to_owned()] })
    }

    /// Runs so many seeds, unless `crank test` is told otherwise.
    pub fn seeds(self, seeds: u64) -> Self {
        Self(Hello { seeds, ..self.0 })
    }

    /// Begins each seed with these apps in place of the project's own. A path is as for [`Cluster::deploy`].
    pub fn apps<'a>(self, paths: impl IntoIterator<Item = &'a str>) -> Self {
        Self(Hello { apps: paths.into_iter().map(Into::into).collect(), ..self.0 })
    }

    // Lets a seed pass that leaves dead letters or stalled tasks. Off because the test then misses
    // those. Turn it on in a test that means to leave them. No gain was measured, and there is no
    // journal entry.
    /// Lets a seed pass although it leaves dead letters or stalled tasks.
    pub fn allow_incidents(self) -> Self {
        Self(Hello { allows_incidents: true, ..self.0 })
    }

    /// Runs a test on each seed.
    ///
    /// # Panics
    /// At the first seed that fails, with its story.
    #[track_caller]
    pub fn run(self, test: impl Fn(&mut Cluster)) {
        if let Some(finding) = self.find(test) {
            panic!("{}", finding.report);
        }
    }

    /// The first seed that fails, if any does. This is how to show that a test can catch a bug.
    #[must_use]
    pub fn find(self, test: impl Fn(&mut Cluster)) -> Option<Finding> {
        let mut simulator = Simulator::start();
        simulator.tell(&Said::Hello(self.0));
        while let Heard::Seed(seed) = simulator.ask(&Said::Begin) {
            let mut cluster = Cluster::new(&mut simulator, seed);
            let ran = catch_unwind(AssertUnwindSafe(|| {
                test(&mut cluster);
                cluster.settle();
            }));
            let failure = ran.err().map(|panic| {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").to_owned()
            });
            if let Heard::Failed(report) = simulator.ask(&Said::End(failure)) {
                return Some(Finding { seed, report });
            }
        }
        None
    }
}

impl Default for Simulation {
    fn default() -> Self {
        Self::new()
    }
}
