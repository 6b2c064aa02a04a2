//! How a replica is doing, for operators.

use crank_kernel::{BatchIndex, Hash, KernelId, Members};
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// One replica's view of itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Its kernel.
    pub kernel: KernelId,
    /// Whether it serves.
    pub state: ReplicaState,
    /// Why not, in words.
    pub reason: Option<String>,
    /// It votes and answers. A replica does so before it serves, while it fetches its history.
    pub answers: bool,
    /// If it halted because it was outvoted: the first batch that differs.
    pub diverged_at: Option<BatchIndex>,
    /// Confirmed requests may exist only on lost disks, so it waits for one of those or for an operator.
    pub shut: bool,
    /// Its group, as of the last batch that it knows to be committed.
    pub members: Members,
    /// The voters that the end of its log names. In a joint step some are listed twice.
    pub voters: Vec<NodeId>,
    /// The leader that it knows of.
    pub leader: Option<NodeId>,
    /// Between its group's leader and the furthest follower.
    pub round_trip_ms: u8,
    /// Its Raft term.
    pub term: u64,
    /// The last batch that has passed its gate.
    pub batch: BatchIndex,
    /// That batch's chain hash.
    pub hash: Hash,
    /// The last batch that it knows to be committed.
    pub committed: BatchIndex,
    /// Its newest kept checkpoint.
    pub checkpoint: BatchIndex,
    /// Its archive holds every batch up to this one.
    pub history: BatchIndex,
    /// It knows that the shared store holds every batch up to this one.
    pub stored: BatchIndex,
    /// Messages that its kernel has sent to others, and has had no ack for.
    pub unacknowledged: u64,
    /// Its kernel's stalled tasks. Other nodes are not told.
    #[serde(skip)]
    pub stalled_tasks: u64,
    /// If it leads: the streams on which nothing has been acknowledged for long.
    pub stuck_streams: Vec<StuckStream>,
    /// If it leads, and has refused requests for load in the last second: how many and why, in words.
    pub overload: Option<String>,
}

/// Why a replica that is said to be catching up will not do so by itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// `crank recover` has sealed its node.
    Sealed,
    /// See [`ReplicaStatus::shut`].
    Shut,
    /// It does not hear its group, or is not heard.
    CutOff,
}

/// The reason that a sealed replica gives.
pub(crate) const SEALED: &str = "sealed, until `crank recover` is run again with --accept";
/// The advice in the reason of one that is cut off.
pub(crate) const MEND: &str = "mend the link";

impl ReplicaStatus {
    /// What keeps it from serving, if that takes an operator.
    pub fn obstacle(&self) -> Option<Obstacle> {
        match self.reason.as_deref().filter(|_| self.state == ReplicaState::CatchingUp)? {
            SEALED => Some(Obstacle::Sealed),
            _ if self.shut => Some(Obstacle::Shut),
            reason => reason.contains(MEND).then_some(Obstacle::CutOff),
        }
    }
}

/// Messages that wait for another kernel.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StuckStream {
    /// That kernel.
    pub to: KernelId,
    /// Why, and what mends it, in words.
    pub reason: String,
}

/// Whether a replica serves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// It keeps up with its group, and holds its history.
    Serving,
    /// It has yet to confirm its disk, load its kernel, reach its group's last batch or fetch its history.
    /// Or its leader can take no operation.
    CatchingUp,
    /// It was outvoted or found damage, and waits for repair.
    Halted,
}
