//! The channels between kernels, and what each end keeps in case the other loses batches.

pub mod era;
pub mod evidence;
pub mod loss;
pub mod parcel;
pub mod recent;
pub mod search;
pub mod stream;
pub mod traces;
