# `old-write-to-fields-is-dropped` and `unset-field-pauses-old-task` show in Rust too

**Open.** An independent check of earlier leads found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/leads/rust-twins.py) is expected to fail.

The Rust twins of old-write-to-fields-is-dropped and unset-field-pauses-old-task.

1. After a rollback, `disable` gets 200. After rolling forward the user still has the trial: `merge` was never asked. The control is the same value in a row.
2. A deploy that only adds an `Option`, which is set nowhere, makes an older task pause its vat. The control is the same task before that deploy.

Promises: D52, N89, B2, N86. Takes: a migration, and a rollback or an old task. No fault.
Cause: 1. crates/sdk/src/root.rs, `write_back`. 2. crates/kernel/src/crank/old_writes.rs, `survives_round_trip`.
