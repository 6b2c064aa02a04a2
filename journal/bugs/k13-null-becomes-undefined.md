# After a rollback, old TypeScript code turns a stored `null` into `undefined`, in an added field `limit?: number | null`

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/k13-null-becomes-undefined.py) is expected to fail.

K13: after a rollback, old TypeScript code turns a stored `null` into `undefined`, in an added field `limit?: number | null`.

Here `null` means "no limit", and `undefined` means "the usual one". The call gets 200. With a limit of 5, which is the control, the field stays.
Promises: N87, D121. Takes: such a field, and an old task or a rollback that writes the actor.
Cause: crates/kernel/src/apps/schema/outline.rs, `digest`, counts both as unset.
