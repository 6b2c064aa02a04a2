//! A workflow's [transfers](crate::escrow::Transfer), and its changes that wait for funds.
//!
//! The guest's [ask](asks) is one call to its own actor, and so is the undo of a transfer. That call begins
//! [a transaction](transaction) with no guest, whose reply brings the undo.

pub mod asks;
pub mod transaction;
