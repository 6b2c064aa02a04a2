//! The events that actors have emitted lately, numbered.
//!
//! The feed is kernel state. So an event has the same number on every replica, after any restart or move, and a
//! reader's whole position is one [`Cursor`]: nothing is remembered about who reads. The oldest events make room
//! for new ones, and a reader who has missed some is told so. Events that have recipients are left to the index.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::api::id::ParseError;
use crate::api::rules::{FEED_BYTES_MAX, FEED_ENTRY_BYTES};
use crate::checkpoint::changes::Register;
use crate::checkpoint::stored::Stored;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::encoding::{append, decode, encode, take};
use crate::{Backdate, BatchIndex, Code, Era, Event, Fault, Problem, Time};

/// A page takes no further event once it is this large. The kernel waits while one is copied.
const PAGE_BYTES_MAX: u64 = 256 << 10;

/// The place just after one event. It prints and parses as `number`, or `number.era` after a reopening or a restore.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// How many events the kernel had emitted.
    pub number: u64,
    /// Batches that are given up take their events with them, and the numbers are used again. This tells
    /// the two uses apart.
    pub era: Era,
}

/// Where a reader begins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Since {
    /// With the oldest event that is kept.
    Oldest,
    /// With the next to be emitted.
    Now,
    /// With the one after this.
    After(Cursor),
}

/// An event in its place.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    /// The place just after it.
    pub cursor: Cursor,
    /// The batch that emitted it.
    pub batch: BatchIndex,
    /// That batch's time.
    pub time: Time,
    /// How many events of any kind that batch had emitted before it.
    pub position: u32,
    /// Where it counts, if it was published late.
    pub backdate: Option<Backdate>,
    /// What was said.
    pub event: Event,
}

/// A stretch of the feed, with no gap.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage {
    /// The place just before its first event.
    pub after: Cursor,
    /// Oldest first.
    pub events: Vec<Published>,
    /// The place after the last event that there is.
    pub end: Cursor,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Extent {
    last: u64,
    weight: u64,
    /// The first event of each era that has any.
    eras: Vec<Cursor>,
    /// What the last restore has added to the kernel's era, in the cursors of the events after it.
    shift: u32,
}

/// Invariant: the keys of `events` are consecutive, and end with `extent.last`.
pub(crate) struct Feed {
    events: Table<u64, Stored>,
    extent: Register<(), Extent>,
}

impl Feed {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let extent = saved.take::<(), _>(Section::FeedExtent)?.remove(&());
        let extent = Register::new(Section::FeedExtent, (), extent);
        Ok(Self { events: Table::restore(Section::Feed, saved)?, extent })
    }

    pub fn publish<'a>(
        &mut self,
        events: impl Iterator<Item = ((u32, Option<Backdate>), &'a Event)>,
        (era, batch, time): (Era, BatchIndex, Time),
    ) {
        let era = self.shifted(era);
        let (extent, mut scratch) = (&mut *self.extent, Vec::new());
        for ((position, backdate), Event { actor, topic, data, .. }) in events {
            extent.last += 1;
            if extent.eras.last().is_none_or(|first| first.era != era) {
                extent.eras.push(Cursor { number: extent.last, era });
            }
            encode(&mut scratch, &(batch, time, actor, topic, data, position));
            backdate.inspect(|it| append(&mut scratch, it));
            let stored = Stored::new(&scratch[..]);
            extent.weight += weight(&stored);
            self.events.insert(extent.last, stored);
        }
        while extent.weight > FEED_BYTES_MAX {
            let oldest = *self.events.first().expect("the weight is of something");
            extent.weight -= weight(&self.events.remove(&oldest).expect("just found"));
        }
    }

    /// Gives later events cursors that no other future of this history gives.
    pub fn shift_eras(&mut self, by: u32) {
        self.extent.shift = by;
    }

    /// The place after the last event.
    pub fn end(&self) -> Cursor {
        self.cursor(self.extent.last)
    }

    /// The place after the last event of this batch or an earlier one, as far as events are kept.
    pub fn end_of(&self, batch: BatchIndex) -> Result<Cursor, Fault> {
        let mut number = self.extent.last;
        while let Some(stored) = self.events.get(&number)
            && take::<BatchIndex>(stored.read()?).is_some_and(|(own, _)| own > batch)
        {
            number -= 1;
        }
        Ok(self.cursor(number))
    }

    /// The era as cursors name it.
    pub fn shifted(&self, era: Era) -> Era {
        Era(era.0.wrapping_add(self.extent.shift))
    }

    /// The next events, or why they cannot be had.
    pub fn page(&self, since: Since, era: Era) -> Result<Result<FeedPage, Problem>, Fault> {
        let (forgotten, end) = (self.forgotten(), self.end());
        let after = match since {
            Since::Oldest => self.cursor(forgotten),
            Since::Now => end,
            Since::After(cursor) => cursor,
        };
        if let Some(problem) = self.objection(after, self.shifted(era)) {
            return Ok(Err(problem));
        }
        let (mut events, mut bytes) = (Vec::new(), 0);
        for (&number, stored) in self.events.range(after.number + 1..) {
            let damaged = || Fault::Damaged("an event cannot be read".into());
            let ((batch, time, actor, topic, data), rest) =
                take(stored.read()?).ok_or_else(damaged)?;
            // Format 6 kept none, and had no ends to compare it with.
            let (position, backdate) = take(rest).map_or((0, None), |it| (it.0, decode(it.1)));
            let event =
                Event { actor, topic, data, recipients: Vec::new(), crank: 0, request: None };
            let cursor = self.cursor(number);
            events.push(Published { cursor, batch, time, position, backdate, event });
            bytes += weight(stored);
            if bytes >= PAGE_BYTES_MAX {
                break;
            }
        }
        Ok(Ok(FeedPage { after, events, end }))
    }

    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.events.scrub(budget, Stored::check)
    }

    fn objection(&self, after: Cursor, era: Era) -> Option<Problem> {
        let exists = after.number <= self.extent.last && after == self.cursor(after.number);
        let (code, detail) = if !exists && after.era != era && era != Era(0) {
            (Code::CursorExpired, "is of batches that were given up in a reopening or a restore")
        } else if !exists {
            return Some(Problem::new(Code::BadCursor, format!("{after} is not of this kernel")));
        } else if after.number < self.forgotten() {
            (Code::CursorExpired, "is followed by events that now only the history holds")
        } else {
            return None;
        };
        let advice = "without `after` you get all that are kept";
        Some(Problem::new(code, format!("cursor {after} {detail}; {advice}")))
    }

    /// How many have made room.
    fn forgotten(&self) -> u64 {
        self.extent.last - self.events.len() as u64
    }

    fn cursor(&self, number: u64) -> Cursor {
        let first = self.extent.eras.iter().rfind(|first| first.number <= number);
        Cursor { number, era: first.map_or(Era(0), |first| first.era) }
    }
}

fn weight(event: &Stored) -> u64 {
    FEED_ENTRY_BYTES + event.len() as u64
}

impl Part for Feed {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.events.checkpoint(delta);
        self.extent.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { events, extent } = self;
        events.list(listing);
        extent.list(listing);
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.era {
            Era(0) => write!(formatter, "{}", self.number),
            Era(era) => write!(formatter, "{}.{era}", self.number),
        }
    }
}

impl FromStr for Cursor {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let (number, era) = text.split_once('.').unwrap_or((text, "0"));
        let parse = || Some(Self { number: number.parse().ok()?, era: Era(era.parse().ok()?) });
        parse().ok_or(ParseError("a cursor, as the `id` of an event gave it"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ActorId;

    fn publish(feed: &mut Feed, era: u32, count: usize, bytes: usize) {
        let (actor, data) = (ActorId::new("type", "id"), vec![0; bytes].into());
        let (topic, recipients) = ("topic".into(), Vec::new());
        let events = vec![Event { actor, topic, data, recipients, crank: 0, request: None }; count];
        feed.publish(
            (0..).map(|position| (position, None)).zip(&events),
            (Era(era), BatchIndex(1), Time(1)),
        );
    }

    fn read(feed: &Feed, era: u32, after: &str) -> Result<Vec<String>, Code> {
        let page = feed.page(Since::After(after.parse().unwrap()), Era(era)).unwrap();
        let events = page.map_err(|problem| problem.code)?.events;
        Ok(events.iter().map(|event| event.cursor.to_string()).collect())
    }

    #[test]
    fn a_reader_who_has_missed_even_one_is_told() {
        let mut feed = Feed::restore(&mut Saved::default()).unwrap();
        publish(&mut feed, 0, 20, 1 << 20);
        assert_eq!(feed.forgotten(), 5);
        assert_eq!(read(&feed, 0, "4"), Err(Code::CursorExpired));
        assert_eq!(read(&feed, 0, "5").unwrap(), ["6"]);
        assert_eq!(read(&feed, 0, "20"), Ok(vec![]));
        assert_eq!(read(&feed, 0, "21"), Err(Code::BadCursor));
    }

    #[test]
    fn a_cursor_from_lost_batches_is_not_taken_for_the_event_that_got_its_number() {
        let mut feed = Feed::restore(&mut Saved::default()).unwrap();
        publish(&mut feed, 0, 2, 1);
        assert_eq!(read(&feed, 1, "3"), Err(Code::CursorExpired));
        publish(&mut feed, 1, 2, 1);
        assert_eq!(read(&feed, 1, "3"), Err(Code::CursorExpired));
        assert_eq!(read(&feed, 1, "1").unwrap(), ["2", "3.1", "4.1"]);
        assert_eq!(read(&feed, 1, "3.1").unwrap(), ["4.1"]);
    }
}
