//! The cancels that a recovery has brought about again.
//!
//! A redo gives no command for those. It gives a turn for each task or call that a cancel has failed, on that one's own kernel.
//! A turn names no request, so its batch is run with the handler log, which does.

use std::collections::BTreeMap;

use crank_abi::VatId;
use crank_kernel::{
    BatchIndex, Content, Delivery, DeliveryId, Input, KernelId, RecoveryInput, RequestId,
    RequestTag, Source,
};

use super::inputs::LAST;
use super::lead::{Awaited, Lead, Way};
use crate::cursor::Cursor;
use crate::{Auditor, Finding};

impl Auditor<'_> {
    /// A lead to each, which is put under the delivery that admitted the request. `ended` is the batch that gave its outcome,
    /// and `reached` has each kernel that it has come to, with a batch before which it had not.
    pub(super) fn redone_cancels(
        &self,
        (request, admission): (RequestId, DeliveryId),
        ended: Option<BatchIndex>,
        reached: BTreeMap<KernelId, BatchIndex>,
    ) -> Result<Vec<Lead>, Finding> {
        let (life, mut leads) = (admission.batch..=ended.unwrap_or(LAST), Vec::new());
        if self.find_inputs(request.kernel, life, |it| matches!(it, Input::Recovery(_)))?.is_empty()
        {
            return Ok(leads);
        }
        for (kernel, since) in reached {
            let all = self.redone_cancels_on(kernel, since)?.into_iter();
            for (id, source, _) in all.filter(|it| it.2.digest_start() == request.key.start()) {
                let (awaited, way) = (Awaited::Known(id, source), Way::Local(id.batch));
                let lead = Lead::new(admission, kernel, VatId(0), awaited, way);
                leads.push(Lead { repeat: Some(admission), ..lead });
            }
        }
        Ok(leads)
    }

    /// Each with the request that it is for.
    pub(super) fn redone_cancels_on(
        &self,
        kernel: KernelId,
        since: BatchIndex,
    ) -> Result<Vec<(DeliveryId, Source, RequestTag)>, Finding> {
        let turns = self.find_inputs(kernel, since..=LAST, |it| cancels_in(it) > 0)?;
        let (mut found, mut done) = (Vec::new(), BatchIndex(0));
        let mut last = None::<Cursor<'_>>;
        for batch in turns.into_iter().map(|(it, _)| it.batch) {
            if batch <= done {
                continue;
            }
            let before = BatchIndex(batch.0 - 1);
            let mut cursor = match last.take().filter(|it| it.outline.checkpoint_by(before) <= done)
            {
                Some(cursor) => cursor,
                None => self.cursor_after(kernel, before)?,
            };
            cursor.run_to(before, None)?;
            cursor.kernel.handler_log();
            // Each such turn queues one message, which may wait behind a backlog.
            let mut queued = 0;
            while let Some(next) = cursor.peek()? {
                queued += next.inputs.iter().map(cancels_in).sum::<usize>();
                let mut cancels = BTreeMap::new();
                let mut note =
                    |it: Delivery| cancels.extend(is_of_redo(&it).then_some((it.id, it.source)));
                cursor.step(Some(&mut note))?;
                queued = queued.saturating_sub(cancels.len());
                for step in cursor.kernel.handler_log().take().steps {
                    let cancel = cancels.remove_entry(&step.cranks.0);
                    found.extend(cancel.map(|(id, source)| (id, source, step.head.request)));
                }
                if queued == 0 {
                    break;
                }
            }
            cursor.kernel.drop_handler_log();
            (done, last) = (cursor.batch(), Some(cursor));
        }
        Ok(found)
    }
}

/// How many of an input's turns do what a cancel did.
fn cancels_in(input: &Input) -> usize {
    let Input::Recovery(input) = input else { return 0 };
    let RecoveryInput::Turns(turns) = &**input else { return 0 };
    turns.iter().filter(|it| it.ending.is_cancels_work()).count()
}

/// Whether it is a step of a cancel that stands for no input of its batch.
fn is_of_redo(delivery: &Delivery) -> bool {
    matches!(delivery.content, Content::Cancel(_))
        && matches!(delivery.source, Source::Request(attempt) if attempt.position == u32::MAX)
}
