//! Actors that run the [`Program`] which they are given, and answer with all that it has read.
//!
//! A *cell* has a field, a map and a timer. A *purse* has an escrow with one asset, and its id starts with `p`.
//! `docs/internals/oracle.md` describes the language, and how the answers are judged.

mod actors;
mod interpreter;
mod notes;
mod program;

use actors::{Cell, Purse};
pub use notes::Notes;
pub use program::{Leg, Method, Op, Program, Step};

/// The topic of the events that the step `emit` publishes.
pub const EMITTED: &str = "emitted";
/// The topic of the event in which a message, a timer or a workflow's step reports its path and its notes.
pub const HANDLED: &str = "handled";
/// How many rows the step `scan` reads at most.
pub const SCAN_ROWS: usize = 2;
/// What a workflow notes of a call that has timed out, and may or may not take effect.
pub const UNCERTAIN: &str = "uncertain";
/// What it notes of a call that was certainly given up.
pub const GIVEN_UP: &str = "given-up";
/// The only note of a handler that has failed since a purse could not tell what it had at a deadline.
pub const TOO_LATE: &str = "too=late";

/// The argument of every method that runs a program.
#[crankworks::data]
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Job {
    /// Names this run in the whole history. Its steps are `PATH.0`, `PATH.1` and so on.
    pub path: String,
    /// The text of a [`Program`].
    pub program: String,
    /// A digest of what its callers had read at their last `carry`. It goes into all that is written.
    #[serde(default)]
    pub carry: u8,
    /// The notes of a method that has forwarded to this one.
    #[serde(default)]
    pub notes: String,
}

/// The type of the actor with this id.
pub fn type_of(id: &str) -> &'static str {
    if is_purse(id) { "purse" } else { "cell" }
}

/// Whether this id is a purse's.
pub fn is_purse(id: &str) -> bool {
    id.starts_with('p')
}

crankworks::app!("oracle": Cell, Purse);
