//! Cuts a feed into the pieces that are saved at once.

use std::pin::pin;
use std::time::Duration;

use crank_client::{Event, Events};
use tokio::sync::mpsc;

/// How long a batch gathers events, unless it is full sooner. A busy destination makes it longer.
const LINGER: Duration = Duration::from_millis(100);
const BATCH_BYTES: usize = 8 << 20;
/// About what an event takes besides its data.
const EVENT_BYTES: usize = 400;

/// All events since the batch before, which may be none: a quiet feed's cursor must move too, or it would expire.
pub struct Batch {
    pub(crate) events: Vec<Event>,
    pub(crate) cursor: String,
}

/// Sends batches until the feed ends or fails, or nobody takes them.
pub(crate) async fn gather(
    mut feed: Events,
    batches: mpsc::Sender<Batch>,
) -> Result<(), crank_client::Error> {
    let (mut sent, mut has_ended) = (feed.cursor().map(str::to_owned), false);
    while !has_ended {
        let events;
        (events, has_ended) = fill(&mut feed, due(&batches)).await?;
        let is_news = !events.is_empty() || feed.cursor() != sent.as_deref();
        if let Some(cursor) = feed.cursor().filter(|_| is_news).map(str::to_owned) {
            sent = Some(cursor.clone());
            has_ended |= batches.send(Batch { events, cursor }).await.is_err();
        }
    }
    Ok(())
}

/// Ends once a batch has had its time, and can be sent. Until it is dropped, it keeps the first place in the channel's line.
async fn due(batches: &mpsc::Sender<Batch>) {
    tokio::time::sleep(LINGER).await;
    drop(batches.reserve().await);
}

/// Reads until a batch is full or due, and says whether the feed has ended.
async fn fill(
    feed: &mut Events,
    due: impl Future<Output = ()>,
) -> Result<(Vec<Event>, bool), crank_client::Error> {
    let (mut events, mut bytes, mut due) = (Vec::new(), 0, pin!(due));
    while bytes < BATCH_BYTES {
        let event = tokio::select! {
            biased;
            event = feed.next() => event?,
            () = &mut due => break,
        };
        let Some(event) = event else { return Ok((events, true)) };
        let hex_bytes = event.cbor_hex.as_ref().map_or(0, String::len);
        bytes += EVENT_BYTES + event.data.get().len() + hex_bytes;
        events.push(event);
    }
    Ok((events, false))
}
