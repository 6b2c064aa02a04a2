//! Reads the requests and commands of one kernel's batches beyond the cut.

use std::collections::BTreeMap;

use crank_kernel::{
    Attempt, BatchIndex, Command, FetchKey, Fetched, Finished, Input, Notice, Outcome, Request,
    RequestId, RequestTag,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Action, Entry, Place, Retry, cancels};
use crate::Error;
use crate::cut::Cut;
use crate::finder::Finder;
use crate::first_run::{FirstRun, Ran};

#[derive(Default)]
pub struct Reader {
    /// By the names of their first steps, each with the place of its admission.
    pub requests: Vec<(u64, (Place, Retry))>,
    /// Each with the start of its batch.
    pub commands: Vec<(Place, Entry)>,
    pub under_way: BTreeMap<RequestId, Outcome>,
    pub answers: BTreeMap<FetchKey, Fetched>,
    pub refused: Vec<RequestTag>,
    /// The places among `requests` of those that have yet to end.
    running: FxHashMap<RequestId, usize>,
}

impl Reader {
    pub fn read(mut finder: Finder<'_>, (cut, run): (&Cut, &FirstRun)) -> Result<Self, Error> {
        let mut reader = Self::default();
        for ran in cut.beyond(run.id) {
            reader.read_commands(&mut finder, (run, ran))?;
            reader.read_requests(&mut finder, ran, cut.ends(run.id).cut)?;
        }
        // A request that has succeeded was not cancelled.
        let succeeded = reader.requests.iter().map(|(_, (_, retry))| retry);
        let succeeded = succeeded.filter(|it| matches!(it.first, Some(Outcome::Returned(_))));
        if reader.commands.iter().any(|it| cancels::request_of(&it.1).is_some()) {
            let succeeded = FxHashSet::from_iter(succeeded.map(|it| it.id));
            reader
                .commands
                .retain(|it| cancels::request_of(&it.1).is_none_or(|id| !succeeded.contains(&id)));
        }
        Ok(reader)
    }

    fn read_commands(
        &mut self,
        finder: &mut Finder<'_>,
        (run, ran): (&FirstRun, &Ran),
    ) -> Result<(), Error> {
        let place = Place::in_batch(ran, ran.moments.0);
        for (position, input) in (0..).zip(&finder.batch(ran.index)?.inputs) {
            let is_done =
                || ran.notices.contains(&Notice::Done(Attempt { batch: ran.index, position }));
            match (input, input.command()) {
                (Input::Fetched(fetched), _) => {
                    self.answers.entry(fetched.key).or_insert_with(|| (**fetched).clone());
                }
                // These leave nothing that lasts. The report names the closes that are lost.
                (_, None | Some(Command::Tick | Command::Restrain(_) | Command::Cut { .. })) => {}
                // An earlier recovery or restore is history.
                (_, Some(Command::Recovered { .. } | Command::Restored { .. })) => {}
                (_, Some(command)) if matches!(command, Command::Cancel { .. }) || is_done() => {
                    let repairs = ran.repairs.iter().copied().find(|it| it.is_named_by(command));
                    let action = Action::Command(Box::new(input.clone()), repairs);
                    self.commands.push((place, Entry { kernel: run.id, time: place.time, action }));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn read_requests(
        &mut self,
        finder: &mut Finder<'_>,
        ran: &Ran,
        cut: BatchIndex,
    ) -> Result<(), Error> {
        // A repeat of a key in the same batch has notices too.
        let mut ended = FxHashSet::default();
        for notice in &ran.notices {
            match notice {
                // It may have been queued long before, even ahead of the floor. An earlier recovery admits it under its old id.
                &Notice::Saved(attempt, id)
                    if !self.running.contains_key(&id) && !ended.contains(&id) =>
                {
                    let is_redone = attempt.batch == ran.index
                        && matches!(
                            finder.batch(ran.index)?.inputs.get(attempt.position as usize),
                            Some(Input::Redo(_))
                        );
                    if (is_redone || id.batch == ran.index)
                        && let Some(redo) = finder.redo(attempt, id)?
                    {
                        let (step, retry) =
                            (redo.step(), Retry { id, redo, first: None, is_added: false });
                        self.running.insert(id, self.requests.len());
                        self.requests.push((step, (Place::in_batch(ran, ran.moments.0), retry)));
                    }
                }
                Notice::Finished(Finished { request, outcome, batch, .. })
                    if *batch == ran.index && ended.insert(*request) =>
                {
                    match self.running.remove(request) {
                        Some(place) => self.requests[place].1.1.first = Some(outcome.clone()),
                        None if request.batch <= cut => {
                            _ = self.under_way.insert(*request, outcome.clone())
                        }
                        None => {}
                    }
                }
                &Notice::Refused(attempt, _) => {
                    let batch = finder.batch(attempt.batch).ok();
                    let input = batch.and_then(|it| it.inputs.get(attempt.position as usize));
                    self.refused.extend(input.and_then(Input::request).map(Request::tag));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
