//! The lockers, with an optional field and a map more, and two methods less.

#[path = "../../locker/src/common.rs"]
mod common;

use std::time::Duration;

use crankworks::{Context, Map, Result, ensure};

use crate::common::{Contents, Parcel, Porter};

const VERSION: u32 = 2;

#[crankworks::state]
struct Locker {
    life: String,
    is_jammed: bool,
    total: i64,
    counts: Map<String, i64>,
    label: Option<String>,
    earlier_labels: Map<String, ()>,
}

impl Locker {
    fn new(life: String) -> Self {
        let (counts, earlier_labels) = (Map::new(), Map::new());
        Self { life, is_jammed: false, total: 0, counts, label: None, earlier_labels }
    }
}

locker! {
    (retired(knock, knock_later)),

    /// Gives the label that it had.
    #[public]
    fn relabel(&mut self, label: String) -> Option<String> {
        self.label.replace(label).inspect(|earlier| self.earlier_labels.insert(earlier, &()))
    }
}

crankworks::app!("lockers": Locker, Porter);
