//! Letting go of history that the shared store holds.
//!
//! The archive never talks to that store while it keeps a kernel, so an outage cannot slow it. It is told
//! how far the store has come, by its own [`Courier`](crate::Courier) or by a peer, and from then on
//! counts those batches as held. It deletes nothing on a peer's word.

use std::sync::Arc;

use crank_kernel::BatchIndex;

use super::{Archive, Phase, Remark, Result, rereading};
use crate::envelope::{self, Kind};
use crate::segment::{Segment, Span};
use crate::{Store, StoreError, UNREADABLE, reader};

/// Says how far the shared store has come, so that a restart during an outage knows it too.
pub(super) const STORED: &str = "stored";

const KIND: Kind = *b"CWST";

/// What a disk says of that. If the file is damaged, the peers or the courier will say it again.
pub(crate) fn stored(disk: &dyn Store) -> std::result::Result<BatchIndex, StoreError> {
    Ok(disk.get(STORED)?.and_then(|file| envelope::unwrap(KIND, &file).ok()).unwrap_or_default())
}

impl Archive {
    /// Tells it of its kernel's folder in the shared store. It goes there only when it keeps no
    /// kernel: to rebuild a checkpoint that no disk has, for a restore, and before it is erased.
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

    /// Sees that the shared store holds a segment, and reads it back. This is for a restore, whose history may not
    /// fit on the disk. Says whether the store has it.
    pub fn deposit(&self, segment: &Segment) -> bool {
        let Some(shared) = &self.shared else { return false };
        let send = || shared.put_new(&segment.span().name(), segment.encode());
        let held = self
            .is_shared(segment)
            .and_then(|is_there| Ok(is_there || send().and_then(|_| self.is_shared(segment))?));
        held.inspect_err(|error| tracing::warn!("the history stays on this disk: {error}"))
            == Ok(true)
    }

    /// Deletes a segment that has just been [deposited](Self::deposit), as have all before it.
    pub fn leave_to_store(&mut self, span: Span) -> Result {
        if self.note_stored(span.last)? {
            self.store.delete(&span.name())?;
            self.history.remove(span);
            self.forget_landmarks(span.last)?;
        }
        Ok(())
    }

    /// Before an erasure, sets aside the segments that count as stored but cannot be read back from the store.
    /// No peer has fetched those, so they may be the last intact copies. Nor has any fetched one that failed to be read.
    /// Says whether there was room.
    pub(super) fn save_unconfirmed(&mut self) -> Result<bool> {
        // If the note of how far the store has come cannot be read, any segment may have counted as stored.
        let noted = self.store.get(STORED)?.map(|file| envelope::unwrap(KIND, &file));
        let noted = noted.map(|noted| noted.unwrap_or(BatchIndex(u64::MAX))).unwrap_or_default();
        let stored =
            self.history.stored().max(self.shared.as_ref().map(|_| noted).unwrap_or_default());
        let (mut is_reachable, mut room) = (true, true);
        for span in reader::spans(&*self.store)? {
            let ours = if span.last <= stored { self.read_segment(span)? } else { None };
            if let Some((_, ours)) = ours {
                let found = is_reachable.then(|| self.is_shared(&ours).ok()).flatten();
                is_reachable = found.is_some();
                room &= found == Some(true) || self.set_aside(&[span])?;
            } else if self.history.holding(span.first) != Some(span) && self.may_be_whole(span)? {
                room &= self.copy_aside(span, rereading::MARK)?;
            }
        }
        Ok(room)
    }

    fn may_be_whole(&self, span: Span) -> Result<bool> {
        let is_whole = |file: &[u8]| Segment::decode_as(self.config.kernel, span, file).is_ok();
        Ok(self.store.get(&span.name())?.is_some_and(|file| file == UNREADABLE || is_whole(&file)))
    }

    fn is_shared(&self, segment: &Segment) -> std::result::Result<bool, StoreError> {
        let (Some(shared), span) = (&self.shared, segment.span()) else { return Ok(false) };
        let theirs = |file| Segment::decode_as(self.config.kernel, span, file).ok();
        let file = shared.get(&span.name())?;
        Ok(file.as_deref().and_then(theirs).is_some_and(|it| it.digest() == segment.digest()))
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
