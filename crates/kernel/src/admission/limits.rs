//! The limits of one kernel that only its peers can keep.
//!
//! A kernel must take in every message, so it cannot refuse the results that others send it, nor the work that ends in
//! its queues or its dead letters. It tells them on their streams whenever these limits change, and again after either has lost batches.

use serde::{Deserialize, Serialize};

use crate::api::origin::{Account, Calls};
use crate::checkpoint::changes::Register;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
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

    /// This kernel's, as its peers were last told.
    pub fn own(&self) -> &Limits {
        &self.told
    }

    /// Sets those from its quota for results, and the calls with too many dead letters or messages. Says whether that is news.
    pub fn change(
        &mut self,
        quota: u64,
        [refused, stopped]: [Culprits; 2],
        backlogged: [Culprits; 2],
    ) -> bool {
        let result_bytes = (quota != self.first_result_bytes).then_some(quota);
        let limits = Limits { result_bytes, refused, stopped, backlogged };
        std::mem::replace(&mut *self.told, limits) != *self.told
    }

    pub fn least_result_bytes(&self, own: u64) -> u64 {
        let set = self.heard.range(..).filter_map(|(_, limits)| limits.result_bytes);
        set.fold(self.first_result_bytes.min(own), u64::min)
    }

    /// Which of the heeded kernels, this one among them, wants no more requests like this, and why.
    pub fn refusal(
        &self,
        own: KernelId,
        account: Account,
        heeds: impl Fn(KernelId) -> bool,
    ) -> Option<(KernelId, Problem)> {
        let teller = |culprits| self.tellers(own, account, culprits).find(|&kernel| heeds(kernel));
        if let Some(kernel) = teller(|limits| &limits.backlogged[0]) {
            let detail = "too many messages of requests like this one wait; try again shortly";
            return Some((kernel, Problem::new(Code::Overloaded, detail)));
        }
        let kernel = teller(|limits| &limits.refused)?;
        let detail = format!(
            "this principal's calls of this method have left too many dead letters on kernel {kernel}; \
             an operator must retry or discard some"
        );
        Some((kernel, Problem::new(Code::Overloaded, detail)))
    }

    /// The kernels on which such calls have left far too many dead letters.
    pub fn stop_letters(&self, own: KernelId, account: Account) -> impl Iterator<Item = KernelId> {
        self.tellers(own, account, |limits| &limits.stopped)
    }

    fn tellers(
        &self,
        own: KernelId,
        account: Account,
        culprits: fn(&Limits) -> &Culprits,
    ) -> impl Iterator<Item = KernelId> {
        let all = self.heard.range(..).map(|(peer, it)| (*peer, it)).chain([(own, self.own())]);
        all.filter(move |(_, limits)| culprits(limits).contains(account)).map(|(kernel, _)| kernel)
    }

    /// False only if no account's messages are stopped, for any kernel.
    #[inline(always)]
    pub fn stop_any_messages(&self) -> bool {
        let Culprits { methods, targets } = &self.own().backlogged[1];
        methods.len() | targets.len() | self.heard.len() != 0
    }

    pub fn stop_messages(&self, account: Account, to: KernelId) -> bool {
        self.own().backlogged[1].contains(account) || self.has_heard_stop(account, to)
    }

    pub fn has_heard_stop(&self, account: Account, peer: KernelId) -> bool {
        self.heard.get(&peer).is_some_and(|limits| limits.backlogged[1].contains(account))
    }

    pub fn hear(&mut self, peer: KernelId, limits: Limits) {
        self.heard.set(&peer, (limits != Limits::default()).then_some(limits));
    }

    pub fn result_bytes(&self, peer: KernelId) -> u64 {
        self.heard.get(&peer).and_then(|it| it.result_bytes).unwrap_or(self.first_result_bytes)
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

/// Whose letters, or waiting messages, are over some limit.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Culprits {
    pub methods: Vec<Calls>,
    /// Calls of one method of one actor.
    pub targets: Vec<Account>,
}

impl Culprits {
    pub fn contains(&self, account: Account) -> bool {
        self.methods.contains(&account.calls()) || self.targets.contains(&account.target())
    }
}
