//! Calls to the world outside, from the crank that makes one to the input that answers it.
//!
//! A kernel only keeps the list. Whoever leads it makes the calls once they have passed the gate, and logs what came
//! of each. The first answer in the log takes the call off the list and is the only one that counts, so an actor gets
//! exactly one however many leaders have tried, and a replay gets the same one without calling anybody.

use bytes::Bytes;
use crank_abi::{Failure, FailureKind, VatId};
use serde::{Deserialize, Serialize};

use crate::chain::Link;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::crank::Crank;
use crate::encoding::{Word, decode_own, encode};
use crate::message::{Body, Handle, Lane, Letter, Message, Sender, Verdict, Waiter};
use crate::rules::{FETCH_ENTRY_BYTES, OPEN_FETCH_BYTES_MAX};
use crate::state::State;
use crate::stored::Stored;
use crate::table::Table;
use crate::work::Work;
use crate::{DeliveryId, Fault, Source};

/// Names one call for good, among those of all kernels and clusters. It is the call's idempotency key, and follows
/// from its task's lineage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FetchKey(pub [u8; 16]);

/// A call that is to be made.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    /// Its name.
    pub key: FetchKey,
    /// The crank that asked for it.
    pub delivery: DeliveryId,
    /// The app whose code did.
    pub app: String,
    /// A [`crank_abi::HttpRequest`] as CBOR, unless the guest is at fault.
    pub request: Bytes,
}

/// What came of a call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetched {
    /// The call.
    pub key: FetchKey,
    /// A [`crank_abi::HttpAnswer`], as CBOR.
    pub answer: Bytes,
    /// Whether it may have changed anything outside. If so, its task can fail cleanly only with an undo.
    pub effects: bool,
}

/// The calls that have no answer yet, each with who waits for it.
pub(crate) struct Fetches {
    open: Table<FetchKey, Stored>,
    /// Of them all. It follows from them, so it is not saved.
    weight: u64,
}

type Open = (Fetch, VatId, Waiter);

impl Fetches {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let open = Table::restore(Section::Fetches, saved)?;
        Ok(Self { weight: open.range(..).map(|(_, call)| weight(call)).sum(), open })
    }

    /// Who waits for each.
    pub fn handles(&self) -> Result<Vec<Handle>, Fault> {
        let handle = |(_, vat, waiter): Open| Handle { vat, waiter };
        self.open.range(..).map(|(_, call)| decode_own(call.read()?).map(handle)).collect()
    }

    pub fn all(&self) -> Result<Vec<Fetch>, Fault> {
        self.open.range(..).map(|(_, call)| Ok(decode_own::<Open>(call.read()?)?.0)).collect()
    }
}

fn weight(call: &Stored) -> u64 {
    FETCH_ENTRY_BYTES + call.len() as u64
}

impl FetchKey {
    pub(crate) fn of(parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        parts.iter().for_each(|part| _ = hasher.update(part));
        Self(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer than a key"))
    }
}

impl Crank<'_> {
    /// Lists a call of a crank that is being committed, or fails it if too many are open.
    pub fn open_fetch(&mut self, mut fetch: Fetch, waiter: Waiter) -> Result<(), Fault> {
        // After a reopening one message may run twice, and each of its tasks needs an answer.
        while self.state.fetches.open.contains(&fetch.key) {
            fetch.key = FetchKey::of(&[&fetch.key.0]);
        }
        let call = Stored::new(encode(&mut self.work.scratch, &(&fetch, self.vat, waiter)));
        self.work.chain.add(Link::Message, &(self.vat, Word(call.checksum())));
        let fetches = &mut self.state.fetches;
        if fetches.weight + weight(&call) > OPEN_FETCH_BYTES_MAX {
            let words = "not sent: this kernel has too many calls to the outside under way";
            let failure = Failure::new(FailureKind::Unsent, words);
            let refusal = self.alarm(Body::Reply(waiter, Verdict::Failed(failure)));
            return self.post(refusal);
        }
        fetches.weight += weight(&call);
        fetches.open.insert(fetch.key, call);
        self.observe(|trace| trace.fetches.push(fetch.clone()));
        self.work.fetches.push(fetch);
        Ok(())
    }
}

impl State {
    /// Sends an answer on to its task, unless another came first.
    pub fn take_fetched(&mut self, fetched: &Fetched, work: &mut Work) -> Result<(), Fault> {
        let Some(call) = self.fetches.open.remove(&fetched.key) else { return Ok(()) };
        self.fetches.weight -= weight(&call);
        let (fetch, vat, waiter): Open = decode_own(call.read()?)?;
        let verdict = Verdict::Returned { result: &fetched.answer, effects: fetched.effects };
        let letter =
            Letter { source: Source::Delivery(fetch.delivery), body: Body::Reply(waiter, verdict) };
        let lane = Lane { to: vat, from: Sender::Clock };
        self.mail.post(Message::new(lane, &letter, &mut work.scratch));
        Ok(())
    }
}

impl Part for Fetches {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.open.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { open, weight } = self;
        open.list(listing);
        listing.unsaved("Fetches::weight", || weight);
    }
}

/// It prints as a UUID of version 4, which is what most servers want of an idempotency key.
impl std::fmt::Display for FetchKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut bytes = self.0;
        (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
        (0..).zip(bytes).try_for_each(|(at, byte)| {
            write!(formatter, "{}{byte:02x}", if matches!(at, 4 | 6 | 8 | 10) { "-" } else { "" })
        })
    }
}
