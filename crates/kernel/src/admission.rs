//! Which requests a kernel takes: idempotency keys, quotas and backpressure.

pub mod backpressure;
pub mod budget;
pub mod ceilings;
pub mod circulation;
pub mod favour;
pub mod floods;
pub mod footprints;
pub mod keys;
pub mod limits;
pub mod liveness;
pub mod usage;
