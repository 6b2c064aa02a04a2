# In TypeScript, a change behind a getter of an old object is lost

Reproduction: none but its test. It was found by a check of [ts-frozen-in-part](ts-frozen-in-part.md).

## How it showed

A handler put an object in a field, waited, and changed it. One of its members was a getter, so freezing had not reached what that reads. The handler was answered 200, and the change was not stored.

## Cause

After an await, the field holds a new object that was read from storage. The old one is frozen, so that a write to it throws. But a frozen object's setters still run, and its `#` members can still change.

## Fix

The build refuses a write through a setter, to a `#` member, or into what that holds, if the object was put in a field before an await. It says to store a plain copy.

## Test

`mistakes/unfrozen.ts`, whose three mistakes built without the fix.

## Cost

None at run time.

## Still open

The getter may read a variable of a closure, or a `#` member of a package's class. To change that is no write to any object that the build can see.
`stale::a_change_behind_a_getter_of_an_old_object_is_not_lost` shows it, and is expected to fail. A field's type cannot be a class, so it takes such an object in a field of a plain type.

Two checks at run time were weighed, and not built. To fail any handler that waits with a getter in its state would fail correct code that has been deployed. To keep the old object and encode it again after each crank
would make a task grow without end if it stores such an object in a loop. A weak reference would not do, since the object can change and die in one crank.
