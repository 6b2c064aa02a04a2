//! Postgres, exactly once: a batch and its cursor are one transaction.
//!
//! Nothing outlasts a transaction, since behind a pool the next one in that session may be another program's.

mod address;
mod rounds;
mod tables;

use std::time::Duration;

use tokio::time::timeout;
use tokio_postgres::{IsolationLevel, Transaction};

use self::address::{Address, Connection};
use self::tables::{Position, Tables};
use crate::{Batch, Destination, Error, Feed, Saved, Source};

/// A server that takes longer over a batch is given up, since a cut connection may never say so.
const WORK_LIMIT: Duration = Duration::from_secs(120);
/// The server likewise gives up a sink that has frozen or vanished, or the next would wait for its lock for hours. It does not
/// do so in a COPY, which is left to [`Tables::end_silent_writer`].
const SETTINGS: &str = "set local statement_timeout = '60s'; set local lock_timeout = '10s'; \
                        set local idle_in_transaction_session_timeout = '30s'";
/// The classes of error that pass: connections, a standby, deadlocks, resources, locks, shutdowns and disks.
const PASSING: [&str; 7] = ["08", "25", "40", "53", "55", "57", "58"];
/// The database, schema or table does not exist, as while it is restored.
const MISSING: [&str; 3] = ["3D000", "3F000", "42P01"];

/// A table that holds the events which stand.
pub struct Postgres {
    address: Address,
    tables: Tables,
    /// None until it has resumed, and after a failure.
    session: Option<(Connection, Position)>,
}

impl Postgres {
    /// This does not connect.
    pub fn new(url: &str, table: &str) -> Result<Self, Error> {
        Ok(Self { address: Address::parse(url)?, tables: Tables::named(table)?, session: None })
    }
}

impl Destination for Postgres {
    async fn resume(&mut self, feed: &Feed<'_, impl Source>) -> Result<Saved, Error> {
        self.session = None;
        within_limit(async {
            let mut connection = self.address.connect().await?;
            let work = transaction(&mut connection).await?;
            if let Some(lack) = self.tables.lack(&work).await? {
                return Ok(work.rollback().await.map(|()| lack)?);
            }
            self.tables.end_silent_writer(&work).await?;
            let position = self.tables.position(&work, &feed.origin).await?;
            work.commit().await?;
            let position = match position {
                Ok(position) => position,
                Err(lack) => return Ok(lack),
            };
            Ok(Saved::Cursor(self.session.insert((connection, position)).1.cursor.clone()))
        })
        .await
    }

    async fn begin(
        &mut self,
        feed: &Feed<'_, impl Source>,
        cursor: Option<&str>,
    ) -> Result<(), Error> {
        within_limit(async {
            let mut connection = self.address.connect().await?;
            let work = transaction(&mut connection).await?;
            self.tables.create(&work, &feed.origin, cursor).await?;
            Ok(work.commit().await?)
        })
        .await
    }

    async fn write(
        &mut self,
        _: &Feed<'_, impl Source>,
        Batch { events, cursor, .. }: &Batch,
    ) -> Result<(), Error> {
        let (mut connection, from) = self.session.take().expect("it has resumed");
        let (cursor, number) = (Some(cursor.clone()), from.number + events.len() as i64);
        let to = Position { cursor, number, ..from.clone() };
        within_limit(async {
            let work = transaction(&mut connection).await?;
            self.tables.lock(&work).await?;
            self.tables.advance(&work, (&from, &to)).await?;
            for round in rounds::of((from.number + 1..).zip(events)) {
                self.tables.retract(&work, &round.retractions).await?;
                self.tables.add(&work, &round.additions).await?;
            }
            Ok(work.commit().await?)
        })
        .await?;
        self.session = Some((connection, to));
        Ok(())
    }
}

async fn transaction(connection: &mut Connection) -> Result<Transaction<'_>, Error> {
    let builder = connection.client.build_transaction();
    let work = builder.isolation_level(IsolationLevel::ReadCommitted).start().await?;
    work.batch_execute(SETTINGS).await?;
    Ok(work)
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
        let words = explain(&error);
        let Some(refusal) = error.as_db_error() else { return Self::Passing(words) };
        match refusal.code().code() {
            code if PASSING.iter().any(|class| code.starts_with(class)) => Self::Passing(words),
            // With a context, it is a trigger that misses something.
            code if MISSING.contains(&code) && refusal.where_().is_none() => Self::Absent(words),
            _ => Self::Lasting(words),
        }
    }
}
