"""A TypeScript method drops repeated instructions with a `Set` of `payee + text`. If the text is long, the `Set` does not find an equal
string, and the same instruction is paid again behind a 200. There is no `==`, so this is not ts-long-strings-are-unequal. A `Map` does the same.

Promise: N62, N63. Takes: plain use, with a key that is joined by `+` or a template from a part of over 512 characters.
Cause: the pinned engine, quickjs-wasi 3.11.1 (crates/typescript/tools/package.json), is quickjs-ng 0.18.0, whose `map_hash_key` hashes
a rope otherwise than the equal flat string. Upstream mended that in 4441fba, which is in 0.19.0 and so in quickjs-wasi 3.12.0."""

from kit import *

TS = """
import { actor, method, view } from "crankworks";
@actor
export class Inbox {
  seen: string[] = [];
  paid = 0;
  @method pay({ payee, text }: { payee: string; text: string }): string {
    const key = payee + ":" + text;
    if (new Set(this.seen).has(key)) return "repeat";
    this.seen.push(key);
    this.paid += 100;
    return "paid";
  }
  @view total(): number { return this.paid; }
}
"""
c = Live("ts-set", built("inbox", TS, "typescript"), nodes=3, kernels=1)


def twice(id, length):
    for _ in range(2):
        for n in range(20):
            c.must(
                f"inbox/{id}/pay",
                {"payee": f"firm{n}", "text": f"<Ref>{n}</Ref>".ljust(length, ".")},
            )
    total = c.read(f"inbox/{id}/total")
    print(f"20 instructions of {length} characters, each sent twice, paid {total}")
    return total


if twice("short", 400) != 2000:
    end(2, "the control failed")
total = twice("long", 600)
end(0, "each was paid once") if total == 2000 else end(
    1, f"{total} was paid, not 2000: a Set did not find equal strings"
)
