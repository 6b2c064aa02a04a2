//! Which requests may be redone side by side.
//!
//! Two requests *conflict* if they, or anything that they cause, use one actor, and either changes it. Those must keep their order.
//! Changes of amounts do not conflict, since they add up to the same in any order, unless the actor is *scarce*: some change of its
//! amounts was refused.
//!
//! The first run gives each request's footprint, but for what it did in lost batches. A pass may find more. If it then turns out to
//! have run two requests that conflict out of their order, it is made again.

use crank_kernel::{HandlerRun, RequestTag, Time, Uses};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// What some batches' handlers have done.
#[derive(Default)]
pub struct Observed {
    accesses: Vec<Access>,
    /// The runs that are not part of a client's transaction, in order.
    pub other_runs: Vec<HandlerRun>,
    wakes: Vec<(RequestTag, Wake)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Access {
    request: RequestTag,
    actor: u64,
    uses: Uses,
    is_clients_root: bool,
}

/// When a request's first timer or sleep is due.
#[derive(Clone, Copy)]
pub struct Wake {
    pub at: Time,
    pub is_sleep: bool,
}

/// All that each request is known to use.
#[derive(Default)]
pub struct Footprints {
    /// Sorted, with one for each request and actor.
    accesses: Vec<Access>,
    wakes: FxHashMap<RequestTag, Wake>,
    scarce: FxHashSet<u64>,
    is_all_scarce: bool,
}

impl Observed {
    /// Adds the runs of a kernel's log.
    pub fn add(&mut self, runs: &[HandlerRun]) {
        let mut accesses = Vec::with_capacity(runs.len());
        for &run in runs {
            let HandlerRun { request, actor, uses, .. } = run;
            let is_clients_root = run.answers_client && run.is_in_clients_transaction;
            accesses.push(Access { request, actor, uses, is_clients_root });
            self.wakes.extend(run.wakes_at.map(|at| (request, Wake { at, is_sleep: run.sleeps })));
            self.other_runs.extend((!run.is_in_clients_transaction).then_some(run));
        }
        accesses.sort_unstable();
        merge(&mut accesses);
        self.accesses.extend(accesses);
    }

    /// Each at least once.
    pub fn requests(&self) -> impl Iterator<Item = RequestTag> {
        self.accesses.iter().map(|it| it.request)
    }
}

impl Footprints {
    pub fn learn(&mut self, observed: &[&Observed]) {
        self.accesses.par_extend(observed.par_iter().flat_map_iter(|it| &it.accesses));
        self.accesses.par_sort_unstable();
        merge(&mut self.accesses);
        self.scarce.extend(self.accesses.iter().filter(|it| it.uses.is_refused).map(|it| it.actor));
        for &(request, wake) in observed.iter().flat_map(|it| &it.wakes) {
            let known = self.wakes.entry(request).or_insert(wake);
            *known = Wake { at: known.at.min(wake.at), is_sleep: known.is_sleep || wake.is_sleep };
        }
    }

    /// Has all changes of one actor's amounts conflict.
    pub fn make_all_scarce(&mut self) {
        self.is_all_scarce = true;
    }

    pub fn wake_of(&self, request: RequestTag) -> Option<Wake> {
        self.wakes.get(&request).copied()
    }

    /// Whether a request has begun a transaction, which has no effect until it is decided.
    pub fn is_transaction(&self, request: RequestTag) -> bool {
        self.of(request).iter().any(|it| it.is_clients_root)
    }

    pub fn actors_of(&self, request: RequestTag) -> impl Iterator<Item = u64> {
        self.of(request).iter().map(|it| it.actor)
    }

    pub fn changes_amounts(&self, request: RequestTag) -> bool {
        self.of(request).iter().any(|it| it.uses.changes_amounts)
    }

    pub fn was_refused(&self, request: RequestTag) -> bool {
        self.of(request).iter().any(|it| it.uses.is_refused)
    }

    /// For requests in their order, the first wave in which each can run. One that does not run is given as nothing.
    pub fn waves(&self, requests: &[Option<RequestTag>]) -> Vec<u32> {
        let footprint = |request: &Option<RequestTag>| request.map_or(&[][..], |it| self.of(it));
        let footprints: Vec<_> = requests.par_iter().with_min_len(64).map(footprint).collect();
        // For each actor, the first wave that is free for a reader, and for anybody.
        let mut free = FxHashMap::<u64, [u32; 2]>::default();
        let wave_of = |footprint: &[Access]| {
            let first_free = |it: &Access| {
                free.get(&it.actor).map_or(0, |free| free[usize::from(self.is_exclusive(it))])
            };
            let wave = footprint.iter().map(first_free).max().unwrap_or(0);
            for access in footprint {
                let [for_readers, for_anybody] = free.entry(access.actor).or_default();
                *for_anybody = (*for_anybody).max(wave + 1);
                if self.is_exclusive(access) {
                    *for_readers = wave + 1;
                }
            }
            wave
        };
        footprints.into_iter().map(wave_of).collect()
    }

    fn is_exclusive(&self, Access { actor, uses, .. }: &Access) -> bool {
        uses.is_exclusive
            || uses.changes_amounts && (self.is_all_scarce || self.scarce.contains(actor))
    }

    fn of(&self, request: RequestTag) -> &[Access] {
        let rest = &self.accesses[self.accesses.partition_point(|it| it.request < request)..];
        &rest[..rest.iter().take_while(|it| it.request == request).count()]
    }
}

fn merge(sorted: &mut Vec<Access>) {
    sorted.dedup_by(|next, kept| {
        let is_same = (next.request, next.actor) == (kept.request, kept.actor);
        if is_same {
            kept.uses = kept.uses.and(next.uses);
            kept.is_clients_root |= next.is_clients_root;
        }
        is_same
    });
}
