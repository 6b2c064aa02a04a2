//! An operator who upgrades the app, rolls it back and switches rules while the storm goes on.
//!
//! Each release is made on one kernel, drawn at random, and no other is told. So it is their own
//! announcements that must bring all kernels to the same version, through every fault.

use std::collections::VecDeque;
use std::time::Duration;

use crank_kernel::{Answer, Command, KernelId, Query, RULES};

use crate::judge::Replay;
use crate::{Chance, World};

/// Commands that go out together, so long after all those before them are done.
pub(crate) type Stage = (Duration, Vec<(KernelId, Command)>);

/// What is left to do.
#[derive(Default)]
pub(crate) struct Rollout {
    stages: VecDeque<Stage>,
    under_way: usize,
}

impl Rollout {
    /// One that takes about so long, if nothing hinders it.
    pub fn plan(chance: &mut Chance, world: &World, span: Duration) -> Self {
        let Some([install, upgrade]) = world.app.upgrade().filter(|_| chance.one_in(2)) else {
            return Self::default();
        };
        let kernels: Vec<_> = (0..world.shape.settings.kernels).map(KernelId).collect();
        let [_, rollback] = world.app.deploy();
        let releases = [upgrade, rollback].into_iter().cycle().take(chance.between(1..=5) as usize);
        let mut commands: Vec<_> = releases.collect();
        commands.insert(chance.index(commands.len()), Command::AdoptRules { rules: RULES });

        let gap = span / commands.len() as u32;
        let stage = |command| (chance.within(gap), vec![(chance.pick(&kernels), command)]);
        let mut stages: VecDeque<_> = commands.into_iter().map(stage).collect();
        let installs = kernels.iter().map(|&kernel| (kernel, install.clone()));
        stages.push_front((Duration::ZERO, installs.collect()));
        Self { stages, under_way: 0 }
    }

    /// The stage that may begin now: at first, and then whenever one of its commands is done.
    pub fn advance(&mut self) -> Option<Stage> {
        self.under_way = self.under_way.saturating_sub(1);
        let stage = (self.under_way == 0).then(|| self.stages.pop_front())??;
        self.under_way = stage.1.len();
        Some(stage)
    }
}

/// Panics unless all kernels, at rest, start new deliveries on the same code.
pub(crate) fn assert_one_version(replays: &[Replay]) {
    let active = |replay: &Replay| match replay.query(&Query::Apps) {
        Answer::Apps(apps) => apps.into_iter().map(|app| app.module).collect::<Vec<_>>(),
        other => panic!("a kernel lists its apps as {other:?}"),
    };
    let all: Vec<_> = replays.iter().map(active).collect();
    assert!(all.iter().all(|one| *one == all[0]), "kernels end on different versions: {all:?}");
}
