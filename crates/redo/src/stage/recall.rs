//! Hands a kernel the times and seeds of the first run, each shortly before it is needed.

use std::collections::VecDeque;

use crank_kernel::{FirstValues, RecoveryInput, RequestTag, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::by_request::ByRequest;
use crate::first_run::Ran;

/// Work that is not in the script goes on by itself, at about the time that it had at first.
const SLACK_MS: u64 = 2000;

/// One kernel's values, in the order in which they are needed, and in which they are no longer.
pub struct Recall {
    to_give: VecDeque<(Time, FirstValues)>,
    to_forget: VecDeque<(Time, u64)>,
    all: Vec<(RequestTag, FirstValues)>,
}

impl Recall {
    /// `starts` has the time at which each request of the script is redone.
    pub fn of(batches: &[Ran], starts: &ByRequest<Time>) -> Self {
        // Only a handler's last run was committed.
        let mut last = FxHashMap::default();
        for ran in batches {
            last.extend(ran.values.iter().map(|(request, it)| (it.run, (ran.time, *request, *it))));
        }
        let (mut to_give, mut to_forget) = (Vec::new(), Vec::new());
        for &(ran_at, request, values) in last.values() {
            let start = starts.of(request).last().map(|it| it.1);
            let early = Time(ran_at.0.saturating_sub(SLACK_MS));
            to_give.push((start.unwrap_or(early), values));
            to_forget.push((Time(start.unwrap_or_default().max(ran_at).0 + SLACK_MS), values.run));
        }
        to_give.sort_unstable_by_key(|(time, values)| (*time, values.run));
        to_forget.sort_unstable();
        let all = last.into_values().map(|(_, request, values)| (request, values)).collect();
        Self { to_give: to_give.into(), to_forget: to_forget.into(), all }
    }

    /// The values of some requests once more, for good.
    pub fn again(&mut self, requests: &FxHashSet<RequestTag>) -> RecoveryInput {
        self.to_forget.clear();
        let mut values =
            Vec::from_iter(self.all.iter().filter(|it| requests.contains(&it.0)).map(|it| it.1));
        values.sort_unstable_by_key(|it| it.run);
        RecoveryInput::Recall { values, forget: Vec::new() }
    }

    /// What is needed by a time, if there is anything that has not been given.
    pub fn until(&mut self, time: Time, now: Time) -> Option<RecoveryInput> {
        let count = self.to_give.partition_point(|it| it.0 <= time);
        (count > 0).then(|| {
            let stale = self.to_forget.partition_point(|it| it.0 < now);
            RecoveryInput::Recall {
                values: self.to_give.drain(..count).map(|it| it.1).collect(),
                forget: self.to_forget.drain(..stale).map(|it| it.1).collect(),
            }
        })
    }
}
