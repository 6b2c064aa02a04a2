//! Calls to the world outside, from the crank that makes one to the input that answers it.
//!
//! A kernel only keeps the list. Whoever leads it makes the calls once they have passed the gate, and logs what came
//! of each. The first answer in the log takes the call off the list and is the only one that counts, so an actor gets
//! exactly one however many leaders have tried, and a replay gets the same one without calling anybody.
//!
//! The list has a bound. A call beyond it fails unsent only if it is the first thing that a client's request does. Any
//! other waits for room, since to fail it could leave a request half done through no fault of its own.
//! Some more room is kept for servers that have few calls, so that one which is slow shuts out no other.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::admission::usage::Usage;
use crate::api::fault::decode_own;
use crate::api::origin::Origin;
use crate::api::rules::{
    FETCH_ENTRY_BYTES, OPEN_FETCH_BYTES_MAX, SERVER_FETCH_BYTES, SMALL_REQUEST_BYTES,
    SPARE_FETCH_BYTES,
};
use crate::checkpoint::stored::Stored;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::encoding::{append, encode, take};
use crate::messages::message::{Handle, Waiter};
use crate::outside::servers::Servers;
use crate::{BatchIndex, Fault, Fetch, FetchKey, Requester};

/// The calls that have no answer yet, each with who waits for it.
pub(crate) struct Fetches {
    open: Table<FetchKey, Stored>,
    /// Those for which the list has no room yet, and those that are [withheld](crate::crank::withheld_calls).
    waiting: Table<Turn, (Origin, Stored)>,
    /// Of those that are open, of those that wait, and of all. These follow from the calls, so they are not saved.
    weight: u64,
    usage: Usage,
    servers: Servers,
}

pub(crate) type Open = (Fetch, VatId, Waiter);

/// Undos go first, and then the calls of requests that held little, so that nobody waits for all of a flood.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Turn {
    is_ordinary: bool,
    /// The logarithm of what its request held.
    size: u32,
    number: u64,
}

impl Turn {
    /// The turn of a withheld call, by its incident. It is behind all others, and never comes.
    fn withheld(number: u64) -> Self {
        Self { is_ordinary: true, size: u32::MAX, number }
    }
}

impl Fetches {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let open = Table::restore(Section::Fetches, saved)?;
        let waiting = Table::<Turn, (Origin, Stored)>::restore(Section::WaitingFetches, saved)?;
        let mut usage = Usage::new();
        waiting.range(..).for_each(|(_, (origin, call))| usage.add(*origin, call.len() as u64));
        let weight = open.range(..).map(|(_, call)| weight(call)).sum();
        let mut servers = Servers::default();
        open.range(..).for_each(|(_, call)| servers.add(call));
        waiting.range(..).for_each(|(_, (_, call))| servers.add(call));
        Ok(Self { open, waiting, weight, usage, servers })
    }

    pub fn usage(&self) -> &Usage {
        &self.usage
    }

    /// Who waits for each.
    pub fn handles(&self) -> Result<Vec<Handle>, Fault> {
        Ok(self.calls()?.into_iter().map(|(_, vat, waiter)| Handle { vat, waiter }).collect())
    }

    /// Those that are open, wait or are withheld.
    pub fn calls(&self) -> Result<Vec<Open>, Fault> {
        let waiting = self.waiting.range(..).map(|(_, (_, call))| call);
        let calls = self.open.range(..).map(|(_, call)| call).chain(waiting);
        calls.map(read_call).collect()
    }

    /// Takes out some of those that are open or wait for room.
    pub fn take_if(&mut self, is_wanted: impl Fn(&Fetch) -> bool) -> Result<Vec<Open>, Fault> {
        let mut taken = Vec::new();
        for fetch in self.all()?.into_iter().filter(&is_wanted) {
            taken.extend(self.close(fetch.key)?);
        }
        let in_line = self.waiting.range(..Turn::withheld(0));
        let in_line = in_line.map(|(turn, (_, call))| Ok((*turn, read_call(call)?)));
        for (turn, call) in in_line.collect::<Result<Vec<_>, Fault>>()? {
            if is_wanted(&call.0) {
                self.leave_line(turn);
                taken.push(call);
            }
        }
        Ok(taken)
    }

    pub fn all(&self) -> Result<Vec<Fetch>, Fault> {
        self.open.range(..).map(|(_, call)| Ok(read_call(call)?.0)).collect()
    }

    /// After a reopening one message may run twice, and each of its tasks needs an answer.
    pub fn unused(&self, mut key: FetchKey) -> FetchKey {
        while self.open.contains(&key) {
            key = FetchKey::of(&[&key.0]);
        }
        key
    }

    fn has_room_for(&self, origin: Origin, call: &Stored) -> bool {
        self.weight + weight(call) <= OPEN_FETCH_BYTES_MAX * (1 + u64::from(origin.is_undo))
    }

    /// A large call would wait for ever if small ones could take each bit of room as it comes free.
    pub fn may_open(&self, origin: Origin, call: &Stored) -> bool {
        let is_next = self.next_turn().is_none_or(|first| first.is_ordinary && origin.is_undo);
        is_next && self.has_room_for(origin, call)
    }

    /// Whether a call may pass those that wait, because its server has few. The rest of the second bound stays for undos.
    pub fn has_spare_room_for(&self, call: &Stored) -> bool {
        self.weight + weight(call) <= OPEN_FETCH_BYTES_MAX + SPARE_FETCH_BYTES
            && self.servers.weight_with(call) <= SERVER_FETCH_BYTES
    }

    /// Has a call wait for room.
    pub fn line_up(&mut self, (origin, call): (Origin, Stored), size: u32, number: u64) {
        self.usage.add(origin, call.len() as u64);
        self.servers.add(&call);
        self.waiting.insert(Turn { is_ordinary: !origin.is_undo, size, number }, (origin, call));
    }

    fn next_turn(&self) -> Option<Turn> {
        self.waiting.first().copied().filter(|turn| *turn < Turn::withheld(0))
    }

    fn leave_line(&mut self, turn: Turn) -> (Origin, Stored) {
        let (origin, call) = self.waiting.remove(&turn).expect("a call has this turn");
        self.usage.remove(origin, call.len() as u64);
        self.servers.remove(&call);
        (origin, call)
    }

    pub fn withhold(&mut self, (origin, call): (Origin, Stored), incident: u64) {
        self.usage.add(origin, call.len() as u64);
        self.servers.add(&call);
        self.waiting.insert(Turn::withheld(incident), (origin, call));
    }

    pub fn is_withheld(&self, incident: u64) -> bool {
        self.waiting.contains(&Turn::withheld(incident))
    }

    /// The incidents of all withheld calls.
    pub fn withheld(&self) -> Vec<u64> {
        self.waiting.range(Turn::withheld(0)..).map(|(turn, _)| turn.number).collect()
    }

    /// The keys of those that are open or withheld.
    pub fn keys(&self) -> Result<Vec<FetchKey>, Fault> {
        let withheld = self.waiting.range(Turn::withheld(0)..);
        let withheld = withheld.map(|(_, (_, call))| Ok(read_call(call)?.0.key));
        self.open.range(..).map(|(key, _)| Ok(*key)).chain(withheld).collect()
    }

    /// The incident of the withheld call that has this key, if there is one.
    pub fn withheld_under(&self, key: FetchKey) -> Result<Option<u64>, Fault> {
        for (turn, (_, call)) in self.waiting.range(Turn::withheld(0)..) {
            if read_call(call)?.0.key == key {
                return Ok(Some(turn.number));
            }
        }
        Ok(None)
    }

    /// Has a withheld call wait only for room.
    pub fn release_withheld(&mut self, incident: u64) {
        let call = self.leave_line(Turn::withheld(incident));
        self.line_up(call, SMALL_REQUEST_BYTES.ilog2(), incident);
    }

    pub fn close_withheld(&mut self, incident: u64) -> Result<Open, Fault> {
        read_call(&self.leave_line(Turn::withheld(incident)).1)
    }

    /// Takes out a call, if it is open.
    pub fn close(&mut self, key: FetchKey) -> Result<Option<Open>, Fault> {
        let Some(call) = self.open.remove(&key) else { return Ok(None) };
        self.weight -= weight(&call);
        self.servers.remove(&call);
        read_call(&call).map(Some)
    }

    pub fn open(&mut self, fetch: Fetch, call: Stored, opened: &mut Vec<Fetch>) {
        self.weight += weight(&call);
        self.servers.add(&call);
        self.open.insert(fetch.key, call);
        opened.push(fetch);
    }

    /// Opens as many of the waiting calls as there is room for.
    pub fn open_waiting(
        &mut self,
        batch: BatchIndex,
        opened: &mut Vec<Fetch>,
    ) -> Result<(), Fault> {
        while let Some(turn) = self.next_turn()
            && self.waiting.get(&turn).is_some_and(|(of, call)| self.has_room_for(*of, call))
        {
            let (origin, call) = self.leave_line(turn);
            let (fetch, vat, waiter) = read_call(&call)?;
            let requester = Requester::of(origin);
            let fetch = Fetch { key: self.unused(fetch.key), opened: batch, requester, ..fetch };
            let call = store_call(&mut Vec::new(), (&fetch, vat, waiter));
            self.open(fetch, call, opened);
        }
        Ok(())
    }
}

/// A call's delay follows the rest, if it has one. Format 7 had none.
pub(crate) fn store_call(scratch: &mut Vec<u8>, call: (&Fetch, VatId, Waiter)) -> Stored {
    encode(scratch, &call);
    if call.0.delay_ms > 0 {
        append(scratch, &call.0.delay_ms);
    }
    Stored::new(&scratch[..])
}

pub(super) fn read_call(call: &Stored) -> Result<Open, Fault> {
    let damaged = || Fault::Damaged("not a valid call to the outside".into());
    let (mut open, rest) = take::<Open>(call.read()?).ok_or_else(damaged)?;
    if !rest.is_empty() {
        open.0.delay_ms = decode_own(rest)?;
    }
    Ok(open)
}

pub(super) fn weight(call: &Stored) -> u64 {
    FETCH_ENTRY_BYTES + call.len() as u64
}

impl Part for Fetches {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.open.checkpoint(delta);
        self.waiting.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { open, waiting, weight, usage, servers } = self;
        open.list(listing);
        waiting.list(listing);
        listing.unsaved("Fetches::usage", || usage.describe());
        listing.unsaved("Fetches::weight", || weight);
        listing.unsaved("Fetches::servers", || servers);
    }
}
