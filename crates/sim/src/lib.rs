//! A whole cluster in one thread, from a seed.
//!
//! The nodes, kernels, archives and actors are the production code. Only what lies around them is
//! made up: time, the network, the disks and the clients.
//!
//! ```text
//!  nemesis ── faults ──▶ ┌─────────┐ ── every write, sync and answer ──▶ judge
//!                        │  world  │                                       │ the true log
//!  clients ── calls ───▶ └─────────┘                                       ▼
//!     ▲                                                                 replay
//!     └──────────────────────── workloads ◀──── the final state ───────────┘
//! ```
//!
//! A seed draws a [`Shape`] and a mix of [`Fault`]s, runs its [`Workload`]s through a storm, heals
//! everything, and demands that the cluster finish its work and come to rest. Every check is an
//! assertion, so a broken promise and a panic in a node end the run in the same way, and
//! [`Simulator::run`] reports either with the seed that will do it again.
//!
//! Left out: the real log's file format, sockets and threads. Tests of real processes cover those.

mod agenda;
mod app;
mod chance;
mod clients;
mod failure;
mod fault;
mod judge;
mod nemesis;
mod operator;
mod oversized;
mod probe;
pub mod programs;
pub mod rehearsal;
mod rollout;
pub mod sagas;
mod shape;
mod simulator;
#[cfg(test)]
mod slow_archive;
#[cfg(test)]
mod stories;
mod sweep;
pub mod tidewater;
mod trace;
mod transfers;
mod workload;
mod world;

pub use app::App;
pub use chance::Chance;
pub use crank_kernel::Optimize;
pub use failure::Failure;
pub use fault::{Fault, Faults};
pub use probe::Probes;
pub use shape::{Pace, Shape};
pub use simulator::{Report, Simulator};
pub use sweep::Sweep;
pub use trace::Tracing;
pub use workload::{Action, Aftermath, Call, Ended, OutageCalls, Reading, Times, Workload};
pub use world::Recovered;
pub use world::{Death, Disk, Server, World};
