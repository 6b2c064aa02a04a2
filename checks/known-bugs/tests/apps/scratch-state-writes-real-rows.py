"""In Rust, a second value of an actor's own type has the actor's real rows. So making one, or trying something on one, overwrites confirmed rows.

A shop's `Default` stocks 10 tea. A client sets 500, and gets 200.
1. `self.discount = Self::default().discount` resets one field, gets 200, and puts the tea back to 10.
2. A `&self` method tries an order on a scratch `Self { stock: Map::new(), .. }`, gets 200, and changes the real stock.

TypeScript refuses the tables of a second object, except in a static method, where `new Shop().discount` resets the row too (`hasActor` in sdk/runtime/state.ts).
Rust panics if such a map is assigned to the field. The control resets the field to a constant.

Promises: D121, B2, and `Map::new` ("A new actor's maps are empty").
Takes: nothing but plain use.
Cause: crates/sdk/src/map.rs. `Map::insert` and `remove` never look at `is_loaded`, so a map that a handler has made while the state is lent writes the actor's rows.
"""

from kit import *

SOURCE = """
use crankworks::Map;
#[crankworks::state]
pub struct Shop { discount: u64, stock: Map<String, u64> }
impl Default for Shop {
    fn default() -> Self {
        let mut shop = Self { discount: 5, stock: Map::new() };
        shop.stock.insert("tea", &10);
        shop
    }
}
#[crankworks::actor]
impl Shop {
    #[public] fn set_tea(&mut self, count: u64) { self.stock.insert("tea", &count); }
    #[public] fn reset_by_constant(&mut self) { self.discount = 5; }
    #[public] fn reset_by_default(&mut self) { self.discount = Self::default().discount; }
    #[public] fn rehearse(&self) -> Option<u64> {
        let mut scratch = Self { discount: self.discount, stock: Map::new() };
        scratch.set_tea(1);
        scratch.tea()
    }
    #[view] fn tea(&self) -> Option<u64> { self.stock.get("tea") }
}
crankworks::app!("scratch": Shop);
"""
c = Live("scratch", built("scratch", SOURCE), nodes=3)


def after(method):
    c.must(f"shop/{method}/set_tea", 500)
    status = c.call(f"shop/{method}/{method}")[0]
    assert status in (200, 422), status
    return status, c.read(f"shop/{method}/tea")


if (seen := after("reset_by_constant")) != (200, 500):
    end(2, f"the control gave {seen}")
wrong = [
    f"`{it}` got {seen[0]} and left {seen[1]}"
    for it in ("reset_by_default", "rehearse")
    if (seen := after(it))[1] != 500
]
end(1, "of 500 confirmed tea, " + "; ".join(wrong)) if wrong else end(0, "the rows stayed")
