//! What a replica does about a bit that has flipped in its memory of the log.
//!
//! A batch stays in memory long after it has run, and goes from there to followers and into the history. So its
//! checksum is checked whenever it is used. A replica that finds one wrong drops its kernel, asks its disk and
//! its peers for the entry, and loads again. Any intact copy will do, since Raft has only one entry at each position.
//! If the peers have cut that entry, so does this replica, and it loads their checkpoint.
//! If its disk was given the flipped bit too, and no peer has the entry, it looks for that bit by trying each.
//!
//! If that finds nothing, it gives the entry up only with proof that it was never committed: every other voter has
//! [caught up](crate::rejoin), and so holds all that it ever helped to commit, and lacks it. A voter on an old disk cannot catch up
//! without that entry, so the group then waits.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use crank_kernel::{Batch, BatchIndex};

use super::Replica;
use super::group::Mark;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::message::Speech;
use crate::rejoin::Disk;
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
    /// The peers that have said that they lack the entry which is being asked for, and this node if its disk's copy is damaged too.
    lacking: BTreeSet<NodeId>,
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

    pub fn note_lack(&mut self, node: NodeId, at: Position) {
        if self.asked.is_some_and(|(asked, _)| asked == at) {
            self.lacking.insert(node);
        }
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
            let asked = asked.filter(|it| it.0 == at);
            if asked.is_none() {
                self.damage.lacking.clear();
            }
            let since = asked.map_or(cx.now.steady, |it| it.1);
            self.damage.asked = Some((at, since));
            cx.effects.push(Effect::Read(self.id, at.index));
            self.peers.iter().for_each(|&peer| self.say(cx, peer, Speech::WantEntry(at)));
            let is_in_vain = cx.since(since) > cx.config.timing.repair_search_after();
            let ours = self.consensus.entry(at).filter(|_| self.peers.is_empty() || is_in_vain);
            if let Some(entry) = ours.and_then(|entry| self.damage.search(entry)) {
                self.take_entry(cx, entry);
            } else if ours.is_some_and(|it| self.damage.searched == (at, 8 * it.batch.len()))
                && self.was_never_committed(at)
                && self.consensus.is_synced()
            {
                self.drop_entries_from(cx, at);
            }
        }
    }

    /// The damaged entry may name members, so only voters that no step from here could have done without are proof.
    fn was_never_committed(&self, at: Position) -> bool {
        let (members, me) = (self.consensus.members(), self.consensus.me());
        let mut voters = members.voters.iter().chain(&self.members.voters).chain([&me]);
        members.since < at.index
            && !members.is_joint()
            && !members.is_quorum(|node| node == me)
            && voters.all(|node| self.damage.lacking.contains(node))
            && at.index > self.log_summary().committed.index
    }

    /// Goes on as a replica whose disk has lost the end of its log. The entries stay there until a leader's take their place.
    fn drop_entries_from(&mut self, cx: &mut Context, at: Position) {
        let (me, base) = (cx.config.me, self.consensus.base());
        cx.remark(self.id, Remark::LogDamaged);
        self.drop_kernel(cx);
        let kept = self.consensus.entries(base, BatchIndex(at.index.0 - 1)).cloned().collect();
        let members = Arc::clone(self.consensus.members_at(base));
        self.consensus = Consensus::new(me, members, self.consensus.memory(), kept);
        (self.label.disk, self.label_changed, self.mark) = (Disk::Damaged, true, Mark::Settled);
        self.rejoin_anew(cx, 0);
        self.follow_lost_disks(cx);
        self.check_log();
    }

    pub(super) fn supply_entry(&self, cx: &mut Context, to: NodeId, at: Position) {
        if let Some(entry) = self.consensus.entry(at).filter(|entry| self.damage.passes(entry)) {
            self.say(cx, to, Speech::Entry(entry.clone()));
        } else if self.rejoin.is_caught_up() && !self.consensus.holds(at) {
            self.say(cx, to, Speech::NoEntry(at));
        }
    }

    /// Takes its own disk's copy. A disk that is silent may yet have the only intact one.
    pub fn take_read(&mut self, cx: &mut Context, entry: Entry) {
        match Batch::is_intact(&entry.batch) {
            true => self.take_entry(cx, entry),
            false => self.damage.note_lack(cx.config.me, entry.position),
        }
    }

    /// Mends the copy in memory. Should the disk's be damaged too, that is found and mended at the next start.
    pub(super) fn take_entry(&mut self, cx: &mut Context, entry: Entry) {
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
