//! All that one kernel has done in a pass.

use std::collections::BTreeSet;

use crank_kernel::{
    Attempt, BatchIndex, Command, Effect, Fetch, FetchKey, Held, Input, KernelId, LogEntries,
    Notice, Outcome, Problem, RequestId, RequestTag, StepEnd,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::DroppedCommand;
use crate::footprints::Observed;
use crate::script::revoked;

#[derive(Default)]
pub struct Results {
    pub outcomes: FxHashMap<RequestId, Outcome>,
    /// The requests that it could not admit.
    pub refused: Vec<(RequestId, Problem)>,
    /// What each step has given whose last run has left nothing.
    pub left_nothing: FxHashMap<u64, Outcome>,
    pub effects: Vec<Effect>,
    pub observed: Observed,
    /// The calls to the outside that were made, and those that have been looked up among the recorded answers.
    pub fetches: Vec<(RequestTag, Fetch)>,
    pub calls: BTreeSet<FetchKey>,
    /// Those that have no answer at the end, whenever they were made.
    pub unanswered: Vec<(RequestTag, Fetch)>,
    pub dropped_commands: Vec<DroppedCommand>,
    pub incidents: Vec<(RequestTag, u64)>,
    /// The debits that were granted, and that may have been refused in a lost batch, by their names.
    pub lost_debits: Vec<(RequestTag, u64)>,
    /// The requests that an escrow has refused.
    pub refused_amounts: FxHashSet<RequestTag>,
    /// Those of the present window, unless the refusal was recalled.
    pub short: Vec<RequestTag>,
    /// The steps that have brought a callee's failure.
    pub heard_failures: FxHashSet<u64>,
    /// The steps that have ended in the present wave.
    pub ended: FxHashSet<u64>,
    /// The steps that were held back since the stage last looked.
    pub held: Vec<Held>,
    /// The requests and commands of the batch under way.
    attempts: FxHashMap<Attempt, Pending>,
}

enum Pending {
    Request(RequestId),
    Command(KernelId, Box<Command>),
}

impl Results {
    /// Takes note of the inputs of a batch.
    pub fn expect(&mut self, (kernel, batch): (KernelId, BatchIndex), inputs: &[Input]) {
        for (position, input) in (0..).zip(inputs) {
            let pending = match (input, input.command()) {
                (Input::Redo(redo), _) => Pending::Request(RequestId {
                    kernel,
                    batch: redo.admitted,
                    key: redo.request.digest(),
                }),
                // If a cancel comes too late, its request's answer shows that.
                (_, None | Some(Command::Cancel { .. })) => continue,
                (_, Some(command)) => Pending::Command(kernel, Box::new(command.clone())),
            };
            self.attempts.insert(Attempt { batch, position }, pending);
        }
    }

    /// `may_be_lost` says whether a request's first run on this kernel may be lost.
    pub fn add(&mut self, mut log: LogEntries, may_be_lost: impl Fn(RequestTag) -> bool) {
        for it in &log.amounts {
            if it.is_refused || it.is_recalled {
                self.refused_amounts.insert(it.request);
                self.short.extend((!it.is_recalled).then_some(it.request));
            } else if it.amount < 0 && may_be_lost(it.request) {
                self.lost_debits.push((it.request, it.name));
            }
        }
        self.observed.take_from(&mut log);
        for step in log.steps {
            self.ended.insert(step.head.name);
            self.heard_failures.extend(step.heard_failure.map(|_| step.head.name));
            match step.turn.ending {
                StepEnd::LeavesNothing(outcome) => {
                    _ = self.left_nothing.insert(step.head.name, *outcome)
                }
                _ => _ = self.left_nothing.remove(&step.head.name),
            }
        }
        self.effects.extend(log.effects);
        self.fetches.extend(log.fetches);
        self.incidents.extend(log.incidents);
        self.held.extend(log.held);
    }

    pub fn note(&mut self, notice: Notice) {
        match notice {
            Notice::Finished(it) => _ = self.outcomes.insert(it.request, it.outcome),
            Notice::Saved(attempt, _) | Notice::Done(attempt) => _ = self.attempts.remove(&attempt),
            Notice::Refused(attempt, problem) => match self.attempts.remove(&attempt) {
                Some(Pending::Request(request)) => {
                    self.outcomes.insert(request, revoked(&problem.detail));
                    self.refused.push((request, problem));
                }
                Some(Pending::Command(kernel, command)) => self
                    .dropped_commands
                    .push(DroppedCommand { kernel, command: *command, reason: problem.detail }),
                // It was queued at the cut. If it was admitted later, it is in the script.
                None => {}
            },
        }
    }
}
