//! What one part of an actor records apart from its assets.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::account::is_default;

/// What all branches together may own or owe of one asset. It is also the room that they begin with.
///
/// It keeps the sum of a combined read far enough from wrapping round that a wrong one is always negative. The home's room
/// lacks it twice at worst, for what it has lent and for what the branches have spent, which leaves deposits 3 x 2^61.
const BRANCHES_NET_MAX: i64 = 1 << 60;

/// The status of the home or of a branch. A branch has one for as long as it is open.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    /// Holds that were taken here, less those that were ended here.
    #[serde(default, skip_serializing_if = "is_default")]
    pub holds: i64,
    /// How many changes were asked for here since `since_ms`, or at a branch since it was last asked.
    pub changes: u64,
    /// When the home began to count.
    #[serde(default, skip_serializing_if = "is_default")]
    pub since_ms: u64,
    /// How many times the actor has split. At a branch, the split that it belongs to.
    #[serde(default, skip_serializing_if = "is_default")]
    pub generation: u64,
    /// The room that a branch has for an asset of which it has no account.
    #[serde(default, skip_serializing_if = "is_default")]
    pub branch_room: i64,
    /// At the home: the branches on the kernels below this number are not merged.
    #[serde(default, skip_serializing_if = "is_default")]
    pub branches: u32,
    /// How far a merge has got.
    #[serde(default, skip_serializing_if = "is_default")]
    pub stage: Stage,
    /// How many pages of accounts the closing branch has sent or, at the home, how many of those have come.
    #[serde(default, skip_serializing_if = "is_default")]
    pub pages: u32,
    /// At the home: how many branches have yet to answer a probe, to say how busy they are or, in a recovery, that they are gone.
    #[serde(default, skip_serializing_if = "is_default")]
    pub awaited_counts: u32,
    /// The number of the last recovery from lost batches, or 0. A `destroy` takes such a number too.
    #[serde(default, skip_serializing_if = "is_default")]
    pub recovery: u64,
    /// At a home that is about to split: how much an asset must have for each branch to be worth handing out.
    #[serde(default, skip_serializing_if = "is_default")]
    pub useful_share: i64,
    /// At a home that is about to split: when it began to probe the kernels.
    #[serde(default, skip_serializing_if = "is_default")]
    pub probed_ms: u64,
    /// The last split before a `destroy`, which tells an actor from its predecessors.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ended: u64,
}

/// How far a merge has got. Branches are merged one at a time, the highest first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// None is under way.
    #[default]
    Steady,
    /// The home has told its highest branch to close.
    Merging,
    /// That branch has sent some of its accounts, and not all. A branch that closes is in this stage too.
    Moving,
    /// Batches were lost, so the home works out its accounts anew. A branch that has heard of that is in this stage too.
    Recovering,
}

impl Status {
    /// Whether this is a whole actor that waits for the answers to a probe.
    pub fn is_probing(&self) -> bool {
        self.branches == 0 && self.awaited_counts > 0
    }

    /// A whole actor's status, with its probe given up.
    pub fn without_probe(self) -> Self {
        Self { awaited_counts: 0, probed_ms: 0, ..self }
    }

    /// The room that the home began with, less that of its branches.
    pub fn home_room(&self) -> i64 {
        i64::MAX - i64::from(self.branches) * self.branch_room
    }

    /// How much more room the home may give its branches, for an asset of which it has set so much aside.
    ///
    /// It keeps all the rest, since a deposit cannot wait for a recall.
    pub fn room_to_give(&self, incoming: i64) -> i64 {
        let given = (i64::from(self.branches) * self.branch_room).wrapping_add(incoming);
        BRANCHES_NET_MAX.saturating_sub(given).max(0)
    }
}

/// What one branch may own or owe of one asset, in a cluster of so many kernels.
pub fn branch_net_max(kernels: u32) -> i64 {
    // Division by a power of two, since a branch computes this for every change.
    BRANCHES_NET_MAX >> kernels.next_power_of_two().ilog2()
}
