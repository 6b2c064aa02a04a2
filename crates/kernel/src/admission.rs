//! Which requests a kernel takes: idempotency keys, quotas and backpressure.

pub mod backpressure;
pub mod ceilings;
pub mod credits;
pub mod favour;
pub mod floods;
pub mod footprints;
pub mod keys;
pub mod limits;
pub mod silence;
pub mod usage;
pub mod waits;
