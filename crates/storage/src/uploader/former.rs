//! Fetching what was left behind when the shared store was moved.
//!
//! Nodes go on writing to the old place, and pruning, from the moment of the copy until their restart. Those
//! segments are then only there.

use crank_kernel::BatchIndex;

use super::{Result, Uploader};
use crate::checkpoint::{Manifest, landmark};
use crate::segment::{Segment, Span};
use crate::{SharedStore, Store, reader};

impl Uploader {
    /// Tells it where the store lay before.
    pub fn moved_from(self, former: Vec<SharedStore>) -> Self {
        Self { former, ..self }
    }

    /// Copies the segments up to a batch that only a former place has. Says whether there were any.
    pub(super) fn fetch_left_behind(&self, through: BatchIndex) -> Result<bool> {
        let mut has_fetched = false;
        for former in self.former.iter().map(|it| it.kernel(self.kernel)) {
            // As a rule it has long been removed.
            let Ok(theirs) = reader::spans(&*former) else { continue };
            let held = reader::spans(&*self.store)?;
            let is_lacking = |span: &Span| {
                let next = held.get(held.partition_point(|it| it.last < span.first));
                span.last <= through && next.is_none_or(|it| it.first > span.last)
            };
            // The latest comes first, so that an export sees a gap until all have come.
            for span in theirs.into_iter().rev().filter(is_lacking) {
                let file = former.get(&span.name())?;
                let is_intact =
                    |file: &bytes::Bytes| Segment::decode_as(self.kernel, span, file).is_ok();
                let Some(file) = file.filter(is_intact) else { continue };
                self.shared.confirm_folder(self.kernel)?;
                self.fetch_landmark(&*former, span.last)?;
                self.store.put_new(&span.name(), file)?;
                has_fetched = true;
            }
        }
        Ok(has_fetched)
    }

    fn fetch_landmark(&self, former: &dyn Store, batch: BatchIndex) -> Result<()> {
        let Some(file) = former.get(&landmark::name(batch))? else { return Ok(()) };
        let Ok(manifest) = Manifest::decode(self.kernel, &file) else { return Ok(()) };
        for id in manifest.pieces() {
            let Some(piece) = former.get(&id.name())?.filter(|it| id.names(it)) else {
                return Ok(());
            };
            self.store.put_new(&id.name(), piece)?;
        }
        self.store.put_new(&landmark::name(batch), file)?;
        Ok(())
    }
}
