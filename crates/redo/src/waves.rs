//! Puts steps into waves, such that any two which conflict keep their order. Those of one *chain* may share a wave, since each
//! is sent by the one before it.
//!
//! Credits and debits of one account need less than that. The steps' order was once a true one, so the account began with at least
//! as much as they ever overdraw it by. A debit waits only for as many of the earlier credits as it needs on top of that. Of any
//! debits that have then been made, take the latest: those credits pay for it and for all before it.

use rustc_hash::FxHashMap;

/// A step, as far as its wave depends on it.
#[derive(Clone, Copy)]
pub struct Unit {
    pub name: u64,
    /// Its request's tag.
    pub request: u64,
    pub chain: usize,
}

impl Unit {
    /// In the place of a chain, for a step that is part of none.
    pub const UNCHAINED: usize = 0;
}

/// What the step at some place does with an actor, an account or its request.
pub struct Claim {
    pub place: usize,
    pub chain: usize,
    pub target: u64,
    pub mode: Mode,
}

#[derive(Clone, Copy)]
pub enum Mode {
    Read,
    /// It adds this amount, which is negative for a debit.
    Change(i64),
    Exclusive,
}

/// The first wave after some claims.
#[derive(Clone, Copy, Default)]
struct After {
    wave: u32,
    /// That of all those claims in the wave before it, if they have one.
    chain: usize,
}

/// What the steps so far have done with one target.
#[derive(Default)]
struct Target {
    /// The first wave after the last exclusive claim, and after all claims.
    after_exclusive: After,
    after_all: After,
    /// For each credit since that claim: the sum up to it, and the first wave after all of those.
    credits: Vec<(i128, u32)>,
}

/// Has `choose` give each of so many steps its wave in turn, given the first that is free for it. The claims are in their order.
pub fn assign(steps: usize, claims: &[Claim], mut choose: impl FnMut(u32) -> u32) {
    let (needs, mut targets) = (needed_credits(claims), FxHashMap::<u64, Target>::default());
    let mut next = 0;
    for place in 0..steps {
        let own = next..next + claims[next..].iter().take_while(|it| it.place == place).count();
        let first_free = own.clone().filter_map(|it| {
            Some(targets.get(&claims[it].target)?.first_free(&claims[it], needs[it]))
        });
        let wave = choose(first_free.max().unwrap_or(0));
        next = own.end;
        claims[own].iter().for_each(|it| targets.entry(it.target).or_default().take(it, wave));
    }
}

/// For each debit, how much must have been credited before it, since the last exclusive claim.
fn needed_credits(claims: &[Claim]) -> Vec<i128> {
    /// The claims between two exclusive ones.
    #[derive(Default)]
    struct Stretch {
        debits: Vec<usize>,
        debited: i128,
        credited: i128,
        overdraft: i128,
    }
    let (mut needs, mut stretches) = (vec![0; claims.len()], FxHashMap::<u64, Stretch>::default());
    let mut ended = Vec::new();
    for (index, claim) in claims.iter().enumerate() {
        match claim.mode {
            Mode::Read => {}
            Mode::Exclusive => ended.extend(stretches.remove(&claim.target)),
            Mode::Change(credit @ 0..) => {
                stretches.entry(claim.target).or_default().credited += i128::from(credit)
            }
            Mode::Change(debit) => {
                let stretch = stretches.entry(claim.target).or_default();
                stretch.debited -= i128::from(debit);
                stretch.overdraft = stretch.overdraft.max(stretch.debited - stretch.credited);
                stretch.debits.push(index);
                needs[index] = stretch.debited;
            }
        }
    }
    for Stretch { debits, overdraft, .. } in ended.into_iter().chain(stretches.into_values()) {
        debits.into_iter().for_each(|index| needs[index] -= overdraft);
    }
    needs
}

impl Target {
    fn first_free(&self, claim: &Claim, needed: i128) -> u32 {
        match claim.mode {
            Mode::Exclusive => self.after_all.first_free(claim.chain),
            _ if needed <= 0 => self.after_exclusive.first_free(claim.chain),
            // What is still lacking is credited by the same step, which has claims under its own name and under its request's.
            _ => {
                let enough = self.credits.get(self.credits.partition_point(|it| it.0 < needed));
                enough.map_or(self.after_all.wave, |it| it.1)
            }
        }
    }

    fn take(&mut self, &Claim { mode, chain, .. }: &Claim, wave: u32) {
        let after = After { wave: wave + 1, chain };
        if after.wave > self.after_all.wave {
            self.after_all = after;
        } else if after.wave == self.after_all.wave && chain != self.after_all.chain {
            self.after_all.chain = Unit::UNCHAINED;
        }
        match mode {
            Mode::Exclusive => (self.after_exclusive, self.credits) = (after, Vec::new()),
            Mode::Change(credit @ 0..) => {
                let (sum, after) =
                    self.credits.last().copied().unwrap_or((0, self.after_exclusive.wave));
                self.credits.push((sum + i128::from(credit), after.max(wave + 1)));
            }
            Mode::Change(_) | Mode::Read => {}
        }
    }
}

impl After {
    fn first_free(self, chain: usize) -> u32 {
        self.wave - u32::from(chain == self.chain && chain != Unit::UNCHAINED)
    }
}

#[test]
fn a_chain_shares_a_wave_until_another_step_comes_between() {
    let claim = |(place, chain)| Claim { place, chain, target: 7, mode: Mode::Exclusive };
    let (claims, mut waves) =
        (Vec::from_iter([1, 1, 1, 2, 1, 1, 0, 0].into_iter().enumerate().map(claim)), Vec::new());
    assign(claims.len(), &claims, |first_free| {
        waves.push(first_free);
        first_free
    });
    assert_eq!(waves, [0, 0, 0, 1, 2, 2, 3, 4]);
}

#[test]
fn a_debit_waits_only_for_the_credits_that_it_needs() {
    let waves_of = |modes: &[Mode]| {
        let claim = |(place, &mode)| Claim { place, chain: Unit::UNCHAINED, target: 7, mode };
        let mut waves = Vec::new();
        assign(modes.len(), &Vec::from_iter(modes.iter().enumerate().map(claim)), |first_free| {
            waves.push(first_free);
            first_free
        });
        waves
    };
    assert_eq!(waves_of(&[5, -5, 5, -5].map(Mode::Change)), [0, 1, 0, 1]);
    // The last debit shows that the account began with 6.
    assert_eq!(waves_of(&[5, -5, 5, -5, -6].map(Mode::Change)), [0, 0, 0, 1, 1]);
    // Nobody knows what it has after an exclusive claim.
    let modes = [Mode::Change(5), Mode::Change(-5), Mode::Exclusive, Mode::Change(-6)];
    assert_eq!(waves_of(&modes), [0, 1, 2, 3]);
}

#[test]
fn a_debit_that_counts_on_its_own_steps_credit_waits_for_all_before_it() {
    let claim = |(place, amount)| Claim {
        place,
        chain: Unit::UNCHAINED,
        target: 7,
        mode: Mode::Change(amount),
    };
    let mut waves = Vec::new();
    assign(2, &[(0, 1), (0, -10), (1, 1), (1, -10)].map(claim), |first_free| {
        waves.push(first_free);
        first_free
    });
    assert_eq!(waves, [0, 1]);
}
