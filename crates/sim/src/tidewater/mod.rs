//! Workloads for Tidewater Exchange.
//!
//! The judge shows that every replica did what a lone kernel would do with the same log. These show
//! that what it did is right: a stream that delivered twice would fool the judge, but not the books.

mod books;
mod drills;
mod market;

use crank_kernel::NAME_BYTES_MAX;
use serde_json::Value;

use crate::{App, Chance, Optimize, Workload};
use drills::{Floods, Naps, Relays};
use market::{Funding, Market};

/// Tidewater with firms that split at a rate that seeds reach, and its next version.
pub fn app(optimize: Optimize) -> App {
    let app = App::new(crank_forge::app("tidewater-eager"), optimize);
    app.with_next(crank_forge::app("tidewater-next"))
}

/// One seed's workloads: one or two markets, and some drills beside them.
pub fn workloads(chance: &mut Chance) -> Vec<Box<dyn Workload>> {
    let thin: fn() -> Market = || Market::new(Funding::Thin);
    let exact: fn() -> Market = || Market::new(Funding::Exact);
    let markets: [&[fn() -> Market]; 3] = [&[thin], &[Market::exact_then_thin], &[thin, exact]];
    let open = |market: &fn() -> Market| Box::new(market()) as Box<dyn Workload>;
    let mut workloads: Vec<_> = chance.pick(&markets).iter().map(open).collect();
    let relays = Relays { name_bytes: chance.pick(&[0, NAME_BYTES_MAX]) };
    let drills: [Box<dyn Workload>; 3] = [Box::new(Floods), Box::new(relays), Box::new(Naps)];
    workloads.extend(drills.into_iter().filter(|_| chance.one_in(2)));
    workloads
}

fn amount(value: &Value) -> i64 {
    value.as_i64().unwrap_or_else(|| panic!("{value} is not an amount"))
}
