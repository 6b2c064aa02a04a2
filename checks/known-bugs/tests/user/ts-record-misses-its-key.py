"""A TypeScript method adds to an entry of a record, under a key that it has joined from two strings. The call gets 200, but a look-up
of an equal key in the same method finds nothing, so a second addition starts from 0 and the first is lost.

Promise: N62, N63. Takes: plain use, though rare: a function returns a string that it has used as a property's name, and the caller appends to it.
Cause: the pinned engine, quickjs-wasi 3.11.1 (crates/typescript/tools/package.json), is quickjs-ng 0.18.0, whose `JS_ConcatString2`
appends in place to an interned string. Upstream mended that in 5da8258, which is in 0.19.0 and so in quickjs-wasi 3.12.0."""

from kit import *

TS = """
import { actor, method } from "crankworks";
function account(parts: string[], mark: boolean): string {
  const name = parts.join("");
  const busy: Record<string, boolean> = {};
  if (mark) { busy[name] = true; delete busy[name]; }
  return name;
}
@actor
export class Book {
  @method sum({ parts, suffix, mark }: { parts: string[]; suffix: string; mark: boolean }): number {
    const totals: Record<string, number> = {};
    totals[account(parts, mark) + suffix] = 100;
    const same = [...parts, suffix].join("");
    totals[same] = (totals[same] ?? 0) + 7;
    return totals[same];
  }
}
"""
c = Live("ts-record", built("book", TS, "typescript"), nodes=3, kernels=1)


def total(mark):
    return c.must("book/a/sum", {"parts": ["account", "-12"], "suffix": "b", "mark": mark})


if total(False) != 107:
    end(2, "the control failed")
seen = total(True)
end(0, "100 and 7 make 107") if seen == 107 else end(1, f"100 and 7 under one key make {seen}")
