//! Loads for two of the examples. Each keeps a number of requests open, and books of its own from the answers. It then
//! compares those with every actor's, and fails unless they are equal.

mod clearing;
mod driver;
mod ledger;
mod smallbank;

pub use clearing::Clearing;
pub use driver::{Pace, Report};
pub use smallbank::SmallBank;
