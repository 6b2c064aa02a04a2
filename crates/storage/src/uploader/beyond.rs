//! Carrying on past a segment that was lost everywhere before it was sent.
//!
//! Later segments go to their usual places, and are compared and pruned as usual. But `stored` stays before the
//! gap, so replicas go on asking for that segment, and former members keep their data. If it turns up, it is sent
//! from here too, and the uploader then finds the store whole.

use std::collections::BTreeSet;

use super::{PATIENCE_ROUNDS, Result, SEGMENTS_A_ROUND, Uploader, UploaderError};
use crate::checkpoint::Manifest;
use crate::reader;
use crate::segment::{Segment, Span};

/// What an uploader knows of the segments here that lie beyond its `stored`.
#[derive(Default)]
pub(super) struct Beyond {
    /// They are history, and the store has them.
    pub sent: BTreeSet<Span>,
    /// They lie before a gap and a reopening, and so may be of a past that was given up.
    doubted: BTreeSet<Span>,
    /// For how many rounds it has left the next to the leader.
    waited: u32,
}

impl Uploader {
    pub(super) fn carry_beyond(
        &mut self,
        leads: bool,
        kept: &Manifest,
        spans: &[Span],
        spares: &[Span],
    ) -> Result<()> {
        let (stored, reached) = (self.local.stored()?, self.reached());
        let here: BTreeSet<_> = spares.iter().chain(spans).copied().collect();
        self.beyond.sent.retain(|span| here.contains(span));
        let following =
            |span: Span| stored.after(span.last).filter(|it| it.span.first == span.last.next());
        let is_open = |&span: &Span| {
            (reached.next()..=kept.checkpoint.batch).contains(&span.last)
                && !self.beyond.sent.contains(&span)
                && (!self.beyond.doubted.contains(&span)
                    || following(span).is_some()
                    || spans.contains(&span))
        };
        let mut left = SEGMENTS_A_ROUND;
        for span in here.iter().copied().filter(is_open).collect::<Vec<_>>() {
            // If it is damaged, the scrub sees to that.
            let Ok(segment) = self.local.segment(span) else { continue };
            // An era has only one past.
            let is_history = spans.contains(&span)
                || following(span).is_some_and(|it| it.before == segment.digest())
                || segment.summary(span.last).is_ok_and(|it| it.era == kept.summary.era);
            if !is_history {
                self.beyond.doubted.insert(span);
                continue;
            }
            if left == 0 || !self.deliver_beyond(&segment, leads)? {
                break;
            }
            self.beyond.sent.insert(span);
            left -= 1;
        }
        Ok(())
    }

    /// Says whether the store now holds a segment.
    fn deliver_beyond(&mut self, segment: &Segment, leads: bool) -> Result<bool> {
        let span = segment.span();
        if self.holds(span, segment.digest())? {
            self.beyond.waited = 0;
            return Ok(true);
        }
        self.beyond.waited += 1;
        if !leads && self.beyond.waited <= PATIENCE_ROUNDS {
            return Ok(false);
        }
        // Readers go by names, so nothing of another past may overlap it or lead to it.
        for theirs in reader::spans(&*self.store)? {
            if theirs.last.next() == span.first {
                self.holds(theirs, segment.before().digest)?;
            } else if theirs != span && theirs.first <= span.last && span.first <= theirs.last {
                return Err(UploaderError::Occupied(theirs));
            }
        }
        self.deliver_landmark(span.last)?;
        self.store.put_new(&span.name(), segment.encode())?;
        self.holds(span, segment.digest())
    }
}
