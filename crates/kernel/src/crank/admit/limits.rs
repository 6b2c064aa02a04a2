//! Tells a kernel's [limits](crate::admission::limits) to its peers, and applies theirs and its own.

use crank_abi::VatId;

use crate::admission::backpressure::Queue;
use crate::api::origin::{Account, Origin};
use crate::messages::message::{Body, Message, Start};
use crate::state::State;
use crate::streams::parcel::Frame;
use crate::{Code, Fault, KernelId, Problem};

impl State {
    /// No kernel's quota is lower than this.
    pub fn least_result_bytes(&self) -> u64 {
        self.limits.least_result_bytes(self.mail.quotas().result_bytes)
    }

    /// Tells the peers of this kernel's limits, if those have changed.
    pub fn tell_limits(&mut self) {
        let quota = self.mail.quotas().result_bytes;
        if self.limits.change(quota, self.incidents.culprits(), self.mail.culprits()) {
            for peer in self.peers() {
                self.mail.streams.send(peer, Frame::Limits(Box::new(self.limits.own().clone())));
            }
        }

        if !self.limits.stop_any_messages() {
            self.head.circulation.clear();
        }

        let culprits = self.mail.culprits_at_ceiling();
        if self.ceilings.note(self.id, &culprits) {
            for peer in self.peers() {
                self.mail.streams.send(peer, Frame::Ceiling(Box::new(culprits.clone())));
            }
        }
    }

    /// Why a new request that would leave work behind must be refused, if calls like it have left too many messages.
    pub fn refusal_for_messages(&mut self, origin: Origin) -> Option<Problem> {
        // This does not lapse, or the request would be admitted only to be stopped halfway.
        if self.ceilings.stop(origin.account) {
            let detail = "far too many messages of requests like this one wait; try again shortly";
            return Some(Problem::new(Code::Overloaded, detail));
        }
        let heeds = |kernel| self.heeds(kernel);
        let blame = || {
            let (teller, queue) =
                self.mail.backpressure.blamers(origin.trail?).find(|it| heeds(it.0))?;
            if let Queue::Vat(vat) = queue
                && self.mail.knows_of_pause(vat)
            {
                return Some((teller, self.mail.turn_away(vat, "vat")));
            }
            let detail = "requests like this one wait for a vat or a kernel that has too much waiting; \
                          try again shortly";
            Some((teller, Problem::new(Code::Overloaded, detail)))
        };
        let (teller, problem) =
            self.limits.refusal(self.id, origin.account, heeds).or_else(blame)?;
        if teller != self.id {
            self.mail.ask_after(teller);
        }
        Some(problem)
    }

    /// A kernel that is down cannot take its word back, and that word also meets calls which would never reach it.
    /// Those that would are held by the queues in which their messages wait for it.
    fn heeds(&self, teller: KernelId) -> bool {
        !self.mail.is_silent(teller)
    }

    /// Whether a request that was admitted must send nothing that could become a further dead letter.
    pub fn is_stopped_for_letters(&self, account: Account) -> bool {
        self.limits.stop_letters(self.id, account).any(|kernel| self.heeds(kernel))
    }

    /// Whether it should wait before it sends to these vats. Below its ceiling, a peer's word holds only for that peer's vats.
    pub fn is_stopped_for_backlog(
        &self,
        account: Account,
        mut receivers: impl Iterator<Item = VatId>,
    ) -> bool {
        receivers.any(|vat| {
            self.ceilings.stop(account)
                || self.limits.stop_messages(account, self.mail.slots.owner(vat))
        })
    }

    /// Counts a message that is being delivered, if it shows that stopped calls' messages [go round](crate::admission::circulation).
    #[cold]
    pub fn count_circulation(&mut self, message: &Message) -> Result<(), Fault> {
        let sender = message.lane.from.kernel(self.mail.slots).filter(|it| *it != self.id);
        if let Some(sender) = sender
            && let Body::Start(Start { origin, .. }) = message.open()?.body
            && self.limits.stop_messages(origin.account, sender)
        {
            self.head.circulation.count(origin.account, message.letter.len() as u64);
        }
        Ok(())
    }

    /// Whether the kernels of these vats have told it to wait.
    pub fn is_stopped_by_peer(
        &self,
        account: Account,
        mut receivers: impl Iterator<Item = VatId>,
    ) -> bool {
        receivers.any(|vat| self.limits.has_heard_stop(account, self.mail.slots.owner(vat)))
    }
}
