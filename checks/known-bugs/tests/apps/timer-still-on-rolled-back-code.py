"""After a rollback, a timer that sets itself again still runs the faulty code for ever, if its argument has a random id, a set or a map with integer keys.

Version 2 charges 999, and adds an `Option` to the timer's argument, which is never set. The active version can take each of these timers unchanged.

Promises: N82, N91, and the changelog ("moves to the active version whenever that can take this very message").
Takes: a repeating timer, and a rollback. The control's argument has only a small number.
Cause: `literal` in crates/kernel/src/apps/schema/literal.rs gives up at an integer above 2^63 and at a key that is no text. Its schema also never meets
`uniqueItems`, `patternProperties`, `x-keys` or a `format`, so an `f32` or an address has the same effect.
"""

from kit import *

TYPES = {
    "control": ("u64", 5),
    "random_id": ("u64", 2**63 + 5),
    "set": ("BTreeSet<String>", ["a"]),
    "integer_keys": ("BTreeMap<u32, u64>", {"1": 2}),
    "float": ("f32", 0.5),
    "address": ("std::net::IpAddr", "127.0.0.1"),
}
ROUND = "#[crankworks::data] pub struct RoundNUMBER { value: TYPE, NOTE }\n"
METHODS = """
    #[public] fn start_NAME(ctx: Context<Self>, round: RoundNUMBER) { ctx.me().tick_NAME(round).send(); }
    #[internal] fn tick_NAME(&mut self, ctx: Context<Self>, round: RoundNUMBER) {
        (self.ticks, self.fee) = (self.ticks + 1, FEE);
        ctx.after(std::time::Duration::from_millis(100), |me| me.tick_NAME(round));
    }
"""
SOURCE = """
use std::collections::{BTreeMap, BTreeSet};
use crankworks::Context;
#[crankworks::state] #[derive(Default)] pub struct Meter { ticks: u64, fee: u64 }
%s
#[crankworks::actor] impl Meter {
    %s
    #[view] fn all(&self) -> (u64, u64) { (self.ticks, self.fee) }
}
crankworks::app!("meters": Meter);
"""


def for_each_type(text: str) -> str:
    return "".join(
        text.replace("NUMBER", str(number)).replace("NAME", name).replace("TYPE", kind)
        for number, (name, (kind, _)) in enumerate(TYPES.items())
    )


def version(note: str, fee: int) -> str:
    source = SOURCE % (for_each_type(ROUND), for_each_type(METHODS))
    return built("meters", source.replace("NOTE", note).replace("FEE", str(fee)))


def fee_after_ten_ticks(name: str) -> int:
    before = c.read(f"meter/{name}/all")[0]
    assert until(lambda: c.read(f"meter/{name}/all")[0] >= before + 10, 30)
    return c.read(f"meter/{name}/all")[1]


sound, faulty = version("", 1), version("note: Option<String>", 999)
c = Live("meters", sound, nodes=3)
c.deploy(faulty)
for name, (_, value) in TYPES.items():
    c.must(f"meter/{name}/start_{name}", {"value": value})
assert c.crank("rollback", "meters")[0] == 0
stuck = [name for name in TYPES if fee_after_ten_ticks(name) != 1]
if "control" in stuck:
    end(2, "the control stays on the faulty code too")
end(1, f"these still charge 999: {stuck}") if stuck else end(0, "all run the active version")
