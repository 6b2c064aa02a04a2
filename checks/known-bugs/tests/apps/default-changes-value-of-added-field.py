"""A deploy still changes a stored value: a card with no limit gets one of 100, if it was stored before `limit` was added.

Version 2 adds `limit: Option<u64>` to a state with `#[serde(default)]`, and the card reads as unlimited. Version 3 changes only code. Version 4 gives new cards a limit.

Promises: N85, D52, D55, and docs/guide/upgrades.md ("Existing values have it unset, whatever a new actor begins with").
Takes: three deploys. The control is a card that version 2 has stored.
Cause: `other_default` in crates/kernel/src/apps/schema/notes.rs takes a member whose schema has a `default` for one that is never left out.
Values from before it was added lack it, and version 1 is no longer kept to be compared.
"""

from kit import *

SOURCE = """
#[crankworks::state] #[derive(Debug)] #[serde(default)] pub struct Card { cents: u64, %s }
impl Default for Card { fn default() -> Self { Self { cents: 0, %s } } }
#[crankworks::actor] impl Card {
    #[public] fn load(&mut self) { self.cents += %d; }
    #[view] fn shown(&self) -> String { format!("{self:?}") }
}
crankworks::app!("meters": Card);
"""
FIELD = "limit: Option<u64>"
VERSIONS = [("", "", 1), (FIELD, "limit: None", 1), (FIELD, "limit: None", 2)]
VERSIONS.append((FIELD, "limit: Some(100)", 2))
first, second, third, fourth = (built("meters", SOURCE % it) for it in VERSIONS)
c = Live("cards", first, nodes=3)
c.must("card/a/load")
c.deploy(second)
c.must("card/control/load")
c.deploy(third)
before = c.read("card/a/shown")
status = c.req("POST", "/v1/apps", open(fourth, "rb").read(), timeout=60)[0]
if c.read("card/control/shown") != before:
    end(2, "the control has changed")
after = c.read("card/a/shown")
end(int(after != before), f"the deploy got {status}, and {before} is now {after}")
