//! What the generator may draw.

use std::collections::BTreeSet;

use strum::{Display, EnumIter, EnumString, IntoEnumIterator};

/// Something that a seed can do without. With none, transactions read and write fields, and call each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Display, EnumIter, EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Feature {
    /// Reads and writes of rows.
    Rows,
    /// Reads of ranges of rows.
    Ranges,
    /// Errors and panics, which callers may catch.
    Failures,
    /// Methods that drop their changes and return a value.
    RollBacks,
    /// Steps and arguments that depend on what was read.
    Branches,
    /// Methods that never wait, and calls to views.
    Plain,
    /// Joins of calls.
    Joins,
    /// Forwards.
    Forwards,
    /// One-way messages.
    Sends,
    /// Timers, and their cancelling.
    Timers,
    /// Events.
    Events,
    /// Constructors and destroys.
    Lifetimes,
    /// Changes to escrows.
    Escrows,
    /// An escrow that is nearly full.
    Overflows,
    /// Purses that split and merge.
    Splits,
    /// Transfers.
    Transfers,
    /// Waits for funds.
    Waits,
    /// Workflows that call transactions.
    Workflows,
    /// Their timeouts.
    Timeouts,
    /// Linearizable reads beside the transactions.
    Reads,
    /// Clients that cancel.
    Cancels,
    /// Vats that are paused for a while.
    Pauses,
    /// Kernels that are down for a while.
    Outages,
    /// Deploys.
    Deploys,
    /// Packets that are lost, late, repeated or recut, and batches with little fuel.
    Storms,
    /// Kernels that are restored from their records.
    Restores,
    /// Quotas so low that windows shut and requests are refused.
    Quotas,
    /// Kernels whose clocks differ.
    Skews,
    /// Workflows that move amounts, and may fail and undo that.
    Sagas,
}

/// A set of them.
pub type Features = BTreeSet<Feature>;

impl Feature {
    /// Those that hold for a whole story.
    pub(crate) const CONDITIONS: [Self; 4] =
        [Self::Storms, Self::Restores, Self::Quotas, Self::Skews];

    /// Every one.
    pub fn all() -> Features {
        Self::iter().collect()
    }
}
