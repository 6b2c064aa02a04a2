//! Counts cents, and deposits too. Its migrations fail on thirteen coins.

use std::time::Duration;

use crankworks::{Context, Map, Migration, OldWrites, Result, ensure};

#[crankworks::state]
#[derive(Default)]
pub struct Purse {
    pub sum: Sum,
    pockets: Map<u64, Sum>,
}

#[crankworks::data]
#[derive(Clone, Copy, Default)]
pub struct Sum {
    pub cents: i64,
    pub deposits: i64,
}

#[crankworks::data]
pub struct FirstPurse {
    coins: i64,
}

impl Sum {
    pub fn plus(self, coins: i64) -> Self {
        Self { cents: self.cents + 100 * coins, deposits: self.deposits + 1 }
    }

    /// What a view shows of a purse with this sum, and these in its pockets.
    pub fn beside(self, pockets: impl Iterator<Item = (u64, Self)>) -> [i64; 4] {
        let add =
            |(cents, deposits), (_, sum): (_, Self)| (cents + sum.cents, deposits + sum.deposits);
        let (cents, deposits) = pockets.fold((0, 0), add);
        [self.cents / 100, cents / 100, self.deposits, deposits]
    }
}

/// Fails on `UNLUCKY` coins.
pub struct PocketCents<const UNLUCKY: i64>;

impl<const UNLUCKY: i64> Migration for PocketCents<UNLUCKY> {
    const MAP: Option<&'static str> = Some("pockets");
    type Before = i64;
    type After = Sum;

    fn up(coins: i64) -> Result<Sum> {
        ensure!(coins != UNLUCKY, "{coins} is unlucky");
        Ok(Sum { cents: 100 * coins, deposits: 0 })
    }

    fn down(sum: Sum) -> Result<i64> {
        Ok(sum.cents / 100)
    }
}

impl<const UNLUCKY: i64> OldWrites for PocketCents<UNLUCKY> {
    fn merge(stored: Sum, coins: i64) -> Option<Sum> {
        Some(Sum { cents: 100 * coins, ..stored })
    }
}

pub struct Cents<const UNLUCKY: i64>;

impl<const UNLUCKY: i64> Migration for Cents<UNLUCKY> {
    type Before = FirstPurse;
    type After = Purse;

    fn up(old: FirstPurse) -> Result<Purse> {
        let sum = PocketCents::<UNLUCKY>::up(old.coins)?;
        Ok(Purse { sum, pockets: Map::new() })
    }

    fn down(purse: Purse) -> Result<FirstPurse> {
        Ok(FirstPurse { coins: purse.sum.cents / 100 })
    }
}

impl<const UNLUCKY: i64> OldWrites for Cents<UNLUCKY> {
    fn merge(stored: Purse, written: FirstPurse) -> Option<Purse> {
        Some(Purse { sum: PocketCents::<UNLUCKY>::merge(stored.sum, written.coins)?, ..stored })
    }
}

impl Purse {
    fn deposit(&mut self, coins: i64) {
        self.sum = self.sum.plus(coins);
        self.pockets.insert(&0, &self.pockets.get(&0).unwrap_or_default().plus(coins));
    }

    fn count(&self) -> [i64; 4] {
        self.sum.beside(self.pockets.iter())
    }
}

crate::purse! {
    "2", (migrations(Cents<13>, PocketCents<13>), retired(fill, fill_later)),
}
