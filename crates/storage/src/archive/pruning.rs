//! Letting go of history that the shared store holds.
//!
//! The archive talks to that store only for a search while it keeps a kernel, so an outage cannot slow it otherwise. It is told
//! how far the store has come, by its own [`Uploader`](crate::Uploader) or by a peer, and from then on
//! counts those batches as held. It deletes nothing on a peer's word.

use std::sync::Arc;

use crank_kernel::BatchIndex;

use super::{Archive, Phase, Remark, Result, rereading};
use crate::segment::{self, Segment, Span};
use crate::stored::{STORED, Stored, Stretch};
use crate::{Store, StoreError, UNREADABLE, reader};

impl Archive {
    /// Tells it of its kernel's folder in the shared store. It goes there for a search, and when it keeps no
    /// kernel: to rebuild a checkpoint that no disk has, for a restore, and before it is erased.
    pub fn sharing(mut self, shared: Arc<dyn Store>) -> Self {
        self.shared = Some(shared);
        self
    }

    /// Whether it has been told of a shared store.
    pub fn is_sharing(&self) -> bool {
        self.shared.is_some()
    }

    /// Notes that the store holds some more batches, and forgets any beyond the kept checkpoint: those may be of a
    /// past that was given up.
    pub(super) fn note_stored(&mut self, stretches: &[Stretch]) -> Result {
        let mut stored = self.history.stored().clone();
        stretches.iter().for_each(|&stretch| stored.add(stretch));
        stored.truncate(self.kept.checkpoint.batch);
        if stored != *self.history.stored() {
            self.history.set_stored(stored);
            self.is_stored_unsaved = true;
        }
        self.save_stored()
    }

    /// Each tick tries again, if there was no room.
    pub(super) fn save_stored(&mut self) -> Result {
        if self.is_stored_unsaved {
            self.is_stored_unsaved = !self.put(STORED, self.history.stored().encode())?;
        }
        Ok(())
    }

    /// The uploader has seen that the store holds every batch up to this one, and has just read some segments back.
    /// Those may lie beyond a gap.
    pub(super) fn prune(
        &mut self,
        through: BatchIndex,
        compared: &[(BatchIndex, BatchIndex)],
    ) -> Result {
        if !matches!(self.phase, Phase::Keeping(_)) {
            return Ok(());
        }
        // The newest segment stays in any case.
        let old =
            self.kept.checkpoint.batch.0.saturating_sub(self.config.tuning.local_batches.max(1));
        let compared = compared.iter().map(|&(first, last)| Span { first, last });
        let due: Vec<_> = compared.filter(|span| span.last.0 <= old).collect();
        let mut stretches = vec![Stretch::through(through)];
        for &span in &due {
            if span.last > through
                && self.history.holding(span.last) == Some(span)
                && let Some((_, segment)) = self.read_segment(span)?
            {
                stretches.push(Stretch { span, before: segment.before().digest });
            }
        }
        // A full disk has room for the note only afterwards. If it is never written, the uploader finds it all again.
        self.note_stored(&stretches)?;
        let mut pruned = None;
        for span in due {
            if self.history.stored().holds(span.last) {
                self.store.delete(&span.name())?;
                self.history.remove(span);
                pruned = pruned.max(Some(span.last));
            }
        }
        let Some(last) = pruned else { return Ok(()) };
        self.remark(Remark::Pruned(last));
        self.forget_landmarks(last)?;
        self.save_stored()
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
        self.note_stored(&[Stretch::through(span.last)])?;
        if !self.is_stored_unsaved {
            self.store.delete(&span.name())?;
            self.history.remove(span);
            self.forget_landmarks(span.last)?;
        }
        Ok(())
    }

    /// Before an erasure, sets aside the segments that count as stored but cannot be read back from the store.
    /// No peer has fetched those, so they may be the last intact copies. Nor has any fetched one that failed to be read.
    /// Says whether it is done, which takes room and a folder that can be listed.
    pub(super) fn save_unconfirmed(&mut self) -> Result<bool> {
        let Some(names) = self.list(segment::FOLDER)? else { return Ok(false) };
        // If the note of how far the store has come cannot be read, any segment may have counted as stored.
        let noted = self.store.get(STORED)?.map(|file| Stored::decode(&file));
        let noted = noted.map(|noted| noted.map_or(BatchIndex(u64::MAX), |it| it.end()));
        // The peers may know of more than this replica does, and have fetched none of that either.
        let found = self.shared_spans().last().map(|span| span.last);
        let stored = self.shared.as_ref().and(noted).max(found).unwrap_or_default();
        let stored = stored.max(self.history.stored().end());
        let (mut is_reachable, mut room) = (true, true);
        for span in names.iter().filter_map(|name| Span::parse(name)) {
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
