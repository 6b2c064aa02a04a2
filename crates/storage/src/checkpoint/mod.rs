//! A checkpoint on disk: a [`Manifest`] that lists layers of sorted records, cut into pieces.
//!
//! Each checkpoint adds one layer, of what changed. A key's newest layer wins. Merging keeps the
//! layers few. Pieces are small and named by their hash, so one is the unit of memory, of transfer and of
//! repair, and whoever has one can supply it.

pub mod landmark;
mod layer;
pub(crate) mod merge;
mod piece;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Fault, Hash, Kernel, KernelId, Record, RootSum, Sandbox, Settings};
use crank_node::archive::Checkpoint;
use serde::{Deserialize, Serialize};

pub(crate) use layer::Layer;
pub use piece::PieceId;

use crate::envelope::{self, Damage, Kind};
use crate::{StoreError, Summary};

/// The name of the manifest's file. Replacing it is what keeps a checkpoint.
pub const MANIFEST: &str = "checkpoint";

/// The folder that holds the pieces.
pub const PIECES: &str = "pieces";

const KIND: Kind = *b"CWCM";

/// Gets a piece's file, if there is one. It need not check it.
pub type Pieces<'a> = &'a dyn Fn(PieceId) -> Result<Option<Bytes>, StoreError>;

/// Says what a checkpoint is made of.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub(crate) kernel: KernelId,
    /// What a majority agreed on.
    pub checkpoint: Checkpoint,
    /// Of the history that led to it.
    pub summary: Summary,
    /// Oldest first.
    pub(crate) layers: Vec<Layer>,
}

/// Why a checkpoint could not be read.
#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    /// One piece is missing, or not what its name says. Another copy would do.
    #[error("{} is missing or damaged", .0.name())]
    Piece(PieceId),
    /// The pieces are as they were written, but that was wrong.
    #[error(transparent)]
    Unsound(#[from] Damage),
    /// The store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// This machine could not load a module.
    #[error(transparent)]
    Machine(Fault),
}

impl Manifest {
    /// The state before the first batch.
    pub fn genesis(kernel: KernelId) -> Self {
        let root: Hash = RootSum::default().root();
        let summary = Summary::default();
        let checkpoint = Checkpoint { batch: BatchIndex(0), root, history: summary.fingerprint() };
        Self { kernel, checkpoint, summary, layers: Vec::new() }
    }

    /// Its file.
    pub fn encode(&self) -> Bytes {
        envelope::wrap(KIND, self)
    }

    /// The reverse of [`encode`](Self::encode).
    pub fn decode(kernel: KernelId, file: &[u8]) -> Result<Self, Damage> {
        let manifest: Self = envelope::unwrap(KIND, file)?;
        Damage::unless(manifest.kernel == kernel, "it is another kernel's")?;
        let is_of_one_batch = manifest.summary.batch == manifest.checkpoint.batch;
        Damage::unless(is_of_one_batch, "its summary is of another batch")?;
        Ok(manifest)
    }

    /// All of its pieces.
    pub fn pieces(&self) -> impl Iterator<Item = PieceId> {
        self.layers.iter().flat_map(|layer| layer.pieces.iter().copied())
    }

    /// How large its records are before compression, overwritten ones included.
    pub fn bytes(&self) -> u64 {
        self.layers.iter().map(|layer| layer.bytes).fold(0, u64::saturating_add)
    }

    /// The kernel that it holds, and the sum of its records, once they are found to match the root.
    pub fn restore(
        &self,
        settings: &Settings,
        sandbox: &Sandbox,
        pieces: Pieces<'_>,
    ) -> Result<(Kernel, RootSum), CheckpointError> {
        let mut sum = RootSum::default();
        let mut failure = None;
        let records = merge::Merged::new(&self.layers, pieces)?
            .map_while(|record| record.map_err(|error| failure = Some(error)).ok())
            .filter_map(|record| {
                let value = record.value?;
                sum.add(&record.key, &value);
                // Copies, or one record that the kernel holds on to would pin its whole piece.
                Some((Bytes::copy_from_slice(&record.key), Bytes::copy_from_slice(&value)))
            });
        let restored = Kernel::restore(self.kernel, settings.clone(), sandbox.clone(), records);
        failure.map_or_else(|| self.check(restored, sum), Err)
    }

    /// The same, sooner and in more memory: so many other threads sum the records while this one builds
    /// the kernel.
    pub fn restore_with_help(
        &self,
        settings: &Settings,
        sandbox: &Sandbox,
        pieces: Pieces<'_>,
        helpers: usize,
    ) -> Result<(Kernel, RootSum), CheckpointError> {
        if helpers == 0 {
            return self.restore(settings, sandbox, pieces);
        }
        let mut records = Vec::new();
        for record in merge::Merged::new(&self.layers, pieces)? {
            let Record { key, value } = record?;
            records.extend(value.map(|value| (key, value)));
        }
        let records = &records;
        let sum_share = |share: usize| {
            let mut sum = RootSum::default();
            // Records of one kind lie together, and kinds differ a hundredfold in size.
            let ours = records.chunks(256).skip(share).step_by(helpers).flatten();
            ours.for_each(|(key, value)| sum.add(key, value));
            sum
        };
        std::thread::scope(|scope| {
            let shares: Vec<_> =
                (0..helpers).map(|it| scope.spawn(move || sum_share(it))).collect();
            let (settings, sandbox) = (settings.clone(), sandbox.clone());
            let restored = Kernel::restore(self.kernel, settings, sandbox, records.iter().cloned());
            let mut sum = RootSum::default();
            shares.into_iter().for_each(|it| sum.join(&it.join().expect("summing cannot panic")));
            self.check(restored, sum)
        })
    }

    fn check(
        &self,
        restored: Result<Kernel, Fault>,
        sum: RootSum,
    ) -> Result<(Kernel, RootSum), CheckpointError> {
        let kernel = restored.map_err(|fault| match fault {
            Fault::Damaged(reason) => Damage(reason).into(),
            fault => CheckpointError::Machine(fault),
        })?;
        Damage::unless(sum.root() == self.checkpoint.root, "its records do not match its root")?;
        Damage::unless(kernel.batch() == self.checkpoint.batch, "it is of another batch")?;
        let is_agreed = self.summary.fingerprint() == self.checkpoint.history;
        Damage::unless(is_agreed, "its summary is not the one that was agreed on")?;
        Ok((kernel, sum))
    }
}
