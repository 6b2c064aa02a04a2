# An actor that was made at a close could not be read at it

- **Found by** an independent check of closes and audits.
- **It showed** as a 409 for an actor that the tables had.
- **Cause.** A read waits for the commit that makes its actor, and at a snapshot that never comes.
- **Fix.** The reader applies the roots' decisions, as the tables do.
- **Test.** `an_actor_can_be_read_while_the_commit_that_makes_it_is_on_its_way` in `audit/tests/explain/snapshots.rs`.
- **Cost.** None.
