//! What a client asks.

use crank_kernel::ActorId;
use oracle_actors::{Job, Notes, Program, type_of};
use serde_json::{Value, json};
use strum::{Display, EnumString};

/// One call or read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Request {
    /// No other request of its history has this path, which has no dot.
    pub path: String,
    /// The method or view.
    pub kind: Kind,
    /// The id of a cell or a purse.
    pub actor: String,
    /// What it runs.
    pub program: Program,
}

/// The public methods and views of the oracle's app, by their names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Display, EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Kind {
    /// A transaction.
    Run,
    /// A method that never waits.
    Plain,
    /// A workflow.
    Flow,
    /// A workflow that moves amounts, and may fail.
    Saga,
    /// A workflow that may forward. The judge of serial orders does not know it.
    Relay,
    /// Splits a purse.
    Split,
    /// Merges a purse.
    Merge,
    /// A view of a cell.
    Look,
    /// The view of a purse.
    Books,
}

impl Request {
    /// The receiver.
    pub fn actor_id(&self) -> ActorId {
        actor_id(&self.actor)
    }

    /// Whether it is a read.
    pub fn is_read(&self) -> bool {
        matches!(self.kind, Kind::Look | Kind::Books)
    }

    /// The argument of its method.
    pub fn argument(&self) -> Value {
        match self.kind {
            Kind::Split | Kind::Merge | Kind::Books => Value::Null,
            _ => json!(self.job()),
        }
    }

    pub(crate) fn job(&self) -> Job {
        Notes::new(&Job::default()).job(&self.path, &self.program)
    }
}

pub(crate) fn actor_id(id: &str) -> ActorId {
    ActorId::new(type_of(id), id)
}
