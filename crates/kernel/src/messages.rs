//! What one vat sends to another, and how that is laid out.

pub mod cancel;
pub mod letter;
pub mod lineage;
pub mod message;
pub mod names;
pub mod needs;
pub mod refusals;
pub mod txn;
