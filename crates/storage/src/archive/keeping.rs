//! From `Seal` to `Kept`.
//!
//! Sealing touches no disk, so a replica whose disk is full or slow still gives its vote on the root and the
//! history. What waits in memory for that vote is checked again before it is built on or written.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use crank_kernel::{BatchIndex, Delta, Hash, RootSum};
use crank_node::archive::{Checkpoint, Recorded, Report};

use super::{Archive, ArchiveError, Phase, Remark, Result};
use crate::checkpoint::{CheckpointError, Layer, MANIFEST, Manifest, PIECES, PieceId, merge};
use crate::segment::Segment;
use crate::{StoreError, Summary, pace};

/// After a merge ran out of room, none is tried for this long. Each try takes the last bytes from the log.
const MERGE_PAUSE_TICKS: u64 = 30;

/// So many checkpoints may wait whatever their size. A replica that gave up before a vote could come
/// back would load the same checkpoint, seal the same ones, and give up again.
const SEALED_ANYWAY: usize = 8;

/// More may wait for this long. A replica that has replayed far hands over all its checkpoints at once,
/// and the order to keep the first of them queues behind the last.
const VOTE_TICKS: u64 = 2;

const DAMAGED_IN_MEMORY: &str = "a checkpoint's history was damaged in memory";

/// The state of an archive whose kernel is loaded.
pub(super) struct Keeping {
    /// Of the last checkpoint that was sealed or loaded.
    sum: RootSum,
    summary: Summary,
    /// That summary's fingerprint.
    history: Hash,
    /// Oldest first. Each builds on the one before it, and the first on the kept checkpoint.
    sealed: VecDeque<Sealed>,
    merge_from_tick: u64,
    /// Since when every seal has found too much waiting.
    over_since_tick: Option<u64>,
}

struct Sealed {
    checkpoint: Checkpoint,
    agreed: bool,
    layer: Layer,
    /// The files of its pieces that are not yet written.
    files: Vec<(PieceId, Bytes)>,
    summary: Summary,
    /// The file of its segment, as yet without an attestation. None once it is written.
    segment: Option<Bytes>,
}

impl Keeping {
    pub fn new(sum: RootSum, kept: &Manifest) -> Self {
        let (summary, history) = (kept.summary.clone(), kept.checkpoint.history);
        Self {
            sum,
            summary,
            history,
            sealed: VecDeque::new(),
            merge_from_tick: 0,
            over_since_tick: None,
        }
    }

    fn bytes(&self) -> usize {
        let pieces = self.sealed.iter().flat_map(|sealed| &sealed.files).map(|(_, file)| file);
        self.sealed.iter().flat_map(|sealed| &sealed.segment).chain(pieces).map(Bytes::len).sum()
    }
}

impl Archive {
    pub(super) fn seal(&mut self, delta: Delta, batches: Vec<Recorded>) {
        let Phase::Keeping(keeping) = &mut self.phase else { return };
        let is_over = keeping.sealed.len() >= SEALED_ANYWAY
            && keeping.bytes() > self.config.tuning.sealed_bytes;
        keeping.over_since_tick = is_over.then(|| keeping.over_since_tick.unwrap_or(self.ticks));
        if keeping.over_since_tick.is_some_and(|since| self.ticks >= since + VOTE_TICKS) {
            return self.give_up("too many checkpoints wait for a majority, or for room".into());
        }
        if keeping.summary.fingerprint() != keeping.history {
            return self.give_up(DAMAGED_IN_MEMORY.into());
        }
        let batch = delta.batch();
        // The node's limits rule this out. If they fail to, the batches at least stay in the log.
        if !Segment::fits(&batches, self.config.tuning.segment_bytes) {
            return self.give_up(format!("the batches up to {batch} are too large for a segment"));
        }
        let records =
            delta.encode(&mut keeping.sum, &mut |bytes| pace::progress(pace::RECORD_BYTES + bytes));
        let (layer, files) =
            Layer::draft(|add| records.for_each(add), self.config.tuning.piece_bytes);
        let segment = Segment::new(self.config.kernel, &mut keeping.summary, &batches);
        let (segment, summary) = (segment.map(|it| it.encode()), keeping.summary.clone());
        keeping.history = summary.fingerprint();
        let checkpoint = Checkpoint { batch, root: keeping.sum.root(), history: keeping.history };
        let sealed =
            Sealed { checkpoint, agreed: false, layer, files, summary: summary.clone(), segment };
        keeping.sealed.push_back(sealed);
        // The signature leaves before the vote does.
        self.attest(&summary, checkpoint.root);
        self.report(Report::Sealed(checkpoint));
    }

    pub(super) fn keep(&mut self, batch: BatchIndex) -> Result {
        let Phase::Keeping(keeping) = &mut self.phase else { return Ok(()) };
        match keeping.sealed.iter_mut().find(|sealed| sealed.checkpoint.batch == batch) {
            Some(sealed) => sealed.agreed = true,
            None if batch == self.kept.checkpoint.batch => self.report(Report::Kept(batch)),
            None => {}
        }
        self.save()
    }

    /// Keeps the newest checkpoint that was agreed on, if there is one and there is room.
    pub(super) fn save(&mut self) -> Result {
        let Phase::Keeping(keeping) = &mut self.phase else { return Ok(()) };
        let Some(newest) = keeping.sealed.iter().rposition(|sealed| sealed.agreed) else {
            return Ok(());
        };
        let mut sealed = std::mem::take(&mut keeping.sealed);
        if self.write(&mut sealed.make_contiguous()[..=newest])? {
            for kept in sealed.drain(..=newest).filter(|sealed| sealed.agreed) {
                self.report(Report::Kept(kept.checkpoint.batch));
            }
        }
        if let Phase::Keeping(keeping) = &mut self.phase {
            keeping.sealed = sealed;
        }
        self.collect_garbage()
    }

    /// Says whether it is done. If there was no room, a later call goes on where this one stopped.
    fn write(&mut self, run: &mut [Sealed]) -> Result<bool> {
        for sealed in &mut *run {
            let segment = sealed.segment.as_ref().map(|it| Segment::decode(self.config.kernel, it));
            let is_as_sealed = sealed.summary.fingerprint() == sealed.checkpoint.history;
            let (Ok(segment), true) = (segment.transpose(), is_as_sealed) else {
                self.give_up(DAMAGED_IN_MEMORY.into());
                return Ok(false);
            };
            while let Some((id, file)) = sealed.files.last() {
                if !self.put(&id.name(), file.clone())? {
                    return Ok(false);
                }
                sealed.files.pop();
            }
            if let Some(mut segment) = segment {
                if sealed.agreed {
                    let root = sealed.checkpoint.root;
                    segment = segment.attested(root, self.signatures(&sealed.summary, root));
                }
                let (span, file) = (segment.span(), segment.encode());
                if !self.make_way_for_own(&segment)? || !self.put(&span.name(), file.clone())? {
                    return Ok(false);
                }
                self.note_written(span, file.len());
                sealed.segment = None;
            }
        }
        let mut manifest = self.kept.clone();
        for sealed in &*run {
            manifest.checkpoint = sealed.checkpoint;
            manifest.summary = sealed.summary.clone();
            manifest.layers.push(sealed.layer.clone());
            self.merge(&mut manifest.layers)?;
            if sealed.agreed {
                self.mark(&manifest)?;
            }
        }
        let room = self.install(manifest)?;
        if let (false, Phase::Keeping(keeping)) = (room, &mut self.phase) {
            // Or a merge could take the manifest's room on every try.
            keeping.merge_from_tick = self.ticks + MERGE_PAUSE_TICKS;
        }
        Ok(room)
    }

    /// Makes a checkpoint whose pieces are all written the kept one, if there is room.
    pub(super) fn install(&mut self, manifest: Manifest) -> Result<bool> {
        let room = self.put(MANIFEST, manifest.encode())?;
        if room {
            self.damaged.retain(|&damaged| manifest.pieces().any(|id| id == damaged));
            *self.files.written() = manifest.files().into_iter().collect();
            (self.kept, self.is_manifest_unread) = (manifest, false);
        }
        Ok(room)
    }

    /// Does the merges that are due. One that cannot be done now can wait: it only costs room.
    fn merge(&mut self, layers: &mut Vec<Layer>) -> Result {
        while let Phase::Keeping(keeping) = &mut self.phase
            && keeping.merge_from_tick <= self.ticks
        {
            // Nothing is merged across a damaged layer, but those above it still are.
            let is_damaged =
                |layer: &Layer| layer.pieces.iter().any(|id| self.damaged.contains(id));
            let floor = layers.iter().rposition(is_damaged).map_or(0, |damaged| damaged + 1);
            let due = merge::due(self.config.kernel, &layers[floor..]);
            let Some(start) = due.map(|start| floor + start) else { break };
            match merge::merge(layers, start, self.config.tuning.piece_bytes, &*self.store) {
                Ok(merged) => {
                    self.remark(if start == 0 { Remark::MergedAll } else { Remark::MergedNewest });
                    layers.truncate(start);
                    layers.push(merged);
                }
                Err(CheckpointError::Piece(id)) => self.found_damaged(id),
                Err(CheckpointError::Store(StoreError::Full) | CheckpointError::Unsound(_)) => {
                    keeping.merge_from_tick = self.ticks + MERGE_PAUSE_TICKS;
                    self.remark(Remark::MergePutOff);
                }
                Err(CheckpointError::Store(error)) => return Err(error.into()),
                Err(CheckpointError::Machine(fault)) => return Err(ArchiveError::Machine(fault)),
            }
        }
        Ok(())
    }

    /// Deletes the pieces that no checkpoint and no peer needs.
    pub(super) fn collect_garbage(&mut self) -> Result {
        let mut needed: BTreeSet<PieceId> = self.kept.pieces().collect();
        needed.extend(self.leases.values().flat_map(|lease| &lease.pieces));
        match &self.phase {
            Phase::Keeping(keeping) => {
                let layers = keeping.sealed.iter().map(|sealed| &sealed.layer);
                needed.extend(layers.flat_map(|layer| layer.pieces.iter().chain(&layer.files)));
            }
            Phase::Loading(loading) if let Some(offered) = loading.offered() => {
                needed.extend(offered.pieces());
            }
            // What looks like garbage may be half of a transfer that is about to be resumed.
            Phase::Loading(_) | Phase::Idle => return Ok(()),
        }
        for name in self.list(PIECES)?.unwrap_or_default() {
            if PieceId::parse(&name).is_some_and(|id| !needed.contains(&id)) {
                self.store.delete(&name)?;
            }
        }
        Ok(())
    }

    /// Stops building on the kept checkpoint until the next `Load`.
    pub(super) fn give_up(&mut self, reason: String) {
        self.phase = Phase::Idle;
        self.remark(Remark::Broken(reason.clone()));
        self.report(Report::Broken(reason));
    }
}
