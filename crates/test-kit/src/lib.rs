//! Runs an app's own tests in the simulator, over many seeds.
//!
//! ```no_run
//! crankworks_test::simulate(|cluster| {
//!     let mut sum = 0;
//!     for _ in 0..10 {
//!         let amount = cluster.between(1..=100);
//!         cluster.send("counter/visits/add", amount);
//!         sum += amount;
//!     }
//!     cluster.settle();
//!     assert_eq!(cluster.read::<u64>("counter/visits/count", ()), sum);
//! });
//! ```
//!
//! The closure runs once for each seed, against a new cluster that has the app deployed. The seed decides the
//! cluster's shape, its faults, and the order in which calls and messages arrive. If the closure panics, the
//! test fails with that seed and the story of its run. `docs/guide/testing.md` in the repository is the guide.
//!
//! The simulator is not in this crate but in `crank`, which each test starts and talks to ([`protocol`]). So
//! a test compiles in seconds, and runs the same module on the same kernel as production does.

mod cluster;
mod outside;
#[doc(hidden)]
pub mod protocol;
mod simulation;
mod simulator;

pub use cluster::{Cluster, Pending};
pub use outside::{Request, Response};
pub use protocol::{Event, Failure, Outcome};
pub use serde_json::{Value, json};
pub use simulation::{Finding, Simulation, simulate};
