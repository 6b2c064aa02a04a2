//! One order for the steps of all batches.
//!
//! A request stands where it was decided. But a workflow moves up to where it first moved an amount, since others may have spent
//! that before it ended. If that may have been in a lost batch, the best guess is the call that led there.

use crank_kernel::{HandlerRun, Time};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::Step;
use crate::first_run::Ran;

/// A batch's place in the causal order, a place within that, and its time.
type Place = (usize, usize, Time);

/// What has been seen of a workflow so far.
#[derive(Default)]
struct Seen {
    calls: u32,
    starts: u32,
    last_call: Option<Place>,
    first_move: Option<Place>,
}

/// Takes each batch with its steps, in the causal order. The times of the result never go back.
pub fn merge(batches: Vec<(&Ran, Vec<Option<Step>>)>) -> Vec<Step> {
    let (mut workflows, mut steps) = (FxHashMap::<_, Seen>::default(), Vec::new());
    for (place, (ran, own)) in batches.into_iter().enumerate() {
        for (nth, run) in ran.observed.other_runs.iter().enumerate() {
            workflows.entry(run.request).or_default().note(run, (place, nth, ran.time));
        }
        for step in own.into_iter().flatten() {
            let seen = step.running().filter(|_| step.retry().is_some_and(|it| it.first.is_some()));
            let moved = seen.and_then(|it| workflows.remove(&it)).and_then(|it| it.first_move.or(it.lost_call()));
            steps.push((moved.filter(|it| it.0 < place).unwrap_or((place, usize::MAX, step.time)), step));
        }
    }
    steps.par_sort_by_key(|((batch, nth, _), _)| (*batch, *nth));
    let never_back = |latest: &mut Time, ((.., time), step): (Place, Step)| {
        *latest = time.max(*latest);
        Some(Step { time: *latest, ..step })
    };
    steps.into_iter().scan(Time::default(), never_back).collect()
}

impl Seen {
    fn note(&mut self, run: &HandlerRun, place: Place) {
        self.starts += u32::from(run.is_start);
        if run.uses.changes_amounts && run.leaves_more {
            // A handler that starts is later than any lost one that has called it, but that one has not ended.
            let earlier = self.lost_call().filter(|_| !run.is_start);
            self.first_move.get_or_insert(earlier.unwrap_or(place));
        }
        self.calls += run.calls;
        self.last_call = if run.calls > 0 { Some(place) } else { self.last_call };
    }

    /// Its last call, if some call has not been seen to start.
    fn lost_call(&self) -> Option<Place> {
        self.last_call.filter(|_| self.calls >= self.starts)
    }
}
