//! Faults for a test of any length.
//!
//! One endless storm could keep a call from ever being answered. So storms alternate with calms, and each
//! calm is twice as long as the last until the test gets somewhere. That also makes a long sleep cheap.

use std::time::Duration;

use crate::nemesis::Nemesis;
use crate::{Chance, Fault, Faults, World};

/// These stop a kernel for long or for good, which is the operator's concern and not the app's.
const SPARED: [Fault; 4] =
    [Fault::MajorityWipe, Fault::Hibernation, Fault::Absence, Fault::StuckArchive];

pub(super) struct Storms {
    pub nemesis: Nemesis,
    chance: Chance,
    sky: Sky,
    /// How many storms have passed since anything ended.
    fruitless: u32,
}

#[derive(Clone, Copy)]
enum Sky {
    /// There has been no fault since then, and will be none until the next call.
    Clear {
        since: Duration,
    },
    Calm {
        until: Duration,
    },
    Raging {
        until: Duration,
    },
}

impl Storms {
    pub fn new(mut chance: Chance, world: &World) -> Self {
        // Most bugs in an app need no fault, and their stories are easier to read without.
        let mut faults = if chance.one_in(4) { Faults::new() } else { Fault::mix(&mut chance) };
        faults.retain(|fault| !SPARED.contains(fault));
        let nemesis = Nemesis::new(chance.fork(), faults, world);
        Self { nemesis, chance, sky: Sky::Clear { since: world.now() }, fruitless: 0 }
    }

    /// Ends a clear spell. Returns how long to let the new storm run before going on.
    pub fn brew(&mut self, world: &World) -> Duration {
        let Sky::Clear { .. } = self.sky else { return Duration::ZERO };
        self.sky = Sky::Calm { until: world.now() };
        self.chance.within(world.shape.timing.election * 3)
    }

    /// Begins a clear spell, unless this is one. Returns when it began.
    pub fn abate(&mut self, world: &mut World) -> Duration {
        match self.sky {
            Sky::Clear { since } => return since,
            Sky::Calm { .. } => {}
            Sky::Raging { .. } => self.nemesis.relent(world),
        }
        self.sky = Sky::Clear { since: world.now() };
        world.now()
    }

    pub fn note_progress(&mut self) {
        self.fruitless = 0;
    }

    pub fn due(&self) -> Duration {
        match self.sky {
            Sky::Clear { .. } => self.nemesis.due(),
            Sky::Calm { until } | Sky::Raging { until } => until.min(self.nemesis.due()),
        }
    }

    /// Does all that is due.
    pub fn act(&mut self, world: &mut World) {
        let (now, election) = (world.now(), world.shape.timing.election);
        match self.sky {
            Sky::Calm { until } if now >= until => {
                self.nemesis.rage(world);
                let storm = election * self.chance.between(6..=24) as u32;
                self.sky = Sky::Raging { until: now + storm };
            }
            Sky::Raging { until } if now >= until => {
                self.nemesis.relent(world);
                self.sky = Sky::Calm { until: now + election * (6 << self.fruitless.min(20)) };
                self.fruitless += 1;
            }
            _ => {}
        }
        self.nemesis.act(world);
    }
}
