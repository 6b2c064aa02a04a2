# In TypeScript, a value held across an await overwrote a confirmed write

Reproduction: `ts-stale-write-wins`

## How it showed

Two calls were answered 200, and one was kept. Each had `const { trades } = this` before an await, or `book.fees += await ..` in a function that was given `this`.

## Cause

The compiler knew a few patterns, and only on `this`. At run time, old objects were frozen, but nothing looked at an assignment to a field or a row.

## Fix

A handler reaches its fields through a proxy, which notes those that it reads. Tables note rows likewise. As the task starts to wait, it keeps
a digest of each (`readings.ts`). A write to one that has not been read again throws if the digest has changed, which only another delivery can
cause. A field that was never read can be assigned freely, and so can one that nobody else has changed.

The compiler now also follows patterns, and any expression whose type is an actor's. It refuses both methods of the reproduction.
It also refuses `const old = this.sums[id]`, an await, and `this.sums[id] = old + 1`, which reads the field again and so would not throw.

A proxy made for each delivery took a waiting task past its test's limit of 4,000 bytes, so each type's proxy is made when the app is built.

## Test

`stale::a_write_fails_if_it_would_undo_a_change_that_its_handler_has_not_seen`, and `mistakes/awaits.ts`. Both were seen to fail without the fix.
The check also caught the bug that [the guide to testing](../../docs/testing.md) plants, so that example now reads its field again before it wipes it.

## Cost

Each use of a field outside a view calls a function. A crank that waits encodes what it has read once more, and asks for those rows again. A task
that reads a field, waits and then means to overwrite whatever is there must read it again first, or it fails when another has changed it.

## Still open

A handler that reads a field again and then writes from an older copy of its own is caught only if the compiler sees it, and it does
not follow a number through a second variable or a function. That would take following every number through the program. Only the last 256 rows that a task has read are watched.
The digest has 31 bits. Rust has no such check and promises none: there, a value can be held only by copying it out of a closure.
