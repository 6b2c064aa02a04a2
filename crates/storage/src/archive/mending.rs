//! Finding damage before it matters, and fetching what is damaged or missing.
//!
//! A damaged file is never deleted, only replaced: it may be the last copy, and mostly right.

use bytes::Bytes;
use crank_kernel::BatchIndex;
use crank_node::NodeId;

use super::download::{Download, Step};
use super::message::{Chunk, File};
use super::{Archive, Phase, Remark, Result};
use crate::checkpoint::{MANIFEST, PieceId};
use crate::segment::{Segment, Span};

#[derive(Default)]
pub(super) struct Mending {
    download: Option<Download>,
    /// Who last supplied a file.
    supplier: Option<NodeId>,
    /// One pass asks for each damaged piece, then for each gap. So a file that no peer has holds up no other.
    next_piece: usize,
    next_batch: BatchIndex,
    /// The nearest batch beyond the wanted segment that a peer has.
    beyond: Option<BatchIndex>,
    scrub: Scrub,
}

/// Takes turns between the checkpoint and the history, so that a long history does not delay the other.
#[derive(Default)]
struct Scrub {
    /// Bytes that were read and are not yet paid for in ticks.
    debt: usize,
    next_piece: usize,
    next_batch: BatchIndex,
}

impl Mending {
    pub fn note_denial(&mut self, file: File, next: Option<BatchIndex>) {
        if let File::Segment(wanted) = file
            && self.download.as_ref().is_some_and(|download| download.file() == file)
        {
            self.beyond = next.filter(|&next| next > wanted).into_iter().chain(self.beyond).min();
        }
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
        let found = self.store.get(&span.name())?.and_then(|file| {
            let segment = Segment::decode_as(self.config.kernel, span, &file).ok()?;
            Some((file, segment))
        });
        if found.is_none() {
            self.history.remove(span);
            self.remark(Remark::Damaged(span.name()));
        }
        Ok(found)
    }

    pub(super) fn found_damaged(&mut self, id: PieceId) {
        if self.damaged.insert(id) {
            self.remark(Remark::Damaged(id.name()));
        }
    }

    pub(super) fn tick_mending(&mut self) -> Result {
        if matches!(self.phase, Phase::Keeping(_)) {
            self.scrub()?;
        }
        match &mut self.mending.download {
            Some(download) => {
                let step = download.tick(&mut self.handled);
                self.step_mending(step)
            }
            None => {
                (self.mending.next_piece, self.mending.next_batch) = (0, BatchIndex(0));
                self.mend_next();
                Ok(())
            }
        }
    }

    pub(super) fn receive_for_mending(
        &mut self,
        peer: NodeId,
        file: File,
        chunk: Option<&Chunk>,
    ) -> Result {
        let Some(download) = &mut self.mending.download else { return Ok(()) };
        let is_intact = |bytes: &[u8]| match file {
            File::Piece(id) => id.names(bytes),
            File::Segment(batch) => Segment::decode(self.config.kernel, bytes)
                .is_ok_and(|segment| segment.span().contains(batch) && segment.batches().is_ok()),
        };
        let step = download.receive(peer, file, chunk, is_intact, &mut self.handled);
        self.step_mending(step)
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
            (_, File::Segment(_)) => {
                self.mending.next_batch = self.mending.beyond.unwrap_or(BatchIndex(u64::MAX));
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
            File::Segment(_) => {
                let span =
                    Segment::decode(self.config.kernel, &bytes).expect("it is intact").span();
                if !self.put(&span.name(), bytes)? {
                    return Ok(false);
                }
                self.history.insert(span);
                self.mending.next_batch = span.last.next();
                self.remark(Remark::GapFilled(span.last));
            }
        }
        Ok(true)
    }

    fn mend_next(&mut self) {
        self.mending.beyond = None;
        let piece = self.damaged.iter().nth(self.mending.next_piece).map(|&id| File::Piece(id));
        // Beyond the kept checkpoint the replica brings the batches itself.
        let gap = self.history.first_missing(self.mending.next_batch);
        let segment = (gap <= self.kept.checkpoint.batch).then_some(File::Segment(gap));
        if let Some(file) = piece.or(segment).filter(|_| !self.config.peers.is_empty()) {
            let (peers, first) = (&self.config.peers, self.mending.supplier);
            self.mending.download = Some(Download::start(file, peers, first, &mut self.handled));
        }
    }

    /// Reads on until it is ahead of its pace, or has come to the end of the history.
    fn scrub(&mut self) -> Result {
        let scrub = &mut self.mending.scrub;
        scrub.debt = scrub.debt.saturating_sub(self.config.tuning.scrub_bytes_per_tick);
        while self.mending.scrub.debt < self.config.tuning.scrub_bytes_per_tick {
            self.scrub_next()?;
            if self.mending.scrub.next_batch == BatchIndex(0) {
                break;
            }
        }
        Ok(())
    }

    /// Checks a file of the checkpoint and one of the history.
    fn scrub_next(&mut self) -> Result {
        let scrub = &mut self.mending.scrub;
        let piece = self.kept.pieces().nth(scrub.next_piece);
        scrub.next_piece = piece.map_or(0, |_| scrub.next_piece + 1);
        let span = self.history.at_or_after(scrub.next_batch);
        scrub.next_batch = span.map_or(BatchIndex(0), |span| span.last.next());

        match piece {
            Some(id) => {
                self.mending.scrub.debt += self.read_piece(id)?.map_or(0, |file| file.len())
            }
            None => self.scrub_manifest()?,
        }
        if let Some(span) = span {
            self.mending.scrub.debt += self.read_segment(span)?.map_or(0, |(file, _)| file.len());
        }
        Ok(())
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
