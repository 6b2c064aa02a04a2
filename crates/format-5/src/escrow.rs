//! The escrow, which was a library in each SDK. Its rows and messages are CBOR, and the same in Rust and TypeScript.

use serde::{Deserialize, Serialize};

/// The method through which the parts of an actor talk.
pub const METHOD: &str = "escrow";
/// The view by which a type with an escrow is known.
pub const VIEW: &str = "escrow_part";

/// By asset, each [`Account`] that owns something.
pub const ACCOUNTS: &str = "escrow";
/// The others. A row means nothing while the first map has the same asset.
pub const EMPTY_ACCOUNTS: &str = "escrow_empty";
/// One [`Status`].
pub const STATUS: &str = "escrow_status";
/// One [`Heard`].
pub const HEARD: &str = "escrow_heard";
/// By number, each [`Page`] that a closing branch has sent.
pub const PAGES: &str = "escrow_pages";
/// By the last `destroy` and the asset, the `i64` that merges have moved.
pub const MOVED: &str = "escrow_moved";
/// By the last `destroy`, the size of a branch's names as a `u32`.
pub const NAMES: &str = "escrow_names";
/// By name, what is [`Held`], whether or not its task still waits.
pub const HOLDS: &str = "escrow_holds";
pub const MAPS: [&str; 8] = [ACCOUNTS, EMPTY_ACCOUNTS, STATUS, HEARD, PAGES, MOVED, NAMES, HOLDS];

pub type Changes = Vec<(String, i64)>;

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Account {
    pub owned: i64,
    pub outgoing: i64,
    pub incoming: i64,
    /// While there is none, any branch may have rights.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recall: Option<Recall>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Recall {
    pub generation: u64,
    pub awaited: u32,
    pub until_ms: u64,
    pub large_change: i64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Rights {
    pub spend: i64,
    pub room: i64,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Status {
    pub holds: i64,
    pub changes: u64,
    pub since_ms: u64,
    pub generation: u64,
    pub branch_room: i64,
    pub branches: u32,
    pub stage: Stage,
    pub pages: u32,
    /// At a whole actor, how many kernels have yet to answer a probe.
    pub awaited_counts: u32,
    pub recovery: u64,
    pub useful_share: i64,
    pub probed_ms: u64,
    pub ended: u64,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    #[default]
    Steady,
    Merging,
    Moving,
    Recovering,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Held {
    pub changes: Changes,
    pub recovery: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Page {
    pub generation: u64,
    pub number: u32,
    pub holds: i64,
    pub owned: Changes,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Heard {
    pub split: u64,
    pub ended: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Apply,
    Hold,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Accounts,
    Moved,
    Holds,
    Amounts,
}

/// The argument of [`METHOD`].
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Message {
    Change {
        action: Action,
        changes: Changes,
        lacking: Option<usize>,
        recovery: u64,
        split: u64,
    },
    Revert {
        changes: Changes,
        recovery: u64,
    },
    EndHold {
        changes: Changes,
        commits: bool,
        recovery: u64,
    },
    Abandon {
        name: String,
        commits: bool,
    },
    Probe {
        probed_ms: u64,
    },
    Ready {
        probed_ms: u64,
    },
    Open {
        generation: u64,
        room: i64,
        spend: Changes,
        recalled: Vec<String>,
        recovery: u64,
        ended: u64,
    },
    HandOut {
        generation: u64,
        from: String,
        left: usize,
    },
    Shares {
        spend: Changes,
    },
    Grant {
        asset: String,
        rights: Rights,
    },
    Recall {
        generation: u64,
        asset: String,
    },
    Return {
        generation: u64,
        asset: String,
        rights: Rights,
    },
    CheckLoad {
        generation: u64,
    },
    Count {
        generation: u64,
    },
    Counted {
        generation: u64,
        changes: u64,
    },
    Close,
    Absorb {
        accounts: Vec<(String, Account)>,
        holds: Option<i64>,
    },
    Absorbed {
        page: u32,
    },
    Destroyed {
        ended: u64,
    },
    Lost,
    Recover,
    Surrender {
        recovery: u64,
        ended: u64,
    },
    Report {
        recovery: u64,
        moved: Changes,
        holds: Vec<Changes>,
    },
    Surrendered {
        recovery: u64,
    },
    Rebuild {
        recovery: u64,
        step: Step,
        from: String,
    },
    Corrected {
        words: String,
    },
}
