//! The request that has caused a message, a task or a timer. Quotas and backpressure go by it.

use crank_abi::Envelope;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{KernelId, KeyDigest, Request};

/// The request that has caused something. What the kernel does of its own accord has the default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub account: Account,
    /// It is part of an undo or a repair, for which room is kept.
    pub is_undo: bool,
    /// It has one only if its kernel knew of a [full queue](crate::admission::backpressure) when it came in.
    pub trail: Option<Trail>,
    /// The mark of the last restore, if the request is known to be younger than that.
    pub mark: u32,
}

/// Short hashes of a request's principal, method, actor and key. Two that collide only share their limits.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(from = "ByteArray<12>", into = "ByteArray<12>")]
pub(crate) struct Account {
    pub principal: [u8; 4],
    pub method: [u8; 2],
    pub actor: [u8; 2],
    pub request: [u8; 4],
}

/// A short hash of a request, which the messages that it causes carry. Two requests may share one.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RequestTag(pub [u8; 8]);

impl RequestTag {
    /// All of it as one number, whose low bits are as good as random.
    pub fn to_u64(self) -> u64 {
        u64::from_be_bytes(self.0)
    }

    /// The first four bytes of its key's digest, with which the last part of the request's id begins.
    pub fn digest_start(self) -> u32 {
        u64::from_be_bytes(self.0) as u32
    }
}

impl KeyDigest {
    /// As much of it as a [`RequestTag`] has.
    pub fn start(self) -> u32 {
        u32::from_be_bytes(*self.0.first_chunk().expect("a digest is longer"))
    }
}

impl crate::Request {
    /// What an [`Observer`](crate::Observer) can know its deliveries by.
    pub fn tag(&self) -> RequestTag {
        Account::new(0, self.envelope(), self.digest()).tag()
    }
}

/// One principal's calls of one method.
pub(crate) type Calls = ([u8; 4], [u8; 2]);

impl Account {
    pub fn new(
        principal_hash: u64,
        Envelope { to, method, .. }: Envelope<'_>,
        key: KeyDigest,
    ) -> Self {
        let of_type = xxh3_64(to.actor_type.as_bytes());
        let short = |name: &str| (xxh3_64_with_seed(name.as_bytes(), of_type) as u16).to_le_bytes();
        Self {
            principal: (principal_hash as u32).to_le_bytes(),
            method: short(method),
            actor: short(to.id),
            request: *key.0.first_chunk().expect("a digest is longer"),
        }
    }

    pub fn tag(self) -> RequestTag {
        let Self { method: [a, b], actor: [c, d], request: [e, f, g, h], .. } = self;
        RequestTag([a, b, c, d, e, f, g, h])
    }

    /// Stands for this account on another kernel.
    pub fn on_kernel(self, kernel: KernelId) -> Self {
        Self { principal: (u32::from_le_bytes(self.principal) ^ kernel.0).to_le_bytes(), ..self }
    }

    /// Stands for another request of the same principal, to the same method of the same actor.
    pub fn apart(self) -> Self {
        Self { request: self.request.map(|byte| !byte), ..self }
    }

    /// Stands for all of the principal's calls of this method of this actor.
    pub fn target(self) -> Self {
        Self { request: [0; 4], ..self }
    }

    pub fn calls(self) -> Calls {
        (self.principal, self.method)
    }
}

impl From<Account> for ByteArray<12> {
    #[inline]
    fn from(account: Account) -> Self {
        let Account {
            principal: [a, b, c, d],
            method: [e, f],
            actor: [g, h],
            request: [i, j, k, l],
        } = account;
        Self::new([a, b, c, d, e, f, g, h, i, j, k, l])
    }
}

impl From<ByteArray<12>> for Account {
    #[inline]
    fn from(bytes: ByteArray<12>) -> Self {
        let [a, b, c, d, e, f, g, h, i, j, k, l] = bytes.into_array();
        Self { principal: [a, b, c, d], method: [e, f], actor: [g, h], request: [i, j, k, l] }
    }
}

/// One principal's calls of one method, with all that they cause. Both are short hashes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Storer {
    /// Who called.
    pub principal: [u8; 4],
    /// What.
    pub method: [u8; 2],
}

impl Storer {
    /// Whether its principal is the one that everybody is in an open cluster.
    pub fn is_anonymous(self) -> bool {
        self.principal == (xxh3_64(b"") as u32).to_le_bytes()
    }
}

impl From<Account> for Storer {
    fn from(Account { principal, method, .. }: Account) -> Self {
        Self { principal, method }
    }
}

impl From<Account> for Origin {
    fn from(account: Account) -> Self {
        Self { account, ..Self::default() }
    }
}

impl Origin {
    pub fn undoing(self) -> Self {
        Self { is_undo: true, ..self }
    }
}

/// A short hash of some parts of a request. A collision only has a request refused while a queue is full.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Likeness([u8; 4]);

/// Where a request came in, and what it was like.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trail {
    pub kernel: KernelId,
    /// Of its actor's type and its method. Each of the next three adds one part to the one before.
    pub method: Likeness,
    pub principal: Likeness,
    pub actor: Likeness,
    pub argument: Likeness,
}

impl Trail {
    pub fn of(kernel: KernelId, request: &Request) -> Self {
        let (principal, Envelope { to: actor, method, argument }) =
            (request.principal(), request.envelope());
        let mut hash = xxh3_64_with_seed(actor.actor_type.as_bytes(), 0);
        let parts = [method.as_bytes(), principal.as_bytes(), actor.id.as_bytes(), argument];
        let [method, principal, actor, argument] = parts.map(|part| {
            hash = xxh3_64_with_seed(part, hash);
            Likeness((hash as u32).to_le_bytes())
        });
        Self { kernel, method, principal, actor, argument }
    }
}
