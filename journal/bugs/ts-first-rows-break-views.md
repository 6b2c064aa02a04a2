# Every view of a TypeScript actor that begins with rows fails with 422 until some method has run on it

**Fixed.** An independent check of apps found it.

The class's own `constructor` sets one row. A read of a new actor says "a view may only read", though the view writes nothing. The control has had a call before.

Promises: N20 (an actor with no constructor method starts as its default), N62, and docs/guide/upgrades.md ("One that has only been viewed starts from each version's own defaults").
Takes: nothing but plain use. By reading, a Rust `Default` that inserts rows does the same.
Cause: crates/typescript/sdk/runtime/state.ts, `load`, runs `initial` in the view, and `Reader::read` in crates/kernel/src/crank/reader.rs refuses its write.

## Fix

In both SDKs a view reads a new actor's first rows from memory: see [scratch-state-writes-real-rows](scratch-state-writes-real-rows.md). The first method stores them as bookkeeping, so that they need no undo.

## Test

`a_view_of_a_new_actor_sees_its_first_rows_and_writes_none` in `crates/typescript/tests/typescript/stores.rs`. `crates/sdk/tests/quirks` has its twin.

## Cost

None.
