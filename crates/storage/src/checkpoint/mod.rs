//! A checkpoint on disk: a [`Manifest`] that lists layers of sorted records, cut into pieces.
//!
//! Each checkpoint adds one layer, of what changed. A key's newest layer wins. Merging keeps the
//! layers few. Pieces are small and named by their hash, so one is the unit of memory, of transfer and of
//! repair, and whoever has one can supply it.

pub mod landmark;
mod layer;
pub(crate) mod merge;
mod merged;
mod piece;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{
    BatchIndex, Converted, Converter, Fault, Files, Hash, Kernel, KernelId, Restorer, RootSum,
    Sandbox, Settings, file_key,
};
use crank_node::archive::Checkpoint;
use serde::{Deserialize, Serialize};

pub(crate) use layer::Layer;
use merged::Merged;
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

impl From<Fault> for CheckpointError {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Damaged(reason) => Damage(reason).into(),
            Fault::Unreadable(name) => Self::Piece(name.into()),
            fault => Self::Machine(fault),
        }
    }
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
        self.pieces_of_records().chain(self.files())
    }

    /// Those that are the kernel's [`Files`].
    pub fn files(&self) -> Vec<PieceId> {
        Layer::files_of(&self.layers).0
    }

    fn pieces_of_records(&self) -> impl Iterator<Item = PieceId> {
        self.layers.iter().flat_map(|layer| layer.pieces.iter().copied())
    }

    /// How large its records are before compression, overwritten ones included.
    pub fn bytes(&self) -> u64 {
        self.layers.iter().map(|layer| layer.bytes).fold(0, u64::saturating_add)
    }

    /// The kernel that it holds, and the sum of its records, once they are found to match the root. The kernel
    /// has its files in memory.
    pub fn restore(
        &self,
        settings: &Settings,
        sandbox: &Sandbox,
        pieces: Pieces<'_>,
    ) -> Result<(Kernel, RootSum), CheckpointError> {
        self.restore_with_help(settings, sandbox, pieces, None, 0)
    }

    /// The same, but sooner: so many other threads sum the records while this one builds the kernel. Each
    /// reads the pieces for itself, which costs far less than summing. Given `files`, the kernel leaves them there.
    pub fn restore_with_help(
        &self,
        settings: &Settings,
        sandbox: &Sandbox,
        pieces: Pieces<'_>,
        files: Option<Arc<dyn Files>>,
        helpers: usize,
    ) -> Result<(Kernel, RootSum), CheckpointError> {
        let mut sum = RootSum::default();
        let has_files = files.is_some();
        let mut restorer = files.map(Restorer::with_files).unwrap_or_default();
        if !has_files {
            self.each_file(pieces, |key, file| restorer.add(key, file))?;
        }
        if helpers == 0 {
            self.each_record(pieces, |key, value| {
                sum.add(key, value);
                restorer.add(key, value)
            })?;
            return self.check(restorer.finish(self.kernel, settings, sandbox.clone())?, sum);
        }
        let fetch = |id| Ok::<_, StoreError>((id, pieces(id)?));
        let files: BTreeMap<_, _> =
            self.pieces_of_records().map(fetch).collect::<Result<_, _>>()?;
        let pieces = |id| Ok(files[&id].clone());
        let sum_share = |share: usize| {
            let (mut sum, mut turns) = (RootSum::default(), (0..helpers).cycle());
            self.each_record(&pieces, |key, value| {
                if turns.next() == Some(share) {
                    sum.add(key, value);
                }
                Ok(())
            })
            .map(|()| sum)
        };
        std::thread::scope(|scope| {
            let shares: Vec<_> =
                (0..helpers).map(|it| scope.spawn(move || sum_share(it))).collect();
            self.each_record(&pieces, |key, value| restorer.add(key, value))?;
            let kernel = restorer.finish(self.kernel, settings, sandbox.clone())?;
            for share in shares {
                sum.join(&share.join().expect("summing cannot panic")?);
            }
            self.check(kernel, sum)
        })
    }

    /// The kernel that it becomes, if it is in [the earlier format](crate::format7).
    pub fn convert(
        &self,
        settings: &Settings,
        sandbox: &Sandbox,
        pieces: Pieces<'_>,
    ) -> Result<Converted, CheckpointError> {
        let (mut converter, mut sum) = (Converter::default(), RootSum::default());
        self.each_file(pieces, |key, file| converter.add(key, file))?;
        self.each_record(pieces, |key, value| {
            sum.add(key, value);
            converter.add(key, value)
        })?;
        Damage::unless(sum.root() == self.checkpoint.root, "its records do not match its root")?;
        Ok(converter.finish(self.kernel, settings, sandbox)?)
    }

    fn each_file(
        &self,
        pieces: Pieces<'_>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), Fault>,
    ) -> Result<(), CheckpointError> {
        for id in self.files() {
            let file =
                pieces(id)?.filter(|file| id.names(file)).ok_or(CheckpointError::Piece(id))?;
            visit(&file_key(id.into()), &file)?;
        }
        Ok(())
    }

    fn each_record(
        &self,
        pieces: Pieces<'_>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), Fault>,
    ) -> Result<(), CheckpointError> {
        let mut merged = Merged::new(&self.layers, pieces)?;
        while let Some((key, value)) = merged.current() {
            value.map(|value| visit(key, value)).transpose()?;
            merged.advance()?;
        }
        Ok(())
    }

    fn check(&self, kernel: Kernel, sum: RootSum) -> Result<(Kernel, RootSum), CheckpointError> {
        Damage::unless(sum.root() == self.checkpoint.root, "its records do not match its root")?;
        Damage::unless(kernel.batch() == self.checkpoint.batch, "it is of another batch")?;
        let is_agreed = self.summary.fingerprint() == self.checkpoint.history;
        Damage::unless(is_agreed, "its summary is not the one that was agreed on")?;
        Ok((kernel, sum))
    }
}
