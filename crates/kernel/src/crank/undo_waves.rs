//! How undos went out before version 3 of the rules. It stays for replay, and for tasks that were undoing at the switch.
//!
//! All go out at once, newest first. Only that of a transfer goes out alone.

use std::ops::Range;

use crank_abi::CallId;

use crate::Fault;
use crate::api::rules::FAILURE_BYTES_MAX;
use crate::crank::Crank;
use crate::messages::message::Verdict;
use crate::tasks::task::{Phase, Task};
use crate::tasks::undo::{Status, Undo};

impl Crank<'_> {
    pub(super) fn hear_of_wave(
        &mut self,
        task: &mut Task,
        call: CallId,
        verdict: &Verdict<'_>,
    ) -> Result<(), Fault> {
        if let Phase::Undoing(failure, failed) = &mut task.phase
            && let Verdict::Failed(undo) | Verdict::Stalled(undo) = verdict
        {
            task.undos.mark();
            // One that stalled has partly happened, so it must not be made again. It has its own incident.
            if let Verdict::Failed(_) = verdict {
                // The last call that the task made is its first undo.
                failed.push(task.next_call - 1 - call.0);
            }
            if failure.message.len() <= FAILURE_BYTES_MAX {
                failure.message += &format!("; then an undo call failed: {undo}");
            }
        }
        if task.calls.is_empty() {
            let end = (task.next_call - call.0) as usize;
            let up_to_it = task.undos.list().get(..end).unwrap_or_default();
            self.send_undos(task, before_last_wave(up_to_it)?)?;
        }
        Ok(())
    }

    /// Sends the next wave of a task's undos, of which so many are left.
    fn send_undos(&mut self, task: &mut Task, mut left: usize) -> Result<(), Fault> {
        while left > 0 && task.calls.is_empty() {
            let wave = before_last_wave(&task.undos.list()[..left])?..left;
            left = wave.start;
            self.send_wave(task, wave)?;
        }
        Ok(())
    }

    fn send_wave(&mut self, task: &mut Task, places: Range<usize>) -> Result<(), Fault> {
        for place in places.rev() {
            let (undo, id) = (&task.undos.list()[place], CallId(task.next_call - 1 - place as u32));
            if matches!(undo.status, Status::AwaitsFetch(_)) || task.undos.is_list_only() {
                continue;
            }
            self.send_undo(task, &undo.clone(), id)?;
        }
        Ok(())
    }
}

/// How many of these undos do not go out together with the newest.
fn before_last_wave(undos: &[Undo]) -> Result<usize, Fault> {
    for (place, undo) in undos.iter().enumerate().rev() {
        if undo.is_transfer()? {
            return Ok((place + 1).min(undos.len() - 1));
        }
    }
    Ok(0)
}
