//! The three tables of one sink, and all SQL about them.

use std::borrow::Cow;
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use crank_client::Event;
use tokio_postgres::Transaction;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::Type;

use crate::Error;
use crate::retraction::Retraction;

const COLUMNS: &str = "number, cursor, time, kernel, batch, actor_type, actor_id, topic, \
                       recipients, request, delivery, data, cbor_hex";
/// `json` keeps a value as it was, where `jsonb` would refuse one with a NUL.
const DEFINITIONS: &str = "number bigint primary key, cursor text not null, \
    time timestamptz not null, kernel integer not null, batch bigint not null, \
    actor_type text not null, actor_id text not null, topic text not null, \
    recipients text[] not null, request text, delivery text, data json not null, cbor_hex text";
/// As COPY sends them. The binary form of `json` is that of text.
const TYPES: [Type; 13] = [
    Type::INT8,
    Type::TEXT,
    Type::TIMESTAMPTZ,
    Type::INT4,
    Type::INT8,
    Type::TEXT,
    Type::TEXT,
    Type::TEXT,
    Type::TEXT_ARRAY,
    Type::TEXT,
    Type::TEXT,
    Type::TEXT,
    Type::TEXT,
];
/// Postgres cuts a name at 63 bytes, and ours get endings.
const NAME_BYTES_MAX: usize = 50;

/// Quoted names.
pub struct Tables {
    events: String,
    retracted: String,
    cursor: String,
}

/// The one row of the cursor's table.
#[derive(Clone, Default)]
pub struct Position {
    pub cursor: Option<String>,
    /// That of the last event.
    pub number: i64,
}

impl Tables {
    pub fn named(name: &str) -> Result<Self, Error> {
        let is_plain = |part: &str| {
            (1..=NAME_BYTES_MAX).contains(&part.len())
                && part.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        };
        if !name.splitn(2, '.').all(is_plain) {
            return Err(Error::Usage(format!(
                "a table is NAME or SCHEMA.NAME, each of up to {NAME_BYTES_MAX} of a-z, 0-9 and _"
            )));
        }
        let quoted = |ending| format!("\"{}{ending}\"", name.replace('.', "\".\""));
        Ok(Self { events: quoted(""), retracted: quoted("_retracted"), cursor: quoted("_cursor") })
    }

    /// Creates them if there are none. Waits for any write that is still under way, and returns where that has left them.
    pub async fn open(&self, work: &Transaction<'_>, feed: &str) -> Result<Position, Error> {
        let Self { events, retracted, cursor } = self;
        work.execute("select pg_advisory_xact_lock(hashtext($1))", &[cursor]).await?;
        let count = "select count(to_regclass(name)) from unnest($1::text[]) name";
        match work.query_one(count, &[&vec![events, retracted, cursor]]).await?.try_get(0)? {
            0_i64 => self.create(work, feed).await?,
            3 => {}
            _ => {
                return Err(Error::Lasting(format!(
                    "only some of the tables {events}, {retracted} and {cursor} exist; name \
                     another table, or drop them all to begin again"
                )));
            }
        }
        let read = format!("select feed, cursor, number from {cursor} for update");
        let row = work.query_opt(&read, &[]).await?;
        let row = row.ok_or_else(|| Error::Lasting(format!("{cursor} has lost its row")))?;
        match row.try_get::<_, &str>(0)? {
            saved if saved != feed => Err(Error::other_feed(events, saved, feed)),
            _ => Ok(Position { cursor: row.try_get(1)?, number: row.try_get(2)? }),
        }
    }

    async fn create(&self, work: &Transaction<'_>, feed: &str) -> Result<(), Error> {
        let Self { events, retracted, cursor } = self;
        let encoding: String = work.query_one("show server_encoding", &[]).await?.try_get(0)?;
        if !["UTF8", "SQL_ASCII"].contains(&&*encoding) {
            let words = format!("a database in {encoding} cannot hold every event; use UTF8");
            return Err(Error::Lasting(words));
        }
        let definitions = format!(
            "create table {events} ({DEFINITIONS});
             create index on {events} (kernel, batch);
             create table {retracted} ({DEFINITIONS}, retracted_at timestamptz not null default now());
             create table {cursor} (feed text primary key, cursor text, number bigint not null)"
        );
        work.batch_execute(&definitions).await?;
        work.execute(&format!("insert into {cursor} values ($1, null, 0)"), &[&feed]).await?;
        Ok(())
    }

    /// Fails unless they still stand at `from`. Other writers wait from here on, and then fail.
    pub async fn advance(
        &self,
        work: &Transaction<'_>,
        (from, to): (&Position, &Position),
    ) -> Result<(), Error> {
        let update = format!(
            "update {} set cursor = $1, number = $2 where cursor is not distinct from $3 and number = $4",
            self.cursor
        );
        match work.execute(&update, &[&to.cursor, &to.number, &from.cursor, &from.number]).await? {
            1 => Ok(()),
            _ => Err(Error::Passing(format!("another sink is writing to {}", self.events))),
        }
    }

    pub async fn add(
        &self,
        work: &Transaction<'_>,
        events: impl Iterator<Item = (i64, &Event)>,
    ) -> Result<(), Error> {
        let copy = format!("copy {} ({COLUMNS}) from stdin binary", self.events);
        let mut rows = pin!(BinaryCopyInWriter::new(work.copy_in(&copy).await?, &TYPES));
        for (number, event) in events {
            let recipients = Vec::from_iter(event.recipients.iter().map(|it| storable(it)));
            rows.as_mut()
                .write(&[
                    &number,
                    &event.cursor,
                    &(UNIX_EPOCH + Duration::from_millis(event.time_ms)),
                    &event.kernel.cast_signed(),
                    &event.batch.cast_signed(),
                    &storable(&event.actor_type),
                    &storable(&event.id),
                    &storable(&event.topic),
                    &recipients,
                    &event.request,
                    &event.delivery,
                    &event.data.get(),
                    &event.cbor_hex,
                ])
                .await?;
        }
        Ok(rows.finish().await.map(drop)?)
    }

    /// Moves what an event takes back to the table of retracted events. There is none if the sink began later.
    pub async fn retract(
        &self,
        work: &Transaction<'_>,
        event: &Event,
        retraction: Retraction<'_>,
    ) -> Result<(), Error> {
        let (Self { events, retracted, .. }, kernel) = (self, event.kernel.cast_signed());
        let moving = |condition: &str| {
            format!(
                "with gone as (delete from {events} where {condition} returning {COLUMNS})
                 insert into {retracted} ({COLUMNS}) select * from gone"
            )
        };
        match retraction {
            Retraction::After { batch } => {
                let all = moving("kernel = $1 and batch > $2");
                work.execute(&all, &[&kernel, &batch.cast_signed()]).await?
            }
            Retraction::One { topic, batch, data, cbor_hex } => {
                // Two requests may have emitted the same in one batch.
                let one = moving(&format!(
                    "number = (select number from {events} where kernel = $1 and batch = $2
                       and actor_type = $3 and actor_id = $4 and topic = $5 and data::text = $6
                       and cbor_hex is not distinct from $7 and recipients = $8
                       order by request is distinct from $9, number limit 1)"
                ));
                let [actor_type, id, topic] = [&*event.actor_type, &event.id, topic].map(storable);
                let recipients = Vec::from_iter(event.recipients.iter().map(|it| storable(it)));
                let (batch, request) = (batch.cast_signed(), &event.request);
                let values: [&(dyn tokio_postgres::types::ToSql + Sync); _] = [
                    &kernel,
                    &batch,
                    &actor_type,
                    &id,
                    &topic,
                    &data,
                    &cbor_hex,
                    &recipients,
                    request,
                ];
                work.execute(&one, &values).await?
            }
        };
        Ok(())
    }
}

/// Postgres has no text with a NUL, and one such name must not stop the sink for good.
fn storable(text: &str) -> Cow<'_, str> {
    if text.contains('\0') { text.replace('\0', "\u{fffd}").into() } else { text.into() }
}
