//! What goes into a kernel and what comes out of it.

pub mod batch;
pub mod fault;
pub mod fetch;
pub mod guest;
pub mod id;
pub mod members;
pub mod memory;
pub mod origin;
pub mod output;
pub mod packet;
pub mod per_kernel;
pub mod problem;
pub mod remedy;
pub mod revision;

pub mod rules;
pub mod slots;
