# Adding an optional field pauses a vat, although that field is set nowhere and the only migration loses nothing

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/unset-field-pauses-old-task.py) is expected to fail.

Adding an optional field pauses a vat, although that field is set nowhere and the only migration loses nothing.

Version 2 migrates dollars to cents, with empty `oldWrites`, which is "all that a migration needs if its `down` loses nothing". Version 3 only adds
`note: string | null`. A task from version 1 then writes a wallet that version 2 had stored. It is held back, as if it "would lose what a newer version has stored",
and every call to that vat gets 503 until a further version is deployed. The control is the same task with version 2 still active.
K65 takes a new field that is set. Here none is.

Promises: N86 (an optional field needs no migration), N89, D52, D53.
Takes: a task, or a message for a retired method, that outlasts two deploys. No fault. By reading, a Rust `Option` does the same.
Cause: crates/kernel/src/crank/old_writes.rs, `survives_round_trip`, compares bytes. Version 3's `up` writes `note: null`, and the stored value has no such member.
