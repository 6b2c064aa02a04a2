# After a rollback, a confirmed write to an actor's fields is dropped in silence, if old code cannot tell it from what it was shown

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/old-write-to-fields-is-dropped.py) is expected to fail.

After a rollback, a confirmed write to an actor's fields is dropped in silence, if old code cannot tell it from what it was shown.

Version 2 migrates `enabled: boolean` to `access: "none" | "trial" | "full"`, and shows a trial to old code as not enabled. After a rollback, a client calls
`disable`, and gets 200. After rolling forward, the user still has the trial. The migration's `merge`, which says that this write means "none", is never asked.
There is no incident.

The control is the same value in a row, where `merge` is asked. journal/old-code-and-new-rows.md says why it must be: "Old code that sets 5 dollars where 5.37 is stored may mean 5.00".

Promises: D52 (a rollback loses nothing), N89 (`merge` gives what is stored when old code overwrites a value), B2.
Takes: a migration of an actor's fields whose `down` maps two values to one, and a rollback or an old task. No fault.
Cause: crates/typescript/sdk/runtime/state.ts, `save`, sends nothing if the fields have the bytes that they were given, though they were assigned to. `mayBeUnstored`
covers only code that has the migration itself, and `keeps_newer_root` in crates/kernel/src/crank/writer.rs would drop that. By reading, `write_back` in crates/sdk/src/root.rs does the same.
