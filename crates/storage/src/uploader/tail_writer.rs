//! Adds a replica's latest batches to the [tail](crate::tail) in the shared store.
//!
//! Each turn's batches go into the next free slot. Small parts are merged as in a size-tiered LSM tree, so after
//! n turns there are O(log n) parts, and each batch has been written O(log n) times.

use std::collections::BTreeMap;
use std::sync::Arc;

use crank_kernel::{BatchIndex, Hash, KernelId};
use crank_node::archive::Recorded;

use super::{Result, UploaderError};
use crate::segment::Segment;
use crate::tail::{self, Advance, Slot};
use crate::{Store, Summary, reader};

/// Every so many turns the slots are read again. Only then may a follower write.
const TURNS_BETWEEN_CHECKS: u64 = 3;

/// A part is merged with all that follows it once that is so many times as large. A busy kernel takes its next
/// checkpoint first, and so never merges.
const MERGE_RATIO: usize = 7;

/// One replica's writer of one kernel's tail.
pub(super) struct TailWriter {
    kernel: KernelId,
    store: Arc<dyn Store>,
    turns: u64,
    /// Whether it has written a part since that was last asked.
    has_sent: bool,
    /// Whether it has left the sign that there are several slots.
    has_noted_growth: bool,
    layout: Option<Layout>,
    /// For each slot, the last part of our own history that was seen there: its digest, and its last chain hash.
    seen: BTreeMap<usize, (Hash, Hash)>,
}

/// How much of our tail the store is known to hold.
#[derive(Default)]
struct Layout {
    /// The digest at the checkpoint after which the tail begins.
    base: Hash,
    /// The history before each part, from slot 0 up.
    starts: Vec<Summary>,
    /// The last of our batches that they hold, and its chain hash.
    last: Option<(BatchIndex, Hash)>,
    /// The history up to that batch, if it has been worked out.
    end: Option<Summary>,
    /// How many slots exist, in use or not.
    slots: usize,
    /// The slots that are damaged or missing.
    lost: Vec<usize>,
}

impl TailWriter {
    pub fn new(kernel: KernelId, store: Arc<dyn Store>) -> Self {
        Self {
            kernel,
            store,
            turns: 0,
            has_sent: false,
            has_noted_growth: false,
            layout: None,
            seen: BTreeMap::new(),
        }
    }

    /// Sends what the store lacks of the batches after `kept`, up to which it has the segments. Says whether
    /// the store is known to hold them all. While a [sender](super::TailSender) `keeps_up`, this only checks.
    pub fn turn(
        &mut self,
        (leads, keeps_up): (bool, bool),
        kept: &Summary,
        batches: impl FnOnce() -> Vec<Recorded>,
    ) -> Result<bool> {
        self.turns += 1;
        let (is_check_due, sends) =
            (self.turns.is_multiple_of(TURNS_BETWEEN_CHECKS), leads && !keeps_up);
        let batches = if sends || is_check_due { batches() } else { Vec::new() };
        let batches = reader::batches_after(kept, &batches)?;
        if batches.is_empty() {
            return Ok(leads || is_check_due);
        }
        // After a failure nothing is assumed, and the next turn reads the slots.
        let known = self.layout.take().filter(|it| it.is_of(kept, batches));
        let held_before = known.as_ref().map_or(0, |it| it.held(batches));
        let mut layout = match known {
            Some(known) if !is_check_due || (!leads && held_before == batches.len()) => known,
            _ => self.read_layout(kept, batches)?,
        };
        // Anyone else steps in only if the tail has stood still since it last looked.
        if sends || layout.held(batches) <= held_before {
            if !self.append(&mut layout, kept, batches)? {
                return Ok(false);
            }
            for slot in std::mem::take(&mut layout.lost) {
                tail::repair(&*self.store, self.kernel, slot)?;
            }
        }
        Ok(self.layout.insert(layout).held(batches) == batches.len() || keeps_up)
    }

    /// Sends what the store lacks of the batches that follow `base`, and reads the slots only if it must.
    /// Says whether the store holds them all.
    pub fn extend(&mut self, base: &Summary, batches: &[Recorded]) -> Result<bool> {
        let batches = reader::batches_after(base, batches)?;
        if batches.is_empty() {
            return Ok(true);
        }
        let mut layout = match self.layout.take() {
            Some(known) if known.is_of(base, batches) => known,
            // The store has a new segment, so the tail begins again.
            Some(Layout { slots, .. }) => Layout { base: base.digest, slots, ..Layout::default() },
            None => self.read_layout(base, batches)?,
        };
        let is_held = self.append(&mut layout, base, batches)?;
        self.layout = is_held.then_some(layout);
        Ok(is_held)
    }

    pub fn forget_layout(&mut self) {
        self.layout = None;
    }

    pub fn take_has_sent(&mut self) -> bool {
        std::mem::take(&mut self.has_sent)
    }

    /// Follows the slots for as long as each adds some of our batches.
    fn read_layout(&mut self, kept: &Summary, batches: &[Recorded]) -> Result<Layout> {
        let slots = tail::read_slots(&*self.store, self.kernel)?;
        let (mut starts, mut held) = (Vec::new(), 0);
        for (slot, found) in slots.iter().enumerate() {
            let Slot::Part(part) = found else { break };
            let reached = count_through(batches, part.span().last);
            if reached <= held || part.span().first > batches[held].index {
                break;
            }
            let ours = &batches[reached - 1];
            let is_seen = self.seen.get(&slot) == Some(&(part.digest(), ours.hash));
            if !is_seen && part.hash(ours.index) != Ok(Some(ours.hash)) {
                break;
            }
            if part.span().last == ours.index {
                self.seen.insert(slot, (part.digest(), ours.hash));
            }
            starts
                .push(if part.before().batch > kept.batch { part.before() } else { kept }.clone());
            held = reached;
        }
        Ok(Layout {
            base: kept.digest,
            starts,
            last: batches[..held].last().map(|it| (it.index, it.hash)),
            end: None,
            slots: slots.len(),
            lost: (0..slots.len()).filter(|&slot| matches!(slots[slot], Slot::Lost)).collect(),
        })
    }

    /// Writes one part that ends with our last batch, unless the store has that. Says whether it does now.
    fn append(
        &mut self,
        layout: &mut Layout,
        kept: &Summary,
        batches: &[Recorded],
    ) -> Result<bool> {
        let held = layout.held(batches);
        let Some(last) = batches[held..].last() else { return Ok(true) };
        let slot = layout.slot_for(batches);
        let start = layout.starts.get(slot).or(layout.end.as_ref()).cloned().unwrap_or_else(|| {
            let start = layout.starts.last().unwrap_or(kept);
            start.after(&batches[count_through(batches, start.batch)..held])
        });
        let mut end = start.clone();
        let part = Segment::interim(
            self.kernel,
            &mut end,
            &batches[count_through(batches, start.batch)..],
        );
        let part = part.expect("it has the last batch");

        // A blank slot above it makes its loss show as a gap.
        while slot > 0 && layout.slots <= slot + 1 {
            tail::create(&*self.store, layout.slots)?;
            layout.slots += 1;
        }
        if slot > 0 && !self.has_noted_growth {
            tail::note_growth(&*self.store)?;
            self.has_noted_growth = true;
        }
        let earlier = self.seen.get(&slot).map(|&(digest, _)| digest);
        match tail::advance(&*self.store, (self.kernel, slot), (&part, batches), earlier)? {
            Advance::Done => {}
            Advance::Later => return Ok(false),
            Advance::Rival => return Err(UploaderError::RivalTail),
        }
        self.seen.insert(slot, (part.digest(), last.hash));
        self.has_sent = true;
        layout.starts.splice(slot.., [start]);
        (layout.last, layout.end) = (Some((last.index, last.hash)), Some(end));
        Ok(true)
    }
}

impl Layout {
    /// Whether it still describes the start of these batches. A checkpoint or a reopening ends that.
    fn is_of(&self, kept: &Summary, batches: &[Recorded]) -> bool {
        let last = batches[..self.held(batches)].last().map(|it| (it.index, it.hash));
        self.base == kept.digest && self.last == last
    }

    /// How many of these batches the store holds.
    fn held(&self, batches: &[Recorded]) -> usize {
        self.last.map_or(0, |(last, _)| count_through(batches, last))
    }

    /// The lowest slot that is due to be merged with all that follows, or else the next free one.
    fn slot_for(&self, batches: &[Recorded]) -> usize {
        let bytes = |batches: &[Recorded]| -> usize {
            batches.iter().map(|it| it.batch.len() + size_of::<Hash>()).sum()
        };
        let (mut chosen, mut end) = (self.starts.len(), self.held(batches));
        let mut following = bytes(&batches[end..]);
        for (slot, start) in self.starts.iter().enumerate().rev() {
            let first = count_through(batches, start.batch).min(end);
            let own = bytes(&batches[first..end]);
            if own * MERGE_RATIO <= following {
                chosen = slot;
            }
            (following, end) = (following + own, first);
        }
        chosen
    }
}

/// How many of some consecutive batches come no later than one.
fn count_through(batches: &[Recorded], last: BatchIndex) -> usize {
    batches.partition_point(|it| it.index <= last)
}
