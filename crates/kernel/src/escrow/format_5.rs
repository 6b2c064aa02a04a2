//! The statuses of format 5, in today's terms.
//!
//! The amounts and the rights are the same, so a split, a recall or a merge goes on from wherever it was. The old home did not
//! record who had borrowed an asset, so every branch counts as a borrower until the next recall.

use crank_format_5::escrow as old;

use super::status::{Stage, Status};

impl Status {
    /// A split that was only being prepared is forgotten. If the actor is still hot, it begins another.
    pub fn from_old(old: old::Status) -> Self {
        let old::Status {
            holds,
            changes,
            since_ms,
            generation,
            branch_room,
            branches,
            pages,
            recovery,
            ended,
            ..
        } = old;
        let stage = match old.stage {
            old::Stage::Steady => Stage::Steady,
            old::Stage::Merging => Stage::Merging,
            old::Stage::Moving => Stage::Moving,
            old::Stage::Recovering => Stage::Steady,
        };
        let awaited_counts = if branches > 0 { old.awaited_counts } else { 0 };
        Self {
            holds,
            changes,
            since_ms,
            generation,
            branch_room,
            branches,
            stage,
            pages,
            awaited_counts,
            recovery,
            ended,
            ..Self::default()
        }
    }

    /// What the library of a whole actor needs of it.
    pub fn to_old(self) -> old::Status {
        let Self { holds, generation, recovery, ended, .. } = self;
        old::Status { holds, generation, recovery, ended, ..old::Status::default() }
    }

    /// The same, after that library has taken or ended a hold.
    pub fn with_holds(self, holds: i64) -> Self {
        Self { holds, ..self }
    }
}
