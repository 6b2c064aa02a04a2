//! What is to be redone, and in which order.
//!
//! Every step that survives stands at its [moment](Moment). A step of a lost batch is known only by what it sent, or by its
//! transaction's `Commit`. Each of those is a [`Trace`], and stands at the moment that it carries.

mod cancels;
mod commands;
mod reader;

use std::collections::BTreeMap;

use crank_abi::{Failure, FailureKind, VatId};
use crank_kernel::{
    Decision, FetchKey, Fetched, Input, KernelId, LoggedStep, Moment, Outcome, REVOKED, Redo,
    Release, RequestId, RequestTag, StepEnd, StepKind, Time, Turn,
};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::commands::Repairs;
use self::reader::Reader;
use crate::answers::{is_recorded_as, is_same};
use crate::by_key::ByKey;
use crate::cut::Cut;
use crate::finder::Finder;
use crate::first_run::Ran;
use crate::records::{RecordedEnd, lost_requests};
use crate::waves::Unit;
use crate::{Error, Survivors};

/// All that happened beyond the cut.
pub struct Script {
    /// In the order of their moments. Their times never go back.
    pub entries: Vec<Entry>,
    /// How many of them have a moment. The others are transactions that were never decided, and their cancels.
    pub decided: usize,
    /// The first answers of the requests that were admitted before the cut and ended after it.
    pub under_way: BTreeMap<RequestId, Outcome>,
    /// What servers outside have answered.
    pub answers: BTreeMap<FetchKey, Fetched>,
    /// The requests that were refused beyond the cut.
    pub refused: Vec<RequestTag>,
    /// The requests that come from clients' records.
    pub added: FxHashSet<RequestTag>,
    /// The time of the last batch that survives.
    pub end: Time,
    /// The place of each step among the entries, by its name.
    places: ByKey<usize>,
}

pub struct Entry {
    pub kernel: KernelId,
    pub time: Time,
    pub action: Action,
}

pub enum Action {
    Step(Box<Scripted>),
    Trace(Box<Trace>),
    /// An input that carries a command. One that names an incident has how far that had been repaired.
    Command(Box<Input>, Option<Repairs>),
    /// The kernel takes a release.
    Release(Box<Release>),
    /// By now a request had ended in a lost batch.
    End(Box<RecordedEnd>),
}

/// A step whose place is known.
pub struct Scripted {
    pub request: RequestTag,
    pub turn: Turn,
    /// It has the same as the step before it of its request, if that has sent it.
    pub chain: usize,
    /// Whether it arrives only when its time has come.
    pub is_from_clock: bool,
    /// The request that it begins, if that was admitted beyond the cut.
    pub retry: Option<Retry>,
}

/// Shows that a step ran in a lost batch of the entry's kernel.
pub struct Trace {
    pub request: RequestTag,
    /// Where it ran.
    pub vat: VatId,
    /// The step that it has sent. Otherwise it is a transaction that has committed.
    pub sent: Option<u64>,
    /// The time and the seed of such a transaction.
    pub values: Option<(Time, u64)>,
    /// How it has failed, if that is what it has told its caller.
    pub failure: Option<Box<Failure>>,
}

/// A request that is admitted again.
pub struct Retry {
    pub id: RequestId,
    pub redo: Redo,
    /// Its first answer, unless it was still running.
    pub first: Option<Outcome>,
    /// Whether it comes from a client's record.
    pub is_added: bool,
}

/// A place in the script, and the time of the batches there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub moment: Moment,
    pub time: Time,
}

/// The first decision of each of some requests that any kernel has heard of.
pub type Decisions = FxHashMap<RequestTag, (Place, Decision)>;

impl Script {
    pub fn of(survivors: &dyn Survivors, cut: &Cut) -> Result<Self, Error> {
        let read = |run| Reader::read(Finder::new(survivors, run), (cut, run));
        let readers = cut.runs().par_iter().map(read).collect::<Result<Vec<_>, _>>()?;
        let (under_way, answers, refused, added, places) = Default::default();
        let (entries, decided, end) = (Vec::new(), 0, cut.time());
        let mut script = Self { entries, decided, under_way, answers, refused, added, end, places };
        let (mut requests, mut given) = (FxHashMap::default(), Vec::new());
        for reader in readers {
            script.under_way.extend(reader.under_way);
            script.answers.extend(reader.answers);
            script.refused.extend(reader.refused);
            requests.extend(reader.requests);
            given.extend(reader.commands);
        }

        let steps = steps_beyond(cut, &mut requests);
        let traces = traces(cut);
        let decisions = decisions(cut);
        let mut placed = Vec::new();
        for run in cut.runs() {
            let added = lost_requests(survivors.records(), (cut, run), (&decisions, &traces));
            script.added.extend(added.iter().filter_map(|it| it.1.step()).map(|it| it.request));
            placed.extend(added);
        }
        // What is left has no step that survives.
        let mut rest = Vec::from_iter(requests.into_values());
        rest.sort_unstable_by_key(|(place, retry)| (*place, retry.id.kernel, retry.redo.first.0));
        let mut undecided = Vec::new();
        for (place, mut retry) in rest {
            let decision = decisions.get(&retry.redo.request.tag());
            let decision = decision.filter(|it| it.0 > place && cut.may_have_lost(retry.id.kernel));
            retry.redo.outcome = retry.outcome_without_run();
            match (&retry.first, decision) {
                (Some(_), _) => placed.push(retry.at(place, None)),
                (None, Some((place, it))) => placed.push(retry.at(*place, Some(it.values))),
                (None, None) => undecided.push(retry.at(place, None).1),
            }
        }
        let first_steps = undecided.iter().filter_map(Entry::step);
        let first_steps = FxHashMap::from_iter(first_steps.map(|it| (it.request, it.turn.step)));
        for (_, entry) in &mut placed {
            if let Action::End(end) = &mut entry.action {
                end.undecided = first_steps.get(&end.request).copied();
            }
        }
        let cancels = given.extract_if(.., |it| cancels::request_of(&it.1).is_some()).collect();
        placed.extend(cancels::place(cancels, (cut, &traces), &script.under_way));
        placed.extend(commands::releases(cut).into_iter().chain(steps).chain(traces));
        // A pause follows the step whose moment it has been given.
        placed.extend(commands::place(given, cut));
        placed.par_sort_by_key(|(moment, _)| *moment);

        let never_back = |latest: &mut Time, (_, entry): (Moment, Entry)| {
            *latest = entry.time.max(*latest);
            Some(Entry { time: *latest, ..entry })
        };
        script.entries = placed.into_iter().scan(Time::default(), never_back).collect();
        script.decided = script.entries.len();
        let last = undecided.into_iter().chain(cancels::still_open(cut));
        script.entries.extend(last.map(|entry| Entry { time: end, ..entry }));
        let named = script.entries.par_iter().enumerate();
        let named = named.filter_map(|(place, it)| Some((it.step()?.turn.step, place)));
        script.places = ByKey::new(named.collect());
        Ok(script)
    }

    pub fn steps(&self) -> impl ParallelIterator<Item = &Scripted> {
        self.entries.par_iter().filter_map(Entry::step)
    }

    pub fn requests(&self) -> impl ParallelIterator<Item = &Retry> {
        self.steps().filter_map(|it| it.retry.as_ref())
    }

    pub fn ends(&self) -> impl Iterator<Item = &RecordedEnd> {
        self.entries.iter().filter_map(|it| match &it.action {
            Action::End(end) => Some(&**end),
            _ => None,
        })
    }

    /// The place of a step among the entries.
    pub fn place_of(&self, step: u64) -> Option<usize> {
        self.places.last(step).copied()
    }

    pub fn step(&self, name: u64) -> Option<&Scripted> {
        self.entries[self.place_of(name)?].step()
    }
}

/// The steps of the batches beyond the cut. Each that begins one of the requests takes that with it.
fn steps_beyond(cut: &Cut, requests: &mut FxHashMap<u64, (Place, Retry)>) -> Vec<(Moment, Entry)> {
    let all = cut.all_beyond().flat_map(|ran| ran.log.steps.iter().map(move |it| (ran, it)));
    let mut steps = Vec::from_iter(all);
    steps.par_sort_by_key(|(_, step)| step.moment);
    // A delivery that was put off, or passed on from a branch, counts where it last ran.
    let last = steps.par_iter().enumerate().map(|(nth, (_, step))| (step.head.name, nth));
    let last = ByKey::new(last.collect());
    let decisions = cut.all_beyond().flat_map(|ran| &ran.log.decisions).filter(|it| it.is_own);
    let moved = FxHashMap::from_iter(decisions.map(|it| (it.transaction, it.values.0)));
    let (mut chains, mut entries) = (FxHashMap::default(), Vec::with_capacity(steps.len()));
    for (nth, (ran, step)) in steps.into_iter().enumerate() {
        let LoggedStep { head, kernel, moment, cranks: (crank, cause), ref turn, .. } = *step;
        if last.last(head.name) != Some(&nth) {
            continue;
        }
        let before = chains.remove(&head.request).filter(|(crank, _)| Some(*crank) == cause);
        // A cancel must find all at rest that was sent before it.
        let before = before.filter(|_| !turn.ending.is_cancels_work());
        let chain = before.map_or(nth + 1, |(_, chain)| chain);
        if turn.ending == StepEnd::Open {
            chains.insert(head.request, (crank, chain));
        }
        let is_request = head.kind == StepKind::Request;
        let mut retry = is_request.then(|| requests.remove(&head.name)).flatten().map(|it| it.1);
        if let Some(Retry { redo, first, .. }) = &mut retry {
            redo.outcome = None;
            match turn.ending {
                // Its client may have paid in another way since, so it must not take effect now.
                StepEnd::LeavesNothing(_) => redo.outcome.clone_from(first),
                StepEnd::Repeats(_) => redo.is_on_trial = true,
                StepEnd::Open | StepEnd::IsCancelled | StepEnd::Cancels(_) => {}
            }
        }
        let (request, is_from_clock) = (head.request, head.sender.is_none() && !is_request);
        let time = step.transaction.and_then(|it| moved.get(&it)).map_or(turn.time, |it| *it);
        let step =
            Scripted { request, turn: Turn { time, ..turn.clone() }, chain, is_from_clock, retry };
        let time = Place::in_batch(ran, moment).time;
        entries.push((moment, Entry { kernel, time, action: Action::Step(Box::new(step)) }));
    }
    entries
}

/// What the batches beyond the cut have had from lost ones.
fn traces(cut: &Cut) -> Vec<(Moment, Entry)> {
    let lost_from = Vec::from_iter(cut.runs().iter().map(|run| cut.lost_from(run.id)));
    let lost_from = |kernel: KernelId| lost_from.get(kernel.0 as usize).copied().flatten();
    let at = |ran, kernel, moment, trace| {
        let (time, action) = (Place::in_batch(ran, moment).time, Action::Trace(Box::new(trace)));
        (moment, Entry { kernel, time, action })
    };
    let lossy = cut.runs().iter().filter(|run| lost_from(run.id).is_some());
    let steps = lossy.flat_map(|run| run.after(run.floor)).flat_map(|ran| &ran.log.steps);
    let (mut known, mut traces) =
        (FxHashSet::from_iter(steps.filter_map(|it| it.transaction)), Vec::new());
    for ran in cut.all_beyond() {
        for LoggedStep { head, sent, heard_failure, .. } in &ran.log.steps {
            if let (Some((kernel, moment)), Some(vat)) = (*sent, head.sender)
                && lost_from(kernel).is_some_and(|it| it <= moment)
            {
                let (request, sent, failure) =
                    (head.request, Some(head.name), heard_failure.clone());
                let trace = Trace { request, vat, sent, values: None, failure };
                traces.push(at(ran, kernel, moment, trace));
            }
        }
        for &Decision { request, transaction, root: (kernel, vat), moment, values, .. } in
            &ran.log.decisions
        {
            if lost_from(kernel).is_some() && known.insert(transaction) {
                traces.push(at(
                    ran,
                    kernel,
                    moment,
                    Trace { request, vat, sent: None, values: Some(values), failure: None },
                ));
            }
        }
    }
    traces
}

/// Those of the transactions that have begun on a kernel which may have lost batches.
fn decisions(cut: &Cut) -> Decisions {
    let mut first = Decisions::default();
    let is_lossy = Vec::from_iter(cut.runs().iter().map(|run| cut.may_have_lost(run.id)));
    for ran in cut.all_beyond() {
        for it in
            ran.log.decisions.iter().filter(|it| is_lossy.get(it.root.0.0 as usize) == Some(&true))
        {
            let own = (Place::in_batch(ran, it.moment), *it);
            let known = first.entry(it.request).or_insert(own);
            *known = if own.0 < known.0 { own } else { *known };
        }
    }
    first
}

impl Place {
    /// A batch may log what happened long before, such as the decision of a `Commit` that has come late.
    pub fn in_batch(ran: &Ran, moment: Moment) -> Self {
        Self { moment, time: ran.time.min(moment.time()) }
    }
}

impl Entry {
    pub fn step(&self) -> Option<&Scripted> {
        if let Action::Step(step) = &self.action { Some(step) } else { None }
    }

    /// What it claims in its window, if anything runs for it.
    pub fn unit(&self) -> Option<Unit> {
        match &self.action {
            Action::Step(step) if step.runs() => Some(Unit {
                name: step.turn.step,
                request: step.request.to_u64(),
                chain: step.chain,
            }),
            Action::Trace(trace) => {
                let request = trace.request.to_u64();
                Some(Unit { name: request, request, chain: Unit::UNCHAINED })
            }
            _ => None,
        }
    }
}

impl Scripted {
    /// Whether it is more than a request that is given its answer.
    pub fn runs(&self) -> bool {
        self.retry.as_ref().is_none_or(|it| it.redo.outcome.is_none())
    }

    /// Whether it runs, and its request has had no effect before it. Only then can that be taken back.
    pub fn begins_request(&self) -> bool {
        self.runs() && (self.retry.is_some() || matches!(self.turn.ending, StepEnd::Repeats(_)))
    }
}

impl Retry {
    /// Its entry, if no step of it survives. It gets the time of that place and a new seed, unless it is given others.
    pub fn at(self, place: Place, values: Option<(Time, u64)>) -> (Moment, Entry) {
        let (kernel, request, step) = (self.id.kernel, self.redo.request.tag(), self.redo.step());
        let (time, seed) = values.unwrap_or((place.time, step ^ self.redo.first.1));
        let (turn, chain) = (Turn { step, time, seed, ending: StepEnd::Open }, Unit::UNCHAINED);
        let step = Scripted { request, turn, chain, is_from_clock: false, retry: Some(self) };
        (place.moment, Entry { kernel, time: place.time, action: Action::Step(Box::new(step)) })
    }

    /// What it answers if no step of it survives. An answer that tells of effects would be untrue without them, so it is revoked then.
    fn outcome_without_run(&self) -> Option<Outcome> {
        let first = self.first.as_ref()?;
        let had_no_effect = matches!(first, Outcome::Failed(_)) || self.redo.outcome.is_some();
        Some(if had_no_effect { first.clone() } else { self.revocation() })
    }

    /// Whether that is its first answer.
    pub fn is_answered_by(&self, now: &Outcome) -> bool {
        let is_first = if self.is_added { is_recorded_as } else { is_same };
        self.first.as_ref().is_some_and(|first| is_first(now, first))
    }

    /// What gives it an answer, and does not run it.
    pub fn answered(&self, outcome: Outcome) -> Input {
        Input::Redo(Box::new(Redo {
            outcome: Some(outcome),
            is_on_trial: false,
            ..self.redo.clone()
        }))
    }

    /// What it answers once it is taken back.
    pub fn revocation(&self) -> Outcome {
        let of_record = "this request was lost, and its client's record of it has not given the same result, or the calls that other \
                         kernels had; a recovery has left it without effect";
        revoked(if self.is_added { of_record } else { REVOKED })
    }
}

pub fn revoked(words: &str) -> Outcome {
    Outcome::Failed(Failure::new(FailureKind::Revoked, words))
}
