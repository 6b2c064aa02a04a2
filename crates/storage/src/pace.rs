//! Lets whoever calls into storage spread its long work over time.
//!
//! Sealing, merging and compressing take a core for a tenth of a second, which on a small machine is the core that
//! requests need. So those loops report their progress here, and about every quarter of a millisecond the thread's
//! hook is called, which may sleep. Like an async runtime's cooperative budget, this changes no result.

use std::cell::{Cell, RefCell};

/// About a quarter of a millisecond of compressing or hashing.
pub(crate) const STEP_BYTES: usize = 64 << 10;

/// Counting a record into a root takes as long as so many bytes do.
pub(crate) const RECORD_BYTES: usize = 256;

thread_local! {
    static HOOK: RefCell<Option<Box<dyn FnMut()>>> = const { RefCell::new(None) };
    static DONE_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Does some work on this thread, and calls `pause` between its steps.
pub fn with_pauses<T>(pause: impl FnMut() + 'static, work: impl FnOnce() -> T) -> T {
    struct Unhook;

    impl Drop for Unhook {
        fn drop(&mut self) {
            HOOK.set(None);
        }
    }

    HOOK.set(Some(Box::new(pause)));
    let _also_on_a_panic = Unhook;
    work()
}

/// Reports work on so many bytes.
pub(crate) fn progress(bytes: usize) {
    let done = DONE_BYTES.get() + bytes;
    DONE_BYTES.set(if done < STEP_BYTES { done } else { 0 });
    if done >= STEP_BYTES {
        HOOK.with_borrow_mut(|hook| hook.iter_mut().for_each(|pause| pause()));
    }
}
