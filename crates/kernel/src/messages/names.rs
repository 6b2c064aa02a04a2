//! Which actors the [events](crate::crank::txn::events) of a transaction concern.

use serde::{Deserialize, Serialize};

use crate::EventStamp;
use crate::api::name_set::Names;

/// What a transaction's thread of control knows of its events.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EventNames {
    /// The actors that parts other than the root have destroyed.
    pub ended: Names,
    /// Those that such parts have addressed events to.
    pub addressed: Names,
    /// The next stamp, if an earlier attempt has shown that they are needed.
    pub stamp: Option<Box<EventStamp>>,
}

impl EventNames {
    pub fn add(&mut self, other: &Self) {
        (self.ended, self.addressed) = (self.ended | other.ended, self.addressed | other.addressed);
    }
}
