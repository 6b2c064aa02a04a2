"""After a rollback, old code's confirmed write is still dropped in silence, if the migration only adds a field.

Version 2 keeps `enabled` and adds `trial`. Its `merge` says that a write which leaves `enabled` false ends the trial. `disable` gets 200, and the trial stays.

Promises: D52, N89, B2. Takes: a migration of an actor's fields, and a rollback. The controls also rename `enabled`, with and without a flattened field.
Cause: `ambiguous_from` in crates/kernel/src/crank/old_writes/ambiguous.rs does not ask the `merge` of a migration that only adds fields.
"""

from kit import *

OLD = """
#[crankworks::state] #[derive(Default)] pub struct NAME { enabled: bool, FLAT about: About }
#[crankworks::actor] impl NAME { #[public] fn disable(&mut self) { self.enabled = false; } }
"""
NEW = """
#[crankworks::data] pub struct FirstNAME { enabled: bool, FLAT about: About }
#[crankworks::state] #[derive(Default)] pub struct NAME { FULL: bool, trial: bool, FLAT about: About }
pub struct TrialsNAME;
impl Migration for TrialsNAME {
    type Before = FirstNAME;
    type After = NAME;
    fn up(it: FirstNAME) -> Result<NAME> { Ok(NAME { FULL: it.enabled, trial: false, about: it.about }) }
    fn down(it: NAME) -> Result<FirstNAME> { Ok(FirstNAME { enabled: it.FULL, about: it.about }) }
}
impl OldWrites for TrialsNAME {
    fn merge(stored: NAME, it: FirstNAME) -> Option<NAME> {
        Some(NAME { FULL: it.enabled, trial: stored.trial && it.enabled, about: it.about })
    }
}
#[crankworks::actor(migrations(TrialsNAME))] impl NAME {
    #[public] fn disable(&mut self) { (self.FULL, self.trial) = (false, false); }
    #[public] fn start_trial(&mut self) { self.trial = true; }
    #[view] fn has_trial(&self) -> bool { self.trial }
}
"""
SOURCE = """
#[allow(unused_imports)] use crankworks::{Migration, OldWrites, Result};
#[crankworks::data] #[derive(Default)] pub struct About { name: String }
%s
crankworks::app!("meters": Control, Flattened, Added);
"""
KINDS = (
    ("Control", "", "full"),
    ("Flattened", "#[serde(flatten)]", "full"),
    ("Added", "", "enabled"),
)


def version(text: str) -> str:
    types = (text.replace("NAME", a).replace("FLAT", b).replace("FULL", c) for a, b, c in KINDS)
    return built("meters", SOURCE % "".join(types))


old, new = version(OLD), version(NEW)
c = Live("trials", old, nodes=3)
c.deploy(new)
names = [kind[0].lower() for kind in KINDS]
for name in names:
    c.must(f"{name}/a/start_trial")
assert c.crank("rollback", "meters")[0] == 0
confirmed = [name for name in names if c.call(f"{name}/a/disable")[0] == 200]
c.deploy(new)
dropped = [name for name in confirmed if c.read(f"{name}/a/has_trial")]
if "control" in dropped:
    end(2, "the control's write is dropped too")
end(1, f"`disable` got 200 and the trial stays: {dropped}") if dropped else end(0, "none dropped")
