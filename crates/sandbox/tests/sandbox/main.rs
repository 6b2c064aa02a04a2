//! The sandbox from outside, with guests written by hand to break it.

#![expect(clippy::disallowed_methods, reason = "these tests are about threads too")]

mod frames;
mod growth;
mod guest;
mod isolation;
mod live;
mod marks;
mod refusals;
mod resumable;
mod slow;
mod tasks;
mod traps;
