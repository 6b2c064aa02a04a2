//! Tells which workflows were rejected.
//!
//! A transaction says so itself, by dropping its changes. A workflow that finds too little, releases its holds and answers
//! "rejected" has returned like any other. If it ran again it might pay, although its client has paid in another way since.

use crank_kernel::{HandlerRun, RequestTag};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::footprints::Observed;

/// What each request that is no transaction has left, as far as some batches show.
pub struct Rejections(FxHashMap<RequestTag, Left>);

/// What a request has left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Left {
    /// Nothing, after an escrow had refused it.
    Rejected,
    /// Nothing in the batches that survive, but some of its calls ran in others.
    Unknown,
    /// Nothing, although no escrow has refused it. It may have set what was set already, so it must run again.
    Nothing,
    Something,
}

impl Rejections {
    pub fn among(observed: &[&Observed]) -> Self {
        let mut runs: Vec<&HandlerRun> =
            observed.par_iter().flat_map_iter(|it| &it.other_runs).collect();
        runs.par_sort_by_key(|run| (run.request, run.name));
        let requests = runs.par_chunk_by(|one, other| one.request == other.request);
        Self(requests.map(|runs| (runs[0].request, Left::by(runs))).collect())
    }

    pub fn left_by(&self, request: RequestTag) -> Option<Left> {
        self.0.get(&request).copied()
    }
}

impl Left {
    fn by(runs: &[&HandlerRun]) -> Self {
        let (mut difference, mut starts, mut calls, mut was_refused) = (0_u64, 0, 0, false);
        // A run that meets a lock is dropped and made again, so only the last of each name counts.
        for run in runs.chunk_by(|one, other| one.name == other.name).filter_map(<[_]>::last) {
            if run.leaves_more {
                return Self::Something;
            }
            difference = difference.wrapping_add(run.difference);
            (starts, calls) = (starts + u32::from(run.is_start), calls + run.calls);
            was_refused |= run.uses.is_refused;
        }
        match () {
            () if difference != 0 => Self::Something,
            () if starts != calls + 1 => Self::Unknown,
            () if was_refused => Self::Rejected,
            () => Self::Nothing,
        }
    }
}
