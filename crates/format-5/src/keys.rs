//! Idempotency keys, and their outcomes.

use bytes::Bytes;
use crank_abi::Failure;
use serde::{Deserialize, Serialize};

use crate::id::{Account, BatchIndex, Hash, KeyDigest, Owner, Time};

/// The key window of a cluster whose operator chose none.
pub const DEFAULT_WINDOW_MS: u64 = 15 * 60 * 1000;

/// A number, with its lowest byte first.
pub type Fingerprint = [u8; 8];

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Outcome {
    Returned(Bytes),
    Failed(Failure),
    Stalled(Failure),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Claim {
    pub digest: KeyDigest,
    pub fingerprint: Fingerprint,
    pub made: Option<Time>,
    pub owner: Owner,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Running {
    pub fingerprint: u64,
    pub owner: Owner,
    pub admitted: BatchIndex,
    pub made: Option<Time>,
    pub account: Account,
}

#[derive(Debug, Deserialize)]
pub struct Page<'a> {
    pub latest: Time,
    /// Encoded [`Item`]s, end to end.
    pub items: &'a [u8],
}

#[derive(Debug, Default, Deserialize)]
pub struct OpenPage<'a> {
    pub number: u64,
    pub latest: Time,
    /// Together, the items of one page.
    #[serde(borrow)]
    pub pieces: Vec<&'a [u8]>,
    pub bytes: usize,
    pub last_outcome: Option<Outcome>,
    pub last_owner: Owner,
    /// The keys' clock, and the batch time at which it last moved.
    pub clock: (Time, Time),
}

/// A batch, an outcome or an owner holds for the keys after it in its page, until the next.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Item {
    Batch(BatchIndex, Time, Hash),
    Outcome(Outcome),
    Owner(Owner),
    Key { digest: KeyDigest, fingerprint: Fingerprint, batches_run: u64, ahead_ms: u64 },
    Sent(Account, u64),
    Large(Account, u64),
}
