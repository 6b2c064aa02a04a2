//! Whose messages have gone on piling up on some kernel, although it had them [stopped](super::limits).
//!
//! A stop holds only for what is sent on that kernel or straight to it. But no kernel can tell where its messages will be passed
//! on to, and an actor that passes one on cannot wait. So the calls that have reached one kernel's *ceiling* are stopped on all
//! kernels, wherever they send. That bounds a chain of any length.
//!
//! Each kernel speaks only of its own queues, so kernels cannot keep each other's word alive. The word of one that is down
//! stands, since it comes back with those messages, and would take in a further load after each outage.

use super::limits::Culprits;
use crate::api::origin::Account;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, KernelId};

pub(crate) struct Ceilings {
    /// What each kernel, this one too, has last said. Invariant: none is empty.
    reached: Table<KernelId, Culprits>,
}

impl Ceilings {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self { reached: Table::restore(Section::Ceilings, saved)? })
    }

    /// Notes whose messages are at a kernel's ceiling, and says whether that is news.
    pub fn note(&mut self, kernel: KernelId, culprits: &Culprits) -> bool {
        let culprits = Some(culprits).filter(|it| **it != Culprits::default());
        let is_news = self.of(kernel) != culprits;
        if is_news {
            self.reached.set(&kernel, culprits.cloned());
        }
        is_news
    }

    pub fn of(&self, kernel: KernelId) -> Option<&Culprits> {
        self.reached.get(&kernel)
    }

    #[inline(always)]
    pub fn stop_any(&self) -> bool {
        self.reached.len() != 0
    }

    pub fn stop(&self, account: Account) -> bool {
        self.reached.range(..).any(|(_, culprits)| culprits.contains(account))
    }
}

impl Part for Ceilings {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.reached.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.reached.list(listing);
    }
}
