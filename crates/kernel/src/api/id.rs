//! The names of things.

use std::fmt;
use std::str::FromStr;

use crank_abi::{Address, SLOTS, VatId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A kernel's number, from 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KernelId(pub u32);

/// A node's number, from 1. Its replicas go by the same number in their groups.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

/// A batch's place in its kernel's log. The first is 1; 0 is the kernel before any batch.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BatchIndex(pub u64);

/// Batch time: milliseconds since the Unix epoch.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Time(pub u64);

/// A BLAKE3 hash. It prints and parses as hex.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hash(#[serde(with = "crank_abi::words")] pub [u8; 32]);

/// An actor: `type/id`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ActorId {
    /// The actor's type.
    pub actor_type: String,
    /// Which actor of that type.
    pub id: String,
}

/// A vat, as operators know it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vat {
    /// What the kernel goes by. It is a hash, so the name cannot be had from it.
    pub id: VatId,
    /// `firm/f1`, `contract#17` or, where neither is known, the id as 16 hex digits.
    pub name: String,
}

/// One input of one batch. A request that is sent twice is two attempts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt {
    /// The batch that carried it.
    pub batch: BatchIndex,
    /// Its place among that batch's inputs, from 0.
    pub position: u32,
}

/// An idempotency key, hashed together with the caller and the actor that scope it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyDigest(#[serde(with = "crank_abi::words")] pub [u8; 16]);

/// An admitted request. It prints and parses as `kernel-batch-digest`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// The kernel that admitted it.
    pub kernel: KernelId,
    /// The batch of its first crank, where a trace of it starts.
    pub batch: BatchIndex,
    /// Its key.
    pub key: KeyDigest,
}

/// Names a task among those of its vat. It is never used again there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TaskId(pub u64);

/// The whole name of a task or an alarm, whose number need only be unique within its vat.
///
/// As the key of a record it begins with the slot and the vat, so that all of a vat's lie together. In memory the vat only
/// breaks ties, so alarms are in the order of their times.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct InVat<T>(pub T, pub VatId);

impl<T: Serialize> Serialize for InVat<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (slot_first(self.1), &self.0).serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for InVat<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (vat, name) = Deserialize::deserialize(deserializer)?;
        Ok(Self(name, from_slot_first(vat)))
    }
}

/// A vat as the keys of records spell it.
pub(crate) fn slot_first(vat: VatId) -> [u8; 8] {
    vat.0.rotate_right(SLOTS.ilog2()).to_be_bytes()
}

pub(crate) fn from_slot_first(vat: [u8; 8]) -> VatId {
    VatId(u64::from_be_bytes(vat).rotate_left(SLOTS.ilog2()))
}

/// Text that does not spell the id that it was parsed as.
#[derive(Debug, thiserror::Error)]
#[error("expected {0}")]
pub struct ParseError(pub(crate) &'static str);

impl BatchIndex {
    /// The batch after this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Hash {
    /// Its first eight bytes.
    pub fn short(self) -> u64 {
        u64::from_le_bytes(*self.0.first_chunk().expect("a hash is longer"))
    }

    /// The hash of some bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes())
    }
}

impl Vat {
    /// A vat whose name is not known.
    pub fn nameless(id: VatId) -> Self {
        Self { id, name: format!("{:016x}", id.0) }
    }
}

impl ActorId {
    /// The actor `actor_type/id`.
    pub fn new(actor_type: impl Into<String>, id: impl Into<String>) -> Self {
        Self { actor_type: actor_type.into(), id: id.into() }
    }

    /// The same name, borrowed.
    pub fn address(&self) -> Address<'_> {
        Address { actor_type: &self.actor_type, id: &self.id }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for KernelId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for BatchIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for ActorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.actor_type, self.id)
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&blake3::Hash::from_bytes(self.0).to_hex())
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Hash {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let hash = blake3::Hash::from_hex(text).map_err(|_| ParseError("64 hex digits"))?;
        Ok(Self(*hash.as_bytes()))
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = u128::from_be_bytes(self.key.0);
        write!(formatter, "{}-{}-{key:032x}", self.kernel, self.batch)
    }
}

impl FromStr for RequestId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse = || {
            let (kernel, rest) = text.split_once('-')?;
            let (batch, key) = rest.split_once('-')?;
            Some(Self {
                kernel: KernelId(kernel.parse().ok()?),
                batch: BatchIndex(batch.parse().ok()?),
                key: KeyDigest(u128::from_str_radix(key, 16).ok()?.to_be_bytes()),
            })
        };
        parse().ok_or(ParseError("a request id, as given in the `request` of an answer"))
    }
}

/// Names a module among the few that a cluster has ever had. The default stands for whichever is active.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ModuleTag(#[serde(with = "crank_abi::words")] pub [u8; 8]);

impl ModuleTag {
    pub fn of(module: Hash) -> Self {
        Self(*module.0.first_chunk().expect("a hash is longer than a tag"))
    }
}

/// As the start of its module's hash.
impl fmt::Display for ModuleTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

/// When a timer, sleep or timeout falls due, and a number that no other of its vat has.
pub(crate) type Due = (Time, u64);

/// The stretch of a kernel's life between two recoveries. The first is 0.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Era(pub u32);

/// Names one crank in the whole cluster. It prints and parses as `kernel.batch.position`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeliveryId {
    /// The kernel that ran it.
    pub kernel: KernelId,
    /// The batch.
    pub batch: BatchIndex,
    /// Its place among that batch's cranks, from 0.
    pub position: u64,
}

/// What caused a delivery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Source {
    /// A client's request or a command, in a kernel's log.
    Request(Attempt),
    /// The crank that sent the message, set the timer or timeout, or opened the incident that it is to mend.
    Delivery(DeliveryId),
}

impl fmt::Display for DeliveryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.kernel, self.batch, self.position)
    }
}

impl FromStr for DeliveryId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse = || {
            let (kernel, rest) = text.split_once('.')?;
            let (batch, position) = rest.split_once('.')?;
            Some(Self {
                kernel: KernelId(kernel.parse().ok()?),
                batch: BatchIndex(batch.parse().ok()?),
                position: position.parse().ok()?,
            })
        };
        parse().ok_or(ParseError("a delivery, as `kernel.batch.position`"))
    }
}
