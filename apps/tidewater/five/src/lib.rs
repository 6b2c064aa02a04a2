//! Tidewater with its trade as a workflow. It is the same work as on Restate, so a benchmark of it tells what transactions
//! gain. Tests of tasks, holds and cancels use it too.
//!
//! A [`Contract`] settles a trade in five deliveries, and the second firm decides:
//!
//! ```text
//! client -- settle --> contract -- exchange --> first firm -- decide --> second firm     1, 2, 3
//! client <- settled -- contract <- settled ---- first firm <- yes ------ second firm     5, 4
//! ```
//!
//! The first [`Firm`] holds its leg before it asks, and the contract reserves room in its totals, so
//! nothing can be refused after the second firm has made its leg. A contract `FIRM:NAME` lives beside that
//! firm, and a busy firm has a branch on every kernel, so most trades stay on one kernel and take one commit.
//!
//! A [`Drill`] makes traffic of known shapes, to test the kernels with.

#[path = "../../actors/src/amount.rs"]
mod amount;
mod contract;
#[path = "../../actors/src/drill.rs"]
mod drill;
mod firm;
#[path = "../../actors/src/leg.rs"]
mod leg;
#[path = "../../actors/src/party.rs"]
mod party;

pub use amount::Amount;
pub use contract::{Contract, Outcome, Summary, Terms, Trade};
pub use drill::{Drill, Flood, Flooded, Hops, Nap, Napped, Rally, Relay};
pub use firm::{Balance, Firm, Opening};

crankworks::app!("tidewater": Firm, Contract, Drill);
