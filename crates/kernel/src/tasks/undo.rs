//! The rule for undo: which calls a failed task sends, and whether they take back all that it did.
//!
//! 1. Whoever makes a change registers its undo in the same step. The undo covers that step's own fields and rows, or one
//!    escrow change, or one request to the outside. It exists exactly if that was committed.
//! 2. A handler that succeeds hands its undos over with its reply, or with its forward.
//! 3. Any other effect *marks* the task, unless it is waived. The mark is one bit, and is handed over too.
//! 4. A handler that fails waits for its open calls. If it is marked, it then sends no undo, and is `stalled`.
//! 5. Otherwise it [sends them](crate::tasks::unwinding), newest first. It is `failed` if all succeed, and stalls at the first that does not.
//! 6. The kernel cannot check an undo that an app has written. So a request in which one has run fails as *compensated*.
//! 7. A request to the outside that has timed out may still be under way. So it leaves a *grace period*, which is handed over too.
//!    A handler that fails sleeps for that long before its first undo, or before it tells a caller that might refund.
//!
//! When a branch asks its home for a change, the home's reply brings an undo like any other. The crank that hears that
//! reply drops the undo and counts the change as its own. So the change stands or falls with that crank, as it would if
//! the actor were whole.

mod call;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) use self::call::{Status, Undo};
use crate::api::rules::{TASK_CALLS_MAX, UNDO_BYTES_MAX};
use crate::collections::encoding::{append, take};
use crate::collections::format_7;
use crate::collections::prefetch::prefetch;
use crate::messages::message::{Handover, Verdict};
use crate::tasks::crank_undos::CrankUndos;
use crate::tasks::format_6;
use crate::tasks::overdue::Overdue;
use crate::tasks::task::{OpenCall, Purpose};
use crate::{Fault, Time, VALUE_BYTES_MAX, escrow};

/// A flag in the byte that may follow the undos of a handover. Format 6 had other flags there, all of them smaller.
const COMPENSATED: u8 = 16;
/// Another. The grace period then follows, in two bytes.
const HAS_GRACE: u8 = 32;
/// Another. An [`Overdue`] then comes last, in eight bytes.
const HAS_OVERDUE: u8 = 64;

/// The undos and the mark of a task: those of its committed cranks, and those that were handed to it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Undos {
    /// Oldest first.
    list: Vec<Undo>,
    has_effects: bool,
    has_changed_escrow: bool,
    #[serde(deserialize_with = "format_6::read_mark")]
    is_marked: bool,
    /// Whether the task has passed the point of no return. It then keeps only the undos of unheard changes.
    is_final: bool,
    is_list_only: bool,
    by_app: ByApp,
    /// It is a length and not a time, since kernels' clocks differ.
    #[serde(deserialize_with = "format_7::added")]
    grace_ms: u16,
    #[serde(deserialize_with = "format_7::added")]
    overdue: Overdue,
}

/// How a list of undos stood, in a transaction.
#[derive(Clone, Copy, Default)]
pub(crate) struct Savepoint {
    count: usize,
    has_effects: bool,
    has_changed_escrow: bool,
    is_marked: bool,
}

/// The app's own part in taking a task back. Format 6 had a `bool` here, which has the bytes of the first two.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
enum ByApp {
    #[default]
    None,
    /// The task's last crank has [promised](crank_abi::Ask::UndoByHand) to undo its work by hand.
    Promised,
    /// The app's code has taken something back, in this task or in one that it has called.
    Compensated,
    Both,
}

impl ByApp {
    fn new(is_promised: bool, is_compensated: bool) -> Self {
        match (is_promised, is_compensated) {
            (false, false) => Self::None,
            (true, false) => Self::Promised,
            (false, true) => Self::Compensated,
            (true, true) => Self::Both,
        }
    }

    fn is_promised(self) -> bool {
        matches!(self, Self::Promised | Self::Both)
    }
}

impl Undos {
    /// Has the task send and hand over no undo, so that any effect marks it. This is for code that was built for format 5. It
    /// takes back its callees' changes itself, and their own undos would do that a second time.
    pub fn list_only(&mut self) {
        self.is_list_only = true;
    }

    pub fn is_list_only(&self) -> bool {
        self.is_list_only
    }

    pub fn list(&self) -> &[Undo] {
        &self.list
    }

    /// Whether the task has changed anything, itself or through its calls, with or without an undo.
    pub fn has_effects(&self) -> bool {
        self.has_effects
    }

    /// Whether it has changed or held an amount, itself or through its calls.
    pub fn has_changed_escrow(&self) -> bool {
        self.has_changed_escrow
    }

    /// Whether its undos would leave an effect behind.
    pub fn is_marked(&self) -> bool {
        self.is_marked || self.is_list_only && self.has_effects
    }

    pub fn mark(&mut self) {
        self.has_effects = true;
        self.is_marked = true;
    }

    /// Whether the app's own code has taken back any part of the request.
    pub fn is_compensated(&self) -> bool {
        matches!(self.by_app, ByApp::Compensated | ByApp::Both)
    }

    pub fn note_compensation(&mut self) {
        self.by_app = ByApp::new(self.by_app.is_promised(), true);
    }

    /// A timer's handler is no part of the trade that set it. If it has the other half, the imbalance shows that.
    pub fn leave_trade(&mut self) {
        self.has_changed_escrow = false;
    }

    pub fn is_undone_by_hand(&self) -> bool {
        self.by_app.is_promised() && !self.is_final
    }

    /// Whether an undo would take an amount out of an escrow, and so could find too little there.
    pub fn would_take_amounts(&self) -> Result<bool, Fault> {
        for undo in self.list.iter().filter(|_| self.has_changed_escrow) {
            match undo.for_escrow()? {
                Some(escrow::Message::Revert { changes, .. })
                    if changes.iter().any(|it| it.1 < 0) =>
                {
                    return Ok(true);
                }
                Some(escrow::Message::Transfer(_)) => return Ok(true),
                _ => {}
            }
        }
        Ok(false)
    }

    /// How long to sleep before the first undo, if at all.
    pub fn take_grace_ms(&mut self) -> Option<u64> {
        Some(std::mem::take(&mut self.grace_ms).into()).filter(|it| *it > 0)
    }

    /// The calls that have timed out, in this task or in one that it has heard from.
    pub fn overdue(&self) -> Overdue {
        self.overdue
    }

    /// Adds an undo that the kernel has written for a task that is about to fail.
    pub fn add(&mut self, undo: Undo) {
        self.list.push(undo);
    }

    /// Precedes the sending of a list, which may be from [format 6](format_6).
    pub fn convert_old(&mut self) {
        self.is_marked |= self.list.iter().any(format_6::is_mark);
        self.list.retain(|undo| !format_6::is_note(undo));
    }

    pub fn has_unheard_hold(&self) -> bool {
        self.list.iter().any(Undo::is_for_unheard_hold)
    }

    /// Whether the task could keep these undos as well.
    pub fn has_room_for(&self, more: &[Undo]) -> bool {
        // The change of a split actor must not need room that it would not need if the actor were whole.
        let count_max = TASK_CALLS_MAX * if more.iter().all(Undo::is_unheard) { 2 } else { 1 };
        // A handler cannot see its callees' undos, so those must not make it fail for want of room for its own.
        let is_received = |undo: &Undo| {
            matches!(undo.status, Status::Received | Status::InDoubt { is_received: true })
        };
        let counts_received = more.first().is_some_and(is_received);
        let kept = self.list.iter().filter(|undo| counts_received || !is_received(undo));
        let sizes = kept.chain(more).map(|undo| undo.message.len());
        sizes.clone().count() <= count_max && sizes.sum::<usize>() <= UNDO_BYTES_MAX
    }

    /// Takes over from a crank that is being committed.
    pub fn commit(&mut self, crank: &mut CrankUndos) {
        if !crank.heard.is_empty() {
            std::hint::cold_path();
            crank.heard.sort_unstable();
            self.list.retain(|undo| match undo.status {
                Status::UnheardChange(call) | Status::UnheardHold(call) => {
                    crank.heard.binary_search(&call).is_err()
                }
                _ => true,
            });
        }
        if !crank.list.is_empty() {
            self.list.append(&mut crank.list);
        }
        self.has_effects |= crank.has_effects;
        self.has_changed_escrow |= crank.has_changed_escrow;
        self.is_marked |= crank.is_marked() || crank.is_final;
        self.is_final |= crank.is_final;
        self.by_app = ByApp::new(crank.is_undone_by_hand, self.is_compensated());
        if self.is_final {
            self.list.retain(Undo::is_unheard);
        }
    }

    /// Takes the undos that a crank has registered so far, and leaves its step open.
    pub fn take_list(&mut self, crank: &mut CrankUndos) {
        self.list.append(&mut crank.list);
    }

    pub fn savepoint(&self) -> Savepoint {
        let Self { has_effects, has_changed_escrow, is_marked, .. } = *self;
        Savepoint { count: self.list.len(), has_effects, has_changed_escrow, is_marked }
    }

    pub fn roll_back_to(&mut self, savepoint: Savepoint) {
        let Savepoint { count, has_effects, has_changed_escrow, is_marked } = savepoint;
        self.list.truncate(count);
        (self.has_effects, self.has_changed_escrow, self.is_marked) =
            (has_effects, has_changed_escrow, is_marked);
    }

    /// Has all of a transaction's undos on one kernel name the same crank, the last that registered any there.
    ///
    /// They are in program order, but come from several runs. Whatever conflicts with the transaction has run before that crank, or after its commit.
    pub fn date_together(&mut self) -> Result<(), Fault> {
        let mut last = BTreeMap::new();
        for undo in &self.list {
            if let Some(crank) = undo.registered_in()? {
                let own = last.entry(crank.kernel).or_insert(crank);
                *own = crank.max(*own);
            }
        }
        for undo in &mut self.list {
            if let Some(crank) = undo.registered_in()?.filter(|it| *it != last[&it.kernel]) {
                undo.set_registered_in(last[&crank.kernel])?;
            }
        }
        Ok(())
    }

    /// Takes over from a call that has ended.
    pub fn end_call(&mut self, call: OpenCall, verdict: &Verdict<'_>) {
        if self.is_list_only && !verdict.tells_of_effects() && !verdict.has_stalled() {
            self.list.retain(|undo| undo.status != Status::Old(Some(call.id)));
        }
        let handover = match verdict {
            // Its incident would otherwise list two undos for one change, and an operator might make both.
            Verdict::Returned { handover, .. } if self.is_list_only => {
                Handover { undos: &[], ..*handover }
            }
            Verdict::Returned { handover, .. } => *handover,
            Verdict::Failed(_) | Verdict::FailedAtOnce(..) | Verdict::Withdrawn(..) => {
                Handover::default()
            }
            Verdict::Compensated(_) => {
                self.note_compensation();
                Handover::default()
            }
            Verdict::Stalled(_) | Verdict::StalledInFormat6(..) => return self.mark(),
        };
        self.has_changed_escrow |= call.purpose.is_escrows() && handover.has_effects;
        match call.purpose {
            Purpose::HeldBack | Purpose::Condition => {}
            Purpose::Plain => self.receive(handover, Status::Received),
            Purpose::EscrowChange | Purpose::Transfer => {
                self.receive(handover, Status::UnheardChange(call.id))
            }
            Purpose::EscrowHold | Purpose::TransferHold => {
                self.receive(handover, Status::UnheardHold(call.id))
            }
            Purpose::UndoableFetch => {
                self.receive(Handover { is_marked: false, ..handover }, Status::Received);
                let is_its = |undo: &Undo| undo.status == Status::AwaitsFetch(call.id);
                match self.list.iter().position(is_its) {
                    Some(place) if handover.has_effects => self.list[place].status = Status::Due,
                    Some(place) => _ = self.list.remove(place),
                    None => {}
                }
            }
        }
    }

    /// Takes what another task has handed over. Undos for which there is no room are dropped, and mark the task.
    #[inline(always)]
    pub fn receive(&mut self, handover: Handover<'_>, status: Status) {
        self.has_effects |= handover.has_effects;
        self.has_changed_escrow |= handover.has_changed_escrow;
        self.is_marked |= handover.is_marked;
        if !handover.undos.is_empty() {
            self.receive_undos(handover.undos, status);
        }
    }

    #[inline(never)]
    fn receive_undos(&mut self, undos: &[u8], status: Status) {
        let Some((mut undos, rest)) = take::<Vec<Undo>>(undos) else { return self.mark() };
        let (flags, rest) = rest.split_first().unwrap_or((&0, rest));
        if flags & COMPENSATED != 0 {
            self.note_compensation();
        }
        if let Some(grace) = rest.first_chunk().filter(|_| flags & HAS_GRACE != 0) {
            self.grace_ms = self.grace_ms.max(u16::from_le_bytes(*grace));
        }
        if let Some(overdue) = rest.last_chunk().filter(|_| flags & HAS_OVERDUE != 0) {
            self.overdue = self.overdue.and(Overdue::from_bytes(*overdue));
        }
        if undos.is_empty() || self.is_final && status == Status::Received {
            return;
        }
        self.is_marked |= undos.iter().any(format_6::is_mark);
        undos.iter_mut().for_each(|undo| undo.status = status);
        if self.has_room_for(&undos) { self.list.append(&mut undos) } else { self.mark() }
    }

    /// Gives up the undos of a task that answers. They are encoded into `buffer` if anybody is there to take them.
    pub fn hand_over<'b>(&mut self, buffer: Option<&'b mut Vec<u8>>) -> Handover<'b> {
        let Self { has_effects, has_changed_escrow, .. } = *self;
        // A point of no return after which nothing was changed does not concern the caller.
        let is_marked = self.is_marked() && has_effects;
        let mut handover = Handover { has_effects, is_marked, has_changed_escrow, undos: &[] };
        // A handler that goes on can no longer take back what it has answered for.
        self.is_marked |= has_effects;
        let has_news = !self.list.is_empty()
            || self.is_compensated()
            || self.grace_ms > 0
            || !self.overdue.is_none();
        if self.is_list_only || !has_news {
            return handover;
        }
        let mut due = Vec::from_iter(self.list.extract_if(.., |undo| undo.is_due()));
        handover.is_marked |= !self.list.is_empty();
        self.list.retain(Undo::is_for_unheard_hold);
        let Some(buffer) = buffer else {
            return Handover { has_effects, is_marked: has_effects, ..handover };
        };
        append(buffer, &due);
        if buffer.len() > VALUE_BYTES_MAX {
            handover = Handover { has_changed_escrow, ..Handover::MARKED };
            due.clear();
            buffer.clear();
            append(buffer, &due);
        }
        append_flags(buffer, self.is_compensated(), self.grace_ms, self.overdue);
        Handover { undos: buffer, ..handover }
    }

    /// Passes the point of no return, for a task that has answered with success.
    pub fn make_final(&mut self) {
        self.is_final = true;
    }

    pub fn is_final(&self) -> bool {
        self.is_final
    }

    /// Drops the undos that a task past its point of no return has kept, but must not send. A transfer stands whether or not
    /// the handler has heard of it. After a success so does every change, and only holds are released.
    pub fn drop_final(&mut self, has_succeeded: bool) -> Result<(), Fault> {
        if self.is_final {
            for undo in std::mem::take(&mut self.list) {
                if undo.is_for_unheard_hold() || !(has_succeeded || undo.is_transfer()?) {
                    self.list.push(undo);
                }
            }
        }
        Ok(())
    }

    /// Takes the handler's word that it has itself taken back all that it knows of.
    pub fn forget(&mut self) {
        self.is_list_only = false;
        self.list.retain(Undo::is_unheard);
        self.is_marked = self.list.iter().any(|undo| !undo.is_for_unheard_hold());
        self.note_compensation();
    }

    pub fn prefetch(&self) {
        prefetch(&self.list[..]);
    }

    pub fn check(&self) -> Result<(), Fault> {
        self.list.iter().try_for_each(|undo| undo.message.check())
    }
}

/// The undos of a handover that brings only a grace period.
pub(crate) fn hand_over_grace(grace_ms: u16, overdue: Overdue) -> Vec<u8> {
    let mut buffer = Vec::new();
    append(&mut buffer, &Vec::<Undo>::new());
    append_flags(&mut buffer, false, grace_ms, overdue);
    buffer
}

/// Those of a message that tells of an overdue call, for as long as that matters.
#[inline(always)]
pub(crate) fn hand_over_overdue(overdue: Overdue, now: Time) -> Vec<u8> {
    if overdue.is_open(now) { hand_over_grace(0, overdue) } else { Vec::new() }
}

fn append_flags(buffer: &mut Vec<u8>, is_compensated: bool, grace_ms: u16, overdue: Overdue) {
    let flag = |flag, is_set| if is_set { flag } else { 0 };
    let flags = flag(COMPENSATED, is_compensated)
        | flag(HAS_GRACE, grace_ms > 0)
        | flag(HAS_OVERDUE, !overdue.is_none());
    if flags != 0 {
        buffer.push(flags);
    }
    if grace_ms > 0 {
        buffer.extend(grace_ms.to_le_bytes());
    }
    if !overdue.is_none() {
        buffer.extend(overdue.to_bytes());
    }
}

#[test]
fn an_old_task_lists_its_own_undo_for_a_call_and_not_also_the_rebuilt_callees() {
    use crate::api::id::ModuleTag;
    use crate::checkpoint::stored::Stored;
    use crate::messages::lineage::Lineage;
    use crate::messages::message::CallName;
    use crate::tasks::task::Wait;

    let undo = |status| Undo {
        message: Stored::new(b"refund".to_vec()),
        written_for: ModuleTag::default(),
        lineage: Lineage::default(),
        status,
    };
    let name = CallName { id: crank_abi::CallId(0), stamp: Default::default() };
    let own = Status::Old(Some(name.id));
    let mut caller = Undos { list: vec![undo(own)], ..Undos::default() };
    caller.list_only();

    let mut callee = Undos { list: vec![undo(Status::Due)], has_effects: true, ..Undos::default() };
    let mut buffer = Vec::new();
    let handover = callee.hand_over(Some(&mut buffer));
    let verdict = Verdict::Returned { result: &[], handover, account: Default::default() };
    caller.end_call(OpenCall::plain(name, Wait::Reply), &verdict);
    assert_eq!(Vec::from_iter(caller.list().iter().map(|it| it.status)), [own]);
    assert!(caller.is_marked());
}

#[test]
fn the_grace_period_of_a_call_goes_to_each_caller_in_turn() {
    use crate::tasks::task::Wait;

    let call = OpenCall::plain(crank_abi::CallId(0).into(), Wait::Reply);
    let returned =
        |handover| Verdict::Returned { result: &[], handover, account: Default::default() };
    let (mut callee, mut caller) = (Undos::default(), Undos::default());
    let (timed_out, mut buffer) = (hand_over_grace(8000, Overdue::default()), Vec::new());
    let fetch = OpenCall { purpose: Purpose::UndoableFetch, ..call };
    callee.end_call(fetch, &returned(Handover { undos: &timed_out, ..Handover::MARKED }));
    callee.note_compensation();
    caller.end_call(call, &returned(callee.hand_over(Some(&mut buffer))));
    assert!(caller.is_compensated() && !caller.is_marked());
    assert_eq!([caller.take_grace_ms(), caller.take_grace_ms()], [Some(8000), None]);
}
