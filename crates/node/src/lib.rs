//! Replicas of kernels: consensus, the gate, streams and recovery, without I/O.
//!
//! A [`Node`] takes [`Event`]s and the time, and gives [`Effect`]s. It reads no clock, starts no
//! thread and draws no randomness but from its seed, so the server and the simulator drive the very
//! same code.

pub mod archive;
mod beat;
mod build_id;
mod by_node;
mod client;
mod cluster_rules;
mod combined;
mod config;
mod consensus;
mod context;
mod date;
mod door;
mod effect;
mod event;
pub mod excerpt;
mod histogram;
mod id;
mod leap;
mod log;
mod message;
mod node;
mod outbox;
mod placement;
pub mod rejoin;
mod remark;
mod remnant;
mod replica;
mod replicas;
mod revocations;
mod routes;
mod run;
mod shard;
pub mod sizes;
mod speed;
mod status;
mod step;
mod tally;
mod timing;
mod views;
mod way;

pub use build_id::Build;
pub use client::{Combined, Freshness, Operation, Overload, Reply, Ticket, Until};
pub use config::{Config, Limits};
pub use crank_kernel::{Members, NodeId};
pub use effect::Effect;
pub use event::{Event, Flip, Intervention, Stop};
pub use histogram::Histogram;
pub use id::{Instant, Now, Position};
pub use leap::KEYS_WORD_LASTS;
pub use log::{Entry, SavedLog, Write, WriteId};
pub use message::{Message, PROTOCOL};
pub use node::Node;
pub use placement::{Placement, Wanted, indexers};
pub use remark::Remark;
pub use remnant::Remnant;
pub use replica::Outbound;
pub use run::{Ran, Run};
pub use shard::{Shard, Shards};
pub use speed::Usage;
pub use status::{Obstacle, ReplicaState, ReplicaStatus, StuckStream};
pub use tally::Tally;
pub use timing::{LONGEST_HOLD, Timing, longest_hold};
