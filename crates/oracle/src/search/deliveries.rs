//! The order in which each lane's messages seem to have been delivered, as a guide to the order of their senders.
//!
//! Two senders may share nothing but a lane. If they are placed the wrong way round, that shows only when their messages are
//! delivered, which after a pause is too far on to go back from.

use std::collections::{BTreeMap, BTreeSet};

use oracle_actors::{Op, Program};

use super::{Transaction, Work};
use crate::model::{Model, may_wait};

/// By a message's path, the index of the one that was delivered last before it in its lane.
pub(super) struct Deliveries<'a>(BTreeMap<&'a str, usize>);

/// By sender and receiver, the paths of the messages that may be sent.
type Lanes = BTreeMap<(String, String), Vec<String>>;

impl<'a> Deliveries<'a> {
    pub fn new(transactions: &'a [Transaction]) -> Self {
        let (mut lanes, mut messages) = (Lanes::new(), BTreeMap::new());
        for (index, Transaction { path, work, .. }) in transactions.iter().enumerate() {
            match work {
                Work::Request(actor, job)
                | Work::Stage(actor, job)
                | Work::Undoable { actor, job, .. } => {
                    let program = job.program.parse().expect("that is a program");
                    add_sends(actor, &job.path, &program, &mut lanes);
                }
                Work::Message => _ = messages.insert(path, index),
                Work::Undo | Work::Amount(_) => {}
            }
        }
        let mut before = BTreeMap::new();
        for paths in lanes.values() {
            let mut lane = Vec::from_iter(paths.iter().filter_map(|it| messages.get(it).copied()));
            lane.sort_by_key(|&it| (transactions[it].span.decided, transactions[it].span.crank));
            before.extend(lane.windows(2).map(|it| (&*transactions[it[1]].path, it[0])));
        }
        Self(before)
    }

    /// Whether a message waits in this state, though one that was delivered before it has yet to be sent.
    pub fn contradict(
        &self,
        model: &Model,
        transactions: &[Transaction],
        is_placed: impl Fn(usize) -> bool,
    ) -> bool {
        let waiting = BTreeSet::from_iter(model.waiting());
        let mut earlier = waiting.iter().filter_map(|path| self.0.get(path.as_str()));
        earlier.any(|&it| !is_placed(it) && !waiting.contains(&transactions[it].path))
    }
}

/// Leaves out the messages that may be passed.
fn add_sends(actor: &str, path: &str, program: &Program, lanes: &mut Lanes) {
    for (path, step) in program.steps(path) {
        let next = match &step.op {
            Op::Call(_, id) | Op::Forward(id) | Op::Send(id) => id,
            _ => actor,
        };
        add_sends(next, &path, &step.body, lanes);
        if matches!(step.op, Op::Send(_)) && !may_wait(&step.body) {
            lanes.entry((actor.into(), next.into())).or_default().push(path);
        }
    }
}
