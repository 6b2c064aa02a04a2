//! A line on the terminal that counts batches while a long command works.

use std::io::IsTerminal;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use crank_audit::Progress;

const REDRAW_PAUSE: Duration = Duration::from_millis(200);
const CLEAR_LINE: &str = "\r\x1b[K";

/// Does the work. If standard error is a terminal, it shows how far that has got.
pub fn showing_progress<T>(doing: &str, work: impl FnOnce(&Progress) -> T) -> T {
    let progress = &Progress::default();
    if !std::io::stderr().is_terminal() {
        return work(progress);
    }
    std::thread::scope(|scope| {
        let (_working, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(REDRAW_PAUSE) == Err(RecvTimeoutError::Timeout) {
                eprint!("{CLEAR_LINE}{doing}: {} of {} batches", progress.done(), progress.total());
            }
            eprint!("{CLEAR_LINE}");
        });
        work(progress)
    })
}
