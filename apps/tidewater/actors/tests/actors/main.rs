//! Tidewater's rules at their edges, on one real kernel.

mod drills;
mod exchange;
mod parties;
mod settlement;
