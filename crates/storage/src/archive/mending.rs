//! Finding damage before it matters, and fetching what is damaged or missing.
//!
//! A damaged segment is replaced or moved aside, and never just deleted: it may be the last copy, and mostly right.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::BatchIndex;
use crank_node::NodeId;

use super::download::{Download, Step};
use super::joining::Fit;
use super::message::{Chunk, File};
use super::{Archive, Handled, Phase, Remark, Result, rereading};
use crate::checkpoint::{MANIFEST, PieceId};
use crate::segment::{Segment, Span};
use crate::store::UNREADABLE;
use crate::stored::Stretch;

#[derive(Default)]
pub(super) struct Mending {
    download: Option<Download>,
    /// Who last supplied a file, and so is likely to be up.
    pub supplier: Option<NodeId>,
    /// One pass asks for each damaged piece, then for each gap. So a file that no peer has holds up no other.
    next_piece: usize,
    next_batch: BatchIndex,
    /// The nearest batch, from the wanted one on, that a peer has or is yet to archive.
    beyond: Option<BatchIndex>,
    /// A peer has found the wanted batch to be lost. So those that are silent now have denied having it.
    is_known_lost: bool,
    /// Gaps that every peer has too: where each begins, and the batch after it. They are still asked
    /// for, but not waited for.
    lost: BTreeMap<BatchIndex, BatchIndex>,
    scrub: Scrub,
}

/// The history, the checkpoint and the landmarks each have a share of the pace, so that none delays another.
#[derive(Default)]
struct Scrub {
    /// For each of them, the bytes that were read and are not yet paid for in ticks.
    debts: [usize; 3],
    /// The bytes of history that were written since the last tick. As many more are read, or a pass might never end.
    written: usize,
    next_piece: usize,
    next_batch: BatchIndex,
}

impl Mending {
    pub fn note_denial(
        &mut self,
        file: File,
        next: Option<BatchIndex>,
        lost_before: Option<BatchIndex>,
    ) {
        if let File::Segment(wanted) = file
            && self.download.as_ref().is_some_and(|download| download.file() == file)
        {
            let ends = next.into_iter().chain(lost_before).filter(|&end| end >= wanted);
            self.beyond = ends.chain(self.beyond).min();
            self.is_known_lost |= lost_before.is_some();
        }
    }

    /// Somebody has these batches after all, so they are waited for again.
    fn found(&mut self, span: Span) {
        self.lost.retain(|&gap, _| !span.contains(gap));
        for (_, after) in self.lost.range_mut(..span.first) {
            *after = span.first.min(*after);
        }
    }

    /// The batch after the gap, if a segment is one that nobody has.
    pub fn lost_before(&self, file: File) -> Option<BatchIndex> {
        let File::Segment(batch) = file else { return None };
        self.lost.get(&batch).copied()
    }
}

impl Archive {
    /// A piece, if it is intact. Finding out otherwise has it mended.
    pub(super) fn read_piece(&mut self, id: PieceId) -> Result<Option<Bytes>> {
        let file = self.store.get(&id.name())?.filter(|file| id.names(file));
        if file.is_some() {
            self.damaged.remove(&id);
        } else if self.kept.pieces().any(|kept| kept == id) {
            self.found_damaged(id);
        }
        Ok(file)
    }

    /// A segment and its file, if it is intact. Finding out otherwise has it mended.
    pub(super) fn read_segment(&mut self, span: Span) -> Result<Option<(Bytes, Segment)>> {
        let file = self.store.get(&span.name())?;
        let is_unreadable = file == Some(UNREADABLE);
        let found = file.and_then(|file| {
            let segment = Segment::decode_as(self.config.kernel, span, &file).ok()?;
            Some((file, segment))
        });
        if found.is_none() {
            self.history.remove(span);
            self.remark(Remark::Damaged(span.name()));
            self.unread.extend(is_unreadable.then_some(span));
            // No peer replaces one that the shared store has, and it would be in the uploader's way.
            let is_stored = self.history.stored().holds(span.last);
            let mark = if is_unreadable { rereading::MARK } else { "damaged" };
            let is_aside = (is_unreadable || is_stored) && self.copy_aside(span, mark)?;
            if is_aside && is_stored {
                self.store.delete(&span.name())?;
            } else {
                self.rotten.insert(span);
            }
        }
        Ok(found)
    }

    pub(super) fn found_damaged(&mut self, id: PieceId) {
        if self.damaged.insert(id) {
            self.remark(Remark::Damaged(id.name()));
        }
    }

    pub(super) fn tick_mending(&mut self) -> Result {
        // A former member has no kernel, and a replica that loads one may have only its history to make it from.
        self.reread()?;
        if matches!(self.phase, Phase::Keeping(_)) {
            self.scrub()?;
        }
        match &mut self.mending.download {
            Some(download) => {
                let step = download.tick(&mut self.handled);
                self.step_mending(step)
            }
            None => {
                self.begin_mending();
                Ok(())
            }
        }
    }

    /// What was found missing while there was nobody to ask is asked for at once.
    pub(super) fn meet(&mut self, members: Vec<NodeId>, former: Vec<NodeId>) -> Result {
        // After a restart, former members are named only if it may have missed that they left.
        let had_peers = if self.knows_peers {
            self.peers.len() > self.former.len()
        } else {
            !former.is_empty()
        };
        let is_left_alone = members.is_empty() && had_peers;
        self.peers = [members, former.clone()].concat();
        (self.former, self.knows_peers) = (former, true);
        if is_left_alone {
            self.begin_check()?;
        }
        if matches!(self.phase, Phase::Keeping(_)) {
            self.begin_mending();
        }
        Ok(())
    }

    /// Begins a pass over all that is missing, unless one is under way.
    pub(super) fn begin_mending(&mut self) {
        if self.mending.download.is_none() {
            (self.mending.next_piece, self.mending.next_batch) = (0, BatchIndex(0));
            self.mend_next();
        }
    }

    /// The first batch up to the kept checkpoint that is not here, and that a peer may have.
    pub(super) fn lacking(&self) -> Option<BatchIndex> {
        let mut gap = self.history.first_missing(BatchIndex(1));
        while let Some(&after) = self.mending.lost.get(&gap) {
            gap = self.history.first_missing(after);
        }
        let is_alone = self.knows_peers && self.peers.is_empty();
        (gap <= self.kept.checkpoint.batch && !is_alone).then_some(gap)
    }

    /// A peer says that the shared store holds a stretch of the history.
    pub(super) fn skip_stored(&mut self, stretch: Stretch) -> Result {
        let is_moot = |download: &mut Download| matches!(download.file(), File::Segment(batch) if stretch.span.contains(batch));
        if self.mending.download.take_if(is_moot).is_some()
            && self.make_way_for(BatchIndex(stretch.span.first.0 - 1), stretch.before)?
        {
            self.note_stored(&[stretch])?;
            self.mending.found(stretch.span);
            self.mend_next();
        }
        Ok(())
    }

    pub(super) fn receive_for_mending(
        &mut self,
        peer: NodeId,
        file: File,
        chunk: Option<&Chunk>,
    ) -> Result {
        let Some(mut download) = self.mending.download.take() else { return Ok(()) };
        let (mut out, mut failure) = (Handled::default(), None);
        let is_usable = |bytes: &[u8]| {
            self.is_usable(file, bytes).map_err(|error| failure = Some(error)).unwrap_or(false)
        };
        let step = download.receive(peer, file, chunk, is_usable, &mut out);
        self.handled.reports.extend(out.reports);
        self.handled.remarks.extend(out.remarks);
        self.mending.download = Some(download);
        failure.map_or_else(|| self.step_mending(step), Err)
    }

    /// Whether a peer's file is the wanted one, intact, and not known to be of another past.
    fn is_usable(&mut self, file: File, bytes: &[u8]) -> Result<bool> {
        Ok(match file {
            File::Piece(id) => id.names(bytes),
            File::Segment(batch) => match Segment::decode(self.config.kernel, bytes) {
                Ok(segment) => {
                    segment.span().contains(batch)
                        && segment.batches_within(self.config.tuning.segment_bytes).is_ok()
                        && !matches!(self.fit(&segment)?, Fit::Wrong)
                }
                Err(_) => false,
            },
        })
    }

    fn step_mending(&mut self, step: Step) -> Result {
        let ended = self.mending.download.take_if(|_| !matches!(step, Step::Waiting));
        let Some(file) = ended.map(|download| download.file()) else { return Ok(()) };
        match (step, file) {
            (Step::Done(bytes, supplier), _) => {
                self.mending.supplier = Some(supplier);
                if !self.mend(file, bytes)? {
                    return Ok(());
                }
            }
            // The peers have cut their checkpoints another way, so it takes a whole one of theirs. That
            // costs the kernel in memory, so it is not done while any peer is out of reach.
            (Step::Failed { all_denied: true }, File::Piece(id))
                if self.damaged.contains(&id) && matches!(self.phase, Phase::Keeping(_)) =>
            {
                self.give_up(format!("{} is damaged, and no peer has it", id.name()));
            }
            (_, File::Piece(_)) => self.mending.next_piece += 1,
            (step, File::Segment(gap)) => {
                let ours = self.history.resumes_after(gap);
                let end = self.kept.checkpoint.batch.next();
                let after = self.mending.beyond.into_iter().chain(ours).fold(end, Ord::min);
                if (matches!(step, Step::Failed { all_denied: true }) || self.mending.is_known_lost)
                    && self.is_member
                    && after > gap
                    && self.mending.lost.insert(gap, after).is_none()
                {
                    self.remark(Remark::HistoryLost(gap));
                }
                self.mending.next_batch = if after > gap { after } else { end };
            }
        }
        self.mend_next();
        Ok(())
    }

    /// Says whether there was room.
    fn mend(&mut self, file: File, bytes: Bytes) -> Result<bool> {
        match file {
            File::Piece(id) => {
                if !self.put(&id.name(), bytes)? {
                    return Ok(false);
                }
                self.damaged.remove(&id);
                self.remark(Remark::PieceMended);
            }
            File::Segment(gap) => {
                let segment = Segment::decode(self.config.kernel, &bytes).expect("it is intact");
                let span = segment.span();
                self.mending.next_batch = span.last.next();
                let Fit::Replaces(rivals) = self.fit(&segment)? else {
                    // A later pass decides, once the gaps after it are filled. If one never is, none can.
                    if self.mending.lost.range(span.last.next()..).next().is_some() {
                        self.mending.lost.insert(gap, span.last.next());
                    }
                    return Ok(true);
                };
                if !self.fill_gap(span, bytes, &rivals)? {
                    return Ok(false);
                }
                if let Some(rival) = rivals.first() {
                    self.mending.next_batch = rival.first;
                }
                self.handled.fetched += 1;
                self.remark(Remark::GapFilled(span.last));
            }
        }
        Ok(true)
    }

    /// Writes a segment in the place of those that it proves wrong. Says whether there was room.
    pub(super) fn fill_gap(&mut self, span: Span, file: Bytes, rivals: &[Span]) -> Result<bool> {
        self.mending.found(span);
        let room = self.set_aside(rivals)?
            && self.set_aside_damaged(BatchIndex(span.first.0 - 1))?
            && self.set_aside_damaged(span.last.next())?
            && self.put(&span.name(), file)?;
        if room {
            self.rotten.remove(&span);
            self.history.insert(span);
        }
        Ok(room)
    }

    /// This replica has cut a segment itself.
    pub(super) fn note_written(&mut self, span: Span, bytes: usize) {
        self.mending.scrub.written += bytes;
        self.mending.found(span);
        self.history.insert(span);
    }

    fn mend_next(&mut self) {
        (self.mending.beyond, self.mending.is_known_lost) = (None, false);
        let piece = self.damaged.iter().nth(self.mending.next_piece).map(|&id| File::Piece(id));
        // Beyond the kept checkpoint the replica brings the batches itself.
        let gap = self.history.first_missing(self.mending.next_batch);
        let segment = (gap <= self.kept.checkpoint.batch).then_some(File::Segment(gap));
        if self.peers.is_empty() {
            if self.is_member
                && segment.is_some()
                && self.mending.lost.insert(gap, gap.next()).is_none()
            {
                self.remark(Remark::HistoryLost(gap));
            }
        } else if let Some(file) = piece.or(segment) {
            let (peers, first) = (&self.peers, self.mending.supplier);
            self.mending.download = Some(Download::start(file, peers, first, &mut self.handled));
        }
    }

    /// Reads on in each kind of file until it is ahead of that kind's pace, or a step reads nothing.
    fn scrub(&mut self) -> Result {
        type ReadNext = fn(&mut Archive) -> Result<usize>;
        let kinds: [(ReadNext, usize); 3] =
            [(Self::scrub_segment, 2), (Self::scrub_piece, 4), (Self::scrub_landmark, 4)];
        let free = [std::mem::take(&mut self.mending.scrub.written), 0, 0];
        for (kind, (read_next, divisor)) in kinds.into_iter().enumerate() {
            let share = self.config.tuning.scrub_bytes_per_tick.div_ceil(divisor);
            let mut debt = self.mending.scrub.debts[kind].saturating_sub(share);
            while debt < share + free[kind] {
                match read_next(self)? {
                    0 => break,
                    bytes => debt += bytes,
                }
            }
            self.mending.scrub.debts[kind] = debt.saturating_sub(free[kind]);
        }
        Ok(())
    }

    /// Checks the next segment, and says how much was read: nothing at the end of a pass.
    fn scrub_segment(&mut self) -> Result<usize> {
        let span = self.history.at_or_after(self.mending.scrub.next_batch);
        self.mending.scrub.next_batch = span.map_or(BatchIndex(0), |span| span.last.next());
        let Some(span) = span else { return Ok(0) };
        Ok(self.read_segment(span)?.map_or(1, |(file, _)| file.len()))
    }

    /// The same for the checkpoint, whose pass ends with its manifest.
    fn scrub_piece(&mut self) -> Result<usize> {
        let scrub = &mut self.mending.scrub;
        let piece = self.kept.pieces().nth(scrub.next_piece);
        scrub.next_piece = piece.map_or(0, |_| scrub.next_piece + 1);
        let Some(id) = piece else { return self.scrub_manifest().map(|()| 0) };
        Ok(self.read_piece(id)?.map_or(1, |file| file.len()))
    }

    fn scrub_manifest(&mut self) -> Result {
        let file = self.kept.encode();
        if !self.kept.layers.is_empty() && self.store.get(MANIFEST)?.as_ref() != Some(&file) {
            self.remark(Remark::Damaged(MANIFEST.into()));
            self.put(MANIFEST, file)?;
        }
        Ok(())
    }
}
