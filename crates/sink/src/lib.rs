//! Copies a feed into another system. `docs/guide/sinks.md` describes it for its users.
//!
//! ```text
//! feed ─▶ reader ─▶ batches ─▶ destination, which saves each batch together with its cursor
//!          ▲                        │
//!          └── after any failure ───┘
//! ```
//!
//! The sink itself keeps no cursor. Whatever fails, it asks the [`Destination`] how far that has come, and reads on from there.

mod batch;
mod error;
mod kafka;
mod postgres;
mod retraction;
mod source;

use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::JoinSet;

pub use self::batch::Batch;
use self::batch::BatchLimit;
pub use self::error::Error;
pub use self::kafka::Kafka;
pub use self::postgres::Postgres;
use self::source::Origin;
pub use self::source::{Feed, Source};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Where events are copied to.
#[allow(async_fn_in_trait, reason = "it is used on one thread")]
pub trait Destination {
    /// Connects anew, and says what it has saved. Fails if that is of another origin.
    async fn resume(&mut self, feed: &Feed<'_, impl Source>) -> Result<Saved, Error>;

    /// Saves a feed's origin and first cursor, after [`resume`](Self::resume) has found nothing.
    async fn begin(
        &mut self,
        feed: &Feed<'_, impl Source>,
        cursor: Option<&str>,
    ) -> Result<(), Error>;

    /// Saves the next batch. After a failure, only [`resume`](Self::resume) knows whether it has.
    async fn write(&mut self, feed: &Feed<'_, impl Source>, batch: &Batch) -> Result<(), Error>;
}

/// What a destination has of a sink.
pub enum Saved {
    /// No sink has begun there.
    Nothing,
    /// Some of it, as in the middle of a restore. The words say what is wrong.
    Part(String),
    /// All events up to this cursor. With none, the oldest that is kept comes next.
    Cursor(Option<String>),
}

/// What a sink has to say while it runs.
pub enum Notice<'a> {
    /// It goes on after this cursor, or from the feed's own start.
    Resumed(Option<&'a str>),
    /// It will try again.
    Failed(&'a Error),
}

/// How far a sink came before its feed ended.
#[derive(Default, serde::Serialize)]
pub struct Copied {
    /// The events that it has seen saved, retractions included.
    pub events: u64,
    /// The last cursor that it has saved.
    pub cursor: Option<String>,
}

/// Where a sink begins and ends.
#[derive(Clone, Copy)]
pub struct Span<'a> {
    /// Where a destination begins that has nothing yet.
    pub after: Option<&'a str>,
    /// Whether it waits for more once it has caught up.
    pub follows: bool,
}

/// Copies events until they end, or a failure will not pass.
///
/// A side that cannot be reached at first is such a failure, since its address is probably wrong.
pub async fn copy(
    source: &impl Source,
    span: Span<'_>,
    destination: &mut impl Destination,
    notify: impl Fn(Notice<'_>),
) -> Result<Copied, Error> {
    let mut feed = Feed::connect(source).await?;
    let (limit, copied) = Default::default();
    let mut sink = Sink { destination, span, start: None, has_resumed: false, limit, copied };
    loop {
        let Err(error) = sink.attempt(&feed, &notify).await else { return Ok(sink.copied) };
        match error {
            Error::Absent(_) if sink.has_resumed => {}
            Error::Passing(_) | Error::Interrupted(_) => {}
            _ => return Err(error),
        }
        notify(Notice::Failed(&error));
        tokio::time::sleep(RETRY_PAUSE).await;
        // A restore puts another cluster at the addresses. If none answers there, the old client may know of more nodes.
        if matches!(error, Error::Interrupted(_)) {
            match Feed::connect(source).await {
                Ok(new) => feed = new,
                Err(Error::Interrupted(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }
}

/// What lasts from one attempt to the next.
struct Sink<'a, D> {
    destination: &'a mut D,
    span: Span<'a>,
    /// The cursor that the span's `after` has stood for, once that was needed.
    start: Option<Option<String>>,
    /// Whether the destination has had a cursor. It then never begins again, or it would spoil its own restore.
    has_resumed: bool,
    limit: BatchLimit,
    copied: Copied,
}

impl<D: Destination> Sink<'_, D> {
    /// The next batch is read while one is written.
    async fn attempt(
        &mut self,
        feed: &Feed<'_, impl Source>,
        notify: impl Fn(Notice<'_>),
    ) -> Result<(), Error> {
        self.copied.cursor = self.resume(feed).await?;
        self.has_resumed = true;
        notify(Notice::Resumed(self.copied.cursor.as_deref()));
        let events = feed.after(self.copied.cursor.as_deref());
        let events = if self.span.follows { events } else { events.so_far() };
        let ((sender, mut batches), mut reader) = (mpsc::channel(1), JoinSet::new());
        reader.spawn(batch::gather(events, self.limit.clone(), sender));
        while let Some(batch) = batches.recv().await {
            let began = Instant::now();
            let written = self.destination.write(feed, &batch).await;
            self.limit.adapt(&batch, began.elapsed(), written.is_ok());
            written?;
            self.copied.events += batch.events.len() as u64;
            self.copied.cursor = Some(batch.cursor);
        }
        Ok(reader.join_all().await.remove(0)?)
    }

    async fn resume(&mut self, feed: &Feed<'_, impl Source>) -> Result<Option<String>, Error> {
        loop {
            match self.destination.resume(feed).await? {
                Saved::Cursor(cursor) => return Ok(cursor),
                Saved::Part(words) if self.has_resumed => {
                    return Err(Error::Passing(format!("the sink waits for a restore: {words}")));
                }
                _ if self.has_resumed => {
                    let words = "what the sink had saved is not all there, so it waits for a \
                                 restore. To begin anew instead, start it again";
                    return Err(Error::Passing(words.into()));
                }
                Saved::Part(words) => return Err(Error::Lasting(words)),
                Saved::Nothing => {
                    let start = match self.start.take() {
                        Some(start) => start,
                        None => feed.fix(self.span.after).await?,
                    };
                    self.destination.begin(feed, self.start.insert(start).as_deref()).await?;
                }
            }
        }
    }
}
