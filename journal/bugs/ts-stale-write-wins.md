# In TypeScript, a value held across an await overwrote a confirmed write

Reproduction: `ts-stale-write-wins`

Found by the review of `72f2b53`.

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
The check also caught the bug that [the guide to testing](../../docs/guide/testing.md) plants, so that example now reads its field again before it wipes it.

## Cost

Each use of a field outside a view calls a function. A crank that waits encodes what it has read once more, and asks for those rows again. A task
that reads a field, waits and then means to overwrite whatever is there must read it again first, or it fails when another has changed it.

## Independent check

Three more ways to lose a confirmed write were found (run), and closed.

- Any read after the await, even in a line that logs, disarmed the check. No check at run time can tell that from a read which is used. So
  `compiler/copies.mjs` follows a written value back through the variables, patterns and assignments of its function, and through methods of `this`. It
  refuses a value that comes only from what was in the same place before an await, wherever the check at run time would be disarmed. A comparison such as `this.count === old` is allowed.
- It likewise refuses a write from rows that were gathered in an array before an await, since they may be more than are watched.
- `if (!table.has(key))`, an await, and `set` overwrote a row, since `has` noted nothing. It now notes an absence.

The build also refused ordinary code: a copy that was first compared with the state, and a use that no await leads to, as after an `if` whose arm
waits and returns. Both now build. The cases are in `mistakes/awaits.ts` and `stale.rs`, and both tests were seen to fail before.

A handler that reads a field, waits, and assigns a constant does throw if another has changed the field (run, `reset`). If it has had effects with no
undo, it is then `stalled` (read). That stays as a cost: the same shape wipes out money in `this.total = 0n`, and a confirmed cancellation in `this.status = "done"`.

## What it left

See [ts-stale-copy-handed-on](ts-stale-copy-handed-on.md) and [ts-early-rows-unwatched](ts-early-rows-unwatched.md). The digest had only 31 bits, [which is fixed](ts-digest-too-narrow.md). Rust has no such check and promises none:
there, a value can be held only by copying it out of a closure.
