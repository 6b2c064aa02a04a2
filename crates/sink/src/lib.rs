//! Copies a feed into another system. `docs/guide/sinks.md` describes it for its users.
//!
//! ```text
//! feed ─▶ reader ─▶ batches ─▶ destination, which saves each batch together with its cursor
//!          ▲                        │
//!          └── after any failure ───┘
//! ```
//!
//! The sink itself remembers nothing. Whatever fails, it asks the [`Destination`] how far that has come, and reads on from there.

mod batch;
mod error;
mod kafka;
mod postgres;
mod retraction;

use std::time::Duration;

use crank_client::Events;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

pub use self::batch::Batch;
pub use self::error::Error;
pub use self::kafka::Kafka;
pub use self::postgres::Postgres;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Where events are copied to.
#[allow(async_fn_in_trait, reason = "it is used on one thread")]
pub trait Destination {
    /// Connects anew, and returns the cursor of the last batch that it has saved, if any.
    async fn resume(&mut self) -> Result<Option<String>, Error>;

    /// Saves the next batch. After a failure, only [`resume`](Self::resume) knows whether it has.
    async fn write(&mut self, batch: &Batch) -> Result<(), Error>;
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

/// Copies the events that `open` gives, until they end or a failure will not pass.
///
/// A destination that cannot be reached at first is such a failure, since its address is probably wrong.
pub async fn copy(
    open: impl Fn() -> Events,
    destination: &mut impl Destination,
    notify: impl Fn(Notice<'_>),
) -> Result<Copied, Error> {
    let (mut copied, mut resumed) = (Copied::default(), Ok(destination.resume().await?));
    loop {
        let attempt = async {
            copied.cursor = resumed?;
            notify(Notice::Resumed(copied.cursor.as_deref()));
            let events = copied.cursor.iter().fold(open(), Events::after);
            copy_until_failure(events, destination, &mut copied).await
        };
        match attempt.await {
            Ok(()) => return Ok(copied),
            Err(error @ Error::Passing(_)) => notify(Notice::Failed(&error)),
            Err(error) => return Err(error),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
        resumed = destination.resume().await;
    }
}

/// The next batch is read while one is written.
async fn copy_until_failure(
    events: Events,
    destination: &mut impl Destination,
    copied: &mut Copied,
) -> Result<(), Error> {
    let (sender, mut batches) = mpsc::channel(1);
    let mut reader = JoinSet::new();
    reader.spawn(batch::gather(events, sender));
    while let Some(batch) = batches.recv().await {
        destination.write(&batch).await?;
        copied.events += batch.events.len() as u64;
        copied.cursor = Some(batch.cursor);
    }
    Ok(reader.join_all().await.remove(0)?)
}
