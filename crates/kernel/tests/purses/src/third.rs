//! Mends the second version's migrations, and counts its own deposits apart.

use std::time::Duration;

use crankworks::{Context, Map, Migration, OldWrites, Result};

use crate::second::{self, Cents, PocketCents, Sum};

#[crankworks::state]
#[derive(Default)]
pub struct Purse {
    total: Sum,
    own_deposits: i64,
    pockets: Map<u64, Sum>,
}

struct OwnDeposits;

impl Migration for OwnDeposits {
    type Before = second::Purse;
    type After = Purse;

    fn up(old: second::Purse) -> Result<Purse> {
        Ok(Purse { total: old.sum, ..Purse::default() })
    }

    fn down(purse: Purse) -> Result<second::Purse> {
        let mut old = second::Purse::default();
        old.sum = purse.total;
        Ok(old)
    }
}

impl OldWrites for OwnDeposits {
    fn merge(stored: Purse, written: second::Purse) -> Option<Purse> {
        Some(Purse { total: written.sum, ..stored })
    }
}

impl Purse {
    fn deposit(&mut self, coins: i64) {
        (self.total, self.own_deposits) = (self.total.plus(coins), self.own_deposits + 1);
        self.pockets.insert(&0, &self.pockets.get(&0).unwrap_or_default().plus(coins));
    }

    fn count(&self) -> [i64; 4] {
        self.total.beside(self.pockets.iter())
    }
}

crate::purse! {
    "3",
    (
        migrations(Cents<{ i64::MIN }>, PocketCents<{ i64::MIN }>, OwnDeposits),
        retired(fill, fill_later)
    ),
    #[view]
    fn own_deposits(&self) -> i64 {
        self.own_deposits
    }
}
