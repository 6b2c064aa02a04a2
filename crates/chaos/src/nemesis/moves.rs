//! Moving a replica, so that an episode's faults strike while a group changes its members.
//!
//! The cluster is told not to even itself out, so these are the only changes, and the record can say
//! between which moments a kernel may have had which members.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::{Nemesis, Scene};
use crate::record::Entry;

impl Nemesis<'_> {
    /// Orders the move, and gives it from no time at all to about enough. Returns the group to be.
    pub(super) fn begin_move(&mut self, scene: &mut Scene) -> Result<Vec<u64>> {
        let (kernel, before) = (scene.kernel, self.wire.group(scene.kernel));
        let outsiders: Vec<_> =
            self.cluster.all().into_iter().filter(|it| !before.contains(it)).collect();
        let to = scene.dice.choice(outsiders).context("there is no node to move to")?;
        let from =
            if scene.dice.bool() { scene.leader } else { before[scene.dice.usize(..before.len())] };
        let after: Vec<_> =
            before.iter().map(|&node| if node == from { to } else { node }).collect();

        let (at, groups) = (self.wire.record.now(), vec![before, after.clone()]);
        self.wire.record.write(&Entry::Regrouped { at, kernel, groups });
        self.announce("move", &[from, to], kernel);
        self.operate("policy --balance false")?;
        self.operate(&format!("move replica --no-wait --kernel {kernel} --from {from} --to {to}"))?;
        sleep(Duration::from_millis(scene.dice.u64(..1_000)));
        Ok(after)
    }

    /// With its faults undone, the move must end by itself.
    pub(super) fn end_move(&mut self, kernel: u32, group: Vec<u64>) -> Result<()> {
        self.runtime.block_on(self.wire.await_group(kernel, &group))?;
        let (at, groups) = (self.wire.record.now(), vec![group.clone()]);
        self.wire.record.write(&Entry::Regrouped { at, kernel, groups });
        self.wire.groups.lock()[kernel as usize] = group;
        Ok(())
    }

    fn operate(&self, words: &str) -> Result<()> {
        let patience = crank_harness::PATIENCE.as_millis().to_string();
        let done = self
            .cluster
            .crank()
            .args(words.split(' '))
            .args(["--timeout-ms", &patience])
            .output()?;
        ensure!(done.status.success(), "crank {words}: {done:?}");
        Ok(())
    }
}
