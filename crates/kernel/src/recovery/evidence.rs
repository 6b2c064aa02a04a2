//! What the peers of a reopened kernel can say of its lost batches, from their [recent](crate::recovery::recent) messages.
//!
//! They name the requests for which those batches sent something, and the calls whose replies those batches may have had.
//! That tells the work that may be done twice from the work that only happened to be in flight. What a peer has
//! forgotten is [looked for in its history](crate::recovery::search).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::api::origin::Account;
use crate::collections::encoding::encode;
use crate::queue::message::{Body, Handle, Message};
use crate::recovery::recent::Way;
use crate::recovery::roll_call::handle_in;
use crate::recovery::search::Unnamed;
use crate::state::State;
use crate::streams::parcel::Frame;
use crate::{BatchIndex, Era, Fault, KernelId, StreamPosition, Time};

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
    sent: Vec<(Sign, u64)>,
    /// The number of the last frame that is missing from `sent`, and a time by which that had left.
    missing: (u64, Time),
    /// The number of the last frame that only its own lost batches had.
    skipped: u64,
    /// By number, what its own frames were for that only the lost batches took in. The reopened kernel's history then has that
    /// in their place, should the peer lose them too.
    pub lost: Vec<(u64, Option<Sign>)>,
    /// The calls whose handles were in its own frames. Nothing if it cannot name them all.
    answered: Option<Vec<Sign>>,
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
    fn of(value: &impl Serialize) -> Self {
        Self(xxh3_64(encode(&mut Vec::new(), value)) >> 8)
    }

    pub fn of_request(account: Account) -> Self {
        Self::of(&account)
    }

    /// Of the request that a frame is for, or of the call that it answers.
    pub fn of_frame(frame: &Frame) -> Result<Option<Self>, Fault> {
        let Some(message) = frame.message() else { return Ok(None) };
        Ok(match message.open()?.body {
            Body::Start(start) => Some(Self::of(&start.origin.account)),
            Body::Reply(waiter, _) => Some(Self::of(&Handle { vat: message.lane.to, waiter })),
            Body::Wake(..) => None,
        })
    }

    fn all_of(account: Account, handles: &[Handle]) -> impl Iterator<Item = Self> {
        [Self::of(&account)].into_iter().chain(handles.iter().map(Self::of))
    }
}

impl Evidence {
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
        self.lacks_answers || self.answered.contains(&Sign::of(&handle))
    }
}

impl State {
    /// Answers a reopened kernel whose streams with this one stand as given.
    pub fn testify(&self, peer: KernelId, theirs: StreamPosition) -> Result<Testimony, Fault> {
        let streams = &self.mail.streams;
        let mut missing = streams.recent.missing_from(peer);
        let (mut checksums, mut sent) = (BTreeMap::new(), BTreeMap::new());
        for (number, frame) in streams.recent.frames(peer, Way::In, theirs.acked)?.iter().rev() {
            if *number <= theirs.sent && checksums.len() < ENTRIES_MAX {
                checksums.insert(*number, frame.checksum());
            }
            let Some(sign) = Sign::of_frame(frame)? else { continue };
            if sent.len() < ENTRIES_MAX {
                sent.entry(sign).or_insert(*number);
            } else if !sent.contains_key(&sign) && *number > missing.0 {
                missing = (*number, Time(u64::MAX));
            }
        }

        let mut answered = Vec::new();
        for message in streams.sent_to(peer, theirs.received)? {
            let handle = handle_in(&message)?.filter(|it| self.mail.slots.owner(it.vat) == peer);
            answered.extend(handle.as_ref().map(Sign::of));
        }
        let is_whole = answered.len() <= ENTRIES_MAX
            && streams.recent.last_forgotten(peer, Way::Out) <= theirs.received;
        let (sent, answered) = (sent.into_iter().collect(), is_whole.then_some(answered));
        let (skipped, mut lost) = (streams.recent.last_skipped(peer), Vec::new());
        let frames = streams.recent.frames(peer, Way::Out, theirs.received)?;
        for (number, frame) in frames.iter().rev().take(ENTRIES_MAX) {
            lost.push((*number, Sign::of_frame(frame)?));
        }
        Ok(Testimony { checksums, sent, missing, skipped, lost, answered })
    }

    /// The requests of the messages that a peer has not acknowledged.
    pub fn requests_under_way(&self, peer: KernelId) -> Result<Vec<Sign>, Fault> {
        let (streams, mut signs) = (&self.mail.streams, Vec::new());
        for message in streams.sent_to(peer, streams.position_with(peer).acked)? {
            if let Body::Start(start) = message.open()?.body {
                signs.push(Sign::of_request(start.origin.account));
            }
        }
        Ok(signs)
    }

    /// A page of the requests that may reach a reopened kernel again from here, also by way of others that have lost batches.
    pub fn requests_to_expect(&self, after: Option<Sign>) -> Result<Vec<Sign>, Fault> {
        let mut signs = self.eras.repeated.clone();
        for peer in self.peers() {
            signs.extend(self.requests_under_way(peer)?);
        }
        if self.eras.is_reconciling() {
            let unknown = Evidence { lacks_answers: true, ..Evidence::default() };
            let requests = self.requests_in_reach(&unknown, self.head.time)?;
            signs.extend(requests.into_keys().map(Sign::of_request));
        }
        Ok(signs.into_iter().filter(|it| Some(*it) > after).take(ENTRIES_MAX).collect())
    }

    /// Chooses what the histories are to be searched for next, and says whether there is anything.
    pub fn choose_suspects(&mut self) -> Result<bool, Fault> {
        let evidence = &mut self.eras.evidence;
        evidence.searched.append(&mut evidence.suspects);
        // Alarms that fall due from now on would keep the search from ending.
        evidence.unnamed.values_mut().for_each(|it| it.1 = it.1.min(self.head.time));
        let evidence = &self.eras.evidence;
        let Some(until) = evidence.unnamed.values().map(|it| it.1).max() else { return Ok(false) };
        let requests = self.requests_in_reach(evidence, until)?;
        let untraced = requests.iter().filter(|it| !evidence.has_trace_of(*it.0, it.1));
        let signs = untraced.flat_map(|it| Sign::all_of(*it.0, it.1));
        let signs = signs.chain(evidence.expected.difference(&evidence.sent).copied());
        let suspects = signs.filter(|it| !evidence.searched.contains(it)).take(3 * ENTRIES_MAX);
        self.eras.evidence.suspects = suspects.collect();
        Ok(!self.eras.evidence.suspects.is_empty())
    }
}
