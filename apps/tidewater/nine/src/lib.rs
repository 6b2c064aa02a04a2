//! Tidewater with its first protocol. It is the same work as in earlier versions and on Restate, so a
//! benchmark of it tells the runtime's gains from those of the protocol.
//!
//! A [`Contract`] settles a trade in nine deliveries, with no lock on anything:
//!
//! ```text
//! client -- settle --> contract -- hold ---> buyer, seller     1, 2, 3
//!                      contract <- held ---- buyer, seller     4, 5      the point of no return
//!                      contract -- commit -> buyer, seller     6, 7
//! client <- settled -- contract <- done ---- buyer, seller     8, 9
//! ```
//!
//! A [`Firm`] that grants a hold has set aside all that its commit needs, so a commit cannot fail.
//! A [`Drill`] makes traffic of known shapes, to test the kernels with.

mod account;
#[path = "../../actors/src/amount.rs"]
mod amount;
mod contract;
#[path = "../../actors/src/drill.rs"]
mod drill;
mod firm;
#[path = "../../actors/src/party.rs"]
mod party;

pub use amount::Amount;
pub use contract::{Contract, Outcome, Summary, Terms, Trade};
pub use drill::{Drill, Flood, Flooded, Hops, Nap, Napped, Rally, Relay};
pub use firm::{Balance, Firm, Opening};

crankworks::app!("tidewater": Firm, Contract, Drill);
