//! Short names for whoever sends something to a leader, and for where it goes.

use std::hash::{BuildHasher, Hash};

use crank_kernel::{Input, Query, Request, TaskFilter};
use rustc_hash::FxBuildHasher;

use crate::Operation;

/// Stands for a principal, a type, an actor or a method. Two that collide only share their turns.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Sender(u32);

/// A principal, the type of the actor that it calls, and that actor.
pub type Flow = [Sender; 3];

impl Sender {
    pub fn named(name: impl Hash) -> Self {
        Self(FxBuildHasher.hash_one(name) as u32)
    }

    /// Stands for a principal's calls of one method.
    pub fn of_method(request: &Request) -> Self {
        Self::named((request.principal(), request.address().actor_type, request.method()))
    }

    /// The reader of a query that runs an actor's code, may read the disk, or looks at every actor or task. Where that names no principal,
    /// what it asks about stands in. Every other query is answered at once, so its work must be small.
    pub fn of_view(query: &Query) -> Option<Self> {
        match query {
            Query::View { principal, .. }
            | Query::StoredView { principal, .. }
            | Query::Combine { principal, .. }
            | Query::LastGuard { principal, .. }
                if !principal.is_empty() =>
            {
                Some(Self::named(principal))
            }
            Query::View { actor, .. }
            | Query::StoredView { actor, .. }
            | Query::Combine { actor, .. }
            | Query::LastGuard { actor, .. }
            | Query::Branch { actor, .. } => Some(Self::named((&actor.actor_type, &actor.id))),
            Query::Actors(filter) => Some(Self::named((&filter.principal, &filter.actor_type))),
            Query::Tasks(filter) => Some(Self::named((&filter.principal, "tasks"))),
            Query::Callees(calls) => Some(Self::named(calls.first().map(|((vat, _), _)| vat.0))),
            Query::Request(_, principal) | Query::Handler(_, principal) => {
                Some(Self::named((principal, "keys")))
            }
            Query::Apps
            | Query::Versions
            | Query::Streams
            | Query::Resend { .. }
            | Query::DeadLetters { .. }
            | Query::Stalled { .. }
            | Query::Parked
            | Query::Traffic { .. }
            | Query::Actor(..)
            | Query::Standing
            | Query::Logbook
            | Query::Registry { .. }
            | Query::Events(_)
            | Query::EndedEras
            | Query::Fetches
            | Query::Ping
            | Query::Cut
            | Query::Stored
            | Query::Roots(_)
            | Query::LastCommit(_)
            | Query::PastUse(..)
            | Query::Logs(_) => None,
        }
    }
}

/// All commands are one flow, which has turns as a principal has.
pub fn flow_of_input(input: &Input) -> Flow {
    match input {
        Input::Request(request) => flow(request.principal(), request.address()),
        _ => Flow::default(),
    }
}

pub fn flow_of(operation: &Operation) -> Flow {
    match operation {
        Operation::Call(request, _) => flow(request.principal(), request.address()),
        Operation::Read(Query::View { principal, actor, .. }, _)
        | Operation::Read(Query::StoredView { principal, actor, .. }, _)
        | Operation::Read(Query::Combine { principal, actor, .. }, _) => {
            flow(principal, actor.address())
        }
        Operation::Read(Query::Request(_, principal) | Query::Handler(_, principal), _)
        | Operation::Read(Query::Tasks(TaskFilter { principal: Some(principal), .. }), _) => {
            [principal, "", ""].map(Sender::named)
        }
        Operation::Read(Query::Actors(filter), _) => {
            [&filter.principal, &filter.actor_type, ""].map(Sender::named)
        }
        _ => Flow::default(),
    }
}

fn flow(principal: &str, actor: crank_abi::Address<'_>) -> Flow {
    [principal, actor.actor_type, actor.id].map(Sender::named)
}

/// So many of those that wait in one place are looked at to find who has filled it.
pub const SAMPLE: usize = 16;

/// Whoever is more than half of them.
pub fn majority(sample: impl Iterator<Item = Sender> + Clone) -> Option<Sender> {
    let count = |sender| sample.clone().filter(|it| *it == sender).count();
    sample.clone().find(|sender| 2 * count(*sender) > sample.clone().count())
}

#[test]
fn a_majority_is_more_than_all_others_together() {
    let of = |all: &[u32]| majority(all.iter().copied().map(Sender));
    assert_eq!([of(&[1, 2, 1]), of(&[1, 2, 1, 3]), of(&[])], [Some(Sender(1)), None, None]);
}
