//! The two ways in which the process ends at once, rather than go on with a part missing.

use std::fmt::Display;

/// Ends the process, because something that the node relies on has failed.
pub(crate) fn fail(what: impl Display) -> ! {
    tracing::error!("stopping: {what}");
    std::process::exit(1)
}

/// From now on a panic on any thread ends the process, unless storage is ready to catch it.
pub(crate) fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !crank_storage::catches_panics() {
            report(panic);
            std::process::abort();
        }
    }));
}
