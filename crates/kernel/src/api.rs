//! What goes into a kernel and what comes out of it.

pub mod admissions;
pub mod batch;
pub mod event_log;
pub mod fault;
pub mod fetch;
pub mod generation;
pub mod handler_log;
pub mod id;
pub mod imbalance;
pub mod in_flight;
pub mod members;
pub mod memory;
pub mod objection;
pub mod origin;
pub mod output;
pub mod packet;
pub mod pause;
pub mod per_kernel;
pub mod problem;
pub mod recovery;
pub mod remedy;
pub mod request;
pub mod revision;
pub mod rules;
pub mod slots;
