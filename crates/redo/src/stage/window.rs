//! How a window's steps have run, so that a pass can be checked against all that it has found out.

use crate::footprints::{Among, Footprints};
use crate::waves::Unit;

pub struct Window {
    /// In the script's order. One that does not run is given as nothing.
    steps: Vec<Option<Unit>>,
    waves: Vec<u32>,
    /// The places of the transactions that have failed in their waves and succeeded after all others, in that order.
    late: Vec<usize>,
    /// Whether any was refused an amount, or has failed its trial, for good.
    has_refusals: bool,
}

impl Window {
    pub fn plan(steps: Vec<Option<Unit>>, footprints: &Footprints) -> Self {
        Self { waves: footprints.waves(&steps), steps, late: Vec::new(), has_refusals: true }
    }

    /// The places of each wave's steps.
    pub fn waves(&self) -> Vec<Vec<usize>> {
        let mut waves = vec![Vec::new(); self.waves.iter().max().map_or(0, |it| *it as usize + 1)];
        (0..).zip(&self.waves).for_each(|(place, &wave)| waves[wave as usize].push(place));
        waves
    }

    pub fn end(&mut self, late: Vec<usize>, has_refusals: bool) {
        (self.late, self.has_refusals) = (late, has_refusals);
    }

    /// Whether another pass could do no better here. The order of amounts cannot have mattered if all have had what they asked for.
    pub fn has_kept_order(&self, footprints: &Footprints) -> bool {
        let mut as_run = self.waves.clone();
        let after_all = as_run.iter().max().map_or(0, |it| it + 1);
        (after_all..).zip(&self.late).for_each(|(wave, &place)| as_run[place] = wave);
        !self.has_refusals && footprints.allows(&self.steps, &as_run, Among::Actors)
            || footprints.allows(&self.steps, &self.waves, Among::ActorsAndAmounts)
    }
}
