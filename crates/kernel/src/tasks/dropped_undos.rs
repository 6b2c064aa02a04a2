//! Undos that do not fit a reply or a task are dropped. A note takes their place, and travels like them, so that an incident
//! does not pass its list off as complete.

use crank_abi::{Address, Envelope};

use crate::checkpoint::stored::Stored;
use crate::collections::encoding::encode;
use crate::tasks::undo::{Status, Undo, Undos};

/// What is added to the failure of a task that has such a note.
pub(crate) const UNDOS_DROPPED: &str = "; further undos did not fit, and are neither sent nor listed: trace the request to find their changes";

/// No method can have this name.
const NOTE: &str = "#dropped";

impl Undo {
    pub fn note_of_dropped() -> Self {
        const CBOR_NULL: &[u8] = &[0xf6];
        let to = Address { actor_type: "", id: "" };
        let envelope = Envelope { to, method: NOTE, argument: CBOR_NULL };
        let (message, (written_for, lineage)) =
            (Stored::new(encode(&mut Vec::new(), &envelope)), Default::default());
        Self { message, written_for, lineage, status: Status::Received }
    }

    pub fn is_note(&self) -> bool {
        self.envelope().is_ok_and(|it| it.method == NOTE)
    }
}

impl Undos {
    /// Adds the note, unless the task wants no undos.
    #[cold]
    pub fn note_dropped(&mut self) {
        if !(self.is_final()
            || self.is_list_only()
            || self.list().last().is_some_and(Undo::is_note))
        {
            self.add(Undo::note_of_dropped());
        }
    }
}
