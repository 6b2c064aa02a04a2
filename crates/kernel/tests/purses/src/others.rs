//! Two other versions that might follow the first.

/// Its migration makes a shape that its code does not read.
pub mod skewed {
    use std::time::Duration;

    use crankworks::{Context, Map, Migration, OldWrites, Result};

    #[crankworks::state]
    #[derive(Default)]
    pub struct Purse {
        cents: Option<i64>,
        pockets: Map<u64, i64>,
    }

    #[crankworks::data]
    struct Draft {
        pence: i64,
    }

    struct Pence;

    impl OldWrites for Pence {}

    impl Migration for Pence {
        type Before = crate::first::Purse;
        type After = Draft;

        fn up(old: Self::Before) -> Result<Draft> {
            Ok(Draft { pence: 100 * old.coins })
        }

        fn down(draft: Draft) -> Result<Self::Before> {
            let mut old = Self::Before::default();
            old.coins = draft.pence / 100;
            Ok(old)
        }
    }

    impl Purse {
        fn deposit(&mut self, coins: i64) {
            *self.cents.get_or_insert(0) += 100 * coins;
        }

        fn count(&self) -> [i64; 4] {
            [self.cents.unwrap_or(0) / 100, self.pockets.iter().map(|(_, it)| it).sum(), 0, 0]
        }
    }

    crate::purse! { "4", (migrations(Pence), retired(fill, fill_later)), }
}

/// Has a constructor.
pub mod opened {
    use std::time::Duration;

    use crankworks::{Context, Map, Result};

    #[crankworks::state]
    pub struct Purse {
        coins: i64,
        pockets: Map<u64, i64>,
    }

    impl Purse {
        fn deposit(&mut self, coins: i64) {
            self.coins += coins;
        }

        fn count(&self) -> [i64; 4] {
            [self.coins, self.pockets.iter().map(|(_, coins)| coins).sum(), 0, 0]
        }
    }

    crate::purse! {
        "5",
        (retired(fill, fill_later)),
        #[public]
        fn open(coins: i64) -> Self {
            Self { coins, pockets: Map::new() }
        }
    }
}
