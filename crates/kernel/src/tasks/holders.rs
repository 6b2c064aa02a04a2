//! Which task has which handle.
//!
//! Only a cancel asks. So the index is built when one does, and is dropped once keeping it up has cost more than building it again would.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;

use crate::api::id::{InVat, TaskId};
use crate::messages::message::Handle;
use crate::tasks::task::Task;

#[derive(Default)]
pub(super) struct Holders(OnceCell<Box<Index>>);

#[derive(Default)]
struct Index {
    tasks: BTreeMap<Handle, InVat<TaskId>>,
    changes_since_use: Cell<usize>,
}

impl Holders {
    pub fn find<'t>(
        &self,
        handle: Handle,
        all: impl Iterator<Item = &'t Task>,
    ) -> Option<InVat<TaskId>> {
        let index = self.0.get_or_init(|| {
            let tasks = all.filter_map(|task| Some((task.handle?.key(), task.name()))).collect();
            Box::new(Index { tasks, ..Index::default() })
        });
        index.changes_since_use.set(0);
        index.tasks.get(&handle.key()).copied()
    }

    /// Takes note of a task that has entered or left the table.
    #[inline(always)]
    pub fn note(&mut self, task: &Task, has_entered: bool) {
        if self.0.get().is_some() {
            self.change(task, has_entered);
        }
    }

    #[cold]
    fn change(&mut self, task: &Task, has_entered: bool) {
        let (Some(index), Some(handle)) = (self.0.get_mut(), task.handle) else { return };
        match has_entered {
            true => index.tasks.insert(handle.key(), task.name()),
            false => index.tasks.remove(&handle.key()),
        };
        *index.changes_since_use.get_mut() += 1;
        if index.changes_since_use.get() > index.tasks.len() {
            self.0.take();
        }
    }
}
