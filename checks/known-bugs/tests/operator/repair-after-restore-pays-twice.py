#!/usr/bin/env python3
"""After a restore, no repair is ever refused with `may_repeat`, so the retry of a dead letter pays an outside server a second time.

A payout asks an approver and then pays. It is not approved, and becomes a dead letter, which is in the backup. After the backup the operator retries it too early,
has it approved, and retries again, which pays. After the restore the letter is back. The operator has it approved and retries it, with no --accept-repeat.
The server gets the payment under a second Idempotency-Key. The control leaves out the early retry, and the server sees one key.

Promise: N147. docs/operations/incidents.md, "Repairs after a forced recovery or a restore": "The repair is then refused with 409 `may_repeat`". CHANGELOG.md says so too.
Takes: a restore, and an incident that needed two attempts, before it or after it. No client repeats anything.
Cause: crates/kernel/src/commands/remedy.rs, `may_repeat`, looks only at `eras.recoveries` and `eras.peers`. `Command::Restored`, in commands/obey.rs, sets neither.
"""

from _clusters import *

SOURCE = """
import { actor, ctx, ensure, internal, method, overlapping } from "crankworks";
@actor export class Approver { ok = false; @method approve(): void { this.ok = true; } @internal check(): void { ensure(this.ok, "not approved"); } }
@actor export class Payout {
  @method begin(): void { ctx.me(Payout).pay().send(); }
  @internal @overlapping async pay(): Promise<void> {
    await ctx.actor(Approver, ctx.id).check();
    ensure((await ctx.fetch(`http://127.0.0.1:18999/${ctx.id}`, { method: "POST" })).ok, "declined");
  }
}
"""
got, allow, names = payments(), ["--allow-outbound", "http://127.0.0.1:18999"], ("control", "early")


def letters(c, name):
    return [
        it
        for it in c.req("GET", "/v1/kernels/0/dead-letters")[1]["dead_letters"]
        if it["invocation"]["id"] == name
    ]


def retry(c, name):
    said = c.crank("incidents", "retry", f"0:{letters(c, name)[0]['number']}")
    time.sleep(1.5)
    return said


keys = lambda name: {key for path, key in got if path == "/" + name}
old = Nodes("old", extra=allow).up(built("payout", SOURCE, "typescript"))
for name in names:
    old.must(f"payout/{name}/begin")
    assert until(lambda: letters(old, name), 10)
old.do("history", "export", place("export"))
assert retry(old, "early")[0] == 0 and not got
for name in names:
    old.must(f"approver/{name}/approve")
    retry(old, name)
    assert until(lambda: len(keys(name)) == 1 and not letters(old, name), 10)
old.stop()
new = Nodes("new", base=18200, extra=[*allow, "--restore", place("export")]).up()


def keys_after_retry(name):
    new.must(f"approver/{name}/approve")
    code, said = retry(new, name)
    assert "repeat" in said if code else until(lambda: not letters(new, name), 10), said
    print(f"{name}: the retry said `{said[:100]}`; the server has seen {keys(name)}")
    return len(keys(name))


if keys_after_retry("control") != 1:
    end(2, "the control paid twice")
end(0, "the payout has one key") if keys_after_retry("early") == 1 else end(
    1, "a retry without --accept-repeat made the payout again, under another key"
)
