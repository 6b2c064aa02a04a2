//! The batch with which each kernel of a restored cluster begins.
//!
//! It says that another future begins here, so that what readers remember of the old one is not mistaken for it.
//! That future runs under the latest rules, as any new cluster does.
//! The batch also [finishes a deploy](Releases).

use crank_kernel::{Batch, BatchIndex, Command, Input, Kernel, RULES};
use crank_redo::Releases;

use crate::sweep::in_turns;
use crate::{Auditor, Finding};

/// What all kernels of a restored cluster are told. Every founder must make the same.
pub struct Sequel {
    mark: u32,
    released: Releases,
}

impl Auditor<'_> {
    /// The sequel for a cluster that has this mark and no other has. It loads every kernel.
    pub fn sequel(&self, mark: u32) -> Result<Sequel, Finding> {
        let (kernels, released) = (self.kernels(None), std::sync::Mutex::new(Releases::default()));
        let newest = |&kernel| self.history.outline(kernel).ok()?.checkpoints.pop();
        let seats = kernels.iter().map(|id| self.seats(*id, newest(id).unwrap_or_default())).min();
        let gathered = in_turns(&kernels, seats.unwrap_or(1), |&kernel| {
            let cursor = self.cursor_after(kernel, BatchIndex(u64::MAX))?;
            let mut released = released.lock().expect("nothing panics under this lock");
            released.note(&cursor.kernel).map_err(|fault| cursor.fault(fault))
        });
        gathered.into_iter().collect::<Result<(), Finding>>()?;
        Ok(Sequel { mark, released: released.into_inner().expect("nothing has panicked") })
    }
}

impl Sequel {
    /// The sequel of a recovery, which has finished all deploys.
    pub fn of_recovery(mark: u32) -> Self {
        Self { mark, released: Releases::default() }
    }

    /// The next batch of a kernel that stands at the end of the history. It runs no crank.
    pub fn batch_for(&self, kernel: &Kernel) -> Batch {
        let mut commands = self.released.commands_for(kernel);
        // The deploy was begun under the old rules, so those judge its module.
        commands.push(Command::AdoptRules { rules: RULES });
        commands.push(Command::Restored { mark: self.mark });
        let inputs = commands.into_iter().map(Input::Command).collect();
        Batch { time: kernel.pressure().time, inputs, ..Batch::default() }
    }
}
