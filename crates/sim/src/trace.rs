//! The record of one run, for people and for comparing two runs.

use std::fmt::{self, Write as _};
use std::io::Write as _;
use std::time::Duration;

use crank_kernel::Hash;

/// Lines are cut to this length, because some messages hold a whole module.
const LINE_BYTES_MAX: usize = 420;

/// How much of a run is recorded. None of it changes the run.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Tracing {
    /// Nothing, which is fastest.
    #[default]
    Off,
    /// Only a digest of every line.
    Digest,
    /// Prints faults, remarks, and what clients ask and are told.
    Story,
    /// Prints every message, write, run and order as well.
    Everything,
}

/// Takes the lines of a run.
pub(crate) struct Trace {
    tracing: Tracing,
    digest: blake3::Hasher,
}

impl Trace {
    pub fn new(tracing: Tracing) -> Self {
        Self { tracing, digest: blake3::Hasher::new() }
    }

    /// Notes something that a reader who follows the plot would want to know.
    pub fn story(&mut self, now: Duration, text: fmt::Arguments<'_>) {
        if self.tracing != Tracing::Off {
            self.line(now, text);
        }
    }

    /// Notes a detail.
    pub fn detail(&mut self, now: Duration, text: fmt::Arguments<'_>) {
        if matches!(self.tracing, Tracing::Digest | Tracing::Everything) {
            self.line(now, text);
        }
    }

    /// A hash of every line so far.
    pub fn digest(&self) -> Hash {
        Hash(*self.digest.finalize().as_bytes())
    }

    fn line(&mut self, now: Duration, text: fmt::Arguments<'_>) {
        let line = brief(format_args!("{:10.6} {text}", now.as_secs_f64()));
        self.digest.update(line.as_bytes());
        if self.tracing != Tracing::Digest {
            // A reader who has seen enough closes the pipe, and that is no failure of the seed.
            let _ = writeln!(std::io::stdout(), "{line}");
        }
    }
}

/// The start of some text, without the cost of formatting the rest.
pub(crate) fn brief(text: fmt::Arguments<'_>) -> String {
    struct Line(String);

    impl fmt::Write for Line {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            self.0.push_str(text);
            if self.0.len() < LINE_BYTES_MAX { Ok(()) } else { Err(fmt::Error) }
        }
    }

    let mut line = Line(String::new());
    if line.write_fmt(text).is_err() {
        line.0.push('…');
    }
    line.0
}
