# Transactions in the Rust SDK, and exact rules for its workflows

**Problem.** Every await committed, so apps wrote undos, and the SDK guessed what they meant: which fields a closure might have kept
(`kept.rs`, with a probe of `UnwindSafe`), and which fields an arm of a join had read (`arms.rs`, with a macro that rewrote closures). That was about 950 lines,
and each fix of a guess [made another wrong answer](bugs/rust-join-loses-update-again.md).

## A transaction's futures are ready at once

A call is one ask, `CallNow`, whose reply is decoded where the host has put it. The handler's future lies on the stack and is polled once. There is
no box, slot or copy of the reply. Any combinator therefore runs its arms in program order, also one from another crate.

No decoded state outlives a `ctx.with`, so the root value is always stored before a call. If a callee has called back, the host sends the new one.

`join` and `join_all` of bare calls put them in one `CallAllNow`, in groups of 256 KiB. Arms that are `async` blocks run one by one, since nothing shows what they will call.

A workflow could run a transaction's function as a plain one, `Self::pay(ctx).await`, and each await in it would then commit. So such a function's first statement fails there.

## Dropping changes and returning a value

| Option | Verdict |
|---|---|
| `Answer::RolledBack(value)` | Every other `return` of the method would need `Answer::Value` |
| `ctx.roll_back(value) -> !` | The context does not know the method's result type, so a wrong type would compile, and break the schema |
| A special error that carries the value | The same, and a caller's `?` could not tell it from a failure |
| **`ctx.roll_back(value) -> T`, which marks the method** | Chosen. The value is returned as usual, so the compiler checks it, and it works in `&mut self` methods too |

## Steps

The SDK stores the fields at a step's end if they encode differently, with hash maps sorted. If it has, or a row was written, it names the undos with `UndoIfChanged`,
and the kernel compares the rows. A field that is changed inside `keep_on_failure` counts as its step's. Such a step used to be refused if it had an undo.

## Joins

The rule is that an isolated method cannot write its actor while another of its awaits is open. Counting open replies alone would let an arm write if its reply
happened to come last, so a program could pass its tests and fail in production. The SDK's own joins therefore count as open until they end. For other crates' combinators, the open replies decide.

## `Late`

A variant of `Refusal` would have broken every exhaustive `match` on an escrow's refusal, where it never occurs. A flag beside `refusal: None` would have let old code read it as
"does not exist". So `TransferRefusal::refusal` has a type of its own, `PartyRefusal`, which is stored as before. Only code that looks inside a transfer's refusal must change.

## Tidewater

| A settlement, by `bench/kernel/tests/budget.rs` | Workflow: fuel, instructions | Transaction |
|---|---|---|
| On one kernel | 85,600, 146,100 | 59,000, 121,300 |
| On four | 86,300, 190,600 | 114,100, 338,500 |

Across kernels the root runs again for each reply, and nothing has been tuned yet.

The workflow chose its first firm by where the firms were, so the reason for a rejection could depend on placement. Now the firm that asks goes first, or else the buyer.

The contract keeps the field `pending`, which it only reads. A migration that dropped it would make the workflow's tasks panic if they were under way during the upgrade.

The switch showed four gaps in the kernel:

- A request was refused only if its first callee's queue was full, since calls wait in lanes of their own. So trades with a dead second firm piled up.
- `crank top` showed those lanes' vats by their numbers, in place of the firms.
- A request that waited for rights had not spent its key. A retry ran beside it, and was refused for what the first copy held. Seed 257 and chaos both found that.
- A root that waited for the rights of a dead branch kept its lock on the contract, so trades that needed no such rights waited too. It now releases its fields and rows.
- Before those two fixes, chaos once failed "saved is never lost", on three copies of one key with exact funding. That fits the first, but a rerun overwrote the record. Five runs since have passed.
  One that takes locks, and whose callee on another kernel waits like that, releases them at its first check, after a second.
