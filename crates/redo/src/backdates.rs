//! Where the events count that only the redo has emitted.
//!
//! They are published after all that survive, but an event is its owner's by where it stands among the ends of a name. So each
//! is [backdated](Backdate) to the time of its step. An actor's own events also keep the redo's order with its ends, old or new.
//! Those that are addressed to it do not, since a redo keeps no order among steps that use different actors.

use std::collections::VecDeque;

use crank_kernel::{Backdate, EncodedEvent, EventStamp, Time};
use rustc_hash::FxHashMap;

/// An actor's type and id.
type Name<'a> = (&'a str, &'a str);

/// It is shown one kernel's old events, and then that kernel's new ones, each in order.
pub struct Backdates<'a> {
    /// The kernel's time at the cut.
    earliest: Time,
    feeds: FxHashMap<Name<'a>, Feed>,
}

/// What one kernel has for one name.
#[derive(Default)]
struct Feed {
    /// The old ends that the redo has yet to repeat.
    ends: VecDeque<Backdate>,
    /// How many more ends the redo has.
    ends_to_come: usize,
    /// The time of its last own event or end: of the old ones, and of the redo's so far.
    last_old: Time,
    last_new: Time,
    /// That of the step which has made the redo's last end.
    last_destroyed: Time,
}

/// Old ends that the redo never repeats stay in the feed. The actor that has the name after the redo comes after them all.
impl Feed {
    fn next_end(&self) -> Option<Backdate> {
        self.ends.front().copied().filter(|_| self.ends_to_come > 0)
    }

    fn earliest_for_event(&self) -> Time {
        let unrepeated = self.ends.back().filter(|_| self.ends_to_come == 0);
        unrepeated.map_or(self.last_new, |it| it.time.max(self.last_new))
    }
}

impl<'a> Backdates<'a> {
    pub fn new(earliest: Time) -> Self {
        Self { earliest, feeds: FxHashMap::default() }
    }

    /// Notes an event that keeps its place.
    pub fn note_old(&mut self, event: EncodedEvent<'a>, place: Backdate) {
        for name in names(event).filter(|_| event.is_end() || !event.is_addressed()) {
            let feed = self.feeds.entry(name).or_default();
            feed.last_old = feed.last_old.max(place.time);
            feed.ends.extend(event.is_end().then_some(place));
        }
    }

    /// Notes an end of the redo, before any of its events is shown.
    pub fn expect_end(&mut self, end: EncodedEvent<'a>) {
        if let Some(name) = names(end).next() {
            self.feeds.entry(name).or_default().ends_to_come += 1;
        }
    }

    /// That of an end of the redo. Nothing if an old one stands for it.
    pub fn of_end(
        &mut self,
        end: EncodedEvent<'a>,
        time: Time,
        stamp: Option<EventStamp>,
    ) -> Option<Backdate> {
        let feed = self.feeds.entry(names(end).next()?).or_default();
        (feed.last_destroyed, feed.ends_to_come) = (time, feed.ends_to_come - 1);
        if let Some(old) = feed.ends.pop_front() {
            feed.last_new = feed.last_new.max(old.time);
            return None;
        }
        let since = stamp.map_or(self.earliest, |it| it.since().max(self.earliest));
        feed.last_new = time.max(since).max(feed.last_old).max(feed.last_new);
        Some(Backdate::to(feed.last_new))
    }

    /// That of any other event of the redo that is to be published.
    pub fn of_event(&mut self, event: EncodedEvent<'a>, time: Time) -> Backdate {
        let is_own = !event.is_addressed();
        let feeds = || names(event).filter_map(|name| self.feeds.get(&name));
        let followed = feeds().filter(|it| is_own || it.last_destroyed <= time);
        let time = followed.map(Feed::earliest_for_event).fold(time.max(self.earliest), Ord::max);
        let mut next_ends = feeds().filter_map(Feed::next_end);
        let passed = next_ends.find(|end| end.time == time || is_own && end.time < time);
        let backdate = passed.unwrap_or(Backdate::to(time));
        for name in names(event).filter(|_| is_own) {
            self.feeds.entry(name).or_default().last_new = backdate.time;
        }
        backdate
    }
}

fn names(event: EncodedEvent<'_>) -> impl Iterator<Item = Name<'_>> {
    event.feeds().map(|it| (it.actor_type, it.id))
}

#[test]
fn an_end_that_the_redo_never_repeats_takes_no_event_from_the_present_owner() {
    let (mut log, inbox) =
        (crank_kernel::EventLog::default(), crank_kernel::ActorId::new("inbox", "x"));
    log.add_end((0, None), inbox.address(), &[]);
    log.add(0, inbox.address(), ("told", &[]), &[]);
    let [end, event] = [0, 1].map(|nth| log.iter().nth(nth).unwrap());
    let mut backdates = Backdates::new(Time(0));
    for time in [10, 30] {
        let position = Some((crank_kernel::KernelId(0), crank_kernel::BatchIndex(time), 0));
        backdates.note_old(end, Backdate { position, ..Backdate::to(Time(time)) });
    }
    backdates.expect_end(end);
    assert_eq!(backdates.of_event(event, Time(20)).time, Time(10), "it is the first owner's");
    assert_eq!(backdates.of_end(end, Time(29), None), None);
    assert_eq!(backdates.of_event(event, Time(29)), Backdate::to(Time(30)));
    assert_eq!(backdates.of_event(event, Time(40)), Backdate::to(Time(40)));
}
