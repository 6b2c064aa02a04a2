//! How much of a batch went to floods. It is advice for the leader, and decides no result.

use crank_abi::VatId;

/// More vats than this in floods at once are simply a busy kernel.
const FLOODED_MAX: usize = 8;

/// A flood is only recognised at its height. So a vat that is found in one counts for the whole batch: the
/// tail of the last burst would otherwise pass for other traffic, and shorten batches for nobody's sake.
#[derive(Default)]
pub(crate) struct Floods {
    cranks: Vec<(VatId, u64)>,
    flooded: Vec<VatId>,
}

impl Floods {
    pub fn clear(&mut self) {
        self.cranks.clear();
        self.flooded.clear();
    }

    pub fn spent(&mut self, vat: VatId, fuel: u64) {
        match self.cranks.last_mut() {
            Some((last, spent)) if *last == vat => *spent += fuel,
            _ => self.cranks.push((vat, fuel)),
        }
    }

    /// A vat is flooded, or flooding.
    pub fn found(&mut self, vat: VatId) {
        if self.flooded.len() < FLOODED_MAX && !self.flooded.contains(&vat) {
            self.flooded.push(vat);
        }
    }

    pub fn fuel(&self) -> u64 {
        if self.flooded.is_empty() {
            return 0;
        }
        self.cranks.iter().filter(|(vat, _)| self.flooded.contains(vat)).map(|(_, fuel)| fuel).sum()
    }
}
