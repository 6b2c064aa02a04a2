//! Applies [the rule for awaits](crate::tasks::isolation) to what a handler asks.

use crank_abi::{Ask, EscrowAsk, Failure, FailureKind};

use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::tasks::isolation::Isolation;

/// Whether [`check`] could do anything for an ask other than [`Ask::Watch`].
#[inline(always)]
pub(crate) fn may_matter(writer: &Writer<'_, '_>) -> bool {
    writer.task.isolation == Isolation::Overtaken
        || writer.crank.state.tasks.write_counters().is_watched(writer.name)
}

/// Applies the rule to an ask that is about to be answered.
#[inline]
pub(crate) fn check(writer: &mut Writer<'_, '_>, ask: &Ask<'_>) -> Result<(), Halt> {
    if writer.task.isolation == Isolation::Overtaken {
        if writes_state(writer, ask) || is_other_effect(ask) {
            return Err(conflict(writer));
        }
    } else if matches!(ask, Ask::Watch) {
        writer.crank.work.effects.access.begin_watch();
    } else if matches!(ask, Ask::SetRoot(_) | Ask::Put { .. } | Ask::Destroy)
        && writer.crank.state.tasks.write_counters().is_watched(writer.name)
        && writes_state(writer, ask)
    {
        writer.crank.work.effects.access.overtake();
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
    Halt::Failure(Failure::new(FailureKind::Conflict, message))
}
