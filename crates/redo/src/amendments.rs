//! What one pass has taught the next.
//!
//! A request that has come out otherwise is *struck*: the next pass gives it the outcome `revoked`, and does not run it. Three
//! things come first, since any may be all that was wrong with it:
//!
//! - Another request that differs has used one of its actors before it.
//! - An escrow has refused it in a lost batch. It is tried with each debit refused that was made there, and stands only if all
//!   that survives of it then comes out the same.
//! - It comes from a client's record, and is refused funds. Its place is only an estimate, so it is tried after its neighbours.
//!
//! Before all that, a lost callee that has not failed again is given its first failure, since its caller has acted on that.
//! And a waiter that has not given its record's result by its deadline gets a turn in its record's place, unless that has failed too.
//!
//! Each request has few tries, and none comes back once it is struck. So the passes end.

use std::collections::VecDeque;

use crank_kernel::{KernelId, RequestTag};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::answers::is_revoked;
use crate::comparison::{Difference, Differences};
use crate::footprints::Footprints;
use crate::script::{Script, Scripted};
use crate::stage::Pass;

/// How many of a request's debits are refused in turn.
const REFUSALS_MAX: usize = 4;

/// A change of an amount, by its kernel and its name.
pub type Debit = (KernelId, u64);

/// How a request is run in one pass.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Try {
    Plainly,
    /// After the others of its window, as if it had failed its trial.
    Later,
    Refusing(Debit),
}

/// Requests are known by the names of their first steps.
#[derive(Default, Clone)]
pub struct Amendments {
    struck: FxHashSet<u64>,
    /// A request's first try is the present one.
    tries: FxHashMap<u64, VecDeque<Try>>,
    /// The requests whose lost steps run as soon as they can, since they have slept before they left a trace.
    sleepers: FxHashSet<RequestTag>,
    /// The steps whose lost callees are given their first failures, and do not run.
    failures: FxHashSet<u64>,
    /// The requests whose recorded ends have been tried, and whether each is still heeded.
    ends: FxHashMap<RequestTag, bool>,
    /// For so many further passes, a request spends no try while an earlier one that is wrong may have spoiled it.
    patience: usize,
}

impl Amendments {
    pub fn with_patience(patience: usize) -> Self {
        Self { patience, ..Self::default() }
    }

    pub fn is_struck(&self, step: &Scripted) -> bool {
        self.struck.contains(&step.turn.step)
    }

    pub fn is_put_off(&self, step: &Scripted) -> bool {
        self.tries.get(&step.turn.step).and_then(VecDeque::front) == Some(&Try::Later)
    }

    pub fn sleepers(&self) -> &FxHashSet<RequestTag> {
        &self.sleepers
    }

    pub fn must_hear_failure(&self, step: u64) -> bool {
        self.failures.contains(&step)
    }

    pub fn heeds_end_of(&self, request: RequestTag) -> bool {
        self.ends.get(&request) == Some(&true)
    }

    pub fn refusals(&self) -> Vec<Debit> {
        let debit = |it: &Try| if let Try::Refusing(debit) = *it { Some(debit) } else { None };
        let mut refusals = Vec::from_iter(self.tries.values().filter_map(|it| debit(it.front()?)));
        refusals.sort_unstable();
        refusals
    }

    /// What the next pass must do otherwise. Nothing if this one can stand.
    pub fn after(
        &self,
        script: &Script,
        (pass, differences): (&Pass, &Differences),
        footprints: &Footprints,
    ) -> Option<Self> {
        let is_open = |it: &&Scripted| it.begins_request() && !self.is_struck(it);
        let is_wrong = |it: &&Scripted| self.is_wrong(it, (pass, differences));
        let wrong: Vec<_> = script.steps().filter(is_open).filter(is_wrong).collect();
        let mut next = Self { patience: self.patience.saturating_sub(1), ..self.clone() };
        next.sleepers.extend(pass.sleepers());
        let missing =
            Vec::from_iter(pass.missing_failures().filter(|it| !self.failures.contains(it)));
        if next.sleepers.len() > self.sleepers.len()
            && !(wrong.is_empty() && differences.is_empty() && missing.is_empty())
        {
            return Some(next);
        }
        if !missing.is_empty() {
            next.failures.extend(missing);
            return Some(next);
        }

        for end in script.ends() {
            let is_contradicted = pass.outcome(end.id).map(|now| end.is_contradicted_by(now));
            match (self.ends.get(&end.request), is_contradicted) {
                (None, None | Some(true)) => _ = next.ends.insert(end.request, true),
                (Some(true), Some(true)) if pass.has_ended_by_record(end.request) => {
                    next.ends.insert(end.request, false);
                }
                _ => {}
            }
        }
        if next.ends != self.ends {
            return Some(next);
        }

        let mut actors = FxHashMap::from_iter(wrong.iter().map(|it| (it.request, Vec::new())));
        for entry in &script.entries {
            if let Some((step, unit)) = entry.step().zip(entry.unit()) {
                actors
                    .get_mut(&step.request)
                    .into_iter()
                    .for_each(|it| it.extend(footprints.actors_of(unit)));
            }
        }
        let (mut spoiled, debits) = (FxHashSet::default(), pass.lost_debits(&actors));
        for step in &wrong {
            let (name, own) = (step.turn.step, &actors[&step.request]);
            let may_be_spoiled = own.iter().any(|it| spoiled.contains(it));
            spoiled.extend(own.iter().copied());
            if may_be_spoiled && self.patience > 0 {
                continue;
            }
            let tries = next.tries.entry(name).or_insert_with(|| {
                let debits = debits.get(&step.request).into_iter().flatten().take(REFUSALS_MAX);
                let mut tries = VecDeque::from_iter(
                    [Try::Plainly; 2].into_iter().take(1 + usize::from(may_be_spoiled)),
                );
                let is_added = step.retry.as_ref().is_some_and(|it| it.is_added);
                tries.extend((is_added && pass.was_refused(step.request)).then_some(Try::Later));
                tries.extend(debits.copied().map(Try::Refusing));
                tries.extend((tries.len() > 1).then_some(Try::Plainly));
                tries
            });
            tries.pop_front();
            if tries.is_empty() {
                next.struck.insert(name);
            }
        }
        (!wrong.is_empty()).then_some(next)
    }

    /// Whether a request has come out otherwise, and may either be mended or be taken back.
    fn is_wrong(&self, step: &Scripted, (pass, differences): (&Pass, &Differences)) -> bool {
        // What a server outside may have had cannot be taken back.
        if pass.has_called_outside(step.request) {
            return false;
        }
        let (name, differs) = (step.turn.step, differences.of(step) == Some(Difference::Dealings));
        let Some(retry) = &step.retry else { return differs && !pass.has_left_nothing(name) };
        match pass.outcome(retry.id) {
            // It has failed its trials, and left nothing.
            Some(now) if is_revoked(now) && pass.has_left_nothing(name) => {
                match self.tries.get(&name) {
                    Some(tries) => tries.len() > 1,
                    None => {
                        pass.has_lost_debits(step.request)
                            && (retry.is_added || !pass.was_refused(step.request))
                    }
                }
            }
            Some(now) if retry.first.is_some() => {
                !retry.is_answered_by(now) || differs && !pass.has_left_nothing(name)
            }
            // One that had no answer yet may have any, but it was confirmed as saved, so its key must have one.
            Some(now) => differs || is_revoked(now),
            None => differs || retry.first.is_some(),
        }
    }
}
