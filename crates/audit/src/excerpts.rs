//! Runs batches again for an index that lacks them.

use crank_kernel::{BatchIndex, KernelId};
use crank_node::excerpt::Excerpt;

use crate::cursor::Cursor;
use crate::{Auditor, Finding};

/// Enough that the restore is a small part of the work.
const CHECKPOINTS_BACK_MAX: usize = 16;

impl<'a> Auditor<'a> {
    /// The excerpts of a kernel's batches after one and up to another. Of a long stretch it gives only the end, from a
    /// checkpoint on. An error is the last item.
    pub fn excerpts(
        &self,
        kernel: KernelId,
        after: BatchIndex,
        until: BatchIndex,
    ) -> impl Iterator<Item = Result<Excerpt, Finding>> + use<'a> {
        let mut cursor = Some(self.history.outline(kernel).and_then(|outline| {
            // Each stretch is about as long as all that follows it, so the latest batches come soon.
            let later = outline.checkpoints.iter().filter(|&&it| it > until).count();
            let start = (0..later.clamp(1, CHECKPOINTS_BACK_MAX))
                .fold(until, |batch, _| outline.checkpoint_before(batch));
            self.cursor_after(kernel, start.max(after))
        }));
        std::iter::from_fn(move || {
            let open =
                cursor.take().filter(|it| !it.as_ref().is_ok_and(|it| it.batch() >= until))?;
            Some(open.and_then(|mut open| {
                let excerpt = next_excerpt(&mut open)?;
                cursor = Some(Ok(open));
                Ok(excerpt)
            }))
        })
    }
}

fn next_excerpt(cursor: &mut Cursor<'_>) -> Result<Excerpt, Finding> {
    let after = cursor.kernel.mark();
    let books = cursor.branch_books()?;
    let outputs = cursor.step(None)?;
    let outputs =
        outputs.ok_or_else(|| cursor.finding(after.batch.next(), "the history ends before it"))?;
    Ok(Excerpt::of(&outputs, [after, cursor.kernel.mark()], false).with_branch_books(books))
}
