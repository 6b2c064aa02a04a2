//! Telling history from the segments of a past that a forced recovery gave up.
//!
//! A segment is history only if its digest chain joins the kept checkpoint's. So that nobody has to read
//! the whole chain to know that, the archive keeps an invariant on disk: **up to the kept checkpoint no
//! segments overlap, each joins the one that begins right after it, and the last joins the checkpoint.**
//! Those between the last gap and the checkpoint are therefore history, and their names show which they are.
//! Those before a gap may be either. They are kept and given to peers, who check them in the same way.
//!
//! A segment that the chain contradicts is moved to another folder. It is the record of what was lost.

use crank_kernel::{BatchIndex, Era, Hash};

use super::{Archive, Remark, Result, rereading};
use crate::checkpoint::landmark;
use crate::segment::{self, Segment, Span};
use crate::{StoreError, Summary};

/// The folder for segments of another past, and for damaged ones that may be the last copies.
pub(super) const GIVEN_UP: &str = "given-up";

/// A segment's name there.
pub(super) fn aside(span: Span, mark: &str) -> String {
    format!("{}-{mark}", span.name().replace(segment::FOLDER, GIVEN_UP))
}

/// How a segment from a peer fits what is here.
pub(super) enum Fit {
    /// It is of another past.
    Wrong,
    /// It contradicts a segment here, and a gap lies between both and the checkpoint.
    Undecided,
    /// It may be written, once these segments, which it proves wrong, are set aside.
    Replaces(Vec<Span>),
}

impl Archive {
    pub(super) fn fit(&mut self, segment: &Segment) -> Result<Fit> {
        let span = segment.span();
        let rivals = self.rivals(span, segment.before())?;
        if self.is_only_way(span) {
            return Ok(if rivals.is_empty() { Fit::Replaces(rivals) } else { Fit::Undecided });
        }
        // What was left to the shared store beyond a gap is known to be history, like the checkpoint.
        if let Some(stretch) = self.history.stored().after(span.first)
            && stretch.span.first <= span.last.next()
        {
            let joins = stretch.span.first > span.last && stretch.before == segment.digest();
            return Ok(if joins { Fit::Replaces(rivals) } else { Fit::Wrong });
        }
        let next = self.intact_holding(span.last.next())?;
        let joined_after = self.history.last_missing(self.kept.checkpoint.batch);
        let after = match &next {
            _ if span.last == self.kept.checkpoint.batch => Some(&self.kept.summary),
            next => next.as_ref().map(Segment::before),
        };
        let joins = after.map(|after| after.digest == segment.digest());
        Ok(match joins {
            Some(true) if span.last == joined_after => Fit::Replaces(rivals),
            _ if span.last >= joined_after => Fit::Wrong,
            Some(true) | None if rivals.is_empty() => Fit::Replaces(rivals),
            _ => Fit::Undecided,
        })
    }

    /// Sets aside the segment that contradicts the history's digest at a batch, if one does. Says whether there was room.
    pub(super) fn make_way_for(&mut self, batch: BatchIndex, digest: Hash) -> Result<bool> {
        let rival = self.contradicting(batch, digest)?;
        Ok(self.set_aside(rival.as_slice())? && self.set_aside_damaged(batch)?)
    }

    /// Sets aside the file that holds a batch, if it is damaged. It cannot be compared with a new neighbour, yet its name
    /// would join that to the segments on its other side. Says whether there was room.
    pub(super) fn set_aside_damaged(&mut self, batch: BatchIndex) -> Result<bool> {
        let rotten = self.rotten.iter().copied().find(|span| span.contains(batch));
        let (Some(span), None) = (rotten, self.history.holding(batch)) else { return Ok(true) };
        let mark = if self.unread.contains(&span) { rereading::MARK } else { "damaged" };
        let room = self.copy_aside(span, mark)?;
        if room {
            self.store.delete(&span.name())?;
            self.rotten.remove(&span);
        }
        Ok(room)
    }

    /// Sets aside what is in the place of a segment that this replica has cut. All replicas cut the same
    /// segments, so any other is of a past that was given up. Says whether there was room.
    pub(super) fn make_way_for_own(&mut self, segment: &Segment) -> Result<bool> {
        let span = segment.span();
        let mut rivals: Vec<_> = self.history.overlapping(span).collect();
        if rivals == [span]
            && self.read_segment(span)?.is_none_or(|(_, it)| it.digest() == segment.digest())
        {
            rivals.clear();
        }
        self.set_aside(&rivals)
    }

    /// Before an erasure, sets aside what may be of a past that was given up, since no peer has taken that: the segments
    /// beyond the checkpoint and, once the kernel was reopened, those before a gap. Says whether there was room.
    pub(super) fn set_aside_unjoined(&mut self) -> Result<bool> {
        let kept = self.kept.checkpoint.batch;
        let was_reopened = self.kept.summary.era != Era::default();
        let gap = if was_reopened { self.history.last_missing(kept) } else { BatchIndex(0) };
        let stored = self.history.stored().through();
        let names = self.list(segment::FOLDER)?.unwrap_or_default();
        let spans = names.iter().filter_map(|name| Span::parse(name));
        let is_unjoined = |it: &Span| it.last > kept || (stored < it.last && it.last <= gap);
        // Most are only what a crash has left, so none is said to be of another past.
        for span in spans.filter(is_unjoined) {
            if !self.copy_aside_by_digest(span)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Says whether there was room.
    pub(super) fn set_aside(&mut self, spans: &[Span]) -> Result<bool> {
        for &span in spans {
            if !self.copy_aside_by_digest(span)? {
                // Even one that is damaged is still in the way.
                self.history.insert(span);
                return Ok(false);
            }
            self.store.delete(&landmark::name(span.last))?;
            self.store.delete(&span.name())?;
            self.history.remove(span);
            self.remark(Remark::SetAside(span.name()));
        }
        Ok(true)
    }

    fn copy_aside_by_digest(&mut self, span: Span) -> Result<bool> {
        let digest = self.read_segment(span)?.map(|(_, it)| it.digest().to_string());
        self.copy_aside(span, digest.as_deref().unwrap_or("damaged"))
    }

    /// Gives a segment a second name, outside the history. Says whether there was room.
    pub(super) fn copy_aside(&mut self, span: Span, mark: &str) -> Result<bool> {
        match self.store.copy(&span.name(), &aside(span, mark)) {
            Err(StoreError::Full) => {
                self.remark(Remark::DiskFull);
                Ok(false)
            }
            copied => Ok(copied.map(|_| true)?),
        }
    }

    /// The segments that overlap a span, or that do not lead to its start.
    fn rivals(&mut self, span: Span, before: &Summary) -> Result<Vec<Span>> {
        let mut rivals: Vec<_> =
            self.contradicting(before.batch, before.digest)?.into_iter().collect();
        rivals.extend(self.history.overlapping(span));
        rivals.dedup();
        Ok(rivals)
    }

    /// The segment that holds a batch, unless it ends with the digest that the history has there.
    fn contradicting(&mut self, batch: BatchIndex, digest: Hash) -> Result<Option<Span>> {
        let holder = self.intact_holding(batch)?;
        Ok(holder.filter(|it| it.digest() != digest).map(|it| it.span()))
    }

    fn intact_holding(&mut self, batch: BatchIndex) -> Result<Option<Segment>> {
        let Some(span) = self.history.holding(batch) else { return Ok(None) };
        Ok(self.read_segment(span)?.map(|(_, segment)| segment))
    }
}
