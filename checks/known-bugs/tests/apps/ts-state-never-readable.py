"""A TypeScript actor can store, with 200, fields that it can never read again. Every later view and method fails, even one that only clears them.

1. A contract keeps its amendments as a chain, in a tagged union. The 44th `amend` gets 200. From then on all calls fail with
   "Maximum call stack size exceeded". The documented limit is 64 deep. A JSON type, `string | number | .. | Json[]`, does the same at 46.
2. A hall lays out 7,500 seats, about 240 KB of the 1 MiB allowed, and gets 200. From then on all calls fail with "the actor ran out of fuel".

Whatever else those actors had confirmed, such as their cash, is out of reach too. The controls are 20 amendments and 1,000 seats.
Rust reads a value back before it stores it, since journal/bugs/rust-state-never-readable.md.

Promises: D121 (a stored value comes back equal, or the call is refused), B2, N62, and the sizes in docs/limits.md.
Takes: nothing but plain use.
Cause: crates/typescript/sdk/runtime/state.ts, `save`, stores whatever could be written. `readStored` in runtime/codec.ts begins deeper in the stack than
`writeValue`, and costs more fuel. `DEPTH_MAX` there is meant to prevent this, but a union takes six frames a level, so the stack ends first.
"""

from kit import *

SOURCE = r"""
import { actor, method, type u64, view } from "crankworks";
type Terms = { kind: "signed"; cents: u64 } | { kind: "amended"; rate: number; previous: Terms };
@actor export class Contract {
  cash = 0;
  terms: Terms = { kind: "signed", cents: 1n };
  @method deposit(cents: number): void { this.cash += cents; }
  @method grow(rate: number): void { this.terms = { kind: "amended", rate, previous: this.terms }; }
  @method clear(): void { this.terms = { kind: "signed", cents: 1n }; }
  @view balance(): number { return this.cash; }
}
@actor export class Hall {
  cash = 0;
  seats: { row: number; price: number; owner: string | null }[] = [];
  @method deposit(cents: number): void { this.cash += cents; }
  @method grow(count: number): void { this.seats = Array.from({ length: count }, (_, row) => ({ row, price: 9.5, owner: null })); }
  @method clear(): void { this.seats = []; }
  @view balance(): number { return this.cash; }
}
"""
c = Live("unreadable", built("unreadable", SOURCE, "typescript"), nodes=3)


def grown(actor, steps):
    """Says what went wrong, if a step gets 200 and leaves the actor unreadable."""
    c.must(f"{actor}/deposit", 100)
    for step in steps:
        status = c.call(f"{actor}/grow", step)[0]
        assert status in (200, 422), status
        read = c.req("GET", f"/v1/actors/{actor}/balance")
        assert read[0] == 422 or read[1]["result"] == 100, read
        if read[0] == 422:
            return f'{actor}: `grow({step})` got {status}, a read now says "{read[1]["detail"][:44]}", and `clear` gets {c.call(f"{actor}/clear")[0]}'
        if status != 200:
            return print(f"{actor}: `grow({step})` failed, and left it readable")


if wrong := grown("contract/short", range(1, 21)) or grown("hall/small", [1000]):
    end(2, f"the control: {wrong}")
halls = (grown(f"hall/{count}", [count]) for count in range(5000, 35000, 250))
found = [it for it in (grown("contract/long", range(1, 70)), next(filter(None, halls), None)) if it]
end(1, "; ".join(found)) if found else end(0, "all that was stored could be read")
