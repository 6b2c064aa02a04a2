//! What a reopened kernel keeps of its peers' [evidence](crate::streams::evidence), once it runs again.
//!
//! A peer recognises a repeat only while its incident is open. These traces outlast the incidents, so that closing one
//! lets nothing happen twice.

use crate::api::origin::Account;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::lineage::Lineage;
use crate::streams::evidence::Sign;
use crate::{Fault, Time};

/// Only a forced recovery and its repairs add to it, and a testimony and a census have bounds.
pub(crate) struct Traces {
    /// With the time at which each was last noted.
    signs: Table<Sign, Time>,
}

impl Traces {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self { signs: Table::restore(Section::Traces, saved)? })
    }

    pub fn note(&mut self, signs: impl IntoIterator<Item = Sign>, now: Time) {
        signs.into_iter().for_each(|sign| _ = self.signs.insert(sign, now));
    }

    pub fn len(&self) -> usize {
        self.signs.len()
    }

    pub fn has(&self, sign: Sign) -> bool {
        self.signs.contains(&sign)
    }

    pub fn noted_since(&self, time: Time) -> impl Iterator<Item = Sign> {
        self.signs.range(..).filter(move |it| *it.1 >= time).map(|it| *it.0)
    }

    /// When this kernel last learnt that its lost batches had a part in a request.
    pub fn of_request(&self, account: Account) -> Option<Time> {
        self.signs.get(&Sign::of_request(account)).copied()
    }

    /// Whether lost batches had begun to undo or to repair a request.
    pub fn has_undo_of(&self, account: Account) -> bool {
        self.signs.contains(&Sign::of_undo(account))
    }

    /// Whether an operator's repair has taken the place of a message.
    pub fn is_replaced(&self, message: Lineage) -> bool {
        self.signs.contains(&Sign::of_message(message))
    }
}

impl Part for Traces {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.signs.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.signs.list(listing);
    }
}
