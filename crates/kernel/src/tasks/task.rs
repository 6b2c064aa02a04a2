//! A handler between its cranks, and what must be known should it fail.

use crank_abi::{CallId, Failure, VatId};
use crank_sandbox::Image;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::actors::ActorName;
use crate::api::id::{Due, InVat, TaskId};
use crate::api::origin::Origin;
use crate::api::rules::{ALARM_ENTRY_BYTES, TASK_CALLS_MAX, TASK_ENTRY_BYTES};
use crate::checkpoint::stored::Stored;
use crate::collections::prefetch::{prefetch, prefetch_shared};
use crate::messages::lineage::{Lineage, Offspring};
use crate::messages::message::{Body, CallName, Handle, Message, Stamp, Start, Verdict, Waiter};
use crate::parts::claims::Claims;
use crate::tasks::calls::Calls;
use crate::tasks::effects::Effects;
use crate::tasks::format_6;
use crate::tasks::isolation::Isolation;
use crate::tasks::undo::{Status, Undos};
use crate::tasks::unwinding::Unwinding;
use crate::{Fault, Hash, Time};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Task {
    pub id: TaskId,
    /// The message that started it, which names its actor and method.
    pub start: Message,
    pub origin: Origin,
    /// The times of its first crank and its last, for whoever asks what is running.
    pub began: Time,
    pub last_ran: Time,
    pub phase: Phase,
    pub isolation: Isolation,
    /// Nothing if the message was one-way, or once it is answered.
    pub handle: Option<Handle>,
    pub answered: bool,
    /// The open calls and sleeps, in the order of their ids.
    pub calls: Calls<OpenCall>,
    pub next_call: u32,
    pub lineage: Lineage,
    pub offspring: Offspring,
    /// Replies that are kept from the handler until the rest of their party has ended, each encoded
    /// with its call's id.
    pub early: Vec<Stored>,
    pub undos: Undos,
    /// Its holds, and its changes to the escrow that wait.
    pub claims: Claims,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Phase {
    /// It has not yet come through a crank.
    New,
    /// It waits in this memory, which means something to this module alone.
    Waiting {
        module: Hash,
        /// Nothing while the task is [live](crate::tasks::live).
        #[serde(serialize_with = "write_image", deserialize_with = "read_image")]
        image: Option<Image>,
        /// The start names it too, but would have to be checked and decoded for every reply.
        actor: ActorName,
    },
    /// It is a message between the parts of an actor, which [has no guest](crate::parts) and waits for a call or sleep. It was
    /// first tried at this time, when that was the part's last `destroy`.
    Deciding { since: Time, ended: u64 },
    /// It has failed, and waits for its open calls: their replies may bring undos.
    Draining(Failure),
    /// It was sending its undos in waves at the upgrade from [format 6](format_6), and these have failed.
    UndoingAtOnce(Failure, Vec<u32>),
    /// Its handler has returned.
    Done,
    /// No task is in this phase. It keeps the stored number of the next.
    Unused,
    /// It was sending them one at a time at that upgrade.
    UndoingInTurn(Box<format_6::InTurn>),
    /// It waits for one of its undo calls.
    Unwinding(Box<Unwinding>),
}

impl Phase {
    pub fn is_undoing(&self) -> bool {
        matches!(self, Self::UndoingAtOnce(..) | Self::UndoingInTurn(_) | Self::Unwinding(_))
    }

    pub fn has_failed(&self) -> bool {
        matches!(self, Self::Draining(_)) || self.is_undoing()
    }

    /// The places of the undos that are left to an operator, newest first.
    pub fn failed_undos(&self) -> Vec<u32> {
        match self {
            Self::Unwinding(unwinding) => unwinding.owed().to_vec(),
            _ => Vec::new(),
        }
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OpenCall {
    pub id: CallId,
    pub stamp: Stamp,
    pub wait: Wait,
    pub alarm: Option<Due>,
    pub purpose: Purpose,
    /// The first of the calls that are awaited together with it, or itself.
    pub party: CallId,
    pub past: Past,
    /// The vat that it was sent to, if it is a call to an actor.
    pub callee: Option<VatId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Wait {
    Sleep,
    Reply,
    /// The handler was told that the call timed out, but it may still take effect.
    LateReply,
}

/// What a call or sleep is for, as far as that matters to [undo](crate::tasks::undo).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    #[default]
    Plain,
    /// A request to the outside that has an undo.
    UndoableFetch,
    /// It waits for the actor's other parts, before it can make a change to the escrow.
    EscrowChange,
    /// It asks the home for a hold.
    EscrowHold,
    /// Its reply was held back and will be delivered again. The task has already taken that reply's undos.
    HeldBack,
    /// A sleep that a write may end early: see [`crate::tasks::conditions`].
    Condition,
    /// It asks for a transfer, or for a change that may wait for funds.
    Transfer,
    /// The same for a hold.
    TransferHold,
}

impl Purpose {
    pub fn is_transfers(self) -> bool {
        matches!(self, Self::Transfer | Self::TransferHold)
    }

    pub fn is_escrows(self) -> bool {
        matches!(self, Self::EscrowChange | Self::EscrowHold)
    }
}

impl Wait {
    /// Whether the handler has made it as a call.
    pub fn is_for_call(self) -> bool {
        matches!(self, Self::Reply | Self::LateReply)
    }

    /// Whether its end will resume the handler.
    pub fn is_awaited(self) -> bool {
        matches!(self, Self::Sleep | Self::Reply)
    }
}

impl OpenCall {
    /// A call that is awaited alone, and has no timeout.
    pub fn plain(CallName { id, stamp }: CallName, wait: Wait) -> Self {
        let (purpose, past) = Default::default();
        Self { id, stamp, wait, alarm: None, purpose, party: id, past, callee: None }
    }

    /// Whether it is a sleep with no alarm, which the actor's home ends.
    pub fn is_ended_by_escrow(&self) -> bool {
        self.wait == Wait::Sleep && self.alarm.is_none()
    }

    pub fn name(&self) -> CallName {
        CallName { id: self.id, stamp: self.stamp }
    }
}

impl Task {
    #[inline(always)]
    pub fn new(id: TaskId, message: Message, start: &Start<'_>, handle: Option<Handle>) -> Self {
        let Start { handover, origin, .. } = *start;
        let mut undos = Undos::default();
        undos.receive(handover, Status::Received);
        Self {
            id,
            start: message,
            origin,
            began: Time::default(),
            last_ran: Time::default(),
            phase: Phase::New,
            isolation: Isolation::default(),
            handle,
            answered: false,
            calls: Calls::default(),
            next_call: 0,
            lineage: Lineage::default(),
            offspring: Offspring::at_start(start.alias),
            early: Vec::new(),
            undos,
            claims: Claims::default(),
        }
    }

    pub fn name(&self) -> InVat<TaskId> {
        InVat(self.id, self.start.lane.to)
    }

    /// What names its steps and its runs in a redo.
    pub fn alias(&self) -> Lineage {
        self.start.alias().unwrap_or(self.lineage)
    }

    /// Whether it has a further crank to come, and so belongs in the table.
    pub fn waits(&self) -> bool {
        match self.phase {
            Phase::Waiting { .. } | Phase::Deciding { .. } | Phase::Draining(_) => true,
            Phase::UndoingAtOnce(..) | Phase::UndoingInTurn(_) | Phase::Unwinding(_) => {
                !self.calls.is_empty()
            }
            Phase::New | Phase::Done | Phase::Unused => false,
        }
    }

    /// Whether it waits for other parts until a change to its actor's escrow can be decided.
    pub fn awaits_escrow(&self) -> bool {
        let last = self.calls.last();
        last.is_some_and(|call| call.purpose.is_escrows())
    }

    /// Whether it has asked its actor's home for a hold, and has not heard what came of that.
    pub fn has_unheard_hold(&self) -> bool {
        self.undos.has_unheard_hold()
            || self
                .calls
                .iter()
                .any(|call| matches!(call.purpose, Purpose::EscrowHold | Purpose::TransferHold))
    }

    /// About how much memory it takes.
    pub fn weight(&self) -> u64 {
        let undos = self.undos.list().iter().map(|undo| &undo.message);
        let kept = undos.chain(&self.early).map(|it| ALARM_ENTRY_BYTES + it.len() as u64);
        let bytes = self.start.letter.len() + self.image_bytes();
        let calls = ALARM_ENTRY_BYTES * self.calls.len() as u64;
        TASK_ENTRY_BYTES + bytes as u64 + calls + kept.sum::<u64>() + self.claims.weight()
    }

    /// The same, after a crank that leaves an image of this size.
    pub fn weight_with(&self, image_bytes: usize, crank: &Effects) -> u64 {
        let undos =
            crank.undos.list().iter().map(|undo| ALARM_ENTRY_BYTES + undo.message.len() as u64);
        let added = image_bytes as u64 + ALARM_ENTRY_BYTES * crank.calls.len() as u64;
        self.weight() - self.image_bytes() as u64
            + added
            + crank.claims.growth(&self.claims)
            + undos.sum::<u64>()
    }

    /// Whether a crank that leaves such an image makes it larger. The call that resumed it leaves room for one more.
    pub fn grows_to(&self, image_bytes: usize, crank: &Effects) -> bool {
        image_bytes > self.image_bytes()
            || crank.calls.len() > 1
            || !crank.undos.list().is_empty()
            || crank.claims.growth(&self.claims) > 0
    }

    /// Whether it waits in an instance, and has no image.
    pub fn is_live(&self) -> bool {
        matches!(self.phase, Phase::Waiting { image: None, .. })
    }

    pub fn image(&self) -> Option<&Image> {
        if let Phase::Waiting { image, .. } = &self.phase { image.as_ref() } else { None }
    }

    /// Ends a task's time as a live one.
    pub fn set_image(&mut self, written: Image) {
        let Phase::Waiting { image, .. } = &mut self.phase else {
            unreachable!("a live task waits")
        };
        *image = Some(written);
    }

    fn image_bytes(&self) -> usize {
        self.image().map_or(0, |image| image.0.len())
    }

    /// Whether so many more ids leave enough for the undo calls.
    pub fn has_ids_for(&self, count: usize) -> bool {
        self.next_call as usize + count < u32::MAX as usize - 3 * TASK_CALLS_MAX
    }

    /// Who waits for each of its open calls.
    pub fn waiters(&self) -> impl Iterator<Item = Waiter> {
        let calls = self.calls.iter().filter(|call| call.wait.is_for_call());
        calls.map(|call| Waiter::Task(self.id, call.name()))
    }

    /// The handles that its callees have.
    pub fn handles(&self) -> impl Iterator<Item = Handle> {
        self.waiters().map(|waiter| Handle { vat: self.start.lane.to, waiter })
    }

    pub fn handle_for(&self, call: &OpenCall) -> Handle {
        Handle { vat: self.start.lane.to, waiter: Waiter::Task(self.id, call.name()) }
    }

    /// Takes the undos that a reply brings, and the escrow's ruling if it is one.
    #[inline(always)]
    pub fn take_over_from(&mut self, call: OpenCall, verdict: &Verdict<'_>) {
        // What an undo does is not itself undone.
        if !self.phase.is_undoing() {
            self.undos.end_call(call, verdict);
        }
        if (call.purpose.is_escrows() || call.purpose.is_transfers())
            && let Verdict::Returned { result, .. } = verdict
        {
            self.claims.hear(call.id, result);
        }
    }

    /// The place of an open call in `calls`.
    pub fn find_call(&self, id: CallId) -> Option<usize> {
        self.calls.binary_search_by_key(&id, |call| call.id).ok()
    }

    /// Whether a call that was at this place in `calls` leaves another of its party to wait for. To miss
    /// one costs only a run of the handler, so its neighbours alone are asked.
    pub fn awaits_more_of(&self, party: CallId, place: usize) -> bool {
        let neighbours = self.calls.iter().take(place + 1).skip(place.saturating_sub(1));
        neighbours.into_iter().any(|call| call.party == party && call.wait.is_awaited())
    }

    /// Fetches all that it holds, and returns its actor if that will run.
    pub fn prefetch(&self) -> Option<&ActorName> {
        if let Some(image) = self.image() {
            prefetch_shared(&image.0);
        }
        self.start.letter.prefetch();
        self.undos.prefetch();
        prefetch(&self.early[..]);
        if let Phase::Waiting { actor, .. } = &self.phase { Some(actor) } else { None }
    }

    pub fn check(&self) -> Result<(), Fault> {
        if let Phase::Waiting { module, image: Some(image), .. } = &self.phase
            && !image.is_intact(&module.0)
        {
            return Err(Fault::Damaged("a task's image does not match its checksum".into()));
        }
        self.undos.check()?;
        self.claims.check()?;
        self.early.iter().chain([&self.start.letter]).try_for_each(Stored::check)
    }

    /// Has it wait again for a call or sleep whose end is held back. What that call did has been accounted for.
    #[cold]
    pub fn reopen(&mut self, call: OpenCall) {
        match self.calls.binary_search_by_key(&call.id, |it| it.id) {
            Ok(place) => self.calls[place] = call,
            Err(place) => self.calls.insert(place, call),
        }
    }

    pub fn is_awaited_undo(&self) -> bool {
        self.origin.is_undo && self.handle.is_some()
    }
}

fn write_image<S: Serializer>(image: &Option<Image>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&image.as_ref().expect("no task is live between batches").0)
}

fn read_image<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Image>, D::Error> {
    <&[u8]>::deserialize(deserializer).map(|bytes| Some(Image(bytes.into())))
}

/// What the message that started a task says.
pub(crate) fn open_start(message: &Message) -> Result<Start<'_>, Fault> {
    match message.open()?.body {
        Body::Start(start) => Ok(start),
        _ => Err(Fault::Damaged("a task has no start".into())),
    }
}

/// What lost batches may have seen of an open call or sleep.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Past {
    pub may_have_ended: bool,
    /// A sleep counts, and so does a call to the outside, which may have had any answer.
    pub may_have_timed_out: bool,
}

impl Past {}
