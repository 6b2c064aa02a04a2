//! Keeps a replica's history safe while the store holds another history of its kernel.
//!
//! That happens if a cluster was cloned with its addresses, and both reach the store. The store cannot tell which is
//! the true one, so neither replaces the other's files. Whichever comes second writes segments of its own into the
//! folder `beside/`, under names that hold their digests, and prunes nothing.

use std::collections::BTreeSet;

use crank_node::archive::Recorded;

use super::{Result, SEGMENTS_A_ROUND, TAIL_ROUNDS, Uploader};
use crate::segment::{Segment, Span};
use crate::{Summary, reader};

/// In a kernel's folder.
pub(crate) const FOLDER: &str = "beside";

/// What an uploader has written there.
#[derive(Default)]
pub(super) struct Beside {
    rounds: u32,
    segments: BTreeSet<Span>,
    /// Our history up to the last batch that it sent after a checkpoint.
    end: Option<Summary>,
}

impl Uploader {
    pub(super) fn carry_beside(
        &self,
        beside: &mut Beside,
        (kept, spans): (&Summary, &[Span]),
        tail: impl FnOnce() -> Vec<Recorded>,
    ) -> Result<()> {
        let is_new = |it: &&Span| it.last > self.reached() && !beside.segments.contains(it);
        for span in Vec::from_iter(spans.iter().filter(is_new).take(SEGMENTS_A_ROUND).copied()) {
            self.put_beside(&self.local.segment(span)?)?;
            beside.segments.insert(span);
        }
        if beside.rounds.is_multiple_of(TAIL_ROUNDS) {
            let mut end =
                beside.end.clone().filter(|it| it.batch > kept.batch).unwrap_or(kept.clone());
            let tail = tail();
            let batches = reader::batches_after(&end, &tail)?;
            if let Some(part) = Segment::interim(self.kernel, &mut end, batches) {
                self.put_beside(&part)?;
                beside.end = Some(end);
            }
        }
        beside.rounds += 1;
        Ok(())
    }

    fn put_beside(&self, segment: &Segment) -> Result<bool> {
        let Span { first, last } = segment.span();
        let name = format!("{FOLDER}/{:020}-{:020}-{}", first.0, last.0, segment.digest());
        Ok(self.store.put_new(&name, segment.encode())?)
    }
}
