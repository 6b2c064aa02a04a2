//! Keeping checkpoints for good, as *landmarks*: places in the history at which a replay can begin.
//!
//! A landmark is a copy of a manifest, and a second name for each of its pieces that the last landmark
//! did not have. So it costs no writing, only the room that merging would have freed.
//!
//! Landmarks save time and nothing else: a replay computes them all. So they are not scrubbed, mended or
//! fetched by a rebuilt replica, and one that cannot be written is done without.

use std::collections::BTreeSet;

use crank_kernel::BatchIndex;

use super::{Archive, Result};
use crate::StoreError;
use crate::checkpoint::{Manifest, PieceId, landmark};

#[derive(Default)]
pub(super) struct Landmarks {
    /// How many checkpoints have been kept since the last landmark.
    passed: u64,
    /// Its pieces, if it was made since the start.
    pieces: BTreeSet<PieceId>,
}

impl Archive {
    /// Makes a landmark of a checkpoint whose pieces are all written, if it is time for one.
    pub(super) fn mark(&mut self, manifest: &Manifest) -> Result {
        self.landmarks.passed += 1;
        if !(1..=self.landmarks.passed).contains(&self.config.tuning.landmark_every) {
            return Ok(());
        }
        for id in manifest.pieces().filter(|id| !self.landmarks.pieces.contains(id)) {
            match self.store.copy(&id.name(), &landmark::piece(id)) {
                Ok(true) => {}
                Ok(false) | Err(StoreError::Full) => return Ok(()),
                Err(error) => return Err(error.into()),
            }
        }
        if self.put(&landmark::name(manifest.checkpoint.batch), manifest.encode())? {
            self.landmarks = Landmarks { passed: 0, pieces: manifest.pieces().collect() };
        }
        Ok(())
    }

    /// Deletes the landmarks up to a batch, but never the newest, which the next builds on.
    pub(super) fn forget_landmarks(&mut self, through: BatchIndex) -> Result {
        let batches = landmark::list(&*self.store)?;
        let old = batches.partition_point(|&batch| batch <= through).min(batches.len().max(1) - 1);
        if old == 0 {
            return Ok(());
        }
        for &batch in &batches[..old] {
            self.store.delete(&landmark::name(batch))?;
        }
        let mut needed = BTreeSet::new();
        for &batch in &batches[old..] {
            let file = self.store.get(&landmark::name(batch))?.unwrap_or_default();
            let manifest = Manifest::decode(self.config.kernel, &file);
            needed.extend(manifest.iter().flat_map(Manifest::pieces).map(landmark::piece));
        }
        for name in self.store.list(landmark::PIECES)? {
            if !needed.contains(&name) {
                self.store.delete(&name)?;
            }
        }
        Ok(())
    }
}
