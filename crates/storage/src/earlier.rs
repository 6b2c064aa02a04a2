//! History from before an upgrade.
//!
//! Each segment of [the earlier format](crate::format6) is wrapped, byte for byte, in a segment of today's that has the
//! same name. So it is fetched, scrubbed, stored, exported and restored like any other, and its digest is in the chain
//! that replicas sign. Only the earlier program can run its batches.
//!
//! The last of them ends at the *seam*. It also holds the checkpoint that was converted, so anyone can convert again.

use bytes::Bytes;
use crank_kernel::{
    BatchIndex, ConvertError, Converted, Converter, Fault, Hash, KernelId, Sandbox, Settings,
};
use crank_node::archive::Checkpoint;
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Layer, Manifest, PieceId};
use crate::{Damage, Summary, Tuning, format6};

/// The content of a segment from before an upgrade.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Earlier {
    /// The file of the old segment.
    pub segment: Bytes,
    /// Of the old history, up to that segment's end.
    pub after: Summary,
    /// The old checkpoint there, if one was kept.
    pub checkpoint: Option<EarlierCheckpoint>,
    /// If the old history ends with that checkpoint: the converted kernel's chain hash, which stands for the old chain and for the converted state.
    pub seam: Option<Hash>,
    /// The runs of the old index that end in it. Feeds and look-ups need them, and only the earlier program can compute them.
    pub index: Bytes,
}

/// The files of a checkpoint in the earlier format.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct EarlierCheckpoint {
    /// Its manifest.
    pub manifest: Bytes,
    /// Those of its pieces that no later segment holds.
    pub pieces: Vec<Bytes>,
}

/// Lets `?` turn damage into the converter's error.
struct Failure(ConvertError);

impl Earlier {
    /// The summary at its end, once the old segment is found to lead there from the given one.
    pub(crate) fn summary(&self, kernel: KernelId, before: &Summary) -> Result<Summary, Damage> {
        let old = format6::Segment::decode(kernel, &self.segment)?;
        old.batches()?;
        let Summary { batch, digest, seam, .. } = self.after;
        let fits = old.before() == *before
            && (old.span().last, old.digest(), old.span().last) == (batch, digest, seam);
        Damage::unless(fits, "it wraps another segment than it says")?;
        Ok(Summary { digest: self.digest(), ..self.after.clone() })
    }

    /// The history's digest at its end. Later signatures thereby cover the conversion too.
    pub(crate) fn digest(&self) -> Hash {
        let old = self.after.digest;
        self.seam.as_ref().map_or(old, |seam| Hash::of([old.0, seam.0].as_flattened()))
    }

    pub(crate) fn hash(&self, kernel: KernelId, batch: BatchIndex) -> Result<Option<Hash>, Damage> {
        if let Some(seam) = self.seam.as_ref().filter(|_| batch == self.after.batch) {
            return Ok(Some(*seam));
        }
        let old = format6::Segment::decode(kernel, &self.segment)?;
        let mut numbered = old.batches()?.into_iter().zip(old.span().first.0..);
        Ok(numbered.find(|(_, index)| *index == batch.0).map(|(found, _)| found.hash))
    }

    /// The kernel just after the seam, once that is found to have the recorded hash.
    pub fn convert_again(
        &self,
        id: KernelId,
        settings: &Settings,
        sandbox: &Sandbox,
    ) -> Result<Converted, Damage> {
        let both = self.checkpoint.as_ref().zip(self.seam.as_ref());
        let (checkpoint, seam) = both.ok_or(Damage::new("it does not end at an upgrade"))?;
        let belongs = format6::Manifest::decode(id, &checkpoint.manifest)?.summary() == self.after;
        Damage::unless(belongs, "its checkpoint does not belong to this history")?;
        let converted = checkpoint.convert(id, settings, sandbox).map_err(Damage::new)?;
        let (ours, theirs) = (converted.seam.hash, *seam);
        let differs = format!("converting again gives hash {ours}, the history {theirs}");
        Damage::unless(ours == theirs, &differs).map(|()| converted)
    }
}

impl EarlierCheckpoint {
    /// The kernel that it becomes. It must have all of its pieces.
    pub fn convert(
        &self,
        id: KernelId,
        settings: &Settings,
        sandbox: &Sandbox,
    ) -> Result<Converted, ConvertError> {
        let mut converter = Converter::new(id, settings, sandbox.clone());
        let add = |key: &[u8], value: &[u8]| converter.add(key, value).map_err(Failure);
        let manifest = format6::Manifest::decode(id, &self.manifest).map_err(Failure::from);
        manifest.and_then(|it| it.each_record(&self.pieces, add)).map_err(|it| it.0)?;
        converter.finish()
    }
}

impl From<Damage> for Failure {
    fn from(Damage(reason): Damage) -> Self {
        Self(Fault::Damaged(reason).into())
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
