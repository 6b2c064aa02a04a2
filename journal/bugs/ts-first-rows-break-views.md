# Every view of a TypeScript actor that begins with rows fails with 422 until some method has run on it

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/ts-first-rows-break-views.py) is expected to fail.

Every view of a TypeScript actor that begins with rows fails with 422 until some method has run on it.

The class's own `constructor` sets one row. A read of a new actor says "a view may only read", though the view writes nothing. The control has had a call before.

Promises: N20 (an actor with no constructor method starts as its default), N62, and docs/guide/upgrades.md ("One that has only been viewed starts from each version's own defaults").
Takes: nothing but plain use. By reading, a Rust `Default` that inserts rows does the same.
Cause: crates/typescript/sdk/runtime/state.ts, `load`, runs `initial` in the view, and `Reader::read` in crates/kernel/src/crank/reader.rs refuses its write.
