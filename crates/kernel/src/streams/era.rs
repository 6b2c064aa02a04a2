//! What a kernel remembers of reopenings, its own and its peers'. [`recovery`](crate::recovery) is
//! how it finds out.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::api::origin::Account;
use crate::streams::evidence::{Evidence, Sign, Testimony};
use crate::streams::loss::{Doubt, Loss, RollCall};
use crate::{ActorId, BatchIndex, Code, Era, KernelId, Problem, Time};

/// What one reopening found.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The first batch that is not of the old history.
    pub batch: BatchIndex,
    /// That batch's time.
    pub time: Time,
    /// The peers that have not yet given their tally. While there are any, the kernel runs nothing.
    pub awaited: Vec<KernelId>,
    /// The peers that saw something of the lost batches.
    pub gaps: Vec<Gap>,
    /// How many waiting messages and tasks were given up, lest they be carried out a second time.
    pub written_off: u64,
}

/// How the two streams between a reopened kernel and a peer disagreed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The other kernel.
    pub peer: KernelId,
    /// Its messages that only lost batches took in. They will never be delivered.
    pub lost: u64,
    /// Messages that it took in from lost batches. They stand, though their cause is gone.
    pub orphaned: u64,
    /// Its messages that were not acknowledged. They are delivered, though lost batches may have acted
    /// on them already. Other kernels do not run again what those had passed on.
    pub in_doubt: u64,
}

/// A peer's account of its two streams with a reopened kernel.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub sent: u64,
    pub acked: u64,
    pub received: u64,
    /// The number of the last frame received that it no longer keeps, and how far the sender had taken in each stream by then.
    pub forgotten: u64,
    pub taken: Box<[u64]>,
    pub testimony: Testimony,
}

/// What a kernel knows of its own reopenings and of its peers'.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Eras {
    pub own: Era,
    pub peers: BTreeMap<KernelId, Era>,
    /// The last batch that heard of a peer's new era.
    pub peer_reopened_in: BatchIndex,
    pub recoveries: Vec<Recovery>,
    /// When to ask for the missing tallies. There is a time exactly while some are missing.
    pub ask_at: Option<Time>,
    /// A key from before this may have been used in a lost batch, with effects on other kernels.
    pub keys_lost_until: Time,
    /// The mark of the last restore, or 0.
    pub mark: u32,
    /// The time of the first batch after that restore's own, or the greatest time until there is one.
    pub restored_by: Time,
    /// The actors here of which a tally has shown a branch, until they have been told.
    pub branched: BTreeSet<ActorId>,
    /// How many messages wait here that are to be given up since lost batches had a part in them, by their checksums.
    pub orphans: BTreeMap<u64, u32>,
    /// What the tallies have shown of the lost batches, until all have come.
    pub evidence: Evidence,
    /// The requests that lost batches may have gone on with, while they have work here.
    pub doubts: BTreeMap<Account, Doubt>,
    /// What each peer is to be told, once all have given their tallies.
    pub losses: BTreeMap<KernelId, Loss>,
    /// What each has been told, with the number of that frame. Its tally has these, should the peer lose them.
    pub told: BTreeMap<KernelId, Vec<(u64, Loss)>>,
    /// The peers' losses of which only lost batches had heard, until all have given their tallies.
    pub missed: Vec<(KernelId, Loss)>,
    /// By peer, the number of the last frame that must not be acted on again, until that has come.
    pub spent: BTreeMap<KernelId, u64>,
    /// The requests that lost batches passed on while they sent what is forgotten. These count in place of the numbers if a peer has
    /// lost batches too, since it makes its frames anew under other numbers.
    pub spent_requests: BTreeSet<Sign>,
    /// The requests that a reopening has had this kernel go on with or send again. Its tallies name them.
    pub repeated: BTreeSet<Sign>,
    /// By peer, the number of the last frame that lost batches may have had, until that has come.
    pub unacknowledged: BTreeMap<KernelId, u64>,
    /// The highest number of a roll call that a tally has named.
    pub peers_roll_number: u32,
    /// The number of the last roll call that this kernel has begun, and its part in that until it is over.
    pub roll_number: u32,
    pub roll_call: Option<RollCall>,
    pub withholding: Withholding,
}

/// Whether a kernel [withholds](crate::recovery::withheld_calls) the calls to the outside that lost batches may have made.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Withholding {
    #[default]
    Off,
    /// It does, but has had no such call.
    On,
    /// It does, and last said so in this incident.
    Noticed(u64),
}

/// What a message's origin can say of lost batches, besides whether its request is younger than they are.
#[derive(Clone, Copy)]
pub(crate) enum Mark {
    /// They had begun to undo its request, so what they sent may no longer stand.
    Undone,
    /// An operator has had a lost message run again. It may call the outside, and peers still look for its first run.
    Retraced,
    /// An operator has accepted that it may repeat anything.
    Accepted,
}

impl Tally {
    pub fn is_possible(&self) -> bool {
        /// No stream gets near this, and nothing below it overflows.
        const NUMBER_MAX: u64 = 1 << 48;
        self.acked <= self.sent && self.sent.max(self.received) < NUMBER_MAX
    }
}

impl Eras {
    /// False only if no task's calls bear marks of lost batches. To look for those takes a pass over all of its calls.
    #[inline(always)]
    pub fn may_have_marked_calls(&self) -> bool {
        self.has_doubts() || !self.recoveries.is_empty()
    }

    #[inline(always)]
    pub fn has_doubts(&self) -> bool {
        !self.doubts.is_empty()
    }

    /// The number that stands for a mark. Each further loss changes it, so consent covers only the losses that were known.
    pub fn mark_for(&self, mark: Mark) -> u32 {
        let eras = self.peers.values().fold(self.own.0, |sum, era| sum.wrapping_add(era.0));
        xxh3_64([self.mark, eras, mark as u32].map(u32::to_le_bytes).as_flattened()) as u32
    }

    /// A time by which all of this kernel's lost batches had run, if it was ever restored or reopened.
    pub fn last_own_loss(&self) -> Option<Time> {
        let restore = (self.mark != 0).then_some(self.restored_by);
        restore.max(self.recoveries.last().map(|recovery| recovery.time))
    }

    pub fn is_reconciling(&self) -> bool {
        self.ask_at.is_some()
    }

    /// Whether it has heard of a peer's reopening since one of its own.
    pub fn has_lost_with_a_peer(&self) -> bool {
        self.recoveries.iter().any(|own| self.peer_reopened_in >= own.batch)
    }

    /// Why no request can be taken, if none can.
    pub fn obstacle(&self) -> Option<Problem> {
        let awaited = &self.recoveries.last().filter(|_| self.is_reconciling())?.awaited;
        let awaited: Vec<_> = awaited.iter().map(KernelId::to_string).collect();
        let detail = format!(
            "this kernel was reopened, and must first hear from kernels {}; retry later",
            awaited.join(", ")
        );
        Some(Problem::new(Code::Unavailable, detail))
    }

    pub fn recovery(&mut self) -> &mut Recovery {
        self.recoveries.last_mut().expect("it is reconciling")
    }
}
