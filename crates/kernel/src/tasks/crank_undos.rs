//! A crank's part in [the rule for undo](crate::tasks::undo). Its task takes it over if the crank is committed.

use std::ops::Range;

use crank_abi::CallId;
use serde::{Deserialize, Serialize};

use crate::actors::{Actors, Written};
use crate::tasks::step::StepWrites;
use crate::tasks::undo::{Status, Undo};

/// The undos and the mark of the crank under way.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct CrankUndos {
    pub(super) list: Vec<Undo>,
    pub(super) heard: Vec<CallId>,
    pub(super) has_effects: bool,
    pub(super) has_changed_escrow: bool,
    mark: bool,
    pub(super) is_final: bool,
    pub(super) is_undone_by_hand: bool,
    step_writes: StepWrites,
    step_has_undo: bool,
    is_bookkeeping: bool,
    /// How many waivers are open.
    waivers: u32,
}

impl CrankUndos {
    /// Forgets everything, in place.
    #[inline(always)]
    pub fn clear(&mut self) {
        let Self {
            list,
            heard,
            has_effects,
            has_changed_escrow,
            mark,
            is_final,
            is_undone_by_hand,
            step_writes,
            step_has_undo,
            is_bookkeeping,
            waivers,
        } = self;
        if list.capacity() | heard.capacity() != 0 {
            std::hint::cold_path();
            (*list, *heard) = Default::default();
        }
        step_writes.clear();
        (*has_effects, *has_changed_escrow, *mark, *is_final) = Default::default();
        (*is_undone_by_hand, *step_has_undo, *is_bookkeeping, *waivers) = Default::default();
    }

    pub fn list(&self) -> &[Undo] {
        &self.list
    }

    pub fn register(&mut self, undo: Undo) {
        self.step_has_undo |= undo.status == Status::Due && self.waivers == 0;
        self.has_effects |= undo.status == Status::Due;
        self.list.push(undo);
    }

    /// Notes writes to the actor's own fields or rows, by their places in the journal. An undo of the same step covers them.
    pub fn note_writes(&mut self, writes: Range<usize>) {
        if !self.is_bookkeeping && !writes.is_empty() {
            self.has_effects = true;
            self.step_writes.add(writes, self.waivers);
        }
    }

    /// What an undo that is registered now would be for.
    pub fn step_changes<'a>(&self, actors: &'a Actors) -> impl Iterator<Item = Written<'a>> {
        self.step_writes.net(actors, self.waivers)
    }

    /// Notes that the step's writes have come to nothing, and so need no undo.
    pub fn excuse_step(&mut self) {
        self.step_has_undo |= self.waivers == 0;
    }

    /// Whether nothing marks the crank but the step under way, which has not written the fields.
    pub fn is_marked_only_by_rows(&self, actors: &Actors) -> bool {
        !self.mark && self.is_marked() && self.step_writes.has_only_rows(actors)
    }

    pub fn forget_step(&mut self) {
        self.step_writes.clear();
    }

    /// A copy for a journal that begins with this write. With none, the step's writes are forgotten.
    pub fn rebased(&self, first: Option<usize>) -> Self {
        let mut copy = self.clone();
        match first {
            Some(first) => copy.step_writes.skip(first),
            None => copy.forget_step(),
        }
        copy
    }

    /// Notes an effect that no step's undo covers.
    pub fn note_effect(&mut self) {
        if !self.is_bookkeeping {
            self.note_event();
        }
    }

    /// The same for an event, which the world outside sees, and which is thus never bookkeeping.
    pub fn note_event(&mut self) {
        self.has_effects = true;
        self.mark |= self.waivers == 0;
    }

    pub fn mark(&mut self) {
        self.mark = true;
    }

    pub fn end_step(&mut self) {
        self.mark |= self.is_marked();
        self.step_writes.clear();
        self.step_has_undo = false;
    }

    /// Notes a change to the escrow. It is covered if it has an undo of its own, or needs none. If the home has made it
    /// for a call, it becomes this crank's own.
    pub fn note_escrow_change(&mut self, is_covered: bool, call: Option<CallId>) {
        self.heard.extend(call);
        (self.has_effects, self.has_changed_escrow) = (true, true);
        self.mark |= !is_covered && self.waivers == 0;
    }

    /// Notes a change to the escrow that has no undo, such as a deposit.
    pub fn note_deposit(&mut self) {
        self.has_changed_escrow = true;
        self.note_effect();
    }

    pub fn has_effects(&self) -> bool {
        self.has_effects
    }

    pub fn promise_undo_by_hand(&mut self) {
        self.is_undone_by_hand = true;
    }

    pub fn has_changed_escrow(&self) -> bool {
        self.has_changed_escrow
    }

    pub fn waive(&mut self, begins: bool) {
        self.waivers = self.waivers.saturating_add_signed(if begins { 1 } else { -1 });
    }

    pub fn set_bookkeeping(&mut self, is_on: bool) {
        self.is_bookkeeping = is_on;
    }

    pub fn is_bookkeeping(&self) -> bool {
        self.is_bookkeeping
    }

    /// Passes the point of no return.
    pub fn make_final(&mut self) {
        self.is_final = true;
    }

    pub fn is_final(&self) -> bool {
        self.is_final
    }

    pub fn is_undone_by_hand(&self) -> bool {
        self.is_undone_by_hand
    }

    pub fn is_marked(&self) -> bool {
        self.mark || self.step_writes.has_unwaived() && !self.step_has_undo
    }
}
