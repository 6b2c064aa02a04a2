//! From a panic to a report.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

/// Why a seed failed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Failure {
    /// How far into the run.
    pub at: Duration,
    /// The assertion that did not hold, and where it is.
    pub message: String,
}

thread_local! {
    /// Set while this thread is inside [`catch`]: the last panic's words.
    static CAUGHT: RefCell<Option<String>> = const { RefCell::new(None) };
    static ALOUD: Cell<bool> = const { Cell::new(false) };
}

/// Does some work and, if it panics, returns the message instead of printing it. If `aloud`, it is
/// printed as well, with a backtrace if one is asked for.
pub(crate) fn catch<T>(aloud: bool, work: impl FnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let caught = CAUGHT.with_borrow_mut(|caught| {
                let place = info.location().map(ToString::to_string).unwrap_or_default();
                let words = info.payload_as_str().unwrap_or("a panic");
                caught.as_mut().map(|message| *message = format!("{words} ({place})"))
            });
            if caught.is_none() || ALOUD.get() {
                usual(info);
            }
        }));
    });
    CAUGHT.set(Some(String::new()));
    ALOUD.set(aloud);
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    let message = CAUGHT.take().unwrap_or_default();
    result.map_err(|_| message)
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "at {:.6}: {}", self.at.as_secs_f64(), self.message)
    }
}
