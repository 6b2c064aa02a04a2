//! Consistent cuts: one batch for each kernel, such that none has heard from another's future.
//! An export ends at one, and a split actor is shown at one.
//!
//! The kernels are surveyed one after another, so the last may have taken in a message that the first
//! had not yet sent. Every packet names its sender's batch. So each kernel steps back until its history
//! holds no packet from beyond another's end, which may make others step back in turn. Acks travel in
//! packets too, so this gives both halves: all that was received was sent, and all that was acknowledged
//! was received.
//!
//! The kernels as they stood when the survey began are such a cut, so nobody steps back beyond that.

use crank_kernel::{Batch, BatchIndex, KernelId, Time};
use crank_node::archive::Recorded;
use crank_storage::segment::{Segment, Span};
use crank_storage::{Moment, Summary};
use rayon::prelude::*;

use crate::source::Source;
use crate::{AuditError, Auditor, ExportError, Finding, History, Outline, SnapshotCut};

/// How far another kernel's clock may be ahead. Each is tried in turn, until a cut goes through the wanted batch.
const CLOCK_ERRORS_MS: [u64; 6] = [0, 10, 100, 1_000, 60_000, u64::MAX];

/// One kernel's history, up to the last batch that a cut may take in.
pub(crate) trait Segments: Sync {
    type Error: Send;

    fn end(&self) -> BatchIndex;

    /// The segment that holds a batch.
    fn segment(&self, batch: BatchIndex) -> Result<Segment, Self::Error>;

    /// What a checkpoint says of the history up to a batch. That will do where the segment is lost.
    fn summary_in_checkpoint(&self, _: BatchIndex) -> Option<Summary> {
        None
    }

    /// Says that a batch cannot be read.
    fn missing(&self, batch: BatchIndex) -> Self::Error;
}

/// The start of one kernel's part of a [`History`].
struct Prefix<'a> {
    history: &'a dyn History,
    kernel: KernelId,
    outline: Outline,
    end: BatchIndex,
}

/// What one kernel's replicas have, up to a batch.
struct Until<'a>(&'a Source<'a>, BatchIndex);

/// One kernel's end, so far.
struct Edge<'a, S> {
    source: &'a S,
    summary: Summary,
    /// The one that holds it, which the next step back mostly needs again.
    segment: Option<Segment>,
}

impl Auditor<'_> {
    /// Each kernel's batch in the latest consistent cut.
    pub(crate) fn latest_cut(&self) -> Result<Vec<BatchIndex>, Finding> {
        Ok(consistent(&self.prefixes()?)?.iter().map(|end| end.batch).collect())
    }

    /// The same among the batches up to these. `extend` moves the kernels' ends on, if something else survives beyond them.
    pub(crate) fn latest_cut_by(
        &self,
        ends: &[BatchIndex],
        extend: &dyn Fn(&mut [Moment]),
    ) -> Result<Vec<Summary>, Finding> {
        let mut prefixes = self.prefixes()?;
        prefixes.iter_mut().zip(ends).for_each(|(prefix, &end)| prefix.end = end.min(prefix.end));
        consistent_with(&prefixes, extend)
    }

    /// A consistent cut through one kernel's batch, with the other kernels as near to its time as they can be.
    pub(crate) fn cut_through(
        &self,
        kernel: KernelId,
        batch: BatchIndex,
        time: Time,
    ) -> Result<Vec<BatchIndex>, AuditError> {
        let mut prefixes = self.prefixes()?;
        for error_ms in CLOCK_ERRORS_MS {
            let until = Time(time.0.saturating_add(error_ms));
            prefixes.par_iter_mut().try_for_each(|it| {
                it.end = if it.kernel == kernel { batch } else { it.last_batch_by(until)? };
                Ok::<_, Finding>(())
            })?;
            let cut: Vec<_> = consistent(&prefixes)?.iter().map(|end| end.batch).collect();
            if cut[kernel.0 as usize] == batch {
                return Ok(cut);
            }
        }
        let words = "has heard of batches that this history does not hold yet; ask again";
        Err(self.absent(format!("batch {batch} of kernel {kernel} {words}")))
    }

    /// A kernel's last batch that is no later than a time. At the earliest it is that of an upgrade, or 0.
    pub(crate) fn batch_at(&self, kernel: KernelId, time: Time) -> Result<BatchIndex, Finding> {
        let outline = self.history.outline(kernel)?;
        Prefix { history: self.history, kernel, end: outline.end(), outline }.last_batch_by(time)
    }

    fn prefixes(&self) -> Result<Vec<Prefix<'_>>, Finding> {
        let whole = |kernel| {
            let outline = self.history.outline(kernel)?;
            Ok(Prefix { history: self.history, kernel, end: outline.end(), outline })
        };
        self.kernels(None).into_par_iter().map(whole).collect()
    }
}

/// The latest consistent cut that the sources reach.
pub(crate) fn consistent<S: Segments>(sources: &[S]) -> Result<Vec<Summary>, S::Error> {
    consistent_with(sources, &|_| {})
}

fn consistent_with<S: Segments>(
    sources: &[S],
    extend: &dyn Fn(&mut [Moment]),
) -> Result<Vec<Summary>, S::Error> {
    let mut edges = sources.par_iter().map(Edge::furthest).collect::<Result<Vec<_>, _>>()?;
    loop {
        let mut ends: Vec<Moment> = edges.iter().map(|edge| edge.summary.moment()).collect();
        extend(&mut ends);
        if edges.iter().all(|edge| is_within(&edge.summary, &ends)) {
            return Ok(edges.into_iter().map(|edge| edge.summary).collect());
        }
        edges.par_iter_mut().try_for_each(|edge| edge.retreat(&ends))?;
    }
}

/// The cut of a snapshot, once it is seen to be in the history, and consistent.
pub(crate) fn at(
    snapshot: &SnapshotCut,
    sources: &[Source<'_>],
) -> Result<Vec<Summary>, ExportError> {
    sources.par_iter().try_for_each(|it| {
        snapshot.check_is_after((it.kernel, it.latest()?.seam)).map_err(ExportError::NoSnapshot)
    })?;
    let prefixes = sources.iter().map(|it| Until(it, snapshot.batch(it.kernel).min(it.end())));
    let cut = consistent(&Vec::from_iter(prefixes))?;
    (sources, &cut).into_par_iter().try_for_each(|(source, end)| {
        let hash = source.segment(end.batch)?.hash(end.batch).ok().flatten();
        let is_it = hash.is_some_and(|hash| snapshot.ends_with(source.kernel, end.batch, hash));
        is_it.then_some(()).ok_or_else(|| match sources.iter().find(|it| it.may_be_behind()) {
            Some(stale) => ExportError::Unreachable(stale.kernel, "none hears a leader".into()),
            None => ExportError::NoSnapshot(snapshot.absent_from(source.kernel)),
        })
    })?;
    Ok(cut)
}

fn is_within(summary: &Summary, ends: &[Moment]) -> bool {
    let end = |kernel: &KernelId| ends.get(kernel.0 as usize);
    summary.heard.iter().all(|(kernel, heard)| end(kernel).is_none_or(|end| heard <= end))
}

impl<'a, S: Segments> Edge<'a, S> {
    fn furthest(source: &'a S) -> Result<Self, S::Error> {
        let (end, mut edge) =
            (source.end(), Self { source, summary: Summary::default(), segment: None });
        if end > BatchIndex(0) {
            edge.summary = match source.segment(end) {
                Ok(it) => edge.segment.insert(it).summary(end).map_err(|_| source.missing(end))?,
                Err(error) => source.summary_in_checkpoint(end).ok_or(error)?,
            };
        }
        Ok(edge)
    }

    fn retreat(&mut self, ends: &[Moment]) -> Result<(), S::Error> {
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

impl Segments for Source<'_> {
    type Error = ExportError;

    fn end(&self) -> BatchIndex {
        self.end()
    }

    fn segment(&self, batch: BatchIndex) -> Result<Segment, ExportError> {
        self.segment(batch)
    }

    fn missing(&self, batch: BatchIndex) -> ExportError {
        self.missing(batch)
    }
}

impl Segments for Until<'_> {
    type Error = ExportError;

    fn end(&self) -> BatchIndex {
        self.1
    }

    fn segment(&self, batch: BatchIndex) -> Result<Segment, ExportError> {
        self.0.segment(batch)
    }

    fn missing(&self, batch: BatchIndex) -> ExportError {
        self.0.missing(batch)
    }
}

impl Prefix<'_> {
    /// Searches the segments by halves, for the first batch that is later.
    fn last_batch_by(&self, time: Time) -> Result<BatchIndex, Finding> {
        let Outline { spans, seam, .. } = &self.outline;
        let mut spans = &spans[spans.partition_point(|it| it.last <= *seam)..];
        let mut last = spans.last().map_or(*seam, |it| it.last);
        while !spans.is_empty() {
            let middle = spans.len() / 2;
            // A new leader's first batches have no time, and may fill a segment.
            let mut place = middle;
            let times = loop {
                let times = self.times_in(spans[place])?;
                if place == 0 || times.iter().any(|it| it.1 != Time(0)) {
                    break times;
                }
                place -= 1;
            };
            match times.iter().find(|it| it.1 > time) {
                Some((later, _)) => (last, spans) = (BatchIndex(later.0 - 1), &spans[..place]),
                None => spans = &spans[middle + 1..],
            }
        }
        Ok(last)
    }

    fn times_in(&self, span: Span) -> Result<Vec<(BatchIndex, Time)>, Finding> {
        let batches = self.segment(span.first)?.batches().map_err(|_| self.missing(span.first))?;
        let time = |it: &Recorded| {
            let batch = Batch::decode(&it.batch).map_err(|_| self.missing(it.index))?;
            Ok((it.index, batch.time))
        };
        batches.iter().map(time).collect()
    }
}

impl Segments for Prefix<'_> {
    type Error = Finding;

    fn end(&self) -> BatchIndex {
        self.end
    }

    fn segment(&self, batch: BatchIndex) -> Result<Segment, Finding> {
        let span = self.outline.span(batch).ok_or_else(|| self.missing(batch))?;
        self.history.segment(self.kernel, span)
    }

    fn summary_in_checkpoint(&self, batch: BatchIndex) -> Option<Summary> {
        Some(self.history.manifest(self.kernel, batch).ok()?.summary)
    }

    fn missing(&self, batch: BatchIndex) -> Finding {
        let file = self.outline.span(batch).map(|span| span.name()).unwrap_or_default();
        Finding::in_file(self.kernel, batch, &file, "this batch cannot be read")
    }
}
