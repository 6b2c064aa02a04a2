//! What must be true of calls to the world outside.

use std::time::Duration;

use crank_node::{NodeId, Outbound};

use super::Judge;
use super::replay::{Claim, Statement};

impl Judge {
    /// A call has left the cluster, so its batch must be durable, and a replay must ask for the very same.
    pub fn called_out(&mut self, at: Duration, by: NodeId, call: &Outbound) {
        if self.adjourned {
            return;
        }
        let Outbound { kernel, term, fetch, is_inherited } = call;
        let terms = self.calls.entry(fetch.key).or_default();
        assert!(terms.insert(*term, *is_inherited).is_none(), "one leader makes {fetch:?} twice");
        // Or a driver could say "never sent" of what an earlier one has sent.
        let mut heirs = terms.values().skip(1);
        assert!(heirs.all(|&is_inherited| is_inherited), "{fetch:?} was made before: {terms:?}");
        self.last_news = at;
        let statement = Statement::CalledOut(fetch.clone());
        self.docket(*kernel).claim(fetch.opened, Claim { at, by, statement });
    }
}
