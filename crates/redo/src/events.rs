//! Keeps true what readers of feeds have had.
//!
//! The events of the batches beyond the cut are published again in their old places, and those of the redo are muted. At the end,
//! an old event that the redo has not emitted is retracted, and one that only the redo has emitted is published. If an actor's events
//! differ at all, the same goes for those that would be out of their new order.

use bytes::Bytes;
use crank_kernel::{
    BatchIndex, EncodedEvent, EraEnd, Event, EventLog, KernelId, KeyDigest, RETRACTED,
    RecordedEvent, RecoveryInput, Time,
};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_128;

use crate::cut::Cut;
use crate::first_run::{FirstRun, Ran};

/// An event of the first run, or of the redo.
struct Emitted<'a> {
    content: u128,
    request: Option<KeyDigest>,
    /// The batch of an old one.
    batch: Option<BatchIndex>,
    /// Its kernel, and its place among that kernel's.
    place: (KernelId, usize),
    event: EncodedEvent<'a>,
}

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

/// For each kernel, the retractions and then the new events, given all that each has muted.
pub fn corrections(cut: &Cut, muted: &[&EventLog]) -> Vec<Vec<RecordedEvent>> {
    let all = muted.par_iter().enumerate().flat_map_iter(|(kernel, muted)| {
        let kernel = KernelId(kernel as u32);
        let echoed =
            cut.beyond(kernel).iter().filter(move |it| it.index <= cut.ends(kernel).certain);
        let old = echoed.flat_map(|ran| ran.events.iter().map(|event| (ran.index, event)));
        let old = standing(old.collect()).into_iter().map(|(batch, event)| (Some(batch), event));
        old.chain(muted.iter().map(|event| (None, event))).enumerate().map(
            move |(place, (batch, event))| {
                let (content, request) =
                    (xxh3_128(event.content()), event.origin().1.map(|it| it.key));
                Emitted { content, request, batch, place: (kernel, place), event }
            },
        )
    });
    let mut all: Vec<_> = all.collect();
    all.par_sort_unstable_by_key(|it| (it.content, it.request, it.place));
    let alike = all.par_chunk_by(|one, other| one.content == other.content);
    let differing: FxHashSet<_> = alike.flat_map_iter(unmatched).map(Emitted::emitter).collect();
    let mut theirs: Vec<_> =
        all.par_iter().filter(|it| differing.contains(&it.emitter())).collect();
    theirs.par_sort_unstable_by_key(|it| (it.emitter(), it.place));
    // The branches of a split actor have no order among them.
    let by_emitter = theirs
        .chunk_by(|one, other| (one.emitter(), one.place.0) == (other.emitter(), other.place.0));
    let mut left = Vec::from_iter(by_emitter.flat_map(out_of_order));
    // No reader sees the note that an actor has ended.
    left.retain(|it| it.batch.is_none() || !it.event.is_end());
    left.sort_by_key(|it| it.place);

    let mut corrections = Vec::from_iter(cut.runs().iter().map(|run| renewals(cut, run)));
    for &Emitted { batch, place: (kernel, _), event, .. } in left {
        corrections[kernel.0 as usize].push(correction(batch, event));
    }
    corrections
}

/// Some old events, less those that an earlier recovery has taken back among them, and less its retractions.
fn standing(
    mut events: Vec<(BatchIndex, EncodedEvent<'_>)>,
) -> Vec<(BatchIndex, EncodedEvent<'_>)> {
    let is_retraction = |it: &EncodedEvent<'_>| {
        it.origin().0 == Event::NO_CRANK && it.decode().topic.starts_with(RETRACTED)
    };
    let mut retracted = FxHashMap::<_, usize>::default();
    for (_, event) in events.extract_if(.., |it| is_retraction(&it.1)) {
        *retracted.entry(xxh3_128(event.bytes())).or_default() += 1;
    }
    if !retracted.is_empty() {
        events.retain(|&(batch, event)| {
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
    let batches = run.after(ends.certain).iter().filter(|it| it.index <= ends.published);
    let events = batches.flat_map(|ran| ran.events.iter().map(|event| (ran.index, event)));
    let events = Vec::from_iter(events.filter(|(_, event)| !event.is_end()));
    let retractions = events.iter().map(|&(batch, event)| correction(Some(batch), event));
    let again = events.iter().filter(|it| it.0 <= ends.cut).map(|it| correction(None, it.1));
    retractions.chain(again).collect()
}

/// Takes back an event of an old batch, or publishes a new one.
fn correction(batch: Option<BatchIndex>, event: EncodedEvent<'_>) -> RecordedEvent {
    let bytes = batch.map_or_else(|| event.bytes().to_vec(), |it| retraction(it, event.decode()));
    RecordedEvent { bytes: bytes.into(), origin: (Event::NO_CRANK, event.origin().1) }
}

/// Takes one emitter's old events, and then its new ones. A feed can only be added to, so those may stay that are the first of the
/// new ones, and in their order. Gives all others.
fn out_of_order<'e, 'a>(events: &[&'e Emitted<'a>]) -> Vec<&'e Emitted<'a>> {
    let (mut old, mut new) = events.split_at(events.partition_point(|it| it.batch.is_some()));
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
        let of_age = |is_old| same.iter().filter(move |it| it.batch.is_some() == is_old);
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
