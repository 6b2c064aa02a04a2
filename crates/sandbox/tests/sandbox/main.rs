//! The sandbox from outside, with guests written by hand to break it.

mod growth;
mod guest;
mod isolation;
mod refusals;
mod tasks;
mod traps;
