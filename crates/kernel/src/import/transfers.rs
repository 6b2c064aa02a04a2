//! Turns each transfer that waits for funds into the root of a transaction.
//!
//! In format 6 a task coordinated it, and each party had a task for its side. While it waited, those held nothing but places in
//! lines. A place is named by the transfer's birth, and so is a transaction's. So the places stay, and the tasks go.

use std::collections::BTreeSet;

use crank_abi::{Envelope, Failure, home_id};
use serde::Deserialize;

use super::Obstacle;
use crate::actors::ActorName;
use crate::api::id::{InVat, TaskId};
use crate::api::origin::Origin;
use crate::collections::encoding::take;
use crate::crank::transfers::transaction::transaction_of;
use crate::escrow::{self, Aim, Birth, Party, Refusal};
use crate::messages::message::{Body, Handle, Letter, Message, Start};
use crate::messages::txn::{AttemptId, Deadline, Lessons, Need, Terms};
use crate::parts::rows::Rows;
use crate::parts::wire;
use crate::state::State;
use crate::tasks::calls::Calls;
use crate::tasks::isolation::Isolation;
use crate::tasks::task::{OpenCall, open_start};
use crate::txn::record::{Record, Root};
use crate::{ActorId, Fault, Source, Time};

/// The number of a coordinator's phase.
const COORDINATING: u8 = 6;
/// The numbers of the messages to a side, from a side, and from a caller that had failed.
const SIDE: u8 = 27;
const VOTE: u8 = 28;
const WITHDRAW: u8 = 29;

/// The first fields of a coordinator's task.
#[derive(Deserialize)]
pub(super) struct Coordinator {
    id: TaskId,
    start: Message,
    origin: Origin,
    _times: [Time; 2],
    _phase: u8,
    aim: Aim,
    birth: Birth,
    votes: Vec<Option<Vote>>,
    is_waiting: bool,
    _count: usize,
    _may_wait: bool,
    fate: Option<Fate>,
    _sides: (Vec<Option<Handle>>, Vec<u64>, Option<Failure>),
    _isolation: Isolation,
    handle: Option<Handle>,
    _answered: bool,
    calls: Calls<OpenCall>,
}

#[derive(Deserialize)]
enum Vote {
    Held,
    Short(String),
    Ready,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "only its bytes are passed")]
enum Fate {
    Committed,
    Refused(u32, Option<Refusal>),
    Withdrawn,
}

impl Coordinator {
    /// Reads the record of a task, if that is a coordinator.
    pub fn read(task: &[u8]) -> Result<Option<Self>, Fault> {
        let damaged = || Fault::Damaged("a task of format 6".into());
        let ((.., phase), _) =
            take::<(TaskId, Message, Origin, [Time; 2], u8)>(task).ok_or_else(damaged)?;
        (phase == COORDINATING).then(|| take(task).map(|it| it.0).ok_or_else(damaged)).transpose()
    }

    /// Whether it waits for funds, with no order under way and no cancel to answer.
    fn is_at_rest(&self, state: &State) -> bool {
        self.is_waiting
            && self.fate.is_none()
            && self.votes.iter().all(Option::is_some)
            && state.cancels.of_task(InVat(self.id, self.start.lane.to)).is_none()
    }

    /// Its first run comes at once, since a side may have been woken.
    fn become_root(self, state: &mut State) -> Result<(), Fault> {
        let start = open_start(&self.start)?;
        let damaged = || Fault::Damaged("a coordinator of format 6 has no deadline".into());
        let Some(escrow::Message::Transfer(mut transfer)) = wire::read(start.envelope.argument)
        else {
            return Err(damaged());
        };
        let (at, Source::Delivery(asked_in)) =
            (Time(transfer.deadline_ms.ok_or_else(damaged)?), self.start.open()?.source)
        else {
            return Err(damaged());
        };
        for due in self.calls.iter().filter_map(|call| call.alarm) {
            state.alarms.remove(InVat(due, self.start.lane.to));
        }
        let lack = self.votes.iter().zip(&transfer.parties).find_map(|(vote, party)| match vote {
            Some(Vote::Short(asset)) => Some((id_of(party), Some(asset.clone()))),
            _ => None,
        });
        let (party, lacks) = lack.unwrap_or_else(|| (id_of(&transfer.parties[0]), None));
        let need = |party: &Party| Need {
            party: id_of(party),
            changes: party.changes.iter().filter(|it| it.1 < 0).cloned().collect(),
        };
        let needs = transfer.parties.iter().map(need).filter(|it| !it.changes.is_empty()).collect();

        // A side at its asker's own home remembered which actor that was.
        if let (Aim::Apply | Aim::Hold, [own @ Party { known_by: None, .. }]) =
            (self.aim, &mut transfer.parties[..])
        {
            let name = &ActorName::new(self.start.lane.to, start.envelope.to);
            let status = Rows::new(&state.actors, name).status()?.unwrap_or_default();
            own.known_by = Some(status.recovery());
        }
        let argument = &wire::write(&escrow::Message::Transfer(transfer));
        let start = Start { envelope: Envelope { argument, ..start.envelope }, ..start };
        let letter = Letter { source: Source::Delivery(asked_in), body: Body::Start(start) };
        let lessons = Lessons {
            deadlines: vec![Deadline { lacks, ..Deadline::new(0, at, party) }],
            in_line_since: Some(Time(self.birth.at_ms)),
            ..Lessons::default()
        };
        let txn = transaction_of(self.birth);
        let terms = Terms {
            id: AttemptId { txn, attempt: 0 },
            began: state.txns.tick(state.head.time),
            origin: self.origin,
            is_from_message: true,
            lessons,
            ..Terms::default()
        };
        let message = Message::new(self.start.lane, &letter, &mut Vec::new());
        let root = Root { handle: self.handle, needs, ..Root::new(message) };
        let (root, last_crank) = (Some(root), Some(asked_in));
        state.txns.put(Box::new(Record { terms, root, last_crank, ..Record::default() }));
        state.wake(txn);
        Ok(())
    }
}

/// Replaces a kernel's coordinators and sides, and names those that are in the middle of a vote.
pub(super) fn convert(
    state: &mut State,
    coordinators: Vec<Coordinator>,
) -> Result<BTreeSet<Obstacle>, Fault> {
    let mut obstacles = BTreeSet::new();
    for coordinator in coordinators {
        match coordinator.is_at_rest(state) {
            true => coordinator.become_root(state)?,
            false => _ = obstacles.insert(in_mid_vote(&open_start(&coordinator.start)?)),
        }
    }
    let mut sides = Vec::new();
    for (name, task) in state.tasks.sorted() {
        let start = open_start(&task.start)?;
        if is_of_a_vote(&start) {
            obstacles.extend(task.claims.has_holds().then(|| in_mid_vote(&start)));
            sides.push(*name);
        }
    }
    for side in sides {
        state.tasks.remove(&side);
        state.count_waiting(side.1);
    }
    Ok(obstacles)
}

/// Whether a message belongs to the two-phase commit that transfers had.
pub(super) fn is_of_a_vote(start: &Start<'_>) -> bool {
    start.is_escrows() && matches!(start.envelope.argument, [SIDE | VOTE | WITHDRAW, ..])
}

pub(super) fn in_mid_vote(start: &Start<'_>) -> Obstacle {
    let to = start.envelope.to;
    Obstacle::TransferUnderWay { actor: ActorId::new(to.actor_type, home_id(to.id)) }
}

fn id_of(party: &Party) -> ActorId {
    ActorId::new(&party.actor_type, &party.id)
}
