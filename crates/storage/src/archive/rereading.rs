//! Trying again the segments that the disk could not read.
//!
//! Such an error may pass, and the segment may be the only copy. So it gets a second name in `given-up/` at once,
//! which neither a restart nor an erasure takes away. As soon as it can be read, it is history again.

use std::collections::BTreeSet;

use crank_kernel::BatchIndex;

use super::joining::{Fit, GIVEN_UP, aside};
use super::{Archive, Phase, Remark, Result};
use crate::UNREADABLE;
use crate::segment::{self, Segment, Span};

/// What such a second name ends in.
pub(super) const MARK: &str = "unreadable";

/// A read of a bad sector may take seconds, so only one fails in so many ticks.
const TICKS_BETWEEN: u64 = 8;

/// The most that come back at once, so that checkpoints do not wait for long.
const SEGMENTS_A_TURN: usize = 64;

/// The segments that have such a name among these.
pub(super) fn unread(names: &[String]) -> BTreeSet<Span> {
    let span = |name: &String| {
        let name = name.strip_suffix(MARK)?.strip_suffix('-')?;
        Span::parse(&name.replace(GIVEN_UP, segment::FOLDER))
    };
    names.iter().filter_map(span).collect()
}

/// The name under which a segment is tried again.
pub(crate) fn retried_as(span: Span) -> String {
    aside(span, MARK)
}

impl Archive {
    /// Goes on, from a place that changes, for as long as it gets somewhere.
    pub(super) fn reread(&mut self) -> Result {
        if !self.ticks.is_multiple_of(TICKS_BETWEEN) {
            return Ok(());
        }
        let is_missed = |span: &Span| {
            self.history.holding(span.first).is_none()
                && (span.last <= self.kept.checkpoint.batch || self.is_only_way(*span))
        };
        let mut missed: Vec<_> = self.unread.iter().copied().filter(is_missed).collect();
        let turn = ((self.ticks / TICKS_BETWEEN) as usize).checked_rem(missed.len());
        missed.rotate_left(turn.unwrap_or(0));
        for span in missed.into_iter().take(SEGMENTS_A_TURN) {
            if !self.retry(span)? {
                break;
            }
            self.unread.remove(&span);
        }
        Ok(())
    }

    /// Whether it must load from this segment, with neither a manifest nor another member. The replay then checks each.
    pub(super) fn is_only_way(&self, span: Span) -> bool {
        let Phase::Loading(loading) = &self.phase else { return false };
        let is_alone = self.knows_peers && self.peers.len() == self.former.len();
        // A manifest that may yet be read could show that what lies beyond the log's start was given up.
        let can_wait = self.is_manifest_unread && span.first > loading.at_least;
        is_alone && self.kept.checkpoint.batch == BatchIndex(0) && !can_wait
    }

    /// Says whether that segment need not be tried again.
    fn retry(&mut self, span: Span) -> Result<bool> {
        // It has only its first name if there was no room for the second.
        let name = retried_as(span);
        let files = [self.store.get(&name)?, self.store.get(&span.name())?];
        let whole = files.iter().flatten().find_map(|file| {
            Some((file, Segment::decode_as(self.config.kernel, span, file).ok()?))
        });
        match whole {
            None if files.contains(&Some(UNREADABLE)) => return Ok(false),
            None => {}
            Some((file, segment)) => match self.fit(&segment)? {
                Fit::Wrong => {}
                Fit::Replaces(rivals) if self.fill_gap(span, file.clone(), &rivals)? => {
                    self.store.delete(&name)?;
                    self.remark(Remark::GapFilled(span.last));
                }
                Fit::Replaces(_) | Fit::Undecided => return Ok(false),
            },
        }
        Ok(true)
    }
}
