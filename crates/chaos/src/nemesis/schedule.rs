//! Which faults come, in which order and for how long: a function of the seed alone.

use std::time::Duration;

use fastrand::Rng;
use strum::VariantArray;

/// One thing that is done to a cluster. "The leader" and "the group" are those of one kernel.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::Display, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    Kill,
    KillLeader,
    KillMajority,
    KillAll,
    Pause,
    PauseLeader,
    /// A clean shutdown.
    Stop,
    IsolateLeader,
    /// Two sides, drawn at random.
    Split,
    /// Every node alone.
    Shatter,
    /// Half of the links, so that some nodes can talk only through others.
    Fray,
    /// The leader hears, and is not heard.
    MuteLeader,
    /// The leader is heard, and does not hear.
    DeafenLeader,
    Wipe,
    OldDisk,
    Damage,
    DivergeLeader,
    DivergeFollower,
}

/// Faults that are done one upon the other, held, and then all undone.
#[derive(Debug, PartialEq, Eq)]
pub struct Episode {
    pub faults: Vec<Fault>,
    pub hold: Duration,
    /// It is often too short to recover in, so that faults also strike during recovery.
    pub rest: Duration,
    /// Draws the victims.
    pub dice: Rng,
}

impl Fault {
    /// Whether it makes a replica bad, rather than absent. No more than a minority may be.
    pub fn spoils(self) -> bool {
        use Fault::*;
        matches!(self, Wipe | OldDisk | Damage | DivergeLeader | DivergeFollower)
    }
}

/// Deals from a shuffled deck, so that even a short run meets every fault.
pub fn episodes(seed: u64) -> impl Iterator<Item = Episode> {
    let (mut dice, mut deck) = (Rng::with_seed(seed), Vec::new());
    let harmless: Vec<_> = Fault::VARIANTS.iter().copied().filter(|it| !it.spoils()).collect();
    std::iter::from_fn(move || {
        if deck.is_empty() {
            deck.extend(Fault::VARIANTS);
            dice.shuffle(&mut deck);
        }
        let mut faults = vec![deck.pop()?];
        while faults.len() < 3 && dice.u8(..5) < 2 {
            faults.push(*dice.choice(&harmless)?);
        }
        let hold_ms = match faults[0] {
            // Long enough for the judge to demand refusals.
            Fault::KillMajority | Fault::IsolateLeader => 8_000,
            _ => dice.u64(100..3_000),
        };
        let [hold, rest] = [hold_ms, dice.u64(..2_500)].map(Duration::from_millis);
        Some(Episode { faults, hold, rest, dice: dice.fork() })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_gives_one_schedule_that_begins_with_every_fault() {
        let deal = |seed| episodes(seed).take(Fault::VARIANTS.len()).collect::<Vec<_>>();
        assert_eq!(deal(1), deal(1));
        assert_ne!(deal(1), deal(2));
        assert!(
            Fault::VARIANTS.iter().all(|&it| deal(1).iter().any(|dealt| dealt.faults[0] == it))
        );
    }
}
