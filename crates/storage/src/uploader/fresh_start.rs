//! Giving the store a checkpoint after a gap in its history.
//!
//! Nothing can be run across a gap, so without one all later segments would be of no use to a restore. The next landmark
//! may be far off, or never come. And one that is there may lack pieces, which were lost with the segments.

use std::collections::BTreeSet;

use crank_kernel::BatchIndex;

use super::{PATIENCE_ROUNDS, Result, Uploader, send_landmark};
use crate::checkpoint::{Manifest, PieceId, landmark};
use crate::segment::Span;
use crate::{Rot, reader};

/// What an uploader has sent of such a checkpoint.
#[derive(Default)]
pub(super) struct FreshStart {
    /// The last one of which all was sent.
    sent: Option<Manifest>,
    pieces: BTreeSet<PieceId>,
    /// Whether the scrub has found anything that this has yet to look into.
    pub(super) is_wanted: bool,
    /// The files that it has found damaged since then, and that spoil the last one.
    damaged: BTreeSet<String>,
    /// Until it looks for a later gap.
    rest_rounds: u32,
}

impl FreshStart {
    /// Whether a restore from the last one needs a file.
    fn rests_on(&self, name: &str) -> bool {
        self.sent.as_ref().is_none_or(|sent| {
            let batch = sent.checkpoint.batch;
            Span::parse(name).is_some_and(|it| it.last > batch)
                || landmark::parse(name) == Some(batch)
                || PieceId::parse(name).is_some_and(|id| sent.pieces().any(|it| it == id))
        })
    }
}

impl Uploader {
    /// Hears what a scrub has found. The leader's next rounds see to it that a restore can begin after that.
    pub fn note_damage(&mut self, rot: &Rot) {
        let fresh = &mut self.fresh_start;
        fresh.is_wanted = true;
        if let Rot::File(name) | Rot::Unreadable(name, _) = rot
            && fresh.rests_on(name)
        {
            fresh.damaged.insert(name.clone());
        }
    }

    /// Sends the kept checkpoint, unless it has sent one since the last gap or damage. The store's segments must reach to there.
    pub(super) fn carry_fresh_start(&mut self, kept: &Manifest) -> Result<()> {
        let fresh = &mut self.fresh_start;
        if fresh.rest_rounds > 0 {
            fresh.rest_rounds -= 1;
            return Ok(());
        }
        let mut gap_end = kept.checkpoint.batch;
        for span in reader::spans(&*self.store)?.into_iter().rev() {
            if span.last == gap_end {
                gap_end = BatchIndex(span.first.0 - 1);
            }
        }
        let mut start = fresh.sent.as_ref().map(|it| it.checkpoint.batch).unwrap_or_default();
        if fresh.sent.is_some() && self.store.get(&landmark::name(start))?.is_none() {
            start = BatchIndex(0);
        }
        if start < gap_end || !fresh.damaged.is_empty() {
            // A landmark's files are only ever added, so a damaged one would stay.
            for name in kept.pieces().map(PieceId::name).filter(|it| fresh.damaged.contains(it)) {
                self.local.file(&name)?.map(|piece| self.store.put(&name, piece)).transpose()?;
            }
            // If a merge has taken a piece meanwhile, the next round sends what the next checkpoint adds.
            if !send_landmark((&self.local, &*self.store), kept, &mut fresh.pieces)? {
                return Ok(());
            }
            let name = landmark::name(kept.checkpoint.batch);
            if fresh.damaged.contains(&name) {
                self.store.put(&name, kept.encode())?;
            }
            *fresh = FreshStart { sent: Some(kept.clone()), ..FreshStart::default() };
        }
        (fresh.is_wanted, fresh.rest_rounds) = (false, PATIENCE_ROUNDS);
        Ok(())
    }
}
