//! History is cut into segments: the batches from one checkpoint to the next, with their chain hashes.
//!
//! Checkpoints are logged, so every replica cuts the same segments and any can supply a missing one.
//! Their copies differ at most in the [`Attestation`] at the end.

use bytes::Bytes;
use crank_kernel::{
    Batch, BatchIndex, Converted, Fault, Hash, Kernel, KernelId, Record, RootSum, Sandbox, Settings,
};
use crank_node::archive::Recorded;
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

use crate::envelope::{self, Damage, Kind};
use crate::packing::{self, Effort, Packer};
use crate::{Earlier, Signature, Statement, Summary, format7};

/// The folder that holds a kernel's segments.
pub const FOLDER: &str = "history";

/// The most that a segment's batches and their hashes may take up before compression.
pub const BYTES_MAX: usize = packing::UNPACKED_BYTES_MAX;

const KIND: Kind = *b"CWHS";

/// The batches in a segment: never none, and never batch 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    /// The first.
    pub first: BatchIndex,
    /// The last.
    pub last: BatchIndex,
}

/// A stretch of one kernel's history, still compressed.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Segment {
    kernel: KernelId,
    span: Span,
    /// Of the history before it.
    before: Summary,
    /// Of the history up to its end.
    digest: Hash,
    packed: Bytes,
    /// In the place of `packed`, if it is from before an upgrade.
    earlier: Option<Box<Earlier>>,
    attestation: Option<Attestation>,
}

/// The state that a segment leads to, as a majority agreed, and the signatures that had come by then.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Attestation {
    root: Hash,
    signatures: Vec<Signature>,
}

/// A replay went another way than the history says.
#[derive(Debug, thiserror::Error)]
#[error("{reason}")]
pub struct Mismatch {
    /// Where.
    pub batch: BatchIndex,
    /// How.
    pub reason: String,
}

impl Span {
    /// The name of its segment's file. Names sort by batch.
    pub fn name(self) -> String {
        format!("{FOLDER}/{:016}-{:016}", self.first.0, self.last.0)
    }

    /// The reverse of [`name`](Self::name).
    pub fn parse(name: &str) -> Option<Self> {
        let (first, last) = name.strip_prefix(FOLDER)?.strip_prefix('/')?.split_once('-')?;
        let span =
            Self { first: BatchIndex(first.parse().ok()?), last: BatchIndex(last.parse().ok()?) };
        (span.is_possible() && span.name() == name).then_some(span)
    }

    /// Whether a batch is in it.
    pub fn contains(self, batch: BatchIndex) -> bool {
        (self.first..=self.last).contains(&batch)
    }

    fn is_possible(self) -> bool {
        0 < self.first.0 && self.first <= self.last && self.last.0 < u64::MAX
    }
}

impl Segment {
    /// Whether a segment of these batches would unpack to no more than a limit, and so could be read.
    pub(crate) fn fits(batches: &[Recorded], bytes_max: usize) -> bool {
        unpacked_bytes(batches) <= bytes_max.min(BYTES_MAX)
    }

    /// A segment of the batches that follow a summary, or none of none. Moves the summary to their end.
    pub fn new(kernel: KernelId, summary: &mut Summary, batches: &[Recorded]) -> Option<Self> {
        Self::packed(kernel, summary, batches, Effort::Some)
    }

    /// The same, but made sooner and larger, since it will soon be replaced.
    pub(crate) fn interim(
        kernel: KernelId,
        summary: &mut Summary,
        batches: &[Recorded],
    ) -> Option<Self> {
        Self::packed(kernel, summary, batches, Effort::Least)
    }

    fn packed(
        kernel: KernelId,
        summary: &mut Summary,
        batches: &[Recorded],
        effort: Effort,
    ) -> Option<Self> {
        let span = Span { first: summary.batch.next(), last: batches.last()?.index };
        assert!(batches.iter().map(|batch| batch.index.0).eq(span.first.0..=span.last.0));
        let before = summary.clone();
        let mut packer = Packer::new(unpacked_bytes(batches), effort);
        let room = &mut [0; 64];
        packer.push(postcard::to_slice(&batches.len(), room).expect("a number fits"));
        for recorded in batches {
            // The copy comes first: a bit that flips in between then spoils the digest, which others check.
            let head = postcard::to_slice(&(recorded.hash, recorded.batch.len()), room);
            packer.push(head.expect("a hash and a number fit"));
            packer.push(&recorded.batch);
            summary.advance(recorded);
        }
        let packed = packer.finish();
        let digest = summary.digest;
        Some(Self { kernel, span, before, digest, packed, earlier: None, attestation: None })
    }

    /// The segment that holds one of the earlier format.
    pub fn wrapping(kernel: KernelId, earlier: Earlier) -> Result<Self, Damage> {
        let old = format7::Segment::decode(kernel, &earlier.segment)?;
        let (span, before, digest) = (old.span(), old.before(), earlier.digest());
        let (packed, earlier) = (Bytes::new(), Some(Box::new(earlier)));
        Ok(Self { kernel, span, before, digest, packed, earlier, attestation: None })
    }

    /// The same with [these runs](Earlier::index), if it is from before an upgrade.
    pub fn with_index(mut self, runs: Bytes) -> Self {
        self.earlier.iter_mut().for_each(|earlier| earlier.index = runs.clone());
        self
    }

    /// What it holds, if it is from before an upgrade.
    pub fn earlier(&self) -> Result<&Earlier, Damage> {
        self.earlier.as_deref().ok_or(Damage::new("it is not from before an upgrade"))
    }

    /// The kernel that goes on from it, if it ends at an upgrade. That may take the segments which hold earlier batches.
    pub fn convert_again(
        &self,
        settings: &Settings,
        sandbox: &Sandbox,
        segment_with: impl FnMut(BatchIndex) -> Option<Self>,
    ) -> Result<Converted, Damage> {
        let place = (self.kernel, self.before.batch);
        self.earlier()?.convert_again(place, settings, sandbox, segment_with)
    }

    /// The same, with the root of the state after its last batch, and who has signed for that.
    pub fn attested(self, root: Hash, signatures: Vec<Signature>) -> Self {
        Self { attestation: Some(Attestation { root, signatures }), ..self }
    }

    /// Some or all of its batches, as a segment.
    pub fn part(&self, span: Span) -> Result<Self, Damage> {
        if span == self.span {
            return Ok(self.clone());
        }
        let holds = self.span.contains(span.first) && self.span.contains(span.last);
        Damage::unless(holds, "it holds other batches")?;
        let mut batches = self.batches()?;
        batches.retain(|batch| span.contains(batch.index));
        let mut before = self.summary(BatchIndex(span.first.0 - 1))?;
        Self::new(self.kernel, &mut before, &batches).ok_or(Damage::new("a span is never empty"))
    }

    /// Its file.
    pub fn encode(&self) -> Bytes {
        envelope::wrap(KIND, self)
    }

    /// Checks a file, without decompressing it.
    pub fn decode(kernel: KernelId, file: &[u8]) -> Result<Self, Damage> {
        let segment: Self = envelope::unwrap(KIND, file)?;
        Damage::unless(segment.kernel == kernel, "it is another kernel's")?;
        Damage::unless(segment.span.is_possible(), "it holds no batches")?;
        let follows = segment.before.batch.0 == segment.span.first.0 - 1;
        Damage::unless(follows, "it does not begin where its summary ends")?;
        Ok(segment)
    }

    /// [`decode`](Self::decode), for a file that was found under the name of a span.
    pub fn decode_as(kernel: KernelId, span: Span, file: &[u8]) -> Result<Self, Damage> {
        let segment = Self::decode(kernel, file)?;
        Damage::unless(segment.span == span, "it holds other batches than its name says")?;
        Ok(segment)
    }

    /// Which batches it holds.
    pub fn span(&self) -> Span {
        self.span
    }

    /// The root of the state after its last batch, if a majority was known to agree on one.
    pub fn root(&self) -> Option<Hash> {
        self.attestation.as_ref().map(|attestation| attestation.root)
    }

    /// What its signatures are for, if it has a root, and those signatures. Neither is checked.
    pub fn signatures(&self) -> Option<(Statement, &[Signature])> {
        let Attestation { root, signatures } = self.attestation.as_ref()?;
        Some((
            Statement::Checkpoint { kernel: self.kernel, digest: self.digest, root: *root },
            signatures,
        ))
    }

    /// What it says of the history before it.
    pub fn before(&self) -> &Summary {
        &self.before
    }

    /// What it says that the history's digest is at its end.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// The summary up to one of its batches, worked out from [`before`](Self::before). One from before an
    /// upgrade has a summary only at its end.
    pub fn summary(&self, through: BatchIndex) -> Result<Summary, Damage> {
        if let Some(earlier) = &self.earlier {
            let is_end = through == self.span.last && through == earlier.after.batch;
            Damage::unless(is_end, "it is from before an upgrade, and cannot be cut")?;
            return earlier.summary(self.kernel, &self.before);
        }
        let mut summary = self.before.clone();
        self.batches()?
            .iter()
            .take_while(|it| it.index <= through)
            .for_each(|it| summary.advance(it));
        Ok(summary)
    }

    /// Moves a summary over it, if it goes on from there and its digest is that of its batches.
    pub fn follow(&self, summary: &mut Summary) -> Result<(), Damage> {
        Damage::unless(self.before == *summary, "it does not follow from the batches before it")?;
        *summary = self.summary(self.span.last)?;
        Damage::unless(summary.digest == self.digest, "its digest is not that of its batches")
    }

    /// Its batches that this build can run: all, or none if it is from before an upgrade.
    pub fn batches(&self) -> Result<Vec<Recorded>, Damage> {
        self.batches_within(BYTES_MAX)
    }

    /// Its batches, as read under a lower limit than [`BYTES_MAX`].
    pub fn batches_within(&self, bytes_max: usize) -> Result<Vec<Recorded>, Damage> {
        if self.earlier.is_some() {
            return Ok(Vec::new());
        }
        let mut bytes = Vec::new();
        packing::unpack(&self.packed, bytes_max.min(BYTES_MAX), &mut bytes)?;
        let bytes = Bytes::from(bytes);
        let rows: Vec<(Hash, &[u8])> = postcard::from_bytes(&bytes).map_err(Damage::new)?;
        let indexes = self.span.first.0..=self.span.last.0;
        let count = indexes.end() - indexes.start() + 1;
        Damage::unless(rows.len() as u64 == count, "it holds other batches than it says")?;
        let recorded = |(index, (hash, batch))| Recorded {
            index: BatchIndex(index),
            batch: bytes.slice_ref(batch),
            hash,
        };
        Ok(indexes.zip(rows).map(recorded).collect())
    }

    /// The chain hash of one of its batches. At an upgrade, that is the hash after the conversion.
    pub fn hash(&self, batch: BatchIndex) -> Result<Option<Hash>, Damage> {
        if let Some(earlier) = &self.earlier {
            return earlier.hash(self.kernel, batch);
        }
        Ok(self.batches()?.iter().find(|found| found.index == batch).map(|found| found.hash))
    }

    /// Runs those of its batches that the kernel has not, up to `until`, and compares each one's hash.
    /// Then takes a checkpoint, moves `sum` to it, compares its root, and returns what changed.
    pub fn replay(
        &self,
        kernel: &mut Kernel,
        sum: &mut RootSum,
        until: BatchIndex,
    ) -> Result<Vec<Record>, Mismatch> {
        let next = kernel.batch().next();
        let unusable = |reason| Mismatch { batch: next, reason };
        if !self.span.contains(next) {
            return Err(unusable("the batch is missing".into()));
        }
        let batches = self.batches().map_err(|damage| unusable(damage.0))?;
        for recorded in batches.iter().filter(|batch| (next..=until).contains(&batch.index)) {
            let mismatch = |reason| Mismatch { batch: recorded.index, reason };
            let outputs = Batch::decode(&recorded.batch)
                .and_then(|batch| kernel.run(&batch))
                .map_err(|fault: Fault| mismatch(fault.to_string()))?;
            if outputs.hash != recorded.hash {
                let (ours, theirs) = (outputs.hash, recorded.hash);
                return Err(mismatch(format!("replay gives hash {ours}, the history {theirs}")));
            }
        }
        let changes = kernel.checkpoint().seal(sum);
        match self.root() {
            Some(root) if kernel.batch() == self.span.last && root != sum.root() => Err(Mismatch {
                batch: self.span.last,
                reason: format!("replay gives root {}, the history {root}", sum.root()),
            }),
            _ => Ok(changes),
        }
    }
}

/// The size of what a segment compresses: a list of each batch's hash and bytes.
fn unpacked_bytes(batches: &[Recorded]) -> usize {
    let rows: Vec<_> = batches.iter().map(|batch| (batch.hash, &batch.batch)).collect();
    postcard::serialize_with_flavor(&rows, Size::default()).expect("batches encode")
}
