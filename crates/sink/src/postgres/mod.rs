//! Postgres, exactly once: a batch and its cursor are one transaction.

mod address;
mod tables;

use std::time::Duration;

use tokio::time::timeout;

use self::address::{Address, Connection};
use self::tables::{Position, Tables};
use crate::retraction::Retraction;
use crate::{Batch, Destination, Error};

/// A server that takes longer over a batch is given up, since a cut connection may never say so.
const WORK_LIMIT: Duration = Duration::from_secs(120);
/// The server likewise gives up a sink that has frozen or vanished, or the next would wait for its lock for hours.
const SETTINGS: &str = "set statement_timeout = '60s'; \
                        set idle_in_transaction_session_timeout = '30s'; \
                        set default_transaction_isolation = 'read committed'";
/// The classes of error that pass: connections, a standby, deadlocks, resources, locks, shutdowns and disks.
const PASSING: [&str; 7] = ["08", "25", "40", "53", "55", "57", "58"];

/// A table that holds the events which stand.
pub struct Postgres {
    address: Address,
    tables: Tables,
    feed: String,
    /// None until it has resumed, and after a failure.
    session: Option<(Connection, Position)>,
}

impl Postgres {
    /// This does not connect. `feed` describes the events, so that a table is never given two different feeds.
    pub fn new(url: &str, table: &str, feed: String) -> Result<Self, Error> {
        let (address, tables) = (Address::parse(url)?, Tables::named(table)?);
        Ok(Self { address, tables, feed, session: None })
    }
}

impl Destination for Postgres {
    async fn resume(&mut self) -> Result<Option<String>, Error> {
        self.session = None;
        let session = within_limit(async {
            let mut connection = self.address.connect().await?;
            connection.client.batch_execute(SETTINGS).await?;
            let work = connection.client.transaction().await?;
            let position = self.tables.open(&work, &self.feed).await?;
            work.commit().await?;
            Ok((connection, position))
        });
        Ok(self.session.insert(session.await?).1.cursor.clone())
    }

    async fn write(&mut self, Batch { events, cursor }: &Batch) -> Result<(), Error> {
        let (mut connection, from) = self.session.take().expect("it has resumed");
        let to =
            Position { cursor: Some(cursor.clone()), number: from.number + events.len() as i64 };
        within_limit(async {
            let work = connection.client.transaction().await?;
            self.tables.advance(&work, (&from, &to)).await?;
            let mut events = (from.number + 1..).zip(events).peekable();
            while let Some(&(_, event)) = events.peek() {
                if let Some(retraction) = Retraction::of(event) {
                    self.tables.retract(&work, event, retraction).await?;
                    events.next();
                } else {
                    let plain = || events.next_if(|(_, it)| Retraction::of(it).is_none());
                    self.tables.add(&work, std::iter::from_fn(plain)).await?;
                }
            }
            Ok(work.commit().await?)
        })
        .await?;
        self.session = Some((connection, to));
        Ok(())
    }
}

async fn within_limit<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let silence = || Error::Passing(format!("Postgres: no answer in {} s", WORK_LIMIT.as_secs()));
    timeout(WORK_LIMIT, work).await.unwrap_or_else(|_| Err(silence()))
}

/// The library's own message is only the kind of error.
fn explain(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), std::error::Error::source(error)) {
        (Some(refusal), _) => format!("Postgres: {}", refusal.message()),
        (None, Some(cause)) => format!("Postgres: {error}: {cause}"),
        (None, None) => format!("Postgres: {error}"),
    }
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Self {
        match error.code().is_none_or(|it| PASSING.iter().any(|class| it.code().starts_with(class)))
        {
            true => Self::Passing(explain(&error)),
            false => Self::Lasting(explain(&error)),
        }
    }
}
