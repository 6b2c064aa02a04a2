//! Letting go of history that the shared store holds.
//!
//! The archive never talks to that store while it keeps a kernel, so an outage cannot slow it. It is told
//! how far the store has come, by its own [`Courier`](crate::Courier) or by a peer, and from then on
//! counts those batches as held. It deletes nothing on a peer's word.

use std::sync::Arc;

use crank_kernel::BatchIndex;

use super::{Archive, Phase, Remark, Result};
use crate::envelope::{self, Kind};
use crate::segment::{Segment, Span};
use crate::{Store, StoreError, reader};

/// Says how far the shared store has come, so that a restart during an outage knows it too.
pub(super) const STORED: &str = "stored";

const KIND: Kind = *b"CWST";

/// What a disk says of that. If the file is damaged, the peers or the courier will say it again.
pub(crate) fn stored(disk: &dyn Store) -> std::result::Result<BatchIndex, StoreError> {
    Ok(disk.get(STORED)?.and_then(|file| envelope::unwrap(KIND, &file).ok()).unwrap_or_default())
}

impl Archive {
    /// Tells it of its kernel's folder in the shared store. It reads there only as a last resort: to
    /// rebuild a checkpoint that no disk has.
    pub fn sharing(mut self, shared: Arc<dyn Store>) -> Self {
        self.shared = Some(shared);
        self
    }

    pub(super) fn recall_stored(&mut self) -> Result {
        self.history.set_stored(stored(&*self.store)?);
        Ok(())
    }

    /// Notes that the store holds every batch up to this one. Says whether there was room to.
    pub(super) fn note_stored(&mut self, through: BatchIndex) -> Result<bool> {
        let through = through.min(self.kept.checkpoint.batch);
        Ok(through <= self.history.stored() || self.set_stored(through)?)
    }

    /// What lies beyond a checkpoint that was loaded may be of a past that was given up.
    pub(super) fn doubt_stored(&mut self) -> Result {
        if self.history.stored() > self.kept.checkpoint.batch {
            self.history.set_stored(self.kept.checkpoint.batch);
            self.set_stored(self.kept.checkpoint.batch)?;
        }
        Ok(())
    }

    fn set_stored(&mut self, through: BatchIndex) -> Result<bool> {
        let room = self.put(STORED, envelope::wrap(KIND, &through))?;
        if room {
            self.history.set_stored(through);
        }
        Ok(room)
    }

    /// The courier has seen that the store holds every batch up to this one, and has just read some segments back.
    pub(super) fn prune(
        &mut self,
        stored: BatchIndex,
        compared: &[(BatchIndex, BatchIndex)],
    ) -> Result {
        if !matches!(self.phase, Phase::Keeping(_)) || !self.note_stored(stored)? {
            return Ok(());
        }
        // The newest segment stays in any case.
        let recent = self.config.tuning.local_batches.max(1);
        let through = stored.min(BatchIndex(self.kept.checkpoint.batch.0.saturating_sub(recent)));
        let mut pruned = None;
        let compared = compared.iter().map(|&(first, last)| Span { first, last });
        for span in compared.filter(|span| span.last <= through) {
            self.store.delete(&span.name())?;
            self.history.remove(span);
            pruned = Some(span.last);
        }
        let Some(last) = pruned else { return Ok(()) };
        self.remark(Remark::Pruned(last));
        self.forget_landmarks(last)
    }

    /// The segments in the shared store, or none if it cannot be reached.
    pub(super) fn shared_spans(&self) -> Vec<Span> {
        self.shared.iter().flat_map(|shared| reader::spans(&**shared)).flatten().collect()
    }

    pub(super) fn shared_segment(&self, span: Span) -> Option<Segment> {
        let file = self.shared.as_ref()?.get(&span.name()).ok()??;
        Segment::decode_as(self.config.kernel, span, &file).ok()
    }
}
