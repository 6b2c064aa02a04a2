//! Runs a history again, and compares.
//!
//! Its legs run side by side, and still make one proof. Each begins with records that match a root, and
//! ends by computing the root that the next begins with; the first begins with nothing. A batch's hash
//! covers its outputs in full, so those are compared byte for byte.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::{BatchIndex, Kernel, KernelId};
use crank_storage::Summary;
use crank_storage::checkpoint::Manifest;
use crank_storage::segment::Segment;

use crate::cursor::Cursor;
use crate::receipts::Checklist;
use crate::streams::{Ledger, Page};
use crate::sweep::{Leg, Stint, in_turns};
use crate::{Auditor, Checked, Finding, Period, Receipt, Replayed, Verdict};

/// What to replay.
#[derive(Debug, Clone, Copy, Default)]
pub struct Options {
    /// Only this kernel.
    pub kernel: Option<KernelId>,
    /// Up to and including this batch, or to a kernel's end if that comes first.
    pub until: Option<BatchIndex>,
    /// Run every batch, instead of beginning at the last checkpoint.
    pub from_start: bool,
    /// Or else begin at the last checkpoint up to this batch.
    pub from: Option<BatchIndex>,
}

/// A replay under way.
struct Replay<'a> {
    auditor: Auditor<'a>,
    /// Each kernel's legs, first to last, as one.
    whole: BTreeMap<KernelId, Leg>,
    /// Only if all of every kernel is run.
    ledger: Option<Ledger>,
    checklist: &'a Checklist<'a>,
    inspect: &'a (dyn Fn(KernelId, &Kernel) + Sync),
}

impl Auditor<'_> {
    /// Replays, and checks every file of the kernels concerned, needed or not.
    pub fn replay(&self, options: &Options) -> Verdict {
        self.replay_with(options, |_, _| {})
    }

    /// [`replay`](Self::replay), showing each kernel to `inspect` as it reaches its end. What that sees
    /// is proved only if the verdict is good.
    pub fn replay_with(
        &self,
        options: &Options,
        inspect: impl Fn(KernelId, &Kernel) + Sync,
    ) -> Verdict {
        self.replay_checking(options, &Checklist::new(&[]), &inspect)
    }

    /// [`replay`](Self::replay), and in the same pass [`check_receipts`](Self::check_receipts).
    pub fn replay_against(
        &self,
        options: &Options,
        receipts: &[Receipt],
    ) -> (Verdict, Vec<Checked>) {
        let checklist = Checklist::new(receipts);
        (self.replay_checking(options, &checklist, &|_, _| {}), checklist.finish(self))
    }

    fn replay_checking(
        &self,
        options: &Options,
        checklist: &Checklist<'_>,
        inspect: &(dyn Fn(KernelId, &Kernel) + Sync),
    ) -> Verdict {
        let Options { kernel, until, from_start, from } = *options;
        let after = if from_start { BatchIndex(0) } else { from.unwrap_or(BatchIndex(u64::MAX)) };
        let is_complete = kernel.is_none() && until.is_none() && from_start;
        let (whole, ledger) = (BTreeMap::new(), is_complete.then(Ledger::new));
        let mut replay = Replay { auditor: *self, whole, ledger, checklist, inspect };
        let (mut legs, mut errors, mut kernels) = (Vec::new(), Vec::new(), Vec::new());
        for kernel in self.kernels(kernel) {
            match self.legs(kernel, Period { after, until }) {
                Ok(own) => {
                    replay.whole.insert(kernel, Leg { from: own[0].from, ..own[own.len() - 1] });
                    legs.extend(own);
                }
                Err(finding) => errors.push(finding),
            }
        }

        let mut restored = BTreeSet::new();
        for (start, ended) in self.sweep(&legs, |stint| (stint.start, replay.run(stint))) {
            restored.insert((start.kernel, start.from));
            match ended {
                Ok(replayed) => kernels.extend(replayed),
                Err(finding) => errors.push(finding),
            }
        }
        let whole: Vec<_> = replay.whole.values().copied().collect();
        let newest = |leg: &Leg| self.history.outline(leg.kernel).ok()?.checkpoints.pop();
        let seats = whole.iter().filter_map(|leg| Some(self.seats(leg.kernel, newest(leg)?))).min();
        let seats = seats.unwrap_or(self.budget.jobs.get());
        let unread = in_turns(&whole, seats, |run| self.check_the_rest(run, &restored));
        errors.extend(unread.into_iter().filter_map(Result::err));

        errors.sort_by_key(|finding| (finding.kernel, finding.batch));
        errors.dedup_by_key(|finding| finding.kernel);
        kernels.retain(|passed| errors.iter().all(|finding| finding.kernel != passed.kernel));
        let closed = replay.ledger.filter(|_| errors.is_empty()).map(|ledger| ledger.close(self));
        let (streams, faults) = closed.unzip();
        errors.extend(faults.unwrap_or_default());
        Verdict {
            ok: errors.is_empty(),
            kernels,
            streams: streams.filter(|_| errors.is_empty()),
            errors,
        }
    }

    /// Checks what a kernel's replay had no need of.
    fn check_the_rest(
        &self,
        run: &Leg,
        restored: &BTreeSet<(KernelId, BatchIndex)>,
    ) -> Result<(), Finding> {
        let (kernel, outline) = (run.kernel, self.history.outline(run.kernel)?);
        // No hash covers the summaries, and a restore or an export would go on from a false one.
        let mut summary = Summary::default();
        for &span in &outline.spans {
            let segment = self.history.segment(kernel, span)?;
            let follows = segment.follow(&mut summary);
            follows.map_err(|damage| Finding::in_file(kernel, span.last, &span.name(), damage))?;
            if outline.checkpoints.contains(&span.last) {
                check_belongs(
                    kernel,
                    &self.history.manifest(kernel, span.last)?,
                    &segment,
                    &summary,
                )?;
            }
        }
        if summary.seam != outline.seam {
            return Err(Finding::in_index(
                kernel,
                summary.seam,
                "the upgrade was at another batch",
            ));
        }
        let mut seen = BTreeSet::new();
        for &batch in &outline.checkpoints {
            for id in self.history.manifest(kernel, batch)?.pieces().filter(|id| seen.insert(*id)) {
                let unreadable = |error| Finding::in_file(kernel, batch, &id.name(), error);
                let piece = self.history.piece(kernel, id).map_err(unreadable)?;
                piece.filter(|file| id.names(file)).ok_or(Finding::in_piece(kernel, batch, id))?;
            }
        }
        // This is the one that a new cluster would begin with.
        match outline.checkpoints.last().filter(|&&it| !restored.contains(&(kernel, it))) {
            Some(&newest) => {
                self.history.restore(kernel, newest, self.sandbox, self.helpers()).map(drop)
            }
            None => Ok(()),
        }
    }
}

impl Replay<'_> {
    /// Runs one stint. If that brings its kernel to the end, says where that is.
    fn run(&self, stint: &mut Stint<'_>) -> Result<Option<Replayed>, Finding> {
        let Leg { kernel, from, until } = self.whole[&stint.start.kernel];
        let mut cursor = self.auditor.strict_cursor(kernel, stint.start.from)?;
        // No leg leads up to the first, so nothing else ties its checkpoint to the history.
        if let Some(span) = cursor.outline.span(from).filter(|_| stint.start.from == from) {
            let recorded = self.auditor.history.segment(kernel, span)?.hash(from);
            if recorded != Ok(Some(cursor.kernel.hash())) {
                return Err(foreign(kernel, from));
            }
        }
        if stint.start.from == cursor.outline.seam {
            self.check_seam(&cursor)?;
        }
        let mut page = self.ledger.as_ref().map(Ledger::page);
        for leg in stint {
            while cursor.batch() < leg.until {
                let outputs = match &mut page {
                    Some(page) => page.step(&mut cursor)?,
                    None => cursor.step(None)?,
                };
                let Some(outputs) = outputs else { break };
                self.checklist.check_batch(&cursor, &outputs);
            }
            page.iter_mut().for_each(Page::post);
        }
        if cursor.batch() < until {
            return Ok(None);
        }
        self.ledger.iter().try_for_each(|ledger| ledger.end(&cursor))?;
        (self.inspect)(kernel, &cursor.kernel);
        let (hash, deliveries) = (cursor.kernel.hash(), cursor.kernel.deliveries());
        Ok(Some(Replayed { kernel, batch: until, hash, deliveries, from }))
    }

    /// Takes up a kernel that has yet to run its first batch of this format.
    fn check_seam(&self, cursor: &Cursor<'_>) -> Result<(), Finding> {
        let (Auditor { history, sandbox, .. }, seam) = (self.auditor, cursor.outline.seam);
        // Without a checkpoint there, the cursor itself has converted again.
        if cursor.outline.checkpoints.contains(&seam) {
            let (_, sum) = history.first_state(cursor.id, sandbox)?;
            if sum.root() != history.manifest(cursor.id, seam)?.checkpoint.root {
                return Err(foreign(cursor.id, seam));
            }
        }
        self.ledger.iter().try_for_each(|ledger| ledger.begin(cursor))
    }
}

/// Fails unless a checkpoint is of the history that ends with this segment, and has this summary.
pub(crate) fn check_belongs(
    kernel: KernelId,
    manifest: &Manifest,
    segment: &Segment,
    summary: &Summary,
) -> Result<(), Finding> {
    let has_root = segment.root().is_none_or(|root| root == manifest.checkpoint.root);
    let belongs = has_root && manifest.summary == *summary;
    if belongs { Ok(()) } else { Err(foreign(kernel, summary.batch)) }
}

pub(crate) fn foreign(kernel: KernelId, batch: BatchIndex) -> Finding {
    Finding::in_checkpoint(kernel, batch, "it does not belong to this history")
}
