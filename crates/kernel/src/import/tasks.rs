//! Waiting tasks. Each keeps its image, and so its old module. None is isolated, and none sends an undo.

use std::sync::Arc;

use crank_abi::{Envelope, home_id};
use crank_format_5::{section, task as old};
use crank_sandbox::Image;

use super::apps::{app_had_escrow, check_route};
use super::message::{MessageConverter, handle};
use super::records::{OldRecords, damaged};
use super::values::{origin, unchanged};
use super::{Obstacle, Obstacles};
use crate::actors::ActorName;
use crate::api::fault::decode_own;
use crate::api::id::{ModuleTag, TaskId};
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::encode;
use crate::crank::parts::old_rows;
use crate::messages::lineage::{Lineage, Offspring};
use crate::messages::message::CallName;
use crate::state::State;
use crate::tasks::task::{OpenCall, Phase, Task, Wait, open_start};
use crate::tasks::undo::{Status, Undo, Undos};
use crate::{ActorId, Fault, Hash, Time};

pub(super) fn import(
    state: &mut State,
    records: &OldRecords,
    messages: &MessageConverter,
    obstacles: &mut Obstacles,
) -> Result<(), Fault> {
    for record in records.each::<u64, old::Task<'_>>(section::TASKS) {
        let (_, old) = record?;
        let task = convert(state, &old, messages)?;
        task.check()?;
        if let Phase::Waiting { module, .. } = task.phase {
            state.apps.program(module)?;
        }
        obstacles.extend(find_obstacle(state, &old, &task)?);
        for undo in task.undos.list() {
            obstacles.extend(check_route(&state.apps, undo.written_for, undo.envelope()?));
        }
        state.tasks.insert(Arc::new(task));
    }
    Ok(())
}

fn convert(state: &State, old: &old::Task<'_>, messages: &MessageConverter) -> Result<Task, Fault> {
    let message = messages.message(old.start)?.ok_or_else(|| damaged("a probe waits"))?;
    let start = open_start(&message)?;
    let handle = old.handle.map(handle).transpose()?.flatten();
    let mut task = Task::new(TaskId(old.id), message.clone(), &start, handle);
    task.phase = match &old.phase {
        old::Phase::Waiting { module, image, .. } => Phase::Waiting {
            module: Hash(*module),
            image: Some(Image((*image).into())),
            actor: ActorName::new(message.lane.to, start.envelope.to),
        },
        old::Phase::Draining(failure) => Phase::Draining(failure.clone()),
        old::Phase::Undoing(failure, failed) => {
            Phase::UndoingAtOnce(failure.clone(), failed.clone())
        }
        old::Phase::New | old::Phase::Done => return Err(damaged("a task does not wait")),
    };
    (task.origin, task.answered, task.next_call) =
        (origin(old.origin)?, old.answered, old.next_call);
    (task.lineage, task.offspring) =
        (Lineage::from_bytes(old.lineage), Offspring::from_format_5(old.offspring));
    // Format 5 kept neither time.
    (task.began, task.last_ran) = (state.head.time, state.head.time);
    for call in &old.calls {
        task.calls.extend(open_call(*call)?);
    }
    for reply in &old.early {
        let reply: old::EarlyReply<'_> = decode_own(reply)?;
        task.early.push(Stored::new(encode(&mut Vec::new(), &reply)));
    }

    let undos = old.undos.list.iter().map(|it| undo(it, messages)).collect::<Result<_, _>>()?;
    let is_marked = old.undos.is_beyond_undo || !old.undos.just_returned.is_empty();
    let app_has_escrow = app_had_escrow(&state.apps, start.envelope.to.actor_type);
    task.undos = Undos::of_old_task(undos, (old.effects, is_marked), app_has_escrow);
    // One whose undos have left ends as it would have.
    if !matches!(task.phase, Phase::UndoingAtOnce(..)) {
        task.undos.list_only();
    }
    Ok(task)
}

fn open_call(old: old::OpenCall) -> Result<Option<OpenCall>, Fault> {
    let wait = match old.wait {
        old::Wait::Sleep => Wait::Sleep,
        old::Wait::Reply => Wait::Reply,
        old::Wait::LateReply => Wait::LateReply,
        old::Wait::Receipt => return Ok(None),
    };
    let name = CallName { id: old.id, stamp: unchanged(&old.stamp)? };
    let alarm = old.alarm.map(|(time, number)| (Time(time), number));
    let (party, past) = (old.party, unchanged(&old.past)?);
    // Format 5 did not record it. A cancel looks on every kernel for a call that is not where it is said to be.
    let callee = (name.stamp != Default::default()).then_some(crank_abi::VatId(0));
    Ok(Some(OpenCall { alarm, party, past, callee, ..OpenCall::plain(name, wait) }))
}

fn undo(old: &old::Undo<'_>, messages: &MessageConverter) -> Result<Undo, Fault> {
    let envelope: Envelope<'_> = decode_own(old.message)?;
    let (method, argument) =
        messages.call(envelope)?.ok_or_else(|| damaged("an undo is a probe"))?;
    let envelope = Envelope { to: envelope.to, method, argument: &argument };
    let call = if let old::Condition::EffectOf(call) = old.condition { Some(call) } else { None };
    Ok(Undo {
        message: Stored::new(encode(&mut Vec::new(), &envelope)),
        written_for: ModuleTag(old.written_for),
        // Only an operator sends it, as a repair, and that has a lineage of its own.
        lineage: Lineage::default(),
        status: Status::Old(call),
    })
}

fn find_obstacle(
    state: &State,
    old: &old::Task<'_>,
    task: &Task,
) -> Result<Option<Obstacle>, Fault> {
    let start = open_start(&task.start)?;
    let to = start.envelope.to;
    let (actor, method) = (ActorId::new(to.actor_type, to.id), start.envelope.method.to_owned());
    let is_split =
        home_id(to.id) != to.id || state.escrow_status(to)?.is_some_and(|it| it.branches() > 0);
    let name = ActorName::new(task.start.lane.to, to);
    Ok(if old.has_named && old_rows::has_holds(&state.actors, &name, task.id) {
        Some(Obstacle::OpenHold { actor, method })
    } else if start.is_escrows() || is_split && state.has_escrow(to) {
        Some(Obstacle::TaskOfSplitActor { actor, method })
    } else if task.calls.is_empty() {
        // It waited only for receipts.
        Some(Obstacle::TaskIsFailing { actor, method })
    } else if !old.taken.rows.is_empty() {
        Some(Obstacle::TaskHasNewerRows { actor, method })
    } else {
        None
    })
}
