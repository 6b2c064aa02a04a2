//! What the peers of a reopened kernel can say of its lost batches, from their [recent](crate::streams::recent) messages.
//!
//! They name the requests for which those batches sent something, and the calls whose replies those batches may have had.
//! That tells the work that may be done twice from the work that only happened to be in flight. What a peer has
//! forgotten is [looked for in its history](crate::streams::search).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::api::origin::Account;
use crate::collections::encoding::encode;
use crate::messages::lineage::Lineage;
use crate::messages::message::{Body, Handle, Message};
use crate::streams::parcel::Frame;
use crate::streams::search::Unnamed;
use crate::{BatchIndex, Era, Fault, KernelId, Time};

/// The most entries of each list of a testimony or a search, which must fit into one packet.
pub(crate) const ENTRIES_MAX: usize = 6000;

/// A short hash of a request or of a call. Two that collide only cast suspicion on each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sign(u64);

/// What one peer has of the frames that the reopened kernel's surviving batches know nothing of.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Testimony {
    /// By number, the checksums of the frames that it has taken in and whose acks do not survive.
    pub checksums: BTreeMap<u64, u64>,
    /// The requests and the answered calls in those and all later frames, each with the number of its last.
    pub sent: Vec<(Sign, u64)>,
    /// The number of the last frame that is missing from `sent`, and a time by which that had left.
    pub missing: (u64, Time),
    /// The number of the last frame that only its own lost batches had.
    pub skipped: u64,
    /// By number, what its own frames were for that only the lost batches took in. The reopened kernel's history then has that
    /// in their place, should the peer lose them too.
    pub lost: Vec<(u64, Option<Sign>)>,
    /// The calls whose handles were in its own frames. Nothing if it cannot name them all.
    pub answered: Option<Vec<Sign>>,
}

/// The testimonies so far.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Evidence {
    sent: BTreeSet<Sign>,
    answered: BTreeSet<Sign>,
    /// Any call may have been answered.
    pub lacks_answers: bool,
    /// The era of the last surviving batch.
    pub era: Era,
    /// By peer, the frames that only its history can name, and a time by which they had left.
    pub unnamed: BTreeMap<KernelId, (Unnamed, Time)>,
    /// What those histories are being searched for, and what they have been.
    pub suspects: BTreeSet<Sign>,
    pub searched: BTreeSet<Sign>,
    /// The requests that may come again from the peers. Lost batches may have passed them on, though they have no work here.
    pub expected: BTreeSet<Sign>,
    /// Until this time, lost batches may have sent what nobody can name.
    pub unnamed_until: Option<Time>,
    /// The messages of surviving batches that never left, and under whose numbers a peer has others.
    pub displaced: Vec<Message>,
}

impl Sign {
    /// Stands for every sign, and is no hash.
    pub const ANY: Self = Self(u64::MAX);
    /// Asks a census for the calls themselves, and is no hash either.
    pub const CALLS: Self = Self(u64::MAX - 1);

    pub fn of(value: &impl Serialize) -> Self {
        Self(xxh3_64(encode(&mut Vec::new(), value)) >> 8)
    }

    /// Signs are stored, and cannot be converted. So this hashes the bare fields, however an account is encoded.
    pub fn of_request(Account { principal, method, actor, request }: Account) -> Self {
        Self::of(&(principal, method, actor, request))
    }

    /// Of the undos and repairs of a request.
    pub fn of_undo(account: Account) -> Self {
        Self::of(&("undo", Self::of_request(account)))
    }

    /// Counts as searched once no more is asked of that peer in a census.
    pub fn of_census(peer: KernelId) -> Self {
        Self::of(&("census", peer))
    }

    pub fn of_message(lineage: Lineage) -> Self {
        Self::of(&("message", lineage.to_bytes()))
    }

    /// Nothing unless the frame is part of an undo or a repair.
    pub fn of_undo_in(frame: &Frame) -> Result<Option<Self>, Fault> {
        let Some(message) = frame.message() else { return Ok(None) };
        let Body::Start(start) = message.open()?.body else { return Ok(None) };
        Ok(start.origin.is_undo.then(|| Self::of_undo(start.origin.account)))
    }

    pub fn of_call(handle: &Handle) -> Self {
        Self::of(handle)
    }

    /// Of the request that a frame is for, or of the call that it answers.
    pub fn of_frame(frame: &Frame) -> Result<Option<Self>, Fault> {
        let Some(message) = frame.message() else { return Ok(None) };
        Ok(match message.open()?.body {
            Body::Start(start) => Some(Self::of_request(start.origin.account)),
            Body::Reply(waiter, _) => Some(Self::of_call(&Handle { vat: message.lane.to, waiter })),
            Body::Wake(..) | Body::Cancel(_) => None,
        })
    }

    pub fn all_of(account: Account, handles: &[Handle]) -> impl Iterator<Item = Self> {
        [Self::of_request(account)].into_iter().chain(handles.iter().map(Self::of_call))
    }
}

impl Evidence {
    /// The requests that may come again, and of which no peer has named a message.
    pub fn expected_and_unsent(&self) -> impl Iterator<Item = Sign> {
        self.expected.difference(&self.sent).copied()
    }

    /// Adds the testimony of a peer whose frames from `first_orphan` on are from lost batches. `own` are the surviving batches'
    /// frames after `acked`, and no batch before `since` has made one.
    pub fn add(
        &mut self,
        (peer, testimony): (KernelId, Testimony),
        (acked, since, own): (u64, BatchIndex, &[(u64, Frame)]),
        first_orphan: u64,
    ) {
        let Testimony { sent, missing: (last, until), skipped, answered, .. } = testimony;
        self.sent.extend(sent.into_iter().filter(|it| it.1 >= first_orphan).map(|it| it.0));
        if last >= first_orphan {
            // What only the peer has lost need not be found.
            let after = if skipped < first_orphan { acked.max(skipped) } else { acked };
            let own = own.iter().take(ENTRIES_MAX).map(|it| (it.0, it.1.checksum())).collect();
            let unnamed = Unnamed { after, last, own, era: self.era, since };
            let known = self.unnamed.entry(peer).or_insert((unnamed, until));
            (known.0.last, known.1) = (known.0.last.max(last), known.1.max(until));
        }
        self.lacks_answers |= answered.is_none();
        self.answered.extend(answered.into_iter().flatten());
    }

    /// Whether a peer has a message that lost batches sent for a request, or their reply to one of these calls.
    pub fn has_trace_of(&self, account: Account, handles: &[Handle]) -> bool {
        Sign::all_of(account, handles).any(|sign| self.sent.contains(&sign))
    }

    /// Whether a peer has an undo or a repair that they sent for a request.
    pub fn has_undo_of(&self, account: Account) -> bool {
        self.sent.contains(&Sign::of_undo(account))
    }

    /// All that the peers have named of what they sent.
    pub fn traces(&self) -> impl Iterator<Item = Sign> {
        self.sent.iter().copied()
    }

    pub fn add_traces(&mut self, signs: impl Iterator<Item = Sign>) {
        self.sent.extend(signs);
    }

    /// Those of the expected requests that lost batches may have passed on.
    pub fn expected_and_passed_on(&self) -> impl Iterator<Item = Sign> {
        let may_be_sent = |it: &Sign| self.unnamed_until.is_some() || self.sent.contains(it);
        self.expected.iter().copied().filter(may_be_sent)
    }

    /// Takes what a peer's history has of the suspects, or else that it lacks some of the frames.
    pub fn add_finding(&mut self, peer: KernelId, found: Option<BTreeSet<Sign>>) {
        match found {
            Some(found) => self.sent.extend(found),
            None => {
                let until = self.unnamed.remove(&peer).map(|it| it.1);
                self.unnamed_until = self.unnamed_until.max(until);
            }
        }
    }

    /// Whether a peer may have given lost batches the reply to a call, or the call itself.
    pub fn may_have_answered(&self, handle: Handle) -> bool {
        self.lacks_answers || self.answered.contains(&Sign::of_call(&handle))
    }
}

#[test]
fn signs_that_format_5_has_stored_still_name_their_requests() {
    let (principal, method, actor, request) = ([1, 2, 3, 4], [5, 6], [7, 8], [9, 10, 11, 200]);
    let stored = Sign::of(&crank_format_5::id::Account { principal, method, actor, request });
    assert_eq!(Sign::of_request(Account { principal, method, actor, request }), stored);
}
