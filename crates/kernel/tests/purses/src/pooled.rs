//! Purses that share one vat, with a row that gains an optional field.

use std::time::Duration;

use crankworks::{Context, Map};

macro_rules! version {
    ($module:ident, $($frozen:ident)?) => {
        pub mod $module {
            use super::*;

            #[crankworks::data]
            #[derive(Default)]
            pub struct Card {
                charges: Vec<u64>,
                $($frozen: Option<bool>,)?
            }

            #[crankworks::state]
            #[derive(Default)]
            pub struct Purse {
                cards: Map<u64, Card>,
            }

            #[crankworks::actor(vats = 1)]
            impl Purse {
                #[public]
                fn charge(&mut self, coins: u64) {
                    let mut card = self.cards.get(&0).unwrap_or_default();
                    card.charges.push(coins);
                    self.cards.insert(&0, &card);
                }

                #[public]
                fn post(ctx: Context<Self>, coins: u64) {
                    ctx.me().charge(coins).send();
                }

                #[public]
                fn schedule(ctx: Context<Self>, coins: u64) {
                    ctx.after(Duration::from_secs(coins), |me| me.charge(coins));
                }

                #[view]
                fn charges(&self) -> Vec<u64> {
                    self.cards.get(&0).unwrap_or_default().charges
                }

                $(
                    #[public]
                    fn freeze(&mut self) {
                        self.cards.insert(&0, &Card { charges: Vec::new(), $frozen: Some(true) });
                    }
                )?
            }
        }
    };
}

version!(old,);
version!(new, frozen);
