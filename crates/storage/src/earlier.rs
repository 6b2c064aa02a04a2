//! History from before an upgrade.
//!
//! Each segment of [the earlier format](crate::format7) is wrapped, byte for byte, in a segment of today's that has the
//! same name. So it is fetched, scrubbed, stored, exported and restored like any other, and its digest is in the chain
//! that replicas sign. Only the earlier program can run its batches.
//!
//! The last of them ends at the *seam*. It also holds the checkpoint that was converted, so anyone can convert again.
//! The pieces of a checkpoint that is too large for one segment lie in those before it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use crank_kernel::{BatchIndex, Converted, Hash, KernelId, Sandbox, Settings};
use crank_node::archive::Checkpoint;
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Layer, Manifest, PieceId};
use crate::segment::Segment;
use crate::{Damage, Summary, Tuning, format7};

/// The content of a segment from before an upgrade.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Earlier {
    /// The file of the old segment.
    pub segment: Bytes,
    /// Of the old history, up to that segment's end.
    pub after: Summary,
    /// The manifest of the old checkpoint there, if one was kept.
    pub manifest: Option<Bytes>,
    /// Pieces of old checkpoints. A history has each of them once.
    pub pieces: Vec<Bytes>,
    /// If the old history ends with that checkpoint: the converted kernel's chain hash, which stands for the old chain and for the converted state.
    pub seam: Option<Hash>,
    /// The runs of the old index that end in it. Feeds and look-ups need them, and only the earlier program can compute them.
    pub index: Bytes,
    /// Beside a `seam`: of the runs in this segment and all before it.
    pub index_digest: IndexDigest,
}

/// Stands for the runs of an old index, in the digest that replicas sign.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexDigest(Hash);

impl IndexDigest {
    /// Takes in the hash of one segment's runs. The segment at the seam comes first, and the oldest last.
    pub fn add(&mut self, runs: Hash) {
        self.0 = Hash::of([self.0.0, runs.0].as_flattened());
    }
}

impl Earlier {
    /// The summary at its end, once the old segment is found to lead there from the given one.
    pub(crate) fn summary(&self, kernel: KernelId, before: &Summary) -> Result<Summary, Damage> {
        let old = format7::Segment::decode(kernel, &self.segment)?;
        old.batches()?;
        let Summary { batch, digest, seam, .. } = self.after;
        let fits = old.before() == *before
            && (old.span().last, old.digest(), old.span().last) == (batch, digest, seam);
        Damage::unless(fits, "it wraps another segment than it says")?;
        Ok(Summary { digest: self.digest(), ..self.after.clone() })
    }

    /// The history's digest at its end. Later signatures thereby cover the conversion and the index too.
    pub(crate) fn digest(&self) -> Hash {
        let (old, IndexDigest(index)) = (self.after.digest, self.index_digest);
        self.seam.as_ref().map_or(old, |seam| Hash::of([old.0, seam.0, index.0].as_flattened()))
    }

    pub(crate) fn hash(&self, kernel: KernelId, batch: BatchIndex) -> Result<Option<Hash>, Damage> {
        if let Some(seam) = self.seam.as_ref().filter(|_| batch == self.after.batch) {
            return Ok(Some(*seam));
        }
        let old = format7::Segment::decode(kernel, &self.segment)?;
        let mut numbered = old.batches()?.into_iter().zip(old.span().first.0..);
        Ok(numbered.find(|(_, index)| *index == batch.0).map(|(found, _)| found.hash))
    }

    /// The kernel just after the seam, once that is found to have the recorded hash.
    pub(crate) fn convert_again(
        &self,
        (id, mut before): (KernelId, BatchIndex),
        settings: &Settings,
        sandbox: &Sandbox,
        mut segment_with: impl FnMut(BatchIndex) -> Option<Segment>,
    ) -> Result<Converted, Damage> {
        let both = self.manifest.as_ref().zip(self.seam);
        let (manifest, theirs) = both.ok_or(Damage::new("it does not end at an upgrade"))?;
        let manifest = format7::read_manifest(id, manifest)?;
        let belongs = format7::converted(&manifest.summary) == self.after;
        Damage::unless(belongs, "its checkpoint does not belong to this history")?;

        let wanted = BTreeSet::from_iter(manifest.pieces());
        let wanted_in = |earlier: &Self| {
            let named = earlier.pieces.iter().map(|file| (PieceId::of(file), file.clone()));
            Vec::from_iter(named.filter(|(piece, _)| wanted.contains(piece)))
        };
        let mut pieces = BTreeMap::from_iter(wanted_in(self));
        while pieces.len() < wanted.len() && before > BatchIndex(0) {
            let lacking = || Damage(format!("it needs batch {before}, for its checkpoint"));
            let segment = segment_with(before).ok_or_else(lacking)?;
            pieces.extend(wanted_in(segment.earlier()?));
            before = segment.before().batch;
        }
        let converted =
            manifest.convert(settings, sandbox, &|piece| Ok(pieces.get(&piece).cloned()));
        let converted = converted.map_err(Damage::new)?;
        let ours = converted.seam.hash;
        let differs = format!("converting again gives hash {ours}, the history {theirs}");
        Damage::unless(ours == theirs, &differs).map(|()| converted)
    }
}

/// The checkpoint of a converted kernel, whose history has the given summary, and the files of its pieces.
pub fn first_checkpoint(
    id: KernelId,
    Converted { records, sum, seam, .. }: &Converted,
    summary: Summary,
) -> (Manifest, Vec<(PieceId, Bytes)>) {
    let (layer, files) = Layer::draft(
        |add| records.iter().for_each(|(key, value)| add(key, Some(value))),
        Tuning::default().piece_bytes,
    );
    let (root, history) = (sum.root(), summary.fingerprint());
    let checkpoint = Checkpoint { batch: seam.batch, root, history };
    (Manifest { kernel: id, checkpoint, summary, layers: vec![layer] }, files)
}
