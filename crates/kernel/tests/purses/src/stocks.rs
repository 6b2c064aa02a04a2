//! Purses that begin with many rows: by a constructor, or by a `Default` that a migration uses too.

use crankworks::{Context, Map, Migration, OldWrites, Result};

pub mod constructed {
    use super::*;

    #[crankworks::state]
    pub struct Purse {
        pub coins: u64,
        stock: Map<u32, u64>,
    }

    impl Purse {
        pub fn filled(count: u32, coins: u64) -> Self {
            let mut stock = Map::new();
            (0..count).for_each(|item| stock.insert(&item, &coins));
            Self { coins, stock }
        }
    }

    #[crankworks::actor]
    impl Purse {
        /// Fills a purse for each count, with its place in each row, and keeps one.
        #[public]
        fn open((counts, kept): (Vec<u32>, usize)) -> Self {
            let mut all =
                Vec::from_iter(counts.iter().zip(1..).map(|(it, coins)| Self::filled(*it, coins)));
            for (purse, count) in all.iter_mut().zip(counts) {
                let last = count.checked_sub(1).map(|item| (item, purse.coins));
                assert_eq!(purse.stock.iter().next_back(), last);
                assert_eq!(purse.stock.take(&0), last.map(|it| it.1));
            }
            all.swap_remove(kept)
        }

        #[view]
        fn total(&self) -> u64 {
            self.stock.iter().map(|it| it.1).sum()
        }
    }
}

pub mod begun {
    use super::*;

    #[crankworks::state]
    pub struct Purse {
        cents: u64,
        stock: Map<u32, u64>,
    }

    impl Default for Purse {
        fn default() -> Self {
            let mut stock = Map::new();
            (0..100).for_each(|item| stock.insert(&item, &7));
            Self { cents: 0, stock }
        }
    }

    struct Cents;

    impl OldWrites for Cents {}

    impl Migration for Cents {
        type Before = constructed::Purse;
        type After = Purse;

        fn up(old: constructed::Purse) -> Result<Purse> {
            let mut new = Purse { cents: 100 * old.coins, ..Purse::default() };
            if old.coins == 2 {
                new.stock.insert(&0, &7);
            }
            Ok(new)
        }

        fn down(new: Purse) -> Result<constructed::Purse> {
            Ok(constructed::Purse::filled(0, new.cents / 100))
        }
    }

    #[crankworks::actor(migrations(Cents), retired(open))]
    impl Purse {
        #[public]
        fn cents(&self) -> u64 {
            self.cents
        }

        #[public]
        #[overlapping]
        async fn look_and_fail(ctx: Context<Self>) -> Result<()> {
            ctx.with(|_| ())?;
            ctx.yield_now().await;
            crankworks::bail!("it was meant to fail")
        }

        #[view]
        fn total(&self) -> u64 {
            self.stock.iter().map(|it| it.1).sum()
        }
    }
}
