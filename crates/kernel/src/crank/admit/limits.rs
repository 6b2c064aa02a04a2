//! Tells a kernel's [limits](crate::admission::limits) to its peers, and applies theirs and its own.

use crank_abi::VatId;

use crate::admission::limits::Limits;
use crate::api::origin::Account;
use crate::state::State;
use crate::streams::parcel::Frame;
use crate::{KernelId, Problem};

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
    }

    /// Forgets a peer's limits and tells it ours, since batches are lost in which either may have been told.
    pub fn renew_limits(&mut self, peer: KernelId) {
        self.limits.hear(peer, Limits::default());
        if *self.limits.own() != Limits::default() {
            self.mail.streams.send(peer, Frame::Limits(Box::new(self.limits.own().clone())));
        }
    }

    /// Why a new request that would leave work behind must be refused, if calls like it have left too many messages.
    pub fn refusal_for_messages(&self, account: Account) -> Option<Problem> {
        self.limits.refusal(self.id, account)
    }

    /// Whether a request that was admitted must send nothing that could become a further dead letter.
    pub fn is_stopped_for_letters(&self, account: Account) -> bool {
        self.limits.stop_letters(account)
    }

    /// Whether it should wait before it sends to these vats. A peer's word holds only for that peer's vats, since it may have died.
    pub fn is_stopped_for_backlog(
        &self,
        account: Account,
        mut receivers: impl Iterator<Item = VatId>,
    ) -> bool {
        receivers.any(|vat| self.limits.stop_messages(account, self.mail.slots.owner(vat)))
    }
}
