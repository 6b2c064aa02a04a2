//! Connects [the escrow's protocol](crate::escrow) to cranks, tasks and reads.
//!
//! A guest reaches it through [`asks`], and the parts of an actor reach each other by messages that [`delivery`] runs with no
//! guest. Both write [rows](crate::parts::rows) through a [`store`], in the crank's journal.

pub mod asks;
pub mod books;
pub mod branch_timers;
pub mod branches;
pub mod delivery;
pub mod holds;
mod imbalance;
pub mod old_rows;
pub mod store;
pub mod totals;
