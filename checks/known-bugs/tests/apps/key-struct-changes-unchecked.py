"""A deploy check does not look inside the keys of a Rust map, so confirmed amounts vanish in silence.

An actor keeps `positions: BTreeMap<Lot, u64>`, and `Lot` is a `#[data]` struct.

1. Version 2 adds `venue: Option<String>` to `Lot`, which needs no migration. A client books 100 ACME at venue A and 50 at venue B.
   After `crank rollback`, the two entries read as one, and any call that writes another field stores that. After rolling forward the actor
   has 50 ACME at no venue. Every call got 200, and there is no incident.
2. Version 3 drops the field `year` from `Lot`. The deploy gets 200, where the same change to a map's values gets 409.
   100 ACME of 2020 and 50 of 2021 become 50.

The control is the same struct in a `Vec<(Lot, u64)>`, where nothing is lost and the second deploy is refused.

Promises: N87 (old code never loses an optional field), D52 (an upgrade or rollback loses nothing), D55 (a module that does not fit is refused).
Takes: a map in the state, or in a row, whose key is a struct, a tuple or an enum with contents; and a deploy that changes that key. No fault.
Cause: crates/sdk/src/schema/expected.rs, `key_schema`, describes such a key as `{"type": "string", "format": "struct Lot"}`, which is
serde's phrase and has none of its fields. So both versions have one schema. crates/kernel/src/apps/schema/outline.rs, `digest`, also passes over keys.
"""

from kit import *

SOURCE = """
use std::collections::BTreeMap;
#[crankworks::data]
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lot { KEYED }
#[crankworks::data]
#[derive(Clone)]
pub struct Listed { LISTED }
#[crankworks::data]
pub struct Buy { symbol: String, year: u32, venue: Option<String>, count: u64 }

#[crankworks::state]
#[derive(Default)]
pub struct Book { visits: u64, positions: BTreeMap<Lot, u64> }
#[crankworks::actor]
impl Book {
    #[public] fn buy(&mut self, it: Buy) { let _ = (&it.year, &it.venue); *self.positions.entry(Lot { MAKE_K }).or_default() += it.count; }
    #[public] fn visit(&mut self) { self.visits += 1; }
    #[view] fn counts(&self) -> Vec<u64> { self.positions.values().copied().collect() }
}
#[crankworks::state]
#[derive(Default)]
pub struct List { visits: u64, positions: Vec<(Listed, u64)> }
#[crankworks::actor]
impl List {
    #[public] fn buy(&mut self, it: Buy) { let _ = (&it.year, &it.venue); self.positions.push((Listed { MAKE_L }, it.count)); }
    #[public] fn visit(&mut self) { self.visits += 1; }
    #[view] fn counts(&self) -> Vec<u64> { self.positions.iter().map(|it| it.1).collect() }
}
crankworks::app!("lots": Book, List);
"""
TYPES = {"symbol": "String", "year": "u32", "venue": "Option<String>"}


def version(keyed, listed):
    source = SOURCE
    for fields, make, names in (("KEYED", "MAKE_K", keyed), ("LISTED", "MAKE_L", listed)):
        source = source.replace(
            fields, ", ".join(f"{it}: {TYPES[it]}" for it in names.split())
        ).replace(make, ", ".join(f"{it}: it.{it}" for it in names.split()))
    return built("lots", source)


FIRST, MORE, LESS = "symbol year", "symbol year venue", "symbol venue"
one, two, less_listed, less_keyed = (
    version(FIRST, FIRST),
    version(MORE, MORE),
    version(MORE, LESS),
    version(LESS, MORE),
)

c = Live("lots", one, nodes=3, kernels=2)
c.deploy(two)
offer = lambda module: c.req("POST", "/v1/apps", open(module, "rb").read(), timeout=60)[0]


def roll():
    assert c.crank("rollback", "lots")[0] == 0


def through_a_rollback(actor):
    for venue, count in (("A", 100), ("B", 50)):
        c.must(f"{actor}/buy", {"symbol": "ACME", "year": 2020, "venue": venue, "count": count})
    assert c.read(f"{actor}/counts") == [100, 50]
    roll()
    status = c.call(f"{actor}/visit")[0]
    roll()
    seen = c.read(f"{actor}/counts")
    print(f"{actor}: the old version's `visit` got {status}, and the positions are now {seen}")
    return seen


if through_a_rollback("list/a") != [100, 50]:
    end(2, "the control lost a position")
if (status := offer(less_listed)) != 409:
    end(2, f"the control's deploy got {status}")

found = []
if (seen := through_a_rollback("book/a")) != [100, 50]:
    found.append(f"a rollback left {seen} of the confirmed [100, 50]")
for year, count in ((2020, 100), (2021, 50)):
    c.must("book/b/buy", {"symbol": "ACME", "year": year, "count": count})
assert c.read("book/b/counts") == [100, 50]
status = offer(less_keyed)
assert status in (200, 400, 409), status
if status == 200 and (seen := c.read("book/b/counts")) != [100, 50]:
    found.append(f"a deploy that drops a key's field got 200 and left {seen}")
end(1, "; ".join(found) + f"; {c.incidents()} incidents") if found else end(0, "nothing was lost")
