//! How much each server outside has been asked, and has not answered.

use std::collections::BTreeMap;

use crate::checkpoint::stored::Stored;
use crate::outside::fetch::{read_call, weight};

/// The weight of the calls to each, by a hash of its host and port. None is zero.
#[derive(Debug, Default)]
pub(super) struct Servers(BTreeMap<Option<u64>, u64>);

impl Servers {
    pub fn add(&mut self, call: &Stored) {
        *self.0.entry(server_of(call)).or_default() += weight(call);
    }

    pub fn remove(&mut self, call: &Stored) {
        let server = server_of(call);
        let left = self.0.remove(&server).unwrap_or(0).saturating_sub(weight(call));
        self.0.extend((left > 0).then_some((server, left)));
    }

    /// What the server of a new call would have with that.
    pub fn weight_with(&self, call: &Stored) -> u64 {
        self.0.get(&server_of(call)).unwrap_or(&0) + weight(call)
    }
}

/// Nothing for a call that names none. Damage is reported when the call is next read for its own sake.
fn server_of(call: &Stored) -> Option<u64> {
    read_call(call).ok()?.0.server()
}
