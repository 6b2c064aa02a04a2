//! What is to be redone, and in which order.

mod order;
mod reader;

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::{Failure, FailureKind};
use crank_kernel::{
    Command, FetchKey, Fetched, Input, KernelId, Key, Moment, Outcome, Redo, RequestId, RequestTag,
    Time,
};
use rayon::prelude::*;

pub use self::order::{Milestone, Milestones, Place};
pub use self::reader::Finder;
use self::reader::{Evidence, Reader};
use crate::answers::{is_recorded_as, is_revoked, is_same};
use crate::cut::Cut;
use crate::footprints::Footprints;
use crate::records::lost_steps;
use crate::rejections::{Left, Rejections};
use crate::stage::{Pass, Rehearsal};
use crate::{Error, Survivors};

/// How often a request may answer otherwise, in passes that make no progress, before it is revoked.
const TRIES_MAX: u32 = 2;

/// How many rehearsals of each kind there may be.
const REHEARSALS_MAX: u32 = 3;

/// Runs a script from the cut for a rehearsal.
type Rehearse<'a> = &'a dyn Fn(&Script, Rehearsal) -> Result<Rehearsal, Error>;

/// All that happened beyond the cut and came from outside.
pub struct Script {
    /// In the order in which they were decided, and then the requests that were put off. Their times never go back.
    pub steps: Vec<Step>,
    /// The first answers of the requests that were admitted before the cut and ended after it.
    pub under_way: BTreeMap<RequestId, Outcome>,
    /// What servers outside have answered.
    pub answers: BTreeMap<FetchKey, Fetched>,
    /// The requests that were refused beyond the cut.
    pub refused: Vec<RequestTag>,
    /// How many requests come from clients' records.
    pub added: usize,
    /// The time of the last batch that survives.
    pub end: Time,
    rejections: Rejections,
    /// The fewest requests that any pass has changed.
    fewest_changed: usize,
    rehearsals_for_doubts: u32,
    rehearsals_for_places: u32,
}

pub struct Step {
    pub kernel: KernelId,
    pub time: Time,
    pub action: Action,
}

pub enum Action {
    Request(Box<Retry>),
    /// An input that carries a command.
    Command(Box<Input>),
}

/// A request, and how its redo has gone so far.
#[derive(Clone)]
pub struct Retry {
    pub id: RequestId,
    pub tag: RequestTag,
    pub redo: Redo,
    /// Its first answer, unless it was still running.
    pub first: Option<Outcome>,
    /// Whether it was admitted before the cut. If it is a transaction, it is withdrawn and redone. Any other goes on by itself.
    pub is_under_way: bool,
    /// Whether it comes from a client's record.
    pub is_added: bool,
    /// How often it has answered otherwise.
    tries: u32,
}

impl Script {
    pub fn of(
        survivors: &dyn Survivors,
        cut: &Cut,
        footprints: &Footprints,
    ) -> Result<Self, Error> {
        let rejections =
            Rejections::among(&Vec::from_iter(cut.all_beyond().map(|it| &it.observed)));
        let milestones = &Milestones::beyond(cut);
        let evidence = Evidence { footprints, rejections: &rejections, milestones };
        let read = |run| Reader::read(Finder::new(survivors, run), cut, evidence);
        let readers = cut.runs().par_iter().map(read).collect::<Result<Vec<_>, _>>()?;
        let end = cut.time();
        let (steps, under_way, answers, refused) = Default::default();
        let mut script = Self {
            steps,
            under_way,
            answers,
            refused,
            added: 0,
            end,
            rejections,
            fewest_changed: usize::MAX,
            rehearsals_for_doubts: 0,
            rehearsals_for_places: 0,
        };
        let mut steps = Vec::new();
        for (reader, run) in readers.into_iter().zip(cut.runs()) {
            let added = lost_steps(survivors.records(), (cut, run), milestones);
            script.added += added.len();
            steps.extend(added);
            script.under_way.extend(reader.under_way);
            script.answers.extend(reader.answers);
            script.refused.extend(reader.refused);
            steps.extend(reader.steps);
        }
        steps.par_sort_by_key(|(moment, step)| (*moment, step.time));
        let never_back = |latest: &mut Time, (moment, step): (Moment, Step)| {
            *latest = if moment == Moment::NEVER { end } else { step.time.max(*latest) };
            Some(Step { time: *latest, ..step })
        };
        script.steps = steps.into_iter().scan(Time::default(), never_back).collect();
        Ok(script)
    }

    pub fn requests(&self) -> impl Iterator<Item = &Retry> {
        self.steps.iter().filter_map(Step::retry)
    }

    pub fn par_requests(&self) -> impl ParallelIterator<Item = &Retry> {
        self.steps.par_iter().filter_map(Step::retry)
    }

    /// Learns from a pass in which some request has ended otherwise than at first. Says whether any has, so that another must follow.
    pub fn amend(
        &mut self,
        (survivors, cut): (&dyn Survivors, &Cut),
        pass: &Pass,
        rehearse: Rehearse<'_>,
    ) -> Result<bool, Error> {
        if !self.par_requests().any(|retry| retry.has_changed_in(pass)) {
            return Ok(pass.has_revoked_any() && self.put_off_open((survivors, cut), pass));
        }
        // Either may have taken what the others needed, so none of those has had a fair try.
        let is_amended = self.put_off_open((survivors, cut), pass) | self.keep_rejected(pass, &[])
            || self.settle_doubts(pass, rehearse)?
            || self.find_places(pass, rehearse)?;
        if !is_amended {
            self.put_off_changed(pass);
        }
        Ok(true)
    }

    /// Has a rehearsal show which of the workflows that have changed were rejected at first. Says whether any was.
    fn settle_doubts(&mut self, pass: &Pass, rehearse: Rehearse<'_>) -> Result<bool, Error> {
        let is_doubtful = |it: &Retry| self.is_unknown(it) && it.has_changed_in(pass);
        let doubtful = BTreeSet::from_iter(
            (0..self.steps.len()).filter(|&it| self.steps[it].retry().is_some_and(is_doubtful)),
        );
        if doubtful.is_empty() || self.rehearsals_for_doubts == REHEARSALS_MAX {
            return Ok(false);
        }
        self.rehearsals_for_doubts += 1;
        let rehearsal = rehearse(self, Rehearsal::doubting(doubtful))?;
        Ok(self.keep_rejected(pass, rehearsal.rejected()))
    }

    /// Has a rehearsal find later places for the workflows that took effect at first, and are now rejected. Says whether any has moved.
    fn find_places(&mut self, pass: &Pass, rehearse: Rehearse<'_>) -> Result<bool, Error> {
        if self.rehearsals_for_places == REHEARSALS_MAX || !self.has_rejected_anew(pass) {
            return Ok(false);
        }
        let rehearsal = rehearse(self, Rehearsal::default())?;
        let is_any = !rehearsal.moves().is_empty();
        self.rehearsals_for_places =
            if is_any { self.rehearsals_for_places + 1 } else { REHEARSALS_MAX };
        self.move_later(rehearsal.moves());
        Ok(is_any)
    }

    /// Whether a workflow is to run that has left nothing in the batches that survive, but had calls in others.
    fn is_unknown(&self, retry: &Retry) -> bool {
        !retry.is_under_way
            && retry.running().is_some_and(|it| self.rejections.left_by(it) == Some(Left::Unknown))
    }

    /// The workflows that were under way at the cut, have asked to change amounts, and have ended otherwise than at first.
    pub fn spoiled_by_cut(&self, pass: &Pass, footprints: &Footprints) -> Vec<RequestId> {
        let is_spoiled = |it: &&Retry| {
            it.is_under_way
                && !pass.has_withdrawn(it.id)
                && footprints.changes_amounts(it.tag)
                && it.first.as_ref().zip(pass.outcome(it.id)).is_some_and(|it| !is_same(it.0, it.1))
        };
        self.requests().filter(is_spoiled).map(|it| it.id).collect()
    }

    /// Whether a request that is no transaction has left something in the batches that survive.
    pub fn had_effect(&self, request: RequestTag) -> bool {
        self.rejections.left_by(request) == Some(Left::Something)
    }

    /// Whether a pass has rejected a workflow that had taken effect at first.
    fn has_rejected_anew(&self, pass: &Pass) -> bool {
        let now = Rejections::among(&pass.observed());
        self.par_requests().any(|it| {
            now.left_by(it.tag) == Some(Left::Rejected)
                && self.had_effect(it.tag)
                && it.has_changed_in(pass)
        })
    }

    /// Has the steps at some places follow those at others, at their times.
    fn move_later(&mut self, moves: &[(usize, usize)]) {
        let mut places = Vec::from_iter((0..self.steps.len()).map(|place| (place, 0)));
        for (nth, &(place, after)) in (1..).zip(moves) {
            places[place] = (after, nth);
            self.steps[place].time = self.steps[after].time;
        }
        let mut steps = Vec::from_iter(places.into_iter().zip(self.steps.drain(..)));
        steps.sort_by_key(|it| it.0);
        self.steps.extend(steps.into_iter().map(|it| it.1));
    }

    /// Has the transactions that were open at the cut, and were never decided, run last. Says whether there were any.
    fn put_off_open(&mut self, (survivors, cut): (&dyn Survivors, &Cut), pass: &Pass) -> bool {
        let scripted =
            BTreeSet::from_iter(self.requests().filter(|it| it.is_under_way).map(|it| it.id));
        let mut steps = Vec::new();
        for run in cut.runs() {
            let mut finder = Finder::new(survivors, run);
            let ended =
                pass.ended(run.id).map(|it| it.0).filter(|it| it.batch <= cut.ends(run.id).cut);
            let open =
                ended.filter(|it| !scripted.contains(it) && !self.under_way.contains_key(it));
            let retries =
                BTreeSet::from_iter(open).into_iter().filter_map(|id| finder.under_way(id));
            steps.extend(retries.map(|retry| retry.at(self.end)));
        }
        let is_any = !steps.is_empty();
        self.put_at_end(steps);
        is_any
    }

    /// A workflow whose calls ran in lost batches counts as rejected if it has left nothing in the others, and had first answered exactly
    /// what its method has answered elsewhere when rejected, and never when it left something. A rehearsal may have shown that
    /// for the steps at some places. Says whether there was any.
    fn keep_rejected(&mut self, pass: &Pass, shown: &[usize]) -> bool {
        let unknown = self.requests().filter(|it| self.is_unknown(it));
        let suspects = BTreeSet::from_iter(unknown.filter_map(|it| it.answer(it.first.as_ref())));
        if suspects.is_empty() {
            return false;
        }
        let now = Rejections::among(&pass.observed());
        let shown = shown.iter().filter_map(|&place| self.steps[place].retry());
        let mut rejected = BTreeSet::from_iter(shown.filter_map(|it| it.answer(it.first.as_ref())));
        let mut effective = BTreeSet::new();
        // Of one that was under way at the cut, only a part has been seen.
        for retry in self.requests().filter(|it| !it.is_under_way) {
            for (left, outcome) in
                [(&self.rejections, retry.first.as_ref()), (&now, pass.outcome(retry.id))]
            {
                let answer = retry.answer(outcome).filter(|it| suspects.contains(it));
                match left.left_by(retry.tag) {
                    Some(Left::Rejected) => rejected.extend(answer),
                    Some(Left::Something) => effective.extend(answer),
                    _ => {}
                }
            }
        }
        let is_rejected = |retry: &Retry| {
            let answer = retry.answer(retry.first.as_ref());
            self.is_unknown(retry)
                && answer.is_some_and(|it| rejected.contains(&it) && !effective.contains(&it))
        };
        let kept = Vec::from_iter(self.steps.iter().map(|it| it.retry().is_some_and(is_rejected)));
        for (step, _) in self.steps.iter_mut().zip(&kept).filter(|it| *it.1) {
            if let Action::Request(retry) = &mut step.action {
                retry.redo.outcome.clone_from(&retry.first);
            }
        }
        kept.contains(&true)
    }

    /// Moves to the end each request that has ended otherwise than at first, and revokes those that have had their tries.
    fn put_off_changed(&mut self, pass: &Pass) {
        let has_changed = |step: &mut Step| step.retry().is_some_and(|it| it.has_changed_in(pass));
        let mut changed = Vec::from_iter(self.steps.extract_if(.., has_changed));
        // As long as each pass changes fewer, those that are left may only need what the others have now given them.
        if changed.len() >= self.fewest_changed {
            for step in &mut changed {
                if let Action::Request(retry) = &mut step.action {
                    retry.count_try();
                }
            }
        }
        self.fewest_changed = self.fewest_changed.min(changed.len());
        // Two that were put off may spoil each other, so they take turns to go first.
        if changed.iter().filter_map(Step::retry).all(|it| it.tries > 0) {
            changed.reverse();
        }
        self.put_at_end(changed);
    }

    fn put_at_end(&mut self, steps: Vec<Step>) {
        self.steps.extend(steps.into_iter().map(|step| Step { time: self.end, ..step }));
    }
}

impl Step {
    pub fn command(&self) -> Option<&Command> {
        match &self.action {
            Action::Command(input) => input.command(),
            Action::Request(_) => None,
        }
    }

    pub fn retry(&self) -> Option<&Retry> {
        match &self.action {
            Action::Request(retry) => Some(retry),
            Action::Command(_) => None,
        }
    }

    /// Its request, if that is to run.
    pub fn running(&self) -> Option<RequestTag> {
        self.retry()?.running()
    }
}

impl Retry {
    pub fn new(id: RequestId, redo: Redo, is_under_way: bool) -> Self {
        let tag = redo.request.tag();
        Self { id, tag, redo, first: None, is_under_way, is_added: false, tries: 0 }
    }

    /// Whether that is its first answer.
    pub fn is_answered_by(&self, now: &Outcome) -> bool {
        let is_first = if self.is_added { is_recorded_as } else { is_same };
        self.first.as_ref().is_some_and(|first| is_first(now, first))
    }

    /// Its tag, if it is to run.
    pub fn running(&self) -> Option<RequestTag> {
        self.redo.outcome.is_none().then_some(self.tag)
    }

    /// The same call as a new request, for a rehearsal. It keeps the tag by which its footprint is known.
    pub fn under_another_key(&self, nth: u32) -> Self {
        let mut other = self.clone();
        other.redo.request.change(|it| it.key = Key::Text(format!("{} {nth}", self.id)));
        other.id.key = other.redo.request.digest();
        other
    }

    pub fn at(self, time: Time) -> Step {
        Step { kernel: self.id.kernel, time, action: Action::Request(Box::new(self)) }
    }

    /// Whether a pass has run it, and has not given it its first answer.
    fn has_changed_in(&self, pass: &Pass) -> bool {
        if self.redo.outcome.is_some()
            || pass.has_revoked(self.id)
            || self.is_under_way && !pass.has_withdrawn(self.id)
        {
            return false;
        }
        // One that had no answer yet may have any, but it was confirmed as saved, so it must not be refused.
        // One that still waits, as at a paused vat, could be refused or answer otherwise once the cluster serves.
        match (&self.first, pass.outcome(self.id)) {
            (Some(_), Some(now)) => !self.is_answered_by(now),
            (None, Some(now)) => is_revoked(now),
            (first, None) => first.is_some() || !pass.is_running(self.id),
        }
    }

    fn count_try(&mut self) {
        self.tries += 1;
        if self.tries == TRIES_MAX {
            self.redo = self.revocation();
        }
    }

    /// What gives it the outcome `revoked`.
    pub fn revocation(&self) -> Redo {
        let words =
            "this request rested on one that was lost, and a recovery has taken its effects away";
        let outcome = Some(Outcome::Failed(Failure::new(FailureKind::Revoked, words)));
        Redo { outcome, is_on_trial: false, ..self.redo.clone() }
    }

    /// A result, with the method that has given it.
    fn answer<'a>(&'a self, outcome: Option<&'a Outcome>) -> Option<(&'a str, &'a str, &'a [u8])> {
        let (Some(Outcome::Returned(result)), request) = (outcome, &self.redo.request) else {
            return None;
        };
        Some((request.address().actor_type, request.method(), result))
    }
}
