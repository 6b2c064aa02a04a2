//! The oracle for transactions: it draws programs, runs them, and looks for a serial order that explains what clients saw.
//!
//! ```text
//!  Generator ── requests ──▶ kernels ── answers, events, dead letters ──▶ History ──▶ judge ◀── Model
//! ```
//!
//! The kernels are those of a [`Story`], which runs them bare on a drawn network and [shrinks](shrink) when it fails. Or they
//! are those of [`explore`], which tries every interleaving of a few requests, or those of the simulator's whole cluster.
//! The judge knows only the rules of transactions, and nothing of their protocol. See `docs/internals/oracle.md`.

mod app;
mod cluster;
mod deadlines;
mod explorer;
mod features;
mod generator;
mod history;
mod model;
mod network;
mod reader;
mod recorder;
mod recovery;
mod refusals;
mod relays;
mod request;
mod saga;
mod search;
mod shrinker;
mod story;

pub use app::App;
pub use explorer::explore;
pub use features::{Feature, Features};
pub use generator::{Generator, Population};
pub use history::{History, Span, Violation};
pub use reader::dead_letters;
pub use recovery::{Loss, recover};
pub use request::{Kind, Request};
pub use saga::is_refused_undo;
pub use shrinker::shrink;
pub use story::Story;
