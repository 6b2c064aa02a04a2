//! Which new work is turned away, and how a kernel tells the others of its [jams](crate::admission::jams).

use crank_abi::VatId;

use super::Mail;
use crate::KernelId;
use crate::admission::jams::{Jam, Report};
use crate::api::origin::Trail;
use crate::queue::Queue;
use crate::streams::parcel::Frame;

impl Mail {
    /// Why new work for a vat should be turned away, if it should.
    pub fn overload(&self, vat: VatId) -> Option<&'static str> {
        let kernel = self.slots.owner(vat);
        if kernel == self.id {
            let full = self.run_queue.backlog(vat) >= self.backlog_limit(vat) || self.is_stuck(vat);
            return (full || self.run_queue.is_suspended(vat)).then_some("vat");
        }
        match self.jam_before(vat) {
            Some(Jam::Kernel(_)) => Some("kernel"),
            jam => (jam.is_some() || self.congestion.is_busy(vat, kernel)).then_some("vat"),
        }
    }

    /// Why this kernel should queue no more requests at all, if it should not.
    pub fn own_overload(&self) -> Option<&'static str> {
        (self.run_queue.spread_backlog() >= self.quotas.kernel_backlog).then_some("kernel")
    }

    /// Whether the kernel of the vat `by` has said that its messages to `vat` pile up.
    pub fn is_stuck_between(&self, by: VatId, vat: VatId) -> bool {
        let jams = [Jam::Vat(vat), Jam::Kernel(self.slots.owner(vat))];
        jams.into_iter().any(|jam| self.jams.has_heard_of(self.slots.owner(by), jam))
    }

    /// The jam that a message to a vat would add to. A vat of this kernel makes one only while it gets no cranks.
    pub fn jam_before(&self, vat: VatId) -> Option<Jam> {
        let kernel = self.slots.owner(vat);
        let is_full = |jam: &Jam| {
            let (backlog, limit) = self.fill(*jam);
            backlog >= limit
        };
        match kernel == self.id {
            true => self.run_queue.is_suspended(vat).then_some(Jam::Vat(vat)).filter(is_full),
            false => [Jam::Kernel(kernel), Jam::Vat(vat)].into_iter().find(is_full),
        }
    }

    /// A crank adds to a jam, for the request with that trail if there is one to blame.
    pub fn feed(&mut self, jam: Jam, trail: Option<Trail>) {
        if self.jams.begin(jam) {
            self.report_to_all(jam, Report::Began);
        }
        if let Some(trail) = trail.filter(|trail| trail.kernel.0 < self.slots.kernels)
            && let Some(likeness) = self.jams.blame(jam, trail, &self.quotas)
        {
            self.report(trail.kernel, jam, Report::FedBy(likeness));
        }
    }

    /// Ends the jams that are down to half of their limit.
    pub(super) fn end_jams(&mut self) {
        for jam in self.jams.own().collect::<Vec<_>>() {
            let (backlog, limit) = self.fill(jam);
            if backlog <= limit / 2 {
                self.jams.end(jam);
                self.report_to_all(jam, Report::Ended);
            }
        }
    }

    /// How much waits here for a vat or for another kernel, and how much may.
    fn fill(&self, jam: Jam) -> (u64, u64) {
        match jam {
            Jam::Vat(vat) if self.slots.owner(vat) == self.id => {
                (self.run_queue.backlog(vat), self.backlog_limit(vat))
            }
            Jam::Vat(vat) => {
                let outbox = self.outboxes.get(&self.slots.owner(vat));
                (outbox.map_or(0, |outbox| outbox.backlog(vat)), self.quotas.vat_backlog)
            }
            Jam::Kernel(kernel) => {
                let waiting = self.outboxes.get(&kernel).map_or(0, Queue::spread_backlog);
                (waiting + self.streams.unacknowledged_by(kernel), self.quotas.kernel_backlog)
            }
        }
    }

    fn report_to_all(&mut self, jam: Jam, report: Report) {
        (0..self.slots.kernels).for_each(|kernel| self.report(KernelId(kernel), jam, report));
    }

    fn report(&mut self, to: KernelId, jam: Jam, report: Report) {
        match to == self.id {
            true => self.jams.hear(to, jam, report),
            false => self.streams.send(to, Frame::Jam(jam, report)),
        }
    }
}
