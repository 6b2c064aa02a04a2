//! When a vat or a lane rests, and for how long.

use crank_abi::VatId;

use super::Mail;
use crate::api::origin::Account;
use crate::api::rules::{COSTLY_FUEL, IDLE_BATCH_WORTH};
use crate::messages::message::Message;

impl Mail {
    /// Has a vat rest after a crank that cost more than a whole batch: for as many batches as it cost.
    pub fn rest_if_costly(&mut self, (vat, account): (VatId, Account), fuel: u64, budget: u64) {
        let batch_fuel = budget.max(COSTLY_FUEL);
        if fuel > batch_fuel {
            self.queue_arrivals();
            let end = self.run_queue.rest(vat, fuel / batch_fuel);
            self.suspects.charge(vat, account, (self.run_queue.batches(), end));
        }
    }

    /// Sees to it that the next message is no [suspect's](super::suspects). A lane that ends in another's message
    /// goes on all the same, since that would wait too. `account_of` says whose a message is.
    #[inline]
    pub fn pass_over_suspects(&mut self, account_of: impl Fn(&Message) -> Account) {
        let (suspects, queue) = (&self.suspects, &mut self.run_queue);
        let now = queue.batches();
        loop {
            let has_woken = queue.wake_lanes(|suspect| !suspects.rests(suspect, now));
            while suspects.do_any_rest(now)
                && let Some([first, last]) = queue.front_lane_ends()
                && let Some(suspect) = suspects.resting(account_of(first), now)
                && suspects.resting(account_of(last), now).is_some()
            {
                queue.rest_front_lane(suspect);
            }
            if !has_woken || queue.vats_in_line() > 0 {
                return;
            }
        }
    }

    /// Counts a batch towards the rests. It is idle if it has no inputs, and finds nothing else to run.
    pub fn pass_batch(&mut self, has_inputs: bool) {
        let is_idle = !has_inputs && self.vats_in_line() == 0;
        self.run_queue.pass_batches(if is_idle { IDLE_BATCH_WORTH } else { 1 });
    }

    /// Whether a batch would run a crank, or bring the end of a rest nearer.
    pub fn is_runnable(&self) -> bool {
        self.vats_in_line() > 0 || self.run_queue.has_rests()
    }

    pub fn vats_in_line(&self) -> u64 {
        self.run_queue.vats_in_line() as u64
    }
}
