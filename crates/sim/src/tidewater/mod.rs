//! Workloads for Tidewater Exchange.
//!
//! The judge shows that every replica did what a lone kernel would do with the same log. These show
//! that what it did is right: a stream that delivered twice would fool the judge, but not the books.

mod drills;
mod market;

use crank_kernel::NAME_BYTES_MAX;
use serde_json::Value;

use crate::{Chance, Workload};
use drills::{Floods, Naps, Relays};
use market::Market;

/// One seed's workloads: always a market, and some drills beside it.
pub fn workloads(chance: &mut Chance) -> Vec<Box<dyn Workload>> {
    let mut workloads: Vec<Box<dyn Workload>> = vec![Box::new(Market::default())];
    let relays = Relays { name_bytes: chance.pick(&[0, NAME_BYTES_MAX]) };
    let drills: [Box<dyn Workload>; 3] = [Box::new(Floods), Box::new(relays), Box::new(Naps)];
    workloads.extend(drills.into_iter().filter(|_| chance.one_in(2)));
    workloads
}

fn amount(value: &Value) -> i64 {
    value.as_i64().unwrap_or_else(|| panic!("{value} is not an amount"))
}
