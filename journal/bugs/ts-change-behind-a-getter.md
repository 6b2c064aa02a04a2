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

## Independent check

The comparison ran the app's getters as if the handler had, and four faults were reproduced with a getter that reads its own actor, or with a proxy:

- What the getter read counted as read again, so a stale write to that field or row went through, and another's change was lost.
- It brought back an actor that had been destroyed during the wait.
- A correct handler failed if the getter's field or row was rightly changed, or if it drew a random number.
- So did one that revoked a proxy after it had stored it.

A getter is now read with the fields and the host's answers that it first found, and tells the host nothing. One that throws has not changed. What a getter reads while it is compared, sealed or frozen is not noted, and the fields are emptied only after all are frozen.
`stale::what_a_getter_reads_as_it_is_compared_is_not_read_by_the_handler`, `a_getter_that_is_compared_does_not_bring_back_its_actor` and `a_getter_may_read_what_another_handler_changes` were each seen to fail without that.
The cost is that a task keeps the old values that such a getter has read.

A handler that changes a closure's variable after an await, and then stores its object again, still fails, as it would with a plain object that has been frozen (read). The members lie in the task's memory, so a restart keeps them (read).

A second check ran seven more handlers. A getter that draws until it has two different numbers ran out of fuel, since every draw was given the first one's answer. Draws are now answered in their order, and
`stale::a_getter_that_is_compared_draws_a_new_number_each_time` was seen to fail without that. A change that makes a getter throw is not noticed (run), since it leaves no value that could have been stored.
