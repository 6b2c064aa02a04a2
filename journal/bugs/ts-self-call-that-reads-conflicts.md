# A TypeScript method that its own actor has called meets a conflict by reading an object

Found by an independent check of [the fix for calls to one's own actor](self-call-stores-a-stale-value.md). It is open.

## How it shows

An isolated method calls its own actor, and another delivery writes that actor. The callee, which is no view, only returns `this.dials[0].level`, and fails with `write_conflict`.
If it returns `this.count` it succeeds, as a method that only reads should. The failure is clean, and nothing is lost.

## Cause

The callee has its caller's watch, but cannot ask how that stands: `Ask::Watch` would begin a watch if it had none. Since a write into an object cannot be seen,
`checkShare` asks for a conflict as soon as one is taken out of the fields.

## What a fix needs

An ask that says whether the task is overtaken and begins no watch. The fields can then be guarded, as an isolated method's are.

## Test

`awaits::a_typescript_call_to_its_own_actor_meets_no_conflict_if_it_only_reads`, which is expected to fail.
