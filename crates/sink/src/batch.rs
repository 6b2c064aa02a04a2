//! Cuts a feed into the pieces that are saved at once.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use crank_client::{Event, Events};
use tokio::sync::mpsc;

/// How long a batch gathers events, unless it is full sooner. A busy destination makes it longer.
const LINGER: Duration = Duration::from_millis(100);
const BATCH_BYTES_FIRST: usize = 64 << 10;
const BATCH_BYTES_MAX: usize = 8 << 20;
/// Batches grow or shrink by this factor.
const STEP: usize = 4;
/// After a write that is quicker, a batch that is a step larger still ends well within a destination's limits.
const QUICK: Duration = Duration::from_secs(5);
/// A write that fails after longer may have failed for its size.
const SLOW: Duration = Duration::from_secs(20);
/// About what an event takes besides its data.
const EVENT_BYTES: usize = 400;

/// All events since the batch before, which may be none: a quiet feed's cursor must move too, or it would expire.
pub struct Batch {
    pub(crate) events: Vec<Event>,
    pub(crate) cursor: String,
    bytes: usize,
}

/// How large a batch may be: what the destination has shown that it can write in time. Clones share it.
#[derive(Clone)]
pub(crate) struct BatchLimit(Arc<AtomicUsize>);

impl Default for BatchLimit {
    fn default() -> Self {
        Self(Arc::new(BATCH_BYTES_FIRST.into()))
    }
}

impl BatchLimit {
    pub fn adapt(&self, batch: &Batch, took: Duration, is_written: bool) {
        if is_written && took < QUICK {
            self.0.fetch_max(BATCH_BYTES_MAX.min(batch.bytes * STEP), Relaxed);
        } else if !is_written && took > SLOW {
            self.0.fetch_min(EVENT_BYTES.max(batch.bytes / STEP), Relaxed);
        }
    }

    fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }
}

/// Sends batches until the feed ends or fails, or nobody takes them.
pub(crate) async fn gather(
    mut feed: Events,
    limit: BatchLimit,
    batches: mpsc::Sender<Batch>,
) -> Result<(), crank_client::Error> {
    let (mut sent, mut has_ended) = (feed.cursor().map(str::to_owned), false);
    while !has_ended {
        let (events, bytes);
        (events, bytes, has_ended) = fill(&mut feed, &limit, due(&batches)).await?;
        let is_news = !events.is_empty() || feed.cursor() != sent.as_deref();
        if let Some(cursor) = feed.cursor().filter(|_| is_news).map(str::to_owned) {
            sent = Some(cursor.clone());
            has_ended |= batches.send(Batch { events, cursor, bytes }).await.is_err();
        }
    }
    Ok(())
}

/// Ends once a batch has had its time, and can be sent. Until it is dropped, it keeps the first place in the channel's line.
async fn due(batches: &mpsc::Sender<Batch>) {
    tokio::time::sleep(LINGER).await;
    drop(batches.reserve().await);
}

/// Reads until a batch is full or due, and gives its size and whether the feed has ended.
async fn fill(
    feed: &mut Events,
    limit: &BatchLimit,
    due: impl Future<Output = ()>,
) -> Result<(Vec<Event>, usize, bool), crank_client::Error> {
    let (mut events, mut bytes, mut due) = (Vec::new(), 0, pin!(due));
    while bytes < limit.bytes() {
        let event = tokio::select! {
            biased;
            event = feed.next() => event?,
            () = &mut due => break,
        };
        let Some(event) = event else { return Ok((events, bytes, true)) };
        let hex_bytes = event.cbor_hex.as_ref().map_or(0, String::len);
        bytes += EVENT_BYTES + event.data.get().len() + hex_bytes;
        events.push(event);
    }
    Ok((events, bytes, false))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_come_to_fit_any_destination() {
        const TIMEOUT: Duration = Duration::from_secs(60);
        let limit = BatchLimit::default();
        let write = |each: Duration| {
            let bytes = limit.bytes();
            let took = each * bytes.div_ceil(EVENT_BYTES) as u32;
            let batch = Batch { events: Vec::new(), cursor: String::new(), bytes };
            limit.adapt(&batch, took.min(TIMEOUT), took < TIMEOUT);
            took < TIMEOUT
        };
        assert!((0..20).all(|_| write(Duration::from_millis(20))), "no write is in vain");
        assert!((0..5).all(|_| write(Duration::from_micros(10))));
        assert_eq!(limit.bytes(), BATCH_BYTES_MAX);
        assert!((0..10).any(|_| write(Duration::from_secs(50))));
    }
}
