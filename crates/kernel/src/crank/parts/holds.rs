//! The holds that a task leaves behind.
//!
//! A hold is one of its task's [claims](crate::parts::claims). A task that ends with one is listed as stalled. The hold then
//! becomes a row of its actor, under a name that begins with the task's number, and to close the incident ends it.

use bytes::Bytes;
use crank_abi::{Envelope, HoldId};

use crate::actors::ActorName;
use crate::admin::incident::OpenHold;
use crate::api::id::TaskId;
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::encode;
use crate::crank::work::Work;
use crate::escrow::{Held, Message};
use crate::messages::message::Start;
use crate::parts::claims::Claims;
use crate::parts::rows::{LEFT_HOLDS, Rows, key_of, text_of};
use crate::parts::{ESCROW, to_cbor, wire};
use crate::state::State;
use crate::tasks::task::{Task, open_start};
use crate::tasks::undo::{Status, Undo};
use crate::{Attempt, Fault, Incident};

/// The hex digits of a task's number, in a name.
const TASK_DIGITS: usize = 16;

impl State {
    /// Makes rows of the holds of a task that is ending. No crank may have writes that are still provisional.
    #[cold]
    pub fn leave_holds(&mut self, task: &mut Task) -> Result<(), Fault> {
        let part = part_of(task)?;
        for hold in task.claims.holds() {
            let (id, held) = hold?;
            self.put_hold(&part, &name_of(task.id, id), Some(held));
        }
        self.actors.commit();
        task.claims = Claims::left_behind();
        Ok(())
    }

    /// Makes rows of the holds of a task that is being cancelled, and gives it an undo that releases each.
    pub fn release_holds_by_undos(&mut self, task: &mut Task) -> Result<(), Fault> {
        if !task.claims.has_holds() {
            return Ok(());
        }
        self.leave_holds(task)?;
        for OpenHold { name, .. } in self.holds_left_by(task)? {
            let Start { envelope: Envelope { to, .. }, written_for, .. } = open_start(&task.start)?;
            let argument = &wire::write(&Message::Abandon { name, commits: false });
            let message =
                Stored::new(encode(&mut Vec::new(), &Envelope { to, method: ESCROW, argument }));
            let lineage = task.lineage.next_undo(ESCROW, Default::default(), &mut task.offspring);
            task.undos.add(Undo { message, written_for, lineage, status: Status::Due });
        }
        Ok(())
    }

    /// Those rows.
    pub fn holds_left_by(&self, task: &Task) -> Result<Vec<OpenHold>, Fault> {
        if !task.claims.has_left_holds() {
            return Ok(Vec::new());
        }
        let (part, first) = (part_of(task)?, name_of(task.id, HoldId(0)));
        let rows = Rows::new(&self.actors, &part).scan(LEFT_HOLDS, first.as_bytes(), TASK_DIGITS);
        let read =
            |(key, row)| Ok(OpenHold { name: text_of(key)?, row: Bytes::copy_from_slice(row) });
        rows.map(|row| row.and_then(read)).collect()
    }

    /// Has the holds of an incident that is being closed committed, or released.
    pub fn end_holds(&mut self, incident: &Incident, commits: bool, at: Attempt, work: &mut Work) {
        let Some(task) = &incident.invocation else { return };
        for hold in &incident.holds {
            let (to, end) =
                (task.actor.address(), Message::Abandon { name: hold.name.clone(), commits });
            if let Some(message) = self.message_to_part(to, &end, incident.source(at), work) {
                work.remedies.push((incident.number, message.clone()));
                self.mail.post(message);
            }
        }
    }

    fn put_hold(&mut self, part: &ActorName, name: &str, held: Option<Held>) {
        let (key, row) = (key_of(&[], name), held.map(|it| to_cbor(&it)));
        self.actors.write_row(part, (LEFT_HOLDS, &key), row.as_deref());
    }
}

/// The task whose hold a message is to end, if it is one that [`State::end_holds`] has made.
pub(crate) fn abandoned_task(start: Start<'_>) -> Option<TaskId> {
    start.is_between_parts().then_some(())?;
    match wire::read(start.envelope.argument)? {
        Message::Abandon { name, .. } => parse_name(&name).map(|(task, _)| task),
        _ => None,
    }
}

fn part_of(task: &Task) -> Result<ActorName, Fault> {
    Ok(ActorName::new(task.start.lane.to, open_start(&task.start)?.envelope.to))
}

fn name_of(task: TaskId, hold: HoldId) -> String {
    format!("{:016x}{:08x}", task.0, hold.0)
}

fn parse_name(name: &str) -> Option<(TaskId, HoldId)> {
    let (task, hold) = name.split_at_checked(TASK_DIGITS)?;
    Some((TaskId(u64::from_str_radix(task, 16).ok()?), HoldId(u32::from_str_radix(hold, 16).ok()?)))
}
