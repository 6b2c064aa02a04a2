//! Carries out operators' commands.

mod lost_changes;
pub mod obey;
pub mod pauses;
pub mod remedy;
mod repair;
