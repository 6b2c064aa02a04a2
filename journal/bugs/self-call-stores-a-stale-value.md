# An isolated method can store a stale value by calling its own actor

Found by an independent check of [the rule for awaits](../awaits.md). It is open.

## How it shows

Two isolated deposits each read a balance of 0, and call `ctx.me().set(0 + 100)`. Both call before either `set` runs, so neither has been overtaken. Both are confirmed, and the balance is 100.

## Cause

The rule checks a task's own effects. The write is made by another task, which watches nothing.

## What was tried

The commit "Try putting an isolated task's calls to its own actor under its watch" has a draft: the callee fails once a delivery outside its caller's watch has written.
It was removed unfinished, with three tests in `awaits.rs` failing. One of those shows a real cost: a callee that only reads also fails. In another the second deposit fails, but not as a conflict. The third, in TypeScript, probably runs its deposits in turn.

## Test

`awaits::of_two_tasks_that_write_by_calling_their_own_actor_one_fails` is expected to fail.
