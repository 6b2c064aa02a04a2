//! What one part of an actor records apart from its assets.

use serde::Serialize;

use super::account::{is_default, take};
use super::sums::Split;

/// What all branches together may own or owe of one asset. It is also the most room that the home lends.
///
/// It keeps the sum of a combined read far enough from wrapping round that a wrong one is always negative. The home's room
/// lacks it twice at worst, for what it has lent and for what the branches have spent, which leaves deposits 3 x 2^61.
pub(super) const BRANCHES_NET_MAX: i64 = 1 << 60;

/// The status of the home or of a branch. A branch has one for as long as it is open.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize)]
pub(crate) struct Status {
    /// Holds that were taken here, less those that were ended here.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) holds: i64,
    /// How many changes were asked for here since `since_ms`, or at a branch since it was last asked. A costly one counts as several.
    pub(super) changes: u64,
    /// When the home began to count.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) since_ms: u64,
    /// At the home: about how many bits the smallest amount of a usual change has, or 0 before the first.
    #[serde(skip)]
    pub(super) usual_bits: u8,
    /// How many times the actor has split. At a branch, the split that it belongs to.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) generation: u64,
    /// Whether the branches began with nothing of an asset that is not in the table of shares. Otherwise they have room.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_wide: bool,
    /// The room that a branch began with, for each asset for which it has any.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) branch_room: i64,
    /// At the home: the branches on the kernels below this number are not merged.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) branches: u32,
    #[serde(skip_serializing_if = "is_default")]
    pub(super) stage: Stage,
    /// At the home: whether the merge has begun by itself, so that nobody waits for it.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) has_cooled: bool,
    /// How many pages of accounts the closing branch has sent or, at the home, how many of those have come.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) pages: u32,
    /// At the home: how many branches have yet to say how busy they are or, in a recovery, that they are gone.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) awaited_counts: u32,
    /// The number of the last recovery from lost batches, or 0. A `destroy` takes such a number too.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) recovery: u64,
    /// At a home that is about to split: when it found itself hot.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) hot_ms: Option<u64>,
    /// The last split before a `destroy`, which tells an actor from its predecessors.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) ended: u64,
    /// At a home that has never split: whether it has given an undo for a change, which may outlive it.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) has_given_undo: bool,
}

/// How far a merge has got. Branches are merged one at a time, the highest first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Stage {
    /// None is under way.
    #[default]
    Steady,
    /// The home has told its highest branch to close, or will after a pause.
    Merging,
    /// That branch has sent some of its accounts, and not all. A branch that closes is in this stage too.
    Moving,
}

impl Status {
    pub fn holds(&self) -> i64 {
        self.holds
    }

    pub fn branches(&self) -> u32 {
        self.branches
    }

    pub fn recovery(&self) -> u64 {
        self.recovery
    }

    pub fn ended(&self) -> u64 {
        self.ended
    }

    pub fn has_split(&self) -> bool {
        self.branches > 0 || self.generation > 0
    }

    pub fn split(&self) -> Split {
        Split { generation: self.generation, branches: self.branches, pages: self.pages }
    }

    /// The same actor once it has no branches.
    pub(super) fn whole(self) -> Self {
        let Self { holds, usual_bits, generation, recovery, ended, has_given_undo, .. } = self;
        Self { holds, usual_bits, generation, recovery, ended, has_given_undo, ..Self::default() }
    }
}

/// # As it is stored
///
/// An actor that has never been hot has only the first four numbers.
impl Status {
    pub const BYTES_MAX: usize = 82;
    const BYTES_MIN: usize = 25;

    #[inline]
    pub fn write<'r>(&self, row: &'r mut [u8; Self::BYTES_MAX]) -> &'r [u8] {
        let Self { holds, changes, since_ms, usual_bits, .. } = *self;
        row[..8].copy_from_slice(&holds.to_le_bytes());
        row[8..16].copy_from_slice(&since_ms.to_le_bytes());
        row[16..24].copy_from_slice(&changes.to_le_bytes());
        row[24] = usual_bits;
        if *self == (Self { holds, changes, since_ms, usual_bits, ..Self::default() }) {
            return &row[..Self::BYTES_MIN];
        }
        row[25..33].copy_from_slice(&self.generation.to_le_bytes());
        row[33..41].copy_from_slice(&self.recovery.to_le_bytes());
        row[41..49].copy_from_slice(&self.ended.to_le_bytes());
        row[49..53].copy_from_slice(&self.branches.to_le_bytes());
        row[53..57].copy_from_slice(&self.pages.to_le_bytes());
        row[57..61].copy_from_slice(&self.awaited_counts.to_le_bytes());
        (row[61], row[62]) = (self.stage as u8, self.hot_ms.is_some().into());
        row[63..71].copy_from_slice(&self.hot_ms.unwrap_or(0).to_le_bytes());
        row[71..79].copy_from_slice(&self.branch_room.to_le_bytes());
        (row[79], row[80]) = (self.is_wide.into(), self.has_given_undo.into());
        row[81] = self.has_cooled.into();
        row
    }

    #[inline]
    pub fn read(mut row: &[u8]) -> Option<Self> {
        let short = Self {
            holds: i64::from_le_bytes(take(&mut row)?),
            since_ms: u64::from_le_bytes(take(&mut row)?),
            changes: u64::from_le_bytes(take(&mut row)?),
            usual_bits: u8::from_le_bytes(take(&mut row)?),
            ..Self::default()
        };
        if row.is_empty() {
            return Some(short);
        }
        let stages = [Stage::Steady, Stage::Merging, Stage::Moving];
        Some(Self {
            generation: u64::from_le_bytes(take(&mut row)?),
            recovery: u64::from_le_bytes(take(&mut row)?),
            ended: u64::from_le_bytes(take(&mut row)?),
            branches: u32::from_le_bytes(take(&mut row)?),
            pages: u32::from_le_bytes(take(&mut row)?),
            awaited_counts: u32::from_le_bytes(take(&mut row)?),
            stage: *stages.get(usize::from(u8::from_le_bytes(take(&mut row)?)))?,
            hot_ms: (take(&mut row)? != [0]).then_some(u64::from_le_bytes(take(&mut row)?)),
            branch_room: i64::from_le_bytes(take(&mut row)?),
            is_wide: take(&mut row)? != [0],
            has_given_undo: take(&mut row)? != [0],
            has_cooled: take(&mut row)? != [0],
            ..short
        })
    }
}

/// What one branch may own or owe of one asset, in a cluster of so many kernels.
pub(super) fn branch_net_max(kernels: u32) -> i64 {
    // Division by a power of two, since a branch computes this for every change.
    BRANCHES_NET_MAX >> kernels.next_power_of_two().ilog2()
}

#[test]
fn a_status_is_read_as_it_was_written() {
    let short = Status { holds: -1, changes: 2, since_ms: 3, usual_bits: 11, ..Status::default() };
    let split = Status {
        generation: 4,
        branches: 5,
        pages: 6,
        has_cooled: true,
        awaited_counts: 7,
        ..short
    };
    let lost = Status { recovery: 8, branch_room: 10, ended: 9, ..split };
    for status in [
        short,
        split,
        lost,
        Status { hot_ms: Some(0), is_wide: true, has_given_undo: true, ..short },
    ] {
        assert_eq!(Status::read(status.write(&mut [0; _])), Some(status));
    }
}
