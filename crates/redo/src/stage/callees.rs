//! The lost steps of callees whose failures have reached batches that survive.
//!
//! Such a callee has failed after its request's trace before that. From then on it has left nothing that a survivor knows of,
//! so any of its steps may be given the failure, and so may those of the lost callees that it waits for.

use crank_abi::Failure;
use crank_kernel::RequestTag;
use rustc_hash::FxHashMap;

use super::waiting::Waiting;
use crate::script::{Action, Script};

pub struct Callees<'a> {
    /// By the name of the step that has brought it.
    failures: FxHashMap<u64, Heard<'a>>,
    /// That name, for each step of such a callee that waits.
    replies: FxHashMap<u64, u64>,
}

/// A failure that has come from a lost batch.
struct Heard<'a> {
    failure: &'a Failure,
    request: RequestTag,
    /// How many traces its request has from this one on.
    traces: usize,
}

impl<'a> Callees<'a> {
    pub fn new(script: &'a Script) -> Self {
        let (mut counts, mut failures) = (FxHashMap::<_, usize>::default(), FxHashMap::default());
        for entry in script.entries.iter().rev() {
            let Action::Trace(trace) = &entry.action else { continue };
            let count = counts.entry(trace.request).or_default();
            *count += 1;
            if let Some((step, failure)) = trace.sent.zip(trace.failure.as_deref()) {
                failures.insert(step, Heard { failure, request: trace.request, traces: *count });
            }
        }
        Self { failures, replies: FxHashMap::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.failures.is_empty()
    }

    /// A lost step waits, whose handler's answer leads to another step, perhaps through lost callers. Says whether that has had a failure.
    pub fn add(&mut self, step: u64, reply: u64) -> bool {
        let has_failed = self.failures.contains_key(&reply);
        self.replies.extend(has_failed.then_some((step, reply)));
        has_failed
    }

    /// For a step that is let go: the name of its reply and the failure that this first was, if no other trace must come first.
    pub fn take_failure(&mut self, step: u64, waiting: &Waiting) -> Option<(u64, &'a Failure)> {
        let reply = self.replies.remove(&step)?;
        let Heard { failure, request, traces } = self.failures[&reply];
        (waiting.traces_ahead(request) <= traces).then_some((reply, failure))
    }
}
