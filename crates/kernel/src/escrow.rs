//! What the kernel does for split actors.

pub mod books;
pub mod branch_timers;
pub mod branches;
pub mod holds;
pub mod sums;
pub mod totals;
