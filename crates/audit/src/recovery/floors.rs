//! Where a recovery begins to run each kernel: the latest consistent cut through the histories that is not amid an earlier recovery.

use crank_kernel::{Batch, BatchIndex, Input, KernelId, RecoveryInput};
use rayon::prelude::*;

use super::RecoveryError;
use super::old_batches::OldBatches;
use crate::{Auditor, Finding, History, Live};

pub fn of(history: &Live<'_>, auditor: Auditor<'_>) -> Result<Vec<BatchIndex>, RecoveryError> {
    let mut floors = auditor.latest_cut()?;
    loop {
        for (kernel, &floor) in (0..).map(KernelId).zip(&floors) {
            let seam = history.outline(kernel)?.seam;
            if floor < seam {
                return Err(RecoveryError::BeforeUpgrade(kernel, seam));
            }
        }
        let outside = |(id, &floor)| outside_recoveries(history, KernelId(id as u32), floor);
        let ends: Vec<_> = floors.par_iter().enumerate().map(outside).collect::<Result<_, _>>()?;
        if ends == floors {
            return Ok(floors);
        }
        floors = auditor.latest_cut_by(&ends)?;
    }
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
