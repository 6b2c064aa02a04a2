//! Questions that a kernel answers between batches, without changing.

use bytes::Bytes;
use crank_abi::{Failure, Manifest};
use serde::{Deserialize, Serialize};

use crate::{ActorId, Finished, Hash, KernelId, Packet, Problem, RequestId, StreamPosition};

/// A question about the state after the last batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Run an actor's view.
    View {
        /// Who asks.
        principal: String,
        /// The actor.
        actor: ActorId,
        /// The view's name.
        view: String,
        /// Its argument, as CBOR.
        argument: Bytes,
    },
    /// What has become of a request?
    Request(RequestId),
    /// Which apps are active?
    Apps,
    /// Where does each stream that was ever used stand?
    Streams,
    /// The unacknowledged messages to a kernel, after the given number, as packets.
    Resend {
        /// The receiver.
        to: KernelId,
        /// The last number that it has.
        after: u64,
    },
}

/// The answer to the [`Query`] of the same name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The view's result as CBOR, or how it failed.
    View(Result<Bytes, Failure>),
    /// The request's state.
    Request(RequestState),
    /// The active apps.
    Apps(Vec<App>),
    /// The streams.
    Streams(Vec<StreamPosition>),
    /// The packets to send again.
    Resend(Vec<Packet>),
    /// The query names something that does not exist, or that the caller may not see.
    Refused(Problem),
}

/// What has become of a request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestState {
    /// It was never admitted, or its window has passed.
    Absent,
    /// It runs.
    Running,
    /// It has ended.
    Finished(Finished),
}

/// A deployed app.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct App {
    /// The hash of its `.wasm` file.
    pub module: Hash,
    /// What it says about itself.
    pub manifest: Manifest,
}
