//! Trying again the segments that the disk could not read.
//!
//! Such an error may pass, and the segment may be the only copy. So it gets a second name in `given-up/` at once,
//! which neither a restart nor an erasure takes away. As soon as it can be read, it is history again.

use std::collections::BTreeSet;

use super::joining::{Fit, GIVEN_UP, aside};
use super::{Archive, Remark, Result};
use crate::segment::{self, Segment, Span};
use crate::{Store, UNREADABLE};

/// What such a second name ends in.
pub(super) const MARK: &str = "unreadable";

/// A read of a bad sector may take seconds, so only one segment is tried in so many ticks.
const TICKS_BETWEEN: u64 = 8;

/// The segments that have such a name.
pub(super) fn unread(store: &dyn Store) -> Result<BTreeSet<Span>> {
    let span = |name: &String| {
        let name = name.strip_suffix(MARK)?.strip_suffix('-')?;
        Span::parse(&name.replace(GIVEN_UP, segment::FOLDER))
    };
    Ok(store.list(GIVEN_UP)?.iter().filter_map(span).collect())
}

impl Archive {
    pub(super) fn reread(&mut self) -> Result {
        let turn = ((self.ticks / TICKS_BETWEEN) as usize).checked_rem(self.unread.len());
        let span = turn.and_then(|turn| self.unread.iter().nth(turn).copied());
        let Some(span) = span.filter(|_| self.ticks.is_multiple_of(TICKS_BETWEEN)) else {
            return Ok(());
        };
        if self.history.holding(span.first).is_some() || span.last > self.kept.checkpoint.batch {
            return Ok(());
        }
        // It has only its first name if there was no room for the second.
        let name = aside(span, MARK);
        let files = [self.store.get(&name)?, self.store.get(&span.name())?];
        let whole = files.iter().flatten().find_map(|file| {
            Some((file, Segment::decode_as(self.config.kernel, span, file).ok()?))
        });
        match whole {
            None if files.contains(&Some(UNREADABLE)) => return Ok(()),
            None => {}
            Some((file, segment)) => match self.fit(&segment)? {
                Fit::Wrong => {}
                Fit::Replaces(rivals) if self.fill_gap(span, file.clone(), &rivals)? => {
                    self.store.delete(&name)?;
                    self.remark(Remark::GapFilled(span.last));
                }
                Fit::Replaces(_) | Fit::Undecided => return Ok(()),
            },
        }
        self.unread.remove(&span);
        Ok(())
    }
}
