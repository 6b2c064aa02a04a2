//! What the home and the branches of one actor say to each other.
//!
//! The protocol relies on the order of messages between two vats. A grant reaches a branch before a later
//! recall, and whatever a branch has sent reaches the home before its answer to that recall.

use serde::{Deserialize, Serialize};

use super::account::{Balance, Rights};
use super::shares::Shares;
use super::transfer::Transfer;

/// An asset, and how much it is to change. In a list none is named twice, and no amount is zero.
pub(crate) type Change<'a> = (&'a str, i64);
/// Such a list in a message.
pub(super) type Changes = Vec<(String, i64)>;

pub(crate) fn own_all(changes: &[Change<'_>]) -> Changes {
    changes.iter().map(|&(asset, change)| (asset.into(), change)).collect()
}

pub(crate) fn borrow_all(changes: &[(String, i64)]) -> Vec<Change<'_>> {
    changes.iter().map(|(asset, change)| (&**asset, *change)).collect()
}

/// What is to be done with some changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Action {
    /// Make them.
    Apply,
    /// Set aside what they need.
    Hold,
    /// The same for a transaction, which ends it by `settle`. It counts as no open hold, since nobody can see it.
    Reserve,
}

/// Why changes cannot be made. It is exact: the actor as a whole lacks it, counting what holds have set aside.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Refusal<Name = String> {
    /// There is too little of this asset.
    Short(Name),
    /// This asset would pass 2^63 - 1.
    Overflow(Name),
}

/// What a home or a transfer answers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Ruling {
    /// It has done as it was asked.
    Done,
    Refused(Refusal),
    /// It has done nothing, since its last recovery has this number.
    AskAgain(u64),
    /// The changes of a transfer are made, or held, under this recovery.
    Made(u64),
    /// This actor cannot make its changes or, with no refusal, does not exist.
    RefusedBy {
        actor_type: String,
        id: String,
        refusal: Option<Refusal>,
    },
    /// This party had not answered by the deadline.
    Late {
        actor_type: String,
        id: String,
    },
}

/// What one part says to another. Only the first five and a transfer are answered, with a [`Ruling`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Message {
    /// To the home: decide what a branch could not. `wants` are the places of the changes for whose assets it wants rights.
    ///
    /// It is decided only under this recovery, and the answer names any other. So a task must ask again after a loss,
    /// and one that was written off is given nothing.
    /// `split` is what the branch has last heard of, and the change fails if that actor was destroyed.
    Change {
        action: Action,
        changes: Changes,
        wants: Option<Vec<usize>>,
        recovery: u64,
        split: u64,
    },
    /// To the home: make these changes, which take back those of a request that has failed. A refusal is an error.
    /// Those were made under this recovery, so nothing is left to take back if that actor was destroyed.
    Revert {
        changes: Changes,
        recovery: u64,
    },
    /// To the home: end a hold that a branch may not.
    EndHold {
        changes: Changes,
        commits: bool,
        recovery: u64,
    },
    /// To the home: commit such a hold, and register its undo.
    CommitUndoable {
        changes: Changes,
        recovery: u64,
    },
    /// To any part, from its kernel: an operator has closed the incident of this hold's task.
    Abandon {
        name: String,
        commits: bool,
    },

    /// To the home, from itself and then from its timer: it was found hot at that time. It splits
    /// once the kernels in `pings` have been heard from.
    Hot {
        hot_ms: u64,
        pings: Option<Vec<(u32, u64)>>,
    },
    /// To a branch: begin with these shares, and with so much room for each. Unless the actor is wide, it has that room for
    /// any other asset too.
    Open {
        generation: u64,
        shares: Shares,
        room: i64,
        is_wide: bool,
        recovery: u64,
        ended: u64,
    },
    /// The same from a home that was converted from format 5. That has no table, and has these rights in its accounts.
    OpenAsInFormat5 {
        generation: u64,
        shares: Vec<(String, Rights)>,
        room: i64,
        recalled: Vec<String>,
        recovery: u64,
        ended: u64,
    },
    /// To a branch: take these rights.
    Grant {
        shares: Vec<(String, Rights)>,
    },
    /// To a branch: return all rights to this asset, and gain none until the next grant.
    Recall {
        generation: u64,
        asset: String,
    },
    /// To the home: what format 7 has for `Return`.
    ReturnAsInFormat7 {
        generation: u64,
        asset: String,
        rights: Rights,
    },

    /// To the home, from its timer: find out whether the actor has cooled.
    CheckLoad {
        generation: u64,
    },
    /// To a branch: say how many changes it has made since it was last asked.
    Count {
        generation: u64,
    },
    /// To the home: the answer to that.
    Counted {
        generation: u64,
        changes: u64,
    },

    /// To the home, from its timer: go on with the merge of an actor that has cooled.
    MergeNext {
        generation: u64,
    },
    /// To a branch: send the next of its accounts to the home.
    Close,
    /// To the home: take over these accounts. With the last come the branch's holds, and it is gone.
    Absorb {
        accounts: Vec<(String, Balance)>,
        holds: Option<i64>,
    },
    /// To a branch: the home has this page, so drop its copy.
    Absorbed {
        page: u32,
    },

    /// To a former branch: the actor is gone, so drop its timers and rows.
    Destroyed {
        ended: u64,
    },

    /// Never sent. These keep the stored numbers of the messages below.
    Unused1,
    Unused2,
    Unused3,
    Unused4,
    Unused5,
    Unused6,
    Unused7,

    /// To any actor, from itself: make this, in a transaction of its own.
    Transfer(Box<Transfer>),

    /// To the home, from itself: a transaction that has asked for a split has committed.
    Split,
    /// To the home: the answer to a recall, with the time of the branch's latest credit.
    Return {
        generation: u64,
        asset: String,
        rights: Rights,
        credited_ms: u64,
    },
}

impl<Name: std::fmt::Display> std::fmt::Display for Refusal<Name> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Short(asset) => write!(formatter, "there is too little {asset}"),
            Self::Overflow(asset) => write!(formatter, "{asset} would overflow"),
        }
    }
}

impl Refusal<&str> {
    pub fn into_owned(self) -> Refusal {
        match self {
            Self::Short(asset) => Refusal::Short(asset.into()),
            Self::Overflow(asset) => Refusal::Overflow(asset.into()),
        }
    }
}
