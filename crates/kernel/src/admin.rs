//! Operators' commands, and the incidents that wait for them.

pub mod dead_letters;
pub mod incident;
pub mod logbook;
pub mod obey;
pub mod pauses;
pub mod registry;
pub mod remedy;
