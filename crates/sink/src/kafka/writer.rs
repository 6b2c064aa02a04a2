//! Decides which records each partition gets.
//!
//! A consumer applies a `retracted:*` once, to all that came before it in its partition. So there is one rule:
//! **a partition gets a recovery's retractions after all its lost events, and before any event from after that recovery.**
//!
//! The feed keeps to that for the sink's own cursor, but a partition [may be further](super::ends). So the feed is asked
//! about each such end before anything is sent, a partition that is past a recovery gets none of its retractions, and each
//! record names its partition's end for whoever reads the topic next.

use crank_client::Event;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::cursor::{place_of, stamp_of};
use super::history::History;
use super::spool::Header;
use crate::Error;
use crate::retraction::{Retraction, is_for_batches};

/// The folder and the topic.
pub trait Outputs {
    /// Replaces what the folder holds. `events` are lines of JSON.
    fn save(&mut self, header: &Header, events: &[u8]) -> Result<(), Error>;

    /// Queues a record for a partition, with that partition's end if it is ahead.
    fn send(&mut self, to: (u32, Option<&str>), key: &str, value: &[u8]) -> Result<(), Error>;

    /// Waits until the topic has all records.
    fn flush(&mut self) -> Result<(), Error>;
}

/// A folder's header, and the outputs that it is kept in step with.
pub struct Writer<'a, O> {
    pub header: &'a mut Header,
    pub outputs: &'a mut O,
}

impl<O: Outputs> Writer<'_, O> {
    /// Starts a new folder, given the topic's last cursors.
    pub async fn begin(
        &mut self,
        feed: &impl History,
        last: Vec<(u32, String)>,
    ) -> Result<(), Error> {
        self.header.earlier = last.into();
        self.retract_ends(feed).await?;
        self.deliver(&[])
    }

    /// Follows the loading of a folder, and sends what Kafka may lack of its last batch.
    pub async fn resume(
        &mut self,
        feed: &impl History,
        last: Vec<(u32, String)>,
        mut unconfirmed: Vec<Event>,
    ) -> Result<(), Error> {
        self.header.earlier.update(last);
        if self.header.earlier.is_empty() && unconfirmed.is_empty() {
            return self.deliver(&[]);
        }
        let mut lost = self.own_retractions(feed).await?;
        let starts =
            unconfirmed.iter().chain(&lost).map(|it| &it.cursor).chain(&self.header.cursor);
        if let Some(start) = starts.min_by_key(|it| place_of(it)) {
            self.header.earlier.pass(start);
        }
        if self.retract_ends(feed).await? {
            // The recovery may have come just now.
            lost = self.own_retractions(feed).await?;
        }
        // The client reconnects by itself, so a batch may have lost events and then their retraction.
        lost.extend(unconfirmed.iter().filter(|it| is_for_batches(it)).cloned());
        unconfirmed.retain(|event| !lost.iter().any(|it| takes_back(it, event)));
        self.deliver(&unconfirmed)
    }

    /// Sends a batch that ends at a cursor.
    pub async fn write(
        &mut self,
        feed: &impl History,
        events: &[Event],
        cursor: &str,
    ) -> Result<(), Error> {
        if self.retract_ends(feed).await? {
            // The batch may be from before that recovery, and would then follow its own retraction.
            self.deliver(&[])?;
            return Err(Error::Passing("the cluster has been recovered".into()));
        }
        self.header.cursor = Some(cursor.into());
        self.deliver(events)?;
        if self.header.earlier.is_empty() {
            return Ok(());
        }
        // Until the whole batch was there, a partition's last record could be an early repeat.
        self.header.earlier.pass(cursor);
        self.deliver(&[])
    }

    async fn own_retractions(&self, feed: &impl History) -> Result<Vec<Event>, Error> {
        let Some(own) = &self.header.cursor else { return Ok(Vec::new()) };
        feed.retractions(own).await
    }

    /// Sends each partition the retractions that are due at its end, and says whether there were any.
    async fn retract_ends(&mut self, feed: &impl History) -> Result<bool, Error> {
        let mut due = Vec::new();
        for (partition, end) in self.header.earlier.unretracted() {
            due.extend(feed.retractions(&end).await?.into_iter().map(|it| (partition, it)));
        }
        for (partition, event) in &due {
            self.header.earlier.retract(*partition, &event.cursor);
            let value = serde_json::to_vec(event).expect("it is plain data");
            self.outputs.send((*partition, None), &key_in(*partition, event), &value)?;
        }
        self.outputs.flush().map(|()| !due.is_empty())
    }

    fn deliver(&mut self, events: &[Event]) -> Result<(), Error> {
        let (mut lines, mut ends) = (Vec::new(), Vec::with_capacity(events.len()));
        for event in events {
            serde_json::to_writer(&mut lines, event).expect("it is plain data");
            ends.push(lines.len());
            lines.push(b'\n');
        }
        if !events.is_empty() {
            self.outputs.save(self.header, &lines)?;
        }
        let starts = [0].into_iter().chain(ends.iter().map(|end| end + 1));
        for (event, (start, &end)) in events.iter().zip(starts.zip(&ends)) {
            self.send(event, &lines[start..end])?;
        }
        self.outputs.flush()?;
        self.outputs.save(self.header, &[])
    }

    fn send(&mut self, event: &Event, value: &[u8]) -> Result<(), Error> {
        let Event { cursor, actor_type, id, .. } = event;
        let Header { partitions, earlier: ends, .. } = &*self.header;
        let mut send =
            |partition, key: &str| self.outputs.send((partition, ends.of(partition)), key, value);
        // Any partition may have the events that it takes back.
        if is_for_batches(event) {
            let mut due = (0..*partitions).filter(|it| !ends.is_past_recovery(*it, cursor));
            return due.try_for_each(|it| send(it, &key_in(it, event)));
        }
        let emitter = xxh3_64_with_seed(id.as_bytes(), xxh3_64(actor_type.as_bytes()));
        send((emitter % u64::from(*partitions)) as u32, cursor)
    }
}

/// Whether an event is of the batches that a `retracted:*` is about.
fn takes_back(retraction: &Event, event: &Event) -> bool {
    matches!(Retraction::of(retraction), Some(Retraction::After { batch }) if event.batch > batch)
        && event.kernel == retraction.kernel
        && stamp_of(&event.cursor) == stamp_of(&retraction.cursor)
}

/// The key of a retraction that goes to every partition. It has no place in the feed, so that a repeat from any cursor is dropped.
fn key_in(partition: u32, Event { cursor, kernel, batch, .. }: &Event) -> String {
    format!("retracted/{}/{kernel}/{batch}/{partition}", stamp_of(cursor))
}
