//! Keeping checkpoints for good, as *landmarks*: places in the history at which a replay can begin.
//!
//! A landmark is a copy of a manifest, and a second name for each of its pieces that the last landmark
//! did not have. So it costs no writing, only the room that merging would have freed.
//!
//! On a node, landmarks only save time: a replay computes them all. So a rebuilt replica does not fetch
//! them, a file of one that the scrub finds damaged is deleted, and one that cannot be written is done without.

use std::collections::BTreeSet;

use crank_kernel::BatchIndex;

use super::{Archive, Remark, Result};
use crate::checkpoint::{Manifest, PieceId, landmark};
use crate::{StoreError, UNREADABLE};

/// The least time from one pass of the scrub to the next. Its pace is in bytes, which would let it
/// list and open a few small files at every tick, for a third of all that an idle node does.
const TICKS_BETWEEN_PASSES: u64 = 8;

#[derive(Default)]
pub(super) struct Landmarks {
    /// How many checkpoints have been kept since the last landmark.
    passed: u64,
    /// Its pieces, if it was made since the start.
    pieces: BTreeSet<PieceId>,
    /// The files that the scrub has yet to read in this pass.
    unscrubbed: Vec<String>,
    /// The files that it has reported as unreadable.
    unread: BTreeSet<String>,
    /// The first tick at which it may begin another.
    next_pass: u64,
}

impl Archive {
    /// Makes a landmark of a checkpoint whose pieces are all written, if it is time for one.
    pub(super) fn mark(&mut self, manifest: &Manifest) -> Result {
        self.landmarks.passed += 1;
        if !(1..=self.landmarks.passed).contains(&self.config.tuning.landmark_every) {
            return Ok(());
        }
        // After a start, most of a day's files of keys have their second names already.
        let names =
            if self.landmarks.pieces.is_empty() { self.list(landmark::PIECES)? } else { None };
        let named: BTreeSet<_> =
            names.iter().flatten().filter_map(|it| landmark::parse_piece(it)).collect();
        let is_new = |id: &PieceId| !self.landmarks.pieces.contains(id) && !named.contains(id);
        for id in manifest.pieces().filter(is_new) {
            match self.store.copy(&id.name(), &landmark::piece(id)) {
                Ok(true) => {}
                Ok(false) | Err(StoreError::Full) => return Ok(()),
                Err(error) => return Err(error.into()),
            }
        }
        if self.put(&landmark::name(manifest.checkpoint.batch), manifest.encode())? {
            (self.landmarks.passed, self.landmarks.pieces) = (0, manifest.pieces().collect());
        }
        Ok(())
    }

    /// Takes over a landmark from an export, into the shared store if that has its segment. It needs every piece.
    pub fn adopt_landmark(
        &self,
        manifest: &Manifest,
        piece: impl Fn(PieceId) -> Option<bytes::Bytes>,
        is_deposited: bool,
    ) -> std::result::Result<(), StoreError> {
        let shared = self.shared.as_ref().filter(|_| is_deposited);
        let put = |name: &str, local_name: &str, file| match shared {
            Some(shared) => shared.put_new(name, file).map(drop),
            None => self.store.put(local_name, file),
        };
        for id in manifest.pieces() {
            if shared.is_none() && self.store.copy(&id.name(), &landmark::piece(id))? {
                continue;
            }
            let Some(file) = piece(id).filter(|file| id.names(file)) else { return Ok(()) };
            put(&id.name(), &landmark::piece(id), file)?;
        }
        let name = landmark::name(manifest.checkpoint.batch);
        put(&name, &name, manifest.encode())
    }

    /// Checks the next manifest or piece, and says how much was read.
    pub(super) fn scrub_landmark(&mut self) -> Result<usize> {
        if self.landmarks.unscrubbed.is_empty() && self.ticks >= self.landmarks.next_pass {
            self.landmarks.next_pass = self.ticks + TICKS_BETWEEN_PASSES;
            let names = [self.list(landmark::FOLDER)?, self.list(landmark::PIECES)?];
            self.landmarks.unscrubbed = names.into_iter().flatten().flatten().collect();
        }
        let Some(name) = self.landmarks.unscrubbed.pop() else { return Ok(0) };
        let Some(file) = self.store.get(&name)? else { return Ok(0) };
        let piece = landmark::parse_piece(&name);
        let is_manifest = || Manifest::decode(self.config.kernel, &file).is_ok();
        if !piece.map_or_else(is_manifest, |id| id.names(&file)) {
            // If the next landmark has this piece too, it brings it back.
            self.landmarks.pieces.retain(|&id| Some(id) != piece);
            // A read error may pass, so that file stays.
            if file != UNREADABLE {
                self.store.delete(&name)?;
            } else if !self.landmarks.unread.insert(name.clone()) {
                return Ok(0);
            }
            self.remark(Remark::Damaged(name));
        }
        Ok(file.len())
    }

    /// Deletes the landmarks up to a batch, but never the newest, which the next builds on.
    pub(super) fn forget_landmarks(&mut self, through: BatchIndex) -> Result {
        let names = self.list(landmark::FOLDER)?.unwrap_or_default();
        let batches: Vec<_> = names.iter().filter_map(|name| landmark::parse(name)).collect();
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
            if file == UNREADABLE {
                return Ok(());
            }
            let manifest = Manifest::decode(self.config.kernel, &file);
            needed.extend(manifest.iter().flat_map(Manifest::pieces).map(landmark::piece));
        }
        for name in self.list(landmark::PIECES)?.unwrap_or_default() {
            if !needed.contains(&name) {
                self.store.delete(&name)?;
            }
        }
        Ok(())
    }
}
