# A TypeScript method that its own actor has called meets a conflict by reading an object

Found by an independent check of [the fix for calls to one's own actor](self-call-stores-a-stale-value.md). It is fixed.

## How it shows

An isolated method calls its own actor, and another delivery writes that actor. The callee, which is no view, only returns `this.dials[0].level`, and fails with `write_conflict`.
If it returns `this.count` it succeeds, as a method that only reads should. The failure is clean, and nothing is lost.

## Cause

The callee has its caller's watch, but cannot ask how that stands: `Ask::Watch` would begin a watch if it had none. Since a write into an object cannot be seen,
`checkShare` asks for a conflict as soon as one is taken out of the fields.

## Fix

Every entry ends in a byte that says whether the task is overtaken, so neither SDK guesses from its caller's name. An ask for it would have cost every crank a call to the host.

## Test

`awaits::a_typescript_call_to_its_own_actor_meets_no_conflict_if_it_only_reads`.
