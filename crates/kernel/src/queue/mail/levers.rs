//! What an operator can do to the flow of messages: pause a vat, and set quotas.
//!
//! None of it drops or reorders a message. It only delays them, and turns requests away at the door.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use super::Mail;
use crate::admission::backpressure::Queue;
use crate::admission::budget::Waiters;
use crate::api::pause::Pause;
use crate::checkpoint::changes::Register;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Code, Fault, Problem, Quotas, Vat};

/// How a kernel is set.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The version of the rules in force.
    pub rules: u8,
    /// The quotas in force.
    pub quotas: Quotas,
    /// The vats with a backlog limit of their own.
    pub limits: Vec<(Vat, u64)>,
    /// The vats that are paused or have deliveries set aside, and the backlog that waits for each.
    pub paused: Vec<(Pause, u64)>,
}

/// Invariant: a paused vat is suspended in the run queue.
pub(super) struct Levers {
    /// In place of those that the kernel was born with.
    quotas: Register<(), Option<Quotas>>,
    limits: Table<VatId, (Vat, u64)>,
    pauses: Table<VatId, Pause>,
}

impl Levers {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let quotas = saved.take::<(), _>(Section::Quotas)?.remove(&());
        Ok(Self {
            quotas: Register::new(Section::Quotas, (), quotas),
            limits: Table::restore(Section::VatLimits, saved)?,
            pauses: Table::restore(Section::Pauses, saved)?,
        })
    }

    pub fn quotas(&self) -> Option<Quotas> {
        *self.quotas
    }

    #[inline]
    pub fn is_paused(&self, vat: VatId) -> bool {
        self.pauses.contains(&vat)
    }
}

impl Mail {
    pub fn pause(&mut self, pause: Pause) {
        self.queue_arrivals();
        self.run_queue.suspend(pause.vat.id);
        self.levers.pauses.insert(pause.vat.id, pause);
    }

    /// Ends a pause, and lets a parked vat run until it next sends beyond the limit.
    pub fn resume(&mut self, vat: VatId) {
        self.levers.pauses.remove(&vat);
        self.run_queue.resume(vat);
        self.end_aside(vat);
    }

    pub fn is_paused(&self, vat: VatId) -> bool {
        self.levers.is_paused(vat)
    }

    /// Whether a vat is a branch's, and paused because its home is.
    pub fn inherits_pause(&self, vat: VatId) -> bool {
        self.levers.pauses.get(&vat).is_some_and(|it| it.is_inherited)
    }

    pub fn resume_held_back(&mut self) {
        let held = self.levers.pauses.range(..).filter(|(_, pause)| pause.principal.is_none());
        held.map(|(vat, _)| *vat).collect::<Vec<_>>().into_iter().for_each(|vat| self.resume(vat));
        self.end_all_aside();
    }

    pub fn quotas(&self) -> Quotas {
        self.quotas
    }

    pub fn set_quotas(&mut self, quotas: Quotas) {
        (self.quotas, *self.levers.quotas) = (quotas, Some(quotas));
        for queue in self.outboxes.values_mut().chain([&mut self.run_queue]) {
            queue.set_vat_backlog_max(quotas.vat_backlog);
        }
        self.parked().into_iter().for_each(|parked| self.wake_if_due(parked.vat));
    }

    pub fn limit_vat(&mut self, vat: &Vat, limit: Option<u64>) {
        self.levers.limits.set(&vat.id, limit.map(|limit| (vat.clone(), limit)));
    }

    /// With this much waiting for one of this kernel's vats, it is busy. An operator's limit stands whatever its pace.
    #[inline]
    pub(super) fn backlog_limit(&self, vat: VatId) -> u64 {
        let usual = || self.quotas.vat_backlog.min(self.budget.limit(Waiters::Messages(vat)));
        self.levers.limits.get(&vat).map_or_else(usual, |(_, limit)| *limit)
    }

    /// The lowest that quotas or an operator have set for any vat.
    pub(super) fn least_backlog_limit(&self) -> u64 {
        self.levers.limits.range(..).map(|(_, it)| it.1).fold(self.quotas.vat_backlog, u64::min)
    }

    /// Whether a vat of any kernel is paused, as far as this one has heard.
    pub fn knows_of_pause(&self, vat: VatId) -> bool {
        self.is_paused(vat) || self.backpressure.has_heard(self.slots.owner(vat), Queue::Pause(vat))
    }

    /// The refusal of a request that needs a vat, given `what` is overloaded.
    pub fn turn_away(&self, vat: VatId, what: &str) -> Problem {
        // Its name and the operator's note are none of a client's business.
        let (code, what, state) = match self.knows_of_pause(vat) {
            true => (Code::Paused, "vat", "is paused; try again later"),
            false => (Code::Overloaded, what, "has too much waiting; try again shortly"),
        };
        Problem::new(code, format!("a {what} that this request needs {state}"))
    }

    pub fn standing(&self, rules: u8) -> Standing {
        let Levers { limits, pauses, .. } = &self.levers;
        let in_part = self.aside.reasons().filter(|it| !pauses.contains(&it.vat.id));
        let paused = pauses.range(..).map(|(_, pause)| pause).chain(in_part).map(|pause| {
            let aside: u64 = self.aside.messages_for(pause.vat.id).map(|it| it.weight()).sum();
            (pause.clone(), aside + self.backlog(pause.vat.id))
        });
        let limits = limits.range(..).map(|(_, limit)| limit.clone()).collect();
        Standing { rules, quotas: self.quotas, limits, paused: paused.collect() }
    }
}

impl Part for Levers {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.quotas.checkpoint(delta);
        self.limits.checkpoint(delta);
        self.pauses.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { quotas, limits, pauses } = self;
        quotas.list(listing);
        limits.list(listing);
        pauses.list(listing);
    }
}
