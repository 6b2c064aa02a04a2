//! Keeps true what readers of feeds have had.
//!
//! The events of the batches beyond the cut are published again in their old places, and those of the redo are muted. At the end,
//! an old event that the redo has not emitted is retracted, and one that only the redo has emitted is published. If an actor's events
//! differ at all, the same goes for those that would be out of their new order.
//!
//! A retraction counts at the place of its event, and a new event at [the time of its step](crate::backdates). So each goes to the
//! actor that had the name then.

use bytes::Bytes;
use crank_kernel::{
    Backdate, BatchIndex, DeliveryId, EncodedEvent, EraEnd, Event, EventStamp, HandlerLog,
    KernelId, KeyDigest, RETRACTED, RecordedEvent, RecoveryInput, Time,
};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_128;

use crate::backdates::Backdates;
use crate::cut::Cut;
use crate::first_run::{FirstRun, Ran};

/// An event of the first run, or of the redo.
struct Emitted<'a> {
    content: u128,
    request: Option<KeyDigest>,
    /// The batch of an old one, and where that counts.
    old: Option<(BatchIndex, Backdate)>,
    /// Its kernel, and its place among that kernel's old or new ones.
    place: (KernelId, Age, usize),
    event: EncodedEvent<'a>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Age {
    Old,
    New,
}

/// An event of the first run, with its batch and the place where it counts.
type Old<'a> = ((BatchIndex, Backdate), EncodedEvent<'a>);

impl<'a> Emitted<'a> {
    fn emitter(&self) -> (&'a str, &'a str) {
        let emitter = self.event.emitter();
        (emitter.actor_type, emitter.id)
    }

    fn is_same_as(&self, other: &Self) -> bool {
        self.content == other.content
            && self.request.zip(other.request).is_none_or(|(one, other)| one == other)
    }
}

/// What stands in the place of a batch beyond the cut.
pub fn echo(ran: &Ran, published: BatchIndex) -> RecoveryInput {
    let recorded = |it: EncodedEvent<'_>| RecordedEvent {
        bytes: Bytes::copy_from_slice(it.bytes()),
        origin: it.origin(),
    };
    let events = ran.events.iter().filter(|_| ran.index <= published).map(recorded).collect();
    RecoveryInput::Echo { batch: ran.bytes.clone(), hash: ran.hash, time: ran.time, events }
}

pub fn era_end(cut: &Cut) -> EraEnd {
    let runs = || cut.runs().iter();
    let kernels =
        runs().map(|run| (cut.ends(run.id).certain, run.time_of(cut.ends(run.id).certain)));
    EraEnd {
        stamp: runs().fold(0, |sum: u32, run| sum.wrapping_add(run.feed_era.0)),
        time: Time(runs().map(|run| run.time.0 + 1).max().unwrap_or_default()),
        kernels: kernels.collect(),
    }
}

/// For each kernel, the retractions and then the new events, given the logs of all that each has muted.
pub fn corrections(cut: &Cut, logs: &[&HandlerLog]) -> Vec<Vec<RecordedEvent>> {
    let all = cut.runs().par_iter().zip(logs).flat_map_iter(|(run, log)| {
        let (kernel, ends) = (run.id, cut.ends(run.id));
        let old = standing(events_of(run, ends.cut, ends.certain).collect());
        let old = old.into_iter().enumerate().map(|(nth, it)| (Age::Old, nth, Some(it.0), it.1));
        let new = log.muted.iter().enumerate().map(|(nth, event)| (Age::New, nth, None, event));
        old.chain(new).map(move |(age, nth, old, event)| {
            let (content, request) = (xxh3_128(event.content()), event.origin().1.map(|it| it.key));
            Emitted { content, request, old, place: (kernel, age, nth), event }
        })
    });
    let mut all: Vec<_> = all.collect();
    all.par_sort_unstable_by_key(|it| (it.content, it.request, it.place));
    let first_stamp = first_stamps(&all);
    let left = differences(&all);
    let of_kernel = |(run, log): (&FirstRun, &&HandlerLog)| {
        let own = || left.iter().filter(|it| it.place.0 == run.id);
        let mut corrections = renewals(cut, run);
        corrections.extend(own().filter_map(|it| Some(retracted((it.old?, it.event)))));
        let new = FxHashSet::from_iter(own().filter(|it| it.old.is_none()).map(|it| it.place.2));

        let ends = cut.ends(run.id);
        let mut backdates = Backdates::new(run.time_of(ends.cut));
        if log.muted.iter().any(EncodedEvent::is_end) {
            let old = events_of(run, ends.cut, ends.published);
            old.for_each(|((_, place), event)| backdates.note_old(event, place));
            log.muted.iter().filter(|it| it.is_end()).for_each(|it| backdates.expect_end(it));
        }
        assert_eq!(log.muted.iter().len(), log.muted_times.len(), "each event has a step");
        for (nth, (event, &time)) in log.muted.iter().zip(&log.muted_times).enumerate() {
            let stamp = event.stamp().map(&first_stamp);
            let backdate = match event.is_end() {
                true => backdates.of_end(event, time, stamp),
                false => new.contains(&nth).then(|| backdates.of_event(event, time)),
            };
            corrections.extend(backdate.map(|it| correction((it, stamp), event.content(), event)));
        }
        corrections
    };
    cut.runs().iter().zip(logs).map(of_kernel).collect()
}

/// A kernel's events after one batch, and up to another.
fn events_of(run: &FirstRun, after: BatchIndex, last: BatchIndex) -> impl Iterator<Item = Old<'_>> {
    let kernel = run.id;
    run.after(after).iter().filter(move |ran| ran.index <= last).flat_map(move |ran| {
        (0..).zip(ran.events.iter()).map(move |(position, event)| {
            let (batch, earlier) = (ran.index, event.backdate());
            let place = Backdate {
                time: earlier.map_or(ran.time, |it| it.time),
                position: earlier.and_then(|it| it.position).or(Some((kernel, batch, position))),
                decision: Backdate::decision_of(
                    earlier,
                    DeliveryId { kernel, batch, position: event.origin().0 },
                ),
            };
            ((batch, place), event)
        })
    })
}

/// Takes all events, sorted by content. Gives the old ones to retract and the new ones to publish, in order. No reader sees an end.
fn differences<'e, 'a>(all: &'e [Emitted<'a>]) -> Vec<&'e Emitted<'a>> {
    let alike = all.par_chunk_by(|one, other| one.content == other.content);
    let alike = alike.filter(|it| !it[0].event.is_end());
    let differing: FxHashSet<_> = alike.flat_map_iter(unmatched).map(Emitted::emitter).collect();
    let mut theirs: Vec<_> =
        all.par_iter().filter(|it| differing.contains(&it.emitter())).collect();
    theirs.par_sort_unstable_by_key(|it| (it.emitter(), it.place));
    // The branches of a split actor have no order among them.
    let by_emitter = theirs
        .chunk_by(|one, other| (one.emitter(), one.place.0) == (other.emitter(), other.place.0));
    let mut left = Vec::from_iter(by_emitter.flat_map(out_of_order));
    left.sort_by_key(|it| it.place);
    left
}

/// Gives what a stamp of the redo would have been in the first run, if any event of its transaction survives. Or else the two
/// would not be ordered.
fn first_stamps(all: &[Emitted<'_>]) -> impl Fn(EventStamp) -> EventStamp + use<> {
    let mut stamped = Vec::from_iter(all.iter().filter_map(|it| Some((it, it.event.stamp()?))));
    stamped.sort_by_key(|(it, _)| (it.content, it.place));
    let mut first = FxHashMap::default();
    let kind = |it: &Emitted<'_>| (it.content, it.place.0);
    for alike in stamped.chunk_by(|one, other| kind(one.0) == kind(other.0)) {
        let (old, new) = alike.split_at(alike.partition_point(|it| it.0.old.is_some()));
        first.extend(new.iter().zip(old).map(|(new, old)| (new.1.attempt(), old.1)));
    }
    move |stamp| first.get(&stamp.attempt()).map_or(stamp, |&old| stamp.in_attempt_of(old))
}

/// Some old events, less those that an earlier recovery has taken back among them, and less its retractions.
fn standing(mut events: Vec<Old<'_>>) -> Vec<Old<'_>> {
    let is_retraction = |it: &EncodedEvent<'_>| {
        it.origin().0 == Event::NO_CRANK && it.decode().topic.starts_with(RETRACTED)
    };
    let mut retracted = FxHashMap::<_, usize>::default();
    for (_, event) in events.extract_if(.., |it| is_retraction(&it.1)) {
        *retracted.entry(xxh3_128(event.content())).or_default() += 1;
    }
    if !retracted.is_empty() {
        events.retain(|&((batch, _), event)| {
            let count = retracted.get_mut(&xxh3_128(&retraction(batch, event.decode())));
            count.filter(|it| **it > 0).map(|it| *it -= 1).is_none()
        });
    }
    events
}

/// A kernel's last batches may be a deposed leader's, so a reader who has passed them is told to take back whatever it has had there.
/// It then needs their events again, and any other reader must not be left with them twice. The redo has those beyond the cut.
fn renewals(cut: &Cut, run: &FirstRun) -> Vec<RecordedEvent> {
    let ends = cut.ends(run.id);
    let events = events_of(run, ends.certain, ends.published);
    let events = Vec::from_iter(events.filter(|(_, event)| !event.is_end()));
    let again = events.iter().filter(|((batch, _), _)| *batch <= ends.cut);
    let again = again.map(|&((_, place), it)| correction((place, it.stamp()), it.content(), it));
    events.iter().copied().map(retracted).chain(again).collect()
}

/// Takes back an event of an old batch.
fn retracted(((batch, place), event): Old<'_>) -> RecordedEvent {
    correction((place, event.stamp()), &retraction(batch, event.decode()), event)
}

/// Publishes some content for the request of an event.
fn correction(
    (backdate, stamp): (Backdate, Option<EventStamp>),
    content: &[u8],
    event: EncodedEvent<'_>,
) -> RecordedEvent {
    let mut bytes = Vec::new();
    backdate.write(&mut bytes);
    stamp.inspect(|it| it.write(&mut bytes));
    bytes.extend_from_slice(content);
    RecordedEvent { bytes: bytes.into(), origin: (Event::NO_CRANK, event.origin().1) }
}

/// Takes one emitter's old events, and then its new ones. A feed can only be added to, so those may stay that are the first of the
/// new ones, and in their order. Gives all others.
fn out_of_order<'e, 'a>(events: &[&'e Emitted<'a>]) -> Vec<&'e Emitted<'a>> {
    let (mut old, mut new) = events.split_at(events.partition_point(|it| it.old.is_some()));
    let mut passed = Vec::new();
    while let [next, later @ ..] = new
        && let Some(place) = old.iter().position(|it| it.is_same_as(next))
    {
        passed.extend(&old[..place]);
        (old, new) = (&old[place + 1..], later);
    }
    [&passed, old, new].concat()
}

/// Pairs old and new events that say the same, unless they name different requests. Gives those that are left.
fn unmatched<'e, 'a>(alike: &'e [Emitted<'a>]) -> Vec<&'e Emitted<'a>> {
    // The old and the new, of those that name no request and of those that do.
    let [[mut bare_old, mut bare_new], [mut old, mut new]]: [[Vec<&Emitted<'a>>; 2]; 2] =
        Default::default();
    for same in alike.chunk_by(|one, other| one.request == other.request) {
        let of_age = |is_old| same.iter().filter(move |it| it.old.is_some() == is_old);
        let pairs = of_age(true).count().min(of_age(false).count());
        let (old, new) = if same[0].request.is_some() {
            (&mut old, &mut new)
        } else {
            (&mut bare_old, &mut bare_new)
        };
        old.extend(of_age(true).skip(pairs));
        new.extend(of_age(false).skip(pairs));
    }
    // Whether an event names its request depends on whether it was emitted on the kernel that answered.
    for (bare, named) in [(&mut bare_old, &mut new), (&mut bare_new, &mut old)] {
        let pairs = bare.len().min(named.len());
        bare.drain(..pairs);
        named.drain(..pairs);
    }
    [bare_old, bare_new, old, new].concat()
}

/// It is for the same feeds. Its value is `{"batch": .., "data": ..}`, which are those of the event that it takes back.
fn retraction(batch: BatchIndex, event: Event) -> Vec<u8> {
    const MAP_OF_TWO: u8 = 0xa2;
    let cbor = |text| serde_cbor_2::to_vec(&text).expect("it is text");
    let number = serde_cbor_2::to_vec(&batch.0).expect("it is a number");
    let data = [&[MAP_OF_TWO][..], &cbor("batch"), &number, &cbor("data"), &event.data].concat();
    let event = Event { topic: format!("{RETRACTED}{}", event.topic), data: data.into(), ..event };
    postcard::to_allocvec(&event).expect("it is plain data")
}
