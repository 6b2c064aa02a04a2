//! Calls to the world outside, and their answers.

use bytes::Bytes;
use crank_abi::HttpRequest;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::api::origin::Origin;
use crate::{BatchIndex, DeliveryId};

/// Names one call for good, among those of all kernels and clusters. It is the call's idempotency key, and follows
/// from its task's lineage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FetchKey(pub [u8; 16]);

/// A call that is to be made.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    /// Its name.
    pub key: FetchKey,
    /// The crank that asked for it.
    pub delivery: DeliveryId,
    /// The batch that put it on the list, which is a later one if it had to wait for room.
    pub opened: BatchIndex,
    /// The app whose code did.
    pub app: String,
    /// A [`crank_abi::HttpRequest`] as CBOR, unless the guest is at fault.
    pub request: Bytes,
    /// Batches that a restore or a reopening gave up may have made it too, under the same key.
    pub may_be_repeat: bool,
    /// Unless it only reads, a leader waits this long before it makes it, since it could overtake a call that has timed out.
    #[serde(skip)]
    pub delay_ms: u16,
    /// Whose work it is.
    #[serde(skip)]
    pub requester: Requester,
}

/// Tells the calls of one client's request from those of others, so that a node can keep them in order.
///
/// It is no part of the state. So it is unknown for a call that was read back from there, and all compare as equal.
#[derive(Debug, Clone, Copy, Default, Eq)]
pub struct Requester {
    /// Names the request.
    pub request: Option<[u8; 4]>,
    /// Whether the call is part of an undo.
    pub is_undo: bool,
}

impl Requester {
    pub(crate) fn of(origin: Origin) -> Self {
        Self { request: Some(origin.account.request), is_undo: origin.is_undo }
    }
}

impl PartialEq for Requester {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// What came of a call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetched {
    /// The call.
    pub key: FetchKey,
    /// A [`crank_abi::HttpAnswer`], as CBOR.
    pub answer: Bytes,
    /// Whether it may have changed anything outside. If so, its task can fail cleanly only with an undo.
    pub effects: bool,
}

impl Fetch {
    pub(crate) const GRACE_MS_MAX: u64 = 30_000;

    /// For how long after its timeout a call counts as possibly under way: as long again, within bounds.
    pub fn grace_ms(timeout_ms: Option<u64>) -> u16 {
        const LEAST_MS: u64 = 5_000;
        timeout_ms.unwrap_or(Self::GRACE_MS_MAX).clamp(LEAST_MS, Self::GRACE_MS_MAX) as u16
    }

    /// A hash of the host and port that it names, if any.
    pub(crate) fn server(&self) -> Option<u64> {
        let HttpRequest { url, .. } = serde_cbor_2::from_slice(&self.request).ok()?;
        let authority = url.split_once("://")?.1.split(['/', '?', '#']).next()?;
        Some(xxh3_64(authority.to_ascii_lowercase().as_bytes()))
    }
}

impl FetchKey {
    pub(crate) fn of(parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        parts.iter().for_each(|part| _ = hasher.update(part));
        Self(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer than a key"))
    }
}

/// It prints as a UUID of version 4, which is what most servers want of an idempotency key.
impl std::fmt::Display for FetchKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut bytes = self.0;
        (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
        (0..).zip(bytes).try_for_each(|(at, byte)| {
            write!(formatter, "{}{byte:02x}", if matches!(at, 4 | 6 | 8 | 10) { "-" } else { "" })
        })
    }
}
