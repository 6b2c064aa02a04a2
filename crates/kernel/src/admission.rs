//! Which requests a kernel takes: idempotency keys, quotas and backpressure.

pub mod backpressure;
pub mod credits;
pub mod door;
pub mod floods;
pub mod keys;
pub mod limits;
pub mod memory;
pub mod results;
pub mod room;
pub mod usage;
