//! Events as a batch gathers them: encoded, in one buffer.
//!
//! An [`Event`] for two recipients is nine allocations. Most events are only hashed and copied into an index, so they
//! are decoded only for whoever wants to look at them.

use crank_abi::Address;
use serde_bytes::Bytes;

use crate::collections::encoding::{append, decode, take};
use crate::{Backdate, Event, EventStamp, RecordedEvent, RequestId};

/// The emitter of an [end](crate::crank::last_state). No actor has an empty type.
pub(crate) const ENDS: Address<'static> = Address { actor_type: "", id: "" };

/// Events, in the order in which they were emitted.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct EventLog {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Entry {
    length: usize,
    is_addressed: bool,
    crank: u64,
    request: Option<RequestId>,
}

/// One event of an [`EventLog`].
#[derive(Debug, Clone, Copy)]
pub struct EncodedEvent<'a> {
    bytes: &'a [u8],
    entry: &'a Entry,
}

impl EventLog {
    /// Adds an event that the given crank of the batch has emitted.
    pub fn add(
        &mut self,
        crank: u64,
        emitter: Address<'_>,
        event: (&str, &[u8]),
        recipients: &[Address<'_>],
    ) {
        self.add_stamped((crank, None), emitter, event, recipients);
    }

    /// The same for one that may have a stamp.
    pub(crate) fn add_stamped(
        &mut self,
        (crank, stamp): (u64, Option<EventStamp>),
        emitter: Address<'_>,
        (topic, data): (&str, &[u8]),
        recipients: &[Address<'_>],
    ) {
        let start = self.bytes.len();
        if let Some(stamp) = stamp {
            stamp.write(&mut self.bytes);
        }
        append(&mut self.bytes, &(emitter, topic, Bytes::new(data), recipients));
        let (length, is_addressed) = (self.bytes.len() - start, !recipients.is_empty());
        self.entries.push(Entry { length, is_addressed, crank, request: None });
    }

    /// Adds the [end](Event::is_end) of an actor.
    pub fn add_end(
        &mut self,
        at: (u64, Option<EventStamp>),
        actor: Address<'_>,
        last_state: &[u8],
    ) {
        self.add_stamped(at, ENDS, ("", last_state), &[actor]);
    }

    /// Moves the last event before an end that it follows. What a handler emits after its `destroy` is still its own actor's.
    pub(crate) fn keep_end_last(&mut self) {
        if let [.., end, last] = &mut self.entries[..] {
            let start = self.bytes.len() - end.length - last.length;
            if (EncodedEvent { bytes: &self.bytes[start..], entry: end }).is_end() {
                self.bytes[start..].rotate_left(end.length);
                std::mem::swap(end, last);
            }
        }
    }

    /// Adds one that another log has encoded.
    pub(crate) fn add_encoded(&mut self, crank: u64, bytes: &[u8], is_addressed: bool) {
        self.bytes.extend_from_slice(bytes);
        self.entries.push(Entry { length: bytes.len(), is_addressed, crank, request: None });
    }

    /// Adds one that a recovery has recorded, unless that is malformed.
    pub(crate) fn add_recorded(&mut self, RecordedEvent { bytes, origin }: &RecordedEvent) {
        let Some(event) = decode::<Event>(EventStamp::split(bytes).1) else { return };
        let ((crank, request), is_addressed) = (*origin, !event.recipients.is_empty());
        self.bytes.extend_from_slice(bytes);
        self.entries.push(Entry { length: bytes.len(), is_addressed, crank, request });
    }

    /// Whether an event that some log has encoded is an end of a name.
    pub(crate) fn is_end_of(bytes: &[u8], actor: Address<'_>) -> bool {
        let event = take::<(Address<'_>, &Bytes, &Bytes, usize, Address<'_>)>;
        event(EventStamp::split(bytes).1).is_some_and(|(it, _)| (it.0, it.4) == (ENDS, actor))
    }

    /// Backdates the events for which a function gives a place.
    pub(crate) fn backdate(&mut self, place: impl Fn(EncodedEvent<'_>) -> Option<Backdate>) {
        let old = std::mem::take(&mut self.bytes);
        let mut rest = &old[..];
        for entry in &mut self.entries {
            let bytes = rest.split_off(..entry.length).expect("the entries add up to the bytes");
            let start = self.bytes.len();
            place(EncodedEvent { bytes, entry }).inspect(|it| it.write(&mut self.bytes));
            self.bytes.extend_from_slice(bytes);
            entry.length = self.bytes.len() - start;
        }
    }

    /// Keeps only the first so many.
    pub(crate) fn truncate(&mut self, count: usize) {
        let gone: usize = self.entries.drain(count.min(self.len())..).map(|it| it.length).sum();
        self.bytes.truncate(self.bytes.len() - gone);
    }

    /// Its events.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = EncodedEvent<'_>> {
        let mut rest = &self.bytes[..];
        self.entries.iter().map(move |entry| {
            let bytes = rest.split_off(..entry.length).expect("the entries add up to the bytes");
            EncodedEvent { bytes, entry }
        })
    }

    /// All of its events' bytes, one after another.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn room_bytes(&self) -> usize {
        self.bytes.capacity() + self.entries.capacity() * size_of::<Entry>()
    }

    /// Those that actors have emitted themselves.
    pub(crate) fn decode_all(&self) -> Vec<Event> {
        self.iter().filter(|it| !it.is_end()).map(EncodedEvent::decode).collect()
    }

    /// Those that are for their kernel's feed.
    pub(crate) fn decode_unaddressed(&self) -> Vec<Event> {
        self.iter().filter(|it| !it.entry.is_addressed).map(EncodedEvent::decode).collect()
    }

    /// The position of each of those among all, and any backdate.
    pub(crate) fn unaddressed_places(&self) -> impl Iterator<Item = (u32, Option<Backdate>)> {
        let events = (0..).zip(self.iter()).filter(|(_, it)| !it.is_addressed());
        events.map(|(position, it)| (position, it.backdate()))
    }

    /// Moves another's events to its end. Both keep their room.
    pub(crate) fn append(&mut self, other: &mut Self) {
        self.bytes.append(&mut other.bytes);
        self.entries.append(&mut other.entries);
    }

    /// Notes the request that the latest crank has answered.
    pub(crate) fn note_answer(&mut self, crank: u64, request: RequestId) {
        let own = self.entries.iter_mut().rev().take_while(|entry| entry.crank == crank);
        own.for_each(|entry| entry.request = Some(request));
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.entries.clear();
    }
}

impl<'a> EncodedEvent<'a> {
    /// Any backdate and any stamp, and then its [`content`](Self::content).
    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// Its [`Event`] in postcard, which leaves out what [`origin`](Self::origin) gives.
    pub fn content(self) -> &'a [u8] {
        EventStamp::split(self.bytes).1
    }

    /// Where it stands among the ends of its transaction, if readers must be told.
    pub fn stamp(self) -> Option<EventStamp> {
        EventStamp::split(self.bytes).0
    }

    /// Where it counts, if it was published late.
    pub fn backdate(self) -> Option<Backdate> {
        Backdate::split(self.bytes).0
    }

    /// Whether it has recipients.
    pub fn is_addressed(self) -> bool {
        self.entry.is_addressed
    }

    /// The same as [`Event::is_end`]. An empty text is one zero.
    pub fn is_end(self) -> bool {
        self.content().starts_with(&[0, 0])
    }

    /// Whether it is an end that holds a [border](crate::Border), and is no actor's.
    pub fn is_border(self) -> bool {
        self.feeds().any(|it| it.actor_type.is_empty())
    }

    /// Its [crank](Event::crank) and its [request](Event::request).
    pub fn origin(self) -> (u64, Option<RequestId>) {
        (self.entry.crank, self.entry.request)
    }

    /// The actor that has emitted it.
    pub fn emitter(self) -> Address<'a> {
        take(self.content()).expect("the log has encoded it").0
    }

    /// The same as [`Event::feeds`], without an allocation.
    pub fn feeds(self) -> impl Iterator<Item = Address<'a>> {
        let ((emitter, _topic, _data, count), mut rest) =
            take::<(Address<'_>, &Bytes, &Bytes, usize)>(self.content())
                .expect("the log has encoded it");
        let recipients = std::iter::from_fn(move || {
            let recipient;
            (recipient, rest) = take(rest)?;
            Some(recipient)
        });
        (count == 0).then_some(emitter).into_iter().chain(recipients)
    }

    /// The event.
    pub fn decode(self) -> Event {
        let (crank, request) = self.origin();
        Event { crank, request, ..decode(self.content()).expect("the log has encoded it") }
    }
}
