//! The clients of bare kernels: they make inputs of requests, and a history of what comes out.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_abi::{Failure, FailureKind};
use crank_kernel::{
    ActorId, Answer, Attempt, BranchResults, Code, Command, Input, Kernel, Key, Notice, Outcome,
    Outputs, Query, RequestId, TaskFilter, Time,
};
use serde_json::Value;

use crate::{App, History, Kind, Population, Request, Span, Violation};

/// How often a view may ask for its branches at one moment.
const READ_PASSES_MAX: usize = 4;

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
    /// Whether each request that has ended was cancelled.
    was_cancelled: BTreeMap<String, bool>,
    /// For each request that a client has tried to cancel, whether it was told that this worked.
    cancels: BTreeMap<String, Option<bool>>,
    /// The number of each kernel's last dead letter.
    dead_letters: BTreeMap<usize, u64>,
}

impl Recorder {
    pub fn new(population: &Population) -> Self {
        let (open, attempts, ids, was_cancelled, cancels, dead_letters) = Default::default();
        let history = History::new(population.clone());
        Self { history, open, attempts, ids, was_cancelled, cancels, dead_letters }
    }

    /// The paths of the requests and reads that have no answer yet.
    pub fn open(&self) -> impl Iterator<Item = &String> {
        self.open.keys()
    }

    /// A client sends a request. A read needs no input, and is [tried](Self::try_reads) until it has an answer.
    pub fn send(&mut self, request: &Request, now: u64) -> Option<(Purpose, Input)> {
        self.open.insert(request.path.clone(), (request.clone(), now));
        let input = input(&request.path, request.actor_id(), &request.kind.to_string(), &request.argument());
        (!request.is_read()).then(|| (Purpose::Request(request.path.clone()), input))
    }

    /// A client cancels a request, if that has been saved. This also names its kernel.
    pub fn cancel(&mut self, path: &str) -> Option<(usize, Purpose, Input)> {
        let request = *self.ids.get(path)?;
        self.cancels.insert(path.into(), None);
        let input = Input::Command(Command::Cancel { request, owner: None });
        Some((request.kernel.0 as usize, Purpose::Cancel(path.into()), input))
    }

    /// Takes in what came of a batch whose inputs had these purposes, in the kernel that has just run it.
    pub fn hear(&mut self, index: usize, kernel: &Kernel, purposes: Vec<Purpose>, outputs: &Outputs, now: u64) {
        for (position, purpose) in (0..).zip(purposes) {
            if !matches!(purpose, Purpose::Other) {
                self.attempts.insert((index, Attempt { batch: outputs.batch, position }), purpose);
            }
        }
        outputs.notices.iter().for_each(|notice| self.hear_notice(index, notice, now));
        outputs.events.iter().for_each(|event| self.history.event(event, now, now));
        let after = self.dead_letters.entry(index).or_default();
        if let Ok(Answer::DeadLetters(incidents)) = kernel.query(&Query::DeadLetters { after: *after }) {
            *after = incidents.last().map_or(*after, |it| it.number);
            incidents.iter().for_each(|incident| self.history.dead_letter(incident, now, now));
        }
    }

    /// Answers those of the open reads that the kernels can answer now.
    pub fn try_reads(&mut self, app: &App, kernels: &[&Kernel], now: u64) -> Vec<(String, Result<Value, Failure>)> {
        let reads = self.open.values().filter(|(request, _)| request.is_read());
        let answers = reads.filter_map(|(it, _)| Some((it.path.clone(), read(app, kernels, it)?)));
        let answers = Vec::from_iter(answers);
        answers.iter().for_each(|(path, result)| self.end(path, Some(result.clone()), now));
        answers
    }

    /// Judges the history of kernels that are at rest.
    pub fn judge(mut self, app: &App, kernels: &[&Kernel], population: &Population, now: u64) -> Result<(), Violation> {
        for (index, kernel) in kernels.iter().enumerate() {
            let filter = TaskFilter { principal: None, from: (Time(0), 0), most: 10 };
            for query in [Query::Tasks(filter), Query::Stalled { after: 0 }] {
                match kernel.query(&query) {
                    Ok(Answer::Tasks(tasks)) if tasks.is_empty() => {}
                    Ok(Answer::Stalled(tasks)) if tasks.is_empty() => {}
                    left => self.history.violate("something is left at rest", format!("k{index} has {left:?}")),
                }
            }
        }
        for request in population.final_reads() {
            match read(app, kernels, &request) {
                Some(Ok(books)) if request.kind == Kind::Books && books[1] != 0 => {
                    self.history.violate("something is left at rest", format!("{} has holds", request.actor));
                }
                Some(result) => {
                    self.history.answer(request, Span { began: now + 1, decided: now + 1, ended: now + 1 }, result);
                }
                None => self.history.violate("something is left at rest", format!("{} cannot be read", request.actor)),
            }
        }
        for (path, was_cancelled) in &self.was_cancelled {
            let told = self.cancels.get(path).copied().unwrap_or(Some(false));
            if told != Some(*was_cancelled) {
                let detail = format!("whether {path} is cancelled is {was_cancelled}, and its cancel was told {told:?}");
                self.history.violate("a cancel was told an untrue outcome", detail);
            }
        }
        self.history.judge(now)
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
                        self.history.violate("a request was refused without cause", format!("{path}: {problem}"));
                    }
                    self.end(&path, None, now);
                }
                Some(Purpose::Cancel(path)) => _ = self.cancels.insert(path, Some(false)),
                _ => {}
            },
            Notice::Finished(finished) => {
                let Some(path) = self.ids.iter().find(|it| *it.1 == finished.request).map(|it| it.0.clone()) else {
                    return;
                };
                let result = match &finished.outcome {
                    Outcome::Returned(result) => Ok(decode(result)),
                    Outcome::Failed(failure) => Err(failure.clone()),
                    Outcome::Stalled(failure) => {
                        self.history.violate("a request has stalled", format!("{path}: {failure}"));
                        Err(failure.clone())
                    }
                };
                let was_cancelled = result.as_ref().is_err_and(|it| it.kind == FailureKind::Cancelled);
                self.was_cancelled.insert(path.clone(), was_cancelled);
                self.end(&path, Some(result), now);
            }
        }
    }

    fn end(&mut self, path: &str, result: Option<Result<Value, Failure>>, now: u64) {
        let Some((request, began)) = self.open.remove(path) else {
            return self.history.violate("an effect was made twice", format!("{path} has two answers"));
        };
        let span = Span { began, decided: now, ended: now };
        match result {
            Some(result) => self.history.answer(request, span, result),
            None => self.history.refusal(request, span),
        }
    }
}

pub(crate) fn input(key: &str, actor: ActorId, method: &str, argument: &Value) -> Input {
    let (key, method, argument) = (Key::Text(key.into()), method.into(), encode(argument));
    Input::Request(crank_kernel::Request { principal: String::new(), key, actor, method, argument })
}

/// Reads all kernels at one moment, as a node's fences make it seem. Nothing if the read must wait.
fn read(app: &App, kernels: &[&Kernel], request: &Request) -> Option<Result<Value, Failure>> {
    let (actor, view, argument) = (request.actor_id(), request.kind.to_string(), encode(&request.argument()));
    let home = kernels[app.home(&actor, kernels.len())];
    let ask = |kernel: &Kernel, query| kernel.query(&query).expect("a query does not fault");
    let mut answer = ask(
        home,
        Query::View { principal: String::new(), actor: actor.clone(), view: view.clone(), argument: argument.clone() },
    );
    for _ in 0..READ_PASSES_MAX {
        let Answer::NeedsBranches(read) = answer else { break };
        let branch = |kernel: &&Kernel| {
            let (actor, view, argument) = (actor.clone(), read.view.clone(), read.argument.clone());
            let Answer::Branch(result) = ask(kernel, Query::Branch { actor, view, argument }) else { return None };
            Some(result)
        };
        let results = kernels[..read.branches as usize].iter().map(branch).collect::<Option<_>>()?;
        let branches = Box::new(BranchResults { read, results });
        let (actor, view, argument) = (actor.clone(), view.clone(), argument.clone());
        answer = ask(home, Query::Combine { principal: String::new(), actor, view, argument, branches });
    }
    let Answer::View(result) = answer else { return None };
    Some(result.map(|bytes| decode(&bytes)))
}

fn encode(value: &Value) -> Bytes {
    serde_cbor_2::to_vec(value).expect("CBOR can express all that JSON can").into()
}

pub(crate) fn decode(bytes: &[u8]) -> Value {
    serde_cbor_2::from_slice(bytes).unwrap_or(Value::Null)
}
