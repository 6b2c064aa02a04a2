//! Looking in a kernel's history for the messages of a peer's lost batches that its state has forgotten.
//!
//! No bounded state can name all the requests that any number of lost batches have passed on. But the peer's history has every
//! packet that it took in. So a reopened kernel names the requests that it would have to write off, and asks which of them are in
//! the forgotten frames. The peer's node answers, not its kernel. The answer is logged like any packet, so replicas agree.
//!
//! A *census* names no suspects, and asks for all that a few of the frames were for. The [reopened kernel](crate::recovery::census) then
//! also knows the requests that have no work left there, should their clients send them again. It may ask for the calls in those frames too.
//! The answer then covers only the latest frames, as far as their calls fit into one packet.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::api::rules::PACKET_BYTES_MAX;
use crate::collections::encoding::{append, decode, take};
use crate::messages::message::{Body, Message};
use crate::streams::era::Tally;
use crate::streams::evidence::{ENTRIES_MAX, Sign};
use crate::streams::parcel::Frame;
use crate::{Batch, BatchIndex, Era, Input, KernelId, Packet};

/// Some frames of a reopened kernel that a peer has taken in, and could not name.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unnamed {
    pub after: u64,
    pub last: u64,
    /// By number, the checksums of those that surviving batches have made. The peer may have had others in their place.
    pub own: BTreeMap<u64, u64>,
    /// The era of the last surviving batch.
    pub era: Era,
    /// No batch before this has made any of them.
    pub since: BatchIndex,
}

/// The reopened kernel's era, the frames, and the suspects.
type Question = (Era, Unnamed, BTreeSet<Sign>);

/// A hash of the question, and the suspects that were found. Nothing, if some of the frames were not.
/// A census then gives what it has found, and [`Sign::ANY`].
pub(crate) type Finding = (u64, Option<BTreeSet<Sign>>);

/// What follows a finding, if the question had [`Sign::CALLS`].
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Calls {
    /// The frames up to this number were left for the next question.
    pub after: u64,
    pub by_number: BTreeMap<u64, Message>,
}

/// What a call takes in an answer besides its letter, at most.
const CALL_BYTES: usize = 48;

/// A reopened kernel's question to a peer's history, and how far that has been read.
#[derive(Debug, Clone, PartialEq)]
pub struct Search {
    asker: KernelId,
    question: u64,
    unnamed: Unnamed,
    suspects: BTreeSet<Sign>,
    found: BTreeSet<Sign>,
    calls: Calls,
    calls_bytes: usize,
    /// The stretches of numbers that are still to be seen, each from its first to its last.
    unseen: Vec<(u64, u64)>,
    /// It has read back to where the stream had not reached these frames.
    has_passed: bool,
}

impl Search {
    /// The search that a packet asks for, if it does.
    pub fn asked_by(packet: &Packet) -> Option<Self> {
        (packet.is_search() && packet.probe).then_some(())?;
        let (_, unnamed, suspects) = decode::<Question>(&packet.messages)?;
        let unseen = vec![(unnamed.after.checked_add(1)?, unnamed.last)];
        let (asker, question, found) = (packet.from, xxh3_64(&packet.messages), BTreeSet::new());
        let (calls, calls_bytes, has_passed) = Default::default();
        Some(Self {
            asker,
            question,
            unnamed,
            suspects,
            found,
            calls,
            calls_bytes,
            unseen,
            has_passed,
        })
    }

    /// The kernel that asks.
    pub fn asker(&self) -> KernelId {
        self.asker
    }

    /// Whether the two are for one question.
    pub fn asks_the_same(&self, other: &Self) -> bool {
        (self.asker, self.question) == (other.asker, other.question)
    }

    /// Whether it asks for the frames just before those of another, so that no later batches need be read.
    pub fn goes_on_from(&self, other: &Self) -> bool {
        self.is_census()
            && other.unseen.is_empty()
            && (self.asker, self.unnamed.last) == (other.asker, other.unnamed.after)
    }

    fn is_census(&self) -> bool {
        self.suspects.contains(&Sign::ANY)
    }

    /// Reads the stretch of history before the last that it has read. `heard` is the asker's latest batch before that stretch.
    pub fn read(&mut self, heard: Option<(Era, BatchIndex)>, batches: impl Iterator<Item = Batch>) {
        let (mut era, _) = heard.unwrap_or_default();
        for input in batches.flat_map(|batch| batch.inputs) {
            let Input::Packet(packet) = input else { continue };
            if packet.from == self.asker && packet.era >= era {
                era = packet.era;
                self.read_packet(&packet);
            }
        }
        self.has_passed = heard.is_none_or(|(_, batch)| batch < self.unnamed.since);
    }

    /// Whether earlier batches are of no use to it.
    pub fn is_over(&self) -> bool {
        self.unseen.is_empty() || self.has_passed
    }

    /// What the [answer](Packet::with_finding) carries. Unless all the frames were seen, it clears no request.
    pub fn finding(&self) -> Bytes {
        let mut bytes = Vec::new();
        let found = match (self.unseen.is_empty(), self.is_census()) {
            (true, _) => Some(self.found.clone()),
            (false, true) => Some(&self.found | &self.suspects),
            (false, false) => None,
        };
        append(&mut bytes, &(self.question, found));
        if self.suspects.contains(&Sign::CALLS) {
            append(&mut bytes, &self.calls);
        }
        bytes.into()
    }

    fn read_packet(&mut self, packet: &Packet) {
        if packet.is_tally() && !packet.is_search() && !packet.probe {
            // It names the frames that the history has lost.
            let tally = take::<(Era, Tally)>(&packet.messages);
            for (number, sign) in tally.into_iter().flat_map(|((_, it), _)| it.testimony.lost) {
                self.note(packet.era, number, sign);
            }
        }
        for (number, bytes) in packet.frames() {
            let Some(frame) = decode::<Frame>(bytes) else { continue };
            let Ok(sign) = Sign::of_frame(&frame) else { continue };
            let is_own = self.unnamed.own.get(&number) == Some(&frame.checksum());
            self.note(packet.era, number, sign.filter(|_| !is_own));
            if self.is_census() && !is_own {
                self.note(packet.era, number, Sign::of_undo_in(&frame).ok().flatten());
                frame.message().into_iter().for_each(|message| self.keep_call(number, message));
            }
        }
    }

    /// Keeps a call if calls are asked for, and gives up the earliest frames if they no longer fit.
    fn keep_call(&mut self, number: u64, message: &Message) {
        let is_call = |body| matches!(body, Body::Start(start) if !start.is_between_parts());
        if !self.suspects.contains(&Sign::CALLS)
            || !(self.unnamed.after + 1..=self.unnamed.last).contains(&number)
            || self.calls.by_number.contains_key(&number)
            || !message.open().is_ok_and(|letter| is_call(letter.body))
        {
            return;
        }
        self.calls_bytes += CALL_BYTES + message.letter.len();
        self.calls.by_number.insert(number, message.clone());
        while self.calls_bytes > PACKET_BYTES_MAX && self.calls.by_number.len() > 1 {
            let (earliest, call) = self.calls.by_number.pop_first().expect("there are several");
            self.calls_bytes -= CALL_BYTES + call.letter.len();
            (self.unnamed.after, self.calls.after) = (earliest, earliest);
            self.unseen.retain(|&(_, last)| last > earliest);
            self.unseen.iter_mut().take(1).for_each(|it| it.0 = it.0.max(earliest + 1));
        }
    }

    fn note(&mut self, era: Era, number: u64, sign: Option<Sign>) {
        if self.unnamed.after < number && number <= self.unnamed.last {
            let sign = sign.filter(|it| self.is_census() || self.suspects.contains(it));
            self.found.extend(sign);
            // A reopening that was lost may have sent its own frame again, though the peer had taken another for that number.
            let own = &self.unnamed.own;
            if era <= self.unnamed.era || (own.len() < ENTRIES_MAX && !own.contains_key(&number)) {
                self.see(number);
            }
        }
    }

    fn see(&mut self, number: u64) {
        let at = self.unseen.partition_point(|(_, last)| *last < number);
        if let Some(&(first, last)) = self.unseen.get(at).filter(|(first, _)| *first <= number) {
            let before = (first < number).then(|| (first, number - 1));
            let after = (number < last).then(|| (number + 1, last));
            self.unseen.splice(at..=at, before.into_iter().chain(after));
        }
    }
}
