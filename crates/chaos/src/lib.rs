//! Hurts a real cluster under load, and judges from outside what its clients saw.
//!
//! ```text
//! nemesis --faults--> cluster <--HTTP-- clients --> record --> judge
//! ```
//!
//! The three parts share only the [`record`]. The clients need nothing but a URL, so the faults may
//! as well come from someone else, on separate machines. The judge needs nothing but the record.
//! None of them knows anything that the public documents do not say.
//!
//! `market.rs` is the place to begin: it shapes Tidewater's trades so that every read spells out
//! exactly which requests have taken effect. `docs/internals/chaos.md` lists the faults and the checks.

mod clients;
pub mod judge;
pub mod market;
mod nemesis;
pub mod record;
mod run;

pub use clients::{Session, Workload};
pub use run::Run;
