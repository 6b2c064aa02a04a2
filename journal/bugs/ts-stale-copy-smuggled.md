# In TypeScript, a stale copy could be hidden from the build

Reproduction: none but its test. It was left by [ts-stale-copy-handed-on](ts-stale-copy-handed-on.md).

Found by an independent check of [ts-copies-misjudged](ts-copies-misjudged.md).

## How it showed

A handler kept `this.count` in an object of a class, by way of a bound function. It waited, logged the field, and wrote the copy plus one. A confirmed write was lost.
A global, an alias, a package, an exception or the next round of a loop hid a copy as well. So did `const now = this.order; now.qty = old.qty + 1`, which needs no read in vain.
And nothing at all watched the work that a constructor had begun.

## Cause

The build went backwards from a write through the patterns that it knew, and took whatever else it met for a new value.

## Fix

It now goes forwards. It walks each handler that can wait as that would run (`compiler/flow/`), into the functions and classes that it uses, and keeps with each value the reads that it
may be made from. What it does not know errs the other way: any expression is made from all its parts, and code that cannot be read, such as a package's, keeps all that it is
given, calls any function among it, and hands out any part. `compiler/copies.mjs` refuses a write that is made from an older read of its own place, unless the check at run time is certain to be armed for it.

No check at run time alone can do this. These two make the same reads and the same writes, in the same order, until the last, which has 11 in both if the field went from 10 to 20:

    const old = this.count; await pause(); log(this.count); this.count = old + 1;          // loses a write
    const old = this.count; await pause(); this.count = this.count - old + 1;              // correct

A check that no later read disarms would fail the second, and every `this.count++` after an await, and only under load.

## Where the line is

At `72f2b53` the guide promised that a write through one of the state's old *objects* throws, and said that "a number that you copied out may simply be stale". The Rust SDK lets no borrow cross an
await, and checks no copy. So all of this goes beyond both. It covers a value that is made from a copy in the handler's own memory, and not from a new read of that place. What lies beyond that has the
same text as correct code, so that only its author can tell the two apart:

| Not refused | Correct, if | Loses a write, if |
|---|---|---|
| Made from both: `this.n = Math.max(this.n, old + 1)` | `n` is a high-water mark | `n` is a count |
| After a comparison: `ensure(now.status === "busy"); set(id, old)` | others leave a busy row alone | they do not |
| Only decided by the copy: `if (old) this.open = false` | it closes whatever happened | it is meant to toggle |
| Through the state or a reply: `this.n = this.saved`, `this.n = await other.next(old)` | it restores, or takes the other's word | it is meant to add |
| Under a key that is made from something else: `set(to, oldOfFrom)` | it moves a row | the keys are equal, and nothing checks that |
| Never read, and [made anew](ts-own-value-written-again.md): an await, `set(id, { .. })` | the last writer is to win | others change that row |
| Added to a list that was not [plainly emptied](ts-stale-list-refilled.md): `while (full()) list.pop(); list.push(...old)` | it makes room, and puts a batch back | it empties the list, and the copy is of all of it |
| Through a package whose result is used: `log(format(old)); this.n = next()` | `format` only formats | it keeps its argument for `next` |

For the last row, the other rule was tried again: that a package keeps all that it is given. It refuses `this.dueAt = add(Date.now(), 30)` and `this.price = new Big(reply).toString()` in `mistakes/everyday.ts`, since
each package had been shown the old value. The app's text and the package's types are the same whether it keeps its argument or not. In Rust, a crate's `static` carries a copy just as well.

The source of a package and of an `eval` is not read. A write that such code itself makes to the actor meets only the check at run time.

## Test

`mistakes/hidden.ts` has fifty ways, and `smuggled` is the handler of the test that was expected to fail. With the earlier compiler the test fails, since most of them build.
`mistakes/ordinary.ts` has handlers that must build. Several of them were refused by a first version, which lost sight of the way on which a variable had been given a new read. `mistakes/copies.ts` and `mistakes/awaits.ts` are unchanged.

## Cost

Some code that built is now refused, with the place to read again: a copy of a row that is written back after *any* later read of its table, unless constants tell the keys apart; and what a package returns,
if a call whose result is not used gave it a copy of that place, and it is given no new read. A matching engine with heaps and recursion inside three loops added about a second to its build. Nothing changes at run time.

A handler that takes more than about two seconds' work to walk is walked again, with the app's plain functions taken for a package's. If that is too long as well, it is refused, and told to move a part behind a message.
When the functions of the TypeScript client and of esbuild's library were walked as if they were handlers, that happened to one of 105.

The walk is no proof. It is a model of the language, and a construct that it gets wrong could still hide a copy.

## Independent check

Some 170 correct handlers and 40 wrong ones were built. About thirty of the correct ones were refused, one crashed the compiler, and one took 95 s and was then refused. The commonest way to save a row hid a copy.
[Most of that is fixed](ts-walk-refuses-ordinary-code.md). The table above has two more rows for it. The check also showed that [an object which its author had frozen](ts-frozen-in-part.md) could lose a write.
