//! Tidewater Exchange: firms that own cash and shares, and contracts that move both between them.
//!
//! A [`Contract`] settles a trade in five deliveries, and the second firm decides:
//!
//! ```text
//! client -- settle --> contract -- exchange --> first firm -- decide --> second firm     1, 2, 3
//! client <- settled -- contract <- settled ---- first firm <- yes ------ second firm     5, 4
//! ```
//!
//! The first [`Firm`] holds its leg before it asks, and the contract reserves room in its totals, so
//! nothing can be refused after the second firm has made its leg. A contract `FIRM:NAME` lives beside that
//! firm, and a busy firm has a branch on every kernel, so most trades stay on one kernel and take one commit.
//!
//! A [`Drill`] makes traffic of known shapes, to test the kernels with.

mod amount;
#[cfg(target_arch = "wasm32")]
mod by_hand;
mod contract;
mod drill;
mod firm;
mod leg;
mod party;

pub use amount::Amount;
pub use contract::{Contract, Outcome, Summary, Terms, Trade};
pub use drill::{Drill, Flood, Flooded, Hops, Nap, Napped, Rally, Relay};
pub use firm::{Balance, Firm, Opening};

#[cfg(target_arch = "wasm32")]
#[allow(unsafe_code, reason = "a trial")]
#[unsafe(no_mangle)]
extern "C" fn crank_run(entry_length: usize) -> i32 {
    unsafe { by_hand::run(entry_length) }.unwrap_or_else(|| run_with_sdk(entry_length))
}

#[cfg(target_arch = "wasm32")]
#[inline(never)]
fn run_with_sdk(entry_length: usize) -> i32 {
    use crankworks::__private::{Registered, describe, run};
    use crankworks::Actor;

    const TYPES: &[Registered] =
        &[Registered::of::<Firm>(), Registered::of::<Contract>(), Registered::of::<Drill>()];
    let types = || vec![Firm::describe(), Contract::describe(), Drill::describe()];
    run("tidewater", TYPES, || describe("tidewater", "0.1.0", types()), entry_length)
}
