"""Two fields of a Rust actor that each hold a `Map` inside a struct are one map, so a write to one overwrites the other's confirmed rows.

`struct Side { levels: Map<u64, u64> }` and `struct Book { bids: Side, asks: Side }`, both marked `#[crankworks::state]`, build and deploy with no word.
A bid of 100 at the price 10 gets 200. So does an ask of 7 at that price. The bid is now 7, and the book has each order on both sides.
By reading, a `Map<String, Side>` likewise gives all its keys the same inner rows, and the manifest lists no inner map, so no deploy checks it.

The control has two `Map` fields in the actor itself.

Promises: D121 (a stored value comes back equal, or the build or the call is refused), B2.
Takes: nothing but plain use. By reading, `#[data]` does not take a `Map`, which leads an author to `#[state]`. TypeScript refuses a nested table.
Cause: crates/sdk-macros/src/data.rs, `expand_state`, names a map by its field alone, and makes its struct `Data`, so that it can be nested.
crates/kernel/src/crank/writer.rs, `put`, takes rows of a map that the manifest does not declare.
"""

from kit import *

SOURCE = """
use crankworks::Map;
TYPES
#[crankworks::actor]
impl NAME {
    #[public] fn bid(&mut self, order: (u64, u64)) { self.bidsPATH.insert(&order.0, &order.1); }
    #[public] fn ask(&mut self, order: (u64, u64)) { self.asksPATH.insert(&order.0, &order.1); }
    #[view] fn sides(&self) -> [Vec<(u64, u64)>; 2] { [self.bidsPATH.iter().collect(), self.asksPATH.iter().collect()] }
}
crankworks::app!("APP": NAME);
"""
STATE = "#[crankworks::state]\n#[derive(Default)]\npub struct "
FLAT = STATE + "Flat { bids: Map<u64, u64>, asks: Map<u64, u64> }"
NESTED = STATE + "Side { levels: Map<u64, u64> }\n" + STATE + "Book { bids: Side, asks: Side }"


def module(name, types, path):
    return built(
        "books",
        SOURCE.replace("TYPES", types)
        .replace("NAME", name)
        .replace("APP", name.lower())
        .replace("PATH", path),
    )


def after_two_orders(actor):
    statuses = [
        c.call(f"{actor}/{side}", [10, count])[0] for side, count in (("bid", 100), ("ask", 7))
    ]
    assert set(statuses) <= {200, 422}, statuses
    return c.read(f"{actor}/sides") if statuses == [200, 200] else None


RIGHT = [[[10, 100]], [[10, 7]]]

c = Live("books", module("Flat", FLAT, ""), nodes=3)
if (seen := after_two_orders("flat/a")) != RIGHT:
    end(2, f"the control has {seen}")
try:
    nested = module("Book", NESTED, ".levels")
except AssertionError:
    end(0, "the build refuses a nested map")
status = c.req("POST", "/v1/apps", open(nested, "rb").read(), timeout=60)[0]
assert status in (200, 400), status
seen = after_two_orders("book/a") if status == 200 else None
if seen is None:
    end(0, "the deploy or the call is refused")
end(
    int(seen != RIGHT),
    f"a bid of 100 and an ask of 7 both got 200; the bids are {seen[0]} and the asks {seen[1]}",
)
