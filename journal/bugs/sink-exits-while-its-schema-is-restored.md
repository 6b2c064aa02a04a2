# A sink exits while its schema is restored

**Fixed.** An independent check of the sinks and clients found it. It takes a role that was granted the schema, and does not own it.

- **The cause.** Grants are restored last, and the sink takes error 42501 for a lasting one.
- **The fix.** It asks the catalog, which needs no rights, whether [the restore has ended](sink-writes-before-its-triggers-are-restored.md).
- **The test.** `a_running_sink_writes_nothing_until_its_triggers_and_rights_are_restored`.
