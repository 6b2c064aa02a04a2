//! What a reader of one kernel must know of commits that are on their way to it.
//!
//! A client has its answer before the parts of its transaction have their `Commit`. A view [lays those parts over](crate::crank::txn::reads)
//! the state. Any other reader asks their roots which commits they have sent, and waits until those have arrived.

use std::collections::BTreeSet;

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::actors::ActorName;
use crate::state::State;
use crate::txn::record::{Record, Wait};
use crate::{ActorId, EventLog, KernelId};

/// What is about to be read. A root that is down holds up only the readers of what its parts would change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// Any events.
    Events,
    /// The actors of a type.
    Type(String),
    /// One actor, or one branch.
    Actor(ActorId),
    /// A vat, and any branch that is paused with its home.
    Vat(VatId),
    /// The [ends](crate::Event::is_end) of a name.
    Ends(ActorId),
}

impl Subject {
    fn is_changed_by(&self, part: &Record, state: &State) -> bool {
        let written = part.prepared.writes.iter().map(|it| &it.0);
        let names = written.chain(part.holds.iter().map(|it| it.0));
        let mut actors = names.filter_map(ActorName::address);
        match self {
            Self::Events => !part.prepared.events.is_empty(),
            Self::Ends(actor) => {
                let mut events = part.prepared.events.iter();
                events.any(|it| EventLog::is_end_of(it.0.unchecked(), actor.address()))
            }
            Self::Type(actor_type) => actors.any(|it| it.actor_type == actor_type),
            Self::Actor(actor) => actors.any(|it| it == actor.address()),
            Self::Vat(vat) => {
                part.prepared.vats.iter().any(|it| it == vat || state.mail.inherits_pause(*it))
            }
        }
    }
}

impl State {
    /// The roots of the parts here that have voted, and would change a subject. Any other transaction is certainly undecided.
    pub fn roots_of(&self, subject: &Subject) -> BTreeSet<KernelId> {
        let voters = self.txns.active().filter(|it| matches!(it.wait, Wait::Decision));
        let voters = voters.filter(|it| subject.is_changed_by(it, self));
        voters.map(|it| self.mail.slots.owner(it.id().vat)).collect()
    }
}
