//! Where an event stands among the `destroy`s of its own transaction.

use crank_abi::{Address, VatId};
use serde::{Deserialize, Serialize};

use crate::api::name_set::Names;
use crate::collections::encoding::{append, take};
use crate::{Backdate, Time};

/// Precedes an encoded stamp. Neither an event nor a [last state](crate::crank::last_state) can begin so.
const MARKER: [u8; 2] = [0, 2];

/// Orders an event and an [end](crate::Event::is_end) that one transaction has published on different kernels.
///
/// Few have one. It is encoded in front of the event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventStamp {
    txn: (VatId, u64),
    since: Time,
    destroyed: Names,
    ends_before: u32,
}

impl EventStamp {
    /// The first of a transaction that destroys only these actors, and none before this time by its kernel's clock.
    pub(crate) fn first(txn: (VatId, u64), since: Time, destroyed: Names) -> Self {
        Self { txn, since, destroyed, ends_before: 0 }
    }

    /// Widens it to cover what another does.
    pub(crate) fn cover(&mut self, other: Self) {
        (self.since, self.destroyed) =
            (self.since.min(other.since), self.destroyed | other.destroyed);
    }

    /// Gives the stamp of an end, and becomes that of what follows.
    pub(crate) fn pass_end(&mut self) -> Self {
        let next = Self { ends_before: self.ends_before + 1, ..*self };
        std::mem::replace(self, next)
    }

    /// None of the transaction's ends has an earlier time.
    pub fn since(self) -> Time {
        self.since
    }

    /// If not, the transaction has certainly not destroyed that actor.
    pub fn may_destroy(self, actor: Address<'_>) -> bool {
        self.destroyed.may_have(actor)
    }

    /// Whether the program came to this event before it came to an end. Nothing if that is another transaction's.
    pub fn precedes(self, end: Self) -> Option<bool> {
        ((self.txn, self.since) == (end.txn, end.since))
            .then_some(self.ends_before <= end.ends_before)
    }

    /// What all stamps of one attempt have in common.
    pub fn attempt(self) -> impl std::hash::Hash + Eq {
        (self.txn, self.since)
    }

    /// The same point of a program, in the attempt that has made another stamp.
    #[must_use]
    pub fn in_attempt_of(self, other: Self) -> Self {
        Self { ends_before: self.ends_before, ..other }
    }

    /// Adds it to a buffer.
    pub fn write(self, bytes: &mut Vec<u8>) {
        append(bytes, &(MARKER, self));
    }

    /// The stamp that some bytes begin with, if any, after any backdate, and the rest of them.
    #[inline]
    pub fn split(bytes: &[u8]) -> (Option<Self>, &[u8]) {
        let bytes = Backdate::split(bytes).1;
        match bytes.strip_prefix(&MARKER).and_then(take) {
            Some((stamp, rest)) => (Some(stamp), rest),
            None => (None, bytes),
        }
    }
}
