"""After a rollback, a confirmed write to an actor's fields is dropped in silence, if old code cannot tell it from what it was shown.

Version 2 migrates `enabled: boolean` to `access: "none" | "trial" | "full"`, and shows a trial to old code as not enabled. After a rollback, a client calls
`disable`, and gets 200. After rolling forward, the user still has the trial. The migration's `merge`, which says that this write means "none", is never asked.
There is no incident.

The control is the same value in a row, where `merge` is asked. journal/old-code-and-new-rows.md says why it must be: "Old code that sets 5 dollars where 5.37 is stored may mean 5.00".

Promises: D52 (a rollback loses nothing), N89 (`merge` gives what is stored when old code overwrites a value), B2.
Takes: a migration of an actor's fields whose `down` maps two values to one, and a rollback or an old task. No fault.
Cause: crates/typescript/sdk/runtime/state.ts, `save`, sends nothing if the fields have the bytes that they were given, though they were assigned to. `mayBeUnstored`
covers only code that has the migration itself, and `keeps_newer_root` in crates/kernel/src/crank/writer.rs would drop that. By reading, `write_back` in crates/sdk/src/root.rs does the same.
"""

from kit import *

SOURCE = r"""
import { actor, method, type Migration, migrations, Table, view } from "crankworks";
interface First { enabled: boolean }
interface Second { access: "none" | "trial" | "full" }
const up = ({ enabled }: First): Second => ({ access: enabled ? "full" : "none" });
const withTrials: Migration<First, Second> = {
  up,
  down: ({ access }) => ({ enabled: access === "full" }),
  oldWrites: { merge: (_stored, written) => up(written) },
};
"""
ONE = r"""
@actor export class User {
  enabled = false;
  @method disable(): void { this.enabled = false; }
}
@actor export class Team {
  users = new Table<string, First>();
  @method disable(): void { this.users.set("ada", { enabled: false }); }
}
"""
TWO = r"""
@actor @migrations(withTrials) export class User {
  access: Second["access"] = "none";
  @method disable(): void { this.access = "none"; }
  @method trial(): void { this.access = "trial"; }
  @view shown(): string { return this.access; }
}
@actor export class Team {
  @migrations(withTrials) users = new Table<string, Second>();
  @method disable(): void { this.users.set("ada", { access: "none" }); }
  @method trial(): void { this.users.set("ada", { access: "trial" }); }
  @view shown(): string { return this.users.get("ada")!.access; }
}
"""
c = Live("trials", built("trials", SOURCE + ONE, "typescript"), nodes=3)
c.deploy(built("trials", SOURCE + TWO, "typescript"))


def roll():
    assert c.crank("rollback", "trials")[0] == 0


def disabled_by_old_code(actor):
    c.must(f"{actor}/trial")
    roll()
    status = c.call(f"{actor}/disable")[0]
    roll()
    assert status in (200, 503), status
    return status, c.read(f"{actor}/shown")


if (seen := disabled_by_old_code("team/a")) != (200, "none"):
    end(2, f"the control gave {seen}")
status, access = disabled_by_old_code("user/ada")
end(
    int(status == 200 and access != "none"),
    f"`disable` got {status}, and the access is now `{access}`, with {c.incidents()} incidents",
)
