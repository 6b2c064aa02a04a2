//! Reservations: how a root changes an asset that is too scarce for a branch to have rights to.
//!
//! All changes to such an asset must be ordered at the home, so the home should do as little as possible for each. It runs no guest and has no
//! part in the transaction. It only sets aside what one change needs. The root then makes the change at its own branch, and tells the home
//! how that has ended. Each of those three steps is a short [note](notes), and all notes of a batch for one kernel are one message.
//!
//! A reservation holds the same locks at the home as a part would. So flushes, doubts, lines and `destroy` treat the two alike.
//! Whatever is rare or takes long, such as a recall or a circle of waits, is left to a call: the home *declines*, and the root then calls it.
//!
//! This folder is the state at both ends. [`crank::txn::reservations`](crate::crank::txn::reservations) runs it.

pub mod asked;
pub mod held;
pub mod notes;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::asked::Asked;
use self::held::Held;
use self::notes::Notes;
use crate::Fault;
use crate::checkpoint::{Delta, Listing, Part, Saved};
use crate::collections::name::Name;
use crate::escrow::Change;
use crate::txn::locks::Locks;

/// A longer list goes to the home in a call. With so few, a note is short and a byte can name any set of them.
const CHANGES_MAX: usize = 8;

pub(crate) struct Reservations {
    /// At the root's kernel.
    pub asked: Asked,
    /// At the home's.
    pub held: Held,
    pub notes: Notes,
}

/// Names a reservation among those that one kernel has asked for. No transaction there has the same number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Ticket(pub u64);

/// What a reservation is for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Changes(SmallVec<[(Name, i64); 2]>);

impl Reservations {
    pub fn restore(saved: &mut Saved, locks: &mut Locks) -> Result<Self, Fault> {
        let asked = Asked::restore(saved, locks.slots().kernels)?;
        let held = Held::restore(saved, locks)?;
        Ok(Self { asked, held, notes: Notes::default() })
    }
}

impl Changes {
    /// Gives nothing if they cannot be reserved.
    pub fn new(changes: &[Change<'_>]) -> Option<Self> {
        let is_valid = |(place, &(asset, change)): (usize, &Change<'_>)| {
            change != 0 && change != i64::MIN && changes[..place].iter().all(|it| it.0 != asset)
        };
        let own = || changes.iter().map(|it| (Name::of([it.0.as_bytes()]), it.1)).collect();
        (changes.len() <= CHANGES_MAX && changes.iter().enumerate().all(is_valid))
            .then(|| Self(own()))
    }

    pub fn list(&self) -> SmallVec<[Change<'_>; 2]> {
        self.0.iter().map(|it| (str::from_utf8(it.0.bytes()).unwrap_or_default(), it.1)).collect()
    }

    /// The change to one asset, or zero.
    pub fn of(&self, asset: &str) -> i64 {
        self.0.iter().find(|it| it.0.bytes() == asset.as_bytes()).map_or(0, |it| it.1)
    }

    pub fn are(&self, changes: &[Change<'_>]) -> bool {
        let others = changes.iter().map(|it| (it.0.as_bytes(), it.1));
        self.0.iter().map(|it| (it.0.bytes(), it.1)).eq(others)
    }
}

impl Part for Reservations {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.asked.checkpoint(delta);
        self.held.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { asked, held, notes } = self;
        asked.list(listing);
        held.list(listing);
        listing.unsaved("Reservations::notes", || notes);
    }
}
