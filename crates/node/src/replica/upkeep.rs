//! Where a replica's kernel comes from and how it ends: loading, checkpoints, halting and repair.

use std::time::Duration;

use crank_kernel::{BatchIndex, Delta};

use super::Replica;
use super::gate::Gate;
use super::group::Mark;
use super::keeper::Agreement;
use crate::archive::{Checkpoint, Evidence, Halt, Order, Recorded, Report};
use crate::context::Context;
use crate::message::Body;
use crate::{Effect, Entry, Position, Remark, ReplicaState};

const PAUSE_FOR_MEMORY: Duration = Duration::from_secs(2);

impl Replica {
    pub fn order(&self, cx: &mut Context, order: Order) {
        cx.effects.push(Effect::Archive(self.id, order));
    }

    pub fn hear_archive(&mut self, cx: &mut Context, report: Report) {
        let has_kernel = self.executor.has_kernel();
        match report {
            Report::Erased => self.erasing = false,
            _ if self.erasing => {}
            Report::Send(to, bytes) => cx.send(to, self.id, Body::Archive(bytes)),
            Report::History(through) => self.keeper.history = through,
            Report::Checking(through) => self.keeper.checked = through,
            Report::Preserved(batch) => _ = self.unpreserved.take_if(|(it, _)| *it == batch),
            Report::Stored(through) => self.keeper.stored = through,
            Report::Lacking(batch) => self.keeper.lacking = batch,
            Report::Panicked(message) => {
                self.loading = false;
                if self.label.halt.is_none() && !self.is_retired() {
                    self.halt(cx, format!("its archive panicked: {message}"), None);
                }
            }
            // A load that was queued behind a panic has been answered as well as the repair's. The
            // archive has started over since the kernel that is here was loaded.
            Report::Loaded { .. } if !self.loading => self.drop_kernel(cx),
            Report::Loaded { kernel, checkpoint } => {
                self.loading = false;
                if checkpoint.batch < self.consensus.base() {
                    self.keeper.on_late_load();
                } else if self.label.halt.is_none() {
                    self.resign(cx);
                    cx.remark(self.id, Remark::Loaded(checkpoint.batch));
                    self.gate = Gate::new(kernel.batch(), kernel.hash());
                    self.keeper.reset(Some(checkpoint));
                    self.executor.seat(kernel);
                }
            }
            Report::Halted(halt) => {
                self.loading = false;
                if self.label.halt.is_none() && !self.is_retired() {
                    cx.remark(self.id, Remark::StillHalted(halt.reason.clone()));
                    self.stop(cx, halt);
                }
            }
            Report::Stranded => {
                self.is_stranded = true;
            }
            Report::Fetching => self.is_stranded = false,
            Report::Beyond(_) => self.repair(cx),
            // The rest speak of a kernel that has been dropped since.
            _ if !has_kernel => {}
            Report::Sealed(checkpoint) => self.keeper.on_sealed(checkpoint),
            Report::Kept(batch) => {
                self.keeper.on_kept(batch);
                cx.remark(self.id, Remark::CheckpointKept(batch));
            }
            Report::Broken(reason) => self.load_again(cx, reason),
        }
        self.agree_on_archive(cx);
    }

    /// Gives up a kernel whose checkpoint is damaged. The next load mends that, from a peer or from the history.
    pub(super) fn load_again(&mut self, cx: &mut Context, reason: String) {
        cx.remark(self.id, Remark::ArchiveBroken(reason));
        self.drop_kernel(cx);
    }

    /// Gives up a kernel whose run has found no memory, and leaves that to the node's other replicas for a while.
    pub(super) fn wait_for_memory(&mut self, cx: &mut Context, reason: String) {
        cx.remark(self.id, Remark::OutOfMemory(reason));
        self.lacked_memory_at = Some(cx.now.steady);
        self.drop_kernel(cx);
    }

    pub(super) fn waits_for_memory(&self, cx: &Context) -> bool {
        self.lacked_memory_at.is_some_and(|at| cx.since(at) < PAUSE_FOR_MEMORY)
    }

    /// Sees to it that there is a kernel, or one on its way, that the log can carry on from.
    pub(super) fn keep_kernel_loaded(&mut self, cx: &mut Context) {
        let base = self.consensus.base();
        if self.executor.has_kernel() && self.keeper.kept_batch() < base {
            cx.remark(self.id, Remark::LeftBehind(base));
            self.drop_kernel(cx);
        }
        let is_busy = self.loading || self.erasing || !self.executor.is_empty();
        if !is_busy && !self.is_stopped() && !self.waits_for_memory(cx) && self.wants_kernel(cx) {
            (self.loading, self.is_stranded) = (true, false);
            // Our own checkpoint may do for the log, but to replay from far back is to seal many that
            // nobody can confirm any more, and the archive gives up on those.
            self.order(cx, Order::Load { at_least: base.max(self.archived) });
        }
    }

    /// Starts again from the last checkpoint if a new leader has replaced a batch that was run.
    ///
    /// That is slow, but nobody waits for it: a leader is elected by a majority whose logs are not
    /// ahead of its own, so as a rule those have nothing to take back, and carry on.
    pub(super) fn roll_back_if_overtaken(&mut self, cx: &mut Context) {
        if self.executor.has_kernel() && !self.consensus.holds(self.started) {
            cx.remark(self.id, Remark::RolledBack(self.started.index));
            self.drop_kernel(cx);
        }
    }

    /// Hands a released checkpoint to the archive, with the batches that led to it.
    pub(super) fn seal(&mut self, cx: &mut Context, delta: Delta) {
        let previous = self.keeper.hand_over(delta.batch(), cx.now.steady);
        match self.recorded(previous, delta.batch()) {
            Some(batches) => self.order(cx, Order::Seal { delta, batches }),
            None => self.discard_damaged(cx),
        }
    }

    pub(super) fn checkpoint_agreed(&mut self, cx: &mut Context, agreed: Checkpoint) {
        match self.keeper.on_agreed(agreed) {
            Agreement::Known => {}
            Agreement::Keep => self.order(cx, Order::Keep(agreed.batch)),
            Agreement::Outvoted(part) => {
                let reason =
                    format!("its {part} at batch {} differs from the majority's", agreed.batch);
                self.halt(cx, reason, Some(agreed.batch));
            }
        }
    }

    pub(super) fn cut_log(&mut self, cx: &Context) {
        // A stopped replica takes no checkpoints, and will need a peer's when it goes on. So will one
        // whose archive is so far behind that the log has outgrown its limit.
        let is_too_long = self.consensus.log_bytes() > self.keeper.log_bytes_max(&cx.config.limits);
        self.consensus.cut(if self.is_stopped() || is_too_long {
            self.archived
        } else {
            self.keeper.expendable(self.archived)
        });
        self.gate.forget_before(self.consensus.base());
    }

    /// Whether it may have no kernel, until it is repaired or its log is mended.
    fn is_stopped(&self) -> bool {
        self.label.halt.is_some() || self.damage.entry().is_some()
    }

    /// The released batches since the kept checkpoint, unless its memory of them is damaged.
    pub fn tail(&self) -> Option<Vec<Recorded>> {
        match self.executor.has_kernel() {
            true => self.recorded(self.keeper.kept_batch(), self.gate.released()),
            false => self.damage.entry().is_none().then(Vec::new),
        }
    }

    pub fn tail_after(&self, batch: BatchIndex) -> Option<Vec<Recorded>> {
        let released = self.executor.has_kernel().then(|| self.votes.known_released(&self.gate))?;
        self.recorded(self.keeper.kept_batch().max(batch.min(released)), released)
    }

    /// The log as it is in memory, unchecked.
    pub fn entries(&self) -> Vec<Entry> {
        self.consensus
            .entries(self.consensus.base(), self.consensus.last().index)
            .cloned()
            .collect()
    }

    pub fn remnant(&self) -> crate::Remnant {
        crate::Remnant {
            entries: self.entries(),
            committed: self.consensus.committed(),
            members: crate::Members::clone(&self.members),
            is_intact: self.label.disk == crate::rejoin::Disk::Whole
                && !self.label.retired
                && !self.reported_shut,
        }
    }

    /// All history leaves the replica through here. A majority agreed on these batches when they ran, and
    /// their checksums show that they are still the same.
    fn recorded(&self, after: BatchIndex, through: BatchIndex) -> Option<Vec<Recorded>> {
        let recorded = |entry: &Entry| {
            let (index, batch) = (entry.position.index, entry.batch.clone());
            let hash = self.gate.hash(index)?;
            self.damage.passes(entry).then_some(Recorded { index, batch, hash })
        };
        self.consensus.entries(after, through).map(recorded).collect()
    }

    pub(super) fn outvoted(&mut self, cx: &mut Context, batch: BatchIndex) {
        self.halt(
            cx,
            format!("its hash of batch {batch} differs from the majority's"),
            Some(batch),
        );
    }

    pub(super) fn halt(
        &mut self,
        cx: &mut Context,
        reason: String,
        diverged_at: Option<BatchIndex>,
    ) {
        let halt = Halt { reason, diverged_at, released: self.released() };
        self.order(cx, Order::Halt(halt.clone()));
        cx.remark(self.id, Remark::Halted(halt.reason.clone()));
        self.unpreserved = diverged_at.map(|batch| (batch, cx.now.steady));
        if let Some(batch) = diverged_at {
            let transcripts = self.gate.transcripts(batch);
            self.order(cx, Order::Preserve(Evidence { batch, transcripts }));
        }
        self.stop(cx, halt);
    }

    /// A halt is called one once it would outlast a restart, and its evidence too. But an archive that hangs
    /// must not hide it for long.
    pub(super) fn describe_halt(
        &self,
        cx: &Context,
        halt: &Halt,
    ) -> (ReplicaState, Option<String>) {
        let (reason, patience) = (&halt.reason, cx.config.timing.evidence_awaited_for());
        let waited = self.unpreserved.map(|(_, since)| cx.since(since));
        if self.halt_mark != Mark::Settled || waited.is_some_and(|it| it < patience) {
            let reason = format!("has stopped, and is saving its halt: {reason}");
            return (ReplicaState::CatchingUp, Some(reason));
        }
        let unsaved = if waited.is_some() { "; its evidence is not saved yet" } else { "" };
        (ReplicaState::Halted, Some(format!("{reason}{unsaved}")))
    }

    /// Saves a halt in the log, and drops the kernel.
    pub(super) fn stop(&mut self, cx: &mut Context, halt: Halt) {
        if self.label.halt.replace(halt).is_none() {
            self.halt_mark = Mark::Due;
        }
        self.label_changed = true;
        self.votes.save_last(&self.gate, &self.consensus);
        self.drop_kernel(cx);
    }

    /// Reports a halt that was found in the log, and asks whether it still stands.
    ///
    /// A halted replica keeps no more checkpoints. So if the archive has one from beyond both the halt
    /// and the log, there was a repair, and the log has since lost its end and the record of that.
    pub(super) fn recall_halt(&self, cx: &mut Context) {
        let Some(halt) = &self.label.halt else { return };
        cx.remark(self.id, Remark::StillHalted(halt.reason.clone()));
        self.order(cx, Order::LookBeyond(halt.released.0.max(self.consensus.last().index)));
        self.order(cx, Order::Halt(halt.clone()));
    }

    /// Lets a halted replica start again, from a checkpoint that a majority agreed on.
    pub(super) fn repair(&mut self, cx: &mut Context) {
        if self.label.halt.take().is_some() {
            (self.label_changed, self.unpreserved, self.halt_mark) = (true, None, Mark::Due);
            self.order(cx, Order::Repair);
            cx.remark(self.id, Remark::Repairing);
        }
    }

    /// Drops the kernel and all that it computed and has not released.
    pub(super) fn drop_kernel(&mut self, cx: &mut Context) {
        self.note_released();
        self.votes.kernel_dropped(&self.gate);
        let mut askers = self.executor.unseat();
        askers.extend(self.gate.abandon());
        self.keeper.reset(None);
        self.started = Position::default();
        self.resign(cx);
        self.disappoint(cx, askers);
        self.owes_report = true;
    }
}
