//! Compares all that each request has done in a pass with what it did in the batches that survive.
//!
//! A run that was lost cannot be compared, so the first runs need only be among those of the pass. Its callers' and callees' runs
//! vouch for it, since each sums up the arguments and the replies that it has had.

use crank_kernel::{Effect, RequestTag, StepEnd};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::by_key::ByKey;
use crate::cut::Cut;
use crate::footprints::Observed;
use crate::script::{Script, Scripted};
use crate::stage::Pass;

/// How a request has come out otherwise, apart from its answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    /// Only in what it has stored or emitted, as a count does after a lost request.
    Stored,
    /// One of its steps, whose first run is lost, has left a dead letter or a stalled task.
    Incident,
    /// In its amounts, or in the argument or the reply of a call, a message or a timer.
    Dealings,
}

/// The first run's side of it.
pub struct Comparison<'a> {
    script: &'a Script,
    first: ByKey<Effect>,
    /// The tags that several requests have. Their first steps are told apart by name.
    shared: FxHashSet<RequestTag>,
    /// The names of the first run's incidents.
    incidents: FxHashSet<u64>,
    /// Whether any kernel may have lost batches.
    has_losses: bool,
}

/// By the tag of a request or, if it shares that, by the name of its first step.
pub struct Differences {
    all: FxHashMap<u64, (RequestTag, Difference)>,
    shared: FxHashSet<RequestTag>,
    /// After a loss, the requests with more runs than survive of them.
    pub not_compared: Vec<RequestTag>,
}

impl<'a> Comparison<'a> {
    pub fn new(cut: &Cut, script: &'a Script) -> Self {
        let mut tags: Vec<_> =
            script.steps().filter(|it| it.begins_request()).map(|it| it.request).collect();
        tags.par_sort_unstable_by_key(|it| it.to_u64());
        let shared = tags.windows(2).filter(|it| it[0] == it[1]).map(|it| it[0]).collect();
        let logs = || cut.all_beyond().map(|ran| &ran.log);
        let incidents = logs().flat_map(|log| &log.incidents).map(|it| it.1).collect();
        let has_losses = cut.runs().iter().any(|it| cut.may_have_lost(it.id));
        let mut comparison =
            Self { script, first: ByKey::default(), shared, incidents, has_losses };
        // The parts of a transaction that has dropped its changes are committed too.
        let dropped = logs().flat_map(|log| &log.steps);
        let dropped = dropped.filter(|it| matches!(it.turn.ending, StepEnd::LeavesNothing(_)));
        let dropped = FxHashSet::from_iter(dropped.filter_map(|it| it.transaction));
        let logs = Vec::from_iter(logs());
        let effects =
            logs.par_iter().flat_map(|log| &log.effects).filter(|it| !dropped.contains(&it.owner));
        comparison.first =
            comparison.group(effects, &Vec::from_iter(cut.all_beyond().map(|it| &it.observed)));
        comparison
    }

    pub fn with(&self, pass: &Pass) -> Differences {
        let now = self.group(pass.effects(), &pass.observed());
        let compare = |first: &[(u64, Effect)]| {
            let (key, Effect { request, .. }) = first[0];
            let difference = difference(first, now.of(key), pass.was_refused(request))?;
            Some((key, (request, difference)))
        };
        let requests = self.first.all().par_chunk_by(|one, other| one.0 == other.0);
        let mut all: FxHashMap<_, _> = requests.filter_map(compare).collect();
        for (request, _) in pass.incidents().filter(|it| !self.incidents.contains(&it.1)) {
            let (_, known) = all.entry(request.to_u64()).or_insert((request, Difference::Incident));
            *known = Difference::Incident.max(*known);
        }
        let requests = if self.has_losses { now.all() } else { &[] };
        let requests = requests.par_chunk_by(|one, other| one.0 == other.0);
        let not_compared = requests.filter(|it| has_further_runs(self.first.of(it[0].0), it));
        let not_compared = not_compared.map(|it| it[0].1.request).collect();
        Differences { all, shared: self.shared.clone(), not_compared }
    }

    pub fn into_first(self) -> ByKey<Effect> {
        self.first
    }

    fn group<'e>(
        &self,
        effects: impl ParallelIterator<Item = &'e Effect>,
        observed: &[&Observed],
    ) -> ByKey<Effect> {
        let is_shared = |step| {
            self.script
                .step(step)
                .is_some_and(|it| it.begins_request() && self.shared.contains(&it.request))
        };
        let transactions =
            observed.par_iter().filter(|_| !self.shared.is_empty()).flat_map(|it| &it.transactions);
        let steps: FxHashMap<_, _> = transactions.copied().filter(|it| is_shared(it.1)).collect();
        let key = |it: &Effect| {
            let step = self
                .shared
                .contains(&it.request)
                .then(|| steps.get(&it.owner).copied().unwrap_or(it.owner));
            step.filter(|&step| is_shared(step)).unwrap_or(it.request.to_u64())
        };
        ByKey::new(effects.map(|it| (key(it), *it)).collect())
    }
}

impl Differences {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// That of the request which a step begins. If it shares its tag, a difference in a later step may be the other's.
    pub fn of(&self, step: &Scripted) -> Option<Difference> {
        let of = |key| self.all.get(&key).map(|it| it.1);
        let own = self.shared.contains(&step.request).then(|| of(step.turn.step));
        own.unwrap_or_else(|| of(step.request.to_u64()))
    }

    /// Those that [`Self::of`] does not give for any of these steps.
    pub fn beside<'s>(
        &self,
        steps: impl ParallelIterator<Item = &'s Scripted>,
    ) -> Vec<(RequestTag, Difference)> {
        let key = |it: &Scripted| {
            if self.shared.contains(&it.request) { it.turn.step } else { it.request.to_u64() }
        };
        let known: FxHashSet<_> = steps.map(key).filter(|it| self.all.contains_key(it)).collect();
        let mut rest =
            Vec::from_iter(self.all.iter().filter(|it| !known.contains(it.0)).map(|it| *it.1));
        rest.sort_unstable();
        rest
    }
}

/// Compares one request's effects. A transfer that is refused has reached some of its parties, and which ones does not matter.
fn difference(
    first: &[(u64, Effect)],
    now: &[(u64, Effect)],
    was_refused: bool,
) -> Option<Difference> {
    let is_placed_alike = is_among(first, now, |it| it.digest.places);
    let of_actor = |first: &[(u64, Effect)]| {
        let now = at_actor(now, first[0].1.actor);
        // A change of amounts may wait in one run and not in the other, which splits a handler's work otherwise.
        let agree = |part: fn(&Effect) -> u64| {
            is_among(first, now, part) || sum(first, part) == sum(now, part)
        };
        let has_same_dealings = match is_placed_alike {
            true => agree(|it| it.digest.dealings),
            false => agree(|it| if it.is_leg { 0 } else { it.amounts }),
        };
        match has_same_dealings
            && (was_refused || agree(|it| if it.is_leg { it.amounts } else { 0 }))
        {
            true => {
                (!agree(|it| it.stored) || stores_anew(first, now)).then_some(Difference::Stored)
            }
            false => Some(Difference::Dealings),
        }
    };
    first.chunk_by(|one, other| one.1.actor == other.1.actor).filter_map(of_actor).max()
}

/// Whether any actor has run more of one request's handlers than survive. A party to a transfer runs none.
fn has_further_runs(first: &[(u64, Effect)], now: &[(u64, Effect)]) -> bool {
    let runs = |all: &[(u64, Effect)]| all.iter().filter(|it| !it.1.is_leg).count();
    let mut by_actor = now.chunk_by(|one, other| one.1.actor == other.1.actor);
    by_actor.any(|now| runs(now) > runs(at_actor(first, now[0].1.actor)))
}

fn at_actor(effects: &[(u64, Effect)], actor: u64) -> &[(u64, Effect)] {
    let rest = &effects[effects.partition_point(|it| it.1.actor < actor)..];
    &rest[..rest.partition_point(|it| it.1.actor == actor)]
}

/// Whether a run that first stored nothing now stores something. It is known by its dealings.
fn stores_anew(first: &[(u64, Effect)], now: &[(u64, Effect)]) -> bool {
    if sum(first, |it| it.stored) == sum(now, |it| it.stored) {
        return false;
    }
    let writers = now.iter().filter(|it| it.1.stored != 0).map(|it| it.1.digest.dealings);
    let writers = FxHashSet::from_iter(writers);
    !is_among(first, now, |it| {
        if it.stored == 0 && writers.contains(&it.digest.dealings) { it.digest.dealings } else { 0 }
    })
}

/// Whether that part of each first effect, unless it is 0, is also that of one of the others.
fn is_among(first: &[(u64, Effect)], now: &[(u64, Effect)], part: impl Fn(&Effect) -> u64) -> bool {
    let sorted = |all: &[(u64, Effect)]| {
        let mut parts = Vec::from_iter(all.iter().map(|it| part(&it.1)).filter(|&it| it != 0));
        parts.sort_unstable();
        parts
    };
    if first.iter().map(|it| part(&it.1)).eq(now.iter().map(|it| part(&it.1))) {
        return true;
    }
    let mut now = sorted(now).into_iter();
    sorted(first).into_iter().all(|wanted| now.any(|it| it == wanted))
}

fn sum(effects: &[(u64, Effect)], part: fn(&Effect) -> u64) -> u64 {
    effects.iter().map(|it| part(&it.1)).fold(0, u64::wrapping_add)
}

#[test]
fn a_run_that_stored_nothing_and_now_does_differs() {
    let run = |dealings, stored| {
        let digest = crank_kernel::Digest { dealings, places: 0 };
        (1, Effect { digest, stored, ..Effect::default() })
    };
    assert_eq!(difference(&[run(7, 0)], &[run(7, 100)], false), Some(Difference::Stored));
    // The first run of a further step may be lost.
    assert_eq!(difference(&[run(7, 0)], &[run(7, 0), run(7, 100), run(8, 5)], false), None);
}
