//! A pure state machine that hosts vats: a [`Batch`] goes in, [`Outputs`] and a hash come out.
//!
//! Nothing here does I/O, reads a clock, starts a thread or draws randomness. Two kernels given the
//! same batches give the same outputs, whether or not either was restored from a checkpoint on the way.

mod batch;
mod checkpoint;
mod id;
mod kernel;
mod output;
mod packet;
mod problem;
mod query;

pub use batch::{Batch, Command, Input, Key, Request, Settings};
pub use checkpoint::{Delta, Record, RootSum};
pub use crank_sandbox::{Optimize, Sandbox};
pub use id::{ActorId, Attempt, BatchIndex, Hash, KernelId, KeyDigest, RequestId, Time};
pub use kernel::{Fault, Kernel};
pub use output::{Event, Finished, Notice, Outcome, Outputs, Pressure};
pub use packet::{Packet, StreamPosition};
pub use problem::{Code, Problem};
pub use query::{Answer, App, Query, RequestState};
