//! Puts requests into waves, such that any two which conflict keep their order.
//!
//! Credits and debits of one account need less than that. The requests' order was once a true one, so the account began with at least
//! as much as they ever overdraw it by. A debit waits only for as many of the earlier credits as it needs on top of that. Of any
//! debits that have then been made, take the latest: those credits pay for it and for all before it.

use rustc_hash::FxHashMap;

/// What the request at some place does with an actor or an account.
pub struct Claim {
    pub place: usize,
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

/// What the requests so far have done with one target.
#[derive(Default)]
struct Target {
    /// The first wave after the last exclusive claim, and after all claims.
    after_exclusive: u32,
    after_all: u32,
    /// For each credit since that claim: the sum up to it, and the first wave after all of those.
    credits: Vec<(i128, u32)>,
}

/// Has `choose` give each of so many requests its wave in turn, given the first that is free for it. The claims are in their order.
pub fn assign(requests: usize, claims: &[Claim], mut choose: impl FnMut(u32) -> u32) {
    let (needs, mut targets) = (needed_credits(claims), FxHashMap::<u64, Target>::default());
    let mut next = 0;
    for place in 0..requests {
        let own = next..next + claims[next..].iter().take_while(|it| it.place == place).count();
        let first_free = own.clone().filter_map(|it| {
            Some(targets.get(&claims[it].target)?.first_free(claims[it].mode, needs[it]))
        });
        let wave = choose(first_free.max().unwrap_or(0));
        next = own.end;
        claims[own].iter().for_each(|it| targets.entry(it.target).or_default().take(it.mode, wave));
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
    fn first_free(&self, mode: Mode, needed: i128) -> u32 {
        match mode {
            Mode::Exclusive => self.after_all,
            _ if needed <= 0 => self.after_exclusive,
            _ => self.credits[self.credits.partition_point(|it| it.0 < needed)].1,
        }
    }

    fn take(&mut self, mode: Mode, wave: u32) {
        self.after_all = self.after_all.max(wave + 1);
        match mode {
            Mode::Exclusive => (self.after_exclusive, self.credits) = (wave + 1, Vec::new()),
            Mode::Change(credit @ 0..) => {
                let (sum, after) =
                    self.credits.last().copied().unwrap_or((0, self.after_exclusive));
                self.credits.push((sum + i128::from(credit), after.max(wave + 1)));
            }
            Mode::Change(_) | Mode::Read => {}
        }
    }
}

#[test]
fn a_debit_waits_only_for_the_credits_that_it_needs() {
    let waves_of = |modes: &[Mode]| {
        let claim = |(place, &mode)| Claim { place, target: 7, mode };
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
