//! What the parts of an actor with an escrow, its home and its branches, store and send. [Cranks](crate::crank::parts) run them.

pub mod claims;
pub mod rows;
pub mod timer_numbers;
pub mod wire;

use serde::Serialize;

/// The method of the messages between the parts of one actor. No guest may send one.
pub(crate) const ESCROW: &str = "#escrow";

/// Rare rows are CBOR, like an app's, so that traces and incidents can show them.
pub(crate) fn to_cbor(value: &impl Serialize) -> Vec<u8> {
    serde_cbor_2::to_vec(value).expect("the escrow's types all encode")
}
