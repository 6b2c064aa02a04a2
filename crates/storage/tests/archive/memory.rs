//! A copy of a kernel may be larger than the node's memory.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::{is_loaded, two_ahead};

#[test]
fn a_copy_that_does_not_fit_in_memory_is_given_up() {
    static IS_FULL: AtomicBool = AtomicBool::new(true);
    let mut group = two_ahead(20);
    group.restart(2, 20);
    group.members[2].archive.as_mut().unwrap().watch_memory(|| IS_FULL.load(Relaxed));
    group.until(|group| group.remarked(2, "fetch_abandoned") || is_loaded(2)(group));
    assert!(!is_loaded(2)(&group));
    IS_FULL.store(false, Relaxed);
    group.until(is_loaded(2));
}
