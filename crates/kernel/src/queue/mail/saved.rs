//! The mail in a checkpoint.

use std::collections::BTreeMap;

use super::Mail;
use crate::KernelId;
use crate::checkpoint::{Delta, Listing, Part};
use crate::queue::Queue;

impl Part for Mail {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.run_queue.checkpoint(delta);
        self.aside.checkpoint(delta);
        self.suspects.checkpoint(delta);
        self.outboxes.values_mut().for_each(|outbox| outbox.checkpoint(delta));
        self.streams.checkpoint(delta);
        self.backpressure.checkpoint(delta);
        self.budget.checkpoint(delta);
        self.liveness.checkpoint(delta);
        self.levers.checkpoint(delta);
        self.calls.checkpoint(delta);
        self.home_lanes.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self {
            id,
            slots,
            quotas,
            levers,
            run_queue,
            arrivals,
            aside,
            calls,
            home_lanes,
            direct,
            between_turns,
            suspects,
            outboxes,
            streams,
            budget,
            liveness,
            backpressure,
            unsettled,
            backlog,
            queued_requests,
            sent_up_to,
            posted,
        } = self;
        run_queue.list(listing);
        aside.list(listing);
        suspects.list(listing);
        for peer in (0..slots.kernels).map(KernelId).filter(|peer| peer != id) {
            // An outbox that was never used has no records, and must be like none.
            outboxes.get(&peer).unwrap_or(&Queue::new(peer, quotas.vat_backlog)).list(listing);
        }
        streams.list(listing);
        budget.list(listing);
        liveness.list(listing);
        backpressure.list(listing);
        levers.list(listing);
        calls.list(listing);
        home_lanes.list(listing);
        listing.unsaved("Mail's settings", || (id, slots.epoch, slots.kernels, quotas));
        listing.unsaved("Mail::unsettled", || BTreeMap::from_iter(unsettled.unordered(0).copied()));
        listing.unsaved("Mail::backlog", || backlog.describe());
        listing.unsaved("Mail::queued_requests", || queued_requests);
        listing.unsaved("Mail::sent_up_to", || sent_up_to);
        listing.unsaved("Mail::posted", || posted);
        listing.unsaved("Mail::direct", || (arrivals.is_open(), direct, between_turns));
    }
}
