//! How unevenly trades fall on firms. Firm 0 is the largest, unless the busy firms change.

use rand::{Rng, RngExt};

/// The firms that clearing traffic favours.
pub(crate) const LARGE_FIRMS: u32 = 5;
/// Under `zipf`, how many firms a user would think too large to put a contract beside.
const ZIPF_BUSIEST: u32 = 10;
/// Under `moving`, how many sets of firms take turns at being busy, and how long a turn lasts.
const TURNS: u32 = 16;
pub(crate) const TURN_S: f64 = 5.0;

/// How trade sides are spread over firms.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Skew {
    /// Every firm alike.
    Uniform,
    /// The nth firm is on 1/n as many sides as the first.
    Zipf,
    /// Five firms are on half of all sides, and the largest on a sixth.
    Clearing,
    /// As clearing, but the five change every 5 s, and the contracts are named as under uniform.
    Moving,
}

/// Draws firms according to a [`Skew`].
pub(crate) struct Sides {
    /// Each firm's weight, added to those before it.
    cumulative: Vec<f64>,
}

impl Skew {
    /// How many sets of busy firms there are. Each set has its own contracts.
    pub(crate) fn turns(self, firms: u32, contracts: u32) -> u32 {
        match self {
            Self::Moving => (firms / LARGE_FIRMS).min(contracts).clamp(1, TURNS),
            _ => 1,
        }
    }

    /// The firm that a user would put their contract beside: the smaller, or the buyer among equals.
    pub(crate) fn smaller(self, buyer: u32, seller: u32) -> Option<u32> {
        match self {
            Self::Uniform | Self::Moving => Some(buyer),
            Self::Zipf => Some(buyer.max(seller)).filter(|&firm| firm >= ZIPF_BUSIEST),
            Self::Clearing => [buyer, seller].into_iter().find(|&firm| firm >= LARGE_FIRMS),
        }
    }

    pub(crate) fn over(self, firms: u32) -> Sides {
        let weight = |firm: u32| match self {
            Self::Uniform => 1.0,
            Self::Zipf => 1.0 / f64::from(firm + 1),
            _ if firm == 0 => 1.0 / 6.0,
            _ if firm < LARGE_FIRMS => 1.0 / 3.0 / f64::from(LARGE_FIRMS - 1),
            Self::Clearing | Self::Moving => 1.0 / 2.0 / f64::from(firms - LARGE_FIRMS),
        };
        let running_total = (0..firms).scan(0.0, |total, firm| {
            *total += weight(firm);
            Some(*total)
        });
        Sides { cumulative: running_total.collect() }
    }
}

impl Sides {
    pub fn draw(&self, random: &mut impl Rng) -> u32 {
        let (total, others) = self.cumulative.split_last().expect("a market has firms");
        let point = random.random::<f64>() * total;
        others.partition_point(|&end| end <= point) as u32
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::Xoshiro256PlusPlus;

    use super::*;

    /// The share of all sides that falls on the `largest` firms of 30,000.
    fn share(skew: Skew, largest: u32) -> f64 {
        let (sides, mut random) = (skew.over(30_000), Xoshiro256PlusPlus::seed_from_u64(1));
        (0..400_000).filter(|_| sides.draw(&mut random) < largest).count() as f64 / 400_000.0
    }

    #[test]
    fn a_contract_goes_beside_its_smaller_firm_if_that_is_known_and_small() {
        let sides = [(0, 700), (700, 0), (1, 3), (9, 8)];
        let beside = |skew: Skew| sides.map(|(buyer, seller)| skew.smaller(buyer, seller));
        assert_eq!(beside(Skew::Clearing), [Some(700), Some(700), None, Some(9)]);
        assert_eq!(beside(Skew::Zipf), [Some(700), Some(700), None, None]);
        assert_eq!(beside(Skew::Moving), [Some(0), Some(700), Some(1), Some(9)]);
    }

    #[test]
    fn each_skew_has_its_shape() {
        let harmonic = |n: u32| (1..=n).map(|k| 1.0 / f64::from(k)).sum::<f64>();
        for (skew, largest, expected) in [
            (Skew::Uniform, 3_000, 0.1),
            (Skew::Zipf, 1, 1.0 / harmonic(30_000)),
            (Skew::Zipf, 100, harmonic(100) / harmonic(30_000)),
            (Skew::Clearing, 1, 1.0 / 6.0),
            (Skew::Clearing, 5, 0.5),
            (Skew::Clearing, 15_000, 0.75),
        ] {
            let found = share(skew, largest);
            assert!((found - expected).abs() < 0.004, "{skew:?}, top {largest}: {found}");
        }
    }
}
