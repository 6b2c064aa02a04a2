//! A version that can close a purse, and later ones that keep money where it does not look.

use std::time::Duration;

use crankworks::{Context, Map, Migration, OldWrites, Result};

macro_rules! version {
    ($module:ident, ($($options:tt)*), $($savings:ident)?) => {
        pub mod $module {
            use super::*;

            #[crankworks::state]
            #[derive(Default)]
            pub struct Purse {
                coins: u64,
                owner: String,
                notes: Map<u64, bool>,
                $($savings: Map<u64, u64>,)?
            }

            #[crankworks::actor($($options)*)]
            impl Purse {
                /// Changes no field.
                #[public]
                fn note(&mut self) {
                    self.notes.insert(&0, &true);
                }

                #[public]
                #[overlapping]
                async fn close(ctx: Context<Self>, wait_ms: u64) {
                    if wait_ms > 0 {
                        ctx.sleep(Duration::from_millis(wait_ms)).await;
                    }
                    ctx.destroy();
                }

                $(
                    #[public]
                    fn save(&mut self, coins: u64) {
                        self.$savings.insert(&0, &coins);
                    }

                    #[view]
                    fn saved(&self) -> Option<u64> {
                        self.$savings.get(&0)
                    }
                )?
            }
        }
    };
}

version!(plain, (),);
version!(saving, (), savings);
version!(allowing, (migrations(Thousandths<true>)), savings);
version!(migrated, (migrations(Thousandths<false>)), savings);
version!(first_allows, (migrations(Thousandths<true>, Thousandths<false>)), savings);
version!(second_allows, (migrations(Thousandths<false>, Thousandths<true>)), savings);
version!(retiring, (retired(savings, save, saved)),);

/// Counts the savings more finely.
struct Thousandths<const ALLOW_REMOVAL: bool>;

impl<const ALLOW_REMOVAL: bool> Migration for Thousandths<ALLOW_REMOVAL> {
    const MAP: Option<&'static str> = Some("savings");
    type Before = u64;
    type After = u64;

    fn up(coins: u64) -> Result<u64> {
        Ok(1000 * coins)
    }

    fn down(thousandths: u64) -> Result<u64> {
        Ok(thousandths / 1000)
    }
}

impl<const ALLOW_REMOVAL: bool> OldWrites for Thousandths<ALLOW_REMOVAL> {
    const ALLOW_REMOVAL: bool = ALLOW_REMOVAL;
}

pub mod cents {
    use super::*;

    #[crankworks::state]
    #[derive(Default)]
    pub struct Purse {
        cents: u64,
        owner: String,
        #[allow(dead_code, reason = "only old code uses it")]
        notes: Map<u64, bool>,
    }

    /// The old fields in another order, as the copy that a migration keeps may have them.
    #[crankworks::data]
    struct FirstPurse {
        owner: String,
        coins: u64,
    }

    struct Cents;

    impl Migration for Cents {
        type Before = FirstPurse;
        type After = Purse;

        fn up(FirstPurse { owner, coins }: FirstPurse) -> Result<Purse> {
            Ok(Purse { cents: 100 * coins, owner, notes: Map::new() })
        }

        fn down(Purse { cents, owner, .. }: Purse) -> Result<FirstPurse> {
            Ok(FirstPurse { owner, coins: cents / 100 })
        }
    }

    impl OldWrites for Cents {
        /// Old code that writes a purse means whole coins.
        fn merge(_: Purse, written: FirstPurse) -> Option<Purse> {
            Self::up(written).ok()
        }
    }

    #[crankworks::actor(migrations(Cents), retired(note, close))]
    impl Purse {
        #[public]
        fn save(&mut self, cents: u64) {
            self.cents = cents;
        }

        #[view]
        fn saved(&self) -> Option<u64> {
            Some(self.cents)
        }
    }
}
