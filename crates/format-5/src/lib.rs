//! What the modules of format 5 say, and how they keep an escrow. A task on one may still be asleep.
//!
//! There is no logic here. The types that come from `crank_abi` were the same then. Before one of those changes, copy it here.

#![allow(missing_docs, reason = "a field means what the kernel's field of the same name does")]

pub mod escrow;
pub mod guest;
