//! What goes into a kernel. The log holds these and nothing else.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::api::rules::FORMAT;
use crate::collections::encoding::{Reader, append};
use crate::{
    Era, Fault, Fetched, Hash, KernelId, Key, Members, Memory, Packet, RecoveryInput, Redo, Remedy,
    Request, RequestId, Revision, Storer, Time, Vat,
};

/// Most batches are encoded in less.
const ENCODING_BYTES_USUAL: usize = 8 << 10;

/// One entry of a kernel's log.
///
/// The default batch, which stands for the entries that consensus writes for itself, has no inputs
/// and no fuel, so it moves the index and the chain and nothing else.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The group, from this batch on. It changes no result. A batch names it if it changes it, if it takes
    /// a checkpoint, or if it is the first that a leader cuts. It comes first so as to be found cheaply.
    pub members: Option<Members>,
    /// The time. Should it be earlier than the last batch's, the kernel keeps that one.
    pub time: Time,
    /// Cranks start until this much fuel is spent. Work left over goes on in the next batch.
    pub fuel: u64,
    /// Where the actors' randomness comes from.
    pub seed: u64,
    /// Whether every replica takes a checkpoint after this batch. It changes no result.
    pub checkpoint: bool,
    /// How much memory the replicas have left, and so what may grow.
    pub memory: Memory,
    /// Taken in, in this order, before the first crank.
    pub inputs: Vec<Input>,
}

/// One thing from outside.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// From a client.
    Request(Request),
    /// From another kernel.
    Packet(Packet),
    /// From the cluster itself.
    Command(Command),
    /// From an operator.
    Directive(Box<Directive>),
    /// From a server outside.
    Fetched(Box<Fetched>),
    /// From a recovery, in a client's place.
    Redo(Box<Redo>),
    /// From a recovery.
    Recovery(Box<RecoveryInput>),
}

/// A command, with who gave it, when and why.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directive {
    /// Who. Empty where the cluster has no tokens.
    pub principal: String,
    /// Its copies and repeats have the same key, and only the first takes effect.
    pub key: Key,
    /// When it reached the cluster. The leader fills this in, from what the door says.
    pub given: Time,
    /// Why, in their own words.
    pub note: String,
    /// What.
    pub command: Command,
}

/// A change to the kernel itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// The first step of a deploy: check this module and keep it.
    Install {
        /// The `.wasm` file.
        module: Bytes,
    },
    /// The second step, once every kernel has taken the first: make this module's next release.
    Activate {
        /// The hash of the `.wasm` file.
        module: Hash,
    },
    /// The third: take the release that [`Activate`](Self::Activate) made on another kernel.
    Follow(Release),
    /// Give a vat no more cranks. Its messages wait, and requests that need it are refused.
    Pause(Vat),
    /// Let a paused vat run again; or a parked one, until it next sends beyond its limit.
    Resume(Vat),
    /// Change some of the kernel's quotas.
    SetQuotas(QuotaChanges),
    /// Give one vat a backlog limit of its own, or take that away.
    LimitVat(Vat, Option<u64>),
    /// Do something about a dead letter or a stalled task.
    Resolve {
        /// Its number.
        incident: u64,
        /// Tells a second try from a copy of the first.
        key: u64,
        /// What to do.
        remedy: Remedy,
        /// Whether to make a repair that would otherwise be refused as [`MayRepeat`](crate::Code::MayRepeat).
        accept_repeat: bool,
    },
    /// Run under these rules, from this batch on. A replica that does not know them stops.
    AdoptRules {
        /// Their version. One that is not above the kernel's changes nothing.
        rules: u8,
    },
    /// The cluster was recovered, and goes on from a consistent cut here. Requests that wait for their first crank are refused,
    /// and events are muted until the redo [ends](RecoveryInput::End).
    Recovered {
        /// The era that begins. It is later than any kernel's so far.
        era: Era,
    },
    /// Write to the registry, if it is still at the version that this starts from.
    Revise(Revision),
    /// A new cluster goes on from an export here. The old one may have run other batches after the last.
    Restored {
        /// Tells this future from any other.
        mark: u32,
    },
    /// Take part in a consistent cut through all kernels, just before this batch, unless a packet has already told of it.
    Cut {
        /// It must be higher than that of every earlier cut.
        number: u64,
    },
    /// Do nothing. The batch that carries it shows the readers of feeds that the kernel's time has moved on.
    Tick,
    /// End a running request as failed, unless it is too late. The notice comes once it has ended or has objected.
    Cancel {
        /// One of this kernel's.
        request: RequestId,
        /// The principal that must have made it. An operator names none.
        owner: Option<String>,
    },
    /// Let these store no more for some seconds, since they take too much of a node's memory.
    Restrain(Vec<Storer>),
}

/// What a kernel is born with. Every replica and every replay must be given the same.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How many kernels the cluster has.
    pub kernels: u32,
    /// For how long a repeat of a key is safe, in batch time. The key is kept a little longer.
    pub key_window_ms: u64,
    /// How much may wait, until an operator says otherwise.
    pub quotas: Quotas,
}

/// Limits on what waits. A backlog counts each message once, and once more for every KiB of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas {
    /// With this much waiting for one vat, requests that would add to it are refused.
    pub vat_backlog: u64,
    /// The same for one kernel, towards which no vat counts for more than `vat_backlog`.
    pub kernel_backlog: u64,
    /// A vat is parked when this much of what it has sent is still waiting on its kernel.
    pub runaway_backlog: u64,
    /// How many messages a stream carries before it waits for an ack. At least 1.
    pub window_messages: u64,
    /// How many bytes of them. At least 1.
    pub window_bytes: u64,
    /// While a principal's keys keep this many bytes of large results, its new requests are refused.
    #[serde(default = "usual_result_bytes")]
    pub result_bytes: u64,
}

/// New values for some [`Quotas`]. The others stay as they are.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is described in `Quotas`")]
pub struct QuotaChanges {
    pub vat_backlog: Option<u64>,
    pub kernel_backlog: Option<u64>,
    pub runaway_backlog: Option<u64>,
    pub window_messages: Option<u64>,
    pub window_bytes: Option<u64>,
    pub result_bytes: Option<u64>,
}

impl QuotaChanges {
    pub(crate) fn apply(self, old: Quotas) -> Quotas {
        Quotas {
            vat_backlog: self.vat_backlog.unwrap_or(old.vat_backlog),
            kernel_backlog: self.kernel_backlog.unwrap_or(old.kernel_backlog),
            runaway_backlog: self.runaway_backlog.unwrap_or(old.runaway_backlog),
            window_messages: self.window_messages.unwrap_or(old.window_messages),
            window_bytes: self.window_bytes.unwrap_or(old.window_bytes),
            result_bytes: self.result_bytes.unwrap_or(old.result_bytes),
        }
    }

    /// Whether the two give different values to one quota.
    pub(crate) fn contradicts(self, other: Self) -> bool {
        let any = Quotas::default();
        self.apply(other.apply(any)) != other.apply(self.apply(any))
    }
}

impl From<Quotas> for QuotaChanges {
    fn from(all: Quotas) -> Self {
        Self {
            vat_backlog: Some(all.vat_backlog),
            kernel_backlog: Some(all.kernel_backlog),
            runaway_backlog: Some(all.runaway_backlog),
            window_messages: Some(all.window_messages),
            window_bytes: Some(all.window_bytes),
            result_bytes: Some(all.result_bytes),
        }
    }
}

impl Default for Quotas {
    fn default() -> Self {
        Self {
            // About 40 ms of ordinary deliveries.
            vat_backlog: 10_000,
            kernel_backlog: 1 << 16,
            // A few hundred megabytes of small messages.
            runaway_backlog: 2_000_000,
            // Half of this, which is what a flood gets, takes under a millisecond to take in.
            window_messages: 4096,
            window_bytes: 4 << 20,
            result_bytes: usual_result_bytes(),
        }
    }
}

/// The settings of an earlier format lack it, and must still be read to be refused for their format.
fn usual_result_bytes() -> u64 {
    256 << 20
}

impl Input {
    /// The number that postcard gives [`Self::Request`].
    const REQUEST: u8 = 0;

    /// Appends their postcard. A request is that already.
    pub(crate) fn write_all(inputs: &[Self], bytes: &mut Vec<u8>) {
        append(bytes, &inputs.len());
        for input in inputs {
            match input {
                Self::Request(request) => {
                    bytes.push(Self::REQUEST);
                    bytes.extend_from_slice(request.bytes());
                }
                other => append(bytes, other),
            }
        }
    }

    fn read(buffer: &Bytes, rest: &mut Reader<'_>) -> Option<Self> {
        let Some(request) = rest.0.strip_prefix(&[Self::REQUEST]) else { return rest.value() };
        rest.0 = request;
        Request::read(buffer, rest).map(Self::Request)
    }

    /// The command, whoever gave it.
    pub fn command(&self) -> Option<&Command> {
        match self {
            Self::Command(command) => Some(command),
            Self::Directive(directive) => Some(&directive.command),
            _ => None,
        }
    }

    /// The request, whether its client has brought it or a recovery.
    pub fn request(&self) -> Option<&Request> {
        match self {
            Self::Request(request) => Some(request),
            Self::Redo(redo) => Some(&redo.request),
            _ => None,
        }
    }
}

impl Directive {
    /// One with no principal and no note, which no earlier command overtakes until a leader dates it.
    pub fn new(key: Key, command: Command) -> Self {
        Self { principal: String::new(), key, given: Time(u64::MAX), note: String::new(), command }
    }
}

impl Command {
    /// How large it is, apart from what is small in every command.
    pub fn payload_bytes(&self) -> usize {
        match self {
            Self::Install { module } => module.len(),
            Self::Resolve { remedy, .. } => remedy.payload_bytes(),
            _ => 0,
        }
    }
}

impl Settings {
    /// The defaults, for a cluster of so many kernels.
    pub fn new(kernels: u32) -> Self {
        Self { kernels, key_window_ms: 24 * 60 * 60 * 1000, quotas: Quotas::default() }
    }

    /// These, as they apply to a cluster that exists. A node that was given no key window takes the cluster's.
    pub fn for_cluster(&self, founded: &Self) -> Self {
        let is_default = self.key_window_ms == Self::new(self.kernels).key_window_ms;
        let key_window_ms = if is_default { founded.key_window_ms } else { self.key_window_ms };
        Self { key_window_ms, ..self.clone() }
    }

    /// The kernel after the last. It hosts no vats and has no streams, and keeps the cluster map.
    pub fn control(&self) -> KernelId {
        KernelId(self.kernels)
    }
}

impl Batch {
    /// The bytes that the log and the history hold.
    ///
    /// They end in a checksum, which goes with them from the leader's memory to the last export. The chain hash
    /// cannot do its work: it leaves a field out, and says nothing of the bytes once they have been run.
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(ENCODING_BYTES_USUAL);
        bytes.push(FORMAT);
        let Self { members, time, fuel, seed, checkpoint, memory, inputs } = self;
        append(&mut bytes, &(members, time, fuel, seed, checkpoint, memory));
        Input::write_all(inputs, &mut bytes);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        // The log keeps it for long, so it must have no spare room.
        Bytes::copy_from_slice(&bytes)
    }

    /// Whether an encoded batch is still as it was encoded.
    pub fn is_intact(bytes: &[u8]) -> bool {
        bytes.is_empty() || Self::checked(bytes).is_some()
    }

    fn checked(bytes: &[u8]) -> Option<&[u8]> {
        let (content, checksum) = bytes.split_last_chunk()?;
        (xxh3_64(content).to_le_bytes() == *checksum).then_some(content)
    }

    /// The members that an encoded batch names, if it does.
    pub fn members_in(bytes: &[u8]) -> Option<Members> {
        let (members, _) = postcard::take_from_bytes::<Option<Members>>(bytes.get(1..)?).ok()?;
        members.filter(|_| Self::is_intact(bytes))
    }

    /// The reverse of [`encode`](Self::encode). No bytes at all are the default batch. Its requests share the bytes.
    pub fn decode(bytes: &Bytes) -> Result<Self, Fault> {
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        match Self::checked(bytes).and_then(<[u8]>::split_first) {
            Some((&FORMAT, batch)) => Self::read(bytes, Reader(batch))
                .ok_or_else(|| Fault::Damaged("a batch does not decode".into())),
            Some((format, _)) => Err(Fault::Damaged(format!(
                "a batch is in format {format}, and this build reads only format {FORMAT}"
            ))),
            None => Err(Fault::Damaged("a batch does not match its checksum".into())),
        }
    }

    fn read(buffer: &Bytes, mut rest: Reader<'_>) -> Option<Self> {
        let (members, time, fuel, seed, checkpoint, memory, count): (_, _, _, _, _, _, usize) =
            rest.value()?;
        let mut inputs = Vec::with_capacity(count.min(rest.0.len() / 8));
        for _ in 0..count {
            inputs.push(Input::read(buffer, &mut rest)?);
        }
        rest.0.is_empty().then_some(Self { members, time, fuel, seed, checkpoint, memory, inputs })
    }
}

/// The word that a module is active, until a higher number says otherwise.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The hash of the `.wasm` file.
    pub module: Hash,
    /// Its place among its app's releases, from 1.
    pub number: u64,
}
