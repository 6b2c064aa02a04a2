//! The search for a serial order, depth first, as in Wing and Gong's test of linearizability.
//!
//! Every write is of a value of its own, and most read the one before. So a wrong choice shows at once, and the search
//! seldom goes back. A read of an amount names no writer, though, and any set of the changes beside it may explain that. So later
//! rounds try the small sets first. Each round is first tried with [the order of deliveries](deliveries) as a guide.

mod deliveries;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt::Write;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use oracle_actors::Job;

use self::deliveries::Deliveries;
use crate::model::{Ending, Model, Refusal, Run};
use crate::{Span, Violation};

/// For each round, how many changes may be *early* at once, and how many places are tried. A change is early while it stands
/// before something that had ended when it seems to have been decided. Only a round that allows any number, and has no guide, can show that there
/// is no order. If none finds one or shows that, the search was cut short, which counts as a failure too.
const ROUNDS: [(usize, usize); 6] = [
    (usize::MAX, 20_000),
    (1, 100_000),
    (2, 200_000),
    (3, 400_000),
    (5, 400_000),
    (usize::MAX, 400_000),
];

/// The kernel's words for a message that fails since its own could follow no others. They stand for its notes.
pub(crate) const IN_CIRCLE: &str = "are waiting for this transaction to end";

/// Something that needs a place in the order.
#[derive(Debug)]
pub(crate) struct Transaction {
    pub path: String,
    pub work: Work,
    /// How it has really ended.
    pub ending: Ending,
    pub span: Span,
    /// The indices of those that it must follow.
    pub after: Vec<usize>,
}

/// What a transaction does, and at which actor.
#[derive(Debug)]
pub(crate) enum Work {
    Request(String, Job),
    /// A step of a workflow.
    Stage(String, Job),
    /// A step of a saga, which the undo with this path takes back. If nobody `has_heard` of it, it may have ended
    /// in any way, and it has not been made if it comes after that undo.
    Undoable {
        actor: String,
        job: Job,
        undo: String,
        has_heard: bool,
    },
    /// Such an undo.
    Undo,
    /// A message or a timer, whose job is the one that the model has under its path.
    Message,
    /// A read of a purse.
    Amount(String),
}

impl Work {
    fn is_unheard(&self) -> bool {
        matches!(self, Self::Undoable { has_heard: false, .. })
    }
}

/// A transaction in its place.
pub(crate) struct Placed<'a> {
    pub transaction: &'a Transaction,
    /// The cell and the job, if it is a message.
    pub message: Option<(String, Job)>,
    /// The state after it.
    pub model: Model,
    pub refusals: Vec<Refusal>,
    events: Vec<String>,
    changes: bool,
}

pub(crate) struct Search<'a> {
    transactions: &'a [Transaction],
    events: &'a BTreeSet<String>,
    /// Whether a workflow may have held amounts. The model does not know when.
    has_holds: bool,
    /// The indices of the transactions, in the order in which they are tried.
    by_time: Vec<usize>,
    /// For each value of a field or a row, who has read it.
    readers: BTreeMap<&'a str, Vec<usize>>,
    deliveries: Deliveries<'a>,
    is_guided: bool,
    is_placed: Vec<bool>,
    order: Vec<Placed<'a>>,
    visited: HashSet<u64>,
    early_max: usize,
    tries_left: usize,
    /// The length of the longest order that led nowhere, and why it did not.
    furthest: Option<(usize, String)>,
}

impl<'a> Search<'a> {
    pub fn new(
        transactions: &'a [Transaction],
        events: &'a BTreeSet<String>,
        has_holds: bool,
    ) -> Self {
        let mut by_time = Vec::from_iter(0..transactions.len());
        by_time.sort_by_key(|index| {
            (transactions[*index].span.decided, transactions[*index].span.crank)
        });
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        for (index, transaction) in transactions.iter().enumerate() {
            let notes = transaction.ending.notes().split(' ').filter_map(|it| it.split_once('='));
            for value in notes.flat_map(|(_, values)| values.split(['[', ':', ',', ']'])) {
                readers.entry(value).or_default().push(index);
            }
        }
        let is_placed = vec![false; transactions.len()];
        let (order, visited, furthest) = Default::default();
        Self {
            transactions,
            events,
            has_holds,
            by_time,
            readers,
            deliveries: Deliveries::new(transactions),
            is_guided: false,
            is_placed,
            order,
            visited,
            early_max: 0,
            tries_left: 0,
            furthest,
        }
    }

    pub fn find_order(mut self, start: &Model) -> Result<Vec<Placed<'a>>, Violation> {
        let mut rule = "the search for a serial order was cut short";
        for round in ROUNDS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
            ((self.early_max, self.tries_left), self.is_guided) = round;
            self.visited.clear();
            if self.extend(start) {
                return Ok(self.order);
            }
            if !self.is_guided && self.early_max == usize::MAX && self.tries_left > 0 {
                rule = "no serial order explains the history";
                break;
            }
        }
        Err(Violation { rule, detail: self.furthest.map(|it| it.1).unwrap_or_default() })
    }

    /// Says whether the order so far, which leads to this state, could be completed.
    fn extend(&mut self, model: &Model) -> bool {
        let state = BuildHasherDefault::<DefaultHasher>::new().hash_one((&self.is_placed, model));
        if self.tries_left == 0 || !self.visited.insert(state) {
            return false;
        }
        let open = Vec::from_iter(self.by_time.iter().copied().filter(|it| !self.is_placed[*it]));
        let Some(first_end) = open.iter().map(|it| self.transactions[*it].span.ended).min() else {
            return self.is_complete(model);
        };
        let is_early = |it: &&Placed<'_>| it.changes && it.transaction.span.decided > first_end;
        if self.order.iter().filter(is_early).count() > self.early_max {
            return false;
        }
        let mut objections = Vec::new();
        for index in open {
            let Transaction { span, after, path, .. } = &self.transactions[index];
            if span.began > first_end || after.iter().any(|it| !self.is_placed[*it]) {
                continue;
            }
            self.tries_left = self.tries_left.saturating_sub(1);
            let placed = match self.place(index, model) {
                Ok(placed) => placed,
                Err(objection) => {
                    objections.push(format!("{path} {objection}"));
                    continue;
                }
            };
            let is_placed = |it| it == index || self.is_placed[it];
            if self.is_guided
                && self.deliveries.contradict(&placed.model, self.transactions, is_placed)
            {
                continue;
            }
            let (next, changes) = (placed.model.clone(), placed.changes);
            self.is_placed[index] = true;
            self.order.push(placed);
            if self.extend(&next) {
                return true;
            }
            self.is_placed[index] = false;
            self.order.pop();
            // One that changes nothing stands in nobody's way, so a later place for it is no better.
            if !changes && !self.transactions[index].work.is_unheard() {
                return false;
            }
        }
        self.note_dead_end(&objections);
        false
    }

    /// Runs a transaction next, or says why it cannot come next.
    fn place(&self, index: usize, model: &Model) -> Result<Placed<'a>, String> {
        let transaction @ Transaction { path, work, ending, span, .. } = &self.transactions[index];
        if let Some((model, expected)) = model.take_early(path) {
            let (message, refusals, events) = Default::default();
            let placed = Placed { transaction, message, model, refusals, events, changes: false };
            return (expected == *ending)
                .then_some(placed)
                .ok_or_else(|| format!("has {ending}, but would have {expected}"));
        }
        let delivered = match work {
            Work::Message => {
                Some(model.deliver(path).ok_or("is not the next message of any lane")?)
            }
            _ => None,
        };
        let trusts_refusals = self.has_holds || matches!(work, Work::Undoable { .. } | Work::Undo);
        let mut run =
            Run::new(delivered.as_ref().map_or(model, |it| &it.0), ending.notes(), trusts_refusals);
        let expected = match (work, &delivered) {
            (Work::Request(actor, job) | Work::Stage(actor, job), _)
            | (_, Some((_, actor, job))) => run.method(actor, job),
            (Work::Undoable { actor, job, undo, has_heard }, _) => {
                run.undoable(actor, job, undo).filter(|_| *has_heard).unwrap_or(ending.clone())
            }
            (Work::Undo, _) => run.undo(path),
            (Work::Amount(purse), _) => Ending::Returned(model.purses()[purse].to_string()),
            (Work::Message, None) => unreachable!("it was delivered"),
        };
        // It leaves nothing, and only an earlier message that its own would have passed can be the cause.
        if ending.notes() == IN_CIRCLE {
            let (model, cell, job) = delivered
                .clone()
                .filter(|_| !run.overtaken.is_empty())
                .ok_or("has failed for earlier messages, but would pass none")?;
            let (message, refusals, events) = (Some((cell, job)), Vec::new(), Vec::new());
            return Ok(Placed { transaction, message, model, refusals, events, changes: true });
        }
        if expected != *ending {
            return Err(format!("has {ending}, but would have {expected}"));
        }
        let Run { model: next, events, refusals, passed, overtaken, .. } = run;
        if let Some(message) = overtaken.first() {
            return Err(format!("would deliver a message of its own before {message}"));
        }
        if let Some(event) = events.iter().find(|it| !self.events.contains(*it)) {
            return Err(format!("would emit {event}, which was never published"));
        }
        let is_older = |message: &&String| self.sender(message).span.ended < span.began;
        if let (Work::Request(..), Some(message)) = (work, passed.iter().find(is_older)) {
            return Err(format!(
                "would pass the message {message}, which was sent before it began"
            ));
        }
        let kept = BTreeSet::from_iter(next.values());
        for value in model.values().filter(|it| !kept.contains(it)) {
            let mut readers = self.readers.get(&**value).into_iter().flatten();
            let has_run =
                |it: usize| self.is_placed[it] || next.is_early(&self.transactions[it].path);
            if let Some(reader) = readers.find(|it| **it != index && !has_run(**it)) {
                return Err(format!(
                    "would replace {value}, which {} has read",
                    self.transactions[*reader].path
                ));
            }
        }
        let message = delivered.map(|(_, cell, job)| (cell, job));
        Ok(Placed { transaction, message, changes: next != *model, model: next, refusals, events })
    }

    /// The transaction that has sent a message, which is in the order already.
    fn sender(&self, message: &str) -> &Transaction {
        let is_ancestor = |it: &&Transaction| {
            message.strip_prefix(&it.path).is_some_and(|rest| rest.starts_with('.'))
        };
        self.order.iter().rev().map(|it| it.transaction).find(is_ancestor).expect("it was sent")
    }

    fn is_complete(&mut self, model: &Model) -> bool {
        let emitted = BTreeSet::from_iter(self.order.iter().flat_map(|it| &it.events));
        let strays = self.events.iter().filter(|it| !emitted.contains(it));
        let strays = strays.map(|event| format!("the event {event} is no transaction's"));
        let lost = model.waiting().map(|path| format!("the message {path} was never delivered"));
        let objections = Vec::from_iter(strays.chain(lost));
        self.note_dead_end(&objections);
        objections.is_empty()
    }

    fn note_dead_end(&mut self, objections: &[String]) {
        if self.is_guided
            || objections.is_empty()
            || self.furthest.as_ref().is_some_and(|it| it.0 >= self.order.len())
        {
            return;
        }
        let paths = Vec::from_iter(self.order.iter().map(|it| &*it.transaction.path));
        let mut detail = format!("after [{}],", paths.join(" "));
        objections.iter().for_each(|objection| _ = write!(detail, "\n  {objection}"));
        self.furthest = Some((self.order.len(), detail));
    }
}

#[cfg(test)]
mod tests;
