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
    let fundings: [&[Funding]; 3] =
        [&[Funding::Thin], &[Funding::Exact], &[Funding::Thin, Funding::Exact]];
    let market = |&funding| Box::new(Market::new(funding)) as Box<dyn Workload>;
    let mut workloads: Vec<_> = chance.pick(&fundings).iter().map(market).collect();
    let relays = Relays { name_bytes: chance.pick(&[0, NAME_BYTES_MAX]) };
    let drills: [Box<dyn Workload>; 3] = [Box::new(Floods), Box::new(relays), Box::new(Naps)];
    workloads.extend(drills.into_iter().filter(|_| chance.one_in(2)));
    workloads
}

fn amount(value: &Value) -> i64 {
    value.as_i64().unwrap_or_else(|| panic!("{value} is not an amount"))
}
