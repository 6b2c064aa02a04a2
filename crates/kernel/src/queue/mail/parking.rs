//! Stopping a vat that sends far more than is delivered.
//!
//! A parked vat takes no messages, so two vats that were parked for what they have sent each other would stay so for
//! good. What waits for a parked vat is therefore not held against its senders, on this kernel or on another, and
//! neither is what a vat has sent itself. A parked vat thus waits only for receivers that will get their turn.
//!
//! The same holds for what waits behind a message whose transaction is open, since that may have to call the sender back.

use crank_abi::VatId;

use super::Mail;
use crate::ParkedVat;
use crate::messages::message::{Lane, Sender};

/// With this much waiting for a parked vat, it counts against its senders after all: vats that make ever more
/// messages for each other must stop somewhere. It is the default quota, so a lower one stops nobody else for good.
const PARKED_BACKLOG_MAX: u64 = 2_000_000;

impl Mail {
    pub fn parked(&self) -> Vec<ParkedVat> {
        let describe = |vat| ParkedVat {
            vat,
            sent: self.unsettled.get(&vat).copied().unwrap_or(0),
            waiting: self.run_queue.backlog(vat),
        };
        self.run_queue.suspended().filter(|vat| self.is_parked(*vat)).map(describe).collect()
    }

    /// Parks a vat whose crank has raised what it has waiting to `sent`, if that is too much.
    pub(super) fn park_if_runaway(&mut self, vat: VatId, sent: u64) {
        let limit = self.quotas.runaway_backlog.max(1);
        if sent < limit || sent.saturating_sub(self.excused(vat)) < limit {
            return;
        }
        self.queue_arrivals();
        self.run_queue.suspend(vat);
        let has_sent_to_it = |other: &VatId| self.sent_between(*other, vat) > 0;
        let senders: Vec<_> = self.run_queue.suspended().filter(has_sent_to_it).collect();
        senders.into_iter().for_each(|sender| self.wake_if_due(sender));
    }

    /// Lets a vat run again if it is parked, and half of its messages have gone.
    pub(super) fn wake_if_due(&mut self, vat: VatId) {
        if self.is_parked(vat) {
            let sent = self.unsettled.get(&vat).copied().unwrap_or(0);
            if sent - self.excused(vat) <= self.quotas.runaway_backlog / 2 {
                self.run_queue.resume(vat);
            }
        }
    }

    /// Whether what waits for a vat is not to be held against its senders.
    pub(super) fn excuses_senders(&self, vat: VatId) -> bool {
        let has_blocked_lane =
            || self.run_queue.blocked_lanes(vat).next().is_some_and(|it| it.to == vat);
        (self.is_parked(vat) || has_blocked_lane())
            && self.run_queue.backlog(vat) < PARKED_BACKLOG_MAX
    }

    pub fn is_parked(&self, vat: VatId) -> bool {
        self.run_queue.is_suspended(vat) && !self.levers.is_paused(vat)
    }

    /// How much of what a vat has sent would wait for parked vats or in blocked lanes, if it were parked itself.
    fn excused(&self, sender: VatId) -> u64 {
        let others = self.run_queue.suspended().filter(|it| *it != sender && self.is_parked(*it));
        let is_other_lane = |lane: &Lane| {
            lane.from == Sender::Vat(sender) && lane.to != sender && !self.is_parked(lane.to)
        };
        let blocked = self.run_queue.blocked_lanes(VatId(0)).filter(is_other_lane);
        let waited_for = others.chain([sender]).chain(blocked.map(|lane| lane.to));
        let excusing = waited_for.filter(|vat| self.run_queue.backlog(*vat) < PARKED_BACKLOG_MAX);
        excusing.map(|vat| self.sent_between(sender, vat)).sum()
    }

    fn sent_between(&self, from: VatId, to: VatId) -> u64 {
        self.run_queue.lane_backlog(Lane { to, from: Sender::Vat(from) })
    }
}
