# One event of a type that a rollback had removed ended every client's stream

**Fixed.** An independent check of [events-skip-authorize-feed](events-skip-authorize-feed.md) found it.

- **The cause.** Only `unknown_method` was taken to mean that there is no guard, and such a type gives `unknown_type`.
- **The fix.** Its events pass unless a release gave it a guard. If one did, nobody can say who may read them, so the stream still ends with the cursor that passes over each.
- **The test.** `the_events_of_an_unguarded_type_outlast_its_rollback`.
