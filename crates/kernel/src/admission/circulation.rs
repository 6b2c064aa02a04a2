//! Tells a flood that goes round between kernels from one that stands still somewhere.
//!
//! The timers of [stopped](super::limits) calls wait, but one of them may be what ends their flood. No kernel can see what becomes
//! of the messages that it sends. It does see those that come back. So for every so many bytes of them, one small crank may pass.
//! Behind a pause or an outage none come back, at any distance.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::api::origin::{Account, Calls};

/// Far more than any one message can have, so that the cranks which pass cannot earn the next pass themselves.
const PASS_BYTES: u64 = 16 << 20;

/// For each kind of stopped calls, the bytes of their messages that have come from other kernels since their last pass.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Circulation(BTreeMap<Calls, u64>);

impl Circulation {
    pub fn count(&mut self, account: Account, bytes: u64) {
        *self.0.entry(account.calls()).or_default() += bytes;
    }

    /// Says whether a crank may pass. Passes do not add up.
    pub fn take_pass(&mut self, account: Account) -> bool {
        let has_pass = self.0.get(&account.calls()).is_some_and(|bytes| *bytes >= PASS_BYTES);
        has_pass && self.0.remove(&account.calls()).is_some()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
