//! One order for the steps of all batches.
//!
//! A request stands where it was decided, which is another kernel than its own if it has moved. But a workflow moves up to where it first moved an amount, since others may have spent
//! that before it ended.

use crank_kernel::{MovedAnswer, RequestTag, Time};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::Step;
use crate::first_run::Ran;

/// A batch's place in the causal order, a place within that, and its time.
type Place = (usize, Within, Time);

/// First come the workflows by their runs, and then the steps by their places. Each step follows the requests that have moved here and were decided before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Within {
    Run(usize),
    Step { place: usize, decision: usize },
}

/// What a reader has found in one batch.
pub struct Batch<'a> {
    pub ran: &'a Ran,
    pub steps: Vec<Option<Step>>,
    pub decided: Vec<(RequestTag, usize)>,
}

/// Takes the batches in the causal order. The times of the result never go back.
pub fn merge(batches: Vec<Batch<'_>>) -> Vec<Step> {
    let (mut first_moves, mut steps) = (FxHashMap::default(), Vec::new());
    let mut decisions = FxHashMap::default();
    for (batch, Batch { ran, decided, .. }) in batches.iter().enumerate() {
        for (decision, &(request, place)) in decided.iter().enumerate() {
            decisions.insert(request, (batch, Within::Step { place, decision }, ran.time));
        }
    }
    let moved = batches.iter().flat_map(|it| &it.ran.moved);
    let lost = Vec::from_iter(moved.filter(|it| !decisions.contains_key(&it.request)).copied());
    for (batch, Batch { ran, steps: own, .. }) in batches.into_iter().enumerate() {
        for (place, step) in own.into_iter().enumerate().filter_map(|(at, it)| Some((at, it?))) {
            let elsewhere = step
                .running()
                .and_then(|it| decisions.remove(&it).or_else(|| first_moves.remove(&it)));
            let here = (batch, Within::Step { place, decision: usize::MAX }, step.time);
            steps.push((elsewhere.unwrap_or(here), step));
        }
        for (nth, run) in ran.observed.other_runs.iter().enumerate() {
            if run.uses.changes_amounts && run.leaves_more {
                first_moves.entry(run.request).or_insert((batch, Within::Run(nth), ran.time));
            }
        }
    }
    restore_order_of(lost, &mut steps);
    steps.par_sort_by_key(|((batch, nth, _), _)| (*batch, *nth));
    let never_back = |latest: &mut Time, ((.., time), step): (Place, Step)| {
        *latest = time.max(*latest);
        Some(Step { time: *latest, ..step })
    };
    steps.into_iter().scan(Time::default(), never_back).collect()
}

/// Takes requests that were decided in lost batches, and so stand where they were answered. Each moves up ahead of all that its
/// root's kernel has decided later.
fn restore_order_of(mut lost: Vec<MovedAnswer>, steps: &mut [(Place, Step)]) {
    if lost.is_empty() {
        return;
    }
    let running = steps.iter().enumerate().filter_map(|(at, it)| Some((it.1.running()?, at)));
    let index = FxHashMap::from_iter(running);
    lost.sort_unstable_by_key(|it| (it.root, it.rank));
    for of_root in lost.chunk_by(|one, next| one.root == next.root) {
        let mut earliest = None::<Place>;
        for (nth, answer) in of_root.iter().enumerate().rev() {
            let Some(own) = index.get(&answer.request).map(|&at| &mut steps[at].0) else {
                continue;
            };
            *own = earliest.map_or(*own, |it| it.min(*own));
            if let Within::Step { decision, .. } = &mut own.1 {
                *decision = nth;
            }
            earliest = Some(*own);
        }
    }
}
