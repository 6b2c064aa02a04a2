# Awaits: a mark on each method, and a counter

## The problem

Other deliveries run on an actor while one of its methods waits. So [two confirmed deposits of 100 could leave 100](bugs/stale-write.md). Rust checked nothing.
TypeScript had a flow analysis at build time, and digests of what each task had read at run time. Twelve recorded bugs were in those, and each fix drew a finer line.
`Math.max(this.n, old + 1)` still passed, since it has the same text as correct code. Only the author knows which it is.

## Options

| Option | Why not |
|---|---|
| Lock the actor across awaits | Two opposite trades would deadlock. Not built |
| Isolate every method | `Contract::settle` must overlap, and apps that are correct today would start failing under load |
| Overlap unless marked | The default would be the unsafe one |
| Conflicts for each field or row | Each task would keep a read set, which needs a bound and ranges for scans. TypeScript's had both problems |
| Compare the state's bytes | Misses a change that is changed back, and needs every row |
| A version in every actor | Costs a write on each ordinary delivery, and `destroy` would lose it |
| **A required mark, and a counter only for watched actors** | Chosen |

A counter exists only while an isolated task that has read its actor is waiting. It is kept under the actor's name and saved in checkpoints, so it survives a `destroy`, a restart and
an upgrade. A task is not counted while it runs, so its own writes never overtake it. An ordinary delivery pays a branch for each ask, and a look-up in a table that is usually empty for each write.

The price is false conflicts: a write to any other row of the same actor fails the task. Nothing retries it.

## What the kernel cannot see

- Every crank is given the root value, so the guest says when it has read it (`Ask::Watch`).
- A stale write often equals what is stored: both deposits write 100. Neither SDK sends an unchanged root, so a check of the kernel's asks alone would pass the very bug.
  The guest therefore asks for a check before each write (`Ask::CheckConflict`). TypeScript cannot see a write inside an object, so an overtaken task gets proxies in its fields. No other task pays for those.

## What stays in TypeScript

Freezing stays, because a write to an old object is lost whether or not anyone else has run. So do two short checks of the text, which report at build time what would otherwise throw.
Getters and proxies cannot be frozen. They used to be read again in every later crank, which had five faults of its own. They are now refused at the wait.

The digests went, with the BLAKE2b in the glue. To tell whether a crank has changed the fields, the SDK watches assignments. Only if the handler takes an object out of them does it compare
them, with the engine's own serializer. For 1,000 strings that takes 1 million fuel, and encoding them takes 7 million. A first version compared in every crank, which took a waiting task past the 4,000 bytes that a test allows.

Fuel in the sandbox alone, in thousands. It does not depend on the machine.

| A crank that | Before | After |
|---|---|---|
| adds to a field | 355 | 278 |
| changes a field and a row | 522 | 406 |
| changes a field, registers an undo and calls | 740 | 607 |
| resumes that and answers | 364 | 290 |
| adds to a list of one string | 283 | 332 |
| adds to a list of 1,000 | 21,530 | 14,778 |

## Tests that went

`mistakes/copies.ts`, `everyday.ts`, `hidden.ts`, `ordinary.ts` and `refills.ts` listed the routes by which a stale value could reach a write. The counter does not depend on the route.
`awaits::the_same_holds_in_typescript` replaces them and most of `stale.rs`: it has each kind of read and each kind of effect, on a real kernel. `frozen.rs` keeps the cases of objects that cannot be frozen.

## An independent check

It read the manual and the code, and ran each hole that it suspected on a real kernel. Three were real. Each has a test that failed without its fix.

| Find | Fix |
|---|---|
| An isolated method read its cash through `ctx.me().cash().await`. Nothing watched it, so it overwrote a later deposit, in both languages | A call to its own actor is a read. To count only views would miss a method that reads and is no view |
| Work that a TypeScript constructor left behind held the bare fields. It never met a conflict, and its writes passed for bookkeeping, so they overtook nobody | The rule's author found and fixed this at the same time |
| `ids.forEach(notify)`, a table of functions and a call through an interface hid a wait from the build. Such a method built with no mark, and then met conflicts under load | The build follows every function that a method names. After a call that it cannot resolve, it also follows the variables and classes |

By reading, it found nothing wrong with rows, absent rows, ranges, timers, forwards, undos, split actors, `destroy`, upgrades, or restarts while a task waits. The tests in `awaits.rs` run those.

These remain:

- Two branches of one task can lose each other's update, as they could before. QuickJS does not say which branch is running, so no exact rule was found. The manual now says so.
- A wait behind `any` or inside a package still builds with no mark, and is isolated.
- A getter or a proxy that the types hide throws at the wait. That is on every run, but not at the build.
