//! Holds a history to what clients were told.
//!
//! A chain hash stands for all that its kernel took in and did up to its batch. So one receipt pins that
//! much of the history, even against someone who has every node's key. A receipt that names a request
//! is checked by running its batch, to see that the request did end there.

use std::collections::BTreeMap;

use crank_kernel::{BatchIndex, Hash, KernelId, Notice, Outcome, RequestId};
use crank_storage::segment::Span;
use serde::Deserialize;

use crate::index::Text;
use crate::{Auditor, Finding};

/// What an answer says of the history. So does each kernel's end in the report of an earlier export.
#[derive(Debug, Clone, Deserialize)]
pub struct Receipt {
    request: Option<Text<RequestId>>,
    /// The kernel that answered.
    pub kernel: KernelId,
    /// From which batch.
    pub batch: BatchIndex,
    hash: Text<Hash>,
}

/// How a receipt's request ended, if it names one and that had ended.
type Checked = Result<Option<Outcome>, Finding>;

/// The hash of each batch in a segment, and the notices of those that were run.
type Facts = BTreeMap<BatchIndex, (Hash, Vec<Notice>)>;

impl Auditor<'_> {
    /// Checks receipts, and answers for each in turn.
    pub fn check_receipts(&self, receipts: &[Receipt]) -> Vec<Checked> {
        let mut results = vec![Ok(None); receipts.len()];
        let (mut outlines, mut by_segment) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (place, receipt) in receipts.iter().enumerate() {
            let Receipt { kernel, batch, .. } = *receipt;
            let outline = outlines.entry(kernel).or_insert_with(|| self.history.outline(kernel));
            let span = outline.as_ref().map_err(Finding::clone).and_then(|outline| {
                let words =
                    || format!("a receipt names it, but the history ends at {}", outline.end());
                outline.span(batch).ok_or_else(|| Finding::in_index(kernel, batch, words()))
            });
            match span {
                Ok(span) => by_segment.entry((kernel, span)).or_default().push((place, receipt)),
                Err(finding) => results[place] = Err(finding),
            }
        }
        // Not on rayon: a thread that compiles a module would steal a job that waits for that module.
        let checked = by_segment.into_iter().flat_map(|((kernel, span), receipts)| {
            let named = receipts.iter().filter(|(_, receipt)| receipt.request.is_some());
            let facts = self.facts(kernel, span, named.map(|(_, receipt)| receipt.batch).max());
            receipts.into_iter().map(move |(place, receipt)| {
                let fault = |error| Finding::in_file(kernel, receipt.batch, &span.name(), error);
                let facts = facts.as_ref().map_err(Finding::clone);
                (
                    place,
                    facts.and_then(|facts| receipt.check(&facts[&receipt.batch]).map_err(fault)),
                )
            })
        });
        checked.collect::<Vec<_>>().into_iter().for_each(|(place, it)| results[place] = it);
        results
    }

    fn facts(
        &self,
        id: KernelId,
        span: Span,
        run_to: Option<BatchIndex>,
    ) -> Result<Facts, Finding> {
        let batches = self.history.segment(id, span)?.batches();
        let batches = batches.map_err(|it| Finding::in_file(id, span.first, &span.name(), it))?;
        let mut facts: Facts = batches.iter().map(|it| (it.index, (it.hash, Vec::new()))).collect();
        if let Some(last) = run_to {
            let mut cursor = self.cursor_after(id, BatchIndex(span.first.0 - 1))?;
            self.progress.expect(last.0 - cursor.batch().0);
            while cursor.batch() < last
                && let Some(outputs) = cursor.step(None)?
            {
                facts.insert(outputs.batch, (outputs.hash, outputs.notices));
            }
        }
        Ok(facts)
    }
}

impl Receipt {
    fn check(&self, (hash, notices): &(Hash, Vec<Notice>)) -> Result<Option<Outcome>, String> {
        if *hash != self.hash.0 {
            return Err(format!("a receipt has hash {}, the history {hash}", self.hash.0));
        }
        let Some(Text(request)) = self.request else { return Ok(None) };
        let word = notices.iter().rev().find_map(|notice| match notice {
            Notice::Finished(it) if it.request == request => Some(Some(it.outcome.clone())),
            Notice::Saved(_, saved) if *saved == request => Some(None),
            _ => None,
        });
        word.ok_or_else(|| format!("request {request} was neither saved nor ended in this batch"))
    }
}
