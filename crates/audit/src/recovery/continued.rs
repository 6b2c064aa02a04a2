//! The old history up to the cut and the redo after it, as the origin of an export.

use std::io;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId};
use crank_node::NodeId;
use crank_node::archive::Recorded;
use crank_redo::Recovered;
use crank_storage::checkpoint::{PieceId, landmark};
use crank_storage::segment::{Segment, Span};
use crank_storage::{Inventory, Summary};
use rayon::prelude::*;

use super::keepers::LeftOut;
use super::{Keepers, Kept, Remains, read};
use crate::export::describe_gap;
use crate::origin::STORE;
use crate::{ExportError, Finding, History, Live, Origin};

/// A new segment ends after so many bytes. A replica takes a checkpoint after each.
const SEGMENT_BYTES: usize = 8 << 20;

pub struct Continued<'a, 'o> {
    history: &'a Live<'o>,
    kernels: Vec<Continuation>,
}

struct Continuation {
    left_out: LeftOut,
    /// The later segments and checkpoints that stay as they are.
    spans: Vec<Span>,
    checkpoints: Vec<BatchIndex>,
    added: Vec<Segment>,
}

impl<'a, 'o> Continued<'a, 'o> {
    /// With keepers, it begins at each kernel's last checkpoint before the cut.
    pub(super) fn of(
        (remains, recovered): (&'a Remains<'o>, &Recovered),
        keepers: Option<&Keepers>,
    ) -> Result<Self, Finding> {
        let (history, Recovered { batches: redone, report, .. }) = (&remains.history, recovered);
        let continuation = |place: usize| {
            let (kernel, floor) = (KernelId(place as u32), remains.floors[place]);
            let (outline, cut) = (history.outline(kernel)?, report.kernels[place].cut);
            let mut spans =
                Vec::from_iter(outline.spans.into_iter().filter(|span| span.last <= cut));
            let (mut summary, mut start) = (Summary::default(), BatchIndex(0));
            if let Some(&span) = spans.last() {
                let damaged = |damage| Finding::in_file(kernel, span.last, &span.name(), damage);
                summary = match history.segment(kernel, span) {
                    Ok(segment) => segment.summary(span.last).map_err(damaged)?,
                    // A replica that has caught up from a checkpoint may lack all before it.
                    Err(lost) => history.manifest(kernel, span.last).map_err(|_| lost)?.summary,
                };
                start = span.last;
            }
            let mut batches = read(history, kernel, start, floor)?;
            batches.extend(numbered(floor, &redone[place]).filter(|it| it.index > start));
            let mut checkpoints = outline.checkpoints;
            checkpoints.retain(|&it| it <= start);
            let newest = checkpoints.last().filter(|&&it| it >= outline.seam);
            let left_out =
                keepers.zip(newest).map_or_else(LeftOut::default, |(keepers, &newest)| {
                    let mut old = &spans[..spans.partition_point(|it| it.last <= newest)];
                    // A replay can begin at a checkpoint only with the segment that it ends.
                    if old.last().is_some_and(|&it| history.segment(kernel, it).is_ok()) {
                        old.split_off_last();
                    }
                    keepers.leave_out(remains.sources, kernel, old)
                });
            spans.retain(|it| it.last > left_out.through);
            // The one at which it was left out is needed only if there is no later one.
            let first = left_out.through.next().min(newest.copied().unwrap_or_default());
            checkpoints.retain(|&it| it >= first);
            let added = segments(kernel, summary, &batches);
            Ok(Continuation { left_out, spans, checkpoints, added })
        };
        let kernels = (0..remains.floors.len())
            .into_par_iter()
            .map(continuation)
            .collect::<Result<_, Finding>>()?;
        Ok(Self { history, kernels })
    }

    pub(super) fn kept(&self) -> Vec<Kept> {
        let kept = |it: &Continuation| Kept {
            checkpoint: it.checkpoints.last().copied().unwrap_or_default(),
            stored: it.left_out.stored,
        };
        self.kernels.iter().map(kept).collect()
    }

    /// Corrects what its export says of gaps, since that takes all that was left out for lost.
    pub(super) fn correct(&self, short: &mut Vec<String>) {
        for (kernel, Continuation { left_out, .. }) in (0..).map(KernelId).zip(&self.kernels) {
            let all = describe_gap(kernel, Span { first: BatchIndex(1), last: left_out.through });
            short.retain(|it| *it != all);
            short.extend_from_slice(&left_out.warnings);
        }
    }
}

fn numbered(after: BatchIndex, batches: &[(Bytes, Hash)]) -> impl Iterator<Item = Recorded> {
    let recorded = |(index, (batch, hash)): (u64, &(Bytes, Hash))| Recorded {
        index: BatchIndex(index),
        batch: batch.clone(),
        hash: *hash,
    };
    (after.0 + 1..).zip(batches).map(recorded)
}

fn segments(kernel: KernelId, mut summary: Summary, mut batches: &[Recorded]) -> Vec<Segment> {
    let mut segments = Vec::new();
    while !batches.is_empty() {
        let mut bytes = 0;
        let is_last = |it: &Recorded| {
            bytes += it.batch.len() + size_of::<Hash>();
            bytes >= SEGMENT_BYTES
        };
        let count = batches.iter().position(is_last).map_or(batches.len(), |place| place + 1);
        segments.extend(Segment::new(kernel, &mut summary, &batches[..count]));
        batches = &batches[count..];
    }
    segments
}

impl Origin for Continued<'_, '_> {
    fn kernels(&self) -> u32 {
        self.kernels.len() as u32
    }

    fn replicas(&self, _: KernelId) -> Vec<NodeId> {
        vec![STORE]
    }

    fn inventory(&self, _: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        let Continuation { spans, checkpoints, added, .. } = &self.kernels[kernel.0 as usize];
        let spans = spans.iter().copied().chain(added.iter().map(Segment::span)).collect();
        Ok(Inventory::of_copy(self.history.settings().clone(), spans, checkpoints.clone()).encode())
    }

    fn file(&self, _: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        let added = &self.kernels[kernel.0 as usize].added;
        let file = if let Some(segment) = added.iter().find(|it| it.span().name() == name) {
            Some(segment.encode())
        } else if let Some(span) = Span::parse(name) {
            // Only batches that no source has may become a gap, and never those whose read has failed.
            match self.history.source(kernel).map_err(io::Error::other)?.segment(span.last) {
                Err(ExportError::Missing(..)) => None,
                found => Some(
                    found.map_err(io::Error::other)?.part(span).map_err(io::Error::other)?.encode(),
                ),
            }
        } else if let Some(batch) = landmark::parse(name) {
            self.history.manifest(kernel, batch).ok().map(|manifest| manifest.encode())
        } else if let Some(piece) = PieceId::parse(name) {
            self.history.piece(kernel, piece).map_err(io::Error::other)?
        } else {
            None
        };
        Ok(file.ok_or(io::ErrorKind::NotFound)?)
    }
}
