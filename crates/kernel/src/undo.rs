//! A task's undo calls: which of them to send should it fail, and which effects they cover.
//!
//! The kernel cannot tell whether an undo call really undoes anything. It can only pair each effect
//! with an undo, which then *covers* it. A task fails cleanly only if all its effects are covered.
//!
//! An undo that is *attached* to a call covers that call, and is sent only if the call had an effect.
//! Any other undo is always sent, and covers one thing, the first of these that there is:
//!
//! 1. a call to the undo's receiver: one that has just returned, or else one that the crank makes;
//! 2. all of the crank's own changes;
//! 3. any call that has just returned;
//! 4. any call that the crank makes, unless the crank has changes of its own.

use crank_abi::{Address, CallId, Envelope};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Fault;
use crate::encoding::decode_own;
use crate::message::Verdict;
use crate::prefetch::prefetch;
use crate::stored::Stored;
use crate::task::OpenCall;

/// Who gets a call or an undo, as far as is needed to pair the two.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Receiver {
    /// Another actor, by the hash of its address.
    Actor(u64),
    /// The task's own actor, or a server outside. An undo to the task's own actor may be for anything.
    Unknown,
}

impl Receiver {
    pub fn new(from: Address<'_>, to: Address<'_>) -> Self {
        if from == to {
            return Self::Unknown;
        }
        Self::Actor(xxh3_64_with_seed(to.id.as_bytes(), xxh3_64(to.actor_type.as_bytes())))
    }

    fn is_same_actor(self, other: Self) -> bool {
        self != Self::Unknown && self == other
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Undo {
    /// The encoded [`Envelope`].
    pub message: Stored,
    /// The call that it is attached to, until that call's reply says that it had an effect. An undo
    /// that still has one is never sent.
    pub call: Option<CallId>,
}

impl Undo {
    pub fn envelope(&self) -> Result<Envelope<'_>, Fault> {
        decode_own(self.message.read()?)
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Undos {
    /// In the order in which they were registered.
    list: Vec<Undo>,
    /// The calls that have just returned, with effects that nothing covers yet. A call has *just*
    /// returned until the handler next calls or sleeps, since the replies of a join come one by one.
    just_returned: Vec<Receiver>,
    /// Whether there is an effect that can no longer be covered.
    is_beyond_undo: bool,
}

impl Undos {
    pub fn list(&self) -> &[Undo] {
        &self.list
    }

    /// Whether sending these undo calls would leave no effect.
    pub fn cover_all(&self) -> bool {
        !self.is_beyond_undo && self.just_returned.is_empty()
    }

    /// Notes an effect that no undo will cover.
    pub fn add_uncovered(&mut self) {
        self.is_beyond_undo = true;
    }

    /// The point of no return.
    pub fn clear(&mut self) {
        *self = Self { is_beyond_undo: true, ..Self::default() };
    }

    /// Adds the undos of a crank that is being committed, and marks which of its calls they cover.
    pub fn commit(
        &mut self,
        undos: impl Iterator<Item = (Receiver, Undo)>,
        has_changes: bool,
        calls: &mut [OpenCall],
    ) {
        let mut are_changes_covered = !has_changes;
        for (to, undo) in undos {
            let is_attached = undo.call.is_some();
            self.list.push(undo);
            if is_attached || self.cover_returned(to) {
                continue;
            }
            let to_same = |call: &OpenCall| !call.covered && call.to.is_same_actor(to);
            if let Some(call) = calls.iter_mut().find(|call| to_same(call)) {
                call.covered = true;
            } else if !are_changes_covered {
                are_changes_covered = true;
            } else if self.just_returned.pop().is_none()
                && !has_changes
                && let Some(call) = calls.iter_mut().find(|call| !call.covered)
            {
                call.covered = true;
            }
        }
        self.is_beyond_undo |= !are_changes_covered;
        if !calls.is_empty() {
            self.is_beyond_undo |= !self.just_returned.is_empty();
            self.just_returned.clear();
        }
    }

    /// Adds, of the undos of a crank that has failed, those for a call that had just returned. The
    /// others may be for changes that are rolled back, so to send them could do harm.
    pub fn keep_after_failure(&mut self, undos: impl Iterator<Item = (Receiver, Undo)>) {
        for (to, undo) in undos {
            if undo.call.is_none() && self.cover_returned(to) {
                self.list.push(undo);
            }
        }
    }

    /// Takes note of how a call has ended. `is_late` says that the handler will not hear of it.
    pub fn end_call(&mut self, call: OpenCall, verdict: &Verdict<'_>, is_late: bool) {
        let attached = |undo: &Undo| undo.call == Some(call.id);
        match verdict {
            Verdict::Returned { effects: false, .. } | Verdict::Failed(_) => {
                self.list.retain(|undo| !attached(undo));
            }
            Verdict::Returned { effects: true, .. } if call.covered => {
                self.list
                    .iter_mut()
                    .filter(|undo| attached(undo))
                    .for_each(|undo| undo.call = None);
            }
            Verdict::Returned { .. } if !is_late => self.just_returned.push(call.to),
            // Nobody knows how much of a stalled call has happened, so its undo is left to an operator.
            Verdict::Returned { .. } | Verdict::Stalled(_) => self.is_beyond_undo = true,
        }
    }

    pub fn prefetch(&self) {
        prefetch(&self.list[..]);
    }

    pub fn check(&self) -> Result<(), Fault> {
        self.list.iter().try_for_each(|undo| undo.message.check())
    }

    /// Covers one call to this actor that has just returned, and says whether there was one.
    fn cover_returned(&mut self, to: Receiver) -> bool {
        let place = self.just_returned.iter().position(|callee| callee.is_same_actor(to));
        place.map(|place| self.just_returned.remove(place)).is_some()
    }
}
