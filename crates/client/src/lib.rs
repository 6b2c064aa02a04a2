//! The Rust client of a Crankworks cluster.
//!
//! ```no_run
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! use crank_client::{Client, Config, Request};
//! use serde_json::{Value, json};
//!
//! let client = Client::connect(Config::new("http://127.0.0.1:7401")?).await?;
//! let settle = Request::call("contract", "c1", "settle").args(&json!({"qty": 2, "price": 10}))?;
//! let outcome: Value = client.send(&settle).await?.decode()?;
//! # Ok(()) }
//! ```
//!
//! A [`Request`] gets its idempotency key when it is made, and every attempt carries that key, so
//! the client may retry freely: through refusals that pass, unknown outcomes, and nodes that die or
//! fall silent. When it gives up, [`Error::outcome`] speaks for all attempts together. It says
//! `refused` only if none of them can have been saved, counting those of earlier sends, and those that
//! another process may have made with a [key of your own](Request::key).
//!
//! A client keeps to the cluster that its addresses led to when it connected: every request names that
//! cluster, and any other refuses it. One address that answers is enough, also that of a tunnel or proxy.
//!
//! To keep thousands of requests in flight from one task, a [`Bulk`] takes less CPU than a future for each.
//!
//! For a cluster with TLS and tokens, give the [`Config`] its [`Credentials`].
//!
//! From the top down: `client` retries, as far as `throttle` and `rations` let it; `routes` knows which node leads which kernel; `link` keeps
//! one `/v1/batch` stream to one node and decides when that node is gone; `pipeline` matches that
//! stream's answers to its requests; `endpoint` opens connections. `probe` finds out which addresses
//! answer, `events` reads what actors emit, and `gateway` sends operators' requests.

mod answer_line;
pub mod api;
mod bulk;
mod cancel;
mod client;
mod credentials;
mod endpoint;
mod error;
mod events;
mod finite;
mod gateway;
mod gathering;
mod informants;
mod link;
mod lists;
mod lookup;
mod metronome;
mod paths;
mod pipeline;
mod probe;
mod rations;
mod recipient;
mod referrals;
mod request;
mod routes;
mod snapshots;
mod throttle;

pub use bulk::{Bulk, Ended};
pub use cancel::Cancelled;
pub use client::{Client, Config, PACKETS_PER_S, fresh_key};
pub use crank_abi::Address;
#[cfg(feature = "clap")]
pub use credentials::CredentialFlags;
pub use credentials::Credentials;
pub use endpoint::{Endpoint, Response, TransportError};
pub use error::{Attempts, Error};
pub use events::{Event, Events};
pub use gateway::Gateway;
pub use hyper::Method;
pub use lists::{ActorPage, LogLine, LogPage, Task, TaskPage, Wait};
pub use request::{Answer, KernelBatch, Request};
pub use snapshots::Snapshot;
