//! What the kernels of a branch and of its home say about [reservations](super).

use crank_abi::Address;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Ticket;
use crate::collections::encoding::{append, take};
use crate::escrow::Change;
use crate::{DeliveryId, KernelId};

/// Further notes begin another message.
const MESSAGE_BYTES: usize = 32 << 10;

/// Notes between two kernels keep their order.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note<'a> {
    /// To the home: set aside what these changes need. The branch wants rights to the assets whose places are the bits of `wants`.
    Ask {
        ticket: Ticket,
        #[serde(borrow)]
        home: Address<'a>,
        changes: SmallVec<[Change<'a>; 2]>,
        wants: u8,
    },
    Answer(Ticket, Answer),
    /// To the home: the changes were made at the branch, or never will be.
    End {
        ticket: Ticket,
        is_made: bool,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// The home keeps it until the `End`.
    Reserved,
    /// The actor as a whole lacks the asset in this place of the changes, and that refusal stands.
    Short(u8),
    /// The root must call the home. This may follow `Reserved`, and then asks for the `End`.
    Declined,
}

/// Those of the batch under way. It is empty between batches.
#[derive(Debug, Default)]
pub(crate) struct Notes(Vec<Unsent>);

/// The notes of one message.
#[derive(Debug)]
pub(crate) struct Unsent {
    pub to: KernelId,
    /// The crank that has written the first of them.
    pub source: DeliveryId,
    pub bytes: Vec<u8>,
}

impl<'a> Note<'a> {
    /// They end early in bytes that no kernel wrote.
    pub fn read_all(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let note;
            (note, bytes) = take(bytes)?;
            Some(note)
        })
    }
}

impl Notes {
    pub fn add(&mut self, to: KernelId, source: DeliveryId, note: &Note<'_>) {
        let last = self.0.iter().rposition(|it| it.to == to);
        let place =
            last.filter(|it| self.0[*it].bytes.len() < MESSAGE_BYTES).unwrap_or_else(|| {
                self.0.push(Unsent { to, source, bytes: Vec::with_capacity(256) });
                self.0.len() - 1
            });
        append(&mut self.0[place].bytes, note);
    }

    pub fn take(&mut self) -> Vec<Unsent> {
        std::mem::take(&mut self.0)
    }
}
