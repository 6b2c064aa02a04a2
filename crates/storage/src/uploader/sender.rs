//! Sends a replica's newest batches to the store's tail as they come.
//!
//! An [`Uploader`](super::Uploader)'s round can take long: it sends segments and landmarks, and reads files back. So
//! a [`TailSender`] works on a thread of its own, and goes on from the last segment that the store has, even past
//! later checkpoints. Once it knows the slots it only writes, and leaves checking and mending them to the uploader.

use std::sync::{Arc, Mutex, MutexGuard};

use crank_kernel::BatchIndex;
use crank_node::archive::Recorded;

use super::Result;
use super::tail_writer::TailWriter;
use crate::{Reader, Summary};

/// A larger backlog of segments is left to the uploader.
const BACKLOG_BYTES_MAX: usize = 256 << 20;

/// One replica's sender.
pub struct TailSender {
    local: Reader,
    progress: SharedProgress,
    writer: TailWriter,
    /// Consecutive batches that no segment in the store is known to have.
    batches: Vec<Recorded>,
}

/// What an uploader and its sender tell each other.
#[derive(Default)]
pub(super) struct Progress {
    /// The history up to the end of the store's segments, once that is known to be ours.
    pub base: Option<Summary>,
    /// The last batch that the sender has seen the store hold.
    pub sent: BatchIndex,
    /// Whether the sender's last turn left the store with every batch, unless the uploader has taken note of that.
    pub is_current: bool,
    /// Whether it has written anything since the uploader last asked.
    pub has_sent: bool,
}

#[derive(Clone, Default)]
pub(super) struct SharedProgress(Arc<Mutex<Progress>>);

impl SharedProgress {
    pub fn lock(&self) -> MutexGuard<'_, Progress> {
        self.0.lock().expect("nothing panics under it")
    }
}

impl TailSender {
    pub(super) fn new(local: Reader, progress: SharedProgress, writer: TailWriter) -> Self {
        Self { local, progress, writer, batches: Vec::new() }
    }

    /// Sends what the store lacks. `after` gives the released batches after a batch or the kept checkpoint,
    /// whichever is later. Returns the last batch, if the store now holds all up to it.
    pub fn send(
        &mut self,
        after: impl FnOnce(BatchIndex) -> Option<Vec<Recorded>>,
    ) -> Result<Option<BatchIndex>> {
        let sent = self.try_to_send(after);
        let mut progress = self.progress.lock();
        progress.has_sent |= self.writer.take_has_sent();
        progress.is_current = matches!(sent, Ok(Some(_)));
        progress.sent = *sent.as_ref().unwrap_or(&None).as_ref().unwrap_or(&progress.sent);
        sent
    }

    /// Lets go of its batches, while another replica sends.
    pub fn rest(&mut self) {
        self.batches = Vec::new();
        self.writer.forget_layout();
    }

    fn try_to_send(
        &mut self,
        after: impl FnOnce(BatchIndex) -> Option<Vec<Recorded>>,
    ) -> Result<Option<BatchIndex>> {
        let base = self.progress.lock().base.clone();
        let Some(base) = base else { return Ok(None) };
        self.batches.drain(..self.batches.partition_point(|it| it.index <= base.batch));
        if self.batches.first().is_some_and(|it| it.index != base.batch.next()) {
            self.batches.clear();
        }
        let Some(new) = after(self.end(&base)) else { return Ok(None) };
        let kept = self.local.manifest()?.map(|it| it.checkpoint.batch).unwrap_or_default();
        let through = new.first().map_or(kept, |it| BatchIndex(it.index.0 - 1));
        if !self.read_segments(&base, through, kept)? {
            self.rest();
            return Ok(None);
        }
        let end = self.end(&base);
        self.batches.extend(new.into_iter().filter(|it| it.index > end));
        Ok(self.writer.extend(&base, &self.batches)?.then(|| self.end(&base)))
    }

    /// Takes the batches up to one from this disk, since the log no longer gives them. Says whether it could.
    fn read_segments(
        &mut self,
        base: &Summary,
        through: BatchIndex,
        kept: BatchIndex,
    ) -> Result<bool> {
        let bytes = |batches: &[Recorded]| batches.iter().map(|it| it.batch.len()).sum::<usize>();
        while base.batch < kept && bytes(&self.batches) > BACKLOG_BYTES_MAX
            || self.end(base) < through
        {
            let (next, (_, spans)) = (self.end(base).next(), self.local.spans(kept)?);
            let span = spans.into_iter().find(|it| it.contains(next));
            let Some(span) = span.filter(|_| bytes(&self.batches) <= BACKLOG_BYTES_MAX) else {
                // Only the uploader's next segment makes it worth trying again.
                self.progress.lock().base.take_if(|it| it == base);
                return Ok(false);
            };
            let Ok(batches) = self.local.segment(span)?.batches() else { return Ok(false) };
            self.batches.extend(batches.into_iter().filter(|it| it.index >= next));
        }
        Ok(true)
    }

    fn end(&self, base: &Summary) -> BatchIndex {
        self.batches.last().map_or(base.batch, |it| it.index)
    }
}
