//! The threads that drive the node and carry out its effects, and the queues between them.

pub mod archives;
mod bell;
pub mod driver;
pub mod hands;
pub mod inbox;
pub mod leaders;
pub mod log_writer;
pub mod mailbox;
pub mod node_threads;
pub mod outlets;
pub mod pacer;
pub mod packed;
pub mod pool;
pub mod runs;
mod shared_worker;
mod threshold;
mod usage;
mod worker;
