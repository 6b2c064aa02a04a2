//! A bar on the terminal that counts batches while a long command works.

use std::io::IsTerminal;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use crank_audit::Progress;

const REDRAW_PAUSE: Duration = Duration::from_millis(200);
const CLEAR_LINE: &str = "\r\x1b[K";
const BAR_CELLS: usize = 24;

/// Does the work. If standard error is a terminal, it shows how far that has got.
pub fn showing_progress<T>(doing: &str, work: impl FnOnce(&Progress) -> T) -> T {
    let progress = &Progress::default();
    if !std::io::stderr().is_terminal() {
        return work(progress);
    }
    std::thread::scope(|scope| {
        let ((_working, ended), began) = (mpsc::channel::<()>(), Instant::now());
        scope.spawn(move || {
            while ended.recv_timeout(REDRAW_PAUSE) == Err(RecvTimeoutError::Timeout) {
                let bar = bar(progress.done(), progress.total(), began.elapsed());
                eprint!("{CLEAR_LINE}{doing} {bar}");
            }
            eprint!("{CLEAR_LINE}");
        });
        work(progress)
    })
}

/// Only a count, for a search that cannot know how far it has to go.
fn bar(done: u64, total: u64, elapsed: Duration) -> String {
    if done == 0 || done > total {
        return format!("{done} batches, {} s", elapsed.as_secs());
    }
    let share = done as f64 / total as f64;
    let full = (share * BAR_CELLS as f64) as usize;
    let left_s = elapsed.as_secs_f64() * (1.0 - share) / share;
    let (full, empty) = ("█".repeat(full), "░".repeat(BAR_CELLS - full));
    format!("{full}{empty} {done} of {total} batches, {left_s:.0} s left")
}

#[test]
fn the_bar_fills_and_foresees_the_end() {
    let ten = Duration::from_secs(10);
    assert_eq!(bar(1, 4, ten), "██████░░░░░░░░░░░░░░░░░░ 1 of 4 batches, 30 s left");
    assert_eq!(bar(7, 0, ten), "7 batches, 10 s");
}
