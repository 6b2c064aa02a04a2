//! The clients of bare kernels: they make inputs of requests, and a history of what comes out.

use std::collections::BTreeMap;

use crank_abi::{Failure, FailureKind};
use crank_kernel::{
    ActorId, Attempt, Code, Command, Delivery, Incident, Input, Kernel, Key, Notice, Outcome,
    Outputs, RequestId,
};
use serde_json::Value;

use crate::deadlines::Clock;
use crate::reader::{decode, encode, read};
use crate::{History, Population, Request, Span, Violation, is_refused_undo};

/// What an input is for.
#[derive(Debug, Clone)]
pub(crate) enum Purpose {
    Request(String),
    Cancel(String),
    /// A packet, or a command whose answer does not matter.
    Other,
}

/// Follows each request from its sending to its answer.
#[derive(Clone)]
pub(crate) struct Recorder {
    history: History,
    /// The requests that have no answer yet, by path, with the times at which they were sent.
    open: BTreeMap<String, (Request, u64)>,
    attempts: BTreeMap<(usize, Attempt), Purpose>,
    ids: BTreeMap<String, RequestId>,
    /// The place in its batch of the crank that has ended a request.
    cranks: BTreeMap<RequestId, u64>,
    /// Whether each request that has ended was cancelled.
    was_cancelled: BTreeMap<String, bool>,
    /// For each request that a client has tried to cancel, whether it was told that this worked.
    cancels: BTreeMap<String, Option<bool>>,
}

impl Recorder {
    pub fn new(population: &Population) -> Self {
        let (open, attempts, ids, cranks, was_cancelled, cancels) = Default::default();
        let history = History::new(population.clone());
        Self { history, open, attempts, ids, cranks, was_cancelled, cancels }
    }

    pub fn with_clock(mut self, clock: Clock) -> Self {
        self.history.set_clock(clock);
        self
    }

    /// The paths of the requests and reads that have no answer yet.
    pub fn open(&self) -> impl Iterator<Item = &String> {
        self.open.keys()
    }

    /// A client sends a request. A read needs no input, and is [tried](Self::try_reads) until it has an answer.
    pub fn send(&mut self, request: &Request, now: u64) -> Option<(Purpose, Input)> {
        self.open.insert(request.path.clone(), (request.clone(), now));
        let input = input(
            &request.path,
            request.actor_id(),
            &request.kind.to_string(),
            &request.argument(),
        );
        (!request.is_read()).then(|| (Purpose::Request(request.path.clone()), input))
    }

    /// Whether a request has been saved, and has not ended.
    pub fn may_cancel(&self, path: &str) -> bool {
        self.ids.contains_key(path) && self.open.contains_key(path)
    }

    /// A client cancels a request, if that has been saved. This also names its kernel.
    pub fn cancel(&mut self, path: &str) -> Option<(usize, Purpose, Input)> {
        let request = *self.ids.get(path)?;
        self.cancels.insert(path.into(), None);
        let input = Input::Command(Command::Cancel { request, owner: None });
        Some((request.kernel.0 as usize, Purpose::Cancel(path.into()), input))
    }

    /// Notes which request a crank of that time has ended, and which steps.
    pub fn observe(&mut self, delivery: &Delivery, now: u64) {
        if let Some(Outcome::Returned(result)) = &delivery.outcome
            && let Value::String(notes) = decode(result)
        {
            self.history.hint(&notes, now, delivery.id.position);
        }
        self.cranks.extend(delivery.finished.map(|request| (request, delivery.id.position)));
    }

    /// Takes in what came of a batch whose inputs had these purposes.
    pub fn hear(
        &mut self,
        index: usize,
        purposes: Vec<Purpose>,
        outputs: &Outputs,
        dead_letters: &[Incident],
        now: u64,
    ) {
        for (position, purpose) in (0..).zip(purposes) {
            if !matches!(purpose, Purpose::Other) {
                self.attempts.insert((index, Attempt { batch: outputs.batch, position }), purpose);
            }
        }
        outputs.notices.iter().for_each(|notice| self.hear_notice(index, notice, now));
        outputs.events.iter().for_each(|event| self.history.event(event, now, now));
        dead_letters.iter().for_each(|incident| self.history.dead_letter(incident, now, now));
    }

    /// Answers those of the open reads that the kernels can answer now.
    pub fn try_reads(
        &mut self,
        kernels: &[&Kernel],
        now: u64,
    ) -> Vec<(String, Result<Value, Failure>)> {
        let reads = self.open.values().filter(|(request, _)| request.is_read());
        let answers = reads.filter_map(|(it, _)| Some((it.path.clone(), read(kernels, it)?)));
        let answers = Vec::from_iter(answers);
        answers.iter().for_each(|(path, result)| self.end(path, Some(result.clone()), now));
        answers
    }

    /// Judges the history of kernels that are at rest.
    pub fn judge(mut self, kernels: &[&Kernel], now: u64) -> Result<(), Violation> {
        if !self.open.is_empty() {
            let detail = format!("{:?} are open at rest", self.open.keys());
            return Err(Violation { rule: "a request never ends", detail });
        }
        for (path, was_cancelled) in &self.was_cancelled {
            let told = self.cancels.get(path).copied().unwrap_or(Some(false));
            if told != Some(*was_cancelled) {
                let detail = format!(
                    "whether {path} is cancelled is {was_cancelled}, and its cancel was told {told:?}"
                );
                self.history.violate("a cancel was told an untrue outcome", detail);
            }
        }
        self.history.judge(kernels, now)
    }

    fn hear_notice(&mut self, index: usize, notice: &Notice, now: u64) {
        let mut purpose = |attempt: &Attempt| self.attempts.remove(&(index, *attempt));
        match notice {
            Notice::Saved(attempt, id) => {
                if let Some(Purpose::Request(path)) = purpose(attempt) {
                    self.ids.insert(path, *id);
                }
            }
            Notice::Done(attempt) => {
                if let Some(Purpose::Cancel(path)) = purpose(attempt) {
                    self.cancels.insert(path, Some(true));
                }
            }
            Notice::Refused(attempt, problem) => match purpose(attempt) {
                Some(Purpose::Request(path)) => {
                    if !matches!(problem.code, Code::Paused | Code::Overloaded) {
                        self.history.violate(
                            "a request was refused without cause",
                            format!("{path}: {problem}"),
                        );
                    }
                    self.end(&path, None, now);
                }
                Some(Purpose::Cancel(path)) => _ = self.cancels.insert(path, Some(false)),
                _ => {}
            },
            Notice::Finished(finished) => {
                let Some(path) =
                    self.ids.iter().find(|it| *it.1 == finished.request).map(|it| it.0.clone())
                else {
                    return;
                };
                let result = match &finished.outcome {
                    Outcome::Returned(result) => Ok(decode(result)),
                    Outcome::Failed(failure) | Outcome::Compensated(failure) => {
                        Err(failure.clone())
                    }
                    Outcome::Stalled(failure) if is_refused_undo(failure) => Err(failure.clone()),
                    Outcome::Stalled(failure) => {
                        self.history.violate("a request has stalled", format!("{path}: {failure}"));
                        Err(failure.clone())
                    }
                };
                let was_cancelled =
                    result.as_ref().is_err_and(|it| it.kind == FailureKind::Cancelled);
                self.was_cancelled.insert(path.clone(), was_cancelled);
                self.end(&path, Some(result), now);
            }
        }
    }

    fn end(&mut self, path: &str, result: Option<Result<Value, Failure>>, now: u64) {
        let Some((request, began)) = self.open.remove(path) else {
            return self
                .history
                .violate("an effect was made twice", format!("{path} has two answers"));
        };
        let crank = self.ids.get(path).and_then(|id| self.cranks.remove(id)).unwrap_or(0);
        let span = Span { began, decided: now, crank, ended: now };
        match result {
            Some(result) => self.history.answer(request, span, result),
            None => self.history.refusal(request, span),
        }
    }
}

pub(crate) fn input(key: &str, actor: ActorId, method: &str, argument: &Value) -> Input {
    let (key, argument) = (Key::Text(key.into()), encode(argument));
    Input::Request(crank_kernel::Request::new("", &key, actor.address(), method, &argument))
}
