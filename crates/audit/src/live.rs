//! The history of a running cluster, fetched from its replicas as it is needed.
//!
//! Each kernel ends where it stood when it was first asked about, so the kernels are not cut at one
//! instant. That suits a trace, which asks about a receiver after its sender, but not a proof of streams.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use crank_kernel::{BatchIndex, Files, Kernel, KernelId, RootSum, Sandbox, Settings};
use crank_storage::StoreError;
use crank_storage::checkpoint::{Manifest, PieceId};
use crank_storage::segment::{Segment, Span};

use crate::files::FetchedFiles;
use crate::source::{Source, first_copy};
use crate::{Finding, History, Origin, Outline};

/// A [`History`] that is read from an [`Origin`].
pub struct Live<'a> {
    origin: &'a dyn Origin,
    settings: Settings,
    kernels: Vec<OnceLock<Result<(Source<'a>, Outline), Finding>>>,
}

impl<'a> Live<'a> {
    /// Asks for the settings.
    pub fn open(origin: &'a dyn Origin) -> Result<Self, Finding> {
        Self::open_at(origin, KernelId(0))
    }

    /// The same, but it asks about a kernel that will be needed anyway.
    pub fn open_at(origin: &'a dyn Origin, KernelId(first): KernelId) -> Result<Self, Finding> {
        let count = origin.kernels().max(1);
        let ids = (first..count).chain(0..first.min(count));
        let mut surveys = ids.map(|id| survey(origin, KernelId(id)));
        let first = surveys.next().expect("there is at least one");
        let known = first.or_else(|finding| surveys.find_map(Result::ok).ok_or(finding))?;
        let settings = known.0.settings().clone();
        let mut kernels: Vec<_> = (0..settings.kernels).map(|_| OnceLock::new()).collect();
        if let Some(place) = kernels.get_mut(known.0.kernel.0 as usize) {
            *place = Ok(known).into();
        }
        Ok(Self { origin, settings, kernels })
    }

    pub(crate) fn source(&self, id: KernelId) -> Result<&Source<'a>, Finding> {
        Ok(&self.surveyed(id)?.0)
    }

    fn surveyed(&self, id: KernelId) -> Result<&(Source<'a>, Outline), Finding> {
        let absent = || Finding::in_file(id, BatchIndex(0), "", "there is no such kernel");
        let kernel = self.kernels.get(id.0 as usize).ok_or_else(absent)?;
        kernel.get_or_init(|| survey(self.origin, id)).as_ref().map_err(Finding::clone)
    }
}

fn survey(origin: &dyn Origin, id: KernelId) -> Result<(Source<'_>, Outline), Finding> {
    let source = Source::survey(origin, id, BatchIndex(0))
        .map_err(|it| Finding::in_file(id, BatchIndex(0), "", it))?;
    let mut outline = Outline { seam: source.seam, ..Outline::default() };
    let mut last = source.end();
    while last > BatchIndex(0) {
        // Batches that nobody lists count as a segment that cannot be read, so only what needs them fails.
        let unlisted = |_| Span { first: source.archived_before(last).next(), last };
        let span = source.span_to(last).unwrap_or_else(unlisted);
        outline.spans.push(span);
        last = BatchIndex(span.first.0 - 1);
    }
    outline.spans.reverse();
    let ends_a_span = |&batch: &BatchIndex| outline.span(batch).is_some_and(|it| it.last == batch);
    outline.checkpoints = source.checkpoints().into_iter().filter(ends_a_span).collect();
    Ok((source, outline))
}

impl History for Live<'_> {
    fn settings(&self) -> &Settings {
        &self.settings
    }

    fn outline(&self, kernel: KernelId) -> Result<Outline, Finding> {
        Ok(self.surveyed(kernel)?.1.clone())
    }

    fn check_is_current(&self) -> Result<(), Finding> {
        let mut sources = self.kernels.iter().filter_map(|it| Some(&it.get()?.as_ref().ok()?.0));
        let Some(stale) = sources.find(|source| source.may_be_behind()) else { return Ok(()) };
        let words =
            "no replica that answers hears a leader, so there may be later batches; ask again";
        Err(Finding::in_file(stale.kernel, stale.end(), "", words))
    }

    fn segment(&self, kernel: KernelId, span: Span) -> Result<Segment, Finding> {
        let (source, _) = self.surveyed(kernel)?;
        let part = |segment: Segment| segment.part(span).map_err(|_| source.missing(span.first));
        let segment = source.segment(span.last).and_then(part);
        segment.map_err(|error| Finding::in_file(kernel, span.first, &span.name(), error))
    }

    fn manifest(&self, kernel: KernelId, batch: BatchIndex) -> Result<Manifest, Finding> {
        first_copy(self.surveyed(kernel)?.0.manifests(batch))
            .map_err(|error| Finding::in_checkpoint(kernel, batch, error))?
            .ok_or_else(|| Finding::in_checkpoint(kernel, batch, "no replica has it"))
    }

    fn piece(&self, kernel: KernelId, id: PieceId) -> Result<Option<Bytes>, StoreError> {
        let (source, _) = self.surveyed(kernel).map_err(|it| StoreError::Failed(it.error))?;
        source.piece(id).map_err(|error| StoreError::Failed(error.to_string()))
    }

    fn files(&self, kernel: KernelId) -> Option<Arc<dyn Files>> {
        let origin = self.origin.duplicate()?;
        let fetch = move |id: PieceId| {
            let copy = |node| origin.file(node, kernel, &id.name()).ok().filter(|it| id.names(it));
            origin.replicas(kernel).into_iter().find_map(copy)
        };
        Some(Arc::new(FetchedFiles::new(Default::default(), fetch)))
    }

    /// A checkpoint that is not kept for good may go while it is fetched. One that cannot be had, for
    /// that or any other reason, is made again from the one before.
    fn restore(
        &self,
        id: KernelId,
        batch: BatchIndex,
        sandbox: &Sandbox,
        helpers: usize,
    ) -> Result<(Kernel, RootSum), Finding> {
        let (source, outline) = self.surveyed(id)?;
        let restore = |manifest: Manifest| {
            let pieces = |piece| self.piece(id, piece);
            manifest
                .restore_with_help(&self.settings, sandbox, &pieces, self.files(id), helpers)
                .ok()
        };
        let earlier = outline.checkpoints.iter().rev().filter(|&&it| it <= batch);
        let restored = earlier.flat_map(|&it| source.manifests(it)).flatten().find_map(restore);
        let (mut kernel, mut sum) = restored.map_or_else(|| self.first_state(id, sandbox), Ok)?;
        while let Some(span) = outline.span(kernel.batch().next()).filter(|it| it.last <= batch) {
            let replayed = self.segment(id, span)?.replay(&mut kernel, &mut sum, span.last);
            replayed.map_err(|it| Finding::in_file(id, it.batch, &span.name(), it.reason))?;
        }
        Ok((kernel, sum))
    }
}
