//! A kernel that moves through its history, and compares as it goes.

use std::collections::VecDeque;

use crank_kernel::{
    Batch, BatchIndex, BranchBooks, Fault, Kernel, KernelId, Observer, Outputs, RootSum,
};
use crank_node::archive::Recorded;
use crank_storage::segment::Span;

use crate::{Auditor, Finding, Outline};

/// Holds a kernel's state and one segment.
pub(crate) struct Cursor<'a> {
    auditor: Auditor<'a>,
    pub id: KernelId,
    pub kernel: Kernel,
    pub outline: Outline,
    /// Kept up only where roots are compared, since that costs about a tenth more.
    sum: Option<RootSum>,
    /// What is left of the segment under way.
    ahead: VecDeque<Recorded>,
    /// The first of those, if it has been decoded.
    next: Option<Batch>,
    /// The root that the segment gives for its end.
    root: Option<crank_kernel::Hash>,
}

impl<'a> Auditor<'a> {
    /// A cursor at a checkpoint, or at batch 0, that compares every chain hash.
    pub(crate) fn cursor(&self, id: KernelId, at: BatchIndex) -> Result<Cursor<'a>, Finding> {
        Ok(Cursor { sum: None, ..self.strict_cursor(id, at)? })
    }

    /// One that compares every state root too.
    pub(crate) fn strict_cursor(
        &self,
        id: KernelId,
        at: BatchIndex,
    ) -> Result<Cursor<'a>, Finding> {
        let outline = self.history.outline(id)?;
        let at = at.max(outline.seam);
        if outline.span(at).is_some_and(|span| span.last != at) {
            return Err(Finding::in_checkpoint(id, at, "no segment ends with it"));
        }
        let (kernel, sum) = match at == outline.seam && !outline.checkpoints.contains(&at) {
            true => self.history.first_state(id, self.sandbox)?,
            false => self.history.restore(id, at, self.sandbox, self.helpers())?,
        };
        let (ahead, next, root) = Default::default();
        Ok(Cursor { auditor: *self, id, kernel, outline, sum: Some(sum), ahead, next, root })
    }

    /// A cursor that has just run the given batch, or the last if there is none so late.
    pub(crate) fn cursor_after(&self, id: KernelId, at: BatchIndex) -> Result<Cursor<'a>, Finding> {
        let outline = self.history.outline(id)?;
        let (from, at) = (outline.checkpoint_by(at), at.min(outline.end()));
        self.progress.expect(at.0.saturating_sub(from.0));
        let mut cursor = self.cursor(id, from)?;
        cursor.run_to(at, None)?;
        Ok(cursor)
    }
}

impl Cursor<'_> {
    /// The last batch that was run.
    pub fn batch(&self) -> BatchIndex {
        self.kernel.batch()
    }

    /// The batch that comes next, unless the history ends here.
    pub fn peek(&mut self) -> Result<Option<&Batch>, Finding> {
        let index = self.batch().next();
        if self.ahead.is_empty() {
            let Some(span) = self.outline.span(index) else { return Ok(None) };
            let segment = self.auditor.history.segment(self.id, span)?;
            let batches = segment.batches().map_err(|damage| self.finding(index, damage))?;
            self.ahead = batches.into_iter().skip_while(|it| it.index < index).collect();
            self.root = segment.root();
        }
        if self.next.is_none() {
            let misplaced =
                || self.finding(index, "it is from before an upgrade, yet follows that");
            let recorded = self.ahead.front().ok_or_else(misplaced)?;
            let decoded = Batch::decode(&recorded.batch);
            self.next = Some(decoded.map_err(|fault| self.finding(index, fault))?);
        }
        Ok(self.next.as_ref())
    }

    /// What the kernel's branches own, if the next batch takes a cut.
    pub fn branch_books(&mut self) -> Result<Option<BranchBooks>, Finding> {
        self.peek()?;
        let Some(next) = &self.next else { return Ok(None) };
        self.kernel.branch_books_before(next).map_err(|fault| self.fault(fault))
    }

    /// Runs the next batch, unless the history ends here.
    pub fn step(
        &mut self,
        observer: Option<&mut (dyn Observer + '_)>,
    ) -> Result<Option<Outputs>, Finding> {
        self.peek()?;
        let (Some(batch), Some(recorded)) = (self.next.take(), self.ahead.pop_front()) else {
            return Ok(None);
        };
        let outputs = match observer {
            Some(observer) => self.kernel.run_observed(&batch, observer),
            None => self.kernel.run(&batch),
        };
        let outputs = outputs.map_err(|fault| self.finding(recorded.index, fault))?;
        if outputs.hash != recorded.hash {
            let words =
                format!("replay gives hash {}, the history {}", outputs.hash, recorded.hash);
            return Err(self.finding(recorded.index, words));
        }
        if self.ahead.is_empty() {
            self.end_segment()?;
        }
        self.auditor.progress.advance(1);
        Ok(Some(outputs))
    }

    /// Runs up to and including a batch, or to the end.
    pub fn run_to(
        &mut self,
        batch: BatchIndex,
        mut observer: Option<&mut (dyn Observer + '_)>,
    ) -> Result<(), Finding> {
        while self.batch() < batch && self.step(observer.as_deref_mut())?.is_some() {}
        Ok(())
    }

    /// Says that the kernel, where it stands, could not answer.
    pub fn fault(&self, fault: Fault) -> Finding {
        self.finding(self.batch(), fault)
    }

    pub fn finding(&self, batch: BatchIndex, error: impl ToString) -> Finding {
        let file = self.outline.span(batch).map(Span::name).unwrap_or_default();
        Finding::in_file(self.id, batch, &file, error)
    }

    fn end_segment(&mut self) -> Result<(), Finding> {
        // Taken even where it is not wanted, or the kernel's lists of changes would only grow.
        let (delta, batch) = (self.kernel.checkpoint(), self.batch());
        let Some(sum) = &mut self.sum else { return Ok(()) };
        delta.add_to(sum);
        let ours = sum.root();
        let differs = |theirs| format!("replay gives root {ours}, the history {theirs}");
        if let Some(theirs) = self.root.filter(|theirs| *theirs != ours) {
            return Err(self.finding(batch, differs(theirs)));
        }
        if self.outline.checkpoints.binary_search(&batch).is_ok() {
            let theirs = self.auditor.history.manifest(self.id, batch)?.checkpoint.root;
            if theirs != ours {
                return Err(Finding::in_checkpoint(self.id, batch, differs(theirs)));
            }
        }
        Ok(())
    }
}
