//! Tidewater Exchange's load generator and checker. It knows a cluster only as a client does.
//!
//! A [`Load`] makes up a market from a seed and opens it, trades in it at a set rate whatever the
//! cluster does, checks each answer as it comes, and ends by reading back every book that it
//! touched. A figure from a run that is not `ok` is worth nothing.
//!
//! | Module | Holds |
//! |---|---|
//! | `load` | a run's options and phases |
//! | `market`, `skew`, `names` | the firms and contracts that a seed stands for |
//! | `funding` | what the firms open with |
//! | `traffic` | what is sent, and when |
//! | `trading` | one request's life: entered in the books, answered, checked |
//! | `worker` | one thread's requests in flight |
//! | `check` | what the answers must be |
//! | `closing` | the final books |
//! | `copies` | several generators sharing one run |
//! | `tally`, `report`, `progress` | the figures |
//! | `crew` | the threads that do the sending |
//! | `relay` | one client's wait through a chain of kernels |
//! | `storm` | clients that ask again and again |

pub mod actors;
mod check;
mod closing;
mod copies;
mod crew;
mod funding;
mod load;
mod market;
mod names;
mod progress;
mod relay;
mod report;
mod skew;
mod storm;
mod tally;
mod trading;
mod traffic;
mod worker;

pub use load::{Load, Watch};
pub use market::Funding;
pub use names::Ids;
pub use relay::{Relay, RelayReport};
pub use report::{Report, Second, Waits};
pub use skew::Skew;
pub use storm::{Storm, StormReport};
pub use traffic::Reads;
