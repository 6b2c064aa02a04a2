//! What the answers must be.
//!
//! The checker never guesses the order in which the cluster ran things. It uses only what a client
//! knows: a request takes effect between being sent and being answered. So each check takes a
//! snapshot *before* a request is sent and another *after* it is answered. All that was confirmed
//! by the first must show, and nothing may show that was not yet offered by the second. Where no
//! trade overlaps the request, the two bounds meet and the check is exact. The final books are the
//! same checks, made when nothing is in flight.

mod account;
mod books;
mod chain;
mod contract;
mod firm;
mod prefetch;
#[cfg(test)]
mod tests;

use parking_lot::Mutex;

pub(crate) use self::account::Account;
pub(crate) use self::books::{Books, End, Offer, owned};
pub(crate) use self::chain::{Chains, Mark};
pub(crate) use self::contract::ContractBook;
pub(crate) use self::firm::FirmBook;

/// The first few findings say what is wrong. Thousands more would only bury them.
const FINDINGS_KEPT: usize = 20;

/// Passes, or says in words what is wrong.
pub(crate) type Verdict<T = ()> = Result<T, String>;

/// The wrong answers of a run.
#[derive(Default)]
pub(crate) struct Findings(Mutex<(u64, Vec<String>)>);

impl Findings {
    pub fn add(&self, finding: String) {
        let (count, kept) = &mut *self.0.lock();
        *count += 1;
        if kept.len() < FINDINGS_KEPT {
            kept.push(finding);
        }
    }

    /// How many there are, and the first of them.
    pub fn so_far(&self) -> (u64, Vec<String>) {
        self.0.lock().clone()
    }
}

/// Fails a check unless a condition holds.
macro_rules! require {
    ($condition:expr, $($finding:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(format!($($finding)+));
        }
    };
}
pub(crate) use require;
