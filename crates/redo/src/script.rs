//! What is to be redone, and in which order.

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::{Failure, FailureKind};
use crank_kernel::{
    Attempt, BatchIndex, Command, FetchKey, Fetched, Finished, Input, KernelId, Notice, Outcome,
    Redo, RequestId, Time,
};

use crate::first_run::{FirstRun, Ran};
use crate::stage::Stage;
use crate::{Error, Survivors, cut};

/// A request that ran for longer has mostly waited. It is redone from where it began, and waits again.
const PROMPT_MS: u64 = 1000;

/// How many batches before its admission a request is looked for.
const QUEUED_BATCHES_MAX: u64 = 1000;

/// How often a request may answer otherwise before it is revoked.
const TRIES_MAX: u32 = 3;

/// All that happened beyond the cut and came from outside.
#[derive(Default)]
pub struct Script {
    /// In the order in which they were decided, and then the requests that were put off.
    pub steps: Vec<Step>,
    /// The first answers of the requests that were admitted before the cut and ended after it. Transactions among them are withdrawn and redone. For any other, its step is only a repeat of its key.
    pub under_way: BTreeMap<RequestId, Outcome>,
    /// What servers outside have answered.
    pub answers: BTreeMap<FetchKey, Fetched>,
    /// The time of the last batch that survives.
    pub end: Time,
}

pub struct Step {
    pub kernel: KernelId,
    pub time: Time,
    pub action: Action,
}

pub enum Action {
    Request(Box<Retry>),
    /// An input that carries a command.
    Command(Input),
}

/// A request, and how its redo has gone so far.
pub struct Retry {
    pub id: RequestId,
    pub redo: Redo,
    /// Its first answer, unless it was still running.
    pub first: Option<Outcome>,
    /// How often it has answered otherwise.
    tries: u32,
}

/// Reads the batches beyond the cut into a script.
#[derive(Default)]
struct Reader {
    script: Script,
    /// A request that has moved to a later place leaves a gap.
    steps: Vec<Option<Step>>,
    /// Where each request was put as it was admitted, and which of them have yet to end.
    places: BTreeMap<RequestId, usize>,
    running: BTreeSet<RequestId>,
}

impl Script {
    pub fn of(
        survivors: &dyn Survivors,
        runs: &[FirstRun],
        cut: &[BatchIndex],
    ) -> Result<Self, Error> {
        let mut reader = Reader::default();
        for (run, ran) in cut::in_causal_order(runs, cut) {
            reader.read(survivors, run, ran)?;
        }
        let Reader { script, steps, running, .. } = reader;
        // A request that was cancelled for good does not run, so only the others' cancels are left to do.
        let is_needed = |step: &Step| match step.command() {
            Some(Command::Cancel { request, .. }) => match script.under_way.get(request) {
                Some(outcome) => !matches!(outcome, Outcome::Returned(_)),
                None => running.contains(request) || request.batch <= cut[step.kernel.0 as usize],
            },
            _ => true,
        };
        Ok(Self { steps: steps.into_iter().flatten().filter(is_needed).collect(), ..script })
    }

    pub fn requests(&self) -> impl Iterator<Item = &Retry> {
        self.steps.iter().filter_map(|step| match &step.action {
            Action::Request(retry) => Some(&**retry),
            Action::Command(_) => None,
        })
    }

    /// Moves to the end each request that has ended otherwise than at first, and revokes those that have had their tries.
    /// Says whether there was any, so that the pass must be made again.
    pub fn put_off_changed(&mut self, stage: &Stage) -> bool {
        let has_changed = |step: &mut Step| match &mut step.action {
            Action::Request(retry) => {
                retry.note(stage.outcome(retry.id), stage.has_saved(retry.id))
            }
            Action::Command(_) => false,
        };
        let mut changed = Vec::from_iter(self.steps.extract_if(.., has_changed));
        // Two that were put off may spoil each other, so they take turns to go first.
        if changed.iter().all(|step| matches!(&step.action, Action::Request(it) if it.tries > 1)) {
            changed.reverse();
        }
        let is_any = !changed.is_empty();
        self.steps.extend(changed.into_iter().map(|step| Step { time: self.end, ..step }));
        is_any
    }
}

impl Step {
    pub fn command(&self) -> Option<&Command> {
        match &self.action {
            Action::Command(input) => input.command(),
            Action::Request(_) => None,
        }
    }
}

impl Retry {
    /// Takes note of how a pass has ended it. Says whether that was not its first answer.
    fn note(&mut self, outcome: Option<&Outcome>, is_saved: bool) -> bool {
        // One that had no answer yet may have any, but it was confirmed as saved, so it must not be refused.
        // One that still waits, as at a paused vat, could be refused or answer otherwise once the cluster serves.
        let has_changed = match (&self.first, outcome) {
            (Some(first), Some(now)) => !is_same(first, now),
            (None, Some(now)) => is_revoked(now),
            (first, None) => first.is_some() || !is_saved,
        };
        if self.redo.outcome.is_some() || !has_changed {
            return false;
        }
        self.tries += 1;
        if self.tries == TRIES_MAX {
            let words = "this request rested on one that was lost, and a recovery has taken its effects away";
            self.redo.outcome = Some(Outcome::Failed(Failure::new(FailureKind::Revoked, words)));
        }
        true
    }
}

pub fn is_revoked(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Failed(why) if why.kind == FailureKind::Revoked)
}

/// Whether two answers tell a client the same. The words of a failure may name times and places.
pub fn is_same(one: &Outcome, other: &Outcome) -> bool {
    match (one, other) {
        (
            Outcome::Failed(one) | Outcome::Compensated(one),
            Outcome::Failed(other) | Outcome::Compensated(other),
        )
        | (Outcome::Stalled(one), Outcome::Stalled(other)) => one.kind == other.kind,
        _ => one == other,
    }
}

impl Reader {
    fn read(&mut self, survivors: &dyn Survivors, run: &FirstRun, ran: &Ran) -> Result<(), Error> {
        let (kernel, time) = (run.id, ran.time);
        self.script.end = self.script.end.max(time);
        for (position, input) in (0..).zip(&ran.batch.inputs) {
            let is_done =
                || ran.notices.contains(&Notice::Done(Attempt { batch: ran.index, position }));
            match (input, input.command()) {
                (Input::Fetched(fetched), _) => {
                    self.script.answers.entry(fetched.key).or_insert_with(|| (**fetched).clone());
                }
                // These leave nothing that lasts.
                (_, None | Some(Command::Tick | Command::Restrain(_))) => {}
                (_, Some(command)) if matches!(command, Command::Cancel { .. }) || is_done() => {
                    self.steps.push(Some(Step {
                        kernel,
                        time,
                        action: Action::Command(input.clone()),
                    }));
                }
                _ => {}
            }
        }
        for notice in &ran.notices {
            match notice {
                // It may have been queued long before, even ahead of the floor.
                &Notice::Saved(attempt, id)
                    if id.batch == ran.index && !self.places.contains_key(&id) =>
                {
                    let batch = run.batch(survivors, attempt.batch)?;
                    let Some(Input::Request(request)) = batch.inputs.get(attempt.position as usize)
                    else {
                        continue;
                    };

                    let (request, first) = (request.clone(), (attempt, batch.seed));
                    let redo = Redo {
                        request,
                        admitted: id.batch,
                        first,
                        began: (time, ran.batch.seed),
                        outcome: None,
                    };
                    self.begin(id, redo, time);
                }
                Notice::Finished(finished) if finished.batch == ran.index => {
                    self.end(survivors, (run, ran), finished)
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn begin(&mut self, id: RequestId, redo: Redo, time: Time) {
        let action = Action::Request(Box::new(Retry { id, redo, first: None, tries: 0 }));
        self.places.insert(id, self.steps.len());
        self.running.insert(id);
        self.steps.push(Some(Step { kernel: id.kernel, time, action }));
    }

    fn end(
        &mut self,
        survivors: &dyn Survivors,
        (run, ran): (&FirstRun, &Ran),
        Finished { request, outcome, .. }: &Finished,
    ) {
        if !self.places.contains_key(request) {
            self.script.under_way.insert(*request, outcome.clone());
            let Some(redo) = find(survivors, run, *request) else { return };
            self.begin(*request, redo, ran.time);
        }
        let place = self.places[request];
        // A repeat of its key in the same batch has a notice too.
        if !self.running.remove(request) {
            return;
        }
        let Some(Step { action: Action::Request(retry), time, .. }) = &mut self.steps[place] else {
            unreachable!("that is its place until it ends");
        };
        // Its client may have paid in another way since, so it must not take effect now.
        let had_no_effect = matches!(outcome, Outcome::Failed(_) | Outcome::Compensated(_))
            || ran.rolled_back.contains(&request.key);
        retry.redo.outcome = had_no_effect.then(|| outcome.clone());
        retry.first = Some(outcome.clone());
        if ran.time.0 - time.0 <= PROMPT_MS {
            let step = self.steps[place].take();
            self.steps.push(step);
        }
    }
}

/// A request that was admitted before the cut, unless the batch that brought it in cannot be found.
fn find(survivors: &dyn Survivors, run: &FirstRun, id: RequestId) -> Option<Redo> {
    let began = run.batch(survivors, id.batch).ok().map(|it| (it.time, it.seed))?;
    for index in
        (id.batch.0.saturating_sub(QUEUED_BATCHES_MAX).max(1)..=id.batch.0).rev().map(BatchIndex)
    {
        let batch = run.batch(survivors, index).ok()?;
        for (position, input) in (0..).zip(&batch.inputs) {
            if let Input::Request(request) = input
                && request.digest() == id.key
            {
                let first = (Attempt { batch: index, position }, batch.seed);
                return Some(Redo {
                    request: request.clone(),
                    admitted: id.batch,
                    first,
                    began,
                    outcome: None,
                });
            }
        }
    }
    None
}
