//! Kafka, at least once: a batch is saved in a [`Spool`], and sent again from there until it is confirmed.
//!
//! Each partition gets its events in the feed's order, apart from repeats, and a repeat has the key of its original.

mod cursor;
mod ends;
mod history;
mod library;
#[cfg(test)]
mod model;
mod producer;
mod spool;
mod tail;
mod writer;

use std::path::Path;

use tokio::task::block_in_place;

use self::library::Settings;
use self::producer::Producer;
use self::spool::{Header, Spool};
use self::writer::{Outputs, Writer};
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
    outputs: FolderAndTopic,
    /// Whether it has read the topic's last records, and no delivery has failed since.
    has_read_topic: bool,
    header: Header,
}

struct FolderAndTopic {
    spool: Spool,
    producer: Producer,
    /// Whether a delivery has failed, after which the library's producer may refuse all others.
    is_spent: bool,
}

impl Outputs for FolderAndTopic {
    fn save(&mut self, header: &Header, events: &[u8]) -> Result<(), Error> {
        block_in_place(|| self.spool.save(header, events))
    }

    fn send(&mut self, to: (u32, Option<&str>), key: &str, value: &[u8]) -> Result<(), Error> {
        self.is_spent = true;
        self.producer.send(to, key, value)
    }

    fn flush(&mut self) -> Result<(), Error> {
        let flushed = block_in_place(|| self.producer.flush());
        self.is_spent = flushed.is_err();
        flushed
    }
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
        let outputs = FolderAndTopic { spool: Spool::open(folder)?, producer, is_spent: false };
        Ok(Self { settings, outputs, has_read_topic: false, header })
    }

    fn writer(&mut self) -> Writer<'_, FolderAndTopic> {
        Writer { header: &mut self.header, outputs: &mut self.outputs }
    }

    /// Asks how many partitions the topic has, through a new producer if need be.
    fn connect(&mut self) -> Result<u32, Error> {
        if self.outputs.is_spent {
            self.outputs.producer =
                Producer::new(&self.settings.and(&REQUIRED)?, &self.header.topic)?;
            (self.outputs.is_spent, self.has_read_topic) = (false, false);
        }
        self.outputs.producer.partitions()
    }

    /// Fails unless a folder's header is for this feed, cluster and topic.
    fn check(&self, saved: &Header, origin: &Origin, partitions: u32) -> Result<(), Error> {
        if saved.topic != self.header.topic {
            let into = |feed: &str, topic: &str| format!("{feed} into {topic}");
            let given = into(&origin.feed, &self.header.topic);
            return Err(Error::other_feed("its folder", &into(&saved.feed, &saved.topic), &given));
        }
        let forget = "delete the member `cluster` from the folder's file `cursor`";
        origin.check("its folder", (&saved.feed, saved.cluster.as_deref()), forget)?;
        if !(1..=partitions).contains(&saved.partitions) {
            let words =
                format!("the topic had {} partitions, so this is another", saved.partitions);
            return Err(Error::Lasting(words));
        }
        Ok(())
    }

    fn last_cursors(&self) -> Result<Vec<(u32, String)>, Error> {
        let Header { topic, partitions, .. } = &self.header;
        block_in_place(|| tail::last_cursors(&self.settings, topic, *partitions))
    }
}

impl Destination for Kafka {
    async fn resume(&mut self, feed: &Feed<'_, impl Source>) -> Result<Saved, Error> {
        let partitions = block_in_place(|| self.connect())?;
        let Some((saved, unconfirmed)) = block_in_place(|| self.outputs.spool.load())? else {
            self.header.partitions = partitions;
            return Ok(Saved::Nothing);
        };
        self.check(&saved, &feed.origin, partitions)?;
        self.header = saved;
        let last = if self.has_read_topic { Vec::new() } else { self.last_cursors()? };
        self.writer().resume(feed, last, unconfirmed).await?;
        (self.header.cluster, self.has_read_topic) = (Some(feed.origin.cluster.clone()), true);
        Ok(Saved::Cursor(self.header.cursor.clone()))
    }

    async fn begin(
        &mut self,
        feed: &Feed<'_, impl Source>,
        cursor: Option<&str>,
    ) -> Result<(), Error> {
        let Origin { feed: name, cluster } = feed.origin.clone();
        (self.header.feed, self.header.cluster) = (name, Some(cluster));
        self.header.cursor = cursor.map(str::to_owned);
        let last = self.last_cursors()?;
        self.writer().begin(feed, last).await
    }

    async fn write(&mut self, feed: &Feed<'_, impl Source>, batch: &Batch) -> Result<(), Error> {
        self.writer().write(feed, &batch.events, &batch.cursor).await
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
