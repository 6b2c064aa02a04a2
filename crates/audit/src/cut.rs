//! Where an export ends: at one batch for each kernel, such that none has heard from another's future.
//!
//! The kernels are surveyed one after another, so the last may have taken in a message that the first
//! had not yet sent. Every packet names its sender's batch. So each kernel steps back until its history
//! holds no packet from beyond another's end, which may make others step back in turn. Acks travel in
//! packets too, so this gives both halves: all that was received was sent, and all that was acknowledged
//! was received.
//!
//! The kernels as they stood when the survey began are such a cut, so nobody steps back beyond that.

use crank_kernel::BatchIndex;
use crank_storage::segment::Segment;
use crank_storage::{Moment, Summary};
use rayon::prelude::*;

use crate::ExportError;
use crate::source::Source;

/// One kernel's end, so far.
struct Edge<'a> {
    source: &'a Source<'a>,
    summary: Summary,
    /// The one that holds it, which the next step back mostly needs again.
    segment: Option<Segment>,
}

/// The latest consistent cut that the sources reach.
pub(crate) fn consistent(sources: &[Source<'_>]) -> Result<Vec<Summary>, ExportError> {
    let mut edges = sources.par_iter().map(Edge::furthest).collect::<Result<Vec<_>, _>>()?;
    loop {
        let ends: Vec<Moment> = edges.iter().map(|edge| edge.summary.moment()).collect();
        if edges.iter().all(|edge| is_within(&edge.summary, &ends)) {
            return Ok(edges.into_iter().map(|edge| edge.summary).collect());
        }
        edges.par_iter_mut().try_for_each(|edge| edge.retreat(&ends))?;
    }
}

fn is_within(summary: &Summary, ends: &[Moment]) -> bool {
    let end = |kernel: &crank_kernel::KernelId| ends.get(kernel.0 as usize);
    summary.heard.iter().all(|(kernel, heard)| end(kernel).is_none_or(|end| heard <= end))
}

impl<'a> Edge<'a> {
    fn furthest(source: &'a Source<'a>) -> Result<Self, ExportError> {
        let (end, mut edge) =
            (source.end(), Self { source, summary: Summary::default(), segment: None });
        if end > BatchIndex(0) {
            let segment = edge.segment.insert(source.segment(end)?);
            edge.summary = segment.summary(end).map_err(|_| source.missing(end))?;
        }
        Ok(edge)
    }

    fn retreat(&mut self, ends: &[Moment]) -> Result<(), ExportError> {
        while !is_within(&self.summary, ends) {
            let batch = self.summary.batch;
            let segment = match self.segment.take().filter(|it| it.span().contains(batch)) {
                Some(segment) => segment,
                None => self.source.segment(batch)?,
            };
            self.summary = segment.before().clone();
            let mut ahead = self.summary.clone();
            let batches = segment.batches().map_err(|_| self.source.missing(batch))?;
            for recorded in batches.iter().take_while(|recorded| recorded.index < batch) {
                ahead.advance(recorded);
                if !is_within(&ahead, ends) {
                    break;
                }
                self.summary.clone_from(&ahead);
            }
            self.segment = Some(segment);
        }
        Ok(())
    }
}
