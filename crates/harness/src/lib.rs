//! Starts, hurts and restarts a real cluster on this machine, for tests and tools.
//!
//! It uses only what any script may: `crank dev`, the `cluster.json` that it writes, signals and
//! HTTP. Every method blocks, so a scenario reads from top to bottom:
//!
//! ```no_run
//! # fn main() -> anyhow::Result<()> {
//! use crank_harness::Setup;
//!
//! let mut cluster = Setup::new("target/release/crank").app("target/apps/tidewater.wasm").start()?;
//! let leader = cluster.leader(0)?;
//! cluster.kill(&[leader])?;
//! cluster.restart(&[leader])?;
//! cluster.wait_until_serving()?;
//! # Ok(()) }
//! ```
//!
//! The processes and their folder go when the [`Cluster`] is dropped, or when this process ends in
//! any way at all. Set `CRANK_KEEP=1` to keep the folder.

mod bucket;
mod closes;
mod cluster;
mod network;
mod pen;
mod prometheus;
mod questions;
mod setup;

pub use bucket::Bucket;
pub use cluster::{Cluster, Node};
pub use network::{Network, Way};
pub use pen::Pen;
pub use prometheus::Prometheus;
pub use questions::{PATIENCE, Replayed};
pub use setup::Setup;
