//! The layouts of what a kernel stored in format 5, and of what its modules say.
//!
//! There is no logic here. The kernel's `import` reads these types, and builds today's state from them. Old histories are
//! checked by converting them again, so no layout may ever change. The types that come from `crank_abi` were the same then.
//! Before one of those changes, copy it here.
//!
//! Everything is postcard, except the [`escrow`]'s rows and messages.

#![allow(missing_docs, reason = "a field means what the kernel's field of the same name does")]

pub mod admin;
pub mod escrow;
pub mod guest;
pub mod id;
pub mod keys;
pub mod message;
pub mod outside;
pub mod recovery;
pub mod section;
pub mod state;
pub mod task;

/// The number of the format.
pub const FORMAT: u8 = 5;
