//! The two ways in which the process ends at once, rather than go on with a part missing, and the
//! exception for work that concerns one kernel alone.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::cell::Cell;
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::Stderr;

/// A panic's message is saved with the halt, and may quote a value of any size.
const MESSAGE_CHARACTERS_MAX: usize = 500;

thread_local! {
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
}

/// Ends the process, because something that the node relies on has failed.
pub(crate) fn fail(what: impl Display) -> ! {
    tracing::error!("stopping: {what}");
    Stderr::drain();
    std::process::exit(1)
}

/// From now on a panic on any thread ends the process, unless storage or [`catch_panic`] is ready to catch it.
pub(crate) fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        if !crank_storage::catches_panics() {
            // The standard hook would wait for a log that nobody reads.
            let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
            Stderr::line(format_args!("thread '{}' {panic}", thread.name().unwrap_or("<unnamed>")));
            if backtrace.status() == BacktraceStatus::Captured {
                Stderr::line(backtrace);
            }
            // The index's store refuses further writes once one of its threads has panicked, and is then opened anew.
            let is_of_index = thread.name().is_some_and(|name| name.starts_with("fjall"));
            if !IS_CATCHING.get() && !is_of_index {
                Stderr::drain();
                std::process::abort();
            }
        }
    }));
}

/// From now on a panic on another thread only stops that thread, for good. The caller is about to exit, or to start its program again.
/// Those that are still at work lose their runtimes, and the system may refuse them new threads.
pub(crate) fn stand_still_on_panic() {
    let (caller, earlier) = (std::thread::current().id(), std::panic::take_hook());
    std::panic::set_hook(Box::new(move |panic| {
        while std::thread::current().id() != caller {
            std::thread::park();
        }
        earlier(panic);
    }));
}

/// Does one kernel's work, and returns the message if it panics. The caller must then discard whatever
/// the work could change, and have that replica halt.
pub(crate) fn catch_panic<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    let was_catching = IS_CATCHING.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_CATCHING.set(was_catching);
    result.map_err(|panic| {
        let formatted = panic.downcast_ref::<String>().map(String::as_str);
        let message = formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        message.chars().take(MESSAGE_CHARACTERS_MAX).collect()
    })
}

/// The hook is the whole process's, so this runs itself in a process of its own.
#[test]
fn a_panic_does_not_end_a_process_that_is_about_to_start_again() {
    const INSIDE: &str = "CRANK_TEST_INSIDE";
    if std::env::var_os(INSIDE).is_some() {
        abort_on_panic();
        stand_still_on_panic();
        let (started, has_started) = std::sync::mpsc::channel();
        std::thread::spawn(move || panic!("{:?}", started.send(())));
        has_started.recv().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(500));
        std::process::exit(0);
    }
    let mut itself = std::process::Command::new(std::env::current_exe().unwrap());
    let ran = itself.arg("about_to_start_again").env(INSIDE, "").output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
}
