# In TypeScript, a change behind a getter of an old object is lost

Reproduction: none but its test. It was found by a check of [ts-frozen-in-part](ts-frozen-in-part.md).

## How it showed

A handler put an object in a field, waited, and changed it. One of its members was a getter, so freezing had not reached what that reads. The handler was answered 200, and the change was not stored.

## Cause

After an await, the field holds a new object that was read from storage. The old one is frozen, so that a write to it throws. But a frozen object's setters still run, and its `#` members can still change.

## Fix

The build refuses a write through a setter, to a `#` member, or into what that holds, if the object was put in a field before an await. It says to store a plain copy.

The build cannot see a closure's variable or a package's `#` member change, so the rest is checked at run time (`runtime/getters.ts`). As a task starts to wait, the encoder shows each member that it stores. The task keeps
those that freezing does not hold still, with their digests: getters, inherited and hidden members, and what a proxy gives. A later crank fails if it ends with another value in one, as a write to a frozen object would.
A getter is read again at the time at which it was stored, so one that only follows the clock does not fail.

To refuse every getter would have been simpler, but would fail correct code. A weak reference would not do, since the object can change and die in one crank.

## Test

`mistakes/unfrozen.ts`, whose three mistakes built without the fix. `stale::a_change_behind_a_getter_of_an_old_object_is_not_lost` was the expected failure, and was seen to fail without the check at run time. It has ten more ways now.
`stale::a_getter_that_loses_nothing_does_no_harm` has the correct handlers, and the bound.

## Cost

A crank that ends in a wait takes more fuel: 11% with a small state, and 20% to 40% with a thousand objects or numbers in its fields. So the largest state with which a handler can wait is smaller by as much.
Each member that is kept takes about 36,000 fuel in every later crank. A task that has stored more than 2,000 fails, and is told to store plain copies. No stored format changes. An app gets the fix when it is built again.
