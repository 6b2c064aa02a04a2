//! What a kernel turns away or puts off, by the accounts of [`admission`](crate::admission).

pub mod door;
pub mod limits;
pub mod memory;
pub mod redo;
pub mod results;
pub mod room;
