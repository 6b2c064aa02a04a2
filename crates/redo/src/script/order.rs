//! Where each request stands in the script, by the kernels' [logical clocks](Moment).
//!
//! A transaction stands where it was decided. Its `Commit` tells that to each of its parts, so it is known even if the deciding batch
//! is lost. A workflow stands where it first moved an amount, since it had all its holds by then, and others may have spent that
//! amount before it ended.

use std::ops::Range;

use crank_kernel::{HandlerLog, Moment, RequestId, RequestTag, Time};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use crate::by_request::ByRequest;
use crate::cut::Cut;

/// A place in the script, and the time of the batches there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub moment: Moment,
    pub time: Time,
}

/// Something that a request has done, and at which it may have to stand.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Milestone {
    place: Place,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// The handler that answers it has run.
    Ran,
    /// It is a transaction, and has committed.
    Decided,
    /// It is no transaction, and has moved an amount.
    Moved,
}

/// Those of all batches beyond the cut.
pub struct Milestones(ByRequest<Milestone>);

/// Those of one request, in order.
pub struct Course<'a>(&'a [(RequestTag, Milestone)]);

impl Milestone {
    /// Those in the log of one batch.
    pub fn all_in(log: &HandlerLog, time: Time) -> Vec<(RequestTag, Self)> {
        let runs = log.runs.iter().flat_map(|run| {
            let has_moved =
                !run.is_in_clients_transaction && run.uses.changes_amounts && run.leaves_more;
            let kinds = [run.answers_client.then_some(Kind::Ran), has_moved.then_some(Kind::Moved)];
            kinds.into_iter().flatten().map(|kind| (run.request, run.moment, kind))
        });
        let decisions = log.decisions.iter().map(|it| (it.0, it.1, Kind::Decided));
        // A `Commit` may come long after its decision.
        let new = |(request, moment, kind): (_, Moment, _)| {
            (request, Self { place: Place { moment, time: time.min(moment.time()) }, kind })
        };
        runs.chain(decisions).map(new).collect()
    }
}

impl Milestones {
    pub fn beyond(cut: &Cut) -> Self {
        let batches = cut.runs().par_iter().flat_map_iter(|run| cut.beyond(run.id));
        Self(ByRequest::new(batches.flat_map_iter(|ran| &ran.milestones).copied().collect()))
    }

    /// Those of some requests that may have been decided. A tag has only the start of a request's key.
    pub fn decided_among(
        &self,
        requests: impl Iterator<Item = RequestId> + Clone,
    ) -> impl Iterator<Item = RequestId> {
        let sought = FxHashSet::from_iter(requests.clone().map(|it| it.key.start()));
        let all = if sought.is_empty() { &[][..] } else { self.0.all() };
        let decided = all.par_iter().filter(|it| it.1.kind == Kind::Decided);
        let starts = decided.map(|it| it.0.digest_start());
        let found: FxHashSet<_> = starts.filter(|it| sought.contains(it)).collect();
        requests.filter(move |it| found.contains(&it.key.start()))
    }

    /// An expired key may be used again, so a tag names one request only for as long as that is open.
    pub fn of(&self, request: RequestTag, open: Range<Moment>) -> Course<'_> {
        let all = self.0.of(request);
        let count_before = |moment| all.partition_point(|it| it.1.place.moment < moment);
        Course(&all[count_before(open.start)..count_before(open.end)])
    }
}

impl Course<'_> {
    pub fn first_run(&self) -> Option<Place> {
        self.places(Kind::Ran).next()
    }

    pub fn last_run(&self) -> Option<Place> {
        self.places(Kind::Ran).next_back()
    }

    /// A transaction that has stayed on one kernel has none but its last run.
    pub fn decision(&self) -> Option<Place> {
        self.places(Kind::Decided).next()
    }

    pub fn first_move(&self) -> Option<Place> {
        self.places(Kind::Moved).next()
    }

    fn places(&self, kind: Kind) -> impl DoubleEndedIterator<Item = Place> {
        self.0.iter().filter(move |it| it.1.kind == kind).map(|it| it.1.place)
    }
}
