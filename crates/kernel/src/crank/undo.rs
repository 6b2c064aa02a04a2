//! A task's undo calls: which of them to send should it fail, and which effects they cover.
//!
//! The kernel cannot tell whether an undo call really undoes anything. It can only pair each effect
//! with an undo, which then *covers* it. A task fails cleanly only if all its effects are covered.
//!
//! Each undo says what it is for, and the kernel never chooses between two effects that it could be for.
//!
//! - An undo that is *attached* to a call covers that call, and is sent only if the call had an effect.
//! - An undo to another actor covers one message to that actor: a call that has just returned, or else a
//!   one-way message or a call of its own crank. To such a call it is then attached.
//! - An undo to the task's own actor covers all of its crank's own changes. If the crank has none, it
//!   covers one call: one that has just returned, or else one that the crank makes, to which it is then attached.
//!
//! An undo may also be for a step that has changed nothing: a call that has just returned, or a write that the kernel never saw.
//! To attach such an undo to a call is a *guess*, as it is if another call to that receiver is left without one.
//! If that call has an effect, the handler can still give it an undo, but a failure stalls.
//! That undo may as well stand before the next call, so it is sent only if it is due either way. Otherwise it is only listed.
//!
//! A one-way message that an undo may be for gets a *receipt*: a reply that only the kernel hears. So the undo neither
//! overtakes that message, nor is sent if it has failed.
//!
//! The escrow library ends a crank in the middle of a change if the actor is split, and not if it is whole. Two
//! asks make a failure come out the same either way. An *interlude* keeps an undo waiting for the crank that
//! makes the change. A *revert* takes back the home's part of a change whose crank at the branch is rolled back.
//! If an interlude has changes of its own, each undo must follow a change and each change must be followed by an undo.
//! Otherwise nothing says which undos are for the change to come, and a failure stalls.
//!
//! A branch attaches a *release* to its request for a hold. That stays until a crank has heard the home's yes and is
//! committed, with the hold's row. If the task fails or ends before that, the release is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crank_abi::{Address, CallId, Envelope, home_id};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Fault;
use crate::apps::ModuleTag;
use crate::collections::encoding::decode_own;
use crate::collections::prefetch::prefetch;
use crate::collections::stored::Stored;
use crate::crank::effects::Effects;
use crate::crank::task::OpenCall;
use crate::escrow::branches::ESCROW;
use crate::queue::message::Verdict;

/// Who gets a message or an undo, as far as is needed to pair the two. A branch counts as its actor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Receiver {
    /// Another actor, by the hash of its address.
    Actor(u64),
    /// The task's own actor.
    Own,
    /// A server outside, or the clock.
    Outside,
}

impl Receiver {
    pub fn new(from: Address<'_>, to: Address<'_>) -> Self {
        let id = home_id(to.id);
        if from.actor_type == to.actor_type && home_id(from.id) == id {
            return Self::Own;
        }
        Self::Actor(xxh3_64_with_seed(id.as_bytes(), xxh3_64(to.actor_type.as_bytes())))
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Undo {
    /// The encoded [`Envelope`].
    pub message: Stored,
    pub written_for: ModuleTag,
    pub to: Receiver,
    pub condition: Condition,
    /// The ids of the receipts of the one-way messages that it may be for.
    pub sends: Range<u32>,
}

/// What must yet happen before an undo would be sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Condition {
    /// Nothing, but that the task fails.
    None,
    /// The reply to this call must say that it had an effect.
    EffectOf(CallId),
    /// The crank after an interlude must be committed.
    NextCommit,
    /// An operator must retry it, since a message that it may be for is a dead letter.
    Retry,
}

impl Undo {
    pub fn envelope(&self) -> Result<Envelope<'_>, Fault> {
        decode_own(self.message.read()?)
    }

    /// Whether it is to this receiver, and waits for nothing.
    pub fn is_plain_to(&self, receiver: Receiver) -> bool {
        self.to == receiver && self.condition == Condition::None
    }

    /// Whether it is the escrow library's message `EndHold`.
    pub fn is_release(&self) -> bool {
        let is_it =
            |it: Envelope<'_>| it.method == ESCROW && it.argument.starts_with(b"\xa1\x68end_hold");
        self.to == Receiver::Own && self.envelope().is_ok_and(is_it)
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Undos {
    /// In the order in which they were registered.
    list: Vec<Undo>,
    /// The calls that have just returned, with effects that nothing covers yet. A call has *just*
    /// returned until the handler next calls or sleeps, since the replies of a join come one by one.
    just_returned: Vec<(CallId, Receiver)>,
    /// The receivers of those that have had no effect.
    just_idle: Vec<Receiver>,
    /// The calls that are covered only by a guess, and are in flight or have just returned.
    guessed: Vec<CallId>,
    /// Whether there is an effect that can no longer be covered.
    is_beyond_undo: bool,
    /// The calls in flight whose undos are kept whatever comes of them, since nothing says which is whose.
    must_have_effects: Vec<CallId>,
    /// Whether an undo that waits for the next commit may be for changes that are committed already.
    is_in_doubt: bool,
    /// Whether an undo to the task's own actor was committed with nothing to cover, and so may be for a later change.
    has_spare: bool,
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
        self.forget();
        self.is_beyond_undo = true;
    }

    /// Forgets all but the releases, of which the app knows nothing.
    pub fn forget(&mut self) {
        self.list.retain(Undo::is_release);
        *self = Self { list: std::mem::take(&mut self.list), ..Self::default() };
    }

    /// Takes the undos of a crank that is being committed, and marks which of its calls they cover.
    /// `writes` counts its writes, timers and events. `open` are the calls of the task's earlier cranks.
    /// Returns the place of the first undo.
    pub fn commit(&mut self, crank: &mut Effects, writes: usize, open: &[OpenCall]) -> usize {
        for heard in crank.heard.drain(..) {
            let is_it = |it: &Undo| it.is_plain_to(Receiver::Own) && it.message.checksum() == heard;
            remove_first(&mut self.list, is_it);
        }
        let mut has_changes = writes > 0;
        has_changes |= crank.revert.is_some() && self.cover_resuming_call(crank);
        // In a join, another reply may come before the one that an interlude waits for.
        let is_waiting = |undo: &Undo| undo.condition == Condition::NextCommit;
        let waits_on = self.list.iter().any(is_waiting)
            && open.iter().any(|call| call.to == Receiver::Own && call.wait.is_awaited());
        let waiting = self.list.extract_if(.., |undo| !waits_on && is_waiting(undo));
        let waiting: Vec<_> =
            waiting.map(|undo| Undo { condition: Condition::None, ..undo }).collect();
        // Those that were in doubt are for changes, and so for no call.
        has_changes |= self.is_in_doubt && !waiting.is_empty();
        let is_unclear = !waiting.is_empty() || OwnUndos::are_out_of_step(crank, writes);
        crank.undos.splice(..0, waiting);
        self.pair_with_messages(crank);

        has_changes |= !crank.sent_one_way.is_empty();
        self.is_in_doubt =
            waits_on || crank.is_interlude && (self.is_in_doubt || has_changes && is_unclear);
        let own = crank.undos.iter().filter(|undo| undo.is_plain_to(Receiver::Own)).count();
        self.is_beyond_undo |= has_changes && own == 0;
        for undo in crank.undos.iter_mut().filter(|undo| undo.is_plain_to(Receiver::Own)) {
            if crank.is_interlude && (self.is_in_doubt || !has_changes) {
                undo.condition = Condition::NextCommit;
            } else if !has_changes && !self.cover_returned(|_| true) {
                let guess = self.cover_guessed(|_| true);
                let call = cover_call(&mut crank.calls, |_| true);
                self.guessed.extend(call);
                let is_only = own == 1 && crank.calls.iter().all(|call| call.covered);
                match call {
                    Some(call) => self.attach(undo, call, is_only, guess),
                    None => self.has_spare |= guess.is_none(),
                }
            }
        }
        let first = self.list.len();
        self.list.append(&mut crank.undos);
        if !crank.calls.is_empty() {
            self.is_beyond_undo |= !self.just_returned.is_empty();
            self.just_returned.clear();
            self.guessed.retain(|id| open.iter().chain(&crank.calls).any(|call| call.id == *id));
            self.just_idle.clear();
        }
        first
    }

    /// Notes which one-way messages of a crank each of its undos may be for. Those undos begin at `first`. Returns the
    /// messages' places, in the order of their receipts' ids. If there is no room for those, nothing can be known.
    pub fn watch_sends(
        &mut self,
        crank: &Effects,
        first: usize,
        id: u32,
        room: usize,
    ) -> Vec<usize> {
        let undos = self.list[first..].iter_mut();
        let undos: Vec<_> =
            undos.filter(|undo| !matches!(undo.condition, Condition::EffectOf(_))).collect();
        if undos.is_empty() {
            return Vec::new();
        }
        let receivers: BTreeSet<_> = undos.iter().map(|undo| undo.to).collect();
        // An undo to the task's own actor is for what the others have left. Those messages come first.
        let mut left = BTreeSet::new();
        if receivers.contains(&Receiver::Own) {
            left.extend(crank.sent_one_way.iter().copied());
        }
        let rank = |to| (!left.contains(&to), to);
        let sends =
            crank.fallible.iter().filter(|(to, _)| receivers.contains(to) || left.contains(to));
        let mut sends: Vec<_> = sends.map(|&(to, place)| (rank(to), place)).collect();
        if sends.len() > room {
            self.is_beyond_undo = true;
            return Vec::new();
        }
        sends.sort_unstable();
        let id_of = |is_before: &dyn Fn((bool, Receiver)) -> bool| {
            id + sends.partition_point(|(rank, _)| is_before(*rank)) as u32
        };
        for undo in undos {
            let new = match undo.to {
                Receiver::Own => id..id_of(&|(is_paired, _)| !is_paired),
                to => id_of(&|it| it < rank(to))..id_of(&|it| it <= rank(to)),
            };
            // One that has waited through an interlude may be for earlier messages too.
            undo.sends = if undo.sends.is_empty() { new } else { undo.sends.start..new.end };
        }
        sends.into_iter().map(|(_, place)| place).collect()
    }

    /// Takes note of how a one-way message has ended.
    pub fn end_send(&mut self, receipt: CallId, verdict: &Verdict<'_>) {
        let is_for_it = |undo: &Undo| undo.sends.contains(&receipt.0);
        let undos: Vec<_> = self.list.iter_mut().filter(|undo| is_for_it(undo)).collect();
        match (verdict, &undos[..]) {
            (Verdict::Returned { effects: true, .. }, _) => return,
            (Verdict::Returned { .. }, [only])
                if only.to != Receiver::Own && only.sends.len() == 1 && !self.is_beyond_undo =>
            {
                return self.list.retain(|undo| !is_for_it(undo));
            }
            (Verdict::Returned { .. }, _) => return self.add_uncovered(),
            _ => {}
        }
        for undo in undos {
            undo.condition = match (verdict, undo.condition) {
                (Verdict::Failed(_), Condition::None | Condition::Retry) => Condition::Retry,
                // As for a call that has stalled, this is never met.
                _ => Condition::EffectOf(receipt),
            };
        }
        self.is_beyond_undo = true;
    }

    /// Has each undo to another actor cover one message to that actor.
    fn pair_with_messages(&mut self, crank: &mut Effects) {
        let is_loose = |undo: &Undo| undo.to != Receiver::Own && undo.condition == Condition::None;
        if !crank.undos.iter().any(is_loose) {
            return;
        }
        // For each receiver, how many undos and how many messages there are to pair.
        let mut counts = BTreeMap::<Receiver, (usize, usize)>::new();
        for undo in crank.undos.iter().filter(|undo| is_loose(undo)) {
            counts.entry(undo.to).or_default().0 += 1;
        }
        for call in crank.calls.iter().filter(|call| !call.covered) {
            counts.entry(call.to).or_default().1 += 1;
        }
        let mut paired = Vec::new();
        for undo in crank.undos.iter_mut().filter(|undo| is_loose(undo)) {
            if self.cover_returned(|to| to == undo.to) {
                continue;
            }
            let guess = self.cover_guessed(|to| to == undo.to);
            if !remove_first(&mut crank.sent_one_way, |to| *to == undo.to)
                && let Some(call) = cover_call(&mut crank.calls, |to| to == undo.to)
            {
                paired.push((call, undo.to, guess.is_some() || self.just_idle.contains(&undo.to)));
                self.attach(undo, call, counts[&undo.to] == (1, 1), guess);
            }
        }
        for (call, to, is_guessed) in paired {
            let has_rival = crank.calls.iter().any(|call| !call.covered && call.to == to);
            self.guessed.extend((has_rival || is_guessed).then_some(call));
        }
    }

    /// Has an undo wait for the call that it covers, if that is the only one of its crank that it could be for.
    /// `guess` is a guessed call that has just returned, and that it may be for instead.
    fn attach(&mut self, undo: &mut Undo, call: CallId, is_only: bool, guess: Option<CallId>) {
        // To wait for a call that has ended is to be listed and never sent.
        if let Some(call) = is_only.then_some(call).or(guess) {
            undo.condition = Condition::EffectOf(call);
        }
        self.must_have_effects.extend((!is_only || guess.is_some()).then_some(call));
    }

    /// Whether an undo of the crank under way is to another actor, a call to which has just returned.
    pub fn may_outlast_failure(&self, undo: &Undo) -> bool {
        self.just_returned.iter().any(|&(_, to)| to != Receiver::Own && undo.is_plain_to(to))
    }

    /// Takes, of the undos of a crank that has failed, those that can only be for a call that had just returned.
    /// The others may be for something that is rolled back, so to send them could do harm.
    pub fn keep_after_failure(&mut self, crank: &mut Effects) {
        // Those that are in doubt are listed for an operator, and not sent.
        self.list.retain(|undo| undo.condition != Condition::NextCommit || self.is_in_doubt);
        self.is_beyond_undo |= self.is_in_doubt;

        // How many calls each receiver has to spare for its undos. A message that is rolled back leaves none.
        let mut spare = BTreeMap::<Receiver, isize>::new();
        self.just_returned.iter().for_each(|(_, to)| *spare.entry(*to).or_default() += 1);
        let calls = crank.calls.iter().filter(|call| !call.covered).map(|call| call.to);
        for to in calls.chain(crank.sent_one_way.iter().copied()).chain([Receiver::Own]) {
            spare.remove(&to);
        }
        crank.undos.retain(|undo| undo.condition == Condition::None);
        crank.undos.iter().for_each(|undo| *spare.entry(undo.to).or_default() -= 1);

        // If this crank has no undo for the change, an earlier one that covers nothing may have been meant for it.
        let is_own = |undo: &Undo| undo.is_plain_to(Receiver::Own) && !undo.is_release();
        if let Some(revert) = crank.revert.take()
            && (crank.undos.iter().any(is_own) || !self.has_spare)
            && self.cover_resuming_call(crank)
        {
            self.list.push(revert);
        }
        for mut undo in crank.undos.drain(..).filter(|undo| spare[&undo.to] >= 0) {
            // After a guessed call, it may be for a call that the crank never came to make.
            if !self.cover_returned(|to| to == undo.to)
                && let Some(guess) = self.cover_guessed(|to| to == undo.to)
            {
                undo.condition = Condition::EffectOf(guess);
            }
            self.list.push(undo);
        }
    }

    /// Takes note of how a call has ended. `is_late` says that the handler will not hear of it.
    pub fn end_call(&mut self, call: OpenCall, verdict: &Verdict<'_>, is_late: bool) {
        let attached = |undo: &Undo| undo.condition == Condition::EffectOf(call.id);
        let must_have_effects = remove_first(&mut self.must_have_effects, |id| *id == call.id);
        let is_guessed = remove_first(&mut self.guessed, |id| *id == call.id);
        if matches!(verdict, Verdict::Returned { effects: false, .. })
            && (is_guessed || !call.covered)
            && !is_late
        {
            self.just_idle.push(call.to);
        }
        match verdict {
            Verdict::Returned { effects: false, .. }
            | Verdict::Failed(_)
            | Verdict::FailedAtOnce(..) => {
                self.is_beyond_undo |= must_have_effects;
                self.list.retain(|undo| must_have_effects || !attached(undo));
                // If no undo names it, any to its receiver may be its own. Those are listed and never sent.
                let is_unnamed = must_have_effects && !self.list.iter().any(attached);
                let is_in_doubt = |undo: &&mut Undo| is_unnamed && undo.is_plain_to(call.to);
                for undo in self.list.iter_mut().filter(is_in_doubt) {
                    undo.condition = Condition::EffectOf(call.id);
                }
            }
            Verdict::Returned { effects: true, .. } if call.covered => {
                self.list
                    .iter_mut()
                    .filter(|undo| attached(undo))
                    .for_each(|undo| undo.condition = Condition::None);
                self.is_beyond_undo |= is_guessed;
                if is_guessed && !is_late {
                    self.just_returned.push((call.id, call.to));
                    self.guessed.push(call.id);
                }
            }
            Verdict::Returned { .. } if !is_late => self.just_returned.push((call.id, call.to)),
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

    /// Covers one call that has just returned from such a receiver and is not guessed, and says whether there was one.
    fn cover_returned(&mut self, is_it: impl Fn(Receiver) -> bool) -> bool {
        remove_first(&mut self.just_returned, |(id, to)| is_it(*to) && !self.guessed.contains(id))
    }

    /// Covers one that is guessed, and returns it.
    fn cover_guessed(&mut self, is_it: impl Fn(Receiver) -> bool) -> Option<CallId> {
        let is_it = |(id, to): &(CallId, Receiver)| is_it(*to) && self.guessed.contains(id);
        let place = self.just_returned.iter().position(is_it)?;
        Some(self.just_returned.remove(place).0)
    }

    /// Covers the call to the task's own actor whose reply has resumed a crank.
    fn cover_resuming_call(&mut self, crank: &Effects) -> bool {
        let is_it = |(call, to): &_| Some(*call) == crank.resumed_by && *to == Receiver::Own;
        remove_first(&mut self.just_returned, is_it)
    }
}

/// Tells whether a crank's changes and its undos to its own actor take turns.
#[derive(Default)]
pub(crate) struct OwnUndos {
    /// How many changes the crank had made when it registered the last, if it has registered any.
    changes: Option<usize>,
    /// Whether one came with no change since the one before.
    is_any_ahead: bool,
    /// How many one-way messages to other actors have an undo to their receiver.
    paired_sends: usize,
    /// The receivers of the undos that may be for a message to come.
    unpaired: Vec<Receiver>,
    /// Whether the crank has taken or ended a hold.
    pub has_hold: bool,
}

impl OwnUndos {
    /// Takes note of an undo that the crank is about to register, after so many writes, timers and events.
    pub fn register(crank: &mut Effects, undo: &Undo, writes: usize) {
        if undo.is_plain_to(Receiver::Own) {
            let (changes, own) = (Self::count_changes(crank, writes), &mut crank.own_undos);
            own.is_any_ahead |= changes <= own.changes.unwrap_or(0);
            own.changes = Some(changes);
        } else if undo.condition == Condition::None {
            let sends = crank.sent_one_way.iter().filter(|to| **to == undo.to).count();
            let undos = crank.undos.iter().filter(|it| it.is_plain_to(undo.to)).count();
            match sends > undos {
                true => crank.own_undos.paired_sends += 1,
                false => crank.own_undos.unpaired.push(undo.to),
            }
        }
    }

    /// The point of no return. What the crank has done so far is paired with no undo.
    pub fn forget(crank: &mut Effects, writes: usize) {
        crank.own_undos = Self { has_hold: crank.own_undos.has_hold, ..Self::default() };
        crank.own_undos.changes = Some(Self::count_changes(crank, writes));
    }

    pub fn note_send(&mut self, to: Receiver) {
        self.paired_sends += usize::from(remove_first(&mut self.unpaired, |it| *it == to));
    }

    /// Whether an undo has followed no change, or the changes are no longer those that the last has followed.
    /// The writes of a hold look like changes, though one that is released needs no undo.
    fn are_out_of_step(crank: &Effects, writes: usize) -> bool {
        let Self { changes, is_any_ahead, has_hold, .. } = crank.own_undos;
        is_any_ahead
            || changes.is_some_and(|it| has_hold || it != Self::count_changes(crank, writes))
    }

    fn count_changes(crank: &Effects, writes: usize) -> usize {
        let sends = crank.sent_one_way.len() - crank.own_undos.paired_sends;
        writes + sends + usize::from(crank.revert.is_some())
    }
}

/// Covers one of the calls that are being made to such a receiver, if there is one.
fn cover_call(calls: &mut [OpenCall], is_it: impl Fn(Receiver) -> bool) -> Option<CallId> {
    let call = calls.iter_mut().find(|call| !call.covered && is_it(call.to))?;
    call.covered = true;
    Some(call.id)
}

fn remove_first<T>(all: &mut Vec<T>, is_it: impl Fn(&T) -> bool) -> bool {
    all.iter().position(is_it).map(|place| all.remove(place)).is_some()
}
