//! The batches that a recovery has given up. The history keeps each in an [echo](RecoveryInput::Echo) of the same number.

use std::collections::BTreeMap;

use crank_kernel::{
    Batch, BatchIndex, Era, Fault, Hash, Input, KernelId, Outputs, RecoveryInput, Redo, RequestId,
};
use crank_storage::segment::Span;

use crate::cursor::Cursor;
use crate::{Auditor, Finding};

impl Auditor<'_> {
    /// The hash that a batch had before a recovery gave it up, if one has.
    pub(crate) fn former_hash(
        &self,
        kernel: KernelId,
        index: BatchIndex,
    ) -> Result<Option<Hash>, Finding> {
        let Some(span) = self.history.outline(kernel)?.span(index) else { return Ok(None) };
        let batch = self.batches_in(kernel, span)?.into_iter().find(|it| it.0 == index);
        Ok(batch.and_then(|(_, batch)| Some(echoed(&batch)?.1)))
    }

    /// Runs the given-up batches that lead to one, from the cut before them, and then any that follow it.
    pub(crate) fn replay_given_up(
        &self,
        (kernel, index): (KernelId, BatchIndex),
        mut on_batch: impl FnMut(&Cursor<'_>, &Outputs),
    ) -> Result<(), Finding> {
        let (outline, mut cut) = (self.history.outline(kernel)?, index);
        for &span in
            outline.spans.iter().rev().filter(|it| it.first <= index && it.last > outline.seam)
        {
            let batches = self.batches_in(kernel, span)?;
            let echoes = batches
                .iter()
                .rev()
                .skip_while(|it| it.0 > index)
                .take_while(|it| echoed(&it.1).is_some());
            cut = echoes.last().map_or(cut, |(first, _)| BatchIndex(first.0 - 1));
            if cut >= span.first {
                break;
            }
        }
        let mut cursor = self.cursor_after(kernel, cut)?;
        for &span in outline.spans.iter().filter(|it| it.last > cut) {
            for (index, echo) in self.batches_in(kernel, span)?.into_iter().filter(|it| it.0 > cut)
            {
                let Some((batch, hash)) = echoed(&echo) else { return Ok(()) };
                let outputs = Batch::decode(batch).and_then(|batch| cursor.kernel.run(&batch));
                let outputs = outputs.map_err(|fault| cursor.finding(index, fault))?;
                if outputs.hash != hash {
                    return Err(cursor.finding(
                        index,
                        "the batch that was given up gives another hash than its echo has",
                    ));
                }
                on_batch(&cursor, &outputs);
            }
        }
        Ok(())
    }

    /// The requests whose answers were changed by the first recovery after a batch.
    pub(crate) fn changed_after(
        &self,
        kernel: KernelId,
        index: BatchIndex,
    ) -> Result<Vec<RequestId>, Finding> {
        let changed = self.search_redo((kernel, index), |_, input| match input {
            Input::Recovery(input) => match *input {
                RecoveryInput::End { changed } => Some(changed),
                _ => None,
            },
            _ => None,
        });
        Ok(changed?.unwrap_or_default())
    }

    /// The last batch in which a recovery has brought a request in again, if one has.
    pub(crate) fn redo_of(
        &self,
        request: RequestId,
    ) -> Result<Option<(BatchIndex, Redo)>, Finding> {
        self.search_redo((request.kernel, request.batch), redos_of(request))
    }

    /// The same for a request that came from a client's record. Its own batch was lost, so that number is of the redo's era already.
    pub(crate) fn addition_of(
        &self,
        request @ RequestId { kernel, .. }: RequestId,
    ) -> Result<Option<(BatchIndex, Redo)>, Finding> {
        let outline = self.history.outline(kernel)?;
        let batch = request.batch.min(outline.end());
        let Some(span) = outline.span(batch) else { return Ok(None) };
        let own = self.era_at(kernel, span, batch)?;
        if own == Era::default() {
            return Ok(None);
        }
        let is_earlier = |span, index| self.era_at(kernel, span, index).is_ok_and(|it| it < own);
        let spans = Vec::from_iter(outline.spans.into_iter().filter(|it| it.last > outline.seam));
        let spans = &spans[spans.partition_point(|&span| is_earlier(span, span.last))..];
        let Some(&span) = spans.first() else { return Ok(None) };
        let batches = Vec::from_iter((span.first.0..=span.last.0).map(BatchIndex));
        let earlier = batches.partition_point(|&index| is_earlier(span, index));
        let after = BatchIndex(span.first.0 - 1 + earlier as u64);
        self.search_to_end_of_redo((kernel, after), spans, redos_of(request))
    }

    fn era_at(&self, kernel: KernelId, span: Span, index: BatchIndex) -> Result<Era, Finding> {
        let summary = self.history.segment(kernel, span)?.summary(index);
        summary.map(|it| it.era).map_err(|it| Finding::in_file(kernel, index, &span.name(), it))
    }

    /// Looks through the inputs of the first redo after a batch, and gives the last that it finds.
    fn search_redo<T>(
        &self,
        (kernel, after): (KernelId, BatchIndex),
        meet: impl FnMut(BatchIndex, Input) -> Option<T>,
    ) -> Result<Option<T>, Finding> {
        let outline = self.history.outline(kernel)?;
        let spans = Vec::from_iter(
            outline.spans.iter().copied().filter(|it| it.last >= after && it.last > outline.seam),
        );
        let era = |span, index| self.era_at(kernel, span, index);
        let (Some(&first), Some(&last)) = (spans.first(), spans.last()) else { return Ok(None) };
        let own = era(first, after.max(first.first))?;
        if era(last, last.last)? == own {
            return Ok(None);
        }
        // A segment that cannot be read here is no reason to give up, unless the redo is in it.
        let start = spans.partition_point(|&span| era(span, span.last).is_ok_and(|it| it == own));
        self.search_to_end_of_redo((kernel, after), &spans[start..], meet)
    }

    /// For each request that the redo under way brings in after a batch, the last batch in which it does.
    pub(crate) fn last_tries(
        &self,
        (kernel, after): (KernelId, BatchIndex),
    ) -> Result<BTreeMap<RequestId, BatchIndex>, Finding> {
        let (mut spans, mut tries) = (self.history.outline(kernel)?.spans, BTreeMap::new());
        spans.retain(|it| it.last > after);
        self.search_to_end_of_redo((kernel, after), &spans, |index, input| match input {
            Input::Redo(redo) => tries.insert(id_of(kernel, &redo), index),
            _ => None,
        })?;
        Ok(tries)
    }

    fn search_to_end_of_redo<T>(
        &self,
        (kernel, after): (KernelId, BatchIndex),
        spans: &[Span],
        mut meet: impl FnMut(BatchIndex, Input) -> Option<T>,
    ) -> Result<Option<T>, Finding> {
        let mut found = None;
        for &span in spans {
            for (index, batch) in
                self.batches_in(kernel, span)?.into_iter().filter(|it| it.0 > after)
            {
                for input in batch.inputs {
                    let is_end = matches!(&input, Input::Recovery(it) if matches!(**it, RecoveryInput::End { .. }));
                    found = meet(index, input).or(found);
                    if is_end {
                        return Ok(found);
                    }
                }
            }
        }
        Ok(found)
    }

    fn batches_in(
        &self,
        kernel: KernelId,
        span: Span,
    ) -> Result<Vec<(BatchIndex, Batch)>, Finding> {
        let unreadable = |why: String| Finding::in_file(kernel, span.first, &span.name(), why);
        let batches = self
            .history
            .segment(kernel, span)?
            .batches()
            .map_err(|it| unreadable(it.to_string()))?;
        let decoded = batches.iter().map(|it| {
            Ok((it.index, Batch::decode(&it.batch).map_err(|it| unreadable(it.to_string()))?))
        });
        decoded.collect()
    }
}

/// The id that a request keeps in a redo.
pub(crate) fn id_of(kernel: KernelId, redo: &Redo) -> RequestId {
    RequestId { kernel, batch: redo.admitted, key: redo.request.digest() }
}

fn redos_of(request: RequestId) -> impl Fn(BatchIndex, Input) -> Option<(BatchIndex, Redo)> {
    move |index, input| match input {
        Input::Redo(redo) if id_of(request.kernel, &redo) == request => Some((index, *redo)),
        _ => None,
    }
}

/// A batch as it first was, however many recoveries have given it up.
pub(crate) fn first_form(mut batch: Batch) -> Result<Batch, Fault> {
    while let Some((earlier, _)) = echoed(&batch) {
        batch = Batch::decode(earlier)?;
    }
    Ok(batch)
}

/// The batch and the hash that an echo stands for.
fn echoed(batch: &Batch) -> Option<(&bytes::Bytes, Hash)> {
    let [Input::Recovery(input)] = &batch.inputs[..] else { return None };
    let RecoveryInput::Echo { batch, hash, .. } = &**input else { return None };
    Some((batch, *hash))
}
