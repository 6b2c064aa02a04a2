# A deploy that makes a `try_from` stricter leaves an actor unreadable

**Open,** and the manual lists it among the limits. It was known from [an earlier check](upgrade-narrows-string.md).

## How it showed

A deploy makes a `try_from` stricter, and an actor whose stored value it refuses fails every call until a rollback. No stored value is overwritten.

## Cause

The check is code, and no schema shows what it accepts.

## What stands in the way

A stored value that the new check refuses leaves four ways, and each of the first three breaks another promise.

| Way | What speaks against it |
|---|---|
| Refuse the deploy | Whether one function accepts all that another does cannot be decided. To try every stored value would make an upgrade cost more with each actor, and old tasks can still write afterwards. Made-up values find only some changes. A check may call any code, so to refuse whenever that may have changed refuses every deploy |
| Give the value to the new code | Only the check can make a value of that type, whose fields need not be what is stored |
| Run the old code on that actor | Replaced code would run for new work, for ever |
| Fail the delivery | This is what happens |

That is no proof, since the first row argues from cost. A deploy could try every stored value outside the kernel, on a checkpoint, and refuse. Only what old tasks write later is beyond that.
It needs an entry that only decodes a value, which no module has today, and a pass over every kernel before the deploy's first step. Neither was built.

Nothing is overwritten. A rollback makes the actor readable again, and so does a migration from the laxer type.

## Test

`old_writes::a_check_that_has_become_stricter_leaves_each_actor_readable` is expected to fail. It requires that a rollback helps.
