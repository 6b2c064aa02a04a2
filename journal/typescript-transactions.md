# Transactions in TypeScript, and exact rules for its workflows

**Problem.** TypeScript had no transactions, so every await committed. Its SDK guessed which changes a step had kept (`kept.mjs`, `snapshots.ts`) and which
arm of a join had overwritten another's (`arms.ts`). Five open bugs came from those guesses, and each fix had made another.

## An await that does not yield

A call is one ask, as [in Rust](rust-transactions.md), so it has ended as soon as it is made. But JavaScript's `await` always yields. Three arms that each read the cash, call and
write would then take turns, and two updates would be lost inside a serializable transaction.

| Option | Verdict |
|---|---|
| Leave it, and say that arms interleave | It breaks rule 4, and Rust's arms do not |
| Lower `async` functions to generators, with a driver of our own | Workflows would get other frames, timing and images too, and all of them would pay for a driver in the interpreter |
| Compile each function twice, once without `async` | A function's callers and its type expect a promise, and packages would need it too |
| **Keep native `async`, and turn `await x` into `hasEnded(x) ? outcome() : await outcome()`** | Chosen. A workflow pays two calls for each await, and is otherwise untouched |

`hasEnded` asks the engine how a promise stands. `Promise.prototype.then` does the same, so chains, `catch`, `finally` and the combinators go on at once as well.
A promise that was resolved with another, as by `return call`, follows it only in a job, so `hasEnded` runs jobs until it has ended. One that still has not waits for the
handler's later code, and is awaited as usual. The bundler lowers `for await`, whose awaits would otherwise be the engine's own.

What is left to the engine is `Array.fromAsync`, and code that is made with `new Function`. Those can take turns, in an order that does not depend on placement.
A loop that is written as recursion through `then` now uses the stack, and throws at a depth of about a hundred.

The build used to send each item of a list where it stands. If all of them are bare calls, a transaction now leaves them to the join, which puts them in one `CallAllNow`.

## The fields across a call

The fields are stored before a call if they have changed. If a callee has called back, the host sends the root value, and the SDK compares its bytes. Only if they differ are the old objects
frozen and the fields read again. To freeze at every call, as a workflow does, would cost a decoding for each. To freeze whenever the host says "touched" would make a result depend on whether `ctx.nearest` found a branch.

The build's complaints about stale aliases hold in transactions too. It cannot know whether a callee calls back, and a stale read would be silent.

The replies to a join can be larger than the guest's buffer. They are then copied to the heap, and shown a part at a time.

## Steps

A field has changed exactly if it encodes differently, with its records sorted. The same test decides whether a change outside any step needs an undo.

Rust encodes the state at the end of each step. Here a record of 1,000 members takes about 20 million fuel to encode, so twenty steps would use up a crank, and a value that does not fit its type
between two steps would fail a program that works today. So each field is copied when the handler first reaches it, and the engine compares it with that copy. If the first difference is one of values, in a member
that no union could drop, that settles it. Only otherwise are both encoded.

The new tests found an old wrong answer. If a step's change was taken back outside any step, the SDK stored the same bytes to say so, and the kernel saw no write. A failure then sent the undo alone.
The SDK now stores other bytes first.

The kernel still answers `PROBE` and takes `UndoInDoubt`, since modules of format 6 ask them. Without the answer, such a module would have the undos of idle steps sent. The marks for an ambiguous root are gone,
since no host sent them any more. `tasks/step.rs` stays, since it is the rule for rows in both languages.

## Joins in workflows

An isolated method cannot write while a join is undecided, or while any code waits for a reply. An assignment or a write to a row fails at once. A change inside a field's object is found by the
comparison above, which is also made as the first await opens and as the last one ends.

A bare call or sleep that has lost a race, or that `Promise.all` has left behind after a failure, is no open await, since no code runs after it. Otherwise a handler that writes after
`Promise.race([call, ctx.sleep(..)])` would pass its tests, and fail only when the call was slow.

## How it was checked

The oracle's actors have a twin in TypeScript, so its random programs, faults and judge try this SDK too.
