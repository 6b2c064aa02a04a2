//! A version that adds a limit, whose first value is derived from the coins.

pub mod old {
    #[crankworks::state]
    #[derive(Default)]
    pub struct Purse {
        pub coins: u64,
    }

    #[crankworks::actor]
    impl Purse {
        #[public]
        fn add(&mut self, coins: u64) {
            self.coins += coins;
        }
    }
}

pub mod new {
    use crankworks::{Migration, OldWrites, Result};

    use super::old;

    #[crankworks::state]
    #[derive(Default)]
    pub struct Purse {
        coins: u64,
        limit: u64,
    }

    struct WithLimit;

    impl Migration for WithLimit {
        type Before = old::Purse;
        type After = Purse;

        fn up(old::Purse { coins }: old::Purse) -> Result<Purse> {
            Ok(Purse { coins, limit: coins })
        }

        fn down(Purse { coins, .. }: Purse) -> Result<old::Purse> {
            Ok(old::Purse { coins })
        }
    }

    impl OldWrites for WithLimit {
        fn merge(stored: Purse, old::Purse { coins }: old::Purse) -> Option<Purse> {
            Some(Purse { coins, ..stored })
        }
    }

    #[crankworks::actor(migrations(WithLimit), retired(add))]
    impl Purse {
        #[public]
        fn cap(&mut self, limit: u64) {
            self.limit = limit;
        }

        #[view]
        fn allowance(&self) -> u64 {
            self.limit
        }
    }
}
