//! What a replica does about a bit that has flipped in its memory of the log.
//!
//! A batch stays in memory long after it has run, and goes from there to followers and into the history. So its
//! checksum is checked whenever it is used. A replica that finds one wrong drops its kernel, asks its disk and
//! its peers for the entry, and loads again. Any intact copy will do, since Raft has only one entry at each position.
//! If the peers have cut that entry, so does this replica, and it loads their checkpoint.
//! If its disk was given the flipped bit too, and no peer has the entry, it looks for that bit by trying each.

use std::cell::Cell;

use crank_kernel::{Batch, BatchIndex};

use super::Replica;
use crate::context::Context;
use crate::message::Speech;
use crate::{Effect, Entry, Flip, Instant, NodeId, Position, Remark};

/// How much is hashed at each heartbeat in search of a flipped bit. That takes a few milliseconds.
const SEARCH_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct Damage {
    /// The entry that is known to be damaged, if any is. Those who only read the log can note one too.
    entry: Cell<Option<Position>>,
    /// The entry that is being asked for, and since when.
    asked: Option<(Position, Instant)>,
    /// The entry that was last searched for a flipped bit, and how many of its bits have been tried.
    searched: (Position, usize),
}

impl Damage {
    pub fn entry(&self) -> Option<Position> {
        self.entry.get()
    }

    /// Whether an entry is intact. If not, that is noted.
    pub fn passes(&self, entry: &Entry) -> bool {
        let is_intact = Batch::is_intact(&entry.batch);
        if !is_intact {
            self.entry.set(Some(entry.position));
        }
        is_intact
    }

    /// Tries some more bits of a damaged entry, and returns it as it was if one of them makes its checksum right.
    fn search(&mut self, Entry { position, batch }: &Entry) -> Option<Entry> {
        let first = if self.searched.0 == *position { self.searched.1 } else { 0 };
        let end = (8 * batch.len()).min(first + SEARCH_BYTES.div_ceil(batch.len().max(1)));
        self.searched = (*position, end);
        let mut bytes = if first < end { batch.to_vec() } else { return None };
        for bit in first..end {
            bytes[bit / 8] ^= 1 << (bit % 8);
            if Batch::is_intact(&bytes) {
                self.searched.1 = bit;
                return Some(Entry { position: *position, batch: bytes.into() });
            }
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
        None
    }
}

impl Replica {
    /// Checks every entry, and says whether all are intact.
    pub(super) fn check_log(&self) -> bool {
        self.damage.entry.set(None);
        let mut entries = self.consensus.entries(self.consensus.base(), BatchIndex(u64::MAX));
        entries.all(|entry| self.damage.passes(entry))
    }

    /// Acts on the damage that has been noted since the last poll.
    pub(super) fn heed_damage(&mut self, cx: &mut Context) {
        let is_gone = |at: Position| at.index <= self.consensus.base() || !self.consensus.holds(at);
        if self.damage.entry().is_some_and(is_gone) {
            self.check_log();
        }
        let is_damaged = match self.executor.has_kernel() {
            true => self.damage.entry().is_some() || self.gate.is_damaged(),
            false => self.damage.entry().is_some() && self.role.is_leader(),
        };
        if is_damaged {
            self.discard_damaged(cx);
        }
    }

    /// Drops the kernel and its hashes. It is loaded again once the log is intact.
    pub(super) fn discard_damaged(&mut self, cx: &mut Context) {
        let what = match self.damage.entry() {
            Some(at) => format!("batch {}", at.index),
            None => "a batch's hash".to_owned(),
        };
        cx.remark(self.id, Remark::MemoryDamaged(what));
        self.drop_kernel(cx);
    }

    pub(super) fn ask_for_damaged(&mut self, cx: &mut Context) {
        let asked = self.damage.asked.take();
        if let Some(at) = self.damage.entry() {
            let since = asked.filter(|it| it.0 == at).map_or(cx.now.steady, |it| it.1);
            self.damage.asked = Some((at, since));
            cx.effects.push(Effect::Read(self.id, at.index));
            self.peers.iter().for_each(|&peer| self.say(cx, peer, Speech::WantEntry(at)));
            let is_in_vain = cx.since(since) > cx.config.timing.repair_search_after();
            let ours = self.consensus.entry(at).filter(|_| self.peers.is_empty() || is_in_vain);
            if let Some(entry) = ours.and_then(|entry| self.damage.search(entry)) {
                self.take_entry(cx, entry);
            }
        }
    }

    pub(super) fn supply_entry(&self, cx: &mut Context, to: NodeId, at: Position) {
        if let Some(entry) = self.consensus.entry(at).filter(|entry| self.damage.passes(entry)) {
            self.say(cx, to, Speech::Entry(entry.clone()));
        }
    }

    /// Mends the copy in memory. Should the disk's be damaged too, that is found and mended at the next start.
    pub fn take_entry(&mut self, cx: &mut Context, entry: Entry) {
        if self.damage.entry() == Some(entry.position) && Batch::is_intact(&entry.batch) {
            self.consensus.mend(entry);
            self.follow_members(cx);
            self.check_log();
        }
    }

    pub(super) fn flip(&mut self, flip: Flip) {
        let (back, bit) = (flip.back.into(), flip.bit as usize);
        if flip.in_hash { self.gate.flip(back, bit) } else { self.consensus.flip(back, bit) }
    }
}
