//! The three tables of one sink, and all SQL about them.

use std::borrow::Cow;
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use crank_client::Event;
use futures_util::future::try_join_all;
use tokio_postgres::Transaction;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::{ToSql, Type};

use crate::retraction::Retraction;
use crate::{Error, Origin, Saved};

const COLUMNS: &str = "number, cursor, time, kernel, batch, actor_type, actor_id, topic, \
                       recipients, request, delivery, data, cbor_hex";
/// `json` keeps a value as it was written.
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
/// With the oid of the cursor's table, the advisory lock by which a sink's write can be told from any other session.
const WRITER_LOCK: i32 = i32::from_be_bytes(*b"crnk");

/// Quoted names.
pub struct Tables {
    events: String,
    retracted: String,
    cursor: String,
    /// A materialized view. Postgres fills those at the very end of a restore, after triggers and grants. An earlier release made none.
    end_mark: String,
    /// Not quoted.
    name: String,
}

/// The one row of the cursor's table.
#[derive(Clone)]
pub struct Position {
    pub cluster: String,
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
        let [events, retracted, cursor, end_mark] =
            ["", "_retracted", "_cursor", "_restored"].map(quoted);
        Ok(Self { events, retracted, cursor, end_mark, name: name.into() })
    }

    /// What there is of them, unless that is all. A restore adds keys after rows, and ends with the mark.
    ///
    /// It asks only the catalog, since the right to use their schema may not be back yet.
    pub async fn lack(&self, work: &Transaction<'_>) -> Result<Option<Saved>, Error> {
        let Self { events, retracted, cursor, end_mark, name } = self;
        let (schema, name) = name.split_once('.').map_or((None, &**name), |it| (Some(it.0), it.1));
        let count = "select count(*) filter (where ending <> '_restored'),
                       count(*) filter (where ending in ('', '_cursor') and exists (select from pg_index where indrelid = found.oid)),
                       count(*) filter (where not relispopulated)
                     from unnest(array['', '_retracted', '_cursor', '_restored']) ending
                     join pg_class found on relname = ($2 || ending)::name
                     join pg_namespace space on space.oid = relnamespace
                     where coalesce(nspname = $1::text, pg_table_is_visible(found.oid))";
        let row = work.query_one(count, &[&schema, &name]).await?;
        let part = |what| {
            Saved::Part(format!(
                "only some of the tables {events}, {retracted} and {cursor} {what}; let any \
                 restore end, name another table, or drop them all to begin again"
            ))
        };
        Ok(match (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?) {
            (0_i64, _, _) => Some(Saved::Nothing),
            (3, 2_i64, 0_i64) => None,
            (3, 2, _) => Some(Saved::Part(format!(
                "a restore of {events} has not ended. If it has, run: refresh materialized view {end_mark}"
            ))),
            (3, _, _) => Some(part("have their keys")),
            _ => Some(part("exist")),
        })
    }

    /// Begins a write. Other writers wait from here on. It never waits while it holds a table, which could deadlock a restore.
    pub async fn lock(&self, work: &Transaction<'_>) -> Result<(), Error> {
        let Self { events, retracted, cursor, .. } = self;
        let whole = async || match self.lack(work).await? {
            None => Ok(()),
            Some(_) => Err(Error::Passing(format!("{events} is being dropped or restored"))),
        };
        // The first look spares a role whose rights are not back the error, and the second is the one that lasts.
        whole().await?;
        let lock = format!(
            "select pg_advisory_xact_lock({WRITER_LOCK}, '{cursor}'::regclass::oid::int);
             lock {cursor}, {events}, {retracted} in row exclusive mode nowait"
        );
        work.batch_execute(&lock).await?;
        whole().await
    }

    /// Ends the session of a sink that holds their lock, and that the server has awaited for as long as one that is idle.
    pub async fn end_silent_writer(&self, work: &Transaction<'_>) -> Result<(), Error> {
        let end = format!(
            "select pg_terminate_backend(pid) from pg_locks join pg_stat_activity using (pid)
             where locktype = 'advisory' and granted and datname = current_database()
               and (classid, objid, objsubid) = ({WRITER_LOCK}::oid, '{}'::regclass::oid, 2)
               and wait_event_type = 'Client' and state_change < now() - interval '30s'
               and pg_has_role(usesysid, 'usage')",
            self.cursor
        );
        Ok(work.batch_execute(&end).await?)
    }

    /// Fails if they are of another origin. Those that name no cluster are given this one with their next batch.
    pub async fn position(
        &self,
        work: &Transaction<'_>,
        origin: &Origin,
    ) -> Result<Result<Position, Saved>, Error> {
        let Self { events, cursor, .. } = self;
        let row = work.query_opt(&format!("select * from {cursor}"), &[]).await?;
        let Some(row) = row else { return Ok(Err(Saved::Part(format!("{cursor} has no row")))) };
        let has_column = row.columns().iter().any(|it| it.name() == "cluster");
        let cluster = if has_column { row.try_get("cluster")? } else { None };
        let forget = format!("run: update {cursor} set cluster = null");
        origin.check(events, (row.try_get("feed")?, cluster), &forget)?;
        if !has_column {
            work.batch_execute(&format!("alter table {cursor} add if not exists cluster text"))
                .await?;
        }
        let (cursor, number) = (row.try_get("cursor")?, row.try_get("number")?);
        Ok(Ok(Position { cluster: origin.cluster.clone(), cursor, number }))
    }

    /// Does nothing if another sink was first.
    pub async fn create(
        &self,
        work: &Transaction<'_>,
        origin: &Origin,
        start: Option<&str>,
    ) -> Result<(), Error> {
        let Self { events, retracted, cursor, end_mark, .. } = self;
        work.execute("select pg_advisory_xact_lock(hashtext($1))", &[cursor]).await?;
        let Some(Saved::Nothing) = self.lack(work).await? else { return Ok(()) };
        let encoding: String = work.query_one("show server_encoding", &[]).await?.try_get(0)?;
        if !["UTF8", "SQL_ASCII"].contains(&&*encoding) {
            let words = format!("a database in {encoding} cannot hold every event; use UTF8");
            return Err(Error::Lasting(words));
        }
        let definitions = format!(
            "drop materialized view if exists {end_mark};
             create materialized view {end_mark} as select true as has_ended;
             create table {events} ({DEFINITIONS});
             create index on {events} (kernel, batch);
             create table {retracted} ({DEFINITIONS}, retracted_at timestamptz not null default now());
             create table {cursor} (feed text primary key, cursor text, number bigint not null, cluster text)"
        );
        work.batch_execute(&definitions).await?;
        let insert = format!("insert into {cursor} values ($1, $2, 0, $3)");
        work.execute(&insert, &[&origin.feed, &start, &origin.cluster]).await?;
        Ok(())
    }

    /// Fails unless they still stand at `from`.
    pub async fn advance(
        &self,
        work: &Transaction<'_>,
        (from, to): (&Position, &Position),
    ) -> Result<(), Error> {
        let update = format!(
            "update {} set cursor = $1, number = $2, cluster = $5
             where cursor is not distinct from $3 and number = $4 and coalesce(cluster, $5) = $5",
            self.cursor
        );
        match work
            .execute(&update, &[&to.cursor, &to.number, &from.cursor, &from.number, &to.cluster])
            .await?
        {
            1 => Ok(()),
            _ => Err(Error::Passing(format!("another sink is writing to {}", self.events))),
        }
    }

    pub async fn add(&self, work: &Transaction<'_>, events: &[(i64, &Event)]) -> Result<(), Error> {
        if events.is_empty() {
            return Ok(());
        }
        let copy = format!("copy {} ({COLUMNS}) from stdin binary", self.events);
        let mut rows = pin!(BinaryCopyInWriter::new(work.copy_in(&copy).await?, &TYPES));
        for (number, event) in events {
            let recipients = Vec::from_iter(event.recipients.iter().map(|it| storable(it)));
            rows.as_mut()
                .write(&[
                    number,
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
                    &storable_json(event.data.get()),
                    &event.cbor_hex,
                ])
                .await?;
        }
        Ok(rows.finish().await.map(drop)?)
    }

    /// Moves what events take back to the table of retracted events. There is none if the sink began later.
    ///
    /// The statements are all sent before any answer is awaited.
    pub async fn retract(
        &self,
        work: &Transaction<'_>,
        retractions: &[(&Event, Retraction<'_>)],
    ) -> Result<(), Error> {
        if retractions.is_empty() {
            return Ok(());
        }
        let Self { events, retracted, .. } = self;
        let moving = |condition: &str| {
            format!(
                "with gone as (delete from {events} where {condition} returning {COLUMNS})
                 insert into {retracted} ({COLUMNS}) select * from gone"
            )
        };
        let all = work.prepare(&moving("kernel = $1 and batch > $2")).await?;
        // Two requests may have emitted the same in one batch. An earlier release stored a NUL as it came.
        let one = moving(&format!(
            "number = (select number from {events} where kernel = $1 and batch = $2
               and actor_type = $3 and actor_id = $4 and topic = $5 and data::text in ($6, $7)
               and cbor_hex is not distinct from $8 and recipients = $9
               order by request is distinct from $10, number limit 1)"
        ));
        let one = work.prepare(&one).await?;
        let retract = async |(event, retraction): &(&Event, Retraction<'_>)| {
            let kernel = event.kernel.cast_signed();
            match retraction {
                Retraction::After { batch } => {
                    work.execute(&all, &[&kernel, &batch.cast_signed()]).await
                }
                Retraction::One { topic, batch, data, cbor_hex } => {
                    let [actor_type, id, topic] =
                        [&*event.actor_type, &event.id, topic].map(storable);
                    let recipients = Vec::from_iter(event.recipients.iter().map(|it| storable(it)));
                    let values: [&(dyn ToSql + Sync); _] = [
                        &kernel,
                        &batch.cast_signed(),
                        &actor_type,
                        &id,
                        &topic,
                        &storable_json(data),
                        data,
                        cbor_hex,
                        &recipients,
                        &event.request,
                    ];
                    work.execute(&one, &values).await
                }
            }
        };
        Ok(try_join_all(retractions.iter().map(retract)).await.map(drop)?)
    }
}

/// Postgres has no text with a NUL, and one such name must not stop the sink for good.
fn storable(text: &str) -> Cow<'_, str> {
    if text.contains('\0') { text.replace('\0', "\u{fffd}").into() } else { text.into() }
}

/// The same within JSON. Postgres would store the escape, but then refuse to read any member of that value.
fn storable_json(json: &str) -> Cow<'_, str> {
    const NUL: &str = r"\u0000";
    const BACKSLASH: &str = r"\\";
    if !json.contains(NUL) {
        return json.into();
    }
    Vec::from_iter(json.split(BACKSLASH).map(|it| it.replace(NUL, "\u{fffd}")))
        .join(BACKSLASH)
        .into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_true_nul_is_replaced_in_json() {
        let json = serde_json::json!({"\0": [r"\u0000", "\\\0", "\"\0\0"]}).to_string();
        let stored: serde_json::Value = storable_json(&json).parse().unwrap();
        assert_eq!(
            stored,
            serde_json::json!({"\u{fffd}": [r"\u0000", "\\\u{fffd}", "\"\u{fffd}\u{fffd}"]})
        );
    }
}
