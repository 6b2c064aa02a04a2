# In TypeScript, the search for stale copies refused ordinary code

Reproduction: none but its test. Most of it came with the fix of [ts-stale-copy-smuggled](ts-stale-copy-smuggled.md).

Found by an independent check of [ts-stale-copy-smuggled](ts-stale-copy-smuggled.md).

## How it showed

- After `format(this.dueAt)` and an await, `this.dueAt = addDays(Date.now(), 30)` was refused. So was a second use of a decimal or of `sortBy`.
- A handler that retried a payment for each order, and then ran a small matching engine, took 95 s on a busy machine and was refused for its size.
- `if (!this.pending[id]) this.pending[id] = old` was refused, with the advice to read the place again and compare. So were a comparison with a member of an enum, and the usual ways to merge what was taken out with what is there now.
- A class expression that made one of itself overflowed the compiler's stack.
- The other way round, `this.orders.set(order.id, order)` wrote a stale row unnoticed, if the row had been read again.

## Cause

All packages shared one memory, which kept every argument. The coarse walk still entered each function that uses the state, at every call. Nothing noted that a place had been found empty.
And a row's `id` was taken for another key than the one that the row was read by.

## Fix

A package's function whose result is used keeps its arguments only in that result. A coarse walk enters a costly function that cannot wait once for each set of old copies that it is given (`flow/summaries.mjs`).
A copy may go to a place that a condition has found empty since the last wait. A list that was put together from a copy and a new read is made from both. A row's `id` stands for its key.

## Test

`mistakes/everyday.ts`. Without the fix it crashes the compiler. With that line taken out, twelve correct lines were refused and two wrong ones built. The cases of `merges` were refused in other handlers, and added later.

## Cost

A copy that a package keeps in secret, while it also returns something that is used, is not followed: the app's text is the same as for a package that keeps nothing. A stale row that is saved under its `id` no longer builds.

## What is still refused

Each of these is told which place to read again. The first three can lose a write: an entry of a record that is put back with no look at its place; a copy that is written after a check of *another* field's version;
and a member, other than `id`, that is carried over from the old row. The rest are safe, but rare: an old row written under `n + 1` after row `n` was read again; a sum over a list of a copy and a new read;
`with` on a list, given an old `id`; a memoized function that is given both; and the text of an exception that quoted the member which it is written to.

## Independent check

Some fifty correct handlers were built, with queues, retries, nested records and helper classes. One common form was refused: to put old items back into `rows.get(id) ?? { items: [] }` or `this.groups[id] ?? []`, and save that.
An object that is made while its place is known to be empty may now go there until the next wait. `beginsAList` in `mistakes/refills.ts` has these, with two wrong handlers that look like them.
