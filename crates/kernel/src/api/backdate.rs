//! Where an event counts that is published late.

use serde::{Deserialize, Serialize};

use crate::collections::encoding::{append, take};
use crate::{BatchIndex, DeliveryId, Event, KernelId, Time};

/// Precedes an encoded one. No event, [stamp](crate::EventStamp) or last state can begin so.
const MARKER: [u8; 2] = [0, 3];

/// Tells whose an event is that a transaction's part or a recovery has published after it happened. It changes no cursor.
///
/// It is encoded in front of the event and of any stamp.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backdate {
    /// The time at which the event counts.
    pub time: Time,
    /// The kernel, the batch and the position at which it counts, unless those are its own.
    pub position: Option<(KernelId, BatchIndex, u32)>,
    /// The crank that has committed it, if that is known.
    pub decision: Option<DeliveryId>,
}

impl Backdate {
    /// One that changes only the time.
    pub fn to(time: Time) -> Self {
        Self { time, position: None, decision: None }
    }

    /// The crank that has committed an event, given any backdate and the crank that has published it.
    pub fn decision_of(backdate: Option<Self>, published: DeliveryId) -> Option<DeliveryId> {
        let own = Some(published).filter(|it| it.position != Event::NO_CRANK);
        backdate.map_or(own, |it| it.decision)
    }

    /// Adds it to a buffer.
    pub fn write(self, bytes: &mut Vec<u8>) {
        append(bytes, &(MARKER, self));
    }

    /// The one that some bytes begin with, if any, and the rest of them.
    #[inline]
    pub fn split(bytes: &[u8]) -> (Option<Self>, &[u8]) {
        match bytes.strip_prefix(&MARKER).and_then(take) {
            Some((backdate, rest)) => (Some(backdate), rest),
            None => (None, bytes),
        }
    }
}
