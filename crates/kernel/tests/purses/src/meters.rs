//! Versions of a timer that sets itself again, and notes which version has run it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use crankworks::Context;

/// What is the same in all versions, and has a schema that says more than its kind.
#[crankworks::data]
pub struct Baggage(u64, BTreeSet<String>, BTreeMap<u32, u64>, f32, IpAddr);

impl Default for Baggage {
    fn default() -> Self {
        Self(u64::MAX, ["a".into()].into(), [(1, 2)].into(), 0.1, [127, 0, 0, 1].into())
    }
}

#[crankworks::data]
#[derive(Default)]
pub struct Round {
    number: u32,
    baggage: Baggage,
}

#[crankworks::data]
#[derive(Default)]
pub struct WiderRound {
    number: u64,
    baggage: Baggage,
    note: Option<String>,
}

macro_rules! version {
    ($module:ident, [$($mark:tt)*], $round:ty, $result:ty, ($($options:tt)*), $($more:tt)*) => {
        pub mod $module {
            use super::*;

            #[crankworks::state]
            #[derive(Default)]
            pub struct Purse {
                last: String,
            }

            #[crankworks::actor($($options)*)]
            impl Purse {
                #[public]
                fn start(ctx: Context<Self>) {
                    ctx.me().tick(Default::default()).send();
                }

                $($mark)*
                fn tick(&mut self, ctx: Context<Self>, round: $round) -> $result {
                    self.last = stringify!($module).into();
                    ctx.after(Duration::from_secs(100), |me| me.tick(round));
                    0
                }

                #[view]
                fn last(&self) -> String {
                    self.last.clone()
                }

                $($more)*
            }
        }
    };
}

version!(plain, [#[internal]], Round, u64, (retired(add)),);
version!(guarded, [#[internal(Purse)]], Round, u64, (retired(add)),);
version!(wider, [#[internal]], WiderRound, u64, (retired(add)),);
version!(terse, [#[internal]], Round, u8, (retired(add)),);
version! {
    granting, [#[internal] #[grant("probe")]], Round, u64, (),
    #[internal]
    #[grant("probe")]
    fn add(&mut self, _coins: i64) -> Vec<String> {
        vec!["added".into()]
    }
}
