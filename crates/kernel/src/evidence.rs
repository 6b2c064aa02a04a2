//! What the peers of a reopened kernel can say of its lost batches, from their [recent](crate::recent) messages.
//!
//! They name the requests for which those batches sent something, and the calls whose replies those batches may have had.
//! That tells the work that may be done twice from the work that only happened to be in flight.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::encode;
use crate::message::{Body, Handle, Message};
use crate::recent::Way;
use crate::roll_call::handle_in;
use crate::state::State;
use crate::usage::Account;
use crate::{Fault, KernelId, StreamPosition, Time};

/// The most entries of each list of a testimony, which must fit into one packet.
const ENTRIES_MAX: usize = 6000;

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
    /// Until this time, lost batches may have sent what nobody can name.
    pub unnamed_until: Option<Time>,
    /// The messages of surviving batches that never left, and under whose numbers a peer has others.
    pub displaced: Vec<Message>,
}

impl Sign {
    fn of(value: &impl Serialize) -> Self {
        Self(xxh3_64(encode(&mut Vec::new(), value)) >> 8)
    }
}

impl Evidence {
    /// Adds the testimony of a peer whose frames from this number on are from lost batches.
    pub fn add(&mut self, testimony: Testimony, first_orphan: u64) {
        let Testimony { sent, missing, answered, .. } = testimony;
        self.sent.extend(sent.into_iter().filter(|it| it.1 >= first_orphan).map(|it| it.0));
        let until = (missing.0 >= first_orphan).then_some(missing.1);
        self.unnamed_until = self.unnamed_until.max(until);
        self.lacks_answers |= answered.is_none();
        self.answered.extend(answered.into_iter().flatten());
    }

    /// Whether a peer has a message that lost batches sent for a request, or their reply to one of these calls.
    pub fn has_trace_of(&self, account: Account, handles: &[Handle]) -> bool {
        let mut signs = [Sign::of(&account)].into_iter().chain(handles.iter().map(Sign::of));
        signs.any(|sign| self.sent.contains(&sign))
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
            let Some(message) = frame.message() else { continue };
            let sign = match message.open()?.body {
                Body::Start(start) => Sign::of(&start.origin.account),
                Body::Reply(waiter, _) => Sign::of(&Handle { vat: message.lane.to, waiter }),
                Body::Wake(..) => continue,
            };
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
        Ok(Testimony { checksums, sent, missing, answered })
    }
}
