//! Versions that differ in ways that a trial of one against the other must notice.

use std::time::Duration;

use crankworks::{Context, Map, Result};

macro_rules! version {
    ($module:ident, ($($options:tt)*), $map:ident, $caller:ident, $cancelled:literal) => {
        pub mod $module {
            use super::*;

            #[crankworks::state]
            #[derive(Default)]
            pub struct Purse {
                $map: Map<u64, u64>,
            }

            #[crankworks::actor($($options)*)]
            impl Purse {
                #[public]
                fn note(&mut self) {
                    self.$map.insert(&7, &1);
                }

                /// Sets two timers, and cancels one.
                #[public]
                fn order(ctx: Context<Self>) {
                    let set = |_| ctx.after(Duration::from_secs(100), |me| me.note());
                    ctx.cancel([0, 1].map(set)[$cancelled]);
                }

                #[public]
                #[overlapping]
                async fn linger(ctx: Context<Self>, ms: u64) {
                    ctx.sleep(Duration::from_millis(ms)).await;
                }

                #[public]
                #[overlapping]
                async fn buy(ctx: Context<Self>) -> Result<()> {
                    let bank = ctx.actor::<Purse>("bank");
                    bank.price().await?;
                    bank.pay().await
                }

                /// Fails after a step, for which only the first version has an undo.
                #[public]
                #[overlapping]
                async fn regret(ctx: Context<Self>) -> Result<()> {
                    ctx.with(|purse| {
                        purse.$map.insert(&0, &Default::default());
                        ($cancelled == 0).then(|| ctx.undo_by(ctx.me().linger(0)));
                    })?;
                    ctx.yield_now().await;
                    crankworks::bail!("no, after all")
                }

                #[internal($caller)]
                fn pay() {}

                #[view]
                #[internal($caller)]
                fn price(&self) -> u64 {
                    1
                }
            }
        }
    };
}

use crate::fees::closed::Auditor;

version!(open, (), notes, Purse, 0);
version!(closed, (retired(notes)), memos, Auditor, 1);
