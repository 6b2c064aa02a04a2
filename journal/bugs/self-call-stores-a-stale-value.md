# An isolated method could store a stale value by calling its own actor

Found by an independent check of [the rule for awaits](../awaits.md). It is fixed.

## How it showed

Two isolated deposits each read a balance of 0, and called `ctx.me().set(0 + 100)`. Both called before either `set` ran, so neither had been overtaken. Both were confirmed, and the balance was 100.

## Cause

The rule checked a task's own effects. The write was made by another task, which watched nothing.

## Fix

The callee begins with a copy of its caller's watch, and the usual rule does the rest. An SDK does not send a write that changes nothing, so a method that its own actor has called asks for a check before each write.

| Rejected | Why |
|---|---|
| Fail the callee at its next crank, whatever it does (the commit "Try putting an isolated task's calls to its own actor under its watch") | A callee that only reads failed, and one with a hold could not end it. It also needed two more states, and a walk over the callers in every crank |
| Count the call itself as a write | A plain method could still write between the call and its delivery |
| Run the callee before any other delivery | It breaks the order of sends, and does not cover a callee that waits |

The price: of two calls to its own actor that an isolated method joins, and that both write, the second meets a conflict. So it would if they were made in turn.
A send or a forward has no watch, since a method with no await could make the same one.
The SDKs first guessed that from the caller's name, so a write that changed no byte escaped if another actor had forwarded the call back. [The entry now says it](ts-self-call-that-reads-conflicts.md).

## Tests

`awaits::of_two_tasks_that_write_by_calling_their_own_actor_one_fails`, the three after it, and `the_same_holds_in_typescript`.
