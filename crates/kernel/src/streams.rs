//! The channels between kernels.

pub mod parcel;
pub mod stream;
