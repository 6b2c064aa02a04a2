//! The batch with which each kernel of a restored cluster begins.
//!
//! It says that another future begins here, so that what readers remember of the old one is not mistaken for it.
//! That future runs under the latest rules, as any new cluster does.
//! The batch also finishes a deploy. The steps of one go through a door and not in packets, so a consistent cut may have a
//! release on one kernel whose module another lacks. To cut before the release would lose more, and for good if
//! that other kernel had lost the module in a recovery.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, Command, Hash, Input, Kernel, RULES, Release};

use crate::sweep::in_turns;
use crate::{Auditor, Finding};

/// What all kernels of a restored cluster are told. Every founder must make the same.
pub struct Sequel {
    mark: u32,
    /// Each released module that some kernel keeps, with its app, in the order of the releases.
    released: BTreeMap<(u64, Hash), (String, Bytes)>,
}

impl Auditor<'_> {
    /// The sequel for a cluster that has this mark and no other has. It loads every kernel.
    pub fn sequel(&self, mark: u32) -> Result<Sequel, Finding> {
        let (kernels, released) = (self.kernels(None), std::sync::Mutex::new(BTreeMap::new()));
        let newest = |&kernel| self.history.outline(kernel).ok()?.checkpoints.pop();
        let seats = kernels.iter().map(|id| self.seats(*id, newest(id).unwrap_or_default())).min();
        let gathered = in_turns(&kernels, seats.unwrap_or(1), |&kernel| {
            let cursor = self.cursor_after(kernel, BatchIndex(u64::MAX))?;
            for version in cursor.kernel.versions().into_iter().filter(|it| it.release.number > 0) {
                let Release { module, number } = version.release;
                let file = cursor.kernel.module(module).map_err(|fault| cursor.fault(fault))?;
                let mut released = released.lock().expect("nothing panics under this lock");
                released.extend(file.map(|file| ((number, module), (version.app, file))));
            }
            Ok(())
        });
        gathered.into_iter().collect::<Result<(), Finding>>()?;
        Ok(Sequel { mark, released: released.into_inner().expect("nothing has panicked") })
    }
}

impl Sequel {
    /// The next batch of a kernel that stands at the end of the history. It runs no crank.
    pub fn batch_for(&self, kernel: &Kernel) -> Batch {
        let kept = kernel.versions();
        let mut commands = Vec::new();
        for (&(number, module), (app, file)) in &self.released {
            let mut known = kept.iter().filter(|it| it.app == *app).map(|it| it.release);
            if known.all(|it| (it.number, it.module) < (number, module)) {
                commands.push(Command::Install { module: file.clone() });
                commands.push(Command::Follow(Release { module, number }));
            }
        }
        // The deploy was begun under the old rules, so those judge its module.
        commands.push(Command::AdoptRules { rules: RULES });
        commands.push(Command::Restored { mark: self.mark });
        let inputs = commands.into_iter().map(Input::Command).collect();
        Batch { time: kernel.pressure().time, inputs, ..Batch::default() }
    }
}
