//! Who goes on holding the old history, so that a recovery need not copy it.

use std::collections::BTreeSet;

use crank_kernel::{BatchIndex, KernelId};
use crank_node::NodeId;
use crank_storage::Inventory;
use crank_storage::segment::{Segment, Span};
use serde::{Deserialize, Serialize};

use super::Sources;
use super::sources::Copy;
use crate::export::describe_gap;
use crate::origin::STORE;

/// So much of the latest old history is read back, of all kernels together. The rest goes by its files' names, and is the scrub's.
const CHECKED_BYTES: usize = 256 << 20;

/// The places whose files the next generation has.
#[derive(Debug, Clone)]
pub struct Keepers {
    /// For each kernel, the nodes that are to hold it. The cluster's nodes are the first source.
    pub nodes: Vec<BTreeSet<NodeId>>,
    /// How many of the sources after that are its shared store.
    pub stores: usize,
}

/// What the next generation has of one kernel's old history.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    /// The checkpoint that it goes on from. Up to there, both generations have the same files.
    pub checkpoint: BatchIndex,
    /// The last batch that no node has, and that is left to the shared store.
    pub stored: BatchIndex,
}

/// One kernel's old segments, as far as a recovery leaves them out.
#[derive(Default)]
pub(super) struct LeftOut {
    pub through: BatchIndex,
    pub stored: BatchIndex,
    /// What is missing among them.
    pub warnings: Vec<String>,
}

/// One source's copy of a kernel's history.
struct Holder<'a> {
    copy: &'a Copy,
    spans: BTreeSet<Span>,
    is_keeper: bool,
    has_silent_store: bool,
}

impl Keepers {
    /// Leaves out these segments, up to the first that only another source has.
    pub(super) fn leave_out(&self, sources: &Sources, kernel: KernelId, spans: &[Span]) -> LeftOut {
        let holders =
            Vec::from_iter(sources.copies(kernel).filter_map(|it| self.holder(kernel, it)));
        let is_store_silent = self.stores == 0 && holders.iter().any(|it| it.has_silent_store);
        let mut left = LeftOut::default();
        let (mut budget, mut gaps) = (CHECKED_BYTES / self.nodes.len().max(1), Vec::<Span>::new());
        for &span in spans.iter().rev() {
            let listing = || holders.iter().filter(move |it| it.spans.contains(&span));
            let mut has_it = |holder: &Holder<'_>| {
                // A read that fails shows no damage.
                budget == 0
                    || sources.read(holder.copy, kernel, &span.name()).map_or(true, |file| {
                        let file = file.unwrap_or_default();
                        budget = budget.saturating_sub(file.len());
                        Segment::decode_as(kernel, span, &file).is_ok()
                    })
            };
            let is_kept = listing().filter(|it| it.is_keeper).any(&mut has_it);
            if !is_kept && listing().filter(|it| !it.is_keeper).any(has_it) {
                (left, gaps) = Default::default();
                continue;
            }
            left.through = left.through.max(span.last);
            let is_on_a_node = listing().any(|it| it.is_keeper && it.copy.node != STORE);
            if !is_on_a_node && (is_kept || is_store_silent) {
                left.stored = left.stored.max(span.last);
            }
            match gaps.last_mut() {
                _ if is_kept => {}
                Some(gap) if gap.first == span.last.next() => gap.first = span.first,
                _ => gaps.push(span),
            }
        }
        let describe = |&gap: &Span| match is_store_silent {
            true => format!("{}, unless the shared store comes back", describe_gap(kernel, gap)),
            false => describe_gap(kernel, gap),
        };
        LeftOut { warnings: gaps.iter().rev().map(describe).collect(), ..left }
    }

    fn holder<'a>(&self, kernel: KernelId, copy: &'a Copy) -> Option<Holder<'a>> {
        let Inventory { spans, spares, store_error, .. } =
            Inventory::decode(&copy.inventory).ok()?;
        let is_keeper = match copy.origin {
            0 => self.nodes[kernel.0 as usize].contains(&copy.node),
            later => later <= self.stores,
        };
        let (spans, has_silent_store) =
            (spans.into_iter().chain(spares).collect(), store_error.is_some());
        Some(Holder { copy, spans, is_keeper, has_silent_store })
    }
}
