//! What a kernel keeps for its operators: incidents, the logbook and the registry.

pub mod dead_letters;
pub mod incident;
pub mod logbook;
pub mod registry;
