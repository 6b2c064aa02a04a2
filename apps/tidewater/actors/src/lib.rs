//! Tidewater Exchange: firms that own cash and shares, and contracts that move both between them.
//!
//! A [`Contract`] settles a trade in one transaction: it has each [`Firm`] make its leg, and adds to its own totals.
//! A contract `FIRM:NAME` lives beside that firm, and a busy firm has a branch on every kernel, so most trades stay on
//! one kernel and take one commit.
//!
//! A [`Drill`] makes traffic of known shapes, to test the kernels with.

mod amount;
mod contract;
mod drill;
mod firm;
mod leg;
mod party;

pub use amount::Amount;
pub use contract::{Contract, Outcome, Summary, Terms, Trade};
pub use drill::{Drill, Flood, Flooded, Hops, Nap, Napped, Rally, Relay};
pub use firm::{Balance, Firm, Opening};

crankworks::app!("tidewater": Firm, Contract, Drill);
