//! Carries out operators' commands.

pub mod obey;
pub mod pauses;
pub mod remedy;
mod repair;
