//! From `Load` to `Loaded`. There are three sources, cheapest first:
//!
//! 1. The kept checkpoint here, if it is intact and new enough.
//! 2. A peer's. Each piece is written as it arrives and those already here are not fetched, so a transfer
//!    loses nothing to a restart, or to a donor that dies or moves on.
//! 3. The history here, replayed from the first batch. It is slow, but needs no one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use crank_kernel::{BatchIndex, Kernel, Record, Restorer, RootSum, file_name};
use crank_node::NodeId;
use crank_node::archive::{Checkpoint, Report};

use super::download::{Download, Step};
use super::keeping::Keeping;
use super::message::{Chunk, File, Message};
use super::{Archive, ArchiveError, Phase, Remark, Result};
use crate::Summary;
use crate::checkpoint::{CheckpointError, Layer, Manifest, PieceId};
use crate::segment::{Segment, Span};

/// A donor whose checkpoint could not be had is ignored for this long, to give the others a turn.
const SHUN_TICKS: u64 = 3;

/// How long the peers get before the history is replayed, and between tries at that.
const REPLAY_EVERY_TICKS: u64 = 10;

pub(super) struct Loading {
    pub at_least: BatchIndex,
    transfer: Option<Transfer>,
    /// Until which tick.
    shunned: BTreeMap<NodeId, u64>,
    replay_at_tick: u64,
}

struct Transfer {
    manifest: Manifest,
    /// Who made the offer.
    donor: NodeId,
    /// Who last supplied a piece.
    supplier: NodeId,
    /// The last is being fetched.
    missing: Vec<PieceId>,
    /// None while the disk is full.
    download: Option<Download>,
}

impl Loading {
    pub fn offered(&self) -> Option<&Manifest> {
        self.transfer.as_ref().map(|transfer| &transfer.manifest)
    }
}

impl Archive {
    pub(super) fn load(&mut self, at_least: BatchIndex) -> Result {
        if self.load_own(at_least)? {
            return Ok(());
        }
        if at_least == BatchIndex(0) {
            // The manifest on disk stays until the next is kept. A restart would come this way again.
            self.kept = Manifest::genesis(self.config.kernel);
            return self.loaded(self.newborn(), RootSum::default());
        }
        let patience = if self.peers.is_empty() { 0 } else { REPLAY_EVERY_TICKS };
        self.phase = Phase::Loading(Box::new(Loading {
            at_least,
            transfer: None,
            shunned: BTreeMap::new(),
            replay_at_tick: self.ticks + patience,
        }));
        self.tick_loading()
    }

    /// Says whether the checkpoint here would do.
    fn load_own(&mut self, at_least: BatchIndex) -> Result<bool> {
        if self.is_manifest_unread {
            self.read_manifest()?;
        }
        if self.kept.checkpoint.batch >= at_least.max(BatchIndex(1)) {
            let restored = match self.damaged_file()? {
                Some(id) => Err(CheckpointError::Piece(id)),
                None => self.restore(&self.kept, &|| false)?,
            };
            match restored {
                Ok((kernel, sum)) => return self.loaded(kernel, sum).map(|()| true),
                Err(reason) => self.remark(Remark::Unloadable(reason.to_string())),
            }
        }
        Ok(false)
    }

    /// A restore reads little of the kernel's files. So those in doubt are checked, or the new kernel would fail as the last did.
    /// A replica without peers checks all, since it can mend one only as it loads.
    fn damaged_file(&mut self) -> Result<Option<PieceId>> {
        let distrusted = self.files.take_distrusted();
        let files = self.kept.files();
        self.damaged.extend(files.iter().filter(|id| distrusted.contains(id)));
        let is_alone = self.knows_peers && self.peers.is_empty();
        for id in files {
            if (self.damaged.remove(&id) || is_alone) && self.read_piece(id)?.is_none() {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    pub(super) fn tick_loading(&mut self) -> Result {
        let Phase::Loading(loading) = &mut self.phase else { return Ok(()) };
        match &mut loading.transfer {
            Some(Transfer { download: Some(download), .. }) => {
                let step = download.tick(&mut self.handled);
                self.step_transfer(step)
            }
            Some(_) => self.continue_transfer(),
            None => {
                let at_least = loading.at_least;
                for &peer in &self.peers {
                    self.handled.send(peer, &Message::AskCheckpoint { at_least });
                }
                if self.ticks < loading.replay_at_tick {
                    return Ok(());
                }
                loading.replay_at_tick = self.ticks + REPLAY_EVERY_TICKS;
                // What kept the checkpoint here from being read may have passed.
                if self.load_own(at_least)? { Ok(()) } else { self.replay_history(at_least) }
            }
        }
    }

    /// Takes up the first offer that will do.
    pub(super) fn consider(&mut self, donor: NodeId, manifest: Manifest) -> Result {
        let Phase::Loading(loading) = &mut self.phase else { return Ok(()) };
        if loading.transfer.is_some()
            || loading.shunned.get(&donor).is_some_and(|&until| self.ticks < until)
            || manifest.kernel != self.config.kernel
            || manifest.summary.batch != manifest.checkpoint.batch
            || manifest.checkpoint.batch < loading.at_least
        {
            return Ok(());
        }
        let mut missing = Vec::new();
        for id in manifest.pieces() {
            if !self.store.get(&id.name())?.is_some_and(|file| id.names(&file)) {
                missing.push(id);
            }
        }
        let (batch, reused) =
            (manifest.checkpoint.batch, manifest.pieces().count() - missing.len());
        loading.transfer =
            Some(Transfer { manifest, donor, supplier: donor, missing, download: None });
        self.remark(Remark::Fetching(batch, donor));
        self.report(Report::Fetching);
        if reused > 0 {
            self.remark(Remark::PiecesReused(reused));
        }
        self.collect_garbage()?;
        self.continue_transfer()
    }

    pub(super) fn receive_for_loading(
        &mut self,
        peer: NodeId,
        file: File,
        chunk: Option<&Chunk>,
    ) -> Result {
        if let Phase::Loading(loading) = &mut self.phase
            && let Some(transfer) = &mut loading.transfer
            && let (Some(download), File::Piece(id)) = (&mut transfer.download, file)
        {
            let step =
                download.receive(peer, file, chunk, |file| id.names(file), &mut self.handled);
            return self.step_transfer(step);
        }
        Ok(())
    }

    fn step_transfer(&mut self, step: Step) -> Result {
        match step {
            Step::Waiting => {}
            Step::Failed { .. } => {
                self.abandon_transfer("no peer supplied one of its pieces".into())
            }
            Step::Done(file, supplier) => {
                let room = self.put(&PieceId::of(&file).name(), file)?;
                let transfer = self.transfer();
                transfer.download = None;
                transfer.supplier = supplier;
                if room {
                    transfer.missing.pop();
                    self.handled.fetched += 1;
                    return self.continue_transfer();
                }
            }
        }
        Ok(())
    }

    fn continue_transfer(&mut self) -> Result {
        let transfer = self.transfer();
        if let Some(&id) = transfer.missing.last() {
            let first = Some(transfer.supplier);
            let download = Download::start(File::Piece(id), &self.peers, first, &mut self.handled);
            self.transfer().download = Some(download);
            return Ok(());
        }
        let (manifest, supplier) = (transfer.manifest.clone(), transfer.supplier);
        match self.restore(&manifest, &*self.is_memory_full)? {
            Err(_) if (self.is_memory_full)() => {
                self.abandon_transfer("it does not fit in this node's memory".into())
            }
            Err(reason) => self.abandon_transfer(reason.to_string()),
            Ok((kernel, sum)) => {
                let Summary { batch, digest, .. } = manifest.summary;
                if self.make_way_for(batch, digest)? && self.install(manifest)? {
                    self.remark(Remark::Fetched(kernel.batch()));
                    self.mending.supplier = Some(supplier);
                    return self.loaded(kernel, sum);
                }
            }
        }
        Ok(())
    }

    fn abandon_transfer(&mut self, reason: String) {
        if let Phase::Loading(loading) = &mut self.phase
            && let Some(transfer) = loading.transfer.take()
        {
            loading.shunned.insert(transfer.donor, self.ticks + SHUN_TICKS);
            self.remark(Remark::FetchAbandoned(reason));
        }
    }

    fn transfer(&mut self) -> &mut Transfer {
        let Phase::Loading(loading) = &mut self.phase else { unreachable!("a load is under way") };
        loading.transfer.as_mut().expect("a transfer is under way")
    }

    /// The segment that holds a batch, from this disk or else from those of the shared store.
    fn segment_with(&mut self, batch: BatchIndex, shared: &[Span]) -> Result<Option<Segment>> {
        let here = self.history.holding(batch).map(|span| self.read_segment(span)).transpose()?;
        let pruned = || self.shared_segment(*shared.iter().find(|span| span.contains(batch))?);
        Ok(here.flatten().map(|(_, it)| it).or_else(pruned))
    }

    /// Rebuilds a checkpoint that the history leads to and holds the agreed root of.
    fn replay_history(&mut self, at_least: BatchIndex) -> Result {
        let Some((checkpoint, summary)) = self.checkpoint_in_history(at_least)? else {
            self.remark(Remark::Stranded(at_least));
            self.report(Report::Stranded);
            return Ok(());
        };
        let end = checkpoint.batch;
        let mut kernel = self.newborn();
        let mut sum = RootSum::default();
        let (mut records, mut key_files) = (BTreeMap::new(), BTreeSet::new());
        self.files.written().clear();
        let shared = self.shared_spans();
        while kernel.batch() < end {
            let next = kernel.batch().next().max(summary.seam);
            let Some(segment) = self.segment_with(next, &shared)? else { return Ok(()) };
            if next == summary.seam {
                let (settings, sandbox) =
                    (self.config.settings.clone(), self.config.sandbox.clone());
                let earlier = |batch| self.segment_with(batch, &shared).ok()?;
                match segment.convert_again(&settings, &sandbox, earlier) {
                    Ok(converted) => (kernel, sum) = (converted.kernel, converted.sum),
                    Err(damage) => {
                        self.remark(Remark::Unloadable(format!("batch {next}: {damage}")));
                        return Ok(());
                    }
                }
                let added = |(key, value)| Record { key, value: Some(value) };
                let all = kernel.records().into_iter().map(added);
                if !self.take_changes(all, &mut records, &mut key_files)? {
                    return Ok(());
                }
                continue;
            }
            match segment.replay(&mut kernel, &mut sum, end) {
                Ok(changes) => {
                    if !self.take_changes(changes, &mut records, &mut key_files)? {
                        return Ok(());
                    }
                }
                Err(mismatch) => {
                    self.remark(Remark::Unloadable(format!(
                        "batch {}: {mismatch}",
                        mismatch.batch
                    )));
                    return Ok(());
                }
            }
        }

        let (layer, files) = Layer::draft(
            |add| records.iter().for_each(|(key, value)| add(key, Some(value))),
            self.config.tuning.piece_bytes,
        );
        for (id, file) in files {
            if !self.put(&id.name(), file)? {
                return Ok(());
            }
        }
        let layers = vec![Layer { files: key_files.into_iter().collect(), ..layer }];
        if self.install(Manifest { kernel: self.config.kernel, checkpoint, summary, layers })? {
            self.remark(Remark::Replayed(end));
            // A kernel that was converted on the way would never let its keys out of memory.
            drop((kernel, records));
            self.load_own(at_least)?;
        }
        Ok(())
    }

    /// Writes the kernel's files at once, since they may not fit in memory together. Says whether there was room.
    fn take_changes(
        &mut self,
        changes: impl IntoIterator<Item = Record>,
        records: &mut BTreeMap<Bytes, Bytes>,
        files: &mut BTreeSet<PieceId>,
    ) -> Result<bool> {
        for Record { key, value } in changes {
            match (file_name(&key).map(PieceId::from), value) {
                (None, Some(value)) => _ = records.insert(key, value),
                (None, None) => _ = records.remove(&key),
                (Some(id), Some(content)) => {
                    if !self.put(&id.name(), content)? {
                        return Ok(false);
                    }
                    files.insert(id);
                    self.files.written().insert(id);
                }
                (Some(id), None) => {
                    files.remove(&id);
                    self.store.delete(&id.name())?;
                }
            }
        }
        Ok(true)
    }

    /// A forced recovery may have given up what lies beyond the kept checkpoint. If its manifest is lost, the first one
    /// that will do is taken, and the log says what came after.
    fn checkpoint_in_history(
        &mut self,
        at_least: BatchIndex,
    ) -> Result<Option<(Checkpoint, Summary)>> {
        let (kept, complete) = (self.kept.checkpoint.batch, self.history.complete_until());
        let mut spans = Vec::from_iter(
            self.history.overlapping(Span { first: BatchIndex(1), last: complete.max(at_least) }),
        );
        spans.retain(|span| (at_least..=complete).contains(&span.last));
        if kept > BatchIndex(0) {
            spans.retain(|span| span.last <= kept);
            spans.reverse();
        }
        for span in spans {
            if let Some((_, segment)) = self.read_segment(span)?
                && let (Some(root), Ok(summary)) = (segment.root(), segment.summary(span.last))
            {
                let history = summary.fingerprint();
                return Ok(Some((Checkpoint { batch: span.last, root, history }, summary)));
            }
        }
        Ok(None)
    }

    fn newborn(&self) -> Kernel {
        Restorer::with_files(self.files.clone())
            .finish(self.config.kernel, &self.config.settings, self.config.sandbox.clone())
            .expect("no records, no damage")
    }

    /// The inner error is the checkpoint's fault, the outer one this machine's.
    fn restore(
        &self,
        manifest: &Manifest,
        gives_up: &(dyn Fn() -> bool + Sync),
    ) -> Result<std::result::Result<(Kernel, RootSum), CheckpointError>> {
        let pieces = |id: PieceId| if gives_up() { Ok(None) } else { self.store.get(&id.name()) };
        let (settings, sandbox) = (&self.config.settings, &self.config.sandbox);
        match manifest.restore_with_help(settings, sandbox, &pieces, Some(self.files.clone()), 0) {
            Err(CheckpointError::Store(error)) => Err(error.into()),
            Err(CheckpointError::Machine(fault)) => Err(ArchiveError::Machine(fault)),
            other => Ok(other),
        }
    }

    fn loaded(&mut self, kernel: Kernel, sum: RootSum) -> Result {
        self.phase = Phase::Keeping(Box::new(Keeping::new(sum, &self.kept)));
        self.note_stored(&[])?;
        self.damaged.clear();
        *self.files.written() = self.kept.files().into_iter().collect();
        self.reported = None;
        self.report(Report::Loaded { kernel: Box::new(kernel), checkpoint: self.kept.checkpoint });
        self.begin_mending();
        // With nothing kept, what is here may be the first half of a transfer that the replica will ask for.
        if self.kept.layers.is_empty() { Ok(()) } else { self.collect_garbage() }
    }
}
