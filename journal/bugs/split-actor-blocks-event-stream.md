# A guarded actor's branch stopped its kernel's stream of events

**Fixed.** An independent check of the API found it. Each connection ended with 503 `wrong_kernel`.

- **The cause.** The guard was read on the stream's kernel, where a branch had emitted.
- **The fix.** `Readership` reads it on the actor's own kernel.
- **The test.** `the_events_of_a_branch_are_guarded_by_its_home`.
- **The cost.** None.
