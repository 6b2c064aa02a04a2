//! The holds that a task leaves behind.
//!
//! The escrow library keeps each open hold as a row of its task's actor, under a name that begins with the task's
//! number. A task that ends with such a row is listed as stalled, and to close that incident ends its holds.

use bytes::Bytes;
use minicbor::Decoder;
use serde::{Deserialize, Serialize};

use crate::actors::{ActorName, Span};
use crate::api::id::TaskId;
use crate::apps::shape::unmark;
use crate::crank::task::{Task, open_start};
use crate::crank::work::Work;
use crate::queue::message::Start;
use crate::state::State;
use crate::{Attempt, Fault, Incident};

pub(crate) const HOLDS: &str = "escrow_holds";
/// The hex digits of a task's number, in a name.
const TASK_DIGITS: usize = 16;

/// A hold whose task is gone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenHold {
    /// The key of its row.
    pub name: String,
    /// That row, as CBOR. Its member `changes` says what a commit would do.
    pub row: Bytes,
}

impl State {
    /// The answer to [`Ask::Name`](crank_abi::Ask::Name).
    pub fn new_name(&mut self, task: TaskId) -> String {
        format!("{:016x}{:016x}", task.0, self.head.next_number())
    }

    /// The holds that a task has open.
    pub fn holds_of(&self, task: &Task) -> Result<Vec<OpenHold>, Fault> {
        let mut holds = Vec::new();
        if !task.has_named {
            return Ok(holds);
        }
        let actor = ActorName::new(task.start.lane.to, open_start(&task.start)?.envelope.to);
        let [mut from, until] = [0, 1].map(|it| format!("{:016x}", task.id.0 + it).into_bytes());
        loop {
            let until = Some(&until[..]);
            let span = Span { map: HOLDS, from: &from, until, reverse: false, limit: u32::MAX };
            let found = self.actors.range(&actor, &span)?;
            for (key, row) in &found.rows {
                // A key that is text ends with two zeros.
                let name = String::from_utf8_lossy(key).trim_end_matches('\0').into();
                holds.push(OpenHold { name, row: Bytes::copy_from_slice(unmark(row).1) });
            }
            match found.rows.last() {
                Some((last, _)) if found.more => from = [last, &[0][..]].concat(),
                _ => return Ok(holds),
            }
        }
    }

    /// Has the holds of an incident that is being closed committed, or released.
    pub fn end_holds(&mut self, incident: &Incident, commits: bool, at: Attempt, work: &mut Work) {
        let Some(task) = &incident.invocation else { return };
        for hold in &incident.holds {
            let (to, end) = (task.actor.address(), abandon(&hold.name, commits));
            if let Some(message) = self.message_to_part(to, &end, incident.source(at), work) {
                work.remedies.push((incident.number, message.clone()));
                self.mail.post(message);
            }
        }
    }

    /// The task whose hold a message is to end, if it is one that [`Self::end_holds`] has made.
    pub fn abandoned_task(&self, start: Start<'_>) -> Option<TaskId> {
        self.is_between_parts(start).then_some(())?;
        let mut message = Decoder::new(start.envelope.argument);
        message.map().ok()?;
        message.str().ok().filter(|kind| *kind == "abandon")?;
        message.map().and_then(|_| message.skip()).ok()?;
        u64::from_str_radix(message.str().ok()?.get(..TASK_DIGITS)?, 16).ok().map(TaskId)
    }
}

/// The escrow library's message `Abandon`, as CBOR.
fn abandon(name: &str, commits: bool) -> Vec<u8> {
    let (head, end) = (b"\xa1\x67abandon\xa2\x64name\x79", if commits { 0xf5 } else { 0xf4 });
    let length = u16::try_from(name.len()).expect("a key is short").to_be_bytes();
    [&head[..], &length, name.as_bytes(), b"\x67commits", &[end]].concat()
}
