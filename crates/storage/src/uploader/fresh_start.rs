//! Giving the store a checkpoint after a gap in its history.
//!
//! Nothing can be run across a gap, so without one all later segments would be of no use to a restore. The next landmark
//! may be far off, or never come. And one that is there may lack pieces, which were lost with the segments.

use std::collections::BTreeSet;

use crank_kernel::BatchIndex;

use super::{PATIENCE_ROUNDS, Result, Uploader, send_landmark};
use crate::checkpoint::{Manifest, PieceId};
use crate::reader;

/// What an uploader has sent of such a checkpoint.
#[derive(Default)]
pub(super) struct FreshStart {
    /// Its batch, once all of it is sent.
    batch: Option<BatchIndex>,
    pieces: BTreeSet<PieceId>,
    /// Until it looks for a later gap.
    rest_rounds: u32,
}

impl Uploader {
    /// Sends the kept checkpoint, unless it has sent one since the last gap. The store's segments must reach to there.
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
        if fresh.batch.unwrap_or_default() < gap_end {
            // If a merge has taken a piece meanwhile, the next round sends what the next checkpoint adds.
            if !send_landmark((&self.local, &*self.store), kept, &mut fresh.pieces)? {
                return Ok(());
            }
            fresh.batch = Some(kept.checkpoint.batch);
            fresh.pieces.clear();
        }
        fresh.rest_rounds = PATIENCE_ROUNDS;
        Ok(())
    }
}
