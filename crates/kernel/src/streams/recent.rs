//! The last messages that a kernel has exchanged with each peer, kept in case that peer loses batches.
//!
//! Nobody reads them otherwise. They are the [evidence](crate::streams::evidence) that the peer goes by, and
//! [`lost_work`](crate::recovery::lost_work) finds in them what the lost batches did.
//!
//! A message that is forgotten can no longer be recognised if it comes again. So before a peer can have forgotten
//! anything, it is told how far this kernel has [taken in](Frame::Taken) all its streams. Should that
//! be lost, the peer gives it back, and nothing up to there is run a second time. Where a sender has lost batches too, its numbers
//! say nothing, and that goes by request.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::api::per_kernel::PerKernel;
use crate::api::rules::{RECENT_BYTES_MAX, RECENT_ENTRY_BYTES};
use crate::checkpoint::changes::{Changes, Register, Tracked};
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::prefetch::prefetch;
use crate::messages::message::Message;
use crate::streams::parcel::{Frame, Parcel};
use crate::{Fault, KernelId, Time};

/// One of the two streams between this kernel and a peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Way {
    /// To the peer, which has acknowledged these.
    Out,
    In,
}

/// What is left of some stretch of a stream.
pub(crate) struct Stretch {
    pub messages: Vec<Message>,
    /// The numbers that are too old to have been kept.
    pub forgotten: Range<u64>,
}

/// How far a kernel has come.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub time: Time,
    /// How many frames it has taken in from each kernel.
    pub taken: Box<[u64]>,
}

/// Invariant: `bytes` is the weight of `parcels`, and is within the limit unless there is only one, or the last tells of a loss.
struct Tail {
    parcels: VecDeque<Tracked<Parcel>>,
    bytes: u64,
    marks: Register<(KernelId, Way), Marks>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Marks {
    /// The number of the last frame that was dropped for lack of room.
    forgotten: u64,
    /// The stretches that a loss has had listed, as far as they are kept.
    listed: Vec<Range<u64>>,
    /// Inwards: the number of the last frame that only this kernel's own lost batches had.
    skipped: u64,
    /// Inwards: what the peer has last said of itself.
    progress: Progress,
    /// Outwards: the weight of the parcels that have left since this kernel last said so.
    untold_bytes: u64,
}

pub(crate) struct Recent {
    /// By the peer and the way. Each has its own room, so that other traffic pushes out nothing of a peer that is down.
    tails: PerKernel<[Tail; 2]>,
    /// There are few enough to stay young until a checkpoint.
    parcels: Changes<(KernelId, Way, u64), Parcel>,
}

impl Tail {
    fn new(key: (KernelId, Way), saved: Option<Marks>) -> Self {
        let marks = Register::new(Section::RecentMarks, key, saved);
        Self { parcels: VecDeque::new(), bytes: 0, marks }
    }

    fn of(tails: &mut PerKernel<[Self; 2]>, peer: KernelId, way: Way) -> &mut Self {
        let both = || [Way::Out, Way::In].map(|way| Self::new((peer, way), None));
        &mut tails.get_or_insert_with(peer, both)[way as usize]
    }
}

impl Recent {
    pub fn restore(kernels: u32, saved: &mut Saved) -> Result<Self, Fault> {
        let mut tails = PerKernel::new(kernels);
        let check = |peer: KernelId| match peer.0 < kernels {
            true => Ok(peer),
            false => Err(Fault::Damaged("a recent parcel is of no kernel".into())),
        };
        for ((peer, way), marks) in saved.take::<(KernelId, Way), Marks>(Section::RecentMarks)? {
            *Tail::of(&mut tails, check(peer)?, way) = Tail::new((peer, way), Some(marks));
        }
        for ((peer, way, _), parcel) in
            saved.take::<(KernelId, Way, u64), Parcel>(Section::Recent)?
        {
            let tail = Tail::of(&mut tails, check(peer)?, way);
            tail.bytes += weight(&parcel);
            tail.parcels.push_back(Tracked::saved(parcel));
        }
        Ok(Self { tails, parcels: Changes::new(Section::Recent) })
    }

    /// Keeps the next parcel of a stream, in place of the oldest. Those are spared if they are about to be searched.
    pub fn keep(&mut self, peer: KernelId, way: Way, parcel: Parcel, tells_of_loss: bool) {
        let room = if tells_of_loss { u64::MAX } else { self.room() };
        let tail = Tail::of(&mut self.tails, peer, way);
        tail.bytes += weight(&parcel);
        while let Some(oldest) = tail.parcels.pop_front_if(|_| tail.bytes > room) {
            (tail.bytes, tail.marks.forgotten) = (tail.bytes - weight(&oldest), oldest.last);
            self.parcels.remove(&(peer, way, oldest.last), oldest);
        }
        tail.parcels.push_back(Tracked::young(parcel));
    }

    /// Fetches all that [`Self::keep`] will touch for packets from these peers. Each step leads to the next.
    pub fn prefetch(&self, peers: impl Iterator<Item = KernelId> + Clone) {
        let tails = peers.filter_map(|peer| self.tails.get(peer));
        tails.clone().for_each(prefetch);
        let parcels = tails.flatten().map(|tail| &tail.parcels);
        parcels.clone().flat_map(|it| [it.front(), it.back()]).flatten().for_each(prefetch);
        parcels.filter_map(VecDeque::front).for_each(|oldest| oldest.frames.prefetch());
    }

    /// Counts the frames that a batch sends to a peer, and says whether a [`Taken`](Frame::Taken) must go before them.
    pub fn must_tell<'a>(
        &mut self,
        peer: KernelId,
        frames: impl Iterator<Item = &'a Frame>,
    ) -> bool {
        // That is no less than they weigh there, however they are wrapped. The other half of the room is for frames of other kinds.
        let bytes: u64 = frames.map(|frame| 2 * RECENT_ENTRY_BYTES + frame.len()).sum();
        let room = self.room() / 2;
        let untold = &mut Tail::of(&mut self.tails, peer, Way::Out).marks.untold_bytes;
        let is_due = *untold + bytes > room;
        *untold = if is_due { 0 } else { *untold + bytes };
        is_due
    }

    pub fn hear_progress(&mut self, peer: KernelId, progress: Progress) {
        Tail::of(&mut self.tails, peer, Way::In).marks.progress = progress;
    }

    /// Notes that a peer's frames up to this number will never come.
    pub fn skip(&mut self, peer: KernelId, last: u64) {
        Tail::of(&mut self.tails, peer, Way::In).marks.skipped = last;
    }

    pub fn last_forgotten(&self, peer: KernelId, way: Way) -> u64 {
        self.marks(peer, way).forgotten
    }

    pub fn last_skipped(&self, peer: KernelId) -> u64 {
        self.marks(peer, Way::In).skipped
    }

    /// How far a peer had come at most, when it sent the last frame that is forgotten.
    pub fn progress_of(&self, peer: KernelId) -> &Progress {
        &self.marks(peer, Way::In).progress
    }

    /// The number of a peer's last frame that is not here, and a time by which that had left.
    pub fn missing_from(&self, peer: KernelId) -> (u64, Time) {
        let marks = self.marks(peer, Way::In);
        match marks.skipped > marks.forgotten {
            true => (marks.skipped, Time(u64::MAX)),
            false => (marks.forgotten, marks.progress.time),
        }
    }

    fn marks(&self, peer: KernelId, way: Way) -> &Marks {
        static UNUSED: LazyLock<Marks> = LazyLock::new(Marks::default);
        self.tails.get(peer).map_or(&UNUSED, |both| &both[way as usize].marks)
    }

    fn room(&self) -> u64 {
        RECENT_BYTES_MAX / (2 * self.tails.kernels() as u64)
    }

    /// The frames after the given number that are still kept, oldest first.
    pub fn frames(&self, peer: KernelId, way: Way, after: u64) -> Result<Vec<(u64, Frame)>, Fault> {
        let tail = self.tails.get(peer).map(|both| &both[way as usize]);
        frames_after(tail.into_iter().flat_map(|tail| &tail.parcels), after)
    }

    /// Gives the messages with these numbers, but for those that an earlier loss has had listed.
    pub fn list_once(
        &mut self,
        peer: KernelId,
        way: Way,
        numbers: Range<u64>,
    ) -> Result<Stretch, Fault> {
        let frames = self.frames(peer, way, numbers.start.saturating_sub(1))?;
        let marks = &mut *Tail::of(&mut self.tails, peer, way).marks;
        let is_new = |at| numbers.contains(at) && !marks.listed.iter().any(|it| it.contains(at));
        let frames = frames.iter().filter(|(number, _)| is_new(number));
        let messages = frames.filter_map(|(_, frame)| frame.message().cloned()).collect();
        let forgotten = numbers.start..numbers.end.min(marks.forgotten + 1);
        marks.listed.push(numbers);
        marks.listed.retain(|it| !it.is_empty() && it.end > marks.forgotten + 1);
        Ok(Stretch { messages, forgotten })
    }
}

/// The frames of some parcels, after the given number.
pub(crate) fn frames_after<'a>(
    parcels: impl Iterator<Item = &'a Tracked<Parcel>>,
    after: u64,
) -> Result<Vec<(u64, Frame)>, Fault> {
    let mut frames = Vec::new();
    for parcel in parcels.filter(|parcel| parcel.last > after) {
        frames.extend(parcel.open()?.filter(|(number, _)| *number > after));
    }
    Ok(frames)
}

fn weight(parcel: &Parcel) -> u64 {
    RECENT_ENTRY_BYTES + parcel.frames.len() as u64
}

impl Part for Recent {
    fn checkpoint(&mut self, delta: &mut Delta) {
        for (peer, tails) in self.tails.iter_mut() {
            for (way, tail) in [Way::Out, Way::In].into_iter().zip(tails) {
                tail.marks.checkpoint(delta);
                for parcel in tail.parcels.iter_mut().filter(|parcel| parcel.is_young()) {
                    self.parcels.adopt((peer, way, parcel.last), parcel);
                }
            }
        }
        self.parcels.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        // `parcels` is the list of changes.
        let Self { tails, parcels: _ } = self;
        for (peer, tails) in tails.iter() {
            for (way, tail) in [Way::Out, Way::In].into_iter().zip(tails) {
                let Tail { parcels, bytes, marks } = tail;
                marks.list(listing);
                for parcel in parcels {
                    listing.push(Section::Recent, &(peer, way, parcel.last), &**parcel);
                }
                // A tail that was never used has no records, and must be like none.
                if *bytes > 0 {
                    listing.unsaved("Tail::bytes", || (peer, way, bytes));
                }
            }
        }
    }
}
