//! What a replica does only while it leads.

pub mod credits;
pub mod hog;
pub mod intake;
pub mod jury;
pub mod lead;
mod memory;
pub mod transfer;
