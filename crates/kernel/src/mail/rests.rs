//! When a vat rests, and for how long.

use crank_abi::VatId;

use super::Mail;
use crate::rules::{COSTLY_FUEL, IDLE_BATCH_WORTH};

impl Mail {
    /// Has a vat rest after a crank that cost more than a whole batch: for as many batches as it cost.
    pub fn rest_if_costly(&mut self, vat: VatId, fuel: u64, budget: u64) {
        let batch_fuel = budget.max(COSTLY_FUEL);
        if fuel > batch_fuel {
            self.run_queue.rest(vat, fuel / batch_fuel);
        }
    }

    /// Counts a batch towards the rests. It is idle if it has no inputs, and finds nothing else to run.
    pub fn pass_batch(&mut self, has_inputs: bool) {
        let is_idle = !has_inputs && !self.has_vats_in_line();
        self.run_queue.pass_batches(if is_idle { IDLE_BATCH_WORTH } else { 1 });
    }

    /// Whether a batch would run a crank, or bring the end of a rest nearer.
    pub fn is_runnable(&self) -> bool {
        self.has_vats_in_line() || self.run_queue.has_rests()
    }

    pub fn has_vats_in_line(&self) -> bool {
        self.run_queue.vats_in_line() > 0
    }
}
