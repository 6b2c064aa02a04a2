//! Reading the whole history once, when a replica is left as the only one.
//!
//! The others erase their copies as soon as it says that its history is whole, and the scrub may not have come by
//! for days. So they are not dismissed until it has read every segment.

use bytes::Bytes;

use super::{Archive, Phase, Result};

/// A file that is there until that is done, so that a restart begins again.
pub(super) const UNCHECKED: &str = "unchecked";

impl Archive {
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
