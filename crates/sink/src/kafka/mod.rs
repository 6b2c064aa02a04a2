//! Kafka, at least once: a batch is saved in a [`Spool`], and sent again from there until it is confirmed.
//!
//! Each partition gets its events in the feed's order, apart from repeats, and a repeat has the key of its original.

mod earlier;
mod library;
mod producer;
mod spool;
mod tail;
mod topic_end;

use std::path::Path;

use crank_client::Event;
use tokio::task::block_in_place;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::earlier::{EarlierRecords, furthest};
use self::library::Settings;
use self::producer::Producer;
use self::spool::{Header, Spool};
use self::topic_end::{TopicEnd, stamp_of};
use crate::retraction::Retraction;
use crate::{Batch, Destination, Error, Feed, Origin, Saved, Source};

/// An event's JSON can be several times the 1 MiB of its value. Batches stay below what a broker takes by default.
const DEFAULTS: [(&str, &str); 5] = [
    // Errors only. It would warn at every start that the guarantee below is experimental.
    ("log_level", "3"),
    ("client.id", "crank-sink"),
    ("message.max.bytes", "16777216"),
    ("batch.size", "900000"),
    ("compression.type", "lz4"),
];
/// With these the library tries for ever, and sends nothing past a record that has failed.
const REQUIRED: [(&str, &str); 7] = [
    ("acks", "all"),
    ("enable.idempotence", "true"),
    ("enable.gapless.guarantee", "true"),
    ("message.timeout.ms", "0"),
    ("message.send.max.retries", "2147483647"),
    ("queue.buffering.max.messages", "10000000"),
    ("queue.buffering.max.kbytes", "2097151"),
];

/// A topic that gets every event, retractions included.
pub struct Kafka {
    /// The user's, with the brokers.
    settings: Settings,
    producer: Producer,
    /// Whether a delivery has failed, after which the library's producer may refuse all others.
    is_spent: bool,
    /// Whether this process has compared the folder with the topic.
    has_read_topic: bool,
    end: TopicEnd,
    spool: Spool,
    header: Header,
}

impl Kafka {
    /// `url` is `kafka://BROKER,BROKER/TOPIC`, and `settings` a file of librdkafka's.
    pub fn new(url: &str, settings: Option<&Path>, folder: &Path) -> Result<Self, Error> {
        let (brokers, topic) = parse_url(url)?;
        let read = |path: &Path| {
            let unreadable = |why| Error::Usage(format!("cannot read {}: {why}", path.display()));
            crank_files::read_text(path).map_err(unreadable)
        };
        let own = settings.map(read).transpose()?.unwrap_or_default();
        let brokers = [("bootstrap.servers", brokers)];
        let settings =
            Settings::default().and(&DEFAULTS)?.and(&parse_settings(&own)?)?.and(&brokers)?;
        let producer = Producer::new(&settings.and(&REQUIRED)?, topic)?;
        let header = Header { topic: topic.into(), ..Header::default() };
        Ok(Self {
            settings,
            producer,
            is_spent: false,
            has_read_topic: false,
            end: TopicEnd::default(),
            spool: Spool::open(folder)?,
            header,
        })
    }

    fn deliver(&mut self, events: &[Event]) -> Result<(), Error> {
        let (mut lines, mut ends) = (Vec::new(), Vec::with_capacity(events.len()));
        for event in events {
            serde_json::to_writer(&mut lines, event).expect("it is plain data");
            ends.push(lines.len());
            lines.push(b'\n');
        }
        if !events.is_empty() {
            self.spool.save(&self.header, &lines)?;
        }
        self.is_spent = true;
        let starts = [0].into_iter().chain(ends.iter().map(|end| end + 1));
        for (event, (start, &end)) in events.iter().zip(starts.zip(&ends)) {
            self.send(event, &lines[start..end])?;
        }
        self.producer.flush()?;
        self.is_spent = false;
        self.spool.save(&self.header, &[])
    }

    /// Says whether there were any. This precedes each batch, since a retraction is about all that comes before it in its partition.
    async fn retract_earlier(&mut self, feed: &Feed<'_, impl Source>) -> Result<bool, Error> {
        let due = self.header.earlier.take_retractions(feed).await?;
        self.is_spent = true;
        for (partition, event) in &due {
            self.end.retract(&event.cursor);
            let value = serde_json::to_vec(event).expect("it is plain data");
            self.producer.send((*partition, None), &key_in(*partition, event), &value)?;
        }
        block_in_place(|| self.producer.flush()).map(|()| !due.is_empty())
    }

    fn send(&mut self, event: &Event, value: &[u8]) -> Result<(), Error> {
        let (Event { cursor, actor_type, id, .. }, count) = (event, self.header.partitions);
        let send = |partition, key: &str| {
            self.producer.send((partition, self.header.earlier.ahead_in(partition)), key, value)
        };
        // Any partition may have the events that it takes back.
        if let Some(Retraction::After { .. }) = Retraction::of(event) {
            if self.end.is_beyond(cursor) {
                return Ok(());
            }
            self.end.retract(cursor);
            return (0..count).try_for_each(|it| send(it, &key_in(it, event)));
        }
        self.end.pass(cursor);
        let emitter = xxh3_64_with_seed(id.as_bytes(), xxh3_64(actor_type.as_bytes()));
        send((emitter % u64::from(count)) as u32, cursor)
    }
}

/// The key of a retraction that goes to every partition. It has no place in the feed, so that a repeat from any cursor is dropped.
fn key_in(partition: u32, Event { cursor, kernel, batch, .. }: &Event) -> String {
    format!("retracted/{}/{kernel}/{batch}/{partition}", stamp_of(cursor))
}

impl Destination for Kafka {
    async fn resume(&mut self, origin: &Origin) -> Result<Saved, Error> {
        block_in_place(|| {
            if self.is_spent {
                self.producer = Producer::new(&self.settings.and(&REQUIRED)?, &self.header.topic)?;
                self.is_spent = false;
            }
            let partitions = self.producer.partitions()?;
            let Some((saved, unconfirmed)) = self.spool.load()? else {
                self.header.partitions = partitions;
                return Ok(Saved::Nothing);
            };
            if saved.topic != self.header.topic {
                let into = |feed: &str, topic: &str| format!("{feed} into {topic}");
                let given = into(&origin.feed, &self.header.topic);
                return Err(Error::other_feed(
                    "its folder",
                    &into(&saved.feed, &saved.topic),
                    &given,
                ));
            }
            let forget = "delete the member `cluster` from the folder's file `cursor`";
            origin.check("its folder", (&saved.feed, saved.cluster.as_deref()), forget)?;
            if !(1..=partitions).contains(&saved.partitions) {
                let words =
                    format!("the topic had {} partitions, so this is another", saved.partitions);
                return Err(Error::Lasting(words));
            }
            self.header = saved;
            if !self.has_read_topic {
                let Header { topic, partitions, cursor, earlier, .. } = &mut self.header;
                let last = tail::last_cursors(&self.settings, topic, *partitions)?;
                self.end = TopicEnd(furthest(last.iter().map(|it| &it.1)).cloned());
                earlier.add_beyond(last, cursor.as_deref());
            }
            self.deliver(&unconfirmed)?;
            (self.header.cluster, self.has_read_topic) = (Some(origin.cluster.clone()), true);
            Ok(Saved::Cursor(self.header.cursor.clone()))
        })
    }

    async fn begin(
        &mut self,
        feed: &Feed<'_, impl Source>,
        cursor: Option<&str>,
    ) -> Result<(), Error> {
        let Header { topic, partitions, .. } = &self.header;
        let last = block_in_place(|| tail::last_cursors(&self.settings, topic, *partitions))?;
        self.header.earlier = EarlierRecords(last);
        self.retract_earlier(feed).await?;
        let Origin { feed, cluster } = feed.origin.clone();
        (self.header.feed, self.header.cluster) = (feed, Some(cluster));
        self.header.cursor = cursor.map(str::to_owned);
        block_in_place(|| self.deliver(&[]))
    }

    async fn write(
        &mut self,
        feed: &Feed<'_, impl Source>,
        Batch { events, cursor, .. }: &Batch,
    ) -> Result<(), Error> {
        if self.retract_earlier(feed).await? {
            // The batch may be from before that recovery, and would then follow its own retraction.
            block_in_place(|| self.deliver(&[]))?;
            return Err(Error::Passing("the cluster has been recovered".into()));
        }
        self.header.cursor = Some(cursor.clone());
        block_in_place(|| self.deliver(events))?;
        if self.header.earlier.is_empty() {
            return Ok(());
        }
        // Until the whole batch was there, a partition's last record could be an early repeat.
        self.header.earlier.pass(cursor);
        block_in_place(|| self.deliver(&[]))
    }
}

fn parse_url(url: &str) -> Result<(&str, &str), Error> {
    if url.contains(['@', '?']) {
        return Err(Error::Usage("a password and other settings go in --kafka-config".into()));
    }
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "._-".contains(it);
    let parts = url.strip_prefix("kafka://").and_then(|it| it.split_once('/'));
    parts
        .filter(|(brokers, topic)| {
            !brokers.is_empty() && !topic.is_empty() && topic.chars().all(is_plain)
        })
        .ok_or_else(|| Error::Usage("write kafka://HOST:PORT,HOST:PORT/TOPIC".into()))
}

/// A line may be a secret, so an error gives only its number.
fn parse_settings(text: &str) -> Result<Vec<(&str, &str)>, Error> {
    let lines = (1..).zip(text.lines().map(str::trim));
    let is_name =
        |it: &str| it.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'_'));
    let lines = lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    lines
        .map(|(number, line)| {
            let pair = line.split_once('=').map(|(name, value)| (name.trim(), value.trim()));
            let unfit = |why| Error::Usage(format!("line {number} of --kafka-config {why}"));
            match pair.filter(|(name, _)| is_name(name)) {
                Some((name, _)) if REQUIRED.iter().any(|it| it.0 == name) => {
                    Err(unfit(format!("sets {name}, on which the sink's promise rests")))
                }
                Some(pair) => Ok(pair),
                None => Err(unfit("is not NAME=VALUE".into())),
            }
        })
        .collect()
}
