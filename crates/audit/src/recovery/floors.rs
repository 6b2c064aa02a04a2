//! Where a recovery begins to run each kernel: as late in its history as the others reach, and not amid an earlier recovery.
//!
//! A replica that has restarted has all since its checkpoint only in its log. Were logs not counted, every kernel would have to be run
//! from the time of the oldest such checkpoint, and its own history of that time may be pruned.

use std::collections::BTreeSet;

use crank_kernel::{Batch, BatchIndex, Input, KernelId, RecoveryInput};
use crank_redo::{Heard, Surviving};
use crank_storage::{Moment, Summary};
use rayon::prelude::*;

use super::RecoveryError;
use super::old_batches::OldBatches;
use crate::{Auditor, Finding, History, Live};

/// The batches that follow a kernel's history.
pub struct Log {
    after: BatchIndex,
    /// The last of them that is known to be committed.
    committed: BatchIndex,
    /// For each of them, where its packets came from.
    heard: Vec<Vec<Heard>>,
}

impl Log {
    pub fn of(after: BatchIndex, batches: &[Surviving]) -> Self {
        let committed =
            BatchIndex(after.0 + batches.iter().take_while(|it| it.is_committed).count() as u64);
        Self { after, committed, heard: batches.iter().map(Surviving::heard).collect() }
    }
}

/// The summary of each kernel's history up to its floor.
pub fn of(
    history: &Live<'_>,
    auditor: Auditor<'_>,
    logs: &[Log],
) -> Result<Vec<Summary>, RecoveryError> {
    let mut ends = Vec::from_iter(logs.iter().map(|it| it.after));
    loop {
        let floors = auditor.latest_cut_by(&ends, &|ends| extend(ends, logs))?;
        for (kernel, floor) in (0..).map(KernelId).zip(&floors) {
            let seam = history.outline(kernel)?.seam;
            if floor.batch < seam {
                return Err(RecoveryError::BeforeUpgrade(kernel, seam));
            }
        }
        let outside = |(id, floor): (_, &Summary)| {
            outside_recoveries(history, KernelId(id as u32), floor.batch)
        };
        ends = floors.par_iter().enumerate().map(outside).collect::<Result<_, _>>()?;
        if floors.iter().map(|it| &it.batch).eq(&ends) {
            return Ok(floors);
        }
    }
}

/// Moves each end that a log goes on from through that log, for as long as it has not heard from beyond another end.
fn extend(ends: &mut [Moment], logs: &[Log]) {
    for ((_, end), log) in ends.iter_mut().zip(logs).filter(|(end, log)| end.1 == log.after) {
        end.0 += log.heard.len() as u64;
    }
    let first_from_beyond = |ends: &[Moment], (kernel, log): (usize, &Log)| {
        let is_beyond =
            |it: &Heard| ends.get(it.from.0 as usize).is_some_and(|end| it.batch > end.1);
        let mut kept = (log.after.0..ends[kernel].1.0).zip(&log.heard);
        kept.find(|it| it.1.iter().any(is_beyond)).map(|(before, _)| (kernel, BatchIndex(before)))
    };
    loop {
        let earlier =
            Vec::from_iter(logs.iter().enumerate().filter_map(|it| first_from_beyond(ends, it)));
        if earlier.is_empty() {
            return;
        }
        earlier.into_iter().for_each(|(kernel, end)| ends[kernel].1 = end);
    }
}

/// The last packet that a kernel had by its floor from each kernel, if that came from beyond the sender's floor.
pub fn heard_beyond(
    history: &Live<'_>,
    kernel: KernelId,
    (floors, logs): (&[Summary], &[Log]),
) -> Result<Vec<Heard>, Finding> {
    let floor = &floors[kernel.0 as usize];
    let is_beyond =
        |from: KernelId, batch| floors.get(from.0 as usize).is_some_and(|it| batch > it.batch);
    let sought = floor.heard.iter().map(|(&from, &(_, batch))| (from, batch));
    let mut sought = BTreeSet::from_iter(sought.filter(|it| is_beyond(it.0, it.1)));
    // Only its hash tells a packet's batch from a deposed leader's, and that must be looked up.
    let certain = sought.extract_if(.., |(from, batch)| *batch <= logs[from.0 as usize].committed);
    let mut heard = Vec::from_iter(certain.map(|(from, batch)| Heard { from, batch, hash: None }));
    let (mut batches, mut index) = (OldBatches::default(), floor.batch);
    while !sought.is_empty()
        && let Some(batch) = batches.get(history, kernel, index)?
    {
        heard.extend(Heard::all_in(&batch).filter(|it| sought.remove(&(it.from, it.batch))));
        index.0 -= 1;
    }
    Ok(heard)
}

/// A floor itself or, if it lies amid a redo, the cut of that recovery.
fn outside_recoveries(
    history: &Live<'_>,
    kernel: KernelId,
    floor: BatchIndex,
) -> Result<BatchIndex, Finding> {
    let (mut batches, outline) = (OldBatches::default(), history.outline(kernel)?);
    let mut input_of = |index| {
        let inputs =
            batches.get(history, kernel, BatchIndex(index))?.map(|Batch { inputs, .. }| inputs);
        let of_recovery = |it| if let Input::Recovery(it) = it { Some(*it) } else { None };
        Ok::<_, Finding>(inputs.into_iter().flatten().find_map(of_recovery))
    };
    let mut later = floor.0 + 1..=outline.end().0;
    let next = later.find_map(|index| input_of(index).transpose()).transpose()?;
    if !matches!(
        next,
        Some(RecoveryInput::Recall { .. } | RecoveryInput::Turns(_) | RecoveryInput::End { .. })
    ) {
        return Ok(floor);
    }
    let mut is_among_echoes = false;
    for index in (outline.seam.0 + 1..=floor.0).rev() {
        match input_of(index)? {
            Some(RecoveryInput::EndEra(_)) if !is_among_echoes => is_among_echoes = true,
            Some(RecoveryInput::Echo { .. }) => {}
            _ if is_among_echoes => return Ok(BatchIndex(index)),
            _ => {}
        }
    }
    Ok(outline.seam)
}
