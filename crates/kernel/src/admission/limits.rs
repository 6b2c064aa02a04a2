//! The limits of one kernel that only its peers can keep.
//!
//! A kernel must take in every message, so it cannot refuse the results that others send it, nor the work that ends in
//! its queues or its dead letters. It tells them on their streams whenever these limits change, and again after either has lost batches.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::admin::dead_letters::Culprits;
use crate::api::origin::Account;
use crate::checkpoint::changes::Register;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::state::State;
use crate::streams::parcel::Frame;
use crate::{Code, Fault, KernelId, Problem};

/// What a kernel tells. Until it has told anything, its peers take the default.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Limits {
    /// Its quota, unless that is the one with which all were born.
    result_bytes: Option<u64>,
    /// The calls that have left too many dead letters on it, and those that have left far too many.
    refused: Culprits,
    stopped: Culprits,
    /// The calls whose waiting messages are too many, and those whose are far too many.
    backlogged: [Culprits; 2],
}

pub(crate) struct PeerLimits {
    first_result_bytes: u64,
    told: Register<(), Limits>,
    /// Invariant: none is the default.
    heard: Table<KernelId, Limits>,
}

impl PeerLimits {
    pub fn restore(first_result_bytes: u64, saved: &mut Saved) -> Result<Self, Fault> {
        let told = saved.take::<(), _>(Section::ToldLimits)?.remove(&());
        let told = Register::new(Section::ToldLimits, (), told);
        Ok(Self { first_result_bytes, told, heard: Table::restore(Section::HeardLimits, saved)? })
    }

    pub fn hear(&mut self, peer: KernelId, limits: Limits) {
        self.heard.set(&peer, (limits != Limits::default()).then_some(limits));
    }

    pub fn result_bytes(&self, peer: KernelId) -> u64 {
        self.heard.get(&peer).and_then(|it| it.result_bytes).unwrap_or(self.first_result_bytes)
    }
}

impl State {
    /// No kernel's quota is lower than this.
    pub fn least_result_bytes(&self) -> u64 {
        let set = self.limits.heard.range(..).filter_map(|(_, limits)| limits.result_bytes);
        set.chain([self.mail.quotas().result_bytes]).fold(self.limits.first_result_bytes, u64::min)
    }

    /// Tells the peers of this kernel's limits, if those have changed.
    pub fn tell_limits(&mut self) {
        let quota = self.mail.quotas().result_bytes;
        let result_bytes = (quota != self.limits.first_result_bytes).then_some(quota);
        let [refused, stopped] = self.incidents.culprits();
        let limits = Limits { result_bytes, refused, stopped, backlogged: self.mail.culprits() };
        if limits != *self.limits.told {
            for peer in self.peers() {
                self.mail.streams.send(peer, Frame::Limits(Box::new(limits.clone())));
            }
            *self.limits.told = limits;
        }
    }

    /// Forgets a peer's limits and tells it ours, since batches are lost in which either may have been told.
    pub fn renew_limits(&mut self, peer: KernelId) {
        self.limits.hear(peer, Limits::default());
        if *self.limits.told != Limits::default() {
            self.mail.streams.send(peer, Frame::Limits(Box::new(self.limits.told.clone())));
        }
    }

    /// Why a new request that would leave work behind must be refused, if calls like it have left too many messages.
    pub fn refusal_for_messages(&self, account: Account) -> Option<Problem> {
        if self.all_limits().any(|(_, limits)| limits.backlogged[0].contains(account)) {
            let detail = "too many messages of requests like this one wait; try again shortly";
            return Some(Problem::new(Code::Overloaded, detail));
        }
        let (kernel, _) = self.all_limits().find(|(_, limits)| limits.refused.contains(account))?;
        let detail = format!(
            "this principal's calls of this method have left too many dead letters on kernel {kernel}; \
             an operator must retry or discard some"
        );
        Some(Problem::new(Code::Overloaded, detail))
    }

    /// Whether a request that was admitted must send nothing that could become a further dead letter.
    pub fn is_stopped_for_letters(&self, account: Account) -> bool {
        self.all_limits().any(|(_, limits)| limits.stopped.contains(account))
    }

    /// Whether it should wait before it sends to these vats. A peer's word holds only for that peer's vats, since it may have died.
    pub fn is_stopped_for_backlog(
        &self,
        account: Account,
        mut receivers: impl Iterator<Item = VatId>,
    ) -> bool {
        let stops = |limits: &Limits| limits.backlogged[1].contains(account);
        let heard = |vat| self.limits.heard.get(&self.mail.slots.owner(vat));
        receivers.any(|vat| stops(&self.limits.told) || heard(vat).is_some_and(stops))
    }

    fn all_limits(&self) -> impl Iterator<Item = (&KernelId, &Limits)> {
        self.limits.heard.range(..).chain([(&self.id, &*self.limits.told)])
    }
}

impl Part for PeerLimits {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.told.checkpoint(delta);
        self.heard.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { first_result_bytes, told, heard } = self;
        listing.unsaved("PeerLimits::first_result_bytes", || first_result_bytes);
        told.list(listing);
        heard.list(listing);
    }
}
