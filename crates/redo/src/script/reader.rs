//! Reads one kernel's batches beyond the cut into steps.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crank_kernel::{
    Attempt, Batch, BatchIndex, Command, FetchKey, Fetched, Finished, Input, Notice, Outcome, Redo,
    Request, RequestId, RequestTag,
};
use rustc_hash::FxHashMap;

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
    /// For each batch. A request that has moved to a later place leaves a gap.
    pub steps: Vec<Vec<Option<Step>>>,
    /// For each batch: the other kernels' requests that it has decided, each with how many of its steps came before.
    pub decided: Vec<Vec<(RequestTag, usize)>>,
    /// The transactions that were never decided. Nothing can rest on those.
    pub undecided: Vec<Step>,
    pub under_way: BTreeMap<RequestId, Outcome>,
    pub answers: BTreeMap<FetchKey, Fetched>,
    pub refused: Vec<RequestTag>,
    /// Where each request is that has yet to end.
    running: FxHashMap<RequestId, (usize, usize)>,
}

/// Finds requests in a kernel's batches.
pub struct Finder<'a> {
    survivors: &'a dyn Survivors,
    run: &'a FirstRun,
    /// Many are in the same few.
    batches: BTreeMap<BatchIndex, Batch>,
}

type Evidence<'a> = (&'a Footprints, &'a Rejections);

impl Reader {
    pub fn read(mut finder: Finder<'_>, cut: &Cut, evidence: Evidence<'_>) -> Result<Self, Error> {
        let (mut reader, kernel) = (Self::default(), finder.run.id);
        let last_kept = cut.ends(kernel).cut;
        for ran in cut.beyond(kernel) {
            reader.steps.push(Vec::new());
            reader.decided.push(Vec::new());
            reader.read_commands(&mut finder, ran)?;
            reader.read_requests(&mut finder, (ran, last_kept), evidence)?;
        }
        // A request that was cancelled for good does not run, so only the others' cancels are left to do.
        let is_needless = |step: &mut Step| match step.command() {
            Some(Command::Cancel { request, .. }) => match reader.under_way.get(request) {
                Some(outcome) => matches!(outcome, Outcome::Returned(_)),
                None => !reader.running.contains_key(request) && request.batch > last_kept,
            },
            _ => false,
        };
        reader.steps.iter_mut().flatten().for_each(|step| _ = step.take_if(is_needless));
        // Where batches are lost, those may have decided it.
        if !cut.has_lost(kernel) {
            let decided = cut.all_beyond().flat_map(|ran| &ran.decided).map(|it| it.0);
            let decided = rustc_hash::FxHashSet::from_iter(decided);
            let is_transaction = |step: &mut Step| {
                step.running()
                    .is_some_and(|it| evidence.0.is_transaction(it) && !decided.contains(&it))
            };
            let mut places = Vec::from_iter(reader.running.values().copied());
            places.sort_unstable();
            let steps = places
                .into_iter()
                .filter_map(|(batch, place)| reader.steps[batch][place].take_if(is_transaction));
            reader.undecided = steps.collect();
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
                    self.push(Step { kernel, time: ran.time, action });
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
        let mut decided = ran.decided.iter().peekable();
        for nth in 0..=ran.notices.len() {
            while let Some(&(tag, _)) = decided.next_if(|it| it.1 <= nth) {
                let batch = self.steps.len() - 1;
                self.decided[batch].push((tag, self.steps[batch].len()));
            }
            let Some(notice) = ran.notices.get(nth) else { break };
            match notice {
                // It may have been queued long before, even ahead of the floor.
                &Notice::Saved(attempt, id)
                    if id.batch == ran.index
                        && !self.running.contains_key(&id)
                        && !ended.contains(&id) =>
                {
                    if let Some(redo) = finder.redo(attempt, id)? {
                        let place = self.push(Retry::new(id, redo, false).at(ran.time));
                        self.running.insert(id, place);
                    }
                }
                Notice::Finished(finished)
                    if finished.batch == ran.index && ended.insert(finished.request) =>
                {
                    if finished.request.batch <= last_kept {
                        self.under_way.insert(finished.request, finished.outcome.clone());
                        let place =
                            finder.under_way(finished.request).map(|it| self.push(it.at(ran.time)));
                        self.running.extend(place.map(|place| (finished.request, place)));
                    }
                    self.end(ran, finished, evidence);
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
        ran: &Ran,
        Finished { request, outcome, .. }: &Finished,
        (footprints, rejections): Evidence<'_>,
    ) {
        let Some((batch, place)) = self.running.remove(request) else { return };
        let Some(Step { action: Action::Request(retry), time, .. }) = &mut self.steps[batch][place]
        else {
            unreachable!("that is its place until it ends");
        };
        // Its client may have paid in another way since, so it must not take effect now.
        let had_no_effect = outcome.clean_failure().is_some()
            || ran.rolled_back.contains(&request.key)
            || matches!(outcome, Outcome::Returned(_))
                && rejections.left_by(retry.tag) == Some(Left::Rejected);
        retry.redo.outcome = had_no_effect.then(|| outcome.clone());
        retry.redo.is_on_trial = !had_no_effect && footprints.is_transaction(retry.tag);
        retry.first = Some(outcome.clone());
        let has_waited = match ran.time.0 - time.0 {
            0..=PROMPT_MS => footprints.wake_of(retry.tag).is_some_and(|it| it.is_sleep),
            // A transaction takes effect when it is decided. But one that has waited for funds in vain must do so again.
            _ => !footprints.is_transaction(retry.tag) || footprints.was_refused(retry.tag),
        };
        if let Some(step) = self.steps[batch][place].take_if(|_| !has_waited) {
            self.push(Step { time: ran.time, ..step });
        }
    }

    fn push(&mut self, step: Step) -> (usize, usize) {
        let batch = self.steps.len() - 1;
        self.steps[batch].push(Some(step));
        (batch, self.steps[batch].len() - 1)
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
