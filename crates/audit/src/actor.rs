//! An actor's state as of any batch.

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::{VatId, branch_id};
use crank_kernel::{
    ActorId, Answer, BatchIndex, Decisions, Holdings, Kernel, KernelId, Query, Subject, Time,
};
use serde::Serialize;

use crate::legend::Legend;
use crate::sweep::in_turns;
use crate::{AuditError, Auditor, Finding, Json};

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

/// A part as it was read.
struct Read {
    part: Part,
    escrow: Holdings,
    /// The kernels that may have committed a change to it which is still on its way.
    roots: BTreeSet<KernelId>,
}

impl Auditor<'_> {
    /// An actor after a batch of its kernel, or after the last, with up to so many rows of each part.
    ///
    /// One that is split, or is shown at the end, has the commits that were on their way to it, as a snapshot's tables do.
    pub fn state(
        &self,
        actor: &ActorId,
        batch: Option<BatchIndex>,
        rows_max: usize,
    ) -> Result<Snapshot, AuditError> {
        let (_, kernel) = self.locate(actor)?;
        let end = self.outline_holding(kernel, batch.unwrap_or_default())?.end();
        let mut home = self.part(actor, (kernel, batch.unwrap_or(end)), &[], rows_max)?;
        if home.escrow.branches() == 0 && (batch.is_some() || home.roots.is_empty()) {
            let home = home.part;
            return Ok(Snapshot { home, branches: Vec::new(), totals: None });
        }

        let cut = match batch {
            Some(batch) => self.cut_through(kernel, batch, home.part.time_ms)?,
            None => self.latest_cut()?,
        };
        let at = |kernel: KernelId| cut[kernel.0 as usize];
        if at(kernel) != home.part.batch {
            home = self.part(actor, (kernel, at(kernel)), &[], rows_max)?;
        }
        let threads = self.seats(kernel, self.history.outline(kernel)?.checkpoint_by(at(kernel)));
        let branch = |id| (ActorId::new(&actor.actor_type, branch_id(&actor.id, id)), KernelId(id));
        let mut places = Vec::from_iter((0..home.escrow.branches()).map(branch));
        let read = |places: &[(ActorId, KernelId)], decisions: &[Decisions]| {
            let read = |(actor, id): &(_, _)| self.part(actor, (*id, at(*id)), decisions, rows_max);
            in_turns(places, threads, read).into_iter().collect::<Result<Vec<_>, _>>()
        };
        let mut parts = read(&places, &[])?;
        parts.push(home);
        places.push((actor.clone(), kernel));

        let roots = BTreeSet::from_iter(parts.iter().flat_map(|it| &it.roots).copied());
        let decided = |&id: &KernelId| Ok(self.cursor_after(id, at(id))?.kernel.decisions());
        let decisions = in_turns(&Vec::from_iter(roots), threads, decided);
        let decisions = decisions.into_iter().collect::<Result<Vec<_>, Finding>>()?;
        let open = parts.iter_mut().zip(places).filter(|(it, _)| !it.roots.is_empty());
        let (open, places): (Vec<_>, Vec<_>) = open.unzip();
        open.into_iter().zip(read(&places, &decisions)?).for_each(|(it, whole)| *it = whole);

        let Read { part: home, escrow, .. } = parts.pop().expect("the home comes last");
        let (branches, escrows): (Vec<_>, Vec<_>) =
            parts.into_iter().map(|it| (it.part, it.escrow)).unzip();
        let totals = escrow.total(&(0..).zip(escrows).collect()).filter(|_| !branches.is_empty());
        Ok(Snapshot { home, branches, totals })
    }

    /// Reads one part, once these decisions have reached it.
    fn part(
        &self,
        actor: &ActorId,
        (id, batch): (KernelId, BatchIndex),
        decisions: &[Decisions],
        rows_max: usize,
    ) -> Result<Read, AuditError> {
        let mut kernel = self.cursor_after(id, batch)?.kernel;
        let (batch, time_ms) = (kernel.batch(), kernel.pressure().time);
        let fault = |it| Finding::in_file(id, batch, "", it);
        if !decisions.is_empty() {
            kernel = kernel.with_decisions(decisions, &mut |_| {}).map_err(fault)?;
        }
        let roots = kernel.query(&Query::Roots(Subject::Actor(actor.clone()))).map_err(fault)?;
        let Answer::Roots(roots) = roots else {
            unreachable!("a query gets its own kind of answer")
        };
        let legend = Legend::of(&kernel);
        let state = kernel.actor_state(actor, rows_max.saturating_add(1)).map_err(fault)?;
        let escrow = kernel.holdings(actor).map_err(fault)?;
        let (escrow, truncated) = (escrow.unwrap_or_default(), state.rows.len() > rows_max);
        let rows = state.rows.into_iter().take(rows_max).map(|(map, key, value)| Row {
            key: legend.key(&actor.actor_type, &map, &key),
            map,
            value: Json::of(&value),
        });
        let part = Part {
            actor: actor.to_string(),
            kernel: id,
            batch,
            time_ms,
            state: state.root.as_deref().map(Json::of),
            rows: rows.collect(),
            truncated,
        };
        Ok(Read { part, escrow, roots })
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
