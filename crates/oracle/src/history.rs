//! All that could be seen of a run from outside, and the verdict on it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crank_abi::{Failure, FailureKind};
use crank_kernel::{Event, Incident, Kernel};
use oracle_actors::{EMITTED, GIVEN_UP, HANDLED, Job, Notes, Op, Program, UNCERTAIN};
use serde_json::Value;

use crate::deadlines::Clock;
use crate::model::{Ending, Model};
use crate::reader::{open_work, read};
use crate::refusals::{self, Attempt};
use crate::saga::Saga;
use crate::search::{IN_CIRCLE, Search, Transaction, Work};
use crate::{Kind, Population, Request};

/// When something happened, by one clock for all kernels.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Span {
    /// It had no effect before this time.
    pub began: u64,
    /// About when it took effect. This only guides the search.
    pub decided: u64,
    /// The place in its batch of the crank that decided it, which guides it too.
    pub crank: u64,
    /// Whatever begins later must see it.
    pub ended: u64,
}

/// A broken rule.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    /// Which, in a few words. A failure shrinks only to one that breaks the same.
    pub rule: &'static str,
    /// How.
    pub detail: String,
}

/// What clients were told, and what actors have published.
#[derive(Debug, Clone)]
pub struct History {
    population: Population,
    clock: Option<Clock>,
    requests: Vec<(Request, Span, Told)>,
    /// How each message, timer and call of a workflow has ended, by its path.
    handled: BTreeMap<String, (Ending, Span)>,
    /// The paths of the calls that have timed out, and are said to have been withdrawn.
    withdrawn: Vec<String>,
    events: BTreeSet<String>,
    /// By a note's path, the time and the crank that have first returned it.
    hints: BTreeMap<String, (u64, u64)>,
    violation: Option<Violation>,
}

/// The result of a request, or how it failed. Nothing if it was refused.
type Told = Option<Result<Value, Failure>>;

impl History {
    /// The history of a cluster in which these actors have just been opened.
    pub fn new(population: Population) -> Self {
        let (requests, handled, withdrawn, events, hints, violation) = Default::default();
        Self { population, clock: None, requests, handled, withdrawn, events, hints, violation }
    }

    /// Has deadlines and timers judged too.
    pub(crate) fn set_clock(&mut self, clock: Clock) {
        self.clock = Some(clock);
    }

    /// A request has ended, or a linearizable read was answered.
    pub fn answer(&mut self, request: Request, span: Span, result: Result<Value, Failure>) {
        self.requests.push((request, span, Some(result)));
    }

    /// A request was refused.
    pub fn refusal(&mut self, request: Request, span: Span) {
        self.requests.push((request, span, None));
    }

    /// An event was published by a batch of that time, and could be seen from then on.
    pub fn event(&mut self, event: &Event, decided: u64, ended: u64) {
        if event.topic == HANDLED {
            let (path, notes) = serde_cbor_2::from_slice(&event.data).expect("the app wrote that");
            self.handle(
                path,
                Ending::Returned(notes),
                Span { began: 0, decided, crank: event.crank, ended },
            );
        } else if event.topic == EMITTED {
            let value: String = serde_cbor_2::from_slice(&event.data).expect("the app wrote that");
            if !self.events.insert(value.clone()) {
                self.violate("an effect was made twice", format!("the event {value}"));
            }
        }
    }

    /// A handler has returned these notes. A saga hears of that later, if ever, and the search would have to guess which
    /// of its steps each read has seen. This only says what to try first, so it cannot make a wrong history pass.
    pub(crate) fn hint(&mut self, notes: &str, time: u64, crank: u64) {
        for (path, _) in notes.split(' ').filter_map(|it| it.split_once('=')) {
            self.hints.entry(path.into()).or_insert((time, crank));
        }
    }

    /// A message's handler has failed in a batch of that time.
    pub fn dead_letter(&mut self, incident: &Incident, decided: u64, ended: u64) {
        let argument = incident.invocation.as_ref().map(|it| &it.argument[..]);
        let in_circle =
            incident.failure.message.contains(IN_CIRCLE).then(|| Ending::Failed(IN_CIRCLE.into()));
        match (
            serde_cbor_2::from_slice::<Job>(argument.unwrap_or_default()),
            ending_of(&incident.failure).or(in_circle),
        ) {
            (Ok(job), Some(ending)) => {
                let crank = incident.delivery.position;
                self.handle(job.path, ending, Span { began: 0, decided, crank, ended })
            }
            (Ok(job), None) if incident.failure.kind == FailureKind::Cancelled => {
                self.withdrawn.push(job.path)
            }
            // The caller of a call that has timed out need not wait for its failure.
            _ if incident.invocation.is_none() => {}
            _ => self.violate("a failure has no cause in the program", format!("{incident:?}")),
        }
    }

    /// Notes a broken rule that is found by other means. Only the first is kept.
    pub fn violate(&mut self, rule: &'static str, detail: String) {
        self.violation.get_or_insert(Violation { rule, detail });
    }

    /// Looks for a serial order that ends in the state of these kernels, which have been at rest since that time.
    pub fn judge(mut self, kernels: &[&Kernel], rest: u64) -> Result<(), Violation> {
        self.add_final_state(kernels, rest + 1);
        if let Some(path) = self.withdrawn.iter().find(|it| self.handled.contains_key(*it)) {
            self.violate("a call that was withdrawn has taken effect", path.clone());
        }
        let (mut transactions, mut attempts) = (Vec::new(), Vec::new());
        let mut beginnings = BTreeMap::new();
        for (request, mut span, told) in std::mem::take(&mut self.requests) {
            span.ended = span.ended.min(rest.max(span.began));
            beginnings.insert(request.path.clone(), span.began);
            if request.kind == Kind::Flow {
                self.add_stages(&request, span, told, &mut transactions, &mut attempts);
                continue;
            }
            if request.kind == Kind::Saga {
                let Some(result) = told else { continue };
                Saga::new(&request, span, result)?.add_to(
                    &mut self.handled,
                    &mut transactions,
                    &mut attempts,
                )?;
                continue;
            }
            attempts.push(Attempt::new(&request.actor, &request.job(), span));
            if let Some(ending) = told.and_then(|result| self.ending(&request, result)) {
                let work = match request.kind {
                    Kind::Books => Work::Amount(request.actor),
                    _ => Work::Request(request.actor.clone(), request.job()),
                };
                transactions.push(Transaction {
                    path: request.path,
                    work,
                    ending,
                    span,
                    after: Vec::new(),
                });
            }
        }
        for (path, (ending, span)) in std::mem::take(&mut self.handled) {
            let began = path.split('.').next().and_then(|root| beginnings.get(root));
            let span =
                Span { began: began.copied().unwrap_or(0), ended: span.ended.min(rest), ..span };
            transactions.push(Transaction {
                path,
                work: Work::Message,
                ending,
                span,
                after: Vec::new(),
            });
        }
        self.violation.map_or(Ok(()), Err)?;
        for step in transactions.iter_mut().filter(|it| matches!(it.work, Work::Undoable { .. })) {
            let own = self.hints.range(format!("{}.", step.path)..format!("{}/", step.path));
            let span = &mut step.span;
            (span.decided, span.crank) =
                own.map(|it| *it.1).fold((span.decided, span.crank), Ord::min);
        }

        let model = Model::new(&self.population);
        let order =
            Search::new(&transactions, &self.events, attempts.iter().any(|it| it.has_holds))
                .find_order(&model)?;
        self.clock.map_or(Ok(()), |clock| clock.check(&order))?;
        attempts.extend(refusals::cancelled_timers(&order, self.clock));
        refusals::check(&model, &order, attempts)
    }

    fn add_final_state(&mut self, kernels: &[&Kernel], now: u64) {
        let mut left = Vec::from_iter(kernels.iter().filter_map(|kernel| open_work(kernel)));
        for request in self.population.clone().final_reads() {
            match read(kernels, &request) {
                Some(Ok(books)) if request.kind == Kind::Books && books[1] != 0 => {
                    left.push(format!("{} has holds", request.actor));
                }
                Some(result) => self.answer(
                    request,
                    Span { began: now, decided: now, crank: 0, ended: now },
                    result,
                ),
                None => left.push(format!("{} cannot be read", request.actor)),
            }
        }
        if !left.is_empty() {
            self.violate("something is left at rest", left.join(", "));
        }
    }

    fn handle(&mut self, path: String, ending: Ending, span: Span) {
        if self.handled.insert(path.clone(), (ending, span)).is_some() {
            self.violate("an effect was made twice", format!("the message {path}"));
        }
    }

    /// Nothing if the request needs no place in the order.
    fn ending(&mut self, request: &Request, result: Result<Value, Failure>) -> Option<Ending> {
        match (request.kind, result) {
            (Kind::Split | Kind::Merge, Ok(_) | Err(Failure { kind: FailureKind::Error, .. })) => {
                None
            }
            (Kind::Books, Ok(books)) => Some(Ending::Returned(books[0].to_string())),
            (_, Ok(Value::String(notes))) => Some(Ending::Returned(notes)),
            (_, Err(Failure { kind: FailureKind::Cancelled, .. })) => None,
            (_, result) => result.as_ref().err().and_then(ending_of).or_else(|| {
                let detail = format!("{} has ended with {result:?}", request.path);
                self.violate("a failure has no cause in the program", detail);
                None
            }),
        }
    }

    /// Each step of a workflow is a transaction, which follows the one before unless that has timed out.
    fn add_stages(
        &mut self,
        flow: &Request,
        span: Span,
        told: Told,
        transactions: &mut Vec<Transaction>,
        attempts: &mut Vec<Attempt>,
    ) {
        let Some(result) = told else { return };
        let endings =
            result.clone().ok().and_then(|it| serde_json::from_value::<Vec<String>>(it).ok());
        let Some(endings) = endings else {
            let detail = format!("the workflow {} has ended with {result:?}", flow.path);
            return self.violate("a failure has no cause in the program", detail);
        };
        let mut after = None;
        for ((path, step), told) in flow.program.steps(&flow.path).zip(endings) {
            let (actor, program) = match &step.op {
                Op::Stage(id, _) => (id.clone(), step.body.clone()),
                _ => (flow.actor.clone(), Program(vec![step.clone()])),
            };
            let job = Notes::new(&Job::default()).job(&path, &program);
            let published = self.handled.remove(&path);
            let (decided, crank) =
                published.as_ref().map_or((span.began, 0), |it| (it.1.decided, it.1.crank));
            let mut span = Span { decided, crank, ..span };
            if told == UNCERTAIN {
                span.ended = u64::MAX;
            }
            attempts.push(Attempt::new(&actor, &job, span));
            let published = published.map(|it| it.0);
            let ending = match Notes::in_failure(&told) {
                _ if told == UNCERTAIN => published.clone(),
                _ if told == GIVEN_UP => None,
                Some(notes) => Some(Ending::Failed(notes.into())),
                None => Some(Ending::Returned(told.clone())),
            };
            let commit = ending.clone().filter(|it| matches!(it, Ending::Returned(_)));
            if told != UNCERTAIN && matches!(step.op, Op::Stage(..)) && published != commit {
                let detail = format!("{path} was told `{told}`, and has published {published:?}");
                self.violate("a workflow was told an untrue outcome", detail);
            }
            if let Some(ending) = ending {
                transactions.push(Transaction {
                    path,
                    work: Work::Stage(actor, job),
                    ending,
                    span,
                    after: Vec::from_iter(after),
                });
                after = if told == UNCERTAIN { after } else { Some(transactions.len() - 1) };
            }
        }
    }
}

fn ending_of(failure: &Failure) -> Option<Ending> {
    let is_programs = matches!(failure.kind, FailureKind::Error | FailureKind::Panic);
    Notes::in_failure(&failure.message).filter(|_| is_programs).map(|it| Ending::Failed(it.into()))
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}: {}", self.rule, self.detail)
    }
}
