//! Reads one kernel's batches beyond the cut into steps.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crank_kernel::{
    Attempt, Batch, BatchIndex, Command, FetchKey, Fetched, Finished, Input, Moment, Notice,
    Outcome, Redo, Request, RequestId, RequestTag,
};
use rustc_hash::FxHashMap;

use super::order::{Milestones, Place};
use super::{Action, Retry, Step};
use crate::cut::Cut;
use crate::first_run::{FirstRun, Ran};
use crate::footprints::Footprints;
use crate::rejections::{Left, Rejections};
use crate::{Error, Survivors};

/// A workflow that ran for longer has mostly waited. It is redone from where it began, and waits again.
const PROMPT_MS: u64 = 1000;

/// How many batches before its admission a request is looked for.
const QUEUED_BATCHES_MAX: u64 = 1000;

/// How many decoded batches are kept for the requests that wait in a queue.
const KEPT_BATCHES_MAX: usize = 64;

#[derive(Default)]
pub struct Reader {
    /// Each with its moment. That of a transaction whose decision no kernel has had is [`Moment::NEVER`], since no other has seen its changes.
    pub steps: Vec<(Moment, Step)>,
    pub under_way: BTreeMap<RequestId, Outcome>,
    pub answers: BTreeMap<FetchKey, Fetched>,
    pub refused: Vec<RequestTag>,
    /// The requests that have yet to end, each with the start of the batch that admitted it.
    running: FxHashMap<RequestId, (Retry, Place)>,
}

/// Finds requests in a kernel's batches.
pub struct Finder<'a> {
    survivors: &'a dyn Survivors,
    run: &'a FirstRun,
    /// Many are in the same few.
    batches: BTreeMap<BatchIndex, Batch>,
}

/// What all kernels' batches show of a request.
#[derive(Clone, Copy)]
pub struct Evidence<'a> {
    pub footprints: &'a Footprints,
    pub rejections: &'a Rejections,
    pub milestones: &'a Milestones,
}

impl Reader {
    pub fn read(mut finder: Finder<'_>, cut: &Cut, evidence: Evidence<'_>) -> Result<Self, Error> {
        let (mut reader, run) = (Self::default(), finder.run);
        let last_kept = cut.ends(run.id).cut;
        for ran in cut.beyond(run.id) {
            reader.read_commands(&mut finder, ran)?;
            reader.read_requests(&mut finder, (ran, last_kept), evidence)?;
        }
        // A request that was cancelled for good does not run, so only the others' cancels are left to do.
        let is_needless = |step: &Step| match step.command() {
            Some(Command::Cancel { request, .. }) => match reader.under_way.get(request) {
                Some(outcome) => matches!(outcome, Outcome::Returned(_)),
                None => !reader.running.contains_key(request) && request.batch > last_kept,
            },
            _ => false,
        };
        reader.steps.retain(|it| !is_needless(&it.1));

        let mut open = Vec::from_iter(std::mem::take(&mut reader.running).into_values());
        open.sort_unstable_by_key(|(retry, _)| retry.redo.first.0);
        // Others may rest on a transaction that was open at the cut, and that has committed where this kernel has not heard of it.
        let earlier = run.open.iter().copied().filter(|it| it.batch <= last_kept);
        for retry in
            evidence.milestones.decided_among(earlier).filter_map(|it| finder.under_way(it))
        {
            let course = evidence.milestones.of(retry.tag, Moment::default()..Moment::NEVER);
            if let Some(place) = course.decision() {
                reader.push(retry, place);
            }
        }
        for (retry, admitted) in open {
            let course = evidence.milestones.of(retry.tag, admitted.moment..Moment::NEVER);
            let place = match evidence.footprints.is_transaction(retry.tag) {
                true => course.decision().or(Some(Place { moment: Moment::NEVER, ..admitted })),
                false => course.first_run(),
            };
            reader.push(retry, place.unwrap_or(admitted));
        }
        Ok(reader)
    }

    fn read_commands(&mut self, finder: &mut Finder<'_>, ran: &Ran) -> Result<(), Error> {
        let kernel = finder.run.id;
        for (position, input) in (0..).zip(&finder.batch(ran.index)?.inputs) {
            let is_done =
                || ran.notices.contains(&Notice::Done(Attempt { batch: ran.index, position }));
            match (input, input.command()) {
                (Input::Fetched(fetched), _) => {
                    self.answers.entry(fetched.key).or_insert_with(|| (**fetched).clone());
                }
                // These leave nothing that lasts. The report names the closes that are lost.
                (_, None | Some(Command::Tick | Command::Restrain(_) | Command::Cut { .. })) => {}
                (_, Some(command)) if matches!(command, Command::Cancel { .. }) || is_done() => {
                    let action = Action::Command(Box::new(input.clone()));
                    self.steps.push((ran.moments.start, Step { kernel, time: ran.time, action }));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn read_requests(
        &mut self,
        finder: &mut Finder<'_>,
        (ran, last_kept): (&Ran, BatchIndex),
        evidence: Evidence<'_>,
    ) -> Result<(), Error> {
        // A repeat of a key in the same batch has notices too.
        let mut ended = rustc_hash::FxHashSet::default();
        for notice in &ran.notices {
            match notice {
                // It may have been queued long before, even ahead of the floor.
                &Notice::Saved(attempt, id)
                    if id.batch == ran.index
                        && !self.running.contains_key(&id)
                        && !ended.contains(&id) =>
                {
                    let admitted = Place { moment: ran.moments.start, time: ran.time };
                    let retry = finder.redo(attempt, id)?.map(|it| Retry::new(id, it, false));
                    self.running.extend(retry.map(|retry| (id, (retry, admitted))));
                }
                Notice::Finished(Finished { request, outcome, batch, .. })
                    if *batch == ran.index && ended.insert(*request) =>
                {
                    let mut running = self.running.remove(request);
                    if request.batch <= last_kept {
                        self.under_way.insert(*request, outcome.clone());
                        let at_cut = Place { moment: Moment::default(), time: ran.time };
                        running = finder.under_way(*request).map(|retry| (retry, at_cut));
                    }
                    if let Some(running) = running {
                        self.end(running, (ran, outcome), evidence);
                    }
                }
                &Notice::Refused(attempt, _) => {
                    let input = finder
                        .batch(attempt.batch)
                        .ok()
                        .and_then(|it| it.inputs.get(attempt.position as usize));
                    self.refused.extend(input.and_then(Input::request).map(Request::tag));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn end(
        &mut self,
        (mut retry, admitted): (Retry, Place),
        (ran, outcome): (&Ran, &Outcome),
        Evidence { footprints, rejections, milestones }: Evidence<'_>,
    ) {
        let is_transaction = footprints.is_transaction(retry.tag);
        // Its client may have paid in another way since, so it must not take effect now.
        let had_no_effect = outcome.clean_failure().is_some()
            || ran.rolled_back.contains(&retry.id.key)
            || matches!(outcome, Outcome::Returned(_))
                && rejections.left_by(retry.tag) == Some(Left::Rejected);
        retry.redo.outcome = had_no_effect.then(|| outcome.clone());
        retry.redo.is_on_trial = !had_no_effect && is_transaction;
        retry.first = Some(outcome.clone());
        let has_waited = match ran.time.0 - admitted.time.0 {
            0..=PROMPT_MS => footprints.wake_of(retry.tag).is_some_and(|it| it.is_sleep),
            // A transaction takes effect when it is decided. But one that has waited for funds in vain must do so again.
            _ => !is_transaction || footprints.was_refused(retry.tag),
        };
        let course = milestones.of(retry.tag, admitted.moment..ran.moments.end);
        let place = match () {
            () if has_waited && !retry.is_under_way => course.first_run().or(Some(admitted)),
            // One that was under way may have had all its runs on this kernel before the cut.
            () if is_transaction || retry.is_under_way => course.decision().or(course.last_run()),
            () => course.first_move().or(course.last_run()),
        };
        self.push(retry, place.unwrap_or(Place { moment: ran.moments.end, time: ran.time }));
    }

    fn push(&mut self, retry: Retry, Place { moment, time }: Place) {
        self.steps.push((moment, retry.at(time)));
    }
}

impl<'a> Finder<'a> {
    pub fn new(survivors: &'a dyn Survivors, run: &'a FirstRun) -> Self {
        Self { survivors, run, batches: BTreeMap::new() }
    }

    /// A request that was admitted before the cut, unless the batch that brought it in cannot be found.
    pub fn under_way(&mut self, id: RequestId) -> Option<Retry> {
        let earliest = id.batch.0.saturating_sub(QUEUED_BATCHES_MAX).max(1);
        for batch in (earliest..=id.batch.0).rev().map(BatchIndex) {
            let is_it =
                |input: &Input| matches!(input, Input::Request(it) if it.digest() == id.key);
            if let Some(position) = self.batch(batch).ok()?.inputs.iter().position(is_it) {
                let redo = self.redo(Attempt { batch, position: position as u32 }, id).ok()??;
                return Some(Retry::new(id, redo, true));
            }
        }
        None
    }

    fn redo(&mut self, attempt: Attempt, id: RequestId) -> Result<Option<Redo>, Error> {
        let batch = self.batch(attempt.batch)?;
        let Some(Input::Request(request)) = batch.inputs.get(attempt.position as usize) else {
            return Ok(None);
        };
        let (request, first) = (request.clone(), (attempt, batch.seed));
        Ok(Some(Redo { request, admitted: id.batch, first, outcome: None, is_on_trial: false }))
    }

    fn batch(&mut self, index: BatchIndex) -> Result<&Batch, Error> {
        if self.batches.len() >= KEPT_BATCHES_MAX && !self.batches.contains_key(&index) {
            self.batches.pop_first();
        }
        Ok(match self.batches.entry(index) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(self.run.batch(self.survivors, index)?),
        })
    }
}
