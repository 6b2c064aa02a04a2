//! Shorthand for the actors of `tests/mill`.

use crate::cluster::{Cluster, Ticket};

impl Cluster {
    /// The ids of accounts on these kernels.
    pub fn accounts<const N: usize>(&self, kernels: [usize; N]) -> [String; N] {
        std::array::from_fn(|nth| self.id_on(kernels[nth], "account", &format!("a{nth}-")))
    }

    pub fn ask(&mut self, account: &str, method: &str, argument: &impl serde::Serialize) -> Ticket {
        self.start(&format!("account/{account}"), method, argument)
    }

    pub fn posts(&self, account: &str) -> u64 {
        self.view(&format!("account/{account}"), "posts", &())
    }

    /// Runs batches for so long, whether or not that leaves work undone.
    pub fn run_for_ms(&mut self, ms: u64) {
        (0..ms).for_each(|_| self.step());
    }

    /// Whether a plain request to an account ends well within so long.
    pub fn serves_within(&mut self, account: &str, ms: u64) -> bool {
        let (post, end) = (self.ask(account, "post", &()), self.time.0 + ms);
        self.run_until(|it| !it.fate(post).is_open() || it.time.0 >= end);
        matches!(self.fate(post), crate::fate::Fate::Finished(_))
    }
}
