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

use super::{Remains, read};
use crate::origin::STORE;
use crate::{ExportError, Finding, History, Live, Origin};

/// A new segment ends after so many bytes. A replica takes a checkpoint after each.
const SEGMENT_BYTES: usize = 8 << 20;

pub struct Continued<'a, 'o> {
    history: &'a Live<'o>,
    kernels: Vec<Continuation>,
}

struct Continuation {
    /// The old segments and checkpoints that stay as they are.
    spans: Vec<Span>,
    checkpoints: Vec<BatchIndex>,
    added: Vec<Segment>,
}

impl<'a, 'o> Continued<'a, 'o> {
    pub(super) fn of(remains: &'a Remains<'o>, recovered: &Recovered) -> Result<Self, Finding> {
        let (history, Recovered { batches: redone, report, .. }) = (&remains.history, recovered);
        let continuation = |place: usize| {
            let (kernel, floor) = (KernelId(place as u32), remains.floors[place]);
            let (outline, cut) = (history.outline(kernel)?, report.kernels[place].cut);
            let spans = Vec::from_iter(outline.spans.into_iter().filter(|span| span.last <= cut));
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
            Ok(Continuation {
                spans,
                checkpoints: outline.checkpoints.into_iter().filter(|&it| it <= start).collect(),
                added: segments(kernel, summary, &batches),
            })
        };
        let kernels = (0..remains.floors.len())
            .into_par_iter()
            .map(continuation)
            .collect::<Result<_, Finding>>()?;
        Ok(Self { history, kernels })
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
