//! One order for the steps of all batches.
//!
//! A request stands where it was decided. But a workflow moves up to where it first moved an amount, since others may have spent
//! that before it ended.

use crank_kernel::Time;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::Step;
use crate::first_run::Ran;

/// A batch's place in the causal order, a place within that, and its time.
type Place = (usize, usize, Time);

/// Takes each batch with its steps, in the causal order. The times of the result never go back.
pub fn merge(batches: Vec<(&Ran, Vec<Option<Step>>)>) -> Vec<Step> {
    let (mut first_moves, mut steps) = (FxHashMap::default(), Vec::new());
    for (place, (ran, own)) in batches.into_iter().enumerate() {
        for step in own.into_iter().flatten() {
            let moved = step.running().and_then(|it| first_moves.remove(&it));
            steps.push((moved.unwrap_or((place, usize::MAX, step.time)), step));
        }
        for (nth, run) in ran.observed.other_runs.iter().enumerate() {
            if run.uses.changes_amounts && run.leaves_more {
                first_moves.entry(run.request).or_insert((place, nth, ran.time));
            }
        }
    }
    steps.par_sort_by_key(|((batch, nth, _), _)| (*batch, *nth));
    let never_back = |latest: &mut Time, ((.., time), step): (Place, Step)| {
        *latest = time.max(*latest);
        Some(Step { time: *latest, ..step })
    };
    steps.into_iter().scan(Time::default(), never_back).collect()
}
