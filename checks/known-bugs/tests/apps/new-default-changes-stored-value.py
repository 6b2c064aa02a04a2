"""A deploy that changes how new Rust actors begin also changes a confirmed value of existing ones, if serde leaves that value out.

A card has `#[serde(default)]`, and `limit: Option<u64>` with the usual `skip_serializing_if = "Option::is_none"`. A client lifts its limit, and gets 200.
Version 2 gives new cards a limit of 100. The deploy gets 200 with no migration, and the existing card now has that limit too. Nobody can lift it again.
The control is the same actor without `skip_serializing_if`, which keeps its `None`.

Promises: N85 (an actor keeps its stored values through upgrades), D52, D55, D121.
Takes: those two attributes, and a deploy that changes the default. No fault.
Cause: crates/kernel/src/apps/schema.rs counts `default` among the `ANNOTATIONS`. It looks at it only for a field that is being added
(`obstacle_to_adding`), and not for one that the old version may have left out.
"""

from kit import *

ACTOR = """
#[crankworks::state]
#[serde(default)]
pub struct NAME { SKIP limit: Option<u64> }
impl Default for NAME {
    fn default() -> Self { Self { limit: FIRST } }
}
#[crankworks::actor]
impl NAME {
    #[public] fn set(&mut self, limit: Option<u64>) { self.limit = limit; }
    #[view] fn limit(&self) -> Option<u64> { self.limit }
}
"""
SKIPS = {"Plain": "", "Card": '#[serde(skip_serializing_if = "Option::is_none")]'}
SOURCE = (
    "".join(ACTOR.replace("NAME", name).replace("SKIP", skip) for name, skip in SKIPS.items())
    + 'crankworks::app!("defaults": Plain, Card);'
)
one, two = (built("defaults", SOURCE.replace("FIRST", it)) for it in ("None", "Some(100)"))
c = Live("defaults", one, nodes=3)
for actor in "plain/a", "card/a":
    c.must(f"{actor}/set", 5)
    c.must(f"{actor}/set", None)
    assert c.read(f"{actor}/limit") is None
status = c.req("POST", "/v1/apps", open(two, "rb").read(), timeout=60)[0]
assert status in (200, 400, 409), status
if c.read("plain/a/limit") is not None:
    end(2, "the control's limit changed")
limit = c.read("card/a/limit")
end(
    int(limit is not None),
    f"the deploy got {status}, and a limit that was confirmed as None is {limit}",
)
