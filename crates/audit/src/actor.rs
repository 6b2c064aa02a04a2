//! An actor's state as of any batch.

use std::collections::BTreeMap;

use crank_abi::{VatId, branch_id};
use crank_kernel::{ActorId, BatchIndex, Holdings, Kernel, KernelId, Time};
use serde::Serialize;

use crate::legend::Legend;
use crate::sweep::in_turns;
use crate::{AuditError, Auditor, Json};

/// An actor as a whole, at one consistent cut through the kernels that it lives on.
#[derive(Debug, Clone, Serialize)]
pub struct Snapshot {
    /// The actor itself.
    #[serde(flatten)]
    pub home: Part,
    /// Its branches in the order of their kernels. There are none unless it was split.
    pub branches: Vec<Part>,
    /// If it was split, how much it owned of each asset. None while it was recovering from lost batches.
    pub totals: Option<BTreeMap<String, u64>>,
}

/// All that an actor, or one of its branches, had stored after one batch.
#[derive(Debug, Clone, Serialize)]
pub struct Part {
    /// Its name, as `type/id`.
    pub actor: String,
    /// Its kernel.
    pub kernel: KernelId,
    /// The batch.
    pub batch: BatchIndex,
    /// That batch's time.
    pub time_ms: Time,
    /// Its root value. None if it did not exist, and for a branch.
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
    /// An actor after a batch of its kernel, or after the last, with up to so many rows of each part.
    pub fn state(
        &self,
        actor: &ActorId,
        batch: Option<BatchIndex>,
        rows_max: usize,
    ) -> Result<Snapshot, AuditError> {
        let (_, kernel) = self.locate(actor)?;
        let end = self.outline_holding(kernel, batch.unwrap_or_default())?.end();
        let (mut home, mut escrow) = self.part(actor, kernel, batch.unwrap_or(end), rows_max)?;
        if escrow.branches() == 0 {
            return Ok(Snapshot { home, branches: Vec::new(), totals: None });
        }

        let cut = match batch {
            Some(batch) => self.cut_through(kernel, batch, home.time_ms)?,
            None => self.latest_cut()?,
        };
        let at = |kernel: KernelId| cut[kernel.0 as usize];
        if at(kernel) != home.batch {
            (home, escrow) = self.part(actor, kernel, at(kernel), rows_max)?;
        }
        let mut kernels = self.kernels(None);
        kernels.truncate(escrow.branches() as usize);
        let threads = self.seats(kernel, self.history.outline(kernel)?.checkpoint_by(home.batch));
        let parts = in_turns(&kernels, threads, |&kernel| {
            let branch = ActorId::new(&actor.actor_type, branch_id(&actor.id, kernel.0));
            self.part(&branch, kernel, at(kernel), rows_max)
        });
        let (branches, escrows): (Vec<_>, Vec<_>) = parts.into_iter().collect::<Result<_, _>>()?;
        let totals = escrow.total(&(0..).zip(escrows).collect()).filter(|_| !branches.is_empty());
        Ok(Snapshot { home, branches, totals })
    }

    fn part(
        &self,
        actor: &ActorId,
        kernel: KernelId,
        batch: BatchIndex,
        rows_max: usize,
    ) -> Result<(Part, Holdings), AuditError> {
        let cursor = self.cursor_after(kernel, batch)?;
        let legend = Legend::of(&cursor.kernel);
        let state = cursor.kernel.actor_state(actor, rows_max.saturating_add(1));
        let state = state.map_err(|it| cursor.fault(it))?;
        let escrow = cursor.kernel.holdings(actor).map_err(|it| cursor.fault(it))?;
        let (escrow, truncated) = (escrow.unwrap_or_default(), state.rows.len() > rows_max);
        let rows = state.rows.into_iter().take(rows_max).map(|(map, key, value)| Row {
            key: legend.key(&actor.actor_type, &map, &key),
            map,
            value: Json::of(&value),
        });
        let part = Part {
            actor: actor.to_string(),
            kernel,
            batch: cursor.batch(),
            time_ms: cursor.kernel.pressure().time,
            state: state.root.as_deref().map(Json::of),
            rows: rows.collect(),
            truncated,
        };
        Ok((part, escrow))
    }

    /// Where an actor lives. Any kernel can tell once its type is released, and as a rule that is in
    /// the first few batches, long before there is much to restore. A module that is only installed
    /// may place the type otherwise.
    pub(crate) fn locate(&self, actor: &ActorId) -> Result<(VatId, KernelId), AuditError> {
        const EARLY: BatchIndex = BatchIndex(64);
        let place = |kernel: &Kernel| {
            let mut types = kernel.manifests().filter_map(|it| it.actor_type(&actor.actor_type));
            types.next().and_then(|_| kernel.locate(actor))
        };
        // A release may not have reached them all.
        for kernel in self.kernels(None) {
            let mut cursor = self.cursor(kernel, BatchIndex(0))?;
            while place(&cursor.kernel).is_none() && cursor.step(None)?.is_some() {
                let newest = cursor.outline.checkpoint_by(cursor.outline.end());
                if (EARLY..newest).contains(&cursor.batch()) {
                    cursor = self.cursor(kernel, newest)?;
                }
            }
            if let Some(place) = place(&cursor.kernel) {
                return Ok(place);
            }
        }
        let words = format!("no app in this history has the actor type `{}`", actor.actor_type);
        Err(self.absent(words))
    }
}
