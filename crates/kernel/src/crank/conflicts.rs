//! Applies [the rule for awaits](crate::tasks::isolation) and [that for `destroy`](crate::tasks::lives) to what a handler asks.

use crank_abi::{Address, Ask, EscrowAsk, Failure, FailureKind, Leg, home_id};

use crate::collections::encoding::decode;
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::parts::rows::Rows;
use crate::tasks::isolation::Isolation;
use crate::tasks::lives::FieldsWrite;

/// Whether [`check`] could do anything for an ask other than [`Ask::Watch`].
#[inline(always)]
pub(crate) fn may_matter(writer: &Writer<'_, '_>) -> bool {
    matches!(
        writer.task.isolation,
        Isolation::Overtaken | Isolation::Outlived | Isolation::Orphaned
    ) || writer.crank.state.tasks.write_counters().is_watched(writer.name)
}

/// Applies the rule to an ask that is about to be answered.
#[inline]
pub(crate) fn check(writer: &mut Writer<'_, '_>, ask: &Ask<'_>) -> Result<(), Halt> {
    if writer.task.isolation.is_overtaken() {
        if writes_state(writer, ask)
            || is_other_effect(ask)
            || writer.task.isolation.is_outlived() && reaches_successor(writer, ask)
        {
            return Err(conflict(writer));
        }
    } else if writer.task.isolation == Isolation::Outlived {
        if reaches_successor(writer, ask) {
            return Err(outlived());
        }
    } else if matches!(ask, Ask::Watch) {
        writer.crank.work.effects.access.begin_watch();
    } else if matches!(ask, Ask::SetRoot(_) | Ask::Put { .. } | Ask::Destroy)
        && writer.crank.state.tasks.write_counters().is_watched(writer.name)
    {
        let (is_change, work) = (writes_state(writer, ask), &mut *writer.crank.work);
        if is_change {
            work.effects.access.overtake();
        }
        // A transaction's writes are counted only at its commit.
        if work.scope.run.is_atomic && matches!(ask, Ask::SetRoot(_)) {
            let write = if is_change { FieldsWrite::Change } else { FieldsWrite::Bookkeeping };
            work.effects.life.note_fields(write);
        }
    }
    Ok(())
}

fn writes_state(writer: &Writer<'_, '_>, ask: &Ask<'_>) -> bool {
    match ask {
        // An SDK also stores fields that have not changed: a new actor's, and those in an older encoding.
        Ask::SetRoot(_) => !writer.crank.work.effects.undos.is_bookkeeping(),
        Ask::Put { .. } | Ask::Destroy => true,
        _ => false,
    }
}

/// A change to the escrow meets a conflict only as it begins, and the end of a hold never does.
fn is_other_effect(ask: &Ask<'_>) -> bool {
    matches!(
        ask,
        Ask::Send(_)
            | Ask::Call { .. }
            | Ask::SetTimer { .. }
            | Ask::Forward(_)
            | Ask::Fetch(_)
            | Ask::CancelTimer(_)
            | Ask::Emit { .. }
            | Ask::EmitTo { .. }
            | Ask::Escrow(EscrowAsk::Change(..) | EscrowAsk::Deposit(_))
            | Ask::Escrow(EscrowAsk::ChangeUntil(..) | EscrowAsk::Transfer(..))
            | Ask::CheckConflict
    )
}

#[cold]
fn conflict(writer: &Writer<'_, '_>) -> Halt {
    let message = format!(
        "conflict: another delivery wrote {}/{} after this isolated method had read it, so the \
         method may not act on what it read",
        writer.actor.actor_type, writer.actor.id
    );
    Halt::failure(Failure::new(FailureKind::Conflict, message))
}

/// Whether an ask would change whichever actor has the name next, or read, wait for or speak for one that has it now.
#[cold]
fn reaches_successor(writer: &Writer<'_, '_>, ask: &Ask<'_>) -> bool {
    let Address { actor_type, id } = writer.actor;
    let is_own = |to: Address<'_>| (to.actor_type, home_id(to.id)) == (actor_type, home_id(id));
    match ask {
        Ask::Get { .. }
        | Ask::Range { .. }
        | Ask::BeginCondition
        | Ask::Emit { .. }
        | Ask::EmitTo { .. } => Rows::new(&writer.crank.state.actors, writer.name).is_in_use(),
        Ask::Send(message) | Ask::Call { message, .. } | Ask::Forward(message) => {
            is_own(message.to)
        }
        Ask::SetTimer { .. } | Ask::CancelTimer(_) => true,
        Ask::Escrow(EscrowAsk::Transfer(_, legs)) => decode::<Vec<Leg<'_>>>(legs)
            .is_some_and(|legs| legs.iter().any(|leg| is_own(leg.from) || is_own(leg.to))),
        Ask::Escrow(ask) => {
            !matches!(ask, EscrowAsk::Standing | EscrowAsk::Resume(_) | EscrowAsk::EndHold(..))
        }
        _ => writes_state(writer, ask),
    }
}

#[cold]
pub(crate) fn outlived() -> Halt {
    Halt::failure(Failure::new(FailureKind::Error, "the actor was destroyed"))
}
