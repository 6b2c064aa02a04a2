//! Two versions whose rows are costly to convert.

use crankworks::{Context, Map, Migration, OldWrites, Result};

macro_rules! version {
    ($module:ident, $row:ty, ($($options:tt)*), $($more:tt)*) => {
        pub mod $module {
            use super::*;

            #[crankworks::state]
            #[derive(Default)]
            pub struct Purse {
                read: usize,
                pages: Map<u64, $row>,
            }

            #[crankworks::actor($($options)*)]
            impl Purse {
                /// Has a message read so many pages.
                #[public]
                fn post(ctx: Context<Self>, count: usize) {
                    ctx.me().read(count).send();
                }

                #[internal]
                fn read(&mut self, count: usize) {
                    self.read += self.pages.iter().take(count).count();
                }

                #[view]
                fn pages_read(&self) -> usize {
                    self.read
                }

                $($more)*
            }
        }
    };
}

version!(
    short,
    (usize, u64),
    (),
    /// Each page has a length, and a number of rounds that its migration spins for.
    #[public]
    fn fill(&mut self, (count, page): (u64, (usize, u64))) {
        (0..count).for_each(|key| self.pages.insert(&key, &page));
    }
);
version!(long, String, (migrations(SpellOut), retired(fill)),);

struct SpellOut;

impl Migration for SpellOut {
    const MAP: Option<&'static str> = Some("pages");
    type Before = (usize, u64);
    type After = String;

    fn up((length, rounds): Self::Before) -> Result<String> {
        (0..rounds).for_each(|round| _ = std::hint::black_box(round));
        Ok("x".repeat(length))
    }

    fn down(text: String) -> Result<Self::Before> {
        Ok((text.len(), 0))
    }
}

impl OldWrites for SpellOut {}
