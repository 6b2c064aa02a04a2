//! Asking the rest of the cluster how far a kernel had got.
//!
//! If every member has restarted, most of their disks may be old copies, and no member could tell. But other kernels have
//! taken in packets from its batches, and the shared store has its history. So the first replicas to join ask those first.

use crank_kernel::{BatchIndex, Era};

use crate::Position;
use crate::id::{era_of, first_term_of};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Inquiry {
    /// Nobody is to be asked, or an operator has accepted whatever they know.
    #[default]
    Waived,
    Unasked,
    /// The replica would join, and its caller has yet to ask.
    Wanted,
    Open,
    /// The latest batch that is known to have been committed.
    Answered(Era, BatchIndex),
}

impl Inquiry {
    /// Has it made, and says whether the replica must wait for that.
    pub fn demand(&mut self) -> bool {
        if *self == Self::Unasked {
            *self = Self::Wanted;
        }
        self.is_awaited()
    }

    pub fn is_awaited(self) -> bool {
        matches!(self, Self::Wanted | Self::Open)
    }

    /// Whether it shows that the kernel was reopened after this term. Witnesses that have joined in that term were replaced.
    pub fn outdates(self, term: u64) -> bool {
        matches!(self, Self::Answered(era, _) if era > era_of(term))
    }

    /// A position that was committed and that lies beyond this log, if the answer shows one.
    ///
    /// Whoever committed that batch led no earlier than in the log's last term, or the log would have it.
    pub fn committed_beyond(self, last: Position) -> Option<Position> {
        let Self::Answered(era, index) = self else { return None };
        let position = Position { term: last.term.max(first_term_of(era)).max(1), index };
        ((era, index) > (era_of(last.term), last.index) && position.is_plausible())
            .then_some(position)
    }
}
