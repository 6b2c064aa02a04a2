//! The rule for undo: which calls a failed task sends, and whether they take back all that it did.
//!
//! 1. Whoever makes a change registers its undo in the same step. The undo covers that step's own fields and rows, or one
//!    escrow change, or one request to the outside. It exists exactly if that was committed.
//! 2. A handler that succeeds hands its undos over with its reply, or with its forward.
//! 3. A handler that fails waits for its open calls, and then [sends](crate::crank::unwind) every undo that it has.
//! 4. Any other effect *marks* the task, unless it is waived. The mark is handed over too.
//! 5. A marked task is `stalled`, and any other is `failed`.
//! 6. A marked task leaves an undo to an operator if its request [may have done that undo's work already](crate::tasks::mark).
//!
//! When a branch asks its home for a change, the home's reply brings an undo like any other. The crank that hears that
//! reply drops the undo and counts the change as its own. So the change stands or falls with that crank, as it would if
//! the actor were whole.

mod call;

use std::collections::BTreeSet;

use crank_abi::Envelope;
use serde::{Deserialize, Serialize};

pub(crate) use self::call::{Status, Undo};
use crate::api::rules::{TASK_CALLS_MAX, UNDO_BYTES_MAX};
use crate::collections::encoding::{append, encode, take};
use crate::collections::prefetch::prefetch;
use crate::messages::message::{Handover, Verdict};
use crate::tasks::crank_undos::CrankUndos;
use crate::tasks::mark::{Kind, Mark};
use crate::tasks::task::{OpenCall, Purpose};
use crate::{Fault, VALUE_BYTES_MAX, escrow};

/// The undos and the mark of a task: those of its committed cranks, and those that were handed to it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Undos {
    /// Oldest first.
    list: Vec<Undo>,
    has_effects: bool,
    has_changed_escrow: bool,
    mark: Mark,
    /// Whether the task has passed the point of no return. It then keeps only the undos of unheard changes.
    is_final: bool,
    is_list_only: bool,
    /// Whether its last crank has [promised](crank_abi::Ask::UndoByHand) that.
    is_undone_by_hand: bool,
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
        self.mark.is_set() || self.is_list_only && self.has_effects
    }

    pub fn mark(&mut self) {
        self.has_effects = true;
        self.mark |= true;
    }

    /// Adds what has happened since its newest undo was registered.
    #[inline]
    pub fn add_mark(&mut self, mark: &Mark) {
        self.mark.add(mark, || self.list.iter().filter(|it| !it.is_unheard()).count());
    }

    /// What has no undo.
    pub fn left_behind(&self) -> &Mark {
        &self.mark
    }

    /// Whether a call that is made now could be the work of an undo, this task's or a caller's.
    #[inline]
    pub fn minds_calls(&self) -> bool {
        !self.list.is_empty() || self.mark.follows_undos()
    }

    /// Notes the call that the task has run, which came with these undos. It ends here unless it is forwarded.
    pub fn note_own_call(&mut self, call: Envelope<'_>, forwarded_undos: &[u8], goes_on: bool) {
        let before = take::<usize>(forwarded_undos).map_or(0, |it| it.0);
        // The undos of other actors cannot take back what it has done at its own.
        let is_here = |it: &Undo| it.envelope().is_ok_and(|it| it.to == call.to);
        let stands = self.mark.is_set() && !goes_on && !self.list.iter().skip(before).any(is_here);
        self.mark.add_call(call, before, if stands { Kind::Made } else { Kind::Open });
        if !goes_on {
            self.mark.answer_calls(self.list.iter().filter(|it| !it.is_unheard()).count());
        }
    }

    /// Follows a crank or a reply, before which the mark had so many calls. Older calls may be open, and bring undos later.
    #[cold]
    pub fn place_calls(&mut self, before: usize, has_older: bool, has_any: bool) {
        if has_older {
            self.mark.await_undos(before);
        } else if !has_any {
            self.mark.stop_awaiting(self.list.len());
        }
    }

    /// The places of the undos that are left to an operator.
    pub fn take_withheld(&mut self) -> Result<BTreeSet<u32>, Fault> {
        let is_marked = self.mark.is_set();
        self.mark.take_repeats((0..).zip(&self.list).filter(|it| is_marked && !it.1.is_unheard()))
    }

    /// A timer's handler is no part of the trade that set it. If it has the other half, the imbalance shows that.
    pub fn leave_trade(&mut self) {
        self.has_changed_escrow = false;
    }

    pub fn is_undone_by_hand(&self) -> bool {
        self.is_undone_by_hand && !self.is_final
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

    /// Adds an undo that the kernel has written for a task that is about to fail.
    pub fn add(&mut self, undo: Undo) {
        self.list.push(undo);
    }

    /// Removes the [notes of dropped undos](crate::tasks::dropped_undos), and says whether there were any.
    pub fn take_notes(&mut self) -> bool {
        self.list.extract_if(.., |undo| undo.is_note()).count() > 0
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
    pub fn commit(&mut self, crank: &mut CrankUndos, notes_amounts: bool) {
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
        self.add_mark(&crank.mark);
        if (self.is_final || crank.is_final) && notes_amounts {
            self.add_mark(&Mark::of_dropped(self.list.iter()));
        }
        self.has_effects |= crank.has_effects;
        self.has_changed_escrow |= crank.has_changed_escrow;
        self.mark |= crank.is_marked() || crank.is_final;
        self.is_final |= crank.is_final;
        self.is_undone_by_hand = crank.is_undone_by_hand;
        if self.is_final {
            self.list.retain(Undo::is_unheard);
        }
    }

    /// Takes over from a call that has ended.
    pub fn end_call(&mut self, call: OpenCall, verdict: &Verdict<'_>) {
        if self.is_list_only
            && !verdict.tells_of_effects()
            && !matches!(verdict, Verdict::Stalled(_))
        {
            self.list.retain(|undo| undo.status != Status::Old(Some(call.id)));
        }
        let handover = match verdict {
            // Its incident would otherwise list two undos for one change, and an operator might make both.
            Verdict::Returned { handover, .. } if self.is_list_only => {
                Handover { undos: &[], ..*handover }
            }
            Verdict::Returned { handover, .. } => *handover,
            Verdict::Failed(_) | Verdict::FailedAtOnce(..) => Handover::default(),
            Verdict::Stalled(_) | Verdict::StalledWith(..) => return self.mark(),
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
                self.has_effects |= handover.has_effects;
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
        self.mark |= handover.is_marked;
        match handover.undos {
            [] => {}
            [0, trailer @ ..] => self.add_mark(&Mark::from_trailer(trailer)),
            undos => self.receive_undos(undos, status),
        }
    }

    #[inline(never)]
    fn receive_undos(&mut self, undos: &[u8], status: Status) {
        if self.is_final && status == Status::Received {
            return;
        }
        let Some((mut undos, trailer)) = take::<Vec<Undo>>(undos) else { return self.mark() };
        self.add_mark(&Mark::from_trailer(trailer));
        for undo in &mut undos {
            undo.status =
                if undo.is_in_doubt() { Status::InDoubt { is_received: true } } else { status };
        }
        if self.has_room_for(&undos) { self.list.append(&mut undos) } else { self.mark() }
    }

    /// Gives up the undos of a task that answers. They are encoded into `buffer` if anybody is there to take them.
    pub fn hand_over<'b>(
        &mut self,
        buffer: Option<&'b mut Vec<u8>>,
        tells_of_dropped: bool,
    ) -> Handover<'b> {
        let Self { has_effects, has_changed_escrow, .. } = *self;
        if self.is_list_only {
            return Handover {
                has_effects,
                is_marked: has_effects,
                has_changed_escrow,
                undos: &[],
            };
        }
        // A point of no return after which nothing was changed does not concern the caller.
        let mut handover = Handover {
            has_effects,
            is_marked: self.mark.is_set() && has_effects,
            has_changed_escrow,
            undos: &[],
        };
        // A handler that goes on can no longer take back what it has answered for.
        let stays_marked = self.mark.is_set() || has_effects;
        let mark = std::mem::replace(&mut self.mark, stays_marked.into());
        if self.list.is_empty() {
            return Handover { undos: buffer.map_or(&[], |it| mark.without_undos(it)), ..handover };
        }
        let due =
            Vec::from_iter(self.list.extract_if(.., |undo| undo.is_due() || undo.is_in_doubt()));
        handover.is_marked |= !self.list.is_empty();
        self.list.retain(Undo::is_for_unheard_hold);
        if let Some(buffer) = buffer {
            append(buffer, &due);
            if buffer.len() <= VALUE_BYTES_MAX {
                mark.append_to(buffer);
                return Handover { undos: buffer, ..handover };
            }
            if tells_of_dropped {
                encode(buffer, &vec![Undo::note_of_dropped()]);
                mark.append_to(buffer);
                return Handover { has_changed_escrow, undos: buffer, ..Handover::MARKED };
            }
        }
        Handover { has_changed_escrow, ..Handover::MARKED }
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
        self.mark = self.list.iter().any(|undo| !undo.is_for_unheard_hold()).into();
    }

    pub fn prefetch(&self) {
        prefetch(&self.list[..]);
    }

    pub fn check(&self) -> Result<(), Fault> {
        self.list.iter().try_for_each(|undo| undo.message.check())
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
    let handover = callee.hand_over(Some(&mut buffer), true);
    let verdict = Verdict::Returned { result: &[], handover, account: Default::default() };
    caller.end_call(OpenCall::plain(name, Wait::Reply), &verdict);
    assert_eq!(Vec::from_iter(caller.list().iter().map(|it| it.status)), [own]);
    assert!(caller.is_marked());
}
