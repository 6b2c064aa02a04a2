//! An actor's state as of any batch.

use crank_abi::VatId;
use crank_kernel::{ActorId, BatchIndex, KernelId, Time};
use serde::Serialize;

use crate::legend::Legend;
use crate::{AuditError, Auditor, Json};

/// All that an actor had stored after one batch.
#[derive(Debug, Clone, Serialize)]
pub struct Snapshot {
    /// The actor, as `type/id`.
    pub actor: String,
    /// Its kernel.
    pub kernel: KernelId,
    /// The batch.
    pub batch: BatchIndex,
    /// That batch's time.
    pub time_ms: Time,
    /// Its root value. None if it did not exist.
    pub state: Option<Json>,
    /// The rows of its maps, each map's in order.
    pub rows: Vec<Row>,
    /// Whether it had more rows than the limit.
    pub truncated: bool,
}

/// One row of an actor's map.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the usual meanings")]
pub struct Row {
    pub map: String,
    pub key: Json,
    pub value: Json,
}

impl Auditor<'_> {
    /// An actor after a batch of its kernel, or after the last, with up to so many rows.
    pub fn state(
        &self,
        actor: &ActorId,
        batch: Option<BatchIndex>,
        rows_max: usize,
    ) -> Result<Snapshot, AuditError> {
        let (_, kernel) = self.locate(actor)?;
        let end = self.outline_holding(kernel, batch.unwrap_or_default())?.end();
        let cursor = self.cursor_after(kernel, batch.unwrap_or(end))?;
        let state = cursor.kernel.actor_state(actor, rows_max.saturating_add(1));
        let (state, legend) = (state.map_err(|it| cursor.fault(it))?, Legend::of(&cursor.kernel));
        let truncated = state.rows.len() > rows_max;
        let rows = state.rows.into_iter().take(rows_max).map(|(map, key, value)| Row {
            key: legend.key(&actor.actor_type, &map, &key),
            map,
            value: Json::of(&value),
        });
        Ok(Snapshot {
            actor: actor.to_string(),
            kernel,
            batch: cursor.batch(),
            time_ms: cursor.kernel.pressure().time,
            state: state.root.as_deref().map(Json::of),
            rows: rows.collect(),
            truncated,
        })
    }

    /// Where an actor lives. Any kernel can tell once its type is installed, and as a rule that is in
    /// the first few batches, long before there is much to restore.
    pub(crate) fn locate(&self, actor: &ActorId) -> Result<(VatId, KernelId), AuditError> {
        const EARLY: BatchIndex = BatchIndex(64);
        let mut cursor = self.cursor(KernelId(0), BatchIndex(0))?;
        while cursor.kernel.locate(actor).is_none() && cursor.step(None)?.is_some() {
            let newest = cursor.outline.checkpoint_by(cursor.outline.end());
            if (EARLY..newest).contains(&cursor.batch()) {
                cursor = self.cursor(KernelId(0), newest)?;
            }
        }
        let words = || format!("no app in this history has the actor type `{}`", actor.actor_type);
        cursor.kernel.locate(actor).ok_or_else(|| AuditError::Absent(words()))
    }
}
