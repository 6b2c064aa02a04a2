# A deploy that makes a `try_from` stricter leaves an actor unreadable

**Open.** It was known from [an earlier check](upgrade-narrows-string.md).

## How it showed

By reading: a deploy makes a `try_from` stricter, and an actor whose stored value it refuses fails every call until a rollback. No stored value is overwritten.

## Cause

The check is code, and no schema shows what it accepts.

## Fix

None. Whether one function accepts all that another does cannot be decided. Three ways round that were weighed, and none was built:

- To read every stored value at a deploy breaks the promise that an upgrade costs the same for any number of actors, and old tasks can still write afterwards.
- To compare the two checks on made-up values finds only some changes, and fails the build of each `try_from` that panics on one.
- To hold such deliveries back, as for a failed migration, leaves the actor just as unreadable, and lets any guest pause its vat.

## Test

None.

## Cost

None.
