//! The parts of an actor that has an escrow: its home and its branches, as cranks, tasks and reads meet them.
//!
//! The protocol is in [`escrow`](crate::escrow). A guest reaches it through [`asks`], and the parts reach each other
//! by messages that [`delivery`] runs with no guest. Both write [`rows`] through a [`store`], in the crank's journal.

mod asks;
pub mod books;
pub mod branch_timers;
pub mod branches;
pub mod claims;
mod delivery;
pub mod holds;
pub mod old_rows;
pub mod rows;
mod store;
pub mod totals;
pub mod wire;

use serde::Serialize;

/// The method of the messages between the parts of one actor. No guest may send one.
pub(crate) const ESCROW: &str = "#escrow";

/// Rare rows are CBOR, like an app's, so that traces and incidents can show them.
pub(crate) fn to_cbor(value: &impl Serialize) -> Vec<u8> {
    serde_cbor_2::to_vec(value).expect("the escrow's types all encode")
}
