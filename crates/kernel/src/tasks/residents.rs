//! Finds the handlers that wait at one actor.

use std::collections::BTreeSet;

use crate::actors::ActorName;
use crate::api::id::TaskId;
use crate::tasks::task::{Phase, Task};

/// Only a `destroy` asks for this index. So it is built when that first happens, and kept up until no handler waits.
#[derive(Default)]
pub(super) struct Residents(Option<BTreeSet<(ActorName, TaskId)>>);

impl Residents {
    /// Notes that a task has entered the table, or has left it.
    #[inline]
    pub fn note(&mut self, task: &Task, has_entered: bool) {
        let Some(index) = &mut self.0 else { return };
        let Some(entry) = entry_of(task) else { return };
        if has_entered {
            index.insert(entry);
        } else if index.remove(&entry) && index.is_empty() {
            self.0 = None;
        }
    }

    /// Oldest first.
    pub fn at<'t>(
        &mut self,
        actor: &ActorName,
        all: impl Iterator<Item = &'t Task>,
    ) -> Vec<TaskId> {
        let index = self.0.get_or_insert_with(|| all.filter_map(entry_of).collect());
        let its = (actor.clone(), TaskId(0))..=(actor.clone(), TaskId(u64::MAX));
        index.range(its).map(|(_, id)| *id).collect()
    }
}

fn entry_of(task: &Task) -> Option<(ActorName, TaskId)> {
    let Phase::Waiting { actor, .. } = &task.phase else { return None };
    Some((actor.clone(), task.id))
}
