//! Several versions of one app, for the kernel's tests of upgrades.
//!
//! They share a module, to be built once. A test picks one by changing a byte of the file.

mod booking;
mod cards;
mod escrowed;
mod fees;
mod first;
mod hidden;
mod limits;
mod others;
mod pages;
mod savings;
mod second;
mod third;

use crankworks::__private::{Registered, run};

/// Found by its text, so nothing else may spell it.
static MARK: [u8; 16] = *b"purses version ?";

/// Stores its coins as text, with no migration, and has lost and changed methods.
#[crankworks::state]
#[derive(Default)]
struct Misfit {
    coins: String,
    #[allow(dead_code, reason = "only its schema matters")]
    pockets: crankworks::Map<String, i64>,
}

#[crankworks::actor(name = "purse")]
impl Misfit {
    #[public]
    fn add(_coins: u8) -> Option<String> {
        None
    }
}

#[allow(unsafe_code, dead_code, reason = "what `app!` would write")]
#[cfg_attr(target_arch = "wasm32", unsafe(no_mangle))]
extern "C" fn crank_run(entry_length: usize) -> i32 {
    let (version, purse) = match std::hint::black_box(&MARK)[15] {
        b'1' => ("1", Registered::of::<first::Purse>()),
        b'2' => ("2", Registered::of::<second::Purse>()),
        b'3' => ("3", Registered::of::<third::Purse>()),
        b'4' => ("4", Registered::of::<others::skewed::Purse>()),
        b'5' => ("5", Registered::of::<others::opened::Purse>()),
        b'C' => ("cards", Registered::of::<cards::old::Purse>()),
        b'D' => ("strict", Registered::of::<cards::strict::Purse>()),
        b'E' => ("lenient", Registered::of::<cards::lenient::Purse>()),
        b'F' => ("merging", Registered::of::<cards::merging::Purse>()),
        b'G' => ("no_savings", Registered::of::<savings::plain::Purse>()),
        b'H' => ("saving", Registered::of::<savings::saving::Purse>()),
        b'I' => ("allowing", Registered::of::<savings::allowing::Purse>()),
        b'J' => ("retired_savings", Registered::of::<savings::retiring::Purse>()),
        b'K' => ("cents", Registered::of::<savings::cents::Purse>()),
        b'L' => ("migrated", Registered::of::<savings::migrated::Purse>()),
        b'M' => ("first_allows", Registered::of::<savings::first_allows::Purse>()),
        b'N' => ("second_allows", Registered::of::<savings::second_allows::Purse>()),
        b'O' => ("unlimited", Registered::of::<limits::old::Purse>()),
        b'P' => ("limited", Registered::of::<limits::new::Purse>()),
        b'S' => ("whole", Registered::of::<escrowed::whole::Purse>()),
        b'T' => ("splitting", Registered::of::<escrowed::splitting::Purse>()),
        b'a' => ("plain", Registered::of::<fees::plain::Purse>()),
        b'b' => ("with_fee", Registered::of::<fees::with_fee::Purse>()),
        b'c' => ("polite", Registered::of::<fees::polite::Purse>()),
        b'd' => ("renamed", Registered::of::<fees::renamed::Purse>()),
        b'e' => ("retiring", Registered::of::<fees::retiring::Purse>()),
        b'f' => ("closed", Registered::of::<fees::closed::Purse>()),
        b'g' => ("wide_keys", Registered::of::<fees::wide_keys::Purse>()),
        b'h' => ("narrow_keys", Registered::of::<fees::narrow_keys::Purse>()),
        b'i' => ("text", Registered::of::<fees::text::Purse>()),
        b'j' => ("host", Registered::of::<fees::host::Purse>()),
        b'k' => ("socket", Registered::of::<fees::socket::Purse>()),
        b'l' => ("wide", Registered::of::<hidden::Wide>()),
        b'm' => ("shadowed", Registered::of::<hidden::Shadowed>()),
        b'p' => ("booking", Registered::of::<booking::open::Purse>()),
        b'q' => ("closed_booking", Registered::of::<booking::closed::Purse>()),
        b'v' => ("word", Registered::of::<fees::word::Purse>()),
        b'w' => ("pooled", Registered::of::<fees::pooled::Purse>()),
        b'x' => ("short", Registered::of::<pages::short::Purse>()),
        b'y' => ("long", Registered::of::<pages::long::Purse>()),
        _ => ("misfit", Registered::of::<Misfit>()),
    };
    run("purses", version, &[purse], entry_length)
}

/// The methods that all versions share. They reach the state through `deposit` and `count`.
#[macro_export]
macro_rules! purse {
    ($version:literal, ($($options:tt)*), $($more:tt)*) => {
        #[crankworks::actor($($options)*)]
        impl Purse {
            /// Adds to the purse and to a pocket, and says which version did.
            #[public]
            #[grant("probe")]
            fn add(&mut self, coins: i64) -> Vec<String> {
                self.deposit(coins);
                vec![$version.into()]
            }

            /// The same, after so many milliseconds.
            #[public]
            #[overlapping]
            async fn add_later(ctx: Context<Self>, order: (u64, i64)) -> Result<Vec<String>> {
                ctx.sleep(Duration::from_millis(order.0)).await;
                ctx.with(|purse| purse.add(order.1))
            }

            /// The same, by a timer.
            #[public]
            fn set_timer(ctx: Context<Self>, order: (u64, i64)) {
                ctx.after(Duration::from_millis(order.0), |me| me.add(order.1));
            }

            /// Pays two coins to another purse, one at a time. Says which versions paid and were paid.
            #[public]
            #[overlapping]
            async fn pay(ctx: Context<Self>, to: String) -> Result<Vec<String>> {
                let to = ctx.actor::<Purse>(&to);
                let (one, other) = crankworks::join(to.add(1), to.add(1)).await;
                Ok([ctx.with(|purse| purse.add(-2))?, one?, other?].concat())
            }

            /// Has another purse add a coin with an undo, and then fails.
            #[public]
            #[overlapping]
            async fn give_and_fail(ctx: Context<Self>, to: String) -> Result<()> {
                ctx.actor::<Purse>(&to).add_undoable(1).await?;
                crankworks::bail!("no, after all")
            }

            #[internal]
            fn add_undoable(&mut self, ctx: Context<Self>, coins: i64) {
                self.deposit(coins);
                ctx.undo_by(ctx.me().add(-coins));
            }

            /// The coins in the purse and in its pockets, and the deposits that each has counted.
            #[view]
            fn summary(&self) -> [i64; 4] {
                self.count()
            }

            $($more)*
        }
    };
}
