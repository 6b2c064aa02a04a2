# A TypeScript actor can store, with 200, fields that it can never read again

**Fixed.** An independent check of apps found it.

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

## Fix

A union takes one frame a level, so the stack has room for all 64 levels. The codec counts what a reader would visit, and a costly value is read back as it is written (`stored.ts`), in fields, rows and migrations. If the crank cannot afford that, the write fails with it.

## Test

`a_union_can_be_nested_as_deeply_as_any_value` and `fields_that_a_crank_could_not_afford_to_read_are_not_stored` in `crates/typescript/tests/typescript/stores.rs`.

## Cost

One more read for a changed plain value of over 8 KiB, and for another of over 1,000 parts that has grown by an eighth. An actor near the limit can still be read and shrunk, but a method that reads and writes all of it may run out of fuel.

An independent check found that a read before a wait still vouched for a write after it. It no longer does: see `a_row_that_grows_after_a_wait_stays_readable`.
