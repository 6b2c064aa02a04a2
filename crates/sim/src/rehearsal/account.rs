//! What happened in a rehearsal, as its app's author would want it told.
//!
//! Nothing is recorded for this while a seed runs. The deliveries come from running the true logs again.

use std::time::Duration;

use crank_kernel::{Batch, Delivery, Event, Invocation, Kernel, Time};

use super::{Breakdown, Ending, Rehearsal, guarded};
use crate::Fault;

/// One line of a story.
#[derive(Debug, Clone)]
pub enum Happening {
    /// A crank ran.
    Delivery(Box<Delivery>),
    /// An event was published, at this time of its kernel. A transaction's are published once it has committed.
    Event(Event, Time),
    /// The test was told what a view says.
    Read(Invocation, Ending),
    /// Every kernel has switched to this app and version.
    Deployed(String),
    /// A fault struck.
    Fault(Fault),
}

impl Rehearsal {
    /// Everything so far, with its time. A delivery has the time at which its batch was cut, so every cause
    /// comes before its effect, on whichever kernel.
    pub fn account(&self) -> Result<Vec<(Duration, Happening)>, Breakdown> {
        let (world, mut account) = (&self.world, self.answers.clone());
        let faults = self.storms.nemesis.strikes.iter();
        account.extend(faults.map(|&(time, fault)| (time, Happening::Fault(fault))));
        guarded(|| {
            for id in world.shape.placement.kernels() {
                let mut kernel =
                    Kernel::new(id, world.shape.settings.clone(), world.app.sandbox.clone());
                for (cut_at, batch) in world.judge.true_log(id) {
                    let batch = Batch::decode(batch).expect("a committed batch decodes");
                    let mut note = |it| account.push((cut_at, Happening::Delivery(Box::new(it))));
                    let ran = kernel
                        .run_observed(&batch, &mut note)
                        .expect("a lone kernel has no faults");
                    let (events, time) =
                        (ran.emitted.iter().filter(|it| !it.is_end()), ran.pressure.time);
                    account.extend(events.map(|it| (cut_at, Happening::Event(it.decode(), time))));
                }
            }
        })?;
        account.sort_by_key(|&(time, _)| time);
        Ok(account)
    }
}
