//! What a replica does about a bit that has flipped in its memory of the log.
//!
//! A batch stays in memory long after it has run, and goes from there to followers and into the history. So its
//! checksum is checked whenever it is used. A replica that finds one wrong drops its kernel, asks its disk and
//! its peers for the entry, and loads again. Any intact copy will do, since Raft has only one entry at each position.
//! If the peers have cut that entry, so does this replica, and it loads their checkpoint.

use std::cell::Cell;

use crank_kernel::{Batch, BatchIndex};

use super::Replica;
use crate::context::Context;
use crate::message::Speech;
use crate::{Effect, Entry, Flip, NodeId, Position, Remark};

/// The entry that is known to be damaged, if any is. Those who only read the log can note one too.
#[derive(Default)]
pub struct Damage(Cell<Option<Position>>);

impl Damage {
    pub fn entry(&self) -> Option<Position> {
        self.0.get()
    }

    /// Whether an entry is intact. If not, that is noted.
    pub fn passes(&self, entry: &Entry) -> bool {
        let is_intact = Batch::is_intact(&entry.batch);
        if !is_intact {
            self.0.set(Some(entry.position));
        }
        is_intact
    }
}

impl Replica {
    /// Checks every entry, and says whether all are intact.
    pub(super) fn check_log(&self) -> bool {
        self.damage.0.set(None);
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
            false => self.damage.entry().is_some() && self.lead.is_some(),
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

    pub(super) fn ask_for_damaged(&self, cx: &mut Context) {
        if let Some(at) = self.damage.entry() {
            cx.effects.push(Effect::Read(self.id, at.index));
            self.peers.iter().for_each(|&peer| self.say(cx, peer, Speech::WantEntry(at)));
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
