//! Which cancels are ordered again, and where.
//!
//! What a cancel has done in batches that survive is among the steps, and needs no order. So there is one only if the request has
//! run in lost batches too, or if the cancel had not ended when the history does.

use std::collections::BTreeMap;

use crank_kernel::{Command, Input, Moment, Outcome, RequestId, Time};
use rustc_hash::FxHashSet;

use super::{Action, Entry, Place};
use crate::cut::Cut;
use crate::first_run::FirstRun;

/// The request that an entry cancels, if it does.
pub fn request_of(entry: &Entry) -> Option<RequestId> {
    let Action::Command(input, _) = &entry.action else { return None };
    if let Some(&Command::Cancel { request, .. }) = input.command() { Some(request) } else { None }
}

/// Takes the orders beyond the cut. One that is given again stands where it first had an effect, if that is known.
pub fn place(
    mut orders: Vec<(Place, Entry)>,
    (cut, traces): (&Cut, &[(Moment, Entry)]),
    under_way: &BTreeMap<RequestId, Outcome>,
) -> Vec<(Moment, Entry)> {
    for run in cut.runs() {
        let batch = cut.ends(run.id).cut;
        let place = Place { moment: run.moment_after(batch), time: run.time_of(batch) };
        orders.extend(run.cancels_after(batch).iter().map(|&it| (place, order(it, place.time))));
    }
    orders.sort_by_key(|(place, _)| *place);
    let traced = FxHashSet::from_iter(traces.iter().filter_map(|(_, it)| match &it.action {
        Action::Trace(trace) => Some(trace.request.digest_start()),
        _ => None,
    }));
    let effects = cut.all_beyond().flat_map(|ran| &ran.log.cancels);
    let mut effects = Vec::from_iter(effects.map(|(request, at)| (request.digest_start(), *at)));
    effects.sort_unstable();

    let again = |(Place { moment, .. }, entry): (Place, Entry)| {
        let request = request_of(&entry)?;
        let (start, is_lossy) = (request.key.start(), cut.may_have_lost(request.kernel));
        if !is_lossy && !traced.contains(&start) {
            return None;
        }
        let next = effects.get(effects.partition_point(|it| *it < (start, moment)));
        let is_open = cut.runs()[request.kernel.0 as usize].open.binary_search(&request).is_ok();
        match next.filter(|it| it.0 == start) {
            Some(&(_, moment)) => Some((moment, entry)),
            None if is_open || matches!(under_way.get(&request), Some(Outcome::Returned(_))) => {
                None
            }
            // It may have taken effect in a lost batch.
            None => Some((moment, entry)),
        }
    };
    // Those still open come before the work that had yet to run.
    let last = still_open(cut).map(|entry| (Moment::LAST, entry));
    orders.into_iter().filter_map(again).chain(last).collect()
}

/// An order for each cancel that had not ended when the history does.
pub fn still_open(cut: &Cut) -> impl Iterator<Item = Entry> {
    let open = |run: &FirstRun| run.cancels_after(run.end()).to_vec();
    cut.runs().iter().flat_map(open).map(|it| order(it, cut.time()))
}

fn order(request: RequestId, time: Time) -> Entry {
    let input = Box::new(Input::Command(Command::Cancel { request, owner: None }));
    Entry { kernel: request.kernel, time, action: Action::Command(input, None) }
}
