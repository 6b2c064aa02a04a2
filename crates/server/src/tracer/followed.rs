//! The requests whose deliveries get spans. No node knows when a request has had its last, so they age out.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Instant;

use crank_kernel::RequestTag;

use super::Context;
use crate::timeouts::tracer::FOLLOWED_FOR;

const REQUESTS_MAX: usize = 100_000;
/// On each node, so that one request's flood does not crowd out all others.
const SPANS_MAX: u32 = 1000;

/// Invariant: `order` has the tag of each entry once.
#[derive(Default)]
pub struct Followed {
    entries: HashMap<RequestTag, Entry>,
    order: VecDeque<RequestTag>,
    latest_expiry: Option<Instant>,
}

struct Entry {
    context: Context,
    expiry: Instant,
    spans: AtomicU32,
}

impl Followed {
    /// A repeat of a request takes its later spans into the repeat's trace.
    pub fn insert(&mut self, tag: RequestTag, context: Context, now: Instant) {
        while let Some(oldest) = self.order.front()
            && (self.order.len() >= REQUESTS_MAX || self.entries[oldest].expiry <= now)
        {
            self.entries.remove(oldest);
            self.order.pop_front();
        }
        let expiry = *self.latest_expiry.insert(now + FOLLOWED_FOR);
        if self.entries.insert(tag, Entry { context, expiry, spans: 0.into() }).is_none() {
            self.order.push_back(tag);
        }
    }

    pub fn has_any(&self, now: Instant) -> bool {
        self.latest_expiry.is_some_and(|expiry| now < expiry)
    }

    /// The request's own span, if it may have one more below that.
    pub fn take_span(&self, tag: RequestTag, now: Instant) -> Option<Context> {
        let entry = self.entries.get(&tag).filter(|entry| now < entry.expiry)?;
        let add = |spans| (spans < SPANS_MAX).then_some(spans + 1);
        entry.spans.fetch_update(Relaxed, Relaxed, add).ok().map(|_| entry.context.clone())
    }
}

#[test]
fn requests_and_their_spans_are_bounded_in_number_and_time() {
    let (mut followed, now) = (Followed::default(), Instant::now());
    let (tag, context) = (
        |n: usize| RequestTag((n as u64).to_le_bytes()),
        Context { trace: 1, span: 2, state: None },
    );
    for number in (0..=REQUESTS_MAX).chain([7]) {
        followed.insert(tag(number), context.clone(), now);
    }
    let spans = |number, at| (0..2000).filter_map(|_| followed.take_span(tag(number), at)).count();
    assert_eq!([spans(0, now), spans(7, now), spans(8, now + FOLLOWED_FOR)], [0, 1000, 0]);
    assert!(followed.has_any(now) && !followed.has_any(now + FOLLOWED_FOR));
    followed.insert(tag(0), context, now + FOLLOWED_FOR);
    assert_eq!((followed.entries.len(), followed.order.len()), (1, 1));
}
