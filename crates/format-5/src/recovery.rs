//! What a kernel remembers of forced recoveries, and keeps for the next.

use std::ops::Range;

use bytes::Bytes;
use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::id::{Account, ActorId, BatchIndex, Era, KernelId, Lineage, Source, Time};
use crate::message::{Message, Waiter};

pub type Sign = u64;
/// A map has the bytes of a list of pairs.
pub type ByKernel<T> = Vec<(KernelId, T)>;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Eras<'a> {
    pub own: Era,
    pub peers: ByKernel<Era>,
    pub peer_reopened_in: BatchIndex,
    pub recoveries: Vec<Recovery>,
    pub ask_at: Option<Time>,
    pub keys_lost_until: Time,
    pub mark: u32,
    pub restored_by: Time,
    pub branched: Vec<ActorId>,
    /// By the checksums of their bytes in this format.
    pub orphans: Vec<(u64, u32)>,
    #[serde(borrow)]
    pub evidence: Evidence<'a>,
    pub doubts: Vec<(Account, Doubt)>,
    pub losses: ByKernel<Loss>,
    pub told: ByKernel<Vec<(u64, Loss)>>,
    pub missed: ByKernel<Loss>,
    pub spent: ByKernel<u64>,
    pub spent_requests: Vec<Sign>,
    pub repeated: Vec<Sign>,
    pub unacknowledged: ByKernel<u64>,
    pub peers_roll_number: u32,
    pub roll_number: u32,
    pub roll_call: Option<RollCall>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Recovery {
    pub batch: BatchIndex,
    pub time: Time,
    pub awaited: Vec<KernelId>,
    pub gaps: Vec<Gap>,
    pub written_off: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Gap {
    pub peer: KernelId,
    pub lost: u64,
    pub orphaned: u64,
    pub in_doubt: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Evidence<'a> {
    pub sent: Vec<Sign>,
    pub answered: Vec<Sign>,
    pub lacks_answers: bool,
    pub era: Era,
    pub unnamed: ByKernel<(Unnamed, Time)>,
    pub suspects: Vec<Sign>,
    pub searched: Vec<Sign>,
    pub expected: Vec<Sign>,
    pub unnamed_until: Option<Time>,
    #[serde(borrow)]
    pub displaced: Vec<Message<'a>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Unnamed {
    pub after: u64,
    pub last: u64,
    pub own: Vec<(u64, u64)>,
    pub era: Era,
    pub since: BatchIndex,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Doubt {
    pub is_passed_on: bool,
    pub may_be_answered: bool,
    pub is_listed: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Loss {
    pub suspect_from: Option<BatchIndex>,
    pub orphaned: Range<u64>,
    pub lost: Range<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Roll {
    Begun { number: u32, loser: KernelId },
    Found { number: u32, waiters: Vec<Waiter>, is_last: bool },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RollCall {
    pub loser: KernelId,
    pub unbegun: Vec<KernelId>,
    pub unfinished: Vec<KernelId>,
    pub missing: Vec<(Waiter, VatId)>,
    pub found: ByKernel<Vec<Waiter>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FirstRun {
    pub kernel: KernelId,
    pub lineage: Option<Lineage>,
    pub result: Option<Bytes>,
    pub waits: bool,
    pub sent: (Source, u64),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Progress {
    pub time: Time,
    pub taken: Vec<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Marks {
    pub forgotten: u64,
    pub listed: Vec<Range<u64>>,
    pub skipped: u64,
    pub progress: Progress,
    pub untold_bytes: u64,
}
