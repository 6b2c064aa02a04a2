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
mod meters;
mod others;
mod pages;
mod pooled;
mod savings;
mod second;
mod stocks;
mod third;
mod trials;
mod words;

use crankworks::__private::abi::ActorType;
use crankworks::__private::{Registered, describe, run};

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

type Start = fn(&str, &[u8]);

fn version_of<A: crankworks::Actor>() -> (Registered, Start, fn() -> ActorType) {
    (Registered::of::<A>(), A::start, A::describe)
}

#[allow(unsafe_code, dead_code, reason = "what `app!` would write")]
#[cfg_attr(target_arch = "wasm32", unsafe(no_mangle))]
extern "C" fn crank_run(entry_length: usize) -> i32 {
    let (version, (purse, start, describe_purse)) = match std::hint::black_box(&MARK)[15] {
        b'1' => ("1", version_of::<first::Purse>()),
        b'2' => ("2", version_of::<second::Purse>()),
        b'3' => ("3", version_of::<third::Purse>()),
        b'4' => ("4", version_of::<others::skewed::Purse>()),
        b'5' => ("5", version_of::<others::opened::Purse>()),
        b'6' => ("lax", version_of::<words::lax::Purse>()),
        b'7' => ("stricter", version_of::<words::strict::Purse>()),
        b'C' => ("cards", version_of::<cards::old::Purse>()),
        b'D' => ("strict", version_of::<cards::strict::Purse>()),
        b'E' => ("lenient", version_of::<cards::lenient::Purse>()),
        b'F' => ("merging", version_of::<cards::merging::Purse>()),
        b'G' => ("no_savings", version_of::<savings::plain::Purse>()),
        b'H' => ("saving", version_of::<savings::saving::Purse>()),
        b'I' => ("allowing", version_of::<savings::allowing::Purse>()),
        b'J' => ("retired_savings", version_of::<savings::retiring::Purse>()),
        b'K' => ("cents", version_of::<savings::cents::Purse>()),
        b'L' => ("migrated", version_of::<savings::migrated::Purse>()),
        b'M' => ("first_allows", version_of::<savings::first_allows::Purse>()),
        b'N' => ("second_allows", version_of::<savings::second_allows::Purse>()),
        b'O' => ("unlimited", version_of::<limits::old::Purse>()),
        b'P' => ("limited", version_of::<limits::new::Purse>()),
        b'Q' => ("constructed", version_of::<stocks::constructed::Purse>()),
        b'R' => ("begun", version_of::<stocks::begun::Purse>()),
        b'S' => ("whole", version_of::<escrowed::whole::Purse>()),
        b'T' => ("splitting", version_of::<escrowed::splitting::Purse>()),
        b'U' => ("plain_meter", version_of::<meters::plain::Purse>()),
        b'V' => ("guarded_meter", version_of::<meters::guarded::Purse>()),
        b'W' => ("wider_meter", version_of::<meters::wider::Purse>()),
        b'X' => ("terse_meter", version_of::<meters::terse::Purse>()),
        b'Y' => ("granting_meter", version_of::<meters::granting::Purse>()),
        b'a' => ("plain", version_of::<fees::plain::Purse>()),
        b'b' => ("with_fee", version_of::<fees::with_fee::Purse>()),
        b'c' => ("polite", version_of::<fees::polite::Purse>()),
        b'd' => ("renamed", version_of::<fees::renamed::Purse>()),
        b'e' => ("retiring", version_of::<fees::retiring::Purse>()),
        b'f' => ("closed", version_of::<fees::closed::Purse>()),
        b'g' => ("wide_keys", version_of::<fees::wide_keys::Purse>()),
        b'h' => ("narrow_keys", version_of::<fees::narrow_keys::Purse>()),
        b'i' => ("text", version_of::<fees::text::Purse>()),
        b'j' => ("host", version_of::<fees::host::Purse>()),
        b'k' => ("socket", version_of::<fees::socket::Purse>()),
        b'l' => ("wide", version_of::<hidden::Wide>()),
        b'm' => ("shadowed", version_of::<hidden::Shadowed>()),
        b'n' => ("old_pool", version_of::<pooled::old::Purse>()),
        b'o' => ("new_pool", version_of::<pooled::new::Purse>()),
        b'p' => ("booking", version_of::<booking::open::Purse>()),
        b'q' => ("closed_booking", version_of::<booking::closed::Purse>()),
        b'r' => ("old_trials", version_of::<trials::old::Purse>()),
        b's' => ("new_trials", version_of::<trials::new::Purse>()),
        b't' => ("noted_trials", version_of::<trials::noted::Purse>()),
        b'u' => ("added_trials", version_of::<trials::added::Purse>()),
        b'v' => ("word", version_of::<fees::word::Purse>()),
        b'w' => ("pooled", version_of::<fees::pooled::Purse>()),
        b'x' => ("short", version_of::<pages::short::Purse>()),
        b'y' => ("long", version_of::<pages::long::Purse>()),
        _ => ("misfit", version_of::<Misfit>()),
    };
    let describe = || describe("purses", version, vec![describe_purse()]);
    run(|_, method, argument| start(method, argument), &[purse], describe, entry_length)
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

            /// Has another purse add a coin, in one transaction with this one.
            #[public]
            async fn give(ctx: Context<Self>, to: String) -> Result<()> {
                ctx.actor::<Purse>(&to).add(1).await.map(drop)
            }

            /// The same, by a timer.
            #[public]
            fn give_later(ctx: Context<Self>, order: (u64, String)) {
                ctx.after(Duration::from_millis(order.0), |me| me.give(order.1));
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
