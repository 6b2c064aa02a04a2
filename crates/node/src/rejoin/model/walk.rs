//! Steers random walks, for bounds that are far too wide to search in full.
//!
//! Chosen evenly, steps would spend every fault at once and keep every replica up to date. So faults
//! are rare, and for a stretch at a time some links are all but cut.

use stateright::Chooser;

use super::group::digest;
use super::{Opener, Scenario, State, Step};

/// How many steps pass before the cut links are drawn again.
const STRETCH_STEPS: u32 = 25;

#[derive(Clone)]
pub struct Walker;

impl Chooser<Scenario> for Walker {
    /// The walk's seed.
    type State = u64;

    fn new_state(&self, seed: u64) -> u64 {
        seed
    }

    fn choose_initial_state(&self, _: &mut u64, _: &[State]) -> usize {
        0
    }

    fn choose_action(&self, &mut seed: &mut u64, state: &State, steps: &[Step]) -> usize {
        let weights = steps.iter().map(|step| weight(seed, state.steps / STRETCH_STEPS, step));
        let ends: Vec<u64> = weights
            .scan(0, |sum, weight| {
                *sum += weight;
                Some(*sum)
            })
            .collect();
        let draw = digest(&(seed, state.steps)) % ends[ends.len() - 1];
        ends.partition_point(|&end| end <= draw)
    }
}

fn weight(seed: u64, stretch: u32, step: &Step) -> u64 {
    match *step {
        Step::Propose(_) => 600,
        Step::Change(_) => 3000,
        Step::Campaign(_) => 60,
        Step::Restart(..) => 10,
        Step::Blackout => 5,
        Step::Exchange { held_up: Some(_), .. } => 10,
        Step::Exchange { opener, held_up: None } => match opener {
            Opener::Stray(_) => 100,
            Opener::Ask(from, to) | Opener::Solicit(from, to) | Opener::Append(from, to, _) => {
                let is_cut = digest(&(seed, stretch, from.min(to), from.max(to))).is_multiple_of(3);
                match opener {
                    _ if is_cut => 1,
                    Opener::Append(..) => 300,
                    _ => 1500,
                }
            }
        },
    }
}
