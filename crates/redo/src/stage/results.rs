//! All that one kernel has answered in a pass.

use std::collections::BTreeSet;

use crank_abi::{Failure, FailureKind};
use crank_kernel::{
    Attempt, BatchIndex, Code, Command, FetchKey, Input, KernelId, Notice, Outcome, Problem,
    RequestId, RequestTag,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::DroppedCommand;
use crate::footprints::Observed;

#[derive(Default)]
pub struct Results {
    pub outcomes: FxHashMap<RequestId, Outcome>,
    pub running: FxHashSet<RequestId>,
    pub withdrawn: BTreeSet<RequestId>,
    /// The transactions that were on trial, and have failed to the last.
    pub revoked: BTreeSet<RequestId>,
    /// Those of the present wave that have yet to end.
    pub awaited: FxHashSet<RequestId>,
    /// The calls to the outside that were made again.
    pub calls: BTreeSet<FetchKey>,
    pub dropped_commands: Vec<DroppedCommand>,
    pub observed: Observed,
    /// Those of the present wave that were refused as too many.
    pub overloaded: FxHashSet<RequestId>,
    /// The requests that an escrow has refused in the present window.
    pub short: Vec<RequestTag>,
    /// The requests and commands that have yet to be admitted or carried out.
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
                (Input::Redo(redo), _) => {
                    let request =
                        RequestId { kernel, batch: redo.admitted, key: redo.request.digest() };
                    self.awaited.insert(request);
                    Pending::Request(request)
                }
                (_, None | Some(Command::Withdraw { .. })) => continue,
                (_, Some(command)) => Pending::Command(kernel, Box::new(command.clone())),
            };
            self.attempts.insert(Attempt { batch, position }, pending);
        }
    }

    /// Whether no attempt of a request still waits in a queue.
    pub fn is_decided(&self, request: RequestId) -> bool {
        !self.attempts.values().any(|it| matches!(it, Pending::Request(own) if *own == request))
    }

    pub fn note(&mut self, notice: Notice) {
        match notice {
            Notice::Finished(it) => self.end(it.request, it.outcome),
            Notice::Saved(attempt, request) => match self.attempts.remove(&attempt) {
                // Its key had expired and was used anew, but here the first use has ended later.
                Some(Pending::Request(own)) if own != request => {
                    self.revoke(own, "its key is still that of an earlier request".into())
                }
                _ => _ = self.running.insert(request),
            },
            Notice::Done(attempt) => _ = self.attempts.remove(&attempt),
            Notice::Refused(attempt, Problem { code, detail, .. }) => {
                match self.attempts.remove(&attempt) {
                    Some(Pending::Request(request)) => {
                        self.overloaded.extend((code == Code::Overloaded).then_some(request));
                        self.revoke(request, detail);
                    }
                    Some(Pending::Command(kernel, command)) => self
                        .dropped_commands
                        .push(DroppedCommand { kernel, command: *command, reason: detail }),
                    // It was queued at the cut. If it was admitted later, it is in the script.
                    None => {}
                }
            }
        }
    }

    /// That is not its first answer, so it will be put off.
    fn revoke(&mut self, request: RequestId, words: String) {
        self.end(request, Outcome::Failed(Failure::new(FailureKind::Revoked, words)));
    }

    fn end(&mut self, request: RequestId, outcome: Outcome) {
        self.running.remove(&request);
        self.awaited.remove(&request);
        self.outcomes.insert(request, outcome);
    }
}
