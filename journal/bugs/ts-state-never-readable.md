# A TypeScript actor can store, with 200, fields that it can never read again

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/ts-state-never-readable.py) is expected to fail.

A TypeScript actor can store, with 200, fields that it can never read again. Every later view and method fails, even one that only clears them.

1. A contract keeps its amendments as a chain, in a tagged union. The 44th `amend` gets 200. From then on all calls fail with
   "Maximum call stack size exceeded". The documented limit is 64 deep. A JSON type, `string | number | .. | Json[]`, does the same at 46.
2. A hall lays out 7,500 seats, about 240 KB of the 1 MiB allowed, and gets 200. From then on all calls fail with "the actor ran out of fuel".

Whatever else those actors had confirmed, such as their cash, is out of reach too. The controls are 20 amendments and 1,000 seats.
Rust reads a value back before it stores it, since journal/bugs/rust-state-never-readable.md.

Promises: D121 (a stored value comes back equal, or the call is refused), B2, N62, and the sizes in docs/limits.md.
Takes: nothing but plain use.
Cause: crates/typescript/sdk/runtime/state.ts, `save`, stores whatever could be written. `readStored` in runtime/codec.ts begins deeper in the stack than
`writeValue`, and costs more fuel. `DEPTH_MAX` there is meant to prevent this, but a union takes six frames a level, so the stack ends first.
