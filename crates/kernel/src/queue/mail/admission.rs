//! Applies [the rule of backpressure](crate::admission::backpressure) to a kernel's queues.

use crank_abi::VatId;

use super::Mail;
use crate::admission::backpressure::{Queue, Report};
use crate::admission::budget::{Shape, Waiters};
use crate::api::origin::{Account, Trail};
use crate::api::rules::{FRAME_CREDITS_MIN, LANE_LENGTH_MAX};
use crate::streams::parcel::Frame;
use crate::{KernelId, Quotas, StreamPosition, Time};

impl Mail {
    /// How much waits in a queue, and how much may.
    #[inline]
    fn fill(&self, queue: Queue) -> (u64, u64) {
        match queue {
            Queue::Vat(vat) if self.slots.owner(vat) == self.id => {
                let undecided = self.backpressure.share(vat, self.id).unwrap_or(0);
                (self.run_queue.backlog(vat).max(undecided), self.backlog_limit(vat))
            }
            Queue::Vat(vat) => {
                let outbox = self.outboxes.get(&self.slots.owner(vat));
                (outbox.map_or(0, |outbox| outbox.backlog(vat)), self.quotas.vat_backlog)
            }
            Queue::Kernel(kernel) if kernel == self.id => {
                (self.vats_in_line(), self.budget.limit(Waiters::Vats))
            }
            Queue::Kernel(kernel) => {
                let waiting = self.outboxes.get(&kernel).map_or(0, |it| it.spread_backlog());
                let sent = self.streams.unacknowledged_by(kernel);
                let limit = self.budget.limit(Waiters::Frames(kernel)).max(self.share_of_window());
                // A flood keeps its outbox long however quick the peer is, so that counts only once the peer is slow or silent.
                let limit = match sent > limit / 2 {
                    true => limit,
                    false if self.is_silent(kernel) => self.share_of_window(),
                    false => u64::MAX,
                };
                (waiting + sent, self.quotas.kernel_backlog.min(limit))
            }
            Queue::Pause(vat) => (self.is_paused(vat).into(), 1),
            Queue::Share(vat, peer) => {
                let share = self.backpressure.share(vat, peer);
                let share = share.filter(|_| !self.excuses_senders(vat)).unwrap_or(0);
                (share, self.backlog_limit(vat).div_ceil(2).max(1))
            }
        }
    }

    fn share_of_window(&self) -> u64 {
        let senders = u64::from(self.slots.kernels - 1).max(1);
        (self.quotas.window_messages / senders).max(FRAME_CREDITS_MIN)
    }

    #[inline]
    fn is_full(&self, queue: Queue) -> bool {
        let (backlog, limit) = self.fill(queue);
        backlog >= limit
    }

    /// Why new work for a vat should be turned away, if it should.
    #[inline]
    pub fn overload(&self, vat: VatId) -> Option<&'static str> {
        let kernel = self.slots.owner(vat);
        if kernel == self.id && self.is_calm() { None } else { self.overload_at(kernel, vat) }
    }

    /// Whether none of this kernel's vats can be full.
    #[inline]
    fn is_calm(&self) -> bool {
        self.arrivals.is_open() && self.backpressure.is_quiet()
    }

    fn overload_at(&self, kernel: KernelId, vat: VatId) -> Option<&'static str> {
        let is_full = |queue| self.is_full(queue) || self.backpressure.has_heard(kernel, queue);
        if kernel != self.id && is_full(Queue::Kernel(kernel)) {
            return Some("kernel");
        }
        (is_full(Queue::Vat(vat)) || self.run_queue.is_suspended(vat)).then_some("vat")
    }

    /// Why this kernel should queue no more requests at all, if it should not.
    pub fn own_overload(&self) -> Option<&'static str> {
        if self.is_calm() {
            return None;
        }
        let is_over_quota = self.run_queue.spread_backlog() >= self.quotas.kernel_backlog;
        (is_over_quota || self.is_full(Queue::Kernel(self.id))).then_some("kernel")
    }

    /// Whether the kernel of the vat `by` has said that its messages to `vat` pile up.
    pub fn is_stuck_between(&self, by: VatId, vat: VatId) -> bool {
        let queues = [Queue::Vat(vat), Queue::Kernel(self.slots.owner(vat))];
        queues.into_iter().any(|queue| self.backpressure.has_heard(self.slots.owner(by), queue))
    }

    /// Whether most messages of such calls wait for vats that are neither paused nor parked, little waits to leave this kernel,
    /// and none of that is for these receivers.
    pub fn is_flowing_to(
        &self,
        account: Account,
        mut receivers: impl Iterator<Item = VatId>,
    ) -> bool {
        let waits_for =
            |vat| self.outboxes.get(&self.slots.owner(vat)).is_some_and(|it| it.backlog(vat) > 0);
        let is_stuck = |peer| {
            self.outboxes.get(&peer).is_some_and(|it| it.spread_backlog() >= self.share_of_window())
        };
        // A weight is a message's KiB, rounded up. All that stands still is taken to be of these calls.
        let queues = self.outboxes.values().chain([&self.run_queue]);
        let standing_kib: u64 =
            queues.flat_map(|it| it.suspended().map(|vat| it.backlog(vat))).sum();
        standing_kib * 1024 <= self.backlog.bytes_of_calls(account) / 2
            && !(0..self.slots.kernels).map(KernelId).any(is_stuck)
            && !receivers.any(waits_for)
    }

    /// Finds out whether a peer still answers.
    pub fn ask_after(&mut self, peer: KernelId) {
        if self.streams.unacknowledged_by(peer) == 0 {
            self.streams.send(peer, Frame::Ping);
        }
    }

    /// Whether a peer has [long owed](crate::admission::liveness) an answer.
    #[inline]
    pub fn is_silent(&self, peer: KernelId) -> bool {
        self.silent_since(peer).is_some()
    }

    #[inline]
    pub fn silent_since(&self, peer: KernelId) -> Option<Time> {
        let (since, acked) = self.liveness.silence(peer)?;
        (acked == self.streams.position_with(peer).acked).then_some(since)
    }

    /// Whether a full queue will not drain until a pause or an outage ends.
    pub fn stands_still(&self, queue: Queue) -> bool {
        match queue {
            Queue::Kernel(kernel) => self.is_silent(kernel),
            Queue::Vat(vat) | Queue::Share(vat, _) | Queue::Pause(vat) => {
                self.knows_of_pause(vat) || self.is_silent(self.slots.owner(vat))
            }
        }
    }

    /// The queue of one of this kernel's vats, if that is full.
    pub fn full_vat(&self, vat: VatId) -> Option<Queue> {
        Some(Queue::Vat(vat)).filter(|it| self.slots.owner(vat) == self.id && self.is_full(*it))
    }

    /// The full queue in which a crank's message to a vat would be stuck: an outbox, or a vat that gets no cranks.
    #[inline]
    pub fn stuck_before(&self, vat: VatId) -> Option<Queue> {
        let (kernel, is_full) = (self.slots.owner(vat), |queue: &Queue| self.is_full(*queue));
        match kernel == self.id {
            true => self.run_queue.is_suspended(vat).then_some(Queue::Vat(vat)).filter(is_full),
            false => [Queue::Kernel(kernel), Queue::Vat(vat)].into_iter().find(is_full),
        }
    }

    /// A crank adds to such a queue. Its request may have come in anywhere, and is blamed if it has left a trail.
    pub fn feed(&mut self, queue: Queue, trail: Option<Trail>) {
        // As many as a window holds may have been on their way, and would have been refused for where they were going.
        let Quotas { vat_backlog, kernel_backlog, window_messages, .. } = self.quotas;
        let widths = [vat_backlog.min(kernel_backlog) / 4, window_messages.max(kernel_backlog / 2)];
        self.blame(queue, trail, widths);
    }

    /// The same for a transaction that a message has begun. No first crank can have seen where that was going.
    pub fn feed_by_message(&mut self, queue: Queue, trail: Option<Trail>) {
        let width = match queue {
            Queue::Vat(vat) if !self.is_suspended(vat) => self.budget.limit(Waiters::Locks(vat)),
            _ => self.quotas.window_messages / 4,
        };
        self.blame(queue, trail, [width / 4, width]);
    }

    /// The same for one that a client has begun.
    pub fn feed_by_request(&mut self, queue: Queue, trail: Option<Trail>) {
        self.feed(queue, None);
        let is_news = |it: &Trail| !self.backpressure.has_heard_of_trial(self.id, queue, *it);
        if let Some(Trail { method, .. }) = trail.filter(is_news) {
            for kernel in (0..self.slots.kernels).map(KernelId) {
                self.report(kernel, queue, Report::FedBy(method));
            }
        }
    }

    fn blame(&mut self, queue: Queue, trail: Option<Trail>, widths: [u64; 2]) {
        // A kernel tells itself only when it tells all.
        if !self.backpressure.has_heard(self.id, queue) {
            (0..self.slots.kernels).for_each(|kernel| self.tell_full(queue, KernelId(kernel)));
        }
        if let Some(trail) = trail.filter(|trail| trail.kernel.0 < self.slots.kernels)
            && let Some(likeness) = self.backpressure.blame(queue, trail, widths)
        {
            self.report(trail.kernel, queue, Report::FedBy(likeness));
        }
    }

    /// Has the other kernels turn away requests that need a paused vat, until it is resumed.
    pub fn announce_pause(&mut self, vat: VatId) {
        for kernel in (0..self.slots.kernels).map(KernelId) {
            if kernel != self.id {
                self.tell_full(Queue::Pause(vat), kernel);
                self.tell_full(Queue::Vat(vat), kernel);
            }
        }
    }

    /// A peer's message of this weight has raised a vat's backlog to so much.
    #[inline]
    pub(super) fn arrived(&mut self, vat: VatId, peer: KernelId, weight: u64, backlog: u64) {
        if self.is_full(Queue::Kernel(self.id)) {
            self.tell_full(Queue::Kernel(self.id), peer);
        }
        if self.backpressure.share(vat, peer).is_some() {
            self.backpressure.change_share(vat, peer, |share| share + weight);
            if self.is_full(Queue::Share(vat, peer)) {
                self.tell_full(Queue::Share(vat, peer), peer);
            }
        // Others' settlements would wait for a paused vat with their holds open.
        } else if backlog >= self.backlog_limit(vat) || self.levers.is_paused(vat) {
            if self.is_paused(vat) {
                self.tell_full(Queue::Pause(vat), peer);
            }
            self.tell_full(Queue::Vat(vat), peer);
        }
    }

    /// So many changes wait in a split actor's home, for rights that a kernel has yet to return. Each is a sleeping task, and in
    /// no lane. Once they fill the vat, they count as this kernel's own share of it.
    #[inline]
    pub fn count_undecided(&mut self, vat: VatId, count: u64) {
        if count > 0 && count >= self.backlog_limit(vat) {
            self.feed(Queue::Vat(vat), None);
        }
        self.backpressure.change_share(vat, self.id, |_| count);
    }

    /// Ends a batch: renews the budget, and reports the queues that are down to half of their limit.
    pub(super) fn review_queues(&mut self, now: Time) {
        self.budget.review(now, !self.backpressure.is_quiet(), |waiters| match waiters {
            // A vat serves its senders in turn. A flood from few fills it too, once it is far behind.
            Waiters::Messages(vat) => {
                let lane_length = self.run_queue.lane_length(vat).clamp(1, LANE_LENGTH_MAX);
                Shape { drain_time_ms: 0, lane_length }
            }
            Waiters::Frames(peer) => {
                let drain_time_ms = 4 * self.liveness.shortest_round_trip_ms(peer);
                Shape { drain_time_ms, lane_length: 1 }
            }
            Waiters::Vats | Waiters::Locks(_) => Shape { drain_time_ms: 0, lane_length: 1 },
        });
        for queue in self.backpressure.full() {
            let (backlog, limit) = self.fill(queue);
            if backlog <= limit / 2 && !matches!(queue, Queue::Vat(vat) if self.is_paused(vat)) {
                for kernel in self.backpressure.end(queue) {
                    self.report(kernel, queue, Report::Drained);
                }
            }
        }
    }

    /// Ends a batch: notes what each peer has acknowledged.
    pub(super) fn review_streams(&mut self, now: Time) {
        let is_for_all = self.liveness.begin_reviews(now);
        let review = |stream: StreamPosition| {
            let (acked, left) = (self.liveness.review(&stream, now), stream.sent - stream.acked);
            self.budget.served(Waiters::Frames(stream.peer), acked, left);
        };
        match is_for_all {
            true => self.streams.used().for_each(review),
            false => self.streams.moved().for_each(review),
        }
    }

    pub(super) fn hear(&mut self, teller: KernelId, queue: Queue, report: Report) {
        self.backpressure.hear(teller, queue, report);
        match (queue, report) {
            (Queue::Share(vat, _), Report::Full) => self.queue(teller).suspend(vat),
            (Queue::Share(vat, _), Report::Drained) => self.queue(teller).resume(vat),
            _ => {}
        }
    }

    fn tell_full(&mut self, queue: Queue, kernel: KernelId) {
        if self.backpressure.tell(queue, kernel) {
            self.report(kernel, queue, Report::Full);
        }
    }

    fn report(&mut self, to: KernelId, queue: Queue, report: Report) {
        match to == self.id {
            true => self.hear(to, queue, report),
            false => self.streams.send(to, Frame::Backpressure(queue, report)),
        }
    }
}
