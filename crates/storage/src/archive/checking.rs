//! Reading the whole history once, when a replica is left as the only one.
//!
//! The others erase their copies as soon as it says that its history is whole, and the scrub may not have come by
//! for days. So they are not dismissed until it has read every segment.

use bytes::Bytes;
use crank_kernel::BatchIndex;
use crank_node::archive::Report;

use super::{Archive, Phase, Result};

/// A file that is there until that is done, so that a restart begins again.
pub(super) const UNCHECKED: &str = "unchecked";

impl Archive {
    /// It goes on even if the replica gets peers again, since those have none of its history yet.
    pub(super) fn begin_check(&mut self) -> Result {
        self.checked = Some(BatchIndex(0));
        self.check()?;
        // The replica waits for the end, however soon that comes.
        self.reported_checked = self.checked.is_none().then_some(BatchIndex(0));
        Ok(())
    }

    /// Its beginning comes before the order's other reports, and its progress after them, since that may have found damage.
    pub(super) fn report_check(&mut self) {
        if self.reported_checked.is_none() && self.checked.is_some() {
            self.reported_checked = Some(BatchIndex(0));
            self.handled.reports.insert(0, Report::Checking(self.reported_checked));
        }
        if std::mem::replace(&mut self.reported_checked, self.checked) != self.checked {
            self.report(Report::Checking(self.checked));
        }
    }

    /// Reads on, as fast as it would supply a peer.
    pub(super) fn check(&mut self) -> Result {
        let Some(mut checked) = self.checked else { return Ok(()) };
        let mut bytes = 0;
        while matches!(self.phase, Phase::Keeping(_))
            && bytes < self.config.tuning.supply_bytes_per_tick
        {
            let Some(span) = self.history.at_or_after(checked.next()) else {
                return self.end_check();
            };
            bytes += self.read_segment(span)?.map_or(1, |(file, _)| file.len());
            checked = span.last;
        }
        self.checked = Some(checked);
        if self.store.get(UNCHECKED)?.is_none() {
            self.put(UNCHECKED, Bytes::from_static(b"\n"))?;
        }
        Ok(())
    }

    pub(super) fn end_check(&mut self) -> Result {
        if self.checked.take().is_some() && self.store.get(UNCHECKED)?.is_some() {
            self.store.delete(UNCHECKED)?;
        }
        Ok(())
    }
}
