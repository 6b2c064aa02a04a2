# After a rollback, old code's own confirmed write is put back in silence, if an added optional field is set inside the same field of the actor

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/old-write-undone-by-new-field.py) is expected to fail.

After a rollback, old code's own confirmed write is put back in silence, if an added optional field is set inside the same field of the actor.

Version 2 adds `note?: string` to the tickets of a queue, which is a `Record` in the order of arrival. After a rollback, `toBack("ada")` gets 200, but Ada
is still first. And `lift()`, which sets an old member `limit?: number | null` to `null`, gets 200 and leaves it `undefined`. Both show at once, to the version that wrote them.
The manual says that such a write is refused. K13 is about the new field, and this is about the old ones. The control has no note set.

Promises: D52 (a rollback loses nothing), D121, B2.
Takes: an optional field that is set inside one of an actor's fields, and a rollback or an old task. No fault.
Cause: crates/kernel/src/apps/schema/outline.rs. `digest` sorts the members of a map, and leaves out named ones that are null. So `complete` takes the field for
unchanged, and stores the earlier value in its place.
