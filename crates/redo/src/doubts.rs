//! All that lost batches may have run, for the requests that survive.
//!
//! Nobody knows how such a handler first came out: a lost request may have changed its actor, and it may have called outside.
//! So each is named, whatever the redo has made of it. It has either waited on such a kernel at its last batch, or the redo
//! has brought it there with no first run.

use crank_kernel::{CausedTask, RequestTag};
use rustc_hash::FxHashSet;

use crate::Changed;
use crate::cut::Cut;
use crate::stage::Pass;

pub struct Doubts<'a> {
    cut: &'a Cut,
    handlers: Vec<&'a CausedTask>,
    /// The requests of those, and all that the redo has run anything for on such a kernel, by the starts of their keys' digests.
    requests: FxHashSet<u32>,
}

impl<'a> Doubts<'a> {
    pub fn new(cut: &'a Cut, pass: &'a Pass) -> Self {
        let tasks =
            cut.runs().iter().filter(|it| cut.may_have_lost(it.id)).flat_map(|it| &it.tasks);
        let messages = cut.runs().iter().flat_map(|it| &it.messages);
        let messages = messages.filter(|it| cut.may_have_lost(it.0)).map(|it| &it.1);
        let handlers = Vec::from_iter(tasks.chain(messages).chain(pass.handlers_at_losses()));
        let requests = handlers.iter().map(|it| it.request).chain(pass.requests_at_losses());
        Self { cut, requests: requests.map(RequestTag::digest_start).collect(), handlers }
    }

    pub fn has(&self, digest_start: u32) -> bool {
        self.requests.contains(&digest_start)
    }

    /// The handlers, and those requests' tasks on other kernels, unless their requests are listed themselves.
    pub fn beside(mut self, listed: &[Changed]) -> Vec<CausedTask> {
        listed.iter().for_each(|it| _ = self.requests.remove(&it.request.key.start()));
        let all = self.cut.runs().iter().flat_map(|run| &run.tasks).chain(self.handlers.clone());
        let mut tasks = Vec::from_iter(all.filter(|it| self.has(it.request.digest_start())));
        tasks.sort_unstable();
        tasks.dedup();
        tasks.into_iter().cloned().collect()
    }
}
