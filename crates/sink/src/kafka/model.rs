//! Runs the [`Writer`] between a small model of a feed and one of a topic, through recoveries, kills, and lost and old folders.
//!
//! In the end a consumer that follows the manual must have each event that stands, once and in its emitter's order, and no other.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};

use crank_client::Event;
use futures_util::FutureExt;
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cursor::{furthest, place_of, stamp_of};
use super::history::History;
use super::spool::Header;
use super::writer::{Outputs, Writer};
use crate::Error;
use crate::retraction::Retraction;

const KERNELS: usize = 2;
const EMITTERS: usize = 5;
const PARTITIONS: usize = 3;

struct Dice {
    seed: u64,
    throws: Cell<u64>,
}

impl Dice {
    fn below(&self, bound: usize) -> usize {
        let throw = self.throws.replace(self.throws.get() + 1);
        (xxh3_64_with_seed(&throw.to_le_bytes(), self.seed) % bound as u64) as usize
    }

    fn one_in(&self, count: usize) -> bool {
        self.below(count) == 0
    }
}

/// The time between two recoveries, once it has ended.
struct Era {
    stamp: u32,
    end: u64,
    /// The time and number of each kernel's last batch that survives.
    cuts: [(u64, u64); KERNELS],
}

#[derive(Default)]
struct Cluster {
    events: Vec<Event>,
    eras: Vec<Era>,
    stamp: u32,
    time: u64,
    batches: [u64; KERNELS],
}

fn event(cursor: &str, (kernel, batch, time): (usize, u64, u64), emitter: Option<usize>) -> Event {
    let (actor_type, topic) = emitter.map_or(("", "retracted:*"), |_| ("pot", "added"));
    let event = json!({
        "cursor": cursor, "kernel": kernel, "batch": batch, "time_ms": time, "type": actor_type,
        "id": emitter.unwrap_or_default().to_string(), "topic": topic, "data": {"after_batch": batch},
    });
    serde_json::from_str(&event.to_string()).unwrap()
}

impl Cluster {
    fn emit(&mut self, emitter: usize) {
        let (kernel, time) = (emitter % KERNELS, self.time);
        self.batches[kernel] += 1;
        let batch = self.batches[kernel];
        let cursor = format!("{time}-{kernel}-{batch}-0.{}", self.stamp);
        self.events.push(event(&cursor, (kernel, batch, time), Some(emitter)));
    }

    /// Each kernel loses its batches after some time. Their numbers are used again, and their times may be.
    fn recover(&mut self, dice: &Dice) {
        let began = self.eras.last().map_or(0, |it| it.end);
        let cuts: [_; KERNELS] = std::array::from_fn(|kernel| {
            let time = self.time.saturating_sub(dice.below(6) as u64).max(began);
            let is_own = |it: &Event| it.kernel as usize == kernel;
            self.events.retain(|it| !is_own(it) || it.time_ms <= time);
            (time, self.events.iter().rfind(|it| is_own(it)).map_or(0, |it| it.batch))
        });
        let end = cuts.iter().map(|it| it.0 + 1).max().unwrap();
        self.eras.push(Era { stamp: self.stamp, end, cuts });
        let later = self.time.max(end);
        self.stamp = dice.below(u32::MAX as usize) as u32;
        (self.time, self.batches) = (end, cuts.map(|it| it.1));
        (0..KERNELS).filter(|_| dice.one_in(2)).for_each(|emitter| self.emit(emitter));
        self.time = if dice.one_in(2) { later } else { end };
    }

    fn retractions(&self, cursor: &str) -> Vec<Event> {
        let Some(era) = self.eras.iter().find(|it| it.stamp == stamp_of(cursor)) else {
            return Vec::new();
        };
        let end = format!("{}-0-0-0.{}", era.end, era.stamp);
        let resumed = std::cmp::min_by_key(cursor, &end, |it| place_of(it));
        let is_passed = |&(kernel, (time, batch)): &(usize, _)| {
            place_of(cursor) > Some([time, kernel as u64, batch, u64::MAX])
        };
        let passed = era.cuts.into_iter().enumerate().filter(is_passed);
        passed.map(|(kernel, (time, batch))| event(resumed, (kernel, batch, time), None)).collect()
    }

    fn read(&self, after: Option<&str>) -> VecDeque<Event> {
        let retractions = after.map(|it| self.retractions(it)).unwrap_or_default();
        let start = retractions.first().map(|it| &*it.cursor).or(after).and_then(place_of);
        let later = self.events.iter().filter(|it| place_of(&it.cursor) > start).cloned();
        retractions.into_iter().chain(later).collect()
    }
}

struct Feed<'a> {
    cluster: RefCell<Cluster>,
    dice: &'a Dice,
    has_faults: Cell<bool>,
}

impl History for Feed<'_> {
    async fn retractions(&self, cursor: &str) -> Result<Vec<Event>, Error> {
        if self.has_faults.get() && self.dice.one_in(60) {
            self.cluster.borrow_mut().recover(self.dice);
        }
        Ok(self.cluster.borrow().retractions(cursor))
    }
}

struct Record {
    key: String,
    event: Event,
    furthest: Option<String>,
}

#[derive(Default)]
struct Storage {
    folder: Option<(String, Vec<u8>)>,
    topic: [Vec<Record>; PARTITIONS],
    queued: [Vec<Record>; PARTITIONS],
    /// How many more saves and flushes the process lives to see.
    steps_left: usize,
}

impl Storage {
    fn step(&mut self) -> Result<(), Error> {
        self.steps_left = self.steps_left.checked_sub(1).ok_or(Error::Lasting("killed".into()))?;
        Ok(())
    }

    fn last_cursors(&self) -> Vec<(u32, String)> {
        let end = |it: &Record| furthest(it.furthest.iter().chain([&it.event.cursor])).cloned();
        (0..).zip(&self.topic).filter_map(|(nth, all)| Some((nth, end(all.last()?)?))).collect()
    }

    /// What the manual's consumer ends with.
    fn consumed(&self) -> Vec<Event> {
        let (mut keys, mut all) = (BTreeSet::new(), Vec::new());
        for partition in &self.topic {
            let mut kept = Vec::<Event>::new();
            for Record { event, .. } in partition.iter().filter(|it| keys.insert(&it.key)) {
                match Retraction::of(event) {
                    Some(Retraction::After { batch }) => {
                        kept.retain(|it| it.kernel != event.kernel || it.batch <= batch);
                    }
                    _ => kept.push(event.clone()),
                }
            }
            all.append(&mut kept);
        }
        all
    }
}

impl Outputs for Storage {
    fn save(&mut self, header: &Header, events: &[u8]) -> Result<(), Error> {
        self.step()?;
        self.folder = Some((serde_json::to_string(header).unwrap(), events.into()));
        Ok(())
    }

    fn send(&mut self, to: (u32, Option<&str>), key: &str, value: &[u8]) -> Result<(), Error> {
        let (event, furthest) = (serde_json::from_slice(value).unwrap(), to.1.map(Into::into));
        self.queued[to.0 as usize].push(Record { key: key.into(), event, furthest });
        Ok(())
    }

    fn flush(&mut self) -> Result<(), Error> {
        self.step()?;
        self.topic.iter_mut().zip(&mut self.queued).for_each(|(all, new)| all.append(new));
        Ok(())
    }
}

struct Sink<'a> {
    feed: Feed<'a>,
    storage: Storage,
    header: Header,
    /// Its `--after`.
    after: Option<String>,
    has_read_topic: bool,
    /// What it has read and not written, and how many recoveries there had been when it connected.
    connection: Option<(VecDeque<Event>, usize)>,
}

impl Sink<'_> {
    async fn connect(&mut self) -> Result<(), Error> {
        let (header, outputs) = (&mut self.header, &mut self.storage);
        if outputs.folder.is_none() {
            let (partitions, cursor) = (PARTITIONS as u32, self.after.clone());
            *header = Header { partitions, cursor, ..Header::default() };
            let last = outputs.last_cursors();
            Writer { header, outputs }.begin(&self.feed, last).await?;
        }
        let (saved, lines) = outputs.folder.as_ref().unwrap();
        *header = serde_json::from_str(saved).unwrap();
        let lines = serde_json::Deserializer::from_slice(lines).into_iter();
        let unconfirmed = lines.map(Result::unwrap).collect();
        let last = if self.has_read_topic { Vec::new() } else { outputs.last_cursors() };
        Writer { header, outputs }.resume(&self.feed, last, unconfirmed).await?;
        self.has_read_topic = true;
        let cluster = self.feed.cluster.borrow();
        self.connection = Some((cluster.read(header.cursor.as_deref()), cluster.eras.len()));
        Ok(())
    }

    /// Connects, reads, or writes a batch.
    async fn advance(&mut self) -> Result<(), Error> {
        let Some((mut read, eras)) = self.connection.take() else { return self.connect().await };
        if read.is_empty() || self.feed.dice.one_in(3) {
            // After a recovery the client reconnects by itself.
            let cluster = self.feed.cluster.borrow();
            let mut more =
                cluster.read(read.back().map(|it| &*it.cursor).or(self.header.cursor.as_deref()));
            more.retain(|it| cluster.eras.len() > eras || Retraction::of(it).is_none());
            read.append(&mut more);
            self.connection = Some((read, cluster.eras.len()));
            return Ok(());
        }
        let batch = Vec::from_iter(read.drain(..=self.feed.dice.below(read.len().min(6))));
        let mut writer = Writer { header: &mut self.header, outputs: &mut self.storage };
        writer.write(&self.feed, &batch, &batch.last().unwrap().cursor).await?;
        self.connection = Some((read, eras));
        Ok(())
    }

    fn run(&mut self, steps: usize) {
        self.storage.steps_left = steps;
        if let Err(Error::Lasting(_)) = self.advance().now_or_never().unwrap() {
            self.kill();
        }
    }

    /// Each partition may get the first of the records that are on their way.
    fn kill(&mut self) {
        for (all, new) in self.storage.topic.iter_mut().zip(&mut self.storage.queued) {
            new.truncate(self.feed.dice.below(new.len() + 1));
            all.append(new);
        }
        (self.connection, self.has_read_topic) = (None, false);
    }

    fn catch_up(&mut self) {
        let had_faults = self.feed.has_faults.replace(false);
        self.connection = None;
        while self.connection.as_ref().is_none_or(|it| !it.0.is_empty()) {
            self.run(usize::MAX);
        }
        self.feed.has_faults.set(had_faults);
    }
}

/// Each emitter's cursors, in the order in which they came.
fn by_emitter(mut events: Vec<Event>) -> Vec<String> {
    events.sort_by(|one, other| one.id.cmp(&other.id));
    events.into_iter().map(|it| it.cursor).collect()
}

fn run(seed: u64) {
    let dice = &Dice { seed, throws: Cell::new(0) };
    let emit = |cluster: &mut Cluster| {
        cluster.time += 1;
        cluster.emit(dice.below(EMITTERS));
    };
    let mut cluster = Cluster::default();
    (0..3).for_each(|_| emit(&mut cluster));
    let after = dice.one_in(3).then(|| cluster.events[dice.below(3)].cursor.clone());
    let feed = Feed { cluster: RefCell::new(cluster), dice, has_faults: Cell::new(true) };
    let (storage, header) = Default::default();
    let mut sink = Sink { feed, storage, header, after, has_read_topic: false, connection: None };
    let mut copies = vec![None];
    for _ in 0..60 {
        match dice.below(20) {
            0..4 => (0..=dice.below(3)).for_each(|_| emit(sink.feed.cluster.get_mut())),
            4 => sink.feed.cluster.get_mut().recover(dice),
            5 => sink.kill(),
            6 => copies.push(sink.storage.folder.clone()),
            7 | 8 => {
                sink.kill();
                sink.storage.folder.clone_from(&copies[dice.below(copies.len())]);
            }
            9 => sink.catch_up(),
            10..13 => sink.run(dice.below(6)),
            _ => sink.run(usize::MAX),
        }
    }
    sink.catch_up();
    let mut standing = Vec::from(sink.feed.cluster.get_mut().read(sink.after.as_deref()));
    standing.retain(|it| Retraction::of(it).is_none());
    assert_eq!(by_emitter(sink.storage.consumed()), by_emitter(standing), "seed {seed}");
}

#[test]
fn a_consumer_ends_with_the_events_that_stand_whatever_befalls_the_sink() {
    (0..3000).for_each(run);
}

/// Few series come to this: the client reconnects within a batch, and the sink is killed when Kafka has only its first event.
#[test]
fn lost_events_of_a_saved_batch_do_not_follow_their_retraction() {
    let dice = &Dice { seed: 0, throws: Cell::new(0) };
    let mut cluster = Cluster { time: 1, ..Cluster::default() };
    (0..2).for_each(|_| cluster.emit(0));
    let mut batch = std::mem::take(&mut cluster.events);
    cluster.eras.push(Era { stamp: 0, end: 1, cuts: Default::default() });
    (cluster.stamp, cluster.batches) = (7, Default::default());
    cluster.emit(0);
    batch.extend(cluster.read(Some(&batch[1].cursor)));
    let feed = Feed { cluster: RefCell::new(cluster), dice, has_faults: Cell::new(false) };
    let mut header = Header { partitions: PARTITIONS as u32, ..Header::default() };
    let mut storage = Storage { steps_left: 2, ..Storage::default() };
    let mut writer = Writer { header: &mut header, outputs: &mut storage };
    writer.write(&feed, &batch, &batch.last().unwrap().cursor).now_or_never().unwrap().unwrap_err();
    for queued in &mut storage.queued {
        queued.truncate(1);
    }
    storage.topic = std::mem::take(&mut storage.queued);
    let mut sink =
        Sink { feed, storage, header, after: None, has_read_topic: false, connection: None };
    sink.catch_up();
    assert_eq!(by_emitter(sink.storage.consumed()), ["1-0-1-0.7"]);
}
