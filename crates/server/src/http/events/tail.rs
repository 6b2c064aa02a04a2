//! The end of a kernel's feed, which a node reads once for all of its listeners.
//!
//! A tail lives while somebody listens. It is only a short cut: a listener that it cannot serve, because that one is
//! behind or the tail has failed, reads from the kernel by itself, and gets the kernel's own answer or refusal.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crank_kernel::{Answer, BatchIndex, Cursor, KernelId, Query, Since};
use crank_node::{Freshness, Operation, Reply};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::frame::Frame;
use crate::http::ApiState;
use crate::http::answer::turned_away;
use crate::http::error::ApiError;
use crate::timeouts::http_events_tail::BREATHER;

/// How much a tail keeps for those who are a moment late.
const TAIL_BYTES_MAX: usize = 1 << 20;

/// One read of a feed.
pub struct Page {
    pub after: Cursor,
    pub frames: Vec<Arc<Frame>>,
    pub end: Cursor,
    pub batch: BatchIndex,
}

/// A node's tails.
#[derive(Default)]
pub struct Tails(Mutex<BTreeMap<KernelId, watch::Sender<Recent>>>);

/// One listener's hold on a tail.
pub struct Tail(Option<watch::Receiver<Recent>>);

/// Invariant: `frames` are consecutive, from the one that follows `after`.
struct Recent {
    after: Cursor,
    frames: VecDeque<Arc<Frame>>,
    bytes: usize,
}

impl Page {
    pub async fn read(
        api: &ApiState,
        kernel: KernelId,
        since: Since,
        freshness: Freshness,
    ) -> Result<Self, ApiError> {
        let read = Operation::Read(Query::Events(since), freshness);
        match api.inbox.perform(kernel, read, api.settings.request_timeout).await {
            Reply::Read(Answer::Events(page), batch) => {
                let frames = page.events.into_iter().map(|it| Arc::new(Frame::new(kernel, it)));
                Ok(Self { after: page.after, frames: frames.collect(), end: page.end, batch })
            }
            other => Err(turned_away(other)),
        }
    }

    fn reach(&self) -> Cursor {
        self.frames.last().map_or(self.after, |frame| frame.cursor)
    }

    /// Whether it holds the last event that there was.
    pub fn is_level(&self) -> bool {
        self.reach() == self.end
    }
}

impl Tails {
    /// The kernel's tail. If there is none, one starts where this page ends.
    pub fn join(api: &Arc<ApiState>, kernel: KernelId, page: &Page) -> Tail {
        let mut tails = api.tails.0.lock();
        let recent = tails.entry(kernel).or_insert_with(|| {
            let (after, frames) = (page.reach(), VecDeque::new());
            tokio::spawn(Self::follow(Arc::clone(api), kernel, after, page.batch));
            watch::Sender::new(Recent { after, frames, bytes: 0 })
        });
        Tail(Some(recent.subscribe()))
    }

    async fn follow(
        api: Arc<ApiState>,
        kernel: KernelId,
        mut cursor: Cursor,
        mut batch: BatchIndex,
    ) {
        let mut freshness = Freshness::News(batch);
        loop {
            let page = Page::read(&api, kernel, Since::After(cursor), freshness).await;
            let is_level = {
                let mut tails = api.tails.0.lock();
                let Some(page) = page.ok().filter(|_| !tails[&kernel].is_closed()) else {
                    return drop(tails.remove(&kernel));
                };
                let is_level = page.is_level();
                (cursor, batch) = (page.reach(), page.batch);
                if !page.frames.is_empty() {
                    tails[&kernel].send_modify(|recent| recent.extend(page.frames));
                }
                is_level
            };
            freshness = if is_level { Freshness::News(batch) } else { Freshness::AtLeast(batch) };
            if is_level {
                tokio::time::sleep(BREATHER).await;
            }
        }
    }
}

impl Tail {
    pub fn none() -> Self {
        Self(None)
    }

    /// Waits for the events after a cursor. Gives nothing if they must be asked of the kernel.
    pub async fn after(&mut self, cursor: Cursor) -> Option<Vec<Arc<Frame>>> {
        let has_more = |it: &Recent| it.after.number + it.frames.len() as u64 > cursor.number;
        let recent = self.0.as_mut()?.wait_for(has_more).await.ok()?;
        let seen = usize::try_from(cursor.number.checked_sub(recent.after.number)?).ok()?;
        let place = seen.checked_sub(1).map_or(recent.after, |last| recent.frames[last].cursor);
        (place == cursor).then(|| recent.frames.range(seen..).cloned().collect())
    }
}

impl Recent {
    fn extend(&mut self, frames: Vec<Arc<Frame>>) {
        // Before, so that the newest page is always there whole.
        while self.bytes > TAIL_BYTES_MAX
            && let Some(oldest) = self.frames.pop_front()
        {
            (self.after, self.bytes) = (oldest.cursor, self.bytes - oldest.text.len());
        }
        self.bytes += frames.iter().map(|frame| frame.text.len()).sum::<usize>();
        self.frames.extend(frames);
    }
}
