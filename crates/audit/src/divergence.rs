//! Where a replica went wrong.
//!
//! It kept the bytes that it hashed. A replay of the majority's history writes the same bytes up to the
//! first crank that differs, and knows where each crank's begin.

use crank_kernel::{BatchIndex, Delivery, Hash, KernelId, Step, Transcript, Write};
use crank_node::archive::Evidence;
use serde::Serialize;

use crate::legend::Legend;
use crate::view::text;
use crate::{AuditError, Auditor, DeliveryView, Json, WriteView};

/// How a replica's account of its kernel differs from the history.
#[derive(Debug, Clone, Serialize)]
pub struct Divergence {
    /// The kernel.
    pub kernel: KernelId,
    /// The first batch that differs.
    pub batch: BatchIndex,
    /// The majority's hash of that batch, which the replay gave too.
    #[serde(serialize_with = "text")]
    pub majority_hash: Hash,
    /// The replica's.
    #[serde(serialize_with = "text")]
    pub replica_hash: Hash,
    /// What differs first.
    #[serde(flatten)]
    pub first: FirstDifference,
}

/// The part of a batch in which a replica first went its own way.
#[derive(Debug, Clone, Serialize)]
#[serde(tag = "differs", rename_all = "snake_case")]
pub enum FirstDifference {
    /// It began from another hash or ran other inputs, so its log or its memory is damaged.
    Inputs,
    /// It ran a crank differently.
    Crank {
        /// That crank, as the majority ran it.
        delivery: Box<DeliveryView>,
        /// What the majority did from the first step that differs on.
        majority: Vec<StepView>,
        /// What the replica did instead.
        replica: Vec<StepView>,
    },
    /// It ran the majority's cranks alike, if there were any. It ran more, or its notices, packets or
    /// events differ.
    Elsewhere,
    /// No hash differs but its state root: its state changed outside of any crank.
    State,
}

/// One thing that a crank did. See [`Step`].
#[derive(Debug, Clone, Serialize)]
#[serde(tag = "step", rename_all = "snake_case")]
#[allow(missing_docs, reason = "as in `Step`")]
pub enum StepView {
    Wrote { map: Option<String>, key: Option<Json>, value: Option<Json> },
    Other { words: String },
}

impl Auditor<'_> {
    /// Sets what an outvoted replica kept beside a replay.
    pub fn divergence(&self, id: KernelId, evidence: &Evidence) -> Result<Divergence, AuditError> {
        self.outline_holding(id, evidence.batch)?;
        let first = evidence.transcripts.first().map_or(evidence.batch, |(batch, _)| *batch);
        let mut cursor = self.cursor_after(id, BatchIndex(first.0.saturating_sub(1)))?;
        for (batch, theirs) in &evidence.transcripts {
            let mut deliveries = Vec::new();
            let Some(ours) = cursor.step(Some(&mut |it| deliveries.push(it)))? else { break };
            if ours.transcript != *theirs {
                let (majority_hash, replica_hash) = (ours.hash, theirs.hash());
                let first =
                    compare(&ours.transcript, theirs, deliveries, &Legend::of(&cursor.kernel));
                return Ok(Divergence {
                    kernel: id,
                    batch: *batch,
                    majority_hash,
                    replica_hash,
                    first,
                });
            }
        }
        cursor.run_to(evidence.batch, None)?;
        let (hash, first) = (cursor.kernel.hash(), FirstDifference::State);
        let batch = evidence.batch;
        Ok(Divergence { kernel: id, batch, majority_hash: hash, replica_hash: hash, first })
    }
}

fn compare(
    ours: &Transcript,
    theirs: &Transcript,
    deliveries: Vec<Delivery>,
    legend: &Legend,
) -> FirstDifference {
    let alike = ours.0.iter().zip(&theirs.0).take_while(|(ours, theirs)| ours == theirs).count();
    if deliveries.first().is_some_and(|first| alike < first.transcript.start) {
        return FirstDifference::Inputs;
    }
    let Some(delivery) = deliveries.into_iter().find(|it| it.transcript.contains(&alike)) else {
        return FirstDifference::Elsewhere;
    };
    let [ours, theirs] = [ours, theirs].map(|it| it.steps(delivery.transcript.start));
    let alike = ours.iter().zip(&theirs).take_while(|(ours, theirs)| ours == theirs).count();
    let [majority, replica] = [ours, theirs].map(|steps| {
        steps.into_iter().skip(alike).map(|step| StepView::of(step, &delivery, legend)).collect()
    });
    FirstDifference::Crank {
        delivery: DeliveryView::of(delivery, legend).into(),
        majority,
        replica,
    }
}

impl StepView {
    fn of(step: Step, delivery: &Delivery, legend: &Legend) -> Self {
        let words = match step {
            Step::Wrote { row, value } => {
                let owner = delivery.writes.iter().find(|it| it.row == row).map(|it| &it.actor);
                let owner = owner.or(delivery.handler.as_ref().map(|handler| &handler.actor));
                let actor = owner.cloned().unwrap_or_else(|| crank_kernel::ActorId::new("", ""));
                let write =
                    WriteView::of(&Write { actor, row, before: None, after: value }, None, legend);
                return Self::Wrote { map: write.map, key: write.key, value: write.value.after };
            }
            Step::Timer { set: true } => "set a timer".into(),
            Step::Timer { set: false } => "cancelled a timer".into(),
            Step::Alarm { due, checksum: Some(sum) } => {
                format!("set alarm {sum:016x} for {}", due.0)
            }
            Step::Alarm { due, checksum: None } => format!("cancelled the alarm for {}", due.0),
            Step::Sent { to, checksum } => {
                format!("sent message {checksum:016x} to vat {:x}", to.0)
            }
            Step::Waits => "waited".into(),
            Step::Saved { checksum } => format!("saved a task, in memory {checksum:016x}"),
            Step::Failed(failure) => format!("failed: {failure}"),
            Step::Ended { checksum, fuel, .. } => {
                format!("spent {fuel} fuel on message {checksum:016x}")
            }
        };
        Self::Other { words }
    }
}
