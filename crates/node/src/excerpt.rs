//! What an index keeps of a batch.
//!
//! Every replica computes each request's outcome and each event, and a follower would only drop them. So the index
//! needs no replay of its own. An excerpt is made on the kernel's thread, while they are in its cache, and it is three
//! allocations however much the batch did.

use std::ops::Range;

use crank_abi::Address;
use crank_kernel::{
    ActorId, Admissions, Backdate, BatchIndex, BranchBooks, Event, EventStamp, Hash, KeyDigest,
    Mark, Notice, Outcome, Outputs, RequestId, Time,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Room enough for most records of requests, and for the name of a request in an event's.
const REQUEST_BYTES_USUAL: usize = 32;

/// The requests that one batch has admitted or ended, and the events that it has emitted.
#[derive(Debug, PartialEq, Eq)]
pub struct Excerpt {
    after: Mark,
    until: Mark,
    is_checkpoint: bool,
    bytes: Vec<u8>,
    /// First one for each record of a request or of [an end](key_of_ends), and then one for each feed that an event is in.
    slots: Vec<Slot>,
    requests: usize,
    branch_books: Option<Box<BranchBooks>>,
}

#[derive(Debug, PartialEq, Eq)]
struct Slot {
    tag: Tag,
    position: u32,
    bytes: Range<u32>,
}

/// A short hash by which records are found. Different keys or actors may share one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag(pub u32);

/// A request's state or an event, still encoded.
#[derive(Debug, Clone, Copy)]
pub struct Record<'a> {
    /// That of its key, or of the actor whose feed it is in.
    pub tag: Tag,
    /// Its place among the batch's records of its kind.
    pub position: u32,
    /// For [`decode_request`] or [`decode_event`].
    pub bytes: &'a [u8],
}

impl Excerpt {
    /// The excerpt of the batch that has moved a kernel from one mark to the next.
    pub fn of(outputs: &Outputs, [after, until]: [Mark; 2], is_checkpoint: bool) -> Self {
        let Outputs { notices, decisions, emitted, admitted, .. } = outputs;
        let events = emitted.iter();
        let room = (notices.len() + events.len()) * REQUEST_BYTES_USUAL + emitted.bytes().len();
        let mut excerpt = Self {
            after,
            until,
            is_checkpoint,
            bytes: Vec::with_capacity(room),
            slots: Vec::with_capacity(notices.len() + 2 * events.len()),
            requests: 0,
            branch_books: None,
        };
        let mut admitted = admitted.iter().peekable();
        let mut handler =
            |request: RequestId| admitted.next_if(|it| it.0 == request.key).map(|it| it.1);
        for (place, notice) in notices.iter().enumerate() {
            let ends_next = |request| matches!(notices.get(place + 1), Some(Notice::Finished(it)) if it.request == request);
            // A repeat is not admitted, and is told of an earlier batch.
            match notice {
                &Notice::Saved(_, request) if !ends_next(request) => {
                    if let Some(handler) = handler(request) {
                        excerpt.add_request(request, None, false, handler);
                    }
                }
                Notice::Finished(finished) if finished.batch == until.batch => {
                    let handler = handler(finished.request).unwrap_or_default();
                    excerpt.add_request(finished.request, Some(&finished.outcome), false, handler);
                }
                _ => {}
            }
        }
        for decision in decisions {
            excerpt.add_request(decision.request, Some(&decision.outcome), true, &[]);
        }
        for (position, end) in (0_u32..).zip(emitted.iter()).filter(|(_, event)| event.is_end()) {
            let Event { recipients, data, .. } = end.decode();
            let (key, mut stamp) = (key_of_ends(&recipients[0]), Vec::new());
            end.stamp().inspect(|it| it.write(&mut stamp));
            let data = if stamp.is_empty() { data } else { [&stamp[..], &data].concat().into() };
            let bytes = excerpt
                .encode(&key.0, &(until.time, position, data, end.origin().0, end.backdate()));
            excerpt.slots.push(Slot { tag: Tag::of_key(key), position, bytes });
            excerpt.requests += 1;
        }
        for (position, event) in (0..).zip(events) {
            let bytes = excerpt.encode(event.bytes(), &event.origin());
            let slot = |actor| Slot { tag: Tag::of_actor(actor), position, bytes: bytes.clone() };
            excerpt.slots.extend(event.feeds().map(slot));
        }
        excerpt
    }

    /// Adds what the kernel's branches owned before the batch, if it took a cut.
    pub fn with_branch_books(self, books: Option<BranchBooks>) -> Self {
        Self { branch_books: books.map(Box::new), ..self }
    }

    /// What was added so.
    pub fn branch_books(&self) -> Option<&BranchBooks> {
        self.branch_books.as_deref()
    }

    /// Where the kernel stood before the batch.
    pub fn after(&self) -> &Mark {
        &self.after
    }

    /// Where it stood once it had run it.
    pub fn until(&self) -> &Mark {
        &self.until
    }

    /// Whether the batch took a checkpoint, so that a restart will not run it again.
    pub fn is_checkpoint(&self) -> bool {
        self.is_checkpoint
    }

    /// In order, so that a key's last record is its state.
    pub fn requests(&self) -> impl DoubleEndedIterator<Item = Record<'_>> {
        self.slots[..self.requests].iter().map(|slot| self.record(slot))
    }

    /// In order, each once for every feed that it is in.
    pub fn events(&self) -> impl Iterator<Item = Record<'_>> {
        self.slots[self.requests..].iter().map(|slot| self.record(slot))
    }

    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        let records = self.bytes.capacity() + self.slots.capacity() * size_of::<Slot>();
        size_of::<Self>() + records + self.branch_books().map_or(0, BranchBooks::weight)
    }

    fn record(&self, Slot { tag, position, bytes }: &Slot) -> Record<'_> {
        let bytes = &self.bytes[bytes.start as usize..bytes.end as usize];
        Record { tag: *tag, position: *position, bytes }
    }

    /// Only the record that admits a request ends with its handler.
    fn add_request(
        &mut self,
        request: RequestId,
        outcome: Option<&Outcome>,
        is_decision: bool,
        handler: &[u8],
    ) {
        let mut bytes = self.encode(&request.key.0, &(request.batch, outcome, is_decision));
        self.bytes.extend_from_slice(handler);
        bytes.end += handler.len() as u32;
        let position = self.requests as u32;
        self.slots.push(Slot { tag: Tag::of_key(request.key), position, bytes });
        self.requests += 1;
    }

    /// Adds a record whose start is already encoded.
    fn encode(&mut self, head: &[u8], rest: &impl Serialize) -> Range<u32> {
        let offset =
            |bytes: &[u8]| u32::try_from(bytes.len()).expect("fuel bounds a batch's outputs");
        let start = offset(&self.bytes);
        self.bytes.extend_from_slice(head);
        crank_kernel::append_encoded(&mut self.bytes, rest);
        start..offset(&self.bytes)
    }
}

impl Tag {
    /// That of a key.
    pub fn of_key(key: KeyDigest) -> Self {
        Self(xxh3_64(&key.0) as u32)
    }

    /// That of an actor's feed.
    pub fn of_actor(Address { actor_type, id }: Address<'_>) -> Self {
        Self(xxh3_64_with_seed(id.as_bytes(), xxh3_64(actor_type.as_bytes())) as u32)
    }
}

/// A request's key, the batch that admitted it, its outcome if it has ended, and whether an operator gave it that.
pub fn decode_request(record: &[u8]) -> Option<(KeyDigest, BatchIndex, Option<Outcome>, bool)> {
    let (key, admitted, outcome, is_decision) = postcard::from_bytes(record).ok()?;
    Some((KeyDigest(key), admitted, outcome, is_decision))
}

/// The actor and method that a request calls, if its record says.
pub fn decode_handler(record: &[u8]) -> Option<(ActorId, String)> {
    type State = ([u8; size_of::<KeyDigest>()], BatchIndex, Option<Outcome>, bool);
    Admissions::decode(postcard::take_from_bytes::<State>(record).ok()?.1)
}

/// The key under which the [ends](Event::is_end) of all actors of a name are kept. Unlike events, those are found at once, and for good.
pub fn key_of_ends(actor: &ActorId) -> KeyDigest {
    let name = postcard::to_extend(&("ends", actor), Vec::new()).expect("a name encodes");
    KeyDigest(*Hash::of(&name).0.first_chunk().expect("a hash is longer"))
}

/// An end, as it is kept under its key.
pub struct EndRecord<'a> {
    /// The time of its batch.
    pub time: Time,
    /// Its position there.
    pub position: u32,
    /// Any stamp, and then its data.
    pub data: &'a [u8],
    /// Its [crank](Event::crank).
    pub crank: u64,
    /// Where it counts, if it was published late.
    pub backdate: Option<Backdate>,
}

/// The end in a record, if that is of one with this key.
pub fn decode_end(record: &[u8], key: KeyDigest) -> Option<EndRecord<'_>> {
    let ((time, position, data), rest) =
        postcard::take_from_bytes(record.strip_prefix(&key.0)?).ok()?;
    // Format 7 kept no more.
    let (crank, backdate) = postcard::from_bytes(rest).unwrap_or((Event::NO_CRANK, None));
    Some(EndRecord { time, position, data, crank, backdate })
}

/// The event in a record.
pub fn decode_event(record: &[u8]) -> Option<Event> {
    let (event, crank, request) = postcard::from_bytes(EventStamp::split(record).1).ok()?;
    Some(Event { crank, request, ..event })
}
