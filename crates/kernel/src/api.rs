//! What goes into a kernel and what comes out of it.

pub mod batch;
pub mod id;
pub mod members;
pub mod memory;
pub mod output;
pub mod packet;
pub mod problem;
pub mod query;
pub mod rules;
pub mod slots;
